package pool

import (
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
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
	request := starts.appendTo([]byte{requestSubscribe})
	for key, takesRoutine := range selected {
		request = codec.AppendBool(binary.BigEndian.AppendUint64(request, uint64(key)), takesRoutine)
	}
	_, err := h.pullRecordsWith(h.tasks.Context(), device, starts, request)
	if err == nil && len(postponed) > 0 {
		err = errcode.CatchingUp // The subscription is repeated.
	}
	x.pullMutex.Unlock()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if n.isPulling, n.pulled = false, selected; err != nil {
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

// listSharedEnds is listEnds without the projects to which device has no access.
func (h *host) listSharedEnds(device claim.DeviceID, accept func(projectKey) bool) positions {
	ends := h.ledger.listEnds(accept)
	h.removeRefusedLogs(device, ends)
	return ends
}

// pullRecords fetches from device the rest of the logs in starts.
func (h *host) pullRecords(ctx context.Context, device claim.DeviceID, starts positions) (hasAnswered bool, err error) {
	return h.pullRecordsWith(ctx, device, starts, starts.appendTo([]byte{requestRecords}))
}

func (h *host) pullRecordsWith(ctx context.Context, device claim.DeviceID, starts positions, firstRequest []byte) (hasAnswered bool, err error) {
	for request := firstRequest; ; request = starts.appendTo([]byte{requestRecords}) {
		callCtx, cancel := context.WithTimeout(ctx, pullTimeout)
		response, err := h.options.Transport.Call(callCtx, device, serviceName, request)
		if cancel(); err != nil {
			return hasAnswered, err
		}
		hasAnswered = true
		hasProgress, err := h.applyRecords(device, codec.NewDecoder(response), nil)
		previous := starts
		starts = h.ledger.refreshEnds(previous)
		hasDiscarded := false
		for key, start := range starts {
			hasDiscarded = hasDiscarded || start.compare(previous[key]) < 0
		}
		if err != nil || !hasProgress || (len(response) < maxPullSize && !hasDiscarded) {
			return true, err
		}
	}
}

// applyRecords applies the records of a response or, if notified is not nil, of a notification, to whose ends it adds theirs.
func (h *host) applyRecords(sender claim.DeviceID, decoder *codec.Decoder, notified positions) (hasProgress bool, err error) {
	for decoder.Len() > 0 {
		received := receivedRecord{silence: readAge(decoder), data: decoder.ReadBytes(), isPulled: notified == nil}
		key, at := peekRecord(received.data)
		if h.addKnown(sender, positions{key: at}); notified != nil && at.compare(notified[key]) > 0 {
			notified[key] = at
		}
		isApplied, err := h.ledger.applyRecord(received)
		if hasProgress = hasProgress || isApplied; err != nil {
			h.options.Logger.Warn("refusing a holding record", "sender", sender, "error", err)
			return hasProgress, err
		}
	}
	return hasProgress, nil
}

// addKnown keeps the records up to ends from being sent back to sender.
func (h *host) addKnown(sender claim.DeviceID, ends positions) {
	x := h.exchange
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for key, end := range ends {
		if _, isKnown := h.ledger.getLog(key); isKnown && x.neighbors[sender] != nil {
			x.neighbors[sender].addKnown(positions{key: end})
		}
	}
}

// answerPull returns the records that follow starts.
func (h *host) answerPull(remote claim.DeviceID, starts positions) (response []byte, err error) {
	starts = maps.Clone(starts)
	h.removeRefusedLogs(remote, starts)
	for key, start := range starts {
		if response, _, err = h.ledger.appendRecordsAfter(response, key, start, maxPullSize); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// answerSubscription replaces the projects for which remote has selected this host.
func (h *host) answerSubscription(remote claim.DeviceID, starts positions, subscribed selection) ([]byte, error) {
	x := h.exchange
	x.mutex.Lock()
	n := x.ensureNeighborLocked(remote)
	n.subscribed = subscribed
	maps.Copy(n.known, starts) // They are lower than before if remote has lost records.
	x.mutex.Unlock()
	h.addOffers(remote, starts)
	return h.answerPull(remote, starts)
}

func (h *host) handleNotification(remote claim.DeviceID, decoder *codec.Decoder) error {
	ends := readPositions(decoder)
	h.addKnown(remote, ends)
	_, err := h.applyRecords(remote, decoder, ends)
	h.addOffers(remote, ends)
	return err
}

func (h *host) addOffers(remote claim.DeviceID, ends positions) {
	lagging := h.ledger.listLagging(ends)
	if len(lagging) == 0 {
		return
	}
	x := h.exchange
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.offers[remote] == nil {
		x.offers[remote] = positions{}
	}
	for key := range lagging {
		if ends[key].compare(x.offers[remote][key]) > 0 {
			x.offers[remote][key] = ends[key]
		}
	}
	x.offered.Notify()
}

func (h *host) pullOffers(ctx context.Context) {
	for x := h.exchange; waitForSignal(ctx, x.offered); {
		x.mutex.Lock()
		offers := x.offers
		x.offers = map[claim.DeviceID]positions{}
		x.mutex.Unlock()
		for device, ends := range offers {
			var err error
			x.pullMutex.Lock()
			starts := h.ledger.listLagging(ends)
			postponed := h.removeRefusedLogs(device, starts)
			if len(starts) > 0 {
				_, err = h.pullRecords(ctx, device, starts)
			}
			if x.pullMutex.Unlock(); err != nil || len(postponed) > 0 {
				h.tasks.RunAfter(retryDelay, func() { h.repeatOffers(device, ends) })
			}
		}
	}
}

// repeatOffers follows a failed pull. The sender counts ends as known, and so does not name them again on this link.
func (h *host) repeatOffers(device claim.DeviceID, ends positions) {
	if slices.Contains(h.exchange.listNeighbors(), device) {
		h.addOffers(device, ends)
	} else {
		h.exchange.requestSubscriptions() // Other neighbors may have made the same offers, which were not acted on.
	}
}

func (x *exchange) requestSubscriptions() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, n := range x.neighbors {
		n.nextPullTime = time.Time{}
	}
}
