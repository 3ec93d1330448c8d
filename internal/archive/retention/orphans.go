package retention

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// orphanKey is present from an eviction or a host's release until the next sweep of the store. Those remove parents first, so an
// erasure cannot reach the chunks that they leave, for example after an interruption.
var orphanKey = encodeErasureKey(claim.ProjectID{}, erasureOrphans, nil)

// blockedSweepKey holds the reason why an erasure has finished without its sweep, until the next sweep.
var blockedSweepKey = encodeErasureKey(claim.ProjectID{}, erasureBlocked, nil)

// DescribeBlockedSweep returns "" unless an erasure has kept the blobs that no claim references.
func (s *Service) DescribeBlockedSweep() (string, error) {
	reason, isBlocked, err := indexrow.Read(s.index, blockedSweepKey)
	if !isBlocked {
		return "", err
	}
	return "any chunks that no claim references stay until `pmesh reclaim`, because " + string(reason), nil
}

// freeOrphans is freeUnclaimed if orphanKey is present. It runs twice, because a live set has false positives.
func (c *collector) freeOrphans(ctx context.Context, checkClaims func(context.Context) error) error {
	c.mutex.Lock()
	_, hasOrphans, err := indexrow.Read(c.store.Index(), orphanKey)
	c.mutex.Unlock()
	for runCount := 0; runCount < 2 && hasOrphans && err == nil; runCount++ {
		err = c.freeUnclaimed(ctx, checkClaims)
	}
	if errors.Is(err, errUnmarkedContent) {
		// One lost version must not stop all purges. orphanKey stays for the next sweep.
		return c.store.Index().Set(blockedSweepKey, []byte(err.Error()), pebble.NoSync)
	}
	return err
}

// requestSweepIfAbsent sets orphanKey if one of the nodes among blobs is not stored. An aborted write or damage may have left its chunks.
func (s *Service) requestSweepIfAbsent(blobs []tree.Root) error {
	located, err := s.store.LocateBlobs(tree.ListRefs(slices.DeleteFunc(blobs, func(root tree.Root) bool { return root.Depth == 0 })))
	if err != nil || !slices.ContainsFunc(located, func(node store.LocatedBlob) bool { return !node.IsPresent() }) {
		return err
	}
	return s.index.Set(orphanKey, nil, pebble.NoSync)
}
