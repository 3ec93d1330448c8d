package retention

import (
	"context"
	"testing"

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
