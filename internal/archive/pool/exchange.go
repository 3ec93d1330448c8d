package pool

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// The records of a project spread on the links of its group. A host subscribes to the neighbors that it selects, with
// the ends of its logs, and now and then again. From then on both tell each other which logs have grown, and include the
// new records if they are small. Each pulls what it still lacks, so it receives a large record once. Routine records
// take only the links of the group's ring, so that they too arrive about once.

const (
	maxPullSize = 256 << 10
	// maxInlineSize bounds the records of one log in a notification.
	maxInlineSize = 2 << 10
	pullTimeout   = 10 * time.Second
	// notifyDelay spaces the notifications. It grows with the number of known hosts, up to maxNotifyDelay.
	notifyDelay      = 50 * time.Millisecond
	maxNotifyDelay   = 500 * time.Millisecond
	fullPullInterval = 10 * time.Minute
	retryDelay       = time.Second
)

// selection maps projects to whether the link carries their routine records.
type selection map[projectKey]bool

func (s selection) has(key projectKey) bool {
	_, isSelected := s[key]
	return isSelected
}

// neighbor is the exchange with one linked host.
type neighbor struct {
	// selected has the projects for which this host selected the other on link, and subscribed those for which the other
	// selected this one. pulled has those of selected whose first pull has ended, in any way.
	selected, subscribed, pulled selection
	link                         *transport.Link
	nextPullTime                 time.Time
	// known has the positions that the other has, or has been told of. grown has the logs that may be beyond them.
	known positions
	grown map[logKey]bool
	// notifyTime is zero unless a notification is scheduled.
	notifyTime, lastNotifyTime time.Time
	isPulling, isNotifying     bool
}

func (n *neighbor) sharesProject(key projectKey) bool {
	return n.selected.has(key) || n.subscribed.has(key)
}

func (n *neighbor) takesRoutine(key projectKey) bool { return n.selected[key] || n.subscribed[key] }

func (n *neighbor) addKnown(ends positions) {
	for key, end := range ends {
		if end.compare(n.known[key]) > 0 {
			n.known[key] = end
		}
	}
}

func (n *neighbor) addGrown(key logKey, dueTime time.Time) {
	n.grown[key], n.notifyTime = true, timing.SelectEarliest(n.notifyTime, dueTime)
}

// exchange is the state of the spreading of records.
type exchange struct {
	// pullMutex serializes the pulls, so that two neighbors are not asked for the same records.
	pullMutex sync.Mutex
	offered   workqueue.Signal

	// mutex is acquired before that of the ledger.
	mutex     sync.Mutex
	neighbors map[claim.DeviceID]*neighbor
	// linkedHosts is the input from which the neighbors were selected.
	linkedHosts map[claim.DeviceID]*transport.Link
	// hasRefusedHost is set if the selection skipped a linked host, whose access settings may arrive at any time.
	hasRefusedHost bool
	// offers holds the ends of the neighbors that this host has not reached.
	offers map[claim.DeviceID]positions
}

func newExchange() *exchange {
	return &exchange{offered: workqueue.NewSignal(), neighbors: map[claim.DeviceID]*neighbor{}, offers: map[claim.DeviceID]positions{}}
}

func (x *exchange) ensureNeighborLocked(device claim.DeviceID) *neighbor {
	if x.neighbors[device] == nil {
		x.neighbors[device] = &neighbor{known: positions{}, grown: map[logKey]bool{}}
	}
	return x.neighbors[device]
}

// updateNeighbors selects the neighbors among the linked hosts of each group, starts the subscriptions that are due, and
// reports whether there is a new neighbor.
func (h *host) updateNeighbors(groups map[projectKey]*projectPlan, hasGroupChanged bool) (hasNew bool) {
	x := h.exchange
	x.mutex.Lock()
	defer x.mutex.Unlock()
	links := h.options.Transport.ListLinks() // A subscription that is recorded by now has its link in the list.
	linkedHosts, isLinked := map[claim.DeviceID]*transport.Link{}, indexLinks(links)
	for _, link := range links {
		remote := link.Remote()
		if _, isKnown := h.ledger.getHost(computeHostKey(remote)); isKnown && (linkedHosts[remote] == nil || link == x.linkedHosts[remote]) {
			linkedHosts[remote] = link
		}
	}
	maps.DeleteFunc(x.neighbors, func(device claim.DeviceID, _ *neighbor) bool { return !isLinked[device] })
	if hasGroupChanged || x.hasRefusedHost || !maps.Equal(linkedHosts, x.linkedHosts) {
		x.linkedHosts = linkedHosts
		hasNew = x.selectNeighborsLocked(groups, hasGroupChanged, h.options.Catalog.CheckAccess)
	}
	for device, n := range x.neighbors {
		if n.link != nil && !n.isPulling && time.Now().After(n.nextPullTime) {
			selected := n.selected
			n.isPulling = h.tasks.Go(func() { h.subscribeToNeighbor(device, n, selected) })
			n.nextPullTime = time.Now().Add(fullPullInterval + rand.N(fullPullInterval))
		}
	}
	return hasNew
}

// selectNeighborsLocked selects the hosts to which package replication links, as far as those links are open.
func (x *exchange) selectNeighborsLocked(groups map[projectKey]*projectPlan, hasGroupChanged bool, checkAccess catalog.AccessCheck) (hasNew bool) {
	selections := map[claim.DeviceID]selection{}
	x.hasRefusedHost = false
	for key, plan := range groups {
		isUsable := func(device claim.DeviceID) bool {
			isLinked := x.linkedHosts[device] != nil
			isRefused := isLinked && checkAccess(device, plan.id) != nil
			x.hasRefusedHost = x.hasRefusedHost || isRefused
			return isLinked && !isRefused
		}
		for chordIndex, chord := range plan.chords {
			index := slices.IndexFunc(chord, isUsable)
			if index < 0 {
				continue
			}
			if selections[chord[index]] == nil {
				selections[chord[index]] = selection{}
				x.ensureNeighborLocked(chord[index])
			}
			isRingShort := len(plan.chords[0]) < 2*maxHopCount
			selections[chord[index]][key] = selections[chord[index]][key] || chordIndex == 0 || !isRingShort
		}
	}
	for device, n := range x.neighbors {
		selected, link := selections[device], x.linkedHosts[device]
		if len(selected)+len(n.selected) == 0 {
			continue
		}
		if hasGroupChanged || link != n.link || !maps.Equal(selected, n.selected) {
			n.nextPullTime = time.Time{} // An empty selection ends the subscription.
		}
		if link != n.link {
			n.pulled, hasNew = nil, hasNew || len(selected) > 0
		}
		n.selected, n.link = selected, link
	}
	return hasNew
}

// listNeighbors returns the hosts with which this one exchanges the records of any project.
func (x *exchange) listNeighbors() (devices []claim.DeviceID) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for device, n := range x.neighbors {
		if len(n.selected)+len(n.subscribed) > 0 {
			devices = append(devices, device)
		}
	}
	return devices
}

// getProgress maps each project with a selected neighbor to whether the first pull from each of those has ended.
func (x *exchange) getProgress() (hasPulled map[projectKey]bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	hasPulled = map[projectKey]bool{}
	for _, n := range x.neighbors {
		for key := range n.selected {
			hasPulledOthers, hasOthers := hasPulled[key]
			hasPulled[key] = n.pulled.has(key) && (hasPulledOthers || !hasOthers)
		}
	}
	return hasPulled
}

func (h *host) subscribeToNeighbor(device claim.DeviceID, n *neighbor, selected selection) {
	x := h.exchange
	x.pullMutex.Lock()
	starts := h.ledger.listEnds(selected.has)
	postponed := h.removeRefusedLogs(device, starts)
	subscribed := selection{} // An empty one ends the subscription.
	maps.Copy(subscribed, selected)
	_, err := h.pullRecordsWith(h.tasks.Context(), device, starts, subscribed)
	if err == nil && len(postponed) > 0 {
		err = errcode.CatchingUp // The subscription is repeated.
	}
	x.pullMutex.Unlock()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if !errors.Is(err, errLimited) {
		n.pulled = selected
	}
	if n.isPulling = false; err != nil {
		n.nextPullTime = time.Now().Add(retryDelay)
		h.tasks.RunAfter(retryDelay, h.ledger.changed.Notify)
	} else {
		n.addKnown(starts)
	}
	if err == nil && len(selected)+len(n.selected) == 0 {
		n.link = nil
	}
	h.ledger.changed.Notify()
}
