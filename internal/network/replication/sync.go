package replication

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// SyncProject returns once every claim that a current neighbor has now is durable here.
func (e *Engine) SyncProject(ctx context.Context, id claim.ProjectID) error {
	subscribed, err := e.getProject(id)
	if err != nil {
		return err
	}
	e.waitForFirstDials(ctx, subscribed)
	startTime := time.Now()
	e.mutex.Lock()
	channels := append([]*channel(nil), subscribed.channels...)
	for _, channel := range channels {
		channel.isOwnExchangeNeeded = true
		channel.requestExchangeLocked(0)
	}
	e.mutex.Unlock()
	for _, channel := range channels {
		for running := channel.findExchangeUntil(startTime); running != nil; running = channel.findExchangeUntil(startTime) {
			select {
			case <-running.ended:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if subscribed.storeFailure != nil {
		return fmt.Errorf("store received claims: %w", subscribed.storeFailure.err)
	}
	return nil
}

// waitForFirstDials waits for the neighbors that have neither a channel nor a failed dial. It does so until
// catchup.OfflineDelay after a resume or a change of the network, and for up to that long while the catalog has no channel.
func (e *Engine) waitForFirstDials(ctx context.Context, subscribed *project) {
	const minPollInterval, maxPollInterval = time.Millisecond, 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, catchup.OfflineDelay)
	defer cancel()
	_ = timing.PollUntil(ctx, minPollInterval, maxPollInterval, func() bool { // After the timeout, those neighbors are offline.
		e.mutex.Lock()
		defer e.mutex.Unlock()
		mayWait := time.Since(e.topology.getNetworkChangeTime()) < catchup.OfflineDelay || (subscribed == e.catalog && len(subscribed.channels) == 0)
		return !mayWait || !e.topology.isAwaitingNeighbor(subscribed.id, func(device claim.DeviceID) bool {
			return slices.ContainsFunc(subscribed.channels, func(c *channel) bool { return c.session.link.Remote() == device })
		})
	})
}

// findExchangeUntil returns an unfinished exchange, or nil once one that this side began since startTime has been clean
// or the remote has refused. None can be clean while the store refuses claims.
func (c *channel) findExchangeUntil(startTime time.Time) *exchange {
	c.session.engine.mutex.Lock()
	defer c.session.engine.mutex.Unlock()
	if c.project.storeFailure != nil {
		return nil
	}
	if c.startNeededExchangeLocked(); len(c.exchanges) == 0 || !c.ownExchangeTime.Before(startTime) {
		return nil
	}
	return c.exchanges[0]
}

// FetchTree downloads a tree or subtree of a project ahead of background transfers and returns once
// it is complete. If ctx ends first, the download continues.
func (e *Engine) FetchTree(ctx context.Context, id claim.ProjectID, root tree.Root) error {
	if err := e.RequestKeeperLinks(id); err != nil {
		return err
	}
	e.locateUnkeptTree(id, root)
	return e.fetcher.FetchTree(ctx, id, root)
}

// FetchRange is FetchTree for a byte range. It fails if the transfer makes no progress.
func (e *Engine) FetchRange(ctx context.Context, request fetch.RangeRequest) error {
	if err := e.RequestKeeperLinks(request.Project); err != nil {
		return err
	}
	e.locateUnkeptTree(request.Project, request.Root)
	return e.fetcher.FetchRange(ctx, request)
}

// OfferTree tells the neighbors that wait for a tree that it was stored here without a new claim.
func (e *Engine) OfferTree(id claim.ProjectID, root tree.Root) { e.fetcher.OfferTree(id, root) }

// RequestKeeperLinks makes a follower link to keepers for the next minutes.
func (e *Engine) RequestKeeperLinks(id claim.ProjectID) error {
	subscribed, err := e.getProject(id)
	if err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.extendKeeperLinksLocked(subscribed)
	return nil
}
