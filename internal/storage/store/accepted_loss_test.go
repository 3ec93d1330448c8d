package store

import (
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestAcceptedLossStaysAcceptedAfterAnIndexRebuild(t *testing.T) {
	for name, offset := range map[string]int64{"payload": recordHeaderSize, "header": 0} {
		t.Run(name, func(t *testing.T) {
			fs, claims, scopes := faultfs.New(), makeRecords(KindClaim, 0, 5, 100), []ClaimScope{{1}}
			f := openTestStore(t, fs)
			f.writeEach(t, PackClassSmall, claims...)
			f.flipRecordBit(t, fs, claims[1], offset)
			f.flipRecordBit(t, fs, claims[1], recordHeaderSize+1)
			f.requireScrubDamage(t, claims[1])
			f.requireLossIn(t, scopes[0], true)
			testutil.RequireNoError(t, f.AcceptLostClaims(scopes, scopes))
			f = f.reopen(t, fs).reopenWithoutIndex(t, fs)
			f.requireLossIn(t, scopes[0], false)
			f.requireClaimLoss(t, false)

			f.flipRecordBit(t, fs, claims[2], offset)
			f.reopenWithoutIndex(t, fs).requireLossIn(t, scopes[0], true)
		})
	}
}

func TestIndexRebuildReportsDamageThatWasUnknownAtTheAcceptance(t *testing.T) {
	fs, claims, scopes := faultfs.New(), makeRecords(KindClaim, 0, 3, 100), []ClaimScope{{1}}
	f := openTestStore(t, fs)
	f.writeEach(t, PackClassSmall, claims...)
	f.flipRecordBit(t, fs, claims[0], recordHeaderSize)
	f.requireScrubDamage(t, claims[0])
	f.flipRecordBit(t, fs, claims[1], recordHeaderSize)
	testutil.RequireNoError(t, f.AcceptLostClaims(scopes, scopes))
	f.reopenWithoutIndex(t, fs).requireLossIn(t, scopes[0], true)
}

func TestFailedAcceptanceKeepsEarlierAcceptances(t *testing.T) {
	fs, claims, scopes := faultfs.New(), makeRecords(KindClaim, 0, 3, 100), []ClaimScope{{1}, {2}}
	f := openTestStore(t, fs)
	f.writeEach(t, PackClassSmall, claims...)
	f.flipRecordBit(t, fs, claims[1], recordHeaderSize)
	f.requireScrubDamage(t, claims[1])
	testutil.RequireNoError(t, f.AcceptLostClaims(scopes[:1], scopes))
	fs.SetInjector(faultfs.FailAlways(faultfs.OperationRename, lostClaimsFileName, syscall.EIO))
	testutil.RequireErrorIs(t, syscall.EIO, f.AcceptLostClaims(scopes[1:], scopes))
	fs.SetInjector(nil)
	f.requireLossIn(t, scopes[0], false)
	f.requireLossIn(t, scopes[1], true)
}
