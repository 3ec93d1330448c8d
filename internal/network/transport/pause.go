package transport

import (
	"context"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

const (
	// Bulk data pauses for at most maxPauseDuration at once, and a further pause takes pauseRecoveryFactor times
	// its duration to earn. That allows 2.8 s in any 10 s, and a fifth of the time in the long run.
	maxPauseDuration    = 800 * time.Millisecond
	pauseRecoveryFactor = 5
	// minPauseDuration is the budget below which a pause would end before it helps.
	minPauseDuration = 50 * time.Millisecond
	// minPromptAckSize is the size from which a control message is acknowledged at once, which ends its sender's pause.
	minPromptAckSize = 16 << 10
)

// bulkPause holds back the bulk class on all slow links, which share the uplink. The zero value is ready for use.
type bulkPause struct {
	mutex       sync.Mutex
	holderCount int
	// usedBudget is the pause time that had not been earned back at updateTime.
	usedBudget time.Duration
	updateTime time.Time
	// resumed is nil unless a pause is in effect. timer ends it when the budget does.
	resumed chan struct{}
	timer   *time.Timer
}

// PauseBulk stops bulk data on all slow links, within a budget, until resume is called. It does nothing
// if this link is fast. resume may be called repeatedly.
func (l *Link) PauseBulk() (resume func()) {
	if !l.IsSlow() {
		return func() {}
	}
	l.transport.pacer.discardSamples(time.Now())
	return l.transport.bulkPause.acquire()
}

// SendUrgent is SendAndRelease in the control class. A long message pauses bulk data until it is acknowledged.
func (l *Link) SendUrgent(message []byte) {
	isLong := len(message) >= minPromptAckSize
	l.sendMessageFrame(ClassControl, frame{kind: frameMessage, payload: message, isOwned: true, isUrgent: l.IsSlow()})
	if !isLong || !l.IsSlow() {
		return
	}
	sender, resume := &l.senders[ClassControl], l.PauseBulk()
	sender.mutex.Lock()
	endOffset := sender.enqueuedBytes
	sender.mutex.Unlock()
	isStarted := l.tasks.Go(func() {
		defer resume()
		ctx, cancel := context.WithTimeout(l.ctx, maxPauseDuration)
		defer cancel()
		_ = sender.waitUntil(ctx, func() bool { return sender.window.ackedBytes >= endOffset })
	})
	if !isStarted {
		resume()
	}
}

// IsSlow reports whether the link leaves the LAN, and so shares the uplink with other links.
func (l *Link) IsSlow() bool { return l.senders[ClassBulk].window.minSize < minLANWindow && !l.IsLAN() }

// IsLAN reports whether the remote is another machine on this LAN. It becomes true later if load delayed the first round trips.
func (l *Link) IsLAN() bool { return l.isInSubnet && l.MinRoundTrip() < maxLANRoundTrip }

// waitForResume returns once no pause applies to the link.
func (l *Link) waitForResume() {
	if l.IsSlow() && l.transport.bulkPause.wait(l.ctx) {
		l.waitForBurstSlot(p2phost.MaxWriteSize, false) // All links resume at once.
	}
}

// waitForBurstSlot spaces writes that many links start together, which would overflow the router's queue. It
// returns how many of byteCount bytes to write.
func (l *Link) waitForBurstSlot(byteCount int, isUrgent bool) int {
	count, delay := l.transport.pacer.reserveBurstSlot(byteCount, isUrgent, time.Now())
	if delay > 0 {
		_ = timing.Sleep(l.ctx, delay) // The write fails once the link has closed.
	}
	return count
}

func (p *bulkPause) acquire() (release func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.holderCount++
	p.updateBudgetLocked()
	if remaining := maxPauseDuration - p.usedBudget; p.resumed == nil && remaining >= minPauseDuration {
		resumed := make(chan struct{})
		p.resumed = resumed
		p.timer = time.AfterFunc(remaining*pauseRecoveryFactor/(pauseRecoveryFactor-1), func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			if p.resumed == resumed {
				p.resumeLocked()
			}
		})
	}
	return sync.OnceFunc(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.holderCount--; p.holderCount == 0 && p.resumed != nil {
			p.resumeLocked()
		}
	})
}

func (p *bulkPause) updateBudgetLocked() {
	now := time.Now()
	elapsed := now.Sub(p.updateTime)
	if p.resumed != nil {
		p.usedBudget += elapsed
	}
	p.usedBudget, p.updateTime = max(p.usedBudget-elapsed/pauseRecoveryFactor, 0), now
}

func (p *bulkPause) resumeLocked() {
	p.updateBudgetLocked()
	p.timer.Stop()
	close(p.resumed)
	p.resumed = nil
}

func (p *bulkPause) wait(ctx context.Context) (hasWaited bool) {
	p.mutex.Lock()
	resumed := p.resumed
	p.mutex.Unlock()
	if resumed != nil {
		select {
		case <-resumed:
		case <-ctx.Done():
		}
	}
	return resumed != nil
}
