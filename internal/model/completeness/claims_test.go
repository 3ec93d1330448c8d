package completeness_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/completeness/completenesstest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestChunkOfALaterClaimCompletesEarlierClaims(t *testing.T) {
	f := completenesstest.New(t, 64, nil)
	root, records := f.BuildTree([]byte("photo"))
	f.WriteRecords(f.SignClaim(f.Project, root))
	testutil.RequireEqual(t, 1, f.CountMissing(f.Project))
	f.WriteRecords(append(records, f.SignClaim(f.Project, root))...)
	testutil.RequireEqual(t, 0, f.CountMissing(f.Project))
	testutil.RequireEqual(t, 2, f.CountReadableEvents())
}
