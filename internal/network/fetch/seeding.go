package fetch

import (
	"maps"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// The author of a file seeds it: it sends each part to one device outside its household, a fast one if it can, and
// the others get the part from that device. The other devices of the author's household offer nothing meanwhile.
// Each restriction ends by itself, so none can prevent a download. Reads are exempt from all but recordPush.
const (
	// A part that has been sent is released after spreadFactor times the duration of one copy, within these bounds.
	// It then has exportGrowthFactor times as many recipients.
	spreadFactor                   = 12
	minEditSpreadDelay             = 200 * time.Millisecond
	minSpreadDelay, maxSpreadDelay = 2 * time.Second, 30 * time.Second
	exportGrowthFactor             = 3
	// The parts of a pushed document are withheld for pushedDelayFactor times its upload and forwardingDelay, and
	// for at most maxPushedDelay.
	pushedDelayFactor               = 2
	forwardingDelay, maxPushedDelay = 300 * time.Millisecond, 5 * time.Second
	// A device is faster than another if its announced rate is at least fasterRatio times as high.
	fasterRatio = 3
	// assumedUploadRate, in bytes per second, stands for a rate that a device has not announced.
	assumedUploadRate = 2 << 20
)

// export is the state of one seeded part.
type export struct {
	server    *server
	tree      *watchedTree
	partIndex int
	// The part is withheld while recipientCount is at limit. openCount counts the recipients that still wait for it.
	recipientCount, openCount, limit int
	spreadDelay                      time.Duration
}

func (e *export) isTaken() bool { return e.recipientCount >= e.limit }

func (s *environment) getUploadRate(device claim.DeviceID) int64 {
	if rate := s.Topology.GetProfile(device).UploadRate; rate > 0 {
		return rate
	}
	return assumedUploadRate
}

// recordPush withholds a large body that this device pushes. A second upload would delay it for every keeper, and
// its requester gets it as early from a forwarder.
func (s *server) recordPush(key treeKey, bodySize int) {
	if bodySize <= maxWholeTreeSize {
		return
	}
	duration := pushedDelayFactor * time.Duration(bodySize) * time.Second / time.Duration(s.getUploadRate(s.Self))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.pushEndTimes, func(_ treeKey, endTime time.Time) bool { return time.Now().After(endTime) })
	precedingDuration := forwardingDelay
	for _, endTime := range s.pushEndTimes {
		precedingDuration = max(precedingDuration, time.Until(endTime))
	}
	s.pushEndTimes[key] = time.Now().Add(min(precedingDuration+duration, maxPushedDelay))
}

// isLeftToAuthorLocked reports whether the tree's author is on this LAN, and seeds it to the watcher or its neighbors.
func (w *watcher) isLeftToAuthorLocked() bool {
	return !w.priority.isUrgent() && slices.ContainsFunc(w.client.server.links[w.author], Link.IsLAN)
}

// replaceSeederLocked offers the trees of author, which has left this LAN.
func (s *server) replaceSeederLocked(author claim.DeviceID) {
	for _, watched := range s.trees {
		for _, other := range watched.watchers {
			if other.author == author {
				other.queueOfferLocked(false)
			}
		}
	}
}

// isSeededLocked reports whether this device sends the watcher only parts that nobody else is getting. It does not if
// it is far faster than all watchers, which would then spread the parts more slowly.
func (w *watcher) isSeededLocked() bool {
	s := w.client.server
	if w.author == (claim.DeviceID{}) {
		return false
	}
	if household := s.Topology.GetProfile(s.Self).Household; w.author != s.Self && (household == 0 || s.Topology.GetProfile(w.author).Household != household) {
		return false
	}
	ownRate := s.getUploadRate(s.Self)
	return slices.ContainsFunc(w.tree.watchers, func(other *watcher) bool {
		return other.author == w.author && ownRate < 2*fasterRatio*s.getUploadRate(other.client.link.Remote())
	})
}

// findSeededWatcherLocked returns the watcher for which a request counts as an export, or nil.
func (c *client) findSeededWatcherLocked(received request) *watcher {
	w := c.watchers[received.watchID]
	if w == nil || received.getExportIndex() == noPart || received.priority == priorityRead || !w.isSeededLocked() {
		return nil
	}
	return w
}

// refuseIfTakenLocked reports whether other devices are getting a part, and then tells the watcher so.
func (w *watcher) refuseIfTakenLocked(partIndex int) bool {
	part := w.tree.exports[partIndex]
	if part == nil || !part.isTaken() {
		return false
	}
	w.sendOfferLocked(offer{kind: offerTaken, partIndexes: []int{partIndex}})
	return true
}

// hasFasterPeerLocked reports whether another watcher of the tree would be a far better first hop.
func (w *watcher) hasFasterPeerLocked() bool {
	s := w.client.server
	minRate := fasterRatio * s.getUploadRate(w.client.link.Remote())
	return slices.ContainsFunc(w.tree.watchers, func(other *watcher) bool {
		return other.author == w.author && s.getUploadRate(other.client.link.Remote()) >= minRate
	})
}

func (t *watchedTree) addRecipientLocked(c *client, opened *upload) {
	part := t.exports[opened.request.getExportIndex()]
	if part == nil {
		part = t.addExportLocked(c.server, opened.request)
	}
	opened.export, part.recipientCount, part.openCount = part, part.recipientCount+1, part.openCount+1
	if part.isTaken() {
		taken := offer{kind: offerTaken}
		if opened.request.priority == priorityHostCopy {
			taken = offer{kind: offerTakenByHost, host: c.link.Remote()}
		}
		part.announceLocked(taken)
		part.scheduleStuckCheckLocked(c, opened)
	}
}

func (t *watchedTree) addExportLocked(s *server, received request) *export {
	minDelay := minSpreadDelay
	if received.priority == priorityEdit {
		minDelay = minEditSpreadDelay
	}
	delay := spreadFactor * time.Duration(received.estimateReplySize()) * time.Second / time.Duration(s.getUploadRate(s.Self))
	added := &export{server: s, tree: t, partIndex: received.getExportIndex(), limit: 1, spreadDelay: min(max(delay, minDelay), maxSpreadDelay)}
	if t.exports == nil {
		t.exports = map[int]*export{}
	}
	t.exports[received.getExportIndex()] = added
	t.exportedBytes += int64(received.estimateReplySize())
	return added
}

func (e *export) announceLocked(sent offer) {
	sent.partIndexes = []int{e.partIndex}
	for _, other := range e.tree.watchers {
		if other.author != (claim.DeviceID{}) {
			other.sendOfferLocked(sent)
		}
	}
}

// sendExportsLocked tells a new watcher which parts are taken.
func (w *watcher) sendExportsLocked() {
	taken := offer{kind: offerTaken}
	for partIndex, part := range w.tree.exports {
		if part.isTaken() {
			taken.partIndexes = append(taken.partIndexes, partIndex)
		}
	}
	if len(taken.partIndexes) > 0 && w.author != (claim.DeviceID{}) {
		w.sendOfferLocked(taken)
	}
}

func (e *export) endUploadLocked(wasSent bool) {
	e.openCount--
	switch wasTaken := e.isTaken(); {
	case !wasSent:
		if e.recipientCount--; wasTaken {
			e.announceLocked(offer{kind: offerReleased})
		}
	case wasTaken && e.openCount == 0:
		e.server.runLockedAfter(e.spreadDelay, func() { e.releaseLocked(e.limit * exportGrowthFactor) })
	}
}

func (e *export) releaseLocked(limit int) {
	e.limit = limit
	e.announceLocked(offer{kind: offerReleased})
}

// scheduleStuckCheckLocked allows one more recipient of a taken part whose upload lags. The first is the bottleneck then.
func (e *export) scheduleStuckCheckLocked(recipient *client, open *upload) {
	limit := e.limit
	e.server.runLockedAfter(max(e.spreadDelay, minSpreadDelay), func() {
		switch {
		case e.limit != limit || recipient.uploads[open.id] != open || !e.isTaken():
		case recipient.isLaggingLocked(open):
			e.releaseLocked(limit + 1)
		default:
			e.scheduleStuckCheckLocked(recipient, open)
		}
	})
}
