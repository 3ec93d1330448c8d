package uplink

import "time"

const (
	// pacingCredit makes up for timers that fire late.
	pacingCredit = 4 * time.Millisecond
	// Edits are paced at the capacity of their bottleneck while its queue delay is editTargetDelay, and otherwise at a rate
	// that approaches that delay within two round trips. The rate has no memory, so contention cannot wear it down.
	editTargetDelay = 20 * time.Millisecond
	minEditGain     = 0.85
	// Beyond contendedQueueDelay, an edit divides that rate by its position among those that the receiver gets.
	contendedQueueDelay = 30 * time.Millisecond
	// While the queue is empty, the rate is high enough to find a greater capacity soon, also on a distant link.
	emptyQueueDelay, emptyQueueGain = 5 * time.Millisecond, 1.2
	// Acknowledgments come in bursts when the way back is busy, so the bulk data of all links is paced too.
	uplinkBulkGain = 1.05
	// minEditRate, in bytes per second, bounds the harm of a capacity that was measured behind a slower link.
	minEditRate = 1 << 20

	// A burst is the edit blocks of a link without a gap of burstGap. Beyond its first unscheduledSize bytes, it has
	// only the rate divided by overlapDivisor until the receiver's other sources have paused,
	// so that a short buffer holds both.
	burstGap                        = 30 * time.Millisecond
	unscheduledSize, overlapDivisor = 32 << 10, 3
)

// GetMaxSocketRate returns the bound for TCP's own pacing on a path of capacity bytes per second, or 0 if that is 0. Its
// headroom lets a rateMeter find a higher rate.
func GetMaxSocketRate(capacity int64) int64 {
	if capacity == 0 {
		return 0
	}
	return max(capacity+capacity/3, minEditRate)
}

// pacer spaces blocks. The zero value admits one.
type pacer struct{ nextTime time.Time }

// addBlock takes a block that was released at now and stands for duration.
func (p *pacer) addBlock(duration time.Duration, now time.Time) {
	p.nextTime = getLaterTime(p.nextTime, now.Add(-pacingCredit)).Add(duration)
}

// addUplinkBlock takes bulk data, and does nothing if capacity is 0.
func (p *pacer) addUplinkBlock(size int, capacity float64, queueDelay time.Duration, now time.Time) {
	if capacity > 0 {
		p.addBlock(getTransferTime(size, capacity*raiseGainIfEmpty(uplinkBulkGain, queueDelay)), now)
	}
}

func raiseGainIfEmpty(gain float64, queueDelay time.Duration) float64 {
	if queueDelay < emptyQueueDelay {
		return max(gain, emptyQueueGain)
	}
	return gain
}

// addEditBlock does nothing if capacity is 0.
func (p *pacer) addEditBlock(size int, capacity float64, queueDelay, roundTrip time.Duration, now time.Time) {
	if capacity > 0 {
		gain := 1 + float64(editTargetDelay-queueDelay)/float64(2*(roundTrip+editTargetDelay))
		p.addBlock(getTransferTime(size, max(capacity*raiseGainIfEmpty(max(gain, minEditGain), queueDelay), minEditRate)), now)
	}
}
