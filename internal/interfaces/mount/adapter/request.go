package adapter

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
func (p *Peer) watchPeer(parent context.Context) (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	p.tasks.Go(func() {
		for timing.Sleep(ctx, probeInterval) == nil {
			if p.isPeerStalled(ctx) {
				cancel(errPeerStalled)
			}
		}
	})
	return ctx, func() { cancel(nil) }
}

// isPeerStalled is false for a peer that is down, which the request notices itself.
func (p *Peer) isPeerStalled(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, max(p.options.Timeout, minProbeTimeout))
	defer cancel()
	api, err := p.GetClient()
	if err == nil {
		_, err = api.GetStatus(ctx)
	}
	return errors.Is(err, context.DeadlineExceeded)
}

// GetClient connects unless the last client still works.
func (p *Peer) GetClient() (api *client.Client, err error) {
	p.clientMutex.Lock()
	defer p.clientMutex.Unlock()
	if p.client == nil {
		p.client, err = p.options.Connect()
	}
	return p.client, err
}

func (p *Peer) disconnectClient() {
	p.clientMutex.Lock()
	defer p.clientMutex.Unlock()
	if p.client != nil {
		p.client.Close()
		p.client = nil
	}
}

// CallPeer calls send, and repeats it for up to Options.Timeout while the peer is down or catching up.
func (p *Peer) CallPeer(ctx context.Context, send func(*client.Client) error) error {
	var deadline time.Time
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		startTime := time.Now()
		api, err := p.GetClient()
		if err == nil {
			err = send(api)
		}
		_, isAnswered := errors.AsType[*apitype.Error](err)
		if err == nil || ctx.Err() != nil || (isAnswered && !errors.Is(err, errcode.CatchingUp) && !errors.Is(err, errcode.Internal)) {
			return err
		}
		if !isAnswered {
			p.disconnectClient()
		}
		// A request that outlasted the timeout was a fetch in progress, so its failure starts a new outage.
		if deadline.IsZero() || time.Since(startTime) > p.options.Timeout {
			deadline = time.Now().Add(p.options.Timeout)
		} else if time.Now().After(deadline) {
			return err
		}
		if timing.Sleep(ctx, delay) != nil {
			return ctx.Err()
		}
	}
}

// RunRequest is CallPeer for the kernel's request on remotePath, which the kernel may interrupt.
func (p *Peer) RunRequest(request context.Context, remotePath string, send func(context.Context, *client.Client) error) syscall.Errno {
	ctx, cancel := p.watchPeer(p.tasks.Context())
	defer cancel()
	interrupted := request.Done()
	p.tasks.Go(func() {
		defer cancel()
		select {
		case <-interrupted:
		case <-ctx.Done():
			return
		}
		_ = timing.Sleep(ctx, interruptDelay) // Either result ends in cancel.
	})
	err := p.CallPeer(ctx, func(api *client.Client) error { return send(ctx, api) })
	if err == nil {
		return 0
	}
	if cause := context.Cause(ctx); errors.Is(cause, errPeerStalled) {
		return p.reportFailure(remotePath, cause)
	}
	if ctx.Err() != nil && p.tasks.Context().Err() == nil {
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
	return p.reportFailure(remotePath, err)
}

// reportFailure logs err, whose text the kernel cannot pass on, and returns EIO, or ENOSPC if the peer
// has no room for the content.
func (p *Peer) reportFailure(remotePath string, err error) syscall.Errno {
	if p.tasks.Context().Err() == nil {
		p.options.Logger.Error("an operation has failed", "path", remotePath, "error", err)
	}
	if errors.Is(err, errcode.DiskFull) {
		return syscall.ENOSPC
	}
	return syscall.EIO
}
