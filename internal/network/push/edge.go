package push

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// Each edit asks for heartbeats on the link to the parent, which last for over heartbeatDuration. Meanwhile the
	// parent is skipped once it has been silent for heartbeatTimeout and a round trip.
	heartbeatDuration = 25 * time.Second
	heartbeatTimeout  = 600 * time.Millisecond
)

// Edge is the pusher's state of one link.
type Edge struct {
	link     Link
	downlink *downlinkState
	openTime time.Time
	// isChild has the projects whose edits the remote has subscribed to.
	isChild     map[claim.ProjectID]bool
	unsentBytes int
	// blockTime is when a pushed block last arrived.
	blockTime time.Time
	// The link has had heartbeats since heartbeatStartTime, and they were last requested at heartbeatTime.
	heartbeatStartTime, heartbeatTime time.Time
	// overloadTime is when the remote last said that pushes reach it late.
	overloadTime time.Time
	delays       delayMeter
}

// NewEdge returns the state of a new link.
func (p *Pusher) NewEdge(link Link) *Edge {
	return &Edge{link: link, downlink: &p.downlink, openTime: time.Now(), isChild: map[claim.ProjectID]bool{}}
}

func (e *Edge) isLoopback() bool { return !e.link.IsSlow() && !e.link.IsLAN() }

func (e *Edge) requestHeartbeats() {
	age := time.Since(e.heartbeatTime)
	if age < LeaseInterval || e.isLoopback() || e.isSilent() {
		return
	}
	if e.heartbeatTime = time.Now(); age >= heartbeatDuration {
		e.heartbeatStartTime = e.heartbeatTime
	}
	e.link.KeepAlive()
}

// getSilenceDeadline returns when the remote counts as silent unless it is heard again. It is zero without heartbeats.
func (e *Edge) getSilenceDeadline() time.Time {
	lastHeard := e.link.LastHeard()
	if lastHeard.Before(e.heartbeatStartTime) {
		lastHeard = e.heartbeatStartTime
	}
	if !lastHeard.Before(e.heartbeatTime.Add(heartbeatDuration)) {
		return time.Time{}
	}
	deadline := lastHeard.Add(heartbeatTimeout + e.link.RoundTrip())
	switch {
	case time.Now().Before(deadline):
	case e.isCongested():
		return deadline.Add(congestedSilenceTimeout)
	case e.link.IsDownlinkFull(): // It drops packets, which TCP repeats after a pause.
		return deadline.Add(heartbeatTimeout)
	}
	return deadline
}

func (e *Edge) isCongested() bool { return e.link.IsSlow() && e.downlink.isCongested() }

// isSilent reports whether requested heartbeats have stopped, as they do when the remote sleeps.
func (e *Edge) isSilent() bool {
	deadline := e.getSilenceDeadline()
	return !deadline.IsZero() && !time.Now().Before(deadline)
}

func (e *Edge) isFailing() bool { return e.isSilent() || (e.delays.isLate() && !e.isCongested()) }

// isSettled is false for a new link, and while requested heartbeats have not begun.
func (e *Edge) isSettled() bool {
	return time.Since(e.openTime) >= settleDuration && !e.link.LastHeard().Before(e.heartbeatStartTime)
}
