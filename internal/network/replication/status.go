package replication

import (
	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// GetState returns the state of a project. One without a subscription is offline.
func (e *Engine) GetState(id claim.ProjectID) apitype.State {
	subscribed, err := e.getProject(id)
	if err != nil {
		return apitype.StateOffline
	}
	e.mutex.Lock()
	isCatchingUp, isReady := subscribed.isCatchingUp, subscribed.isReady
	isLinked, isBusy := false, len(subscribed.inbound) > 0 || subscribed.storeFailure != nil
	isSuspended := subscribed.isSuspended
	for _, channel := range subscribed.channels {
		isLinked = isLinked || !channel.cleanExchangeTime.IsZero()
		isBusy = isBusy || len(channel.exchanges) > 0 || channel.isExchangeNeeded
	}
	e.mutex.Unlock()
	switch {
	case isSuspended:
		return apitype.StateUpgradeRequired
	case isCatchingUp:
		return apitype.StateCatchingUp
	case !isReady || isBusy:
		return apitype.StateSyncing
	case !isLinked && !e.isSoleSubscriber(id):
		return apitype.StateOffline
	case e.options.Retention.IsAwaitingContent(id):
		return apitype.StateSyncing
	}
	return apitype.StateSynced
}

// GetStoreError returns why the received claims of a project cannot be stored at present, or nil.
func (e *Engine) GetStoreError(id claim.ProjectID) error {
	subscribed, _ := e.getProject(id)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if subscribed == nil || subscribed.storeFailure == nil {
		return nil
	}
	return subscribed.storeFailure.err
}

// ReconcileBytes returns the size of all reconciliation messages since start, in both directions.
func (e *Engine) ReconcileBytes() int64 { return e.reconcileBytes.Load() }

// ListUnreachable returns the neighbors that the overlay needs and cannot reach.
func (e *Engine) ListUnreachable() []claim.DeviceID {
	e.topology.mutex.Lock()
	defer e.topology.mutex.Unlock()
	return e.topology.selector.ListUnreachable()
}

// ListTransfers returns the unfinished downloads.
func (e *Engine) ListTransfers() []fetch.Transfer { return e.fetcher.ListTransfers() }

// IsDiskFull reports whether a download waits for free space.
func (e *Engine) IsDiskFull() bool { return e.fetcher.IsDiskFull() }

// FetchStats returns the content transfer counters.
func (e *Engine) FetchStats() fetch.Stats { return e.fetcher.Stats() }

// IsRequested reports whether this device or a neighbor is waiting for the tree root.
func (e *Engine) IsRequested(id claim.ProjectID, root tree.Root) bool {
	return e.fetcher.IsRequested(id, root)
}
