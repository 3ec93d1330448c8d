package retention

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// removalContext reports that it is canceled once packs lacks the blob ref.
type removalContext struct {
	context.Context
	packs *store.Store
	ref   blob.Ref
}

func (c removalContext) Err() error {
	if _, isPresent, err := c.packs.Stat(c.ref); isPresent || err != nil {
		return err
	}
	return context.Canceled
}

func TestChunksOfAnInterruptedRemovalAreFreedAsOrphans(t *testing.T) {
	f, data, keptData := newFixture(t, 128), testutil.GenerateBytes(1, 2000), testutil.GenerateBytes(2, 2000)
	root, kept := f.PutFile(f.Project, data), f.PutFile(f.Project, keptData)
	_, records := f.BuildTree(data)
	countStored := func() (storedCount int) {
		for _, record := range records {
			if _, isPresent, _ := f.Store.Stat(record.Ref); isPresent {
				storedCount++
			}
		}
		return storedCount
	}
	f.evictTrees(f.Project, root)
	testutil.RequireErrorIs(t, context.Canceled, f.freeWithCallback(removalContext{t.Context(), f.Store, root.Ref}, nil, f.Project, f.listVersions(f.Project, root)))
	f.evictAndRemove(f.Project, f.PutFile(f.Project, []byte("a later removal that succeeds")))
	testutil.RequireEqual(t, len(records)-1, countStored())

	testutil.RequireNoError(t, f.newCollector(nil).freeOrphans(t.Context(), func(context.Context) error { return nil }))
	testutil.RequireEqual(t, 0, countStored())
	f.ExpectFile(f.Project, kept, keptData)
	testutil.RequireNoError(t, f.newCollector(func() { t.Error("expected no further sweep") }).freeOrphans(t.Context(), func(context.Context) error { return nil }))
}

func TestSweepRemovesAllLevelsBelowAnAbsentRoot(t *testing.T) {
	f, data := newFixture(t, 64), testutil.GenerateBytes(1, 600_000)
	root := f.PutFile(f.Project, data)
	testutil.RequireEqual(t, 3, root.Depth)
	f.evictTrees(f.Project, root)
	testutil.RequireNoError(t, f.Store.DropBlobs(store.KindContent, func(*pebble.Batch) ([]blob.Ref, error) { return []blob.Ref{root.Ref}, nil }))
	testutil.RequireNoError(t, f.Store.Index().Set(orphanKey, nil, pebble.NoSync))
	testutil.RequireNoError(t, f.newCollector(nil).freeOrphans(t.Context(), func(context.Context) error { return nil }))
	storedCount := 0
	testutil.RequireNoError(t, f.Store.ScanContent(t.Context(), func(blob.Ref, int) error {
		storedCount++
		return nil
	}))
	testutil.RequireEqual(t, 0, storedCount)
}
