package overlay

import (
	"maps"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// The first successor of a ring is retried after a twentieth of its downtime, within these bounds.
	// The delay of a later successor is that multiplied by its position.
	minRetryDelay = 500 * time.Millisecond
	maxRetryDelay = 15 * time.Second
	// A device is absent once its dials have failed for absenceThreshold. The absent devices share a budget of
	// one dial for each absentDialInterval, whatever the number of projects.
	absenceThreshold   = 2 * time.Minute
	absentDialInterval = 1500 * time.Millisecond
	// maxAbsentRetryDelay overrides the budget for the leading successors of each ring. With its jitter and a
	// dial, it leaves 15 s of the 90 s in which peers converge after a partition.
	maxAbsentRetryDelay = 56 * time.Second
	// expeditedRetryDelay bounds the dials that a sequence of saves causes.
	expeditedRetryDelay = 5 * time.Second
)

func (c *candidate) isAbsent() bool {
	return c.hasFailed() && c.attempts.lastFailure.Sub(c.attempts.firstStart) >= absenceThreshold
}

// countAbsent returns the number of absent devices, including those that no ring skips any more.
func (s *Selector) countAbsent() int {
	maps.DeleteFunc(s.absent, func(member *candidate, _ bool) bool { return !member.isAbsent() })
	return len(s.absent)
}

// computeRetryTime returns when a device whose last dial failed is due again, for a ring in which it has rank.
func (c *candidate) computeRetryTime(rank, absentCount int) time.Time {
	if c.isRecent { // Its rank may count only devices that are off.
		rank = min(rank, nearRank)
	}
	lastFailure := c.attempts.lastFailure
	delay := min(max(lastFailure.Sub(c.attempts.firstStart)/20, minRetryDelay), maxRetryDelay) * time.Duration(1+rank)
	if c.isAbsent() {
		sharedDelay := max(time.Duration(absentCount)*absentDialInterval, maxRetryDelay)
		delay = min(c.addJitter(sharedDelay), max(delay, c.addJitter(maxAbsentRetryDelay)))
	}
	if c.attempts.isExpedited && (rank < nearRank || c.isRecent) {
		delay = min(delay, expeditedRetryDelay)
	}
	return lastFailure.Add(delay)
}

// addJitter scales delay by 0.75 to 1.25, so that devices that failed together are not retried together. The
// factor is constant between two dials.
func (c *candidate) addJitter(delay time.Duration) time.Duration {
	const goldenRatioMultiplier, stepCount = 0x9e3779b97f4a7c15, 256
	step := (c.distances[0] + uint64(c.attempts.lastFailure.UnixNano())) * goldenRatioMultiplier >> 56
	return delay*3/4 + delay/2/stepCount*time.Duration(step)
}

// ExpediteProject makes the near and the recent devices that the rings of project skip due, each at most once in
// expeditedRetryDelay, and allows a wide search. It reports whether the plan may have changed.
func (s *Selector) ExpediteProject(project claim.ProjectID, now time.Time) (hasChanged bool) {
	s.wideSearch.expiry, hasChanged = now.Add(wideSearchDuration), s.wideSearch.isLimited
	for _, ring := range s.rings[project] {
		for rank, member := range ring.successors[:ring.findFirstConnected()] {
			if (rank < nearRank || member.isRecent) && member.hasFailed() && !member.attempts.isExpedited {
				member.attempts.isExpedited, hasChanged = true, true
			}
		}
	}
	return hasChanged
}
