package replication

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
)

const (
	// leaseDuration is how long a link beyond the rings is kept after it was last useful.
	leaseDuration = 10 * time.Second
	// searchWidth is the number of further subscribers that one round of a search links to.
	searchWidth = 3
	// keeperLinkDuration is how long a follower links to keepers after it read or wrote content.
	keeperLinkDuration = 5 * time.Minute
	// expediteInterval keeps the scan of a project's rings out of most saves.
	expediteInterval = time.Second
	// A plan takes time, partly under the engine's mutex, for each pair of project and neighbor. Plans with thousands
	// of pairs are therefore spaced by planDelayPerNeighbor for each, rounded down to planDelayStep.
	planDelayPerNeighbor = 25 * time.Microsecond
	planDelayStep        = 25 * time.Millisecond
	// dialTimeout bounds one Transport.Connect, which has its own shorter timeout for each path.
	dialTimeout = 20 * time.Second
)

// topology applies the plans of the overlay's selector: it dials, and selects links for projects.
type topology struct {
	engine     *Engine
	changed    workqueue.Signal
	holders    holderSearches
	recentFile recentFile
	// nextScanTime belongs to the goroutine of maintainLinks.
	nextScanTime time.Time

	// mutex guards the fields below. No other lock is acquired while it is held.
	mutex    sync.Mutex
	selector *overlay.Selector
	// dialCancels has an entry for each running dial.
	dialCancels map[claim.DeviceID]context.CancelFunc
	// declined holds until when each subscriber that has suspended a project is left out of its rings.
	declined map[overlay.Neighbor]time.Time
	// bypassed holds until when each subscriber that cannot store or reconcile a project's claims is bypassed by further rings.
	bypassed map[overlay.Neighbor]time.Time
	// groupStates has an entry for each project whose rings were built or are being built.
	groupStates map[claim.ProjectID]*groupState
	// scanDeadline is when a project is next due for a rebuild of its rings. Zero means never.
	scanDeadline time.Time
	// lanDevices is the last result of ListLANDevices.
	lanDevices []claim.DeviceID
	// networkChangeTime is that of the last resume, wake or change of the network.
	networkChangeTime time.Time
}

func newTopology(e *Engine) *topology {
	t := &topology{engine: e, changed: workqueue.NewSignal(), selector: overlay.NewSelector(e.options.Self), bypassed: map[overlay.Neighbor]time.Time{}}
	t.declined, t.holders = map[overlay.Neighbor]time.Time{}, holderSearches{engine: e, searches: map[claim.ProjectID]*holderSearch{}}
	t.dialCancels = map[claim.DeviceID]context.CancelFunc{}
	t.groupStates, t.scanDeadline = map[claim.ProjectID]*groupState{}, time.Now()
	t.selector.RestoreRecent(t.recentFile.load(e))
	e.options.Transport.SetReachabilityHandler(func(device claim.DeviceID) {
		t.updateSelector(func() {
			if t.selector.HintReachable(device); device == (claim.DeviceID{}) {
				t.networkChangeTime = time.Now()
				t.linkAllHostsDirectlyLocked()
			}
		})
		t.updateLANDevices()
	})
	return t
}

func (t *topology) updateSelector(update func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	update()
	t.changed.Notify()
}

func (t *topology) getNetworkChangeTime() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.networkChangeTime
}

func (t *topology) markConnected(device claim.DeviceID) {
	t.updateSelector(func() { t.selector.MarkConnected(device) })
	t.recentFile.scheduleSave(t.engine)
}

func (t *topology) markDisconnected(device claim.DeviceID, isFailure bool) {
	t.updateSelector(func() { t.selector.MarkDisconnected(device, isFailure, time.Now()) })
}

func (t *topology) setSilent(device claim.DeviceID, isSilent bool) {
	t.updateSelector(func() { t.selector.SetSilent(device, isSilent) })
}

func (t *topology) leaseLinks(project claim.ProjectID, devices ...claim.DeviceID) {
	t.updateSelector(func() {
		for _, device := range devices {
			t.selector.AddLease(overlay.Neighbor{Project: project, Device: device}, time.Now().Add(leaseDuration))
		}
	})
}

// leaseRandomLinks links to up to width of devices, which it reorders.
func (t *topology) leaseRandomLinks(project claim.ProjectID, devices []claim.DeviceID, width int) {
	rand.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
	t.leaseLinks(project, devices[:min(len(devices), width)]...)
}

// isAwaitingNeighbor reports whether project has, or may soon have, a neighbor for which isDone returns false.
func (t *topology) isAwaitingNeighbor(project claim.ProjectID, isDone func(claim.DeviceID) bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.groupStates[project]
	return state == nil || state.isStale || state.isRebuilding || t.selector.HasPendingNeighbor(project, isDone)
}

func (t *topology) maintainLinks() {
	t.engine.runLoop(t.changed, func() time.Time {
		regroupTime := t.refreshGroups()
		t.mutex.Lock()
		plan := t.selector.ComputePlan(time.Now())
		t.mutex.Unlock()
		for _, device := range plan.CanceledDials {
			t.cancelDial(device)
		}
		for _, device := range plan.Dials {
			t.startDial(device)
		}
		t.applyPlan(plan)
		if delay := (time.Duration(len(plan.Neighbors)) * planDelayPerNeighbor).Truncate(planDelayStep); delay > 0 {
			_ = timing.Sleep(t.engine.group.Context(), delay) // runLoop checks the context.
		}
		return timing.SelectEarliest(regroupTime, plan.NextUpdate)
	})
}

func (t *topology) expediteDials(project claim.ProjectID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.selector.ExpediteProject(project, time.Now()) {
		t.changed.Notify()
	}
}

// extendKeeperLinksLocked follows a local save or a fetch. It retries the project's unreachable neighbors, and makes
// a follower link to keepers, because it needs or holds content.
func (e *Engine) extendKeeperLinksLocked(subscribed *project) {
	if now := time.Now(); now.Sub(subscribed.expediteTime) >= expediteInterval {
		subscribed.expediteTime = now
		e.topology.expediteDials(subscribed.id)
	}
	if subscribed.mode == catalog.ModeFollow {
		if time.Now().After(subscribed.keeperLinkExpiry) {
			e.topology.invalidateProject(subscribed.id)
		}
		subscribed.keeperLinkExpiry = time.Now().Add(keeperLinkDuration)
	}
}

// expireKeeperLinksLocked ends a follower's need for keepers only while it has one, which has then seen its content.
// The keepers may have asked this device before it had that content, and wait askAgainDelay until they ask again.
func (e *Engine) expireKeeperLinksLocked(subscribed *project, now time.Time) {
	if subscribed.mode != catalog.ModeFollow || subscribed.keeperLinkExpiry.IsZero() || now.Before(subscribed.keeperLinkExpiry) {
		return
	}
	subscribed.keeperLinkExpiry = time.Time{}
	if !slices.ContainsFunc(subscribed.channels, func(c *channel) bool {
		return !c.cleanExchangeTime.IsZero() && e.options.Catalog.GetMode(c.session.link.Remote(), subscribed.id) == catalog.ModeKeep
	}) {
		subscribed.keeperLinkExpiry = now.Add(keeperLinkDuration)
	}
}

// listOtherSubscribers returns the unrevoked subscribers of a project except this device. While the
// catalog is catching up or was only accepted, every device that is remembered or has a cached address counts as its subscriber.
func (e *Engine) listOtherSubscribers(id claim.ProjectID) []claim.DeviceID {
	e.mutex.Lock()
	// The fetcher can call this before New has set e.catalog.
	isBootstrapping := id == e.options.Catalog.ProjectID() && e.projects[id] != nil && (e.projects[id].isCatchingUp || !e.knowsSubscribers())
	e.mutex.Unlock()
	var devices []claim.DeviceID
	if isBootstrapping {
		known := append(e.options.Transport.ListKnownDevices(), e.rememberedDevices...)
		slices.SortFunc(known, claim.DeviceID.Compare)
		devices = slices.DeleteFunc(slices.Compact(known), func(device claim.DeviceID) bool {
			return e.options.Catalog.IsMember(device) || e.options.Catalog.IsRevoked(device)
		})
	}
	// In the opposite order, a device whose admission arrives between the two queries would be in neither result.
	for _, subscriber := range e.options.Catalog.ListSubscribers(id) {
		devices = append(devices, subscriber.Device)
	}
	return slices.DeleteFunc(devices, func(device claim.DeviceID) bool { return device == e.options.Self })
}

func (t *topology) startDial(device claim.DeviceID) {
	ctx, cancel := context.WithTimeout(t.engine.group.Context(), dialTimeout)
	t.mutex.Lock()
	t.dialCancels[device] = cancel
	t.mutex.Unlock()
	t.engine.group.Go(func() { t.dialDevice(ctx, device) })
}

func (t *topology) cancelDial(device claim.DeviceID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cancel := t.dialCancels[device]; cancel != nil {
		delete(t.dialCancels, device)
		cancel()
	}
}

func (t *topology) dialDevice(ctx context.Context, device claim.DeviceID) {
	startTime := time.Now()
	_, err := t.engine.options.Transport.Connect(ctx, device)
	t.engine.options.Logger.Debug("dial ended", "device", device, "duration", time.Since(startTime), "error", err)
	t.cancelDial(device)
	t.updateSelector(func() { t.selector.FinishDial(device, time.Now()) })
	t.engine.readinessChanged.Notify()
}

func (t *topology) applyPlan(plan overlay.Plan) {
	getSelection := func(neighbor overlay.Neighbor) selection {
		switch {
		case plan.Neighbors[neighbor]:
			return selectionClaims
		case plan.ContentNeighbors[neighbor]:
			return selectionContent
		}
		return selectionNone
	}
	e := t.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, neighbors := range []map[overlay.Neighbor]bool{plan.Neighbors, plan.ContentNeighbors} {
		for neighbor := range neighbors {
			for _, session := range e.sessions[neighbor.Device] {
				session.selectProjectLocked(neighbor.Project, getSelection(neighbor))
			}
		}
	}
	for session := range e.iterateSessionsLocked {
		for id := range session.localSelections {
			session.selectProjectLocked(id, getSelection(overlay.Neighbor{Project: id, Device: session.link.Remote()}))
		}
	}
}
