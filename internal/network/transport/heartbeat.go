package transport

import (
	"sync"
	"time"
)

const (
	heartbeatInterval   = 200 * time.Millisecond
	minHeartbeatSilence = 150 * time.Millisecond
	heartbeatDuration   = 30 * time.Second
)

// KeepAlive probes the link whenever it is quiet, for the next 30 s. While the remote process runs, LastHeard is then at
// most 350 ms and a round trip old.
func (l *Link) KeepAlive() { l.transport.heartbeats.addLink(l) }

// LastHeard returns when any byte of a message, an acknowledgment or a probe last arrived, or when the link opened.
func (l *Link) LastHeard() time.Time { return l.openTime.Add(time.Duration(l.lastHeard.Load())) }

func (l *Link) recordArrival() {
	l.lastHeard.Store(int64(time.Since(l.openTime)))
	l.transport.sweeper.requestSweep()
}

// heartbeats probes the links that KeepAlive names, all in one wake-up. The zero value is ready for use.
type heartbeats struct {
	mutex sync.Mutex
	// expiries is not empty exactly while a timer is set.
	expiries map[*Link]time.Time
}

func (h *heartbeats) addLink(link *Link) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.expiries) == 0 {
		h.expiries = map[*Link]time.Time{}
		time.AfterFunc(heartbeatInterval, h.sendProbes)
	}
	h.expiries[link] = time.Now().Add(heartbeatDuration)
}

func (h *heartbeats) sendProbes() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	for link, expiry := range h.expiries {
		if !link.isOpen() || now.After(expiry) {
			delete(h.expiries, link)
			continue
		}
		if now.Sub(link.LastHeard()) >= minHeartbeatSilence {
			link.contentSenders[ClassEdit].queue.SendProbe()
		}
	}
	if len(h.expiries) > 0 {
		time.AfterFunc(heartbeatInterval, h.sendProbes)
	}
}
