package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
)

const (
	// declineDuration is how long a subscriber is not selected for a project that it has declined.
	declineDuration = 10 * time.Minute
	// bypassDuration is how long a report of a store failure lasts. A neighbor repeats it with each digest.
	bypassDuration = 10 * time.Minute
	// While the catalog changes quickly, two rebuilds of a project's rings are projectDelayPerDevice apart for each of its
	// subscribers, which bounds the churn of links. They also are batchDelayPerDevice apart for each subscriber of all
	// projects that were rebuilt together, which bounds the CPU time, but at most the age of the project's rings.
	projectDelayPerDevice = 250 * time.Microsecond
	batchDelayPerDevice   = 25 * time.Microsecond
	// minScanInterval spaces the scans of all projects for stale rings.
	minScanInterval = 10 * time.Millisecond
)

// groupState says when the rings of one project are rebuilt. The topology's mutex guards it.
type groupState struct {
	// isRebuilding is set from when isStale is cleared until the selector has the new groups.
	isStale, isRebuilding bool
	// expiry, unless zero, is when a decline or the need for keepers ends.
	expiry                       time.Time
	creationTime, minRebuildTime time.Time
	hostLinkState
}

// getDeadline returns when to rebuild the rings. Zero means never.
func (s *groupState) getDeadline() time.Time {
	if s.isStale {
		return s.minRebuildTime
	}
	return s.expiry
}

func (t *topology) handleCatalogChanges(changes []catalog.Change) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, change := range changes {
		affectsOneProject := change.Kind == catalog.SubscriptionChanged || change.Kind == catalog.CopiesChanged || change.Kind == catalog.AccessChanged
		if !affectsOneProject || change.Project == t.engine.options.Catalog.ProjectID() {
			for id := range t.groupStates {
				t.invalidateProjectLocked(id)
			}
			t.requestScanLocked(time.Now())
			return
		}
		t.invalidateProjectLocked(change.Project)
	}
}

func (t *topology) invalidateProject(id claim.ProjectID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.invalidateProjectLocked(id)
}

// invalidateProjectLocked requests a scan in any case, because this device's subscription may have changed.
func (t *topology) invalidateProjectLocked(id claim.ProjectID) {
	if state := t.groupStates[id]; state != nil {
		state.isStale = true
	}
	t.requestScanLocked(time.Now())
}

func (t *topology) requestScanLocked(deadline time.Time) {
	if t.scanDeadline.IsZero() || deadline.Before(t.scanDeadline) {
		t.scanDeadline = deadline
		t.changed.Notify()
	}
}

func (t *topology) setDeclined(project claim.ProjectID, device claim.DeviceID, isDeclined bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	neighbor := overlay.Neighbor{Project: project, Device: device}
	_, wasDeclined := t.declined[neighbor]
	if delete(t.declined, neighbor); isDeclined {
		t.declined[neighbor] = time.Now().Add(declineDuration)
	}
	if isDeclined != wasDeclined {
		t.invalidateProjectLocked(project)
	}
}

// clearDeclines follows a change of access, which may have ended their cause.
func (t *topology) clearDeclines(project claim.ProjectID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.declined, func(neighbor overlay.Neighbor, _ time.Time) bool { return neighbor.Project == project })
	t.invalidateProjectLocked(project)
}

// bypassNeighbor adds rings without device, so that it does not cut them. It remains a neighbor, because it still serves.
func (t *topology) bypassNeighbor(project claim.ProjectID, device claim.DeviceID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	neighbor := overlay.Neighbor{Project: project, Device: device}
	if t.bypassed[neighbor].IsZero() {
		t.invalidateProjectLocked(project)
	}
	t.bypassed[neighbor] = time.Now().Add(bypassDuration)
}

// refreshGroups rebuilds the rings of the projects that are due, and returns when to call it again.
func (t *topology) refreshGroups() time.Time {
	e, now := t.engine, time.Now()
	t.mutex.Lock()
	deadline := t.scanDeadline
	if !deadline.IsZero() && deadline.Before(t.nextScanTime) {
		deadline = t.nextScanTime
	}
	if deadline.IsZero() || now.Before(deadline) {
		t.mutex.Unlock()
		return deadline
	}
	t.scanDeadline, t.nextScanTime = time.Time{}, now.Add(minScanInterval)
	t.mutex.Unlock()

	if err := e.applySubscriptions(); err != nil {
		e.options.Logger.Error("recording the subscriptions failed", "error", err)
	}
	t.updateHubs()
	rebuilds := t.beginRebuilds(now)
	batchSize := 0
	for _, rebuild := range rebuilds {
		t.buildGroups(rebuild)
		batchSize += rebuild.subscriberCount
	}
	for _, rebuild := range rebuilds {
		t.finishRebuild(rebuild, now, batchSize)
	}
	if len(rebuilds) > 0 {
		e.readinessChanged.Notify()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, state := range t.groupStates {
		t.scanDeadline = timing.SelectEarliest(t.scanDeadline, state.getDeadline())
	}
	return t.scanDeadline
}

// updateHubs makes the devices that keep all projects hubs if the mesh is large. Every device derives the same
// hubs from the catalog, so no link is opened only to be redirected.
func (t *topology) updateHubs() {
	var hubs []claim.DeviceID
	if known := t.engine.options.Catalog; overlay.NeedsHubs(known.CountEntries()) {
		hubs = known.ListKeepAllDevices()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.selector.SetHubs(hubs) {
		for _, state := range t.groupStates {
			state.isStale = true
		}
	}
}

// groupRebuild is one rebuild of the rings of a project.
type groupRebuild struct {
	project         claim.ProjectID
	needsKeepers    bool
	expiry          time.Time
	groups          []overlay.Group
	subscriberCount int
}

// beginRebuilds returns the projects that are due, and removes the rings of those that have ended or are suspended.
func (t *topology) beginRebuilds(now time.Time) (rebuilds []*groupRebuild) {
	e := t.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, subscribed := range e.projects {
		e.expireKeeperLinksLocked(subscribed, now)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, expiries := range []map[overlay.Neighbor]time.Time{t.declined, t.bypassed} {
		maps.DeleteFunc(expiries, func(_ overlay.Neighbor, expiry time.Time) bool { return !now.Before(expiry) })
	}
	for id := range t.groupStates {
		if subscribed := e.projects[id]; subscribed == nil || subscribed.isSuspended {
			delete(t.groupStates, id)
			t.selector.RemoveProject(id)
		}
	}
	for id, subscribed := range e.projects {
		if subscribed.isSuspended {
			continue
		}
		state := t.groupStates[id]
		if state == nil {
			state = &groupState{creationTime: now, hostLinkState: hostLinkState{directHostExpiry: now.Add(directHostDuration)}}
			t.groupStates[id] = state
		} else if deadline := state.getDeadline(); deadline.IsZero() || now.Before(deadline) {
			continue
		}
		state.isStale, state.isRebuilding = false, true
		rebuild := &groupRebuild{project: id, needsKeepers: subscribed.mode == catalog.ModeKeep || now.Before(subscribed.keeperLinkExpiry)}
		if rebuild.needsKeepers && subscribed.mode == catalog.ModeFollow {
			rebuild.expiry = subscribed.keeperLinkExpiry
		}
		rebuilds = append(rebuilds, rebuild)
	}
	return rebuilds
}

func (t *topology) buildGroups(rebuild *groupRebuild) {
	e, id := t.engine, rebuild.project
	if !e.hasRole(id) {
		rebuild.groups = []overlay.Group{{Project: id}}
		return
	}
	subscribers, hostGroups := t.separateHosts(rebuild, t.excludeNeighbors(rebuild, e.listOtherSubscribers(id), t.declined))
	rebuild.groups, rebuild.subscriberCount = slices.Concat(hostGroups, []overlay.Group{{Project: id, Devices: subscribers}}), len(subscribers)
	keepers := slices.DeleteFunc(slices.Clone(subscribers), func(device claim.DeviceID) bool {
		return e.options.Catalog.GetMode(device, id) == catalog.ModeFollow
	})
	if rebuild.needsKeepers && len(keepers) < len(subscribers) {
		rebuild.groups = append(rebuild.groups, overlay.Group{Project: id, Devices: keepers})
	}
	for _, group := range rebuild.groups {
		if storing := t.excludeNeighbors(rebuild, slices.Clone(group.Devices), t.bypassed); len(storing) < len(group.Devices) {
			group.Devices = storing
			rebuild.groups = append(rebuild.groups, group)
		}
	}
	rebuild.groups = append(rebuild.groups, t.listLANGroups(rebuild, subscribers, keepers)...)
}

// excludeNeighbors removes the devices that expiries lists for the project, and lowers rebuild.expiry accordingly.
func (t *topology) excludeNeighbors(rebuild *groupRebuild, devices []claim.DeviceID, expiries map[overlay.Neighbor]time.Time) []claim.DeviceID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(devices, func(device claim.DeviceID) bool {
		expiry, isListed := expiries[overlay.Neighbor{Project: rebuild.project, Device: device}]
		rebuild.expiry = timing.SelectEarliest(rebuild.expiry, expiry)
		return isListed
	})
}

func (t *topology) finishRebuild(rebuild *groupRebuild, now time.Time, batchSize int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.selector.SetGroups(rebuild.groups)
	state := t.groupStates[rebuild.project]
	batchDelay := min(time.Duration(batchSize)*batchDelayPerDevice, now.Sub(state.creationTime))
	state.minRebuildTime = now.Add(max(time.Duration(rebuild.subscriberCount)*projectDelayPerDevice, batchDelay))
	state.isRebuilding, state.expiry = false, rebuild.expiry
}
