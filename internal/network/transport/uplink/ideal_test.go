package uplink

import (
	"slices"
	"time"
)

// editArrival is an edit that a simulation has sent on a path with a one-way delay.
type editArrival struct {
	start time.Time
	size  int
	delay time.Duration
}

// computeIdealLatencies sends the simulation's edits alone, in the scheduler's order, through one queue that all senders
// share. The result covers the same edits as latencies.
func (s *simulation) computeIdealLatencies(bytesPerSecond float64) (edits []time.Duration) {
	type transfer struct {
		editArrival
		remainingSize int
	}
	getDeadline := func(t *transfer) time.Time { return t.start.Add(convertSizeToDuration(int64(t.remainingSize))) }
	var waiting []*transfer
	var now time.Time
	for arrivals := s.arrivals; len(arrivals) > 0 || len(waiting) > 0; {
		if len(waiting) == 0 {
			now = getLaterTime(now, arrivals[0].start)
		}
		for ; len(arrivals) > 0 && !arrivals[0].start.After(now); arrivals = arrivals[1:] {
			waiting = append(waiting, &transfer{arrivals[0], arrivals[0].size})
		}
		slices.SortStableFunc(waiting, func(a, b *transfer) int { return getDeadline(a).Compare(getDeadline(b)) })
		first := waiting[0]
		size := min(first.remainingSize, minEditBlockSize)
		now = now.Add(getTransferTime(size+blockOverhead, bytesPerSecond))
		if first.remainingSize -= size; first.remainingSize > 0 {
			continue
		}
		waiting = waiting[1:]
		if end := now.Add(first.delay); end.After(s.measureTime) && end.Before(s.endTime) && first.size <= maxEditSize {
			edits = append(edits, end.Sub(first.start))
		}
	}
	return edits
}
