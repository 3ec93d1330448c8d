package uplink

import "time"

const (
	// pacingCredit makes up for timers that fire late.
	pacingCredit = 8 * time.Millisecond
	// Edits are paced at the capacity of their bottleneck while its queue delay is editTargetDelay, and otherwise at a rate
	// that approaches that delay within two round trips. The rate has no memory, so contention cannot wear it down.
	editTargetDelay = 20 * time.Millisecond
	minEditGain     = 0.85
	// While the queue is empty, the rate is high enough to find a greater capacity soon, also on a distant link.
	emptyQueueDelay, emptyQueueGain = 5 * time.Millisecond, 1.2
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

// addEditBlock does nothing if capacity is 0.
func (p *pacer) addEditBlock(size int, capacity float64, queueDelay, roundTrip time.Duration, now time.Time) {
	if capacity > 0 {
		gain := 1 + float64(editTargetDelay-queueDelay)/float64(2*(roundTrip+editTargetDelay))
		if queueDelay < emptyQueueDelay {
			gain = max(gain, emptyQueueGain)
		}
		p.addBlock(getTransferTime(size, max(capacity*max(gain, minEditGain), minEditRate)), now)
	}
}
