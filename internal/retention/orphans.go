package retention

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/claim"
	"github.com/permanode-mesh/pmesh/internal/indexrow"
)

// orphanKey is present from the start of a removal until it has succeeded, or else until the next sweep of the store.
// Parents are removed first, so an interrupted removal leaves chunks that an erasure cannot reach from their version.
var orphanKey = encodeErasureKey(claim.ProjectID{}, erasureOrphans, nil)

// runTrackedRemoval needs c.mutex.
func (c *collector) runTrackedRemoval(remove func() error) error {
	index := c.store.Index()
	_, hasOrphans, err := indexrow.Read(index, orphanKey)
	if err == nil {
		err = index.Set(orphanKey, nil, pebble.NoSync)
	}
	if err == nil {
		err = remove()
	}
	if err != nil || hasOrphans {
		return err
	}
	return index.Delete(orphanKey, pebble.NoSync)
}

// freeOrphans is freeUnclaimed if a removal was interrupted. It runs twice, because a live set has false positives.
func (c *collector) freeOrphans(ctx context.Context, checkClaims func(context.Context) error) error {
	c.mutex.Lock()
	_, hasOrphans, err := indexrow.Read(c.store.Index(), orphanKey)
	c.mutex.Unlock()
	for runCount := 0; runCount < 2 && hasOrphans && err == nil; runCount++ {
		err = c.freeUnclaimed(ctx, checkClaims)
	}
	return err
}
