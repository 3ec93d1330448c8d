package fetch

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// Admission control binds a part to a source only when that source is about to send it. A source admits metered
// requests while it has a free slot. It answers any other with a busy message, and later sends that client a grant.
// The client then selects the part that is rarest at that time, or declines. journal/part-admission.md has the
// alternatives.
const (
	// A slot is the whole rate of an uplink or a downlink. Each has several, because a link has to ramp up, and may
	// share its other end.
	uploadSlotCount, downloadSlotCount = 3, 3
	// A reply that takes less than slotDuration of the uplink uses that fraction of a slot, but at least minSlotShare.
	slotDuration, minSlotShare = 250 * time.Millisecond, 1.0 / 64
	// A grant reserves its slot for grantTimeout and two round trips.
	grantTimeout = 200 * time.Millisecond
	// A client that is far faster than this device ranks as if it had waited for clientLead longer, and a host shorter.
	clientLead = 15 * time.Second
	// After busyTimeout without a grant, the client asks again.
	busyTimeout = 20 * time.Second
)

// isMetered reports whether a request for a part needs a slot.
func isMetered(link Link, requestPriority priority, partIndex int) bool {
	return partIndex != noPart && !requestPriority.isUrgent() && link.IsSlow()
}

// getDownloadRate returns the announced rate of a device's downlink in bytes per second.
func (s *environment) getDownloadRate(device claim.DeviceID) int64 {
	return max(s.Topology.GetProfile(device).DownloadRate, s.getUploadRate(device))
}

// estimateSlotDuration returns how long byteCount bytes take from source to destination while all slots of both are used.
func (s *environment) estimateSlotDuration(source, destination claim.DeviceID, byteCount int) time.Duration {
	rate := min(float64(s.getUploadRate(source))/uploadSlotCount, float64(s.getDownloadRate(destination))/downloadSlotCount)
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}

// admissionState is the server's state of admission control.
type admissionState struct {
	// slotClients have a metered upload or a grant. waiters have been told that the server is busy.
	slotClients    map[*client]struct{}
	waiters        map[*client]ticket
	isTimerRunning bool
	// lastSentStart and lastSentTime are when the last metered upload that was sent began and ended.
	lastSentStart, lastSentTime time.Time
}

// ticket orders the metered requests.
type ticket struct {
	priority priority
	// seeded is nil unless the request is for the first copy of a part that this device seeds.
	seeded    *watchedTree
	startTime time.Time
}

// compareWork puts seeded parts first, which no other device can send, and lets the tree with the least unsent bytes
// leave first, whichever clients ask for it.
func (t ticket) compareWork(other ticket) int {
	getRank := func(t ticket) rank {
		if t.seeded == nil {
			return rank{t.priority, time.Unix(math.MaxUint32, 0)}
		}
		return newRank(t.priority, t.seeded.startTime, t.seeded.key.root.Size-t.seeded.exportedBytes)
	}
	return getRank(t).compare(getRank(other))
}

func (t ticket) compare(other ticket) int {
	return cmp.Or(t.compareWork(other), t.startTime.Compare(other.startTime))
}

// newTicketLocked takes the watcher that findSeededWatcherLocked has returned. The speed of a first hop matters more than
// its own need for the part, because the other devices get the part from it.
func (c *client) newTicketLocked(received request, seeded *watcher) ticket {
	s, result := c.server, ticket{priority: received.priority, startTime: time.Now()}
	if s.getUploadRate(c.link.Remote()) >= fasterRatio*s.getUploadRate(s.Self) {
		result.startTime = result.startTime.Add(-clientLead)
	}
	if seeded == nil {
		return result
	}
	if part := seeded.tree.exports[received.partIndex]; part == nil || part.recipientCount == part.openCount {
		result.seeded = seeded.tree
	}
	switch {
	case seeded.hasFasterPeerLocked():
		result.priority = max(received.priority, priorityHostCopy)
	case received.priority == priorityHostCopy:
		result.priority, result.startTime = priorityCurrent, result.startTime.Add(clientLead)
	}
	return result
}

// findNextWaiterLocked returns nil if no client waits.
func (s *server) findNextWaiterLocked() (next *client) {
	for c, candidate := range s.waiters {
		if next == nil || candidate.compare(s.waiters[next]) < 0 {
			next = c
		}
	}
	return next
}

// isLaggingLocked reports whether an upload is late because of its own path: later ones have ended, or none has for long.
func (c *client) isLaggingLocked(open *upload) bool {
	s := c.server
	timeout := s.estimateSlotDuration(s.Self, c.link.Remote(), open.request.estimateReplySize())*3/2 + c.getGrantTimeout()
	return time.Since(open.startTime) > timeout && (s.lastSentStart.After(open.startTime) || time.Since(s.lastSentTime) > timeout)
}

// countSlotsLocked returns the slots that the client uses for the tickets that isCounted accepts. They are at most what
// its downlink can take, and never all.
func (c *client) countSlotsLocked(isCounted func(ticket) bool) (usedCount float64) {
	s := c.server
	uplinkRate := float64(s.getUploadRate(s.Self))
	if c.hasGrantLocked() && isCounted(c.grant) {
		usedCount++
	}
	if len(c.meteredUploads) > 0 && !c.isLaggingLocked(c.meteredUploads[0]) {
		for _, open := range c.meteredUploads {
			if isCounted(open.ticket) {
				usedCount += min(max(float64(open.request.maxSize)/uplinkRate/slotDuration.Seconds(), minSlotShare), 1)
			}
		}
	}
	return min(usedCount, float64(s.getDownloadRate(c.link.Remote()))/uplinkRate, uploadSlotCount-1)
}

func (c *client) getGrantTimeout() time.Duration { return grantTimeout + 2*c.link.RoundTrip() }

func (c *client) hasGrantLocked() bool { return time.Now().Before(c.grantExpiry) }

// hasFreeSlotLocked is also false while preceding work fills the uplink. A reply would delay that, or wait without a bound.
func (s *server) hasFreeSlotLocked(candidate ticket) bool {
	var usedCount, precedingCount float64
	isPreceding := func(other ticket) bool { return other.compareWork(candidate) < 0 }
	for c := range s.slotClients {
		isExpected := time.Since(c.exportTime) < c.getGrantTimeout()
		if len(c.meteredUploads) == 0 && !c.hasGrantLocked() && !isExpected {
			delete(s.slotClients, c)
			continue
		}
		usedCount += c.countSlotsLocked(func(other ticket) bool { return other.priority <= candidate.priority })
		if precedingCount += c.countSlotsLocked(isPreceding); isExpected && isPreceding(c.lastExport) {
			precedingCount++ // Its next request is probably on its way.
		}
	}
	return usedCount < uploadSlotCount && precedingCount < uploadSlotCount-1
}

// admitUploadLocked takes a slot for a metered request. Otherwise it sends a busy message and reports false.
func (c *client) admitUploadLocked(opened *upload, seeded *watcher) bool {
	s, candidate := c.server, c.newTicketLocked(opened.request, seeded)
	defer s.sendGrantsLocked()
	next := s.findNextWaiterLocked()
	isNext := next == nil || candidate.compareWork(s.waiters[next]) < 0
	if c.hasGrantLocked() || (isNext && s.hasFreeSlotLocked(candidate)) {
		if opened.ticket = candidate; c.hasGrantLocked() {
			opened.ticket.priority = min(candidate.priority, c.grant.priority) // It must fill the slot that was granted.
		}
		c.exportTime = time.Time{}
		c.grantExpiry, c.meteredUploads, s.slotClients[c] = time.Time{}, append(c.meteredUploads, opened), struct{}{}
		return true
	}
	if previous, isWaiting := s.waiters[c]; !isWaiting || candidate.compare(previous) < 0 {
		s.waiters[c] = candidate
	}
	c.link.Send(transport.ClassControl, startMessage(typeBusy, opened.id, 0))
	return false
}

// releaseSlotLocked does nothing for an upload that has no slot.
func (c *client) releaseSlotLocked(ended *upload, wasSent bool) {
	s, index := c.server, slices.Index(c.meteredUploads, ended)
	if index < 0 {
		return
	}
	if c.meteredUploads = slices.Delete(c.meteredUploads, index, index+1); wasSent {
		s.lastSentStart, s.lastSentTime = ended.startTime, time.Now()
		if seeded := ended.ticket.seeded; seeded != nil && seeded.exportedBytes < seeded.key.root.Size {
			c.lastExport, c.exportTime = ended.ticket, time.Now()
		}
	}
	s.sendGrantsLocked()
}

// sendGrantsLocked gives the free slots to the waiting clients. While any remain, a timer follows the expiry of slots.
func (s *server) sendGrantsLocked() {
	for next := s.findNextWaiterLocked(); next != nil && s.hasFreeSlotLocked(s.waiters[next]); next = s.findNextWaiterLocked() {
		next.grant = s.waiters[next]
		delete(s.waiters, next)
		next.grantExpiry, s.slotClients[next] = time.Now().Add(next.getGrantTimeout()), struct{}{}
		next.link.Send(transport.ClassControl, startMessage(typeGrant, 0, 0))
	}
	if len(s.waiters) > 0 && !s.isTimerRunning {
		s.isTimerRunning = true
		s.runLockedAfter(grantTimeout, func() {
			s.isTimerRunning = false
			s.sendGrantsLocked()
		})
	}
}

func (c *client) handleDecline() {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	c.grantExpiry = time.Time{}
	c.server.sendGrantsLocked()
}

// isBusy reports whether the source has refused a metered request of that priority or a higher one, and sent no grant since.
func (s *source) isBusy(requestPriority priority) bool {
	return s.busyTimer != nil && requestPriority >= s.busyPriority
}

func (s *source) handleBusy(id uint64) error {
	q := s.downloader
	q.mutex.Lock()
	defer q.unlock()
	refused := s.calls[id]
	if refused == nil || refused.state != callSent {
		return nil
	}
	if refused.request.partIndex == noPart || refused.request.priority.isUrgent() {
		return fmt.Errorf("busy message for request %d, which needs no slot", id)
	}
	if !s.isBusy(refused.request.priority) {
		s.clearBusyLocked()
		s.busyPriority, s.busyTimer = refused.request.priority, q.runLockedAfter(busyTimeout, s.handleBusyTimeoutLocked)
	}
	refused.logEnd("request was deferred", 0)
	refused.closeLocked()
	refused.releaseLocked()
	refused.units[0].download.refreshLocked()
	for _, h := range slices.Clone(s.queue) {
		if h.isPreferred {
			h.isPreferred = false
			h.download.refreshLocked()
		}
	}
	return nil
}

func (s *source) clearBusyLocked() {
	if s.busyTimer != nil {
		s.busyTimer.Stop()
		s.busyTimer = nil
	}
}

// handleBusyTimeoutLocked asks again, and prefers other sources. It looks for those, unless this one is the author.
func (s *source) handleBusyTimeoutLocked() {
	s.clearBusyLocked()
	if s.bulkStallTime = time.Now(); len(s.queue) > 0 && s.queue[0].download.author != s.link.Remote() {
		s.queue[0].download.widenWatchesLocked()
	}
	s.releaseDownloadsLocked()
}

func (s *source) handleGrant() {
	s.downloader.mutex.Lock()
	defer s.downloader.unlock()
	s.clearBusyLocked()
	s.isGranted = true
	if s.dispatchLocked(); s.isGranted {
		s.isGranted = false
		s.link.Send(transport.ClassControl, startMessage(typeDecline, 0, 0))
	}
}

// hasDownlinkRoomLocked reports whether the source may get a request of the given rank. Otherwise it waits for wakeBlockedLocked.
func (s *source) hasDownlinkRoomLocked(requested rank) bool {
	q := s.downloader
	if !s.link.IsSlow() || requested.priority == priorityRead {
		return true
	}
	downlinkRate := q.getDownloadRate(q.Self)
	var usedRate int64
	for other := range q.busySources {
		if other == s || !other.link.IsSlow() || other.countRequestedBytes(requested.priority) == 0 {
			continue
		}
		rate := min(q.getUploadRate(other.link.Remote()), downlinkRate)
		if other.isLagging && !other.link.IsDownlinkFull() {
			rate /= 4 // Its own path is slow.
		} else if other.isStalled(requested.priority.selectClass(partSize)) {
			rate /= 2 // Either the source is gone, or this downlink is too full for it.
		}
		usedRate += rate
	}
	hasRoom := usedRate < downloadSlotCount*downlinkRate
	for other := range q.blockedSources {
		hasRoom = hasRoom && (other == s || s.isGranted || len(other.queue) == 0 || other.queue[0].rank.compare(requested) >= 0)
	}
	if !hasRoom {
		q.blockedSources[s] = struct{}{}
	}
	return hasRoom
}

// wakeBlockedLocked lets the sources that wait for the downlink or for memory try again, in the order of their work.
func (q *Downloader) wakeBlockedLocked() {
	blocked := slices.DeleteFunc(slices.Collect(maps.Keys(q.blockedSources)), func(s *source) bool { return len(s.queue) == 0 })
	slices.SortFunc(blocked, func(left, right *source) int { return left.queue[0].rank.compare(right.queue[0].rank) })
	clear(q.blockedSources)
	for _, s := range blocked {
		s.markReadyLocked()
	}
}
