package overlay

import (
	"math/bits"
	"time"
)

// A few devices that are cut off together are far apart on the rings, and each silent device between them takes a dial's
// whole timeout. So a device with edits makes many more first dials at once while nearly all of them fail. Slow dials do
// not count, because an overloaded machine has those too. journal/link-costs.md has the measurements.
const (
	// minFailedDialCount is of the last 16 first dials.
	minFailedDialCount = 14
	maxWideDialCount   = 384
	wideSearchDuration = 15 * time.Second
)

// wideSearch is the state of that search.
type wideSearch struct {
	expiry time.Time
	// failures has a bit for each of the last first dials.
	failures uint16
	// isLimited is set if the last plan left a first dial for later.
	isLimited bool
}

func (w *wideSearch) recordFirstDial(hasFailed bool) {
	if w.failures <<= 1; hasFailed {
		w.failures |= 1
	}
}

func (w *wideSearch) hasMostlyFailed() bool {
	return bits.OnesCount16(w.failures) >= minFailedDialCount
}

// getMaxDialCount returns the number of running dials from which dial does not start.
func (s *Selector) getMaxDialCount(dial dueDial, now time.Time) int {
	switch {
	case dial.priority < nearRank:
		return maxNearDialCount
	case dial.member.attempts == nil && now.Before(s.wideSearch.expiry) && s.wideSearch.hasMostlyFailed():
		return maxWideDialCount
	default:
		return maxFarDialCount
	}
}
