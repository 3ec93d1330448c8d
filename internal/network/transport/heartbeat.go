package transport

import (
	"sync"
	"time"
)

const (
	heartbeatInterval   = 250 * time.Millisecond
	minHeartbeatSilence = 100 * time.Millisecond
	heartbeatDuration   = 30 * time.Second
)

// KeepAlive asks the remote device for heartbeats during the next 30 s. After a round trip, and while the remote process
// runs, LastHeard is then at most 350 ms old.
func (l *Link) KeepAlive() {
	l.heartbeatExpiry.Store(int64(time.Since(l.openTime) + heartbeatDuration))
	l.sendFrame(frameHeartbeatRequest, nil)
}

func (l *Link) expectsHeartbeats() bool {
	return time.Since(l.openTime) < time.Duration(l.heartbeatExpiry.Load())
}

// LastHeard returns when any byte of a message, an acknowledgment or a probe last arrived, or when the link opened.
func (l *Link) LastHeard() time.Time { return l.openTime.Add(time.Duration(l.lastHeard.Load())) }

func (l *Link) recordArrival() {
	l.lastHeard.Store(int64(time.Since(l.openTime)))
	l.transport.sweeper.requestSweep()
}

// recordWrite precedes each write that a heartbeat could not overtake.
func (l *Link) recordWrite() { l.lastWritten.Store(int64(time.Since(l.openTime))) }

// sendHeartbeat sends an acknowledgment, which needs no answer, unless the link has just written something.
func (l *Link) sendHeartbeat() {
	if time.Since(l.openTime)-time.Duration(l.lastWritten.Load()) >= minHeartbeatSilence {
		l.controlReceiver.isAckForced.Store(true)
		l.control.enqueueFrames()
	}
}

// heartbeats serves the links whose remote devices have called KeepAlive, all in one wake-up. The zero value is ready for use.
type heartbeats struct {
	mutex sync.Mutex
	// expiries is not empty exactly while a timer is set.
	expiries map[*Link]time.Time
}

func (h *heartbeats) addLink(link *Link) {
	link.sendHeartbeat()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.expiries) == 0 {
		h.expiries = map[*Link]time.Time{}
		time.AfterFunc(heartbeatInterval, h.sendHeartbeats)
	}
	h.expiries[link] = time.Now().Add(heartbeatDuration)
}

func (h *heartbeats) sendHeartbeats() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	for link, expiry := range h.expiries {
		if !link.isOpen() || now.After(expiry) {
			delete(h.expiries, link)
		} else {
			link.sendHeartbeat()
		}
	}
	if len(h.expiries) > 0 {
		time.AfterFunc(heartbeatInterval, h.sendHeartbeats)
	}
}
