package fetch

import (
	"cmp"
	"time"
)

// maxDuplicateDelay is how long a download yields to those that have no other source.
const maxDuplicateDelay = time.Minute

// waiter is the state of a holder whose download waits for room in the window of the holder's source.
type waiter struct {
	waitTime time.Time
	// duplicateTime is zero while the source is the only known holder of the unit and is not sending it to anyone.
	// Otherwise it is when that ended.
	duplicateTime time.Time
}

// getWaiterClass puts readers first, and then the units that the source has to upload in any case. So the author
// of a backlog sends each chunk once, and the keepers pass it on. See journal/transfer-order.md.
func (h *holder) getWaiterClass(now time.Time) int {
	switch {
	case h.download.priority <= priorityReader:
		return 0
	case h.download.priority == priorityOldVersion:
		return 3
	case h.waiter.duplicateTime.IsZero() || now.Sub(h.waiter.duplicateTime) > maxDuplicateDelay:
		return 1
	}
	return 2
}

// selectWaiterLocked returns the holder that may send the next request to the source now, or nil.
func (s *Source) selectWaiterLocked() (selected *holder) {
	if !s.hasCapacityLocked(priorityReader) {
		return nil
	}
	now := time.Now()
	compareWaiters := func(left, right *holder) int {
		order := cmp.Compare(left.getWaiterClass(now), right.getWaiterClass(now))
		if isAgingTurn(s.requestCount) {
			order = cmp.Or(order, left.waiter.waitTime.Compare(right.waiter.waitTime))
		}
		return cmp.Or(order, cmp.Compare(left.download.priority, right.download.priority), cmp.Compare(left.download.tieBreaker, right.download.tieBreaker))
	}
	for waiting := range s.waiters {
		if selected == nil || compareWaiters(waiting, selected) < 0 {
			selected = waiting
		}
	}
	if selected == nil || !s.hasCapacityLocked(selected.download.priority) {
		return nil
	}
	return selected
}

// hasCapacityLocked reports whether the source's window and the peer's memory have room for another request.
// A reader may exceed both, but not a window that rests on initialRate: a request is not withdrawn from a source
// that keeps sending, however slow it turns out to be.
func (s *Source) hasCapacityLocked(priority priority) bool {
	window, bufferSize := s.getWindowLocked(), maxBufferedBytes
	if priority <= priorityReader {
		if bufferSize *= 2; s.lastReplySize > 0 {
			window *= 2
		}
	}
	return s.requestedBytes < window && s.fetcher.bufferedBytes < bufferSize
}

func (s *Source) wakeWaiterLocked() {
	if selected := s.selectWaiterLocked(); selected != nil {
		selected.download.changed.Notify()
	}
}

// takeTurnLocked reports whether the holder may send a request now. Otherwise it waits, and its download
// is notified when that may have changed.
func (h *holder) takeTurnLocked(isSoleCopy bool) bool {
	s := h.source
	if _, isWaiting := s.waiters[h]; !isWaiting {
		h.waiter = waiter{waitTime: time.Now()}
		s.waiters[h], s.fetcher.awaitedSources[s] = struct{}{}, struct{}{}
	}
	if isSoleCopy {
		h.waiter.duplicateTime = time.Time{}
	} else if h.waiter.duplicateTime.IsZero() {
		h.waiter.duplicateTime = time.Now()
	}
	selected := s.selectWaiterLocked()
	if selected == h {
		h.waiter = waiter{waitTime: time.Now()}
		s.requestCount++
	} else if selected != nil {
		selected.download.changed.Notify()
	}
	return selected == h
}

func (h *holder) stopWaitingLocked() {
	s := h.source
	if _, isWaiting := s.waiters[h]; !isWaiting {
		return
	}
	if delete(s.waiters, h); len(s.waiters) == 0 {
		delete(s.fetcher.awaitedSources, s)
	}
	s.wakeWaiterLocked()
}
