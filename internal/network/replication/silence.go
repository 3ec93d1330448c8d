package replication

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

// A device that falls asleep closes no link, and a link needs four seconds of silence to close. A keeper whose
// neighbors all sleep would wait that long for each of them. So a successor that gets a claim on a quiet link is
// pinged, and the rings pass over it from when its answer is overdue until it is heard again.
const (
	// quietDuration is how long a link must have been quiet for a ping. A busy link costs none.
	quietDuration = time.Second
	// An answer is overdue after minAnswerTimeout and two round trips.
	minAnswerTimeout = 150 * time.Millisecond
	// After a late answer, the timeout is at least twice as long as that took, for lateAnswerLifetime. The cause is then
	// probably this device's processor or link, which further dials would slow even more.
	lateAnswerLifetime = 30 * time.Second
	maxAnswerTimeout   = 3 * time.Second
	// A check that runs later than maxCheckLateness proves nothing, because the processor is overloaded.
	maxCheckLateness = 25 * time.Millisecond
	// silencePollInterval is how often a silent link is checked for an answer.
	silencePollInterval = 250 * time.Millisecond
)

// silenceDetector watches the links that have been pinged. The engine's mutex guards it.
type silenceDetector struct {
	engine *Engine
	pings  map[*session]*ping
	// timer is set for checkTime, unless that is zero.
	timer     *time.Timer
	checkTime time.Time
	// lateAnswerTimeout applies until lateAnswerExpiry.
	lateAnswerTimeout time.Duration
	lateAnswerExpiry  time.Time
}

type ping struct {
	sendTime, deadline time.Time
	// isSilent is set once the rings pass over the remote.
	isSilent bool
}

// expectAnswerLocked follows a message whose loss would leave a ring cut.
func (d *silenceDetector) expectAnswerLocked(s *session) {
	now := time.Now()
	if d.pings[s] != nil || now.Sub(s.link.LastHeard()) < quietDuration {
		return
	}
	timeout := minAnswerTimeout + 2*s.link.RoundTrip() + 4*d.engine.processorProbe.GetWait()
	if now.Before(d.lateAnswerExpiry) {
		timeout = max(timeout, d.lateAnswerTimeout)
	}
	d.pings[s] = &ping{sendTime: now, deadline: now.Add(timeout)}
	s.link.Ping()
	if d.checkTime.IsZero() || d.pings[s].deadline.Before(d.checkTime) {
		d.scheduleCheckLocked(d.pings[s].deadline)
	}
}

func (d *silenceDetector) scheduleCheckLocked(checkTime time.Time) {
	if d.checkTime = checkTime; d.timer == nil {
		d.timer = d.engine.group.RunAfter(time.Until(checkTime), d.checkPings)
	} else {
		d.timer.Reset(time.Until(checkTime))
	}
}

func (d *silenceDetector) checkPings() {
	d.engine.mutex.Lock()
	defer d.engine.mutex.Unlock()
	now := time.Now()
	// A process that was paused or starved has not read its sockets either.
	isOnTime := now.Sub(d.checkTime) < maxCheckLateness
	d.checkTime = time.Time{}
	var nextCheck time.Time
	for s, sent := range d.pings {
		if heardTime := s.link.LastHeard(); !heardTime.Before(sent.sendTime) {
			if sent.isSilent {
				d.engine.options.Logger.Debug("a neighbor answered late", "device", s.link.Remote(), "duration", heardTime.Sub(sent.sendTime))
				d.lateAnswerTimeout, d.lateAnswerExpiry = min(2*heardTime.Sub(sent.sendTime), maxAnswerTimeout), now.Add(lateAnswerLifetime)
			}
			d.forgetSessionLocked(s)
			continue
		}
		if !now.Before(sent.deadline) {
			if sent.deadline = now.Add(silencePollInterval); isOnTime && !sent.isSilent {
				sent.isSilent = true
				d.engine.options.Logger.Debug("passing over a silent neighbor", "device", s.link.Remote())
				d.engine.topology.setSilent(s.link.Remote(), true)
				d.engine.lateAnnouncements.startFloodLocked()
			}
		}
		nextCheck = timing.SelectEarliest(nextCheck, sent.deadline)
	}
	if !nextCheck.IsZero() {
		d.scheduleCheckLocked(nextCheck)
	}
}

func (d *silenceDetector) forgetSessionLocked(s *session) {
	if sent := d.pings[s]; sent != nil && sent.isSilent {
		d.engine.topology.setSilent(s.link.Remote(), false)
	}
	delete(d.pings, s)
}
