package transport

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const (
	// A neighbor may have unacknowledged control bytes for receiveWindowDuration of the download limit, so eight
	// neighbors together stay within controlAdvance.
	receiveWindowDuration = controlAdvance / 8
	minReceiveWindow      = 4 << 10
	// throttleHoldDuration is how long a link counts as throttled after a wait for the download limit.
	throttleHoldDuration = 500 * time.Millisecond
)

// IsThrottled reports whether this device's download limit, which all links share, is what slows the link now.
func (l *Link) IsThrottled() bool {
	return time.Since(l.openTime) < time.Duration(l.throttleExpiry.Load())
}

func (l *Link) waitForDownloadLimit(class Class, byteCount int) {
	if delay := l.downloadLimit.reserveClassBytes(class, byteCount); delay > 0 {
		l.throttleExpiry.Store(max(l.throttleExpiry.Load(), int64(time.Since(l.openTime)+delay+throttleHoldDuration)))
		_ = timing.Sleep(l.ctx, delay) // The next read fails once the link has closed.
	}
}

// announceReceiveWindow bounds the remote's unacknowledged bytes by the download limit. Slow reads alone would let
// them fill the stream's buffer at the full speed of the path.
func (l *Link) announceReceiveWindow() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var window int64
	if limiter := l.downloadLimit.limiter.Load(); limiter != nil {
		window = max(int64(float64(limiter.Limit())*receiveWindowDuration.Seconds()), minReceiveWindow)
	}
	if l.receiveWindow.Swap(window) != window {
		l.sendFrame(frameReceiveWindow, binary.AppendUvarint(nil, uint64(window)))
	}
}

func (l *Link) handleReceiveWindow(payload []byte) error {
	decoder := codec.NewDecoder(payload)
	l.remoteReceiveWindow.Store(decoder.ReadBounded(math.MaxInt64 >> 20))
	l.control.enqueueFrames()
	l.updatePath()
	return decoder.Finish()
}
