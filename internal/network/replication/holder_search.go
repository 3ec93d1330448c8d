package replication

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const (
	// A pass links to each subscriber once, in passRoundCount rounds. Two passes and their dials fit into the
	// 90 s in which peers converge.
	passRoundCount    = 30
	passRoundInterval = time.Second
	// maxFullRateKeeperCount is the number of running keepers above which each slows its passes in proportion.
	// All keepers seek the same content and pass it on, so together they still cover the subscribers that often.
	maxFullRateKeeperCount = 8
	// askAgainDelay is how long a subscriber is skipped after it offered nothing, unless more content is missing or the
	// network changes.
	askAgainDelay = 10 * time.Minute
	// A host does not link to the keepers when it gets content, so the pool is asked again in every poolRoundInterval rounds.
	poolRoundInterval = 45
)

// GetProfile implements fetch.Topology.
func (t *topology) GetProfile(device claim.DeviceID) transport.Profile {
	return t.engine.options.Transport.GetProfile(device)
}

// ListSubscribers implements fetch.Topology.
func (t *topology) ListSubscribers(id claim.ProjectID) []catalog.Subscriber {
	return t.engine.options.Catalog.ListSubscribers(id)
}

// IsHost implements fetch.Topology.
func (t *topology) IsHost(device claim.DeviceID) bool {
	return t.engine.options.Catalog.GetHosting(device).IsHost()
}

// IsKeeper implements fetch.Topology.
func (t *topology) IsKeeper(id claim.ProjectID, device claim.DeviceID) bool {
	return t.engine.options.Catalog.GetMode(device, id) == catalog.ModeKeep
}

// ListLANDevices implements fetch.Topology.
func (t *topology) ListLANDevices() []claim.DeviceID {
	return t.engine.options.Transport.ListLANDevices()
}

// LinkDevices implements fetch.Topology. It selects no link on which either side has suspended the project.
func (t *topology) LinkDevices(id claim.ProjectID, devices ...claim.DeviceID) {
	t.updateSelector(func() {
		for _, device := range devices {
			neighbor := overlay.Neighbor{Project: id, Device: device}
			if t.groupStates[id] != nil && !time.Now().Before(t.declined[neighbor]) {
				t.selector.AddContentLease(neighbor, time.Now().Add(leaseDuration))
			}
		}
	})
}

// RetainHolder implements fetch.Topology.
func (t *topology) RetainHolder(project claim.ProjectID, device claim.DeviceID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.selector.RenewLease(overlay.Neighbor{Project: project, Device: device}, time.Now().Add(leaseDuration))
}

// FindHolders implements fetch.Topology. It is the one search for content that no neighbor has offered, whoever needs
// that: first the authors and the hosts that the pool names, and then all subscribers.
func (t *topology) FindHolders(id claim.ProjectID, search fetch.Search) {
	e := t.engine
	t.leaseLinks(id, slices.DeleteFunc(search.Devices, func(device claim.DeviceID) bool {
		return !e.options.Catalog.IsMember(device) || !e.hasRole(id)
	})...)
	for _, root := range search.Roots {
		e.findPoolHolders(id, root, search.HasReader)
	}
	if search.Scope != fetch.SearchAuthors {
		t.holders.extendSearch(id, search.Scope)
	}
}

// holderSearches links to all subscribers of each project that has content that no neighbor offers.
type holderSearches struct {
	engine *Engine
	// mutex is acquired before the engine's.
	mutex    sync.Mutex
	searches map[claim.ProjectID]*holderSearch
}

type holderSearch struct {
	// pending holds the rest of the current pass, which had passSize devices, in random order.
	pending  []claim.DeviceID
	passSize int
	// credit is the fraction of a link that the previous rounds did not use.
	credit float64
	// linkTimes holds when each device was last seen as a source.
	linkTimes  map[claim.DeviceID]time.Time
	roundCount int
}

// extendSearch starts the search of a project if necessary, and links to a few subscribers at once.
func (h *holderSearches) extendSearch(id claim.ProjectID, scope fetch.SearchScope) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	search := h.searches[id]
	if search == nil {
		search = &holderSearch{linkTimes: map[claim.DeviceID]time.Time{}}
		h.searches[id] = search
		h.engine.group.RunAfter(passRoundInterval, func() { h.runRound(id) })
	}
	if scope == fetch.SearchNewContent {
		clear(search.linkTimes)
	}
	h.refillPassLocked(id, search)
	h.leaseNextLocked(id, search, searchWidth)
}

func (h *holderSearches) runRound(id claim.ProjectID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := h.engine.fetcher.GetSearchState(id)
	if !state.IsSeeking {
		delete(h.searches, id)
		return
	}
	search := h.searches[id]
	if search.roundCount++; search.roundCount%poolRoundInterval == 0 {
		for _, root := range state.Roots {
			h.engine.findPoolHolders(id, root, true)
		}
	}
	h.refillPassLocked(id, search)
	linkRate := float64(search.passSize) / passRoundCount
	if !state.IsAlone { // Keepers that have evicted a tree do not seek it.
		linkRate /= max(1, h.estimateRunningKeepers(id)/maxFullRateKeeperCount)
	}
	search.credit += linkRate
	count := int(search.credit)
	search.credit -= float64(count)
	h.leaseNextLocked(id, search, count)
	h.engine.group.RunAfter(passRoundInterval, func() { h.runRound(id) })
}

// refillPassLocked notes the current sources, and starts a new pass if the last one has ended.
func (h *holderSearches) refillPassLocked(id claim.ProjectID, search *holderSearch) {
	e := h.engine
	e.mutex.Lock()
	if subscribed := e.projects[id]; subscribed != nil {
		for _, channel := range subscribed.channels {
			if !channel.cleanExchangeTime.IsZero() {
				search.linkTimes[channel.session.link.Remote()] = time.Now()
			}
		}
	}
	e.mutex.Unlock()
	if len(search.pending) > 0 {
		return
	}
	changeTime := e.topology.getNetworkChangeTime()
	search.pending = slices.DeleteFunc(e.listHolders(id), func(device claim.DeviceID) bool {
		return time.Since(search.linkTimes[device]) < askAgainDelay && search.linkTimes[device].After(changeTime)
	})
	search.passSize = len(search.pending)
	rand.Shuffle(search.passSize, func(i, j int) { search.pending[i], search.pending[j] = search.pending[j], search.pending[i] })
}

func (h *holderSearches) leaseNextLocked(id claim.ProjectID, search *holderSearch, count int) {
	if count = min(count, len(search.pending)); count > 0 {
		h.engine.topology.leaseLinks(id, search.pending[:count]...)
		search.pending = search.pending[count:]
	}
}

// estimateRunningKeepers extrapolates from the ring that skips the most devices, so it tends to be low.
func (h *holderSearches) estimateRunningKeepers(id claim.ProjectID) float64 {
	keeperCount := 0
	for _, subscriber := range h.engine.options.Catalog.ListSubscribers(id) {
		if subscriber.Mode == catalog.ModeKeep {
			keeperCount++
		}
	}
	t := h.engine.topology
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return float64(keeperCount) / float64(1+t.selector.CountSkipped(id))
}
