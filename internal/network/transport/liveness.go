package transport

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/internal/network/transport/uplink"
)

// Timeouts are counted in sweeps that ran on time, not in elapsed time. A process that was paused
// or starved of CPU has not read its sockets, so the silence that it saw means nothing.
const (
	silentSweepLimit = 3
	// A link whose round trips are long, because its queues are, gets up to this many more sweeps.
	maxExtraSilentSweeps = 27
	// A link that loses packets gets this many more, for TCP's retransmission timeouts.
	lossySilentSweeps = 4
	// A link that answers, but takes no block for blockedSweepLimit sweeps, closes. Its messages hold memory that all links share.
	blockedSweepLimit  = 60
	unneededSweepLimit = 10
	idleSweepCount     = 30
	probeSweepCount    = 25

	// partialFrameSize is more than the acknowledgments and probes of an idle link in one sweep.
	partialFrameSize = 1024
)

var (
	errUnneeded = errors.New("neither side needs the link")
	errBlocked  = errors.New("the remote device has taken no content")
)

type livenessState struct {
	receivedBytes      int64
	silentSweepCount   int
	unneededSweepCount int
	backlog            backlogSample
	// For each class of content, blockedSweepCounts counts the sweeps since ackedBlockCounts changed.
	ackedBlockCounts   [classCount]int64
	blockedSweepCounts [classCount]int
}

// checkLiveness sends delayed acknowledgments and probes, and closes a dead or unneeded link. It
// reports whether the link needs the next sweep.
func (l *Link) checkLiveness(interval time.Duration, isOnTime bool) (isActive bool) {
	hasTraffic := l.sampleRates()
	_, receivedBytes := l.Stats()
	newBytes := receivedBytes - l.liveness.receivedBytes
	l.liveness.receivedBytes = receivedBytes
	l.sampleBacklog()
	l.updatePath()
	if l.IsSlow() && (newBytes > 0 || l.control.isUnacknowledged()) {
		l.socket.AdaptToLoss()
	}

	// The sender must also hear from us while we cannot count its bytes: they are part of a frame
	// that is still arriving, or the session is slow to take them.
	isControlBusy := l.controlReceiver.isBusy.Load()
	isContentBusy := l.contentReceivers[ClassEdit].isBusy.Load() || l.contentReceivers[ClassBulk].isBusy.Load()
	isActive = isControlBusy || isContentBusy || newBytes > partialFrameSize
	if isActive {
		l.controlReceiver.isAckForced.Store(true)
	}
	hasPendingBlockAck := l.contentReceivers[ClassEdit].hasPendingAck() || l.contentReceivers[ClassBulk].hasPendingAck()
	if isActive || hasPendingBlockAck || l.controlReceiver.hasPendingAck() {
		l.control.enqueueFrames()
	}
	// Calls and heartbeats have no acknowledgments, so pings watch the link while it waits for one.
	isWatched := l.callCount.Load() > 0 || l.expectsHeartbeats()
	if time.Since(l.getProbeTime()) >= probeSweepCount*interval || (isWatched && newBytes == 0) {
		l.Ping()
	}
	isWaiting := l.checkSilence(interval, newBytes > 0 || isControlBusy, isOnTime)
	return l.checkNeed() || isWaiting || isActive || isWatched || hasTraffic
}

// checkSilence reports whether the link waits for the remote device, and closes it after too long.
func (l *Link) checkSilence(interval time.Duration, hasReceived, isOnTime bool) (isWaiting bool) {
	isControlWaiting := l.control.isUnacknowledged()
	edits, bulk := l.contentSenders[ClassEdit].queue.GetStatus(), l.contentSenders[ClassBulk].queue.GetStatus()
	l.checkBlocks(ClassEdit, edits, interval, isOnTime)
	l.checkBlocks(ClassBulk, bulk, interval, isOnTime)
	l.mutex.Lock()
	isWaiting = isControlWaiting || edits.IsWaiting || bulk.IsWaiting || !l.pingTime.IsZero()
	l.mutex.Unlock()
	switch {
	case !isWaiting:
		l.liveness.silentSweepCount = 0
	case hasReceived:
		l.liveness.silentSweepCount = 1
	case isOnTime:
		l.liveness.silentSweepCount++
	}
	limit := silentSweepLimit + min(int(3*max(l.RoundTrip(), edits.PeakRoundTrip, bulk.PeakRoundTrip)/interval), maxExtraSilentSweeps)
	if edits.IsLossy || bulk.IsLossy {
		limit += lossySilentSweeps
	}
	if limit += l.transport.falseAlarms.countExtraSweeps(); l.liveness.silentSweepCount > limit {
		l.transport.falseAlarms.recordTimeout(l)
		l.Close(fmt.Errorf("%w for %s", errNoResponse, time.Duration(limit)*interval))
	}
	return isWaiting
}

func (l *Link) checkBlocks(class Class, status uplink.Status, interval time.Duration, isOnTime bool) {
	state := &l.liveness
	if !status.IsWaiting || status.AckedBlockCount != state.ackedBlockCounts[class] {
		state.ackedBlockCounts[class], state.blockedSweepCounts[class] = status.AckedBlockCount, 0
	} else if isOnTime {
		state.blockedSweepCounts[class]++
	}
	if state.blockedSweepCounts[class] > blockedSweepLimit {
		l.Close(fmt.Errorf("%w for %s", errBlocked, blockedSweepLimit*interval))
	}
}

// checkNeed reports whether the link is unneeded, and closes it after too long.
func (l *Link) checkNeed() (isUnneeded bool) {
	isOtherStream := func(stream network.Stream) bool {
		return stream.Protocol() != linkProtocol && stream.Protocol() != editProtocol && stream.Protocol() != bulkProtocol
	}
	hasOtherStream := func(conn network.Conn) bool { return slices.ContainsFunc(conn.GetStreams(), isOtherStream) }
	if isUnneeded = !l.hasFlag(flagNeeded | flagRelay); isUnneeded {
		l.closeIdleCallStream()
	}
	if !isUnneeded || slices.ContainsFunc(l.listConns(), hasOtherStream) {
		l.liveness.unneededSweepCount = 0
	} else if l.liveness.unneededSweepCount++; l.liveness.unneededSweepCount > unneededSweepLimit {
		l.Close(errUnneeded)
	}
	return isUnneeded
}
