package runner

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

// peerDriver coordinates the faults of one peer with the requests to it.
type peerDriver struct {
	*launcher.Peer
	history *history.Writer
	// runContext is the parent of every session.
	runContext context.Context

	mutex sync.Mutex
	// session is nil while the peer has no process that has answered a request.
	session           *session
	startCount        int
	isPaused          bool
	pendingFaultCount int
	// changed is closed and replaced after each fault.
	changed chan struct{}
}

// session is one server process. Its context ends when requests to it can no longer be answered.
type session struct {
	context.Context
	startCount int
	lastStatus atomic.Pointer[apitype.Status]
	// end stops the crash detection and cancels the context.
	end func()
}

func (r *runner) createDrivers(ctx context.Context) {
	for _, peer := range r.cluster.Peers() {
		driver := &peerDriver{Peer: peer, history: r.history, runContext: ctx, changed: make(chan struct{})}
		driver.startSession()
		r.drivers[peer.Index] = driver
		r.localDrivers = append(r.localDrivers, driver)
	}
	for _, step := range r.schedule.Steps {
		if step.Operation.IsPeerFault() && r.drivers[step.Peer] != nil {
			r.drivers[step.Peer].pendingFaultCount++
		}
	}
}

func (d *peerDriver) startSession() {
	ctx, cancel := context.WithCancel(d.runContext)
	lifetime := context.Background()
	if d.HasProcess() {
		lifetime = d.Lifetime()
	}
	stopDetection := context.AfterFunc(lifetime, func() {
		d.recordCrash(context.Cause(lifetime))
		cancel()
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.startCount++
	d.isPaused = false
	d.session = &session{Context: ctx, startCount: d.startCount, end: func() {
		if !stopDetection() {
			<-ctx.Done()
		}
		cancel()
	}}
}

// endSession precedes an intended end of the process. Later requests wait for a restart.
func (d *peerDriver) endSession() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.endSessionLocked()
}

func (d *peerDriver) endSessionLocked() {
	if d.session != nil {
		d.session.end()
		d.session = nil
	}
}

func (d *peerDriver) recordCrash(cause error) {
	d.history.WriteRecord(history.Record{Crash: &history.Crash{Peer: d.Index, Time: history.Now(), Message: cause.Error()}})
}

// setPaused signals the process. It does nothing to a peer that has none.
func (d *peerDriver) setPaused(isPaused bool) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.session == nil || d.session.Err() != nil {
		return nil //nolint:nilerr // A crash has its own record.
	}
	if d.isPaused = isPaused; isPaused {
		return d.Pause()
	}
	return d.Resume()
}

// finishFault wakes the queued requests, and abandons those of a peer that stays paused.
func (d *peerDriver) finishFault() {
	d.mutex.Lock()
	if d.pendingFaultCount--; d.pendingFaultCount == 0 && d.isPaused {
		d.endSessionLocked()
	}
	d.mutex.Unlock()
	d.wakeRequests()
}

func (d *peerDriver) wakeRequests() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	close(d.changed)
	d.changed = make(chan struct{})
}

// getActiveSession returns nil if the peer is killed, paused or has crashed.
func (d *peerDriver) getActiveSession() *session {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.session == nil || d.isPaused || d.session.Err() != nil {
		return nil
	}
	return d.session
}

// isAtLastFault reports whether the fault that is about to be applied is the peer's last one.
func (d *peerDriver) isAtLastFault() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.pendingFaultCount == 1
}

// waitForSession returns the current or next session, even a paused one, or nil if there will be none.
func (d *peerDriver) waitForSession(ctx context.Context) *session {
	for ctx.Err() == nil {
		d.mutex.Lock()
		current, changed, isFinal := d.session, d.changed, d.pendingFaultCount == 0 && d.HasProcess()
		d.mutex.Unlock()
		if current != nil && current.Err() == nil {
			return current
		}
		if isFinal {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

// bindContext returns a context that ends with ctx or with the session.
func (s *session) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(s.Context, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
