package store

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestAcceptedLossStaysAcceptedAfterAnIndexRebuild(t *testing.T) {
	fs, claims, scopes := faultfs.New(), makeRecords(KindClaim, 0, 3, 100), []ClaimScope{{1}}
	f := openTestStore(t, fs)
	f.writeEach(t, PackClassSmall, claims...)
	f.flipRecordBit(t, fs, claims[1], recordHeaderSize)
	f.requireScrubDamage(t, claims[1])
	f.requireLossIn(t, scopes[0], true)
	testutil.RequireNoError(t, f.AcceptLostClaims(scopes, scopes))
	f = f.reopen(t, fs)
	f.requireLossIn(t, scopes[0], false)
	assignedCount, unassignedCount := f.reopenWithoutIndex(t, fs).CountLostClaims(scopes[0])
	var violation error
	if lossCount := assignedCount + unassignedCount; lossCount > 0 {
		violation = fmt.Errorf("expected 0 lost claims after the rebuild, actual %d", lossCount)
	}
	testutil.ExpectFailure(t, violation)
}
