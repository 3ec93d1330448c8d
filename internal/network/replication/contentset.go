package replication

import (
	"context"
	"fmt"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// ContentDifference is the outcome of comparing two content sets.
type ContentDifference struct {
	LocalOnlyCount, RemoteOnlyCount int64
	// ByteCount is the size of the comparison's messages in both directions.
	ByteCount int64
}

// findContentHoldersLocked reconciles the ranges of the content set that have missing trees, if the
// fetcher has too many of them to watch each.
func (c *channel) findContentHoldersLocked() {
	s, fetcher, id := c.session, c.session.engine.fetcher, c.project.id
	s.submitTaskLocked(c.project, 0, func() error {
		if !fetcher.HasUntrackedTrees(id) {
			return nil
		}
		s.engine.mutex.Lock()
		defer s.engine.mutex.Unlock()
		for _, running := range s.exchanges {
			if running.project == c.project && running.channel == nil && running.id.isInitiator() {
				return nil
			}
		}
		if !c.isClosed {
			isRangeNeeded := func(lower, upper []byte) bool { return fetcher.HasMissingInRange(id, lower, upper) }
			s.startExchangeLocked(c.project, nil, reconcile.Options{IsRangeNeeded: isRangeNeeded})
		}
		return nil
	})
}

func (x *exchange) handleContentRefsLocked(decoder *codec.Decoder) error {
	refs := readRefs(decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	x.difference.RemoteOnlyCount += int64(len(refs))
	e, id := x.session.engine, x.project.id
	x.session.submitTaskLocked(x.project, len(refs)*blob.RefSize, func() error {
		if e.options.Content.CountMissing(id) > 0 {
			e.fetcher.FetchIfMissing(id, refs...)
		}
		return nil
	})
	return nil
}

// CompareContent reconciles the whole content set of a project with that of device.
func (e *Engine) CompareContent(ctx context.Context, id claim.ProjectID, device claim.DeviceID) (ContentDifference, error) {
	subscribed, err := e.getProject(id)
	if err != nil {
		return ContentDifference{}, err
	}
	e.topology.leaseLinks(id, device)
	if _, err := e.options.Transport.Connect(ctx, device); err != nil {
		return ContentDifference{}, errcode.Incomplete.Errorf("device %s is not reachable: %w", device, err)
	}
	e.mutex.Lock()
	sessions := e.sessions[device]
	if len(sessions) == 0 {
		e.mutex.Unlock()
		return ContentDifference{}, errcode.Incomplete.Errorf("the link to device %s closed", device)
	}
	x := sessions[len(sessions)-1].startExchangeLocked(subscribed, nil, reconcile.Options{})
	e.mutex.Unlock()
	for {
		select {
		case <-x.ended:
			if !x.isClean {
				return ContentDifference{}, errcode.Incomplete.Errorf("device %s disconnected or does not subscribe to the project", device)
			}
			e.mutex.Lock()
			defer e.mutex.Unlock()
			return x.difference, nil
		case <-time.After(leaseDuration / 2):
			e.topology.leaseLinks(id, device)
		case <-ctx.Done():
			return ContentDifference{}, fmt.Errorf("compare content with device %s: %w", device, ctx.Err())
		}
	}
}
