//go:build linux || darwin

package mount

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const (
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
	// interruptDelay is how long an operation continues after an interrupt. The kernel sends one for
	// every signal that has a handler, and few programs expect EINTR from a quick stat or open.
	interruptDelay = 500 * time.Millisecond
	// probeInterval is how long a request runs before, and between, the checks that the peer still answers.
	probeInterval = 500 * time.Millisecond
	// minProbeTimeout keeps a short Options.Timeout from taking a busy peer for a stalled one.
	minProbeTimeout = 3 * time.Second
)

var errPeerStalled = errors.New("the peer accepts connections but does not answer")

// watchPeer returns a context that ends with the cause errPeerStalled if the peer stops answering. A request has no
// deadline of its own, because it may wait for as long as content arrives. The caller calls stop.
func (s *fileSystem) watchPeer(parent context.Context) (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	s.tasks.Go(func() {
		for timing.Sleep(ctx, probeInterval) == nil {
			if s.isPeerStalled(ctx) {
				cancel(errPeerStalled)
			}
		}
	})
	return ctx, func() { cancel(nil) }
}

// isPeerStalled is false for a peer that is down, which the request notices itself.
func (s *fileSystem) isPeerStalled(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, max(s.options.Timeout, minProbeTimeout))
	defer cancel()
	api, err := s.getClient()
	if err == nil {
		_, err = api.GetStatus(ctx)
	}
	return errors.Is(err, context.DeadlineExceeded)
}

func (s *fileSystem) getClient() (api *client.Client, err error) {
	s.clientMutex.Lock()
	defer s.clientMutex.Unlock()
	if s.client == nil {
		s.client, err = s.options.Connect()
	}
	return s.client, err
}

func (s *fileSystem) disconnectClient() {
	s.clientMutex.Lock()
	defer s.clientMutex.Unlock()
	if s.client != nil {
		s.client.Close()
		s.client = nil
	}
}

// callPeer calls send, and repeats it for up to Options.Timeout while the peer is down or catching up.
func (s *fileSystem) callPeer(ctx context.Context, send func(*client.Client) error) error {
	var deadline time.Time
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		startTime := time.Now()
		api, err := s.getClient()
		if err == nil {
			err = send(api)
		}
		_, isAnswered := errors.AsType[*apitype.Error](err)
		if err == nil || ctx.Err() != nil || (isAnswered && !errors.Is(err, errcode.CatchingUp) && !errors.Is(err, errcode.Internal)) {
			return err
		}
		if !isAnswered {
			s.disconnectClient()
		}
		// A request that outlasted the timeout was a fetch in progress, so its failure starts a new outage.
		if deadline.IsZero() || time.Since(startTime) > s.options.Timeout {
			deadline = time.Now().Add(s.options.Timeout)
		} else if time.Now().After(deadline) {
			return err
		}
		if timing.Sleep(ctx, delay) != nil {
			return ctx.Err()
		}
	}
}

// runRequest is callPeer for the kernel's request on remotePath, which the kernel may interrupt.
func (s *fileSystem) runRequest(request context.Context, remotePath string, send func(context.Context, *client.Client) error) syscall.Errno {
	ctx, cancel := s.watchPeer(s.tasks.Context())
	defer cancel()
	interrupted := request.Done()
	s.tasks.Go(func() {
		defer cancel()
		select {
		case <-interrupted:
		case <-ctx.Done():
			return
		}
		_ = timing.Sleep(ctx, interruptDelay) // Either result ends in cancel.
	})
	err := s.callPeer(ctx, func(api *client.Client) error { return send(ctx, api) })
	if err == nil {
		return 0
	}
	if cause := context.Cause(ctx); errors.Is(cause, errPeerStalled) {
		return s.reportFailure(remotePath, cause)
	}
	if ctx.Err() != nil && s.tasks.Context().Err() == nil {
		return syscall.EINTR
	}
	// Only the peer can say that a name does not exist.
	if answer, isAnswered := errors.AsType[*apitype.Error](err); isAnswered {
		switch answer.Code {
		case errcode.NotFound, errcode.NotSubscribed, errcode.Invalid, errcode.Conflict:
			return syscall.ENOENT
		case errcode.TooLarge:
			return syscall.ENAMETOOLONG
		}
	}
	return s.reportFailure(remotePath, err)
}

// reportFailure logs err, whose text the kernel cannot pass on, and returns EIO, or ENOSPC if the peer
// has no room for the content.
func (s *fileSystem) reportFailure(remotePath string, err error) syscall.Errno {
	if s.tasks.Context().Err() == nil {
		s.options.Logger.Error("an operation has failed", "path", remotePath, "error", err)
	}
	if errors.Is(err, errcode.DiskFull) {
		return syscall.ENOSPC
	}
	return syscall.EIO
}
