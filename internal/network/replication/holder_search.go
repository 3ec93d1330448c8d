package replication

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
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
	// A host does not link to the keepers when it gets content, so the pool is asked for up to maxLocatedTreeCount trees
	// in every poolRoundInterval rounds.
	poolRoundInterval   = 45
	maxLocatedTreeCount = 1024
)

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
	if !h.engine.fetcher.IsSeekingHolders(id) {
		delete(h.searches, id)
		return
	}
	search := h.searches[id]
	if search.roundCount++; search.roundCount%poolRoundInterval == 0 {
		for _, root := range h.engine.fetcher.ListSoughtTrees(id, maxLocatedTreeCount) {
			h.engine.findPoolHolders(id, root)
		}
	}
	h.refillPassLocked(id, search)
	linkRate := float64(search.passSize) / passRoundCount
	if !h.engine.fetcher.IsSeekingAlone(id) { // Keepers that have evicted a tree do not seek it.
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
	search.pending = slices.DeleteFunc(e.listOtherSubscribers(id), func(device claim.DeviceID) bool {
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
