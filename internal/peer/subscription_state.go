package peer

import (
	"context"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
)

// The catalog's state is polled at an interval that doubles within these bounds, while it is awaited.
const (
	minCatalogPollInterval = 20 * time.Millisecond
	maxCatalogPollInterval = 2 * time.Second
)

// maxRememberedCount keeps the file from being rewritten for every device of a large mesh.
const maxRememberedCount = 8

// CatchUp returns the store's incarnation and what the device knows about the completeness of its claims.
func (p *Peer) CatchUp() *catchup.Tracker { return p.catchUp }

// openCatchUp precedes the opening of the store, which may report a loss of claims. A read-only peer does not
// use its scratch directory for this state, because a mirror of it would look like a restored copy.
func (p *Peer) openCatchUp() (err error) {
	if p.catchUp, err = catchup.Open(p.readOnly.originalDirectory, p.logger); err != nil {
		return err
	}
	p.addCloser(p.catchUp.Close)
	saved := p.catchUp.GetSubscriptions()
	p.catalog.AddProjectNames(saved.KeptNames)
	p.requests.unsynced = saved.Unsynced
	p.addCloser(func() { _ = p.saveSubscriptionState() }) // A peer must stop on a full disk.
	return nil
}

// restartCatchUp makes a running engine catch up after the store has dropped a damaged claim.
func (p *Peer) restartCatchUp() {
	if engine := p.claimLossHandler.Load(); engine != nil {
		engine.HandleClaimLoss()
	}
}

// refreshOtherDevices replaces the revoked devices of remembered, and fills it up.
func (p *Peer) refreshOtherDevices(remembered []claim.DeviceID) []claim.DeviceID {
	remembered = slices.DeleteFunc(slices.Clone(remembered), p.catalog.IsRevoked)
	if len(remembered) >= maxRememberedCount {
		return remembered
	}
	for _, member := range p.catalog.ListSubscribers(p.catalog.ProjectID()) {
		if len(remembered) < maxRememberedCount && member.Device != p.DeviceID() && !slices.Contains(remembered, member.Device) {
			remembered = append(remembered, member.Device)
		}
	}
	return remembered
}

func (p *Peer) saveSubscriptionStateLocked() error {
	state := catchup.Subscriptions{OtherDevices: p.refreshOtherDevices(p.catchUp.GetSubscriptions().OtherDevices), Unsynced: p.requests.unsynced}
	if p.catalog.IsKeepingAll() {
		for _, project := range p.catalog.ListProjects() {
			if project.Mode == catalog.ModeKeep && !project.IsProvisional {
				state.KeptNames = append(state.KeptNames, project.Name)
			}
		}
	}
	return p.catchUp.SetSubscriptions(state)
}

func (p *Peer) saveSubscriptionState() error {
	p.requests.mutex.Lock()
	defer p.requests.mutex.Unlock()
	return p.saveSubscriptionStateLocked()
}

// settleSubscriptions waits for the catalog after the start and after each request made without it.
func (p *Peer) settleSubscriptions(ctx context.Context) {
	for interval := minCatalogPollInterval; ctx.Err() == nil; {
		var timeout <-chan time.Time
		if !p.trySettleSubscriptions(ctx) {
			timeout = time.After(interval)
		}
		select {
		case <-timeout:
			interval = min(2*interval, maxCatalogPollInterval)
		case <-p.requests.added:
			interval = minCatalogPollInterval
		case <-ctx.Done():
		}
	}
}

func (p *Peer) trySettleSubscriptions(ctx context.Context) (isSettled bool) {
	p.requests.mutex.Lock()
	defer p.requests.mutex.Unlock()
	state := p.replication.GetState(p.catalog.ProjectID())
	p.catalog.SetProvisionalVisibility(state == apitype.StateCatchingUp)
	if p.requests.unsynced.IsEmpty() {
		return state != apitype.StateCatchingUp
	}
	if state != apitype.StateSynced || p.repeatOverriddenSubscriptionsLocked(ctx) != nil {
		return false
	}
	p.requests.unsynced = catchup.RequestedModes{}
	p.logFailure("save the subscription state", p.saveSubscriptionStateLocked())
	return true
}
