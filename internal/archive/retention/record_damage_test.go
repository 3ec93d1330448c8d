package retention

import (
	"math/rand/v2"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/completeness/completenesstest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestProtectiveDecisionSurvivesOneBadSector(t *testing.T) {
	f := newFixture(t, 256)
	// Incompressible padding keeps all other records out of the decision's sector.
	writePadding := func(seed byte) {
		data := make([]byte, completenesstest.SectorSize)
		_, err := rand.NewChaCha8([32]byte{seed}).Read(data)
		testutil.RequireNoError(t, err)
		f.WriteRecords(store.Record{Kind: store.KindContent, Ref: blob.ComputeRef(data), Data: data})
	}
	root := tree.ComputeChunkRoot([]byte("absent"))
	f.WriteRecords(f.SignClaim(f.Project, root))
	f.evictTrees(f.Project, root)
	versions := f.listVersions(f.Project, root)
	writePadding(1)
	f.recordVersions(actionRetain, f.Project, versions)
	writePadding(2)
	f.evictAndRemove(f.Project, f.PutFile(f.Project, []byte("freed")))
	_, err := f.Store.CompactAll(t.Context())
	testutil.RequireNoError(t, err)
	f.RebuildIndex()
	testutil.RequireEqual(t, 1, f.CountMissing(f.Project))

	f.StopBackgroundWork()
	f.ZeroSector(record{action: actionRetain, project: f.Project, versions: []versionKey{newVersionKey(versions[0])}}.encode())
	f.RebuildIndex()
	testutil.RequireEqual(t, 1, len(f.listVersions(f.Project, root)))
	testutil.RequireEqual(t, 1, f.CountMissing(f.Project))
}
