package retention

import (
	"errors"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func FuzzDecodeRecord(f *testing.F) {
	versions := []versionKey{{root: tree.GetEmptyRoot()}, {tree.Root{Depth: 2, Size: 1 << 30}, 1, 2}}
	for _, seed := range []record{{action: actionDropProject}, {versions: versions}, {action: actionEvict, versions: versions}, {action: actionAddPin, pin: pin{path: "a/b"}}} {
		f.Add(seed.encode())
	}
	f.Fuzz(func(t *testing.T, expected []byte) {
		if decoded, err := decodeRecord(expected); err == nil {
			testutil.RequireEqual(t, string(expected), string(decoded.encode()))
		}
	})
}

// encodeFormat1Decision spells out the bytes that storage format 1 wrote.
func encodeFormat1Decision(action byte, project claim.ProjectID, root tree.Root) store.Record {
	data := tree.AppendRoot(slices.Concat([]byte("PME\x01"), []byte{action}, project[:]), root)
	return store.Record{Kind: store.KindDecision, Ref: blob.ComputeRef(data), Data: data}
}

func TestFormat1EvictionsBecomeEvictionsOfVersions(t *testing.T) {
	f := newFixture(t, 256)
	evicted, retained := tree.ComputeChunkRoot([]byte("evicted")), tree.ComputeChunkRoot([]byte("retained"))
	f.WriteRecords(f.SignClaim(f.Project, evicted, evicted, retained))
	f.WriteRecords(encodeFormat1Decision(0, f.Project, evicted), encodeFormat1Decision(0, f.Project, retained), encodeFormat1Decision(1, f.Project, retained))
	// Before the conversion, the old rule also covers a file that arrives later.
	f.WriteRecords(f.SignClaim(f.Project, evicted))
	testutil.RequireEqual(t, 1, f.CountMissing(f.Project))

	testutil.RequireNoError(t, f.policy.ConvertRootEvictions(t.Context(), f.Tracker))
	f.WriteRecords(f.SignClaim(f.Project, evicted))
	for range 2 {
		testutil.RequireNoError(t, errors.Join(f.policy.ConvertRootEvictions(t.Context(), f.Tracker), f.ReindexProjects(t.Context())))
		testutil.RequireEqual(t, 2, f.CountMissing(f.Project))
		f.RebuildIndex()
	}
}

func TestDamageToARecordThatEndsAnEvictionChangesNothing(t *testing.T) {
	f := newFixture(t, 256)
	root := tree.ComputeChunkRoot([]byte("absent"))
	f.WriteRecords(f.SignClaim(f.Project, root))
	f.evictTrees(f.Project, root)
	versions := f.listVersions(f.Project, root)
	f.recordVersions(actionRetain, f.Project, versions)
	f.StopBackgroundWork()
	f.DamageBlob(record{action: actionRetain, project: f.Project, versions: []versionKey{newVersionKey(versions[0])}}.encode())
	f.RebuildIndex()
	testutil.RequireEqual(t, 1, f.CountMissing(f.Project))
}
