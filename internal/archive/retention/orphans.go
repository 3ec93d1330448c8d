package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// orphanKey is present from an eviction, a host's release or an aborted write until the next sweep. The first two remove parents first, so an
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

// ErrOrphansKept is errUnmarkedContent for a store that does have blobs that nothing references.
var ErrOrphansKept = fmt.Errorf("%w", errUnmarkedContent)

// UnconfirmedVersionError accompanies ErrOrphansKept. It describes a held version that may have lost a node, and that no other device confirmed.
type UnconfirmedVersionError struct {
	Project claim.ProjectID
	Author  claim.DeviceID
	path    string
}

func (e *UnconfirmedVersionError) Error() string {
	return fmt.Sprintf("%q; fetch, prune or purge it first", e.path)
}

// FreeOrphans removes the blobs that no claim references if an erasure or an eviction may have left some. The error
// wraps ErrOrphansKept if there are such blobs, and they may be all that is left of another version.
func (s *Service) FreeOrphans(ctx context.Context) error {
	return s.collector.freeOrphans(ctx, s.options.CheckClaims)
}

// freeOrphans is freeUnclaimed if orphanKey is present. It runs twice, because a live set has false positives.
func (c *collector) freeOrphans(ctx context.Context, checkClaims func(context.Context) error) error {
	c.mutex.Lock()
	_, hasOrphans, err := indexrow.Read(c.store.Index(), orphanKey)
	c.mutex.Unlock()
	for runCount := 0; runCount < 2 && hasOrphans && err == nil; runCount++ {
		// orphanKey outlasts errUnmarkedContent, for the next sweep.
		switch err = c.freeUnclaimed(ctx, checkClaims); {
		case errors.Is(err, ErrOrphansKept):
			return cmp.Or(c.store.Index().Set(blockedSweepKey, []byte(err.Error()), pebble.NoSync), fmt.Errorf("it keeps chunks that no claim references, because %w", err))
		case errors.Is(err, errUnmarkedContent):
			err = c.store.Index().Delete(blockedSweepKey, pebble.NoSync)
		}
	}
	return err
}

// findOrphans ends a collection that must remove nothing. It returns ErrOrphansKept if a stored blob is unmarked, and otherwise errUnmarkedContent.
func (c *collection) findOrphans(ctx context.Context) (err error) {
	for parents := c.absentNodes; len(parents) > 0 && err == nil; {
		parents, err = c.tracker.ScanRecordedChildren(ctx, parents, c.markBlobs)
	}
	if err == nil {
		err = c.blobs.ScanContent(ctx, func(ref blob.Ref, _ int) error {
			if c.live.mayContain(ref) {
				return nil
			}
			return ErrOrphansKept
		})
	}
	if err = cmp.Or(err, errUnmarkedContent); !errors.Is(err, errUnmarkedContent) {
		return err
	}
	return fmt.Errorf("%w %w", err, c.blocker)
}

// requestSweepIfAbsent sets orphanKey if one of the nodes among blobs is not stored, and an aborted write or damage may have left its chunks.
// A download stores no chunk before the nodes above it, and an eviction sets orphanKey itself.
func (s *Service) requestSweepIfAbsent(project claim.ProjectID, blobs []tree.Root) (isRequested bool, err error) {
	located, err := s.store.ForProject(project).LocateBlobs(tree.ListRefs(slices.DeleteFunc(blobs, func(root tree.Root) bool { return root.Depth == 0 })))
	if err != nil || !slices.ContainsFunc(located, func(node store.LocatedBlob) bool { return !node.IsPresent() }) {
		return false, err
	}
	_, hasOrphans, err := indexrow.Read(s.index, orphanKey)
	if err != nil || (!hasOrphans && !s.hasUnsweptAbort() && !s.collector.mayLackNodes()) {
		return false, err
	}
	return true, s.index.Set(orphanKey, nil, pebble.NoSync)
}
