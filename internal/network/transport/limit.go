package transport

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"golang.org/x/time/rate"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// A limited link transfers 1/slicesPerSecond of the limit at a time, so links take turns quickly.
	slicesPerSecond = 20
	minSliceSize    = 512
	maxSliceSize    = 16 << 20
	// controlAdvance is how far control traffic may run ahead of a limit. Its bytes count, so bulk
	// traffic waits for them, but it waits itself only if it exceeds the limit alone.
	controlAdvance = 2 * time.Second
)

// ErrPaused is the cause of refused and closed links while the transport is paused.
var ErrPaused = errors.New("syncing is paused")

// SetLimits sets the total rates, in bytes per second, of the messages on links outside the LAN and
// of relayed traffic. 0 means no limit.
func (t *Transport) SetLimits(uploadRate, downloadRate int64) {
	t.uploadLimit.setRate(uploadRate)
	t.downloadLimit.setRate(downloadRate)
	for _, link := range t.ListLinks() {
		link.announceReceiveWindow()
	}
}

// SetPaused closes all links and refuses new ones, or ends that state. Neighbors then choose other
// links, as they do for a device that is off.
func (t *Transport) SetPaused(isPaused bool) {
	if t.isPaused.Swap(isPaused) == isPaused {
		return
	}
	if isPaused {
		for _, link := range t.ListLinks() {
			link.Close(ErrPaused)
		}
		return
	}
	t.reachability.signal.Notify()
	t.reportReachability(claim.DeviceID{})
}

// IsPaused returns the last value given to SetPaused.
func (t *Transport) IsPaused() bool { return t.isPaused.Load() }

func (t *Transport) checkNotPaused() error {
	if t.IsPaused() {
		return ErrPaused
	}
	return nil
}

// rateLimit is a token bucket that can be replaced while in use. The zero value has no limit.
type rateLimit struct{ limiter atomic.Pointer[rate.Limiter] }

func (r *rateLimit) setRate(bytesPerSecond int64) {
	var limiter *rate.Limiter
	if bytesPerSecond > 0 {
		limiter = rate.NewLimiter(rate.Limit(bytesPerSecond), int(min(max(bytesPerSecond/slicesPerSecond, minSliceSize), maxSliceSize)))
	}
	r.limiter.Store(limiter)
}

// getRate returns the limit in bytes per second, or 0.
func (r *rateLimit) getRate() int64 {
	if limiter := r.limiter.Load(); limiter != nil {
		return int64(limiter.Limit())
	}
	return 0
}

// ReserveBytes implements uplink.Limiter.
func (r *rateLimit) ReserveBytes(byteCount int) time.Duration {
	return r.reserveClassBytes(ClassBulk, byteCount)
}

// GetSliceSize returns how many of byteCount bytes to transfer before the next waitForBytes.
func (r *rateLimit) GetSliceSize(byteCount int) int {
	if limiter := r.limiter.Load(); limiter != nil {
		return min(byteCount, limiter.Burst())
	}
	return byteCount
}

// waitForBytes counts a transferred slice, and waits until it is within the limit or ctx ends.
func (r *rateLimit) waitForBytes(ctx context.Context, class Class, byteCount int) {
	if delay := r.reserveClassBytes(class, byteCount); delay > 0 {
		_ = timing.Sleep(ctx, delay) // The caller's next transfer fails once ctx has ended.
	}
}

// reserveClassBytes is waitForBytes that returns the delay, which may be negative, instead of waiting.
func (r *rateLimit) reserveClassBytes(class Class, byteCount int) time.Duration {
	limiter := r.limiter.Load()
	if limiter == nil {
		return 0
	}
	delay := limiter.ReserveN(time.Now(), min(byteCount, limiter.Burst())).Delay()
	if class == ClassControl {
		delay -= controlAdvance
	}
	return delay
}

// relayedStream is one end of a circuit that this device relays. Each byte in either direction is
// both downloaded and uploaded.
type relayedStream struct {
	network.Stream
	transport *Transport
}

func (t *Transport) limitRelayedStream(stream network.Stream) network.Stream {
	return relayedStream{Stream: stream, transport: t}
}

func (s relayedStream) Read(buffer []byte) (int, error) {
	return s.transferSlice(s.Stream.Read, buffer)
}

func (s relayedStream) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		var count int
		count, err = s.transferSlice(s.Stream.Write, data[total:])
		total += count
	}
	return total, err
}

func (s relayedStream) transferSlice(transfer func([]byte) (int, error), data []byte) (int, error) {
	t := s.transport
	count, err := transfer(data[:t.uploadLimit.GetSliceSize(t.downloadLimit.GetSliceSize(len(data)))])
	t.uploadLimit.waitForBytes(t.ctx, ClassBulk, count)
	t.downloadLimit.waitForBytes(t.ctx, ClassBulk, count)
	return count, err
}
