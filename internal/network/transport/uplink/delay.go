package uplink

import (
	"math"
	"time"
)

// clockDriftDivisor bounds the relative drift of two clocks at 200 parts per million.
const clockDriftDivisor = 5000

const maxTransitError = 5 * time.Millisecond

// Ack is a receiver's report on the blocks of one link.
type Ack struct {
	// BlockCount is the number of blocks received so far.
	BlockCount int64
	// Clock is the receiver's monotonic time at the report, and HoldTime the time since the last block arrived.
	Clock, HoldTime time.Duration
	Downlink        DownlinkStatus
	// HasReturnLoss is set while the receiver's own connection has heavy loss.
	HasReturnLoss bool
	// The sender adds TCP's smoothed round trip, the number of segments that it has lost so far, and its send window
	// in bytes. Each is 0 if unknown.
	KernelRoundTrip       time.Duration
	LossCount, SendWindow int64
}

// driftingMinimum is the least of one-way delays that include the offset of two clocks. It rises as fast as they can drift.
type driftingMinimum struct{ value, updateClock time.Duration }

// measureExcess takes a delay at the local time clock, and returns by how much it exceeds the minimum.
func (m *driftingMinimum) measureExcess(delay, clock time.Duration) time.Duration {
	m.value, m.updateClock = min(m.value+(clock-m.updateClock)/clockDriftDivisor, delay), clock
	return delay - m.value
}

// transitClock finds how late the messages of one remote clock arrive. A process that was paused or starved reads a backlog
// at once. Without earlier messages, that shows only in a minimum that keeps falling.
type transitClock struct {
	minDelay driftingMinimum
	// dropClock is the remote time of the last message that lowered minDelay by over maxTransitError.
	dropClock time.Duration
}

func newTransitClock() transitClock {
	return transitClock{minDelay: driftingMinimum{value: math.MaxInt64 / 2}}
}

// measureLateness takes a message that left at remoteClock and arrived at localClock. Unless isKnown, lateness is only a
// lower bound.
func (c *transitClock) measureLateness(remoteClock, localClock time.Duration) (lateness time.Duration, isKnown bool) {
	if localClock-remoteClock < c.minDelay.value-maxTransitError {
		c.dropClock = remoteClock
	}
	return c.minDelay.measureExcess(localClock-remoteClock, localClock), remoteClock-c.dropClock >= 4*maxTransitError
}

// delayEstimator derives the queue delay in the direction of the blocks. It is the excess of a round trip over the
// shortest one, less the same excess of the acknowledgment's own one-way delay, in which the offset of the clocks cancels.
type delayEstimator struct {
	minRoundTrip   time.Duration
	minReturnDelay driftingMinimum
}

func newDelayEstimator(roundTrip time.Duration) delayEstimator {
	return delayEstimator{minRoundTrip: roundTrip, minReturnDelay: driftingMinimum{value: math.MaxInt64 / 2}}
}

// measureQueueDelay takes an acknowledgment that arrived at the local time clock, elapsed after its last block left.
func (e *delayEstimator) measureQueueDelay(ack Ack, clock, elapsed time.Duration) time.Duration {
	roundTrip := max(elapsed-ack.HoldTime, time.Microsecond)
	e.minRoundTrip = min(e.minRoundTrip, roundTrip)
	return max(roundTrip-e.minRoundTrip-e.minReturnDelay.measureExcess(clock-ack.Clock, clock), 0)
}

// subtractSenderDelay returns the part of a path's queueDelay that is surely beyond the sender's uplink. senderDelay is a
// round trip old, and may have doubled since.
func subtractSenderDelay(queueDelay, senderDelay time.Duration) time.Duration {
	return max(queueDelay-2*senderDelay, 0)
}
