package retention

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// intactKey is present if the store has lost no content since it was empty or was last swept. A missing version then
// has at most the chunks of an unfinished download, which no device counts as a copy. An index rebuild removes the key.
var intactKey = encodeErasureKey(claim.ProjectID{}, erasureIntact, nil)

// recordRecovery updates intactKey after a start.
func (p *Policy) recordRecovery(report store.RecoveryReport) error {
	switch {
	case report.HasLostPack || len(report.Damaged) > 0:
		return p.index.Delete(intactKey, pebble.NoSync)
	case report.IsEmpty:
		if err := p.index.Set(intactKey, nil, pebble.NoSync); err != nil {
			return err
		}
		_, err := p.index.AsyncFlush() // No replay derives the key, so a crash before the first flush would lose it.
		return err
	}
	return nil
}

func (p *Policy) recordLoss(update completeness.Update) error {
	p.lossCount.Add(1)
	return update.Batch().Delete(intactKey, nil)
}

// recordSweep sets intactKey, unless a loss was recorded since Policy.lossCount was lossCount.
func (c *collector) recordSweep(lossCount uint64) error {
	return c.tracker.UpdatePolicy(func(update completeness.Update) error {
		if c.policy.lossCount.Load() != lossCount {
			return nil
		}
		return update.Batch().Set(intactKey, nil, nil)
	})
}

// mayLackNodes reports whether intactKey is absent or unreadable.
func (c *collector) mayLackNodes() bool {
	_, isIntact, err := indexrow.Read(c.store.Index(), intactKey)
	return !isIntact || err != nil
}

func (c *collection) addAbsentNode(node tree.Root) {
	c.absentMutex.Lock()
	defer c.absentMutex.Unlock()
	if c.absentNodes != nil {
		c.absentNodes.AddNode(node)
	}
}

// markBelowAbsentNodes marks the former children of absentNodes. Their parent rows keep the deeper descendants.
func (c *collection) markBelowAbsentNodes(ctx context.Context) error {
	_, err := c.tracker.ScanRecordedChildren(ctx, c.absentNodes, c.markBlobs)
	return err
}

func (c *collection) markBlobs(refs []blob.Ref) error {
	for _, ref := range refs {
		c.live.AddBlob(ref)
	}
	return nil
}
