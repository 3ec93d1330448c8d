package transport

import (
	"sync"
	"time"
)

const (
	heartbeatInterval = 200 * time.Millisecond
	heartbeatDuration = 30 * time.Second
)

// KeepAlive makes a frame pass in each direction every 200 ms, for the next 30 s. LastHeard then shows within a
// round trip more whether the remote process runs.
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
		// If the remote side sends the probes, this side's acknowledgments serve the purpose.
		if !link.isOutbound && now.Sub(link.contentReceivers[ClassEdit].getBlockTime()) < heartbeatInterval {
			continue
		}
		link.contentSenders[ClassEdit].queue.SendProbe(heartbeatInterval / 8)
	}
	if len(h.expiries) > 0 {
		time.AfterFunc(heartbeatInterval, h.sendProbes)
	}
}
