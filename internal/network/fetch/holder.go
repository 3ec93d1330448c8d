package fetch

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// A slow link sends maxWatchBurst watches that are not urgent in each watchBurstInterval. Thousands at once would fill
// the uplink ahead of claims and edits.
const (
	maxWatchBurst      = 32
	watchBurstInterval = 50 * time.Millisecond
)

// holder is the watch of one download on one source, with what the source has offered. It is in the source's queue
// while it may yield a request.
type holder struct {
	ranked
	download *download
	source   *source
	watchID  uint64
	// isPresumed is set instead of a watch. The source is then asked at once, and refuses at once if it lacks the tree.
	isPresumed bool
	// isQueued is set while the watch is in source.unsentWatches. sentWatch is zero until it was sent.
	isQueued  bool
	sentWatch watch

	hasRoot, isComplete bool
	parts               partSet
	// isPreferred is set once another holder has left a unit to this one.
	isPreferred bool
	// A source that seeds the tree withholds takenParts. It has already sent exportedParts.
	takenParts, exportedParts partSet
	// offerTime is when hasRoot was set.
	offerTime time.Time
	// delayEndTime is when the last offerDelayed ends.
	delayEndTime time.Time
}

// hasUnit reports whether the source has offered a unit, or is presumed to have it, and has not refused it.
func (h *holder) hasUnit(pending *unit) bool {
	isOffered := h.isComplete || h.isPresumed || (h.hasRoot && pending.partIndex == noPart) || h.parts.contains(pending.partIndex)
	return isOffered && !slices.Contains(pending.refusers, h.source)
}

func (h *holder) isWithholding(pending *unit) bool {
	isDelayed := pending.partIndex != noPart && time.Now().Before(h.delayEndTime)
	return isDelayed || (h.takenParts.contains(pending.getExportIndex()) && h.download.getPriority() != priorityRead)
}

func (h *holder) canSupply(pending *unit) bool {
	return h.hasUnit(pending) && !h.isWithholding(pending)
}

func (h *holder) markReadyLocked() {
	d := h.download
	if (!h.hasRoot && !h.isPresumed) || len(d.units) == 0 {
		return
	}
	queued := d.getRank()
	if first := d.units[0]; first.partIndex == noPart && !isSmall(d.key.root.Size) && !queued.priority.isUrgent() {
		queued.deadline = queued.deadline.Add(-2 * maxSlack) // Nodes and deltas are short, and need no slot.
	}
	h.source.queue.putItem(h, queued)
	h.source.markReadyLocked()
}

// presumeHolderLocked saves the watches of a small tree, which cost as much as its transfer.
func (d *download) presumeHolderLocked(fallback claim.DeviceID) {
	devices := d.likelyHolders
	switch {
	case d.getNearbyOnlyDuration() > 0 || d.isLimitedToParent():
		return
	case d.priority == priorityEdit: // No other neighbor has had time to store it.
		devices = []claim.DeviceID{d.author}
	case !d.wasDropped:
		devices = append(slices.Clone(devices), fallback)
	}
	for _, device := range devices {
		if likely := d.project.findSource(device); likely != nil && !likely.isStalled(d.getPriority().selectClass(0)) {
			d.addHolderLocked(likely, true)
			return
		}
	}
}

func (d *download) addHolderLocked(s *source, isPresumed bool) {
	s.lastID++
	added := &holder{download: d, source: s, watchID: s.lastID, isPresumed: isPresumed}
	s.holders[added.watchID], d.holders = added, append(d.holders, added)
	if !isPresumed {
		added.queueWatchLocked()
	}
}

func (h *holder) removeLocked() {
	s := h.source
	delete(s.holders, h.watchID)
	s.queue.removeItem(h)
	h.download.holders = slices.DeleteFunc(h.download.holders, func(other *holder) bool { return other == h })
	if h.isSent() {
		s.sentWatchCount--
		s.link.Send(transport.ClassControl, startMessage(typeUnwatch, h.watchID, 0))
		s.sendWatchesLocked()
	}
}

func (h *holder) isSent() bool { return h.sentWatch != watch{} }

func (h *holder) buildWatch() watch {
	d, link := h.download, h.source.link
	result := watch{key: d.key, priority: d.getPriority()}
	result.isFetchingForLAN = link.IsLAN() && d.mayFetchForLAN()
	if link.IsSlow() && result.priority != priorityRead && !isSmall(d.key.root.Size) && d.retryCount < watchRepeatRetryCount {
		result.author = d.author
	}
	return result
}

func (d *download) updateWatchesLocked() {
	for _, h := range d.holders {
		h.updateWatchLocked()
	}
}

// updateWatchLocked repeats the watch if the source would act differently on it now.
func (h *holder) updateWatchLocked() {
	if h.isPresumed {
		return
	}
	current, sent := h.buildWatch(), h.sentWatch
	if !h.source.link.IsLAN() && current.author == (claim.DeviceID{}) {
		sent.priority = current.priority
	}
	if current != sent {
		h.queueWatchLocked()
	}
}

// queueWatchLocked can be repeated, which makes the source read its store again.
func (h *holder) queueWatchLocked() {
	s := h.source
	if h.download.getPriority().isUrgent() && h.mayBeSent() {
		h.sendWatchLocked()
	} else if !h.isQueued {
		h.isQueued, s.unsentWatches = true, append(s.unsentWatches, h)
		s.sendWatchesLocked()
	}
}

func (h *holder) mayBeSent() bool { return h.isSent() || h.source.sentWatchCount < maxOwnCallCount }

func (h *holder) sendWatchLocked() {
	if !h.isSent() {
		h.source.sentWatchCount++
	}
	h.sentWatch = h.buildWatch()
	h.source.link.Send(transport.ClassControl, h.sentWatch.encode(h.watchID))
}

func (s *source) sendWatchesLocked() {
	for len(s.unsentWatches) > 0 && s.burstCount < maxWatchBurst {
		next := s.unsentWatches[0]
		isRemoved := s.holders[next.watchID] != next
		if !isRemoved && !next.mayBeSent() {
			return
		}
		next.isQueued, s.unsentWatches[0], s.unsentWatches = false, nil, s.unsentWatches[1:]
		if isRemoved {
			continue
		}
		if next.sendWatchLocked(); !s.link.IsSlow() {
			continue
		}
		if s.burstCount++; s.burstCount == 1 {
			s.downloader.runLockedAfter(watchBurstInterval, func() { s.burstCount = 0; s.sendWatchesLocked() })
		}
	}
}

// hasUnsentWatch reports whether the first watch for a source is about to be sent.
func (d *download) hasUnsentWatch() bool {
	return slices.ContainsFunc(d.holders, func(h *holder) bool { return h.isQueued && !h.isSent() && h.mayBeSent() })
}

func (s *source) handleOffer(watchID uint64, received offer) {
	s.downloader.mutex.Lock()
	defer s.downloader.unlock()
	h := s.holders[watchID]
	if h == nil || h.isPresumed {
		return // The offer crossed our unwatch message.
	}
	d := h.download
	switch received.kind {
	case offerParts, offerComplete:
		if !h.hasRoot {
			h.offerTime = time.Now()
		}
		h.hasRoot, h.isComplete = true, h.isComplete || received.kind == offerComplete
		h.parts.addParts(received.partIndexes...)
		h.markReadyLocked()
		d.updateStallLocked()
		return
	case offerDelayed:
		h.delayEndTime = time.Now().Add(received.delay)
		s.downloader.runLockedAfter(received.delay, d.refreshLocked)
		if d.hasReader() {
			d.linkTransferPeersLocked()
		}
	case offerIncomplete:
		h.isComplete = false
	case offerTakenByHost:
		d.watchHostLocked(received.host)
		fallthrough
	case offerTaken:
		h.takenParts.addParts(received.partIndexes...)
		return
	case offerReleased:
		h.takenParts.removeParts(received.partIndexes...)
		h.exportedParts.addParts(received.partIndexes...)
	}
	d.refreshLocked()
}

func (q *Downloader) runLockedAfter(delay time.Duration, task func()) *time.Timer {
	return q.group.RunAfter(delay, func() {
		q.mutex.Lock()
		defer q.unlock()
		task()
	})
}
