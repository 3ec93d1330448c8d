package transport

import (
	"cmp"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

const (
	minWANWindow  = 16 << 10
	initialWindow = 64 << 10
	minLANWindow  = 2 << 20
	// maxLANRoundTrip separates a real LAN from a VPN or a bridged subnet that spans sites.
	maxLANRoundTrip = 10 * time.Millisecond
	// controlWindow is the fixed window of the control class. It only affects QueuedBytes.
	controlWindow = 512 << 10
	// acksPerWindow is the number of acknowledgments that a receiver sends for a minimal window.
	acksPerWindow  = 4
	wanAckInterval = minWANWindow / acksPerWindow

	targetQueueDelay = 60 * time.Millisecond
	windowIncrement  = 16 << 10
	// windowIdleTimeout is the pause after which the window's estimate of the path is stale.
	windowIdleTimeout = time.Second
)

func chooseMinWindow(path apitype.Path, socket *p2phost.Socket) int64 {
	// The kernel's round trip, where it is known, does not include the delays of a busy process.
	roundTrip := cmp.Or(socket.ReadKernelRoundTrip(), socket.RoundTrip())
	isNear := roundTrip > 0 && roundTrip < maxLANRoundTrip
	if socket.RemoteAddress().Addr().IsLoopback() || (path == apitype.PathLAN && isNear) {
		return minLANWindow
	}
	return minWANWindow
}

// sendWindow bounds the bytes that are sent but not yet read by the remote process.
//
// Control messages share a TCP connection with bulk data, so they wait behind every bulk byte in
// flight: in yamux, the kernel, a router or a relay. The window keeps that wait short wherever the
// queue forms. Each round in which the sender is blocked measures the delivery rate, and the window
// becomes what that rate delivers in two round trips plus targetQueueDelay. It therefore doubles
// while there is no queue. windowIncrement makes links that share a bottleneck converge to equal
// windows. journal/bulk-flow-control.md compares this with the alternatives.
type sendWindow struct {
	size, minSize int64
	sentBytes     int64
	ackedBytes    int64
	lastSendTime  time.Time

	// A round lasts from roundStart until roundEnd is acknowledged. roundEnd is 0 between rounds.
	roundStart      time.Time
	roundEnd        int64
	roundAckedBytes int64
	// lastRoundDuration is the round trip of bulk data, queues included.
	lastRoundDuration time.Duration

	// pacer is nil on a fast link. timedWrites holds the unacknowledged writes that it times.
	pacer       *pacer
	timedWrites []pacedWrite
	// resumeTime is when the pacer allows the next write.
	resumeTime time.Time
	// minWriteRoundTrip corrects a minimal round trip that the link's probes have measured only under load.
	minWriteRoundTrip time.Duration
}

// reserveBytes returns how many of byteCount bytes may be sent now, and counts them as sent.
func (w *sendWindow) reserveBytes(byteCount int, now time.Time) int {
	inFlight := w.sentBytes - w.ackedBytes
	if inFlight < w.minSize/acksPerWindow && now.Sub(w.lastSendTime) > windowIdleTimeout {
		w.size = max(w.minSize, min(w.size, initialWindow))
	}
	if w.pacer != nil {
		byteCount = w.pacer.getSliceSize(byteCount)
	}
	count := min(int64(byteCount), w.size/acksPerWindow, p2phost.MaxWriteSize)
	if inFlight+count > w.size {
		if w.roundEnd == 0 {
			w.roundStart, w.roundEnd, w.roundAckedBytes = now, w.sentBytes, w.ackedBytes
		}
		return 0
	}
	if w.pacer != nil {
		var write pacedWrite
		if write, w.resumeTime = w.pacer.recordWrite(w.sentBytes, int(count), now); count >= wanAckInterval {
			write.window = w
			w.timedWrites = append(w.timedWrites, write)
		}
	}
	w.sentBytes += count
	w.lastSendTime = now
	return int(count)
}

// recordAck takes the receiver's total of bytes read. minRoundTrip is the path's time without queues, and
// kernelRoundTrip is TCP's current estimate or 0.
func (w *sendWindow) recordAck(ackedBytes int64, minRoundTrip, kernelRoundTrip time.Duration, now time.Time) {
	if w.pacer != nil {
		minRoundTrip = w.reportAck(ackedBytes, minRoundTrip, kernelRoundTrip, now)
	}
	w.ackedBytes = ackedBytes
	// The receiver delays its acknowledgment of the last minSize/acksPerWindow bytes.
	if w.roundEnd == 0 || ackedBytes+w.minSize/acksPerWindow <= w.roundEnd {
		return
	}
	w.roundEnd, w.lastRoundDuration = 0, max(now.Sub(w.roundStart), time.Microsecond)
	bytesPerSecond := float64(ackedBytes-w.roundAckedBytes) / w.lastRoundDuration.Seconds()
	target := int64(bytesPerSecond*(2*minRoundTrip+targetQueueDelay).Seconds()) + windowIncrement
	w.size = min(max(target, w.size/2, w.minSize), 2*w.size, p2phost.MaxSendWindow)
}

// reportAck gives an acknowledgment to the pacer. It returns the round trip without this device's own queue.
func (w *sendWindow) reportAck(ackedBytes int64, minRoundTrip, kernelRoundTrip time.Duration, now time.Time) time.Duration {
	ambientDelay := w.pacer.recordDelivery(ackedBytes - w.ackedBytes)
	var lastWrite pacedWrite
	for len(w.timedWrites) > 0 && w.timedWrites[0].endOffset <= ackedBytes {
		lastWrite, w.timedWrites = w.timedWrites[0], w.timedWrites[1:]
	}
	if w.minWriteRoundTrip > 0 {
		minRoundTrip = min(minRoundTrip, w.minWriteRoundTrip)
	}
	if lastWrite.endOffset > 0 {
		minRoundTrip = min(minRoundTrip, now.Sub(lastWrite.sendTime))
		w.minWriteRoundTrip = minRoundTrip
		w.pacer.recordSample(lastWrite, ackedBytes-w.ackedBytes, minRoundTrip, kernelRoundTrip, now)
	}
	return minRoundTrip + ambientDelay
}
