package overlay

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// After a partition, all the dials of a wide search succeed, each at its next retransmission. That opens dozens of links
// that no ring needs, and delays the needed ones. So the first such success restarts the search from the first successors.
const (
	// A dial is overdue after overdueDialDuration, which is TCP's first retransmission timeout.
	overdueDialDuration = time.Second
	// minRestartInterval keeps a search among devices that are really off from starting again with each one that it finds.
	minRestartInterval = 30 * time.Second
	// restartLead is how long the first successors are dialed alone.
	restartLead = time.Second
)

// searchRestart is the state of those restarts.
type searchRestart struct {
	// lateDialStart, unless zero, is the start of the first dial to a device that has connected since the last plan.
	lateDialStart time.Time
	lastTime      time.Time
	// hasLostLink tells a partition from a slow start. It is set by a failed link, until the next restart.
	hasLostLink bool
}

// recordConnection precedes the reset of member's attempts.
func (s *Selector) recordConnection(member *candidate) {
	mayBePartition := s.restart.hasLostLink || s.wideSearch.hasMostlyFailed()
	if mayBePartition && member.attempts != nil && s.dialCount >= maxFarDialCount {
		s.restart.lateDialStart = member.attempts.firstStart
	}
}

// restartSearchIfHealed returns the dials to cancel.
func (s *Selector) restartSearchIfHealed(now time.Time) (canceled []claim.DeviceID) {
	dialStart := s.restart.lateDialStart
	s.restart.lateDialStart = time.Time{}
	if dialStart.IsZero() || now.Sub(dialStart) < overdueDialDuration || now.Sub(s.restart.lastTime) < minRestartInterval {
		return nil
	}
	s.restart = searchRestart{lastTime: now}
	for _, member := range s.candidates {
		if member.isDialing && !member.isConnected && (member.hasFailed() || now.Sub(member.dialStart) >= slowDialDelay) {
			member.isCanceled, canceled = true, append(canceled, member.device)
		}
	}
	for ring := range s.iterateRings {
		if len(ring.successors) > 0 && !ring.successors[0].isConnected {
			ring.successors[0].isHinted = true
		}
	}
	return canceled
}
