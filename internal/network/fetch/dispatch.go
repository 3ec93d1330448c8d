package fetch

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/content"
)

const (
	// One request selects the rarest among up to maxRarityScanCount units of each of maxRarityTreeCount trees.
	maxRarityScanCount, maxRarityTreeCount = 64, 32
	// maxBatchCount bounds the open batches of a source, so that the files that arrive meanwhile share the next one.
	maxBatchCount = 8
)

// dispatchLocked sends requests in the order of their downloads until the source's window is full. A holder that yields
// none leaves the queue, and returns with the next event of its download.
func (s *source) dispatchLocked() {
	for len(s.queue) > 0 && (s.hasRoomLocked(s.queue[0].rank.priority) || s.queue[0].hasSeekRoomLocked() || s.queue[0].needsSecondRequest()) {
		first := s.queue[0]
		selected := first.selectUnitLocked()
		switch {
		case selected == nil:
			s.queue.removeItem(first)
		case selected.partIndex != noPart && s.isBusy(first.rank.priority), !s.hasDownlinkRoomLocked(first.rank):
			return
		case !selected.isBatchable():
			if isMetered(s.link, first.rank.priority, selected.partIndex) && (s.isGranted || !s.outpacesDownlink()) {
				first, selected = s.selectRarestLocked(first, selected)
			}
			s.startCallLocked(first, []*unit{selected})
			first.markReadyLocked()
		case s.batchCount < maxBatchCount || first.rank.priority.isUrgent():
			s.startCallLocked(first, s.takeBatchLocked(first, selected))
		default:
			return
		}
	}
}

// needsSecondRequest reports whether this device is a good first hop that has only one request at the author. With a
// second one it keeps its slot there, instead of leaving it to another tree.
func (h *holder) needsSecondRequest() bool {
	q, author := h.source.downloader, h.download.author
	return len(h.source.calls) == 1 && h.source.link.Remote() == author && q.bufferedBytes < content.DownloadMemory &&
		q.getUploadRate(q.Self) >= fasterRatio*q.getUploadRate(author)
}

// selectRarestLocked returns the rarest unit among those of the first trees in the queue. A scarce uplink is
// of most use with a part that no other has.
func (s *source) selectRarestLocked(first *holder, selected *unit) (*holder, *unit) {
	lowestCount := first.download.countCopies(selected)
	for _, h := range slices.Clone(s.queue[1:min(len(s.queue), maxRarityTreeCount)]) {
		if lowestCount <= 1 || h.rank.priority != first.rank.priority {
			continue
		}
		if candidate := h.selectUnitLocked(); candidate != nil && candidate.partIndex != noPart {
			if copyCount := h.download.countCopies(candidate); copyCount < lowestCount {
				first, selected, lowestCount = h, candidate, copyCount
			}
		}
	}
	return first, selected
}

// isBatchable excludes a file that a batch has failed to deliver: its declared size may be wrong, which would
// cut off the files after it again.
func (u *unit) isBatchable() bool {
	return u.blobs == nil && u.download.isBatchable() && u.moveCount == 0
}

// takeBatchLocked removes the holders of the next one-chunk files from the queue, and returns their units.
func (s *source) takeBatchLocked(first *holder, selected *unit) []*unit {
	units, size := []*unit{selected}, selected.size
	for s.queue.removeItem(first); len(s.queue) > 0 && len(units) < maxBatchLength && size < partSize; {
		next := s.queue[0]
		if next.rank.priority != first.rank.priority || next.download.key.project != first.download.key.project || !next.download.isBatchable() {
			break
		}
		pending := next.selectUnitLocked()
		if pending != nil && !pending.isBatchable() {
			break
		}
		if s.queue.removeItem(next); pending != nil {
			units, size = append(units, pending), size+pending.size
		}
	}
	return units
}

// selectUnitLocked returns the rarest unit that this holder can supply, or for a read the first one. It returns nil if
// there is none, or if another holder should supply it.
func (h *holder) selectUnitLocked() (selected *unit) {
	d := h.download
	if d.isAwaitingPush || h.isDeferredLocked() {
		return nil
	}
	lowestCount, scanCount, completeCount, isRead := 0, 0, 0, d.getPriority() == priorityRead
	for _, other := range d.holders {
		if other.isComplete {
			completeCount++
		}
	}
	for _, pending := range d.units {
		if pending.call != nil || pending.blocker != nil || !h.canSupply(pending) {
			continue
		}
		copyCount := d.countCopies(pending)
		if selected == nil || copyCount < lowestCount {
			selected, lowestCount = pending, copyCount
		}
		if scanCount++; isRead || copyCount <= max(completeCount, 1) || scanCount == maxRarityScanCount {
			break
		}
	}
	if selected == nil {
		return nil
	}
	// The best holder sends a request or has a full window, so waking only that one cannot start a loop.
	best := h
	for better := h; better != nil; better = best.findBetterHolder(selected) {
		best = better
	}
	if best != h {
		best.isPreferred = true
		best.markReadyLocked()
		return nil
	}
	return selected
}

// countCopies estimates how widespread a unit is.
func (d *download) countCopies(pending *unit) (copyCount int) {
	for _, h := range d.holders {
		if h.hasUnit(pending) {
			copyCount++
		}
	}
	return copyCount
}

// sourceTier orders the holders of a unit. One is asked only if no lower tier has the unit.
type sourceTier uint8

const (
	tierLAN sourceTier = iota
	tierOutside
	// tierSeeder has sent the part before, and has others that nobody else can send.
	tierSeeder
	tierStalled
)

func (h *holder) getTier(pending *unit) sourceTier {
	switch {
	case h.source == pending.slowSource || h.source.isStalled(h.download.getPriority().selectClass(pending.size)):
		return tierStalled
	case h.source.link.IsLAN():
		return tierLAN
	case h.exportedParts.contains(pending.getExportIndex()):
		return tierSeeder
	}
	return tierOutside
}

// findBetterHolder returns a holder to which a unit is left, or nil. The relation has no cycle.
func (h *holder) findBetterHolder(pending *unit) *holder {
	ownTier := h.getTier(pending)
	index := slices.IndexFunc(h.download.holders, func(other *holder) bool {
		if other == h || !other.canSupply(pending) {
			return false
		}
		otherTier := other.getTier(pending)
		isBetter := otherTier < ownTier || (otherTier == ownTier && other.isFasterThan(h, pending))
		return isBetter && !other.isDeferredLocked()
	})
	if index < 0 {
		return nil
	}
	return h.download.holders[index]
}

// isFasterThan reports whether h would deliver a unit in half the time of other, even after all else that it may be
// asked for. So fast links do the forwarding, and slow ones help with a backlog. A relay's uplink is spared altogether,
// unless a read waits or the direct source is slower.
func (h *holder) isFasterThan(other *holder, pending *unit) bool {
	current := h.download.getPriority()
	if h.source.isBusy(current) && !other.source.isRelayed() {
		return false
	}
	if h.source.isRelayed() != other.source.isRelayed() && current != priorityRead {
		return other.source.isRelayed() && h.source.getRate() >= other.source.getRate()
	}
	limit := other.source.estimateDuration(current, pending.size) / 2
	backlogBytes := max(len(h.source.queue), 1) * pending.size
	if h.source.estimateDuration(current, backlogBytes) >= limit {
		return false
	}
	for _, sibling := range h.download.units[:min(len(h.download.units), maxRarityScanCount)] {
		if sibling != pending && sibling.call == nil && h.canSupply(sibling) {
			backlogBytes += sibling.size
		}
	}
	return h.source.estimateDuration(current, backlogBytes) < limit
}
