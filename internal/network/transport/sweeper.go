package transport

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

const (
	defaultSweepInterval = time.Second
	// wakeThreshold is how late a timer must be to show that the process or the machine slept.
	wakeThreshold = 3 * time.Second
)

// sweeper does the periodic work of all links in one wake-up: each interval while there is
// traffic, and every idleSweepCount intervals otherwise. A message resets no timer.
type sweeper struct {
	transport   *Transport
	interval    time.Duration
	timer       *time.Timer
	isRequested atomic.Bool

	mutex    sync.Mutex
	deadline time.Time
}

func newSweeper(t *Transport) *sweeper {
	interval := cmp.Or(t.options.sweepInterval, defaultSweepInterval)
	return &sweeper{transport: t, interval: interval, timer: time.NewTimer(interval), deadline: time.Now().Add(interval)}
}

// requestSweep makes a sweep run within one interval. Usually it is one atomic load.
func (s *sweeper) requestSweep() {
	if !s.isRequested.Load() && !s.isRequested.Swap(true) {
		s.scheduleSweep(s.interval)
	}
}

// scheduleSweep sets the timer, and returns how long ago the previous deadline passed.
func (s *sweeper) scheduleSweep(delay time.Duration) (lateness time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lateness = measureLateness(s.deadline)
	s.deadline = time.Now().Add(delay)
	s.timer.Reset(delay)
	return lateness
}

// measureLateness also reads the wall clock, because the monotonic clock stops during a suspend.
func measureLateness(deadline time.Time) time.Duration {
	return max(time.Since(deadline), time.Since(deadline.Round(0)))
}

func (s *sweeper) run() {
	defer s.timer.Stop()
	for {
		select {
		case <-s.timer.C:
			lateness := s.scheduleSweep(idleSweepCount * s.interval)
			s.isRequested.Store(false)
			s.sweepLinks(lateness)
		case <-s.transport.ctx.Done():
			return
		}
	}
}

func (s *sweeper) sweepLinks(lateness time.Duration) {
	t := s.transport
	if lateness > wakeThreshold {
		t.handleNetworkChange()
	}
	links := t.ListLinks()
	t.profiler.updateProfile(links)
	t.reportFlood.setLinks(links)
	t.location.publishRecord()
	t.gossip.flushRecords(links)
	for _, link := range links {
		if link.checkLiveness(s.interval, lateness < s.interval/2) {
			s.requestSweep()
		}
	}
}
