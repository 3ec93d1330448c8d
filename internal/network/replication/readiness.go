package replication

import (
	"context"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// progressTimeout is the silence after which an exchange no longer counts as progressing.
	progressTimeout = 3 * time.Second
	// readyPollInterval is how often a waiting request checks whether it has to be refused.
	readyPollInterval = 250 * time.Millisecond
	// A project that is catching up links to further subscribers at catchUpSearchInterval, and to enough of
	// them to try all within about catchUpSearchRoundCount rounds if it has missing claims.
	catchUpSearchInterval   = time.Second
	catchUpSearchRoundCount = 20
	// lossSearchWidth is the number of subscribers that a project links to at once after a loss of claims.
	lossSearchWidth = 8
	// A project with more than maxEagerSearchCount subscribers left to try gives its neighbors ringReadinessDelay to become ready.
	maxEagerSearchCount = 16
	ringReadinessDelay  = 15 * time.Second
)

// readiness is whether a project may answer requests. The tracker has the durable part of it, and
// catchup.Wait the rule.
type readiness struct {
	isReady bool
	// becameReady is closed when isReady is set.
	becameReady chan struct{}
	// isCatchingUp and isAuthoritative are the tracker's status in incarnation.
	isCatchingUp, isAuthoritative bool
	incarnation                   catchup.Incarnation
	// wait is nil once the project is ready and authoritative and, if it is the catalog, not only accepted.
	wait *catchup.Wait
	// areClaimsChecked is set once the record of last claims was compared with the store during wait.
	areClaimsChecked bool
	// awaitedSupport holds the claims of forwarded answers that may not be stored yet. Only subscriptionMutex guards it.
	awaitedSupport []blob.Ref
	// lacksOnlySupport is set while nothing else keeps the project from being ready.
	lacksOnlySupport bool
	nextSearchTime   time.Time
	// minSearchWidth applies to the next round of the search for subscribers.
	minSearchWidth int
}

// resetReadinessLocked makes a project wait for its neighbors.
func (e *Engine) resetReadinessLocked(subscribed *project) {
	previous, now := subscribed.readiness, time.Now()
	// In this order, a concurrent loss leaves an outdated incarnation, which the tracker ignores.
	incarnation, status := e.options.CatchUp.Incarnation(), e.options.CatchUp.GetStatus(subscribed.id)
	subscribed.readiness = readiness{
		becameReady: previous.becameReady, isCatchingUp: status.IsCatchingUp, isAuthoritative: status.IsAuthoritative, incarnation: incarnation,
		wait: catchup.NewWait(now), nextSearchTime: now.Add(catchup.OfflineDelay), minSearchWidth: searchWidth,
	}
	if previous.isReady || previous.becameReady == nil {
		subscribed.becameReady = make(chan struct{})
	}
	if status.IsCatchingUp && status.WasReconciled {
		subscribed.nextSearchTime, subscribed.minSearchWidth = now, lossSearchWidth
	}
}

// isReadyForOthers reports whether a neighbor may end its catching up with this device.
func (r *readiness) isReadyForOthers() bool { return r.isReady && r.isAuthoritative }

func (e *Engine) recordCleanExchangeLocked(x *exchange) {
	if wait := x.project.wait; wait != nil && x.wait == wait {
		wait.RecordExchange(x.session.link.Remote(), x.wasRemoteReady, time.Now())
		e.readinessChanged.Notify()
	}
}

// isProgressingLocked counts a backlog only during a catch-up, which refuses requests. After an ordinary start they
// would wait for it.
func (c *channel) isProgressingLocked() bool {
	return len(c.exchanges) > 0 && (min(time.Since(c.exchanges[0].startTime), time.Since(c.session.progressTime)) < progressTimeout ||
		(c.project.isCatchingUp && time.Since(c.session.link.LastBacklogProgress()) < claimTimeout))
}

// updateReadiness makes the projects ready that qualify, and returns when to check again.
func (e *Engine) updateReadiness() (nextCheck time.Time) {
	e.subscriptionMutex.Lock()
	defer e.subscriptionMutex.Unlock()
	if e.options.CatchUp.HasLostDevices() && len(e.listOtherSubscribers(e.catalog.id)) > 0 {
		e.options.CatchUp.SetLostDevices(false)
	}
	var waiting, reconciled, ready []*project
	e.mutex.Lock()
	for _, subscribed := range e.projects {
		if subscribed.wait != nil && !subscribed.isSuspended {
			waiting = append(waiting, subscribed)
		}
	}
	e.mutex.Unlock()
	for _, subscribed := range waiting {
		outcome, checkTime := e.checkReadiness(subscribed)
		if outcome == catchup.OutcomeReconciled {
			reconciled = append(reconciled, subscribed)
		}
		if outcome != catchup.OutcomePending {
			ready = append(ready, subscribed)
		}
		nextCheck = timing.SelectEarliest(nextCheck, checkTime)
	}
	e.recordReconciled(reconciled)
	e.markReady(ready)
	return nextCheck
}

// recordReconciled needs subscriptionMutex.
func (e *Engine) recordReconciled(projects []*project) {
	idsByIncarnation := map[catchup.Incarnation][]claim.ProjectID{}
	for _, subscribed := range projects {
		idsByIncarnation[subscribed.incarnation] = append(idsByIncarnation[subscribed.incarnation], subscribed.id)
	}
	for incarnation, ids := range idsByIncarnation {
		if err := e.options.CatchUp.MarkReconciled(incarnation, ids...); err != nil {
			e.options.Logger.Warn("recording caught-up projects failed; they catch up again after a restart", "error", err)
		}
	}
}

// checkReadiness needs subscriptionMutex. If the project keeps catching up, it links to further subscribers.
func (e *Engine) checkReadiness(subscribed *project) (_ catchup.Outcome, checkTime time.Time) {
	if err := e.checkAwaitedClaims(subscribed); err != nil {
		e.options.Logger.Error("checking the stored claims failed", "project", subscribed.id, "error", err)
		return catchup.OutcomePending, time.Now().Add(exchangeRetryDelay)
	}
	lacksSupport := len(subscribed.awaitedSupport) > 0
	now, remaining := time.Now(), e.listOtherSubscribers(subscribed.id)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	remaining = slices.DeleteFunc(remaining, subscribed.wait.HasExchanged)
	if subscribed == e.catalog {
		e.hasUnreconciledDevices = len(remaining) > 0
	}
	if !subscribed.isAuthoritative && subscribed.wait.UpdateAwaited(remaining) {
		subscribed.wait = catchup.NewWait(now)
		for _, channel := range subscribed.channels {
			channel.requestExchangeLocked(0)
		}
		return catchup.OutcomePending, now
	}
	observed := e.observeLocked(subscribed, len(remaining))
	// Without a reason to search, each further link would only be one more exchange to wait for.
	needsSource := !observed.IsProgressing && (observed.HasMissingClaims || subscribed.lacksOnlySupport || (!subscribed.wait.HasReadyExchange() && !subscribed.awaitsRingsLocked(now, len(remaining))))
	if subscribed.isCatchingUp && observed.IsCatalogReady && !now.Before(subscribed.nextSearchTime) &&
		(needsSource || subscribed.minSearchWidth > searchWidth) {
		width := subscribed.minSearchWidth
		if observed.HasMissingClaims || subscribed.lacksOnlySupport {
			width = max(width, len(remaining)/catchUpSearchRoundCount)
		}
		subscribed.nextSearchTime, subscribed.minSearchWidth = now.Add(catchUpSearchInterval), searchWidth
		e.topology.leaseRandomLinks(subscribed.id, remaining, width)
		observed = e.observeLocked(subscribed, len(remaining))
	}
	outcome := subscribed.wait.Check(now, observed)
	subscribed.lacksOnlySupport = lacksSupport && (subscribed.lacksOnlySupport || outcome != catchup.OutcomePending)
	if lacksSupport {
		outcome = catchup.OutcomePending
	}
	return outcome, subscribed.wait.CheckTime()
}

// checkAwaitedClaims needs subscriptionMutex.
func (e *Engine) checkAwaitedClaims(subscribed *project) (err error) {
	if !subscribed.areClaimsChecked {
		if err = e.checkStoredClaims(subscribed); err == nil && subscribed.isCatchingUp {
			subscribed.awaitedSupport, err = e.options.CatchUp.ReadSupport(subscribed.id)
		}
		if err != nil {
			return err
		}
		subscribed.areClaimsChecked = true
	}
	return e.updateAwaitedSupport(subscribed)
}

// awaitsRingsLocked reports whether readiness is still expected to arrive through a neighbor. When many devices
// subscribe at once, it takes several hops, and their searches would meanwhile multiply the links of the mesh.
func (p *project) awaitsRingsLocked(now time.Time, remainingCount int) bool {
	return remainingCount > maxEagerSearchCount && now.Sub(p.wait.StartTime()) < ringReadinessDelay &&
		slices.ContainsFunc(p.channels, func(c *channel) bool { return p.wait.HasExchanged(c.session.link.Remote()) })
}

func (e *Engine) observeLocked(subscribed *project, remainingCount int) catchup.Observation {
	observed := catchup.Observation{
		IsCatchingUp: subscribed.isCatchingUp, HasMissingClaims: e.options.CatchUp.GetStatus(subscribed.id).MissingCount > 0,
		IsCatalogReady: subscribed == e.catalog || e.catalog.isReady, CatalogSyncTime: e.catalogSyncTime,
		RemainingCount: remainingCount, IsDialing: e.topology.isAwaitingNeighbor(subscribed.id, subscribed.wait.HasExchanged),
	}
	observed.MayHaveUnlistedSubscribers = (subscribed != e.catalog && !e.knowsSubscribers()) || (subscribed.isCatchingUp && e.options.CatchUp.HasLostDevices())
	if observed.HasMissingClaims && subscribed != e.catalog && !subscribed.wait.HasAnyExchange() && e.mayLackSubscriptionsLocked() {
		observed.MayHaveUnlistedSubscribers = true
	}
	if !e.catalog.isReady {
		observed.IsCatalogPending = e.catalog.wait.HasReadyExchange() || slices.ContainsFunc(e.catalog.channels, (*channel).isProgressingLocked)
	}
	for _, channel := range subscribed.channels {
		if !subscribed.wait.HasExchanged(channel.session.link.Remote()) {
			observed.IsExchanging = observed.IsExchanging || len(channel.exchanges) > 0 || channel.isExchangeNeeded
			observed.IsProgressing = observed.IsProgressing || channel.isProgressingLocked()
		}
	}
	return observed
}

// mayLackSubscriptionsLocked reports whether the catalog has a gap that a device out of reach may close.
func (e *Engine) mayLackSubscriptionsLocked() bool {
	return e.hasUnreconciledDevices && e.options.CatchUp.GetStatus(e.catalog.id).MissingCount > 0
}

// markReady needs subscriptionMutex. The new exchanges tell the neighbors that wait for a ready peer.
func (e *Engine) markReady(projects []*project) {
	e.recordPatterns(projects)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	hasChanged := false
	for _, subscribed := range projects {
		status := e.options.CatchUp.GetStatus(subscribed.id)
		if subscribed.wait == nil || subscribed.isSuspended || status.IsCatchingUp {
			continue
		}
		wasReadyForOthers := subscribed.isReadyForOthers()
		if !subscribed.isReady {
			if subscribed == e.catalog && subscribed.wait.HasReadyExchange() {
				e.catalogSyncTime = time.Now()
			}
			subscribed.isReady, subscribed.isCatchingUp, hasChanged = true, false, true
			subscribed.awaitedSupport, subscribed.lacksOnlySupport = nil, false
			close(subscribed.becameReady)
		}
		if subscribed.isAuthoritative = status.IsAuthoritative; !status.IsAuthoritative {
			continue
		}
		if subscribed != e.catalog || !status.IsAccepted {
			subscribed.wait, hasChanged = nil, true
		} else if wasReadyForOthers {
			continue
		}
		for _, channel := range subscribed.channels {
			if !channel.wasRemoteReady {
				channel.requestExchangeLocked(0)
			}
		}
	}
	if hasChanged {
		e.publishReadinessLocked()
		e.readinessChanged.Notify()
	}
}

// publishReadinessLocked follows each change of a project's mode or of its isReady.
func (e *Engine) publishReadinessLocked() {
	modes := map[claim.ProjectID]catalog.Mode{}
	for id, subscribed := range e.projects {
		if subscribed.isReady {
			modes[id] = subscribed.mode
		}
	}
	e.readyModes.Store(&modes)
}

// WaitUntilReady returns nil once a project may answer requests. For a project that is catching up it
// returns errcode.CatchingUp, after waiting only during the first moments of that state. For one that needs
// a feature that this device lacks it returns errcode.UpgradeRequired.
func (e *Engine) WaitUntilReady(ctx context.Context, id claim.ProjectID) error {
	if modes := e.readyModes.Load(); modes != nil {
		if mode, isReady := (*modes)[id]; isReady && mode == e.options.Catalog.GetMode(e.options.Self, id) {
			return nil
		}
	}
	for {
		subscribed, err := e.getProject(id)
		if err != nil {
			return err
		}
		e.mutex.Lock()
		isReady, isSuspended, becameReady := subscribed.isReady, subscribed.isSuspended, subscribed.becameReady
		isRefused := subscribed.isCatchingUp && time.Since(subscribed.wait.StartTime()) >= catchup.OfflineDelay
		lacksOnlySupport := subscribed.lacksOnlySupport
		e.mutex.Unlock()
		switch {
		case isReady:
			return nil
		case isSuspended:
			return e.newUpgradeError(id)
		case isRefused && lacksOnlySupport:
			return errcode.CatchingUp.Errorf(`this device has listed changes that no subscriber in reach has: connect the other devices, ` +
				`or run "pmesh project accept" to give up on them`)
		case isRefused:
			return errcode.CatchingUp.Errorf("this device is still catching up with the project's other subscribers")
		}
		select {
		case <-becameReady:
		case <-time.After(readyPollInterval):
		case <-ctx.Done():
			return ctx.Err()
		case <-e.group.Context().Done():
			return errcode.CatchingUp.Errorf("the peer stopped before the project was reconciled")
		}
	}
}
