package transport

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

const (
	// Bulk data may add targetUplinkDelay, and an eighth of the round trip, to the uplink's queue.
	targetUplinkDelay = 15 * time.Millisecond
	// minPacingRate is in bytes per second. Below it, only the links' windows bound the queue.
	minPacingRate = 48 << 10

	// The rate changes once in an epoch, which lasts for a round trip without queues and at least minEpochDuration.
	minEpochDuration = 100 * time.Millisecond
	// minEpochSampleCount keeps one delayed acknowledgment from counting as a queue.
	minEpochSampleCount = 3
	// maxLinkDelayRatio keeps the queues of relays and of the receivers' uplinks from counting as this uplink's, which
	// every link would see.
	maxLinkDelayRatio = 2
	// maxRateReduction is the factor by which the rate can fall in one epoch.
	maxRateReduction = 0.7
	// A delay below maxNoiseDelay may have another cause, so it leaves the rate at minPeakShare of the peak delivery
	// rate. That rate is smoothed over rateSmoothingTime, and its peak decays with the time constant peakDecayTime.
	maxNoiseDelay                    = 150 * time.Millisecond
	minPeakShare                     = 0.87
	rateSmoothingTime, peakDecayTime = time.Second, 10 * time.Second
	// A delay that exceeds the target for maxNoiseDuration is a queue, so the peak is out of date.
	maxNoiseDuration = time.Second
	// minGain and maxGain bound the ratio of a new rate to the delivery rate.
	minGain, maxGain = 0.5, 2
	// Pacing starts once the delivery rate grows by less than minRampUpGrowth in an epoch.
	minRampUpGrowth = 1.1

	// One write takes sliceDuration at the pacing rate. maxPacingCredit makes up for timers that fire late.
	sliceDuration   = 8 * time.Millisecond
	maxPacingCredit = 15 * time.Millisecond

	// minBurstRate, in bytes per second, keeps urgent content fast while bulk data yields to another program.
	minBurstRate = 512 << 10

	// A drain starts at each multiple of drainInterval on the wall clock, so peers that share a queue drain it together.
	drainInterval = 5 * time.Second
	// Beside a competitor, a drain and its measurement stop the rate from growing for over 2 s, so drains are rarer.
	competingDrainInterval = 3 * drainInterval
	// maxDrainDuration is less than windowIdleTimeout.
	minDrainDuration, maxDrainDuration = 20 * time.Millisecond, 800 * time.Millisecond
	// pacerIdleTimeout is the time without a completed epoch after which the pacer forgets the uplink.
	pacerIdleTimeout = 10 * time.Second
)

// pacer spaces the bulk writes of all slow links, which share the uplink, so that the router's queue stays short.
//
// The queue delay is the median excess of the writes' round trips over their links' minimum during an epoch. A queue
// that all links see is on the uplink; any other is left to the links' sendWindows. The rate is the
// total delivery rate, corrected in proportion to the distance from the target delay.
//
// Jitter and other programs' queues are delays that sending less does not remove. A periodic drain
// measures them as ambientDelay, and the target lies above that by a third or more, which takes a share
// of a link that another upload has filled. The zero value does not pace until it sees a queue.
// journal/shared-links.md has the alternatives.
type pacer struct {
	mutex sync.Mutex
	// rate is in bytes per second, or 0 for no limit. nextSendTime is when the writes so far have been paid for.
	rate         float64
	nextSendTime time.Time
	// nextBurstTime is the same for the writes of reserveBurstSlot, which do not wait for bulk data.
	nextBurstTime time.Time
	// deliveredBytes counts the acknowledged bulk bytes of all slow links.
	deliveredBytes int64

	epoch        pacerEpoch
	lastEpochEnd time.Time
	// queueDelay is that of the last epoch, and emptyDuration sums the consecutive epochs without a queue.
	queueDelay, emptyDuration time.Duration
	// excessDuration sums the consecutive epochs whose delay exceeded the target.
	excessDuration                           time.Duration
	lastDeliveryRate, smoothedRate, peakRate float64

	ambientDelay time.Duration
	// isAfterDrain is set until an epoch has measured ambientDelay. Writes before sampleStart are not sampled.
	isAfterDrain  bool
	sampleStart   time.Time
	nextDrainTime time.Time
}

// pacerEpoch sums the samples of one epoch.
type pacerEpoch struct {
	startTime      time.Time
	delays         map[*sendWindow][]time.Duration
	sampleCount    int
	queueDelay     time.Duration
	minRoundTrip   time.Duration
	roundTripSum   time.Duration
	deliveredBytes int64
}

// pacedWrite is a write that is timed until endOffset of its link's bulk stream is acknowledged.
type pacedWrite struct {
	window    *sendWindow
	endOffset int64
	sendTime  time.Time
	// deliveredBytes is the pacer's total at sendTime.
	deliveredBytes int64
}

// getSliceSize returns how many of byteCount bytes to write at once.
func (p *pacer) getSliceSize(byteCount int) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rate == 0 {
		return byteCount
	}
	return min(byteCount, max(int(p.rate*sliceDuration.Seconds()), wanAckInterval), p2phost.MaxWriteSize)
}

func (p *pacer) getPeakRate() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.peakRate
}

// recordWrite charges the byteCount bytes at offset of a link's bulk stream. It returns when the link may write again.
func (p *pacer) recordWrite(offset int64, byteCount int, now time.Time) (write pacedWrite, resumeTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The receiver acknowledges the first wanAckInterval bytes at once, but may hold back a write's remainder.
	write = pacedWrite{endOffset: offset + wanAckInterval, sendTime: now, deliveredBytes: p.deliveredBytes}
	if now.Sub(p.lastEpochEnd) > pacerIdleTimeout {
		p.rate, p.smoothedRate, p.peakRate, p.ambientDelay, p.isAfterDrain = 0, 0, 0, 0, false
	}
	if p.rate == 0 {
		return write, now
	}
	if earliest := now.Add(-maxPacingCredit); p.nextSendTime.Before(earliest) {
		p.nextSendTime = earliest
	}
	p.nextSendTime = p.nextSendTime.Add(time.Duration(float64(byteCount) / p.rate * float64(time.Second)))
	if !now.Before(p.nextDrainTime) && !p.isAfterDrain {
		p.nextSendTime = p.nextSendTime.Add(min(p.queueDelay*5/4+minDrainDuration, maxDrainDuration))
		p.sampleStart, p.isAfterDrain, p.epoch = p.nextSendTime, true, pacerEpoch{}
		p.scheduleDrainLocked(now)
	}
	return write, p.nextSendTime
}

// reserveBurstSlot returns how many of byteCount bytes may be written, and after what delay. Urgent bytes also
// postpone bulk data.
func (p *pacer) reserveBurstSlot(byteCount int, isUrgent bool, now time.Time) (count int, delay time.Duration) {
	count = p.getSliceSize(byteCount)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rate == 0 || now.Sub(p.lastEpochEnd) > pacerIdleTimeout {
		return byteCount, 0
	}
	duration := time.Duration(float64(count) / max(p.peakRate, minBurstRate) * float64(time.Second))
	delay = max(p.nextBurstTime.Sub(now), 0)
	if p.nextBurstTime = now.Add(delay + duration); isUrgent {
		p.nextSendTime = now.Add(max(p.nextSendTime.Sub(now), 0) + duration)
	}
	return count, delay
}

func (p *pacer) scheduleDrainLocked(now time.Time) {
	// Truncate discards the monotonic clock, which the result needs to be immune to a step of the wall clock.
	p.nextDrainTime = now.Add(drainInterval - now.Sub(now.Truncate(drainInterval)))
}

// discardSamples ignores the writes so far, because a burst of urgent messages is about to delay them.
func (p *pacer) discardSamples(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.After(p.sampleStart) {
		p.sampleStart, p.epoch = now, pacerEpoch{}
	}
}

// recordDelivery counts acknowledged bytes, and returns the ambient delay.
func (p *pacer) recordDelivery(byteCount int64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.deliveredBytes += byteCount
	return p.ambientDelay
}

// recordSample takes a write that an acknowledgment of ackSize bytes covered at now, on a link whose shortest
// round trip is minRoundTrip. kernelRoundTrip is TCP's own estimate, or 0.
func (p *pacer) recordSample(write pacedWrite, ackSize int64, minRoundTrip, kernelRoundTrip time.Duration, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if write.sendTime.Before(p.sampleStart) {
		return
	}
	epoch, roundTrip := &p.epoch, max(now.Sub(write.sendTime), time.Microsecond)
	if epoch.sampleCount++; epoch.sampleCount == 1 {
		epoch.delays = map[*sendWindow][]time.Duration{}
		epoch.startTime, epoch.queueDelay, epoch.minRoundTrip = now, roundTrip, minRoundTrip
	}
	delay := max(roundTrip-minRoundTrip, 0)
	epoch.delays[write.window], epoch.queueDelay = append(epoch.delays[write.window], delay), min(epoch.queueDelay, delay)
	if p.rate == 0 && kernelRoundTrip > 0 {
		// If packet loss limits TCP, the queue is in the send buffer, and pacing would only slow TCP further.
		epoch.queueDelay = min(epoch.queueDelay, max(kernelRoundTrip-minRoundTrip, 0))
	}
	epoch.minRoundTrip = min(epoch.minRoundTrip, minRoundTrip)
	epoch.roundTripSum += roundTrip
	// A period that ends with an acknowledgment contains half of one more than the rate accounts for.
	epoch.deliveredBytes += p.deliveredBytes - write.deliveredBytes - ackSize/2
	if epoch.sampleCount >= minEpochSampleCount && now.Sub(epoch.startTime) >= max(minEpochDuration, minRoundTrip) {
		if p.rate != 0 && !p.isAfterDrain {
			epoch.queueDelay = epoch.estimateQueueDelay()
		}
		p.updateRateLocked(now)
		p.epoch, p.lastEpochEnd = pacerEpoch{}, now
	}
}

// estimateQueueDelay returns the median delay, but at most maxLinkDelayRatio times that of the least delayed link.
func (e *pacerEpoch) estimateQueueDelay() time.Duration {
	computeMedian := func(delays []time.Duration) time.Duration {
		slices.Sort(delays)
		return delays[(len(delays)-1)/2]
	}
	estimate := computeMedian(slices.Concat(slices.Collect(maps.Values(e.delays))...))
	for _, delays := range e.delays {
		estimate = min(estimate, maxLinkDelayRatio*computeMedian(delays))
	}
	return estimate
}

// hasCompetitorLocked reports whether another program keeps a long queue on the uplink.
func (p *pacer) hasCompetitorLocked() bool { return p.ambientDelay > maxNoiseDelay }

func (p *pacer) updateRateLocked(now time.Time) {
	epoch, duration := p.epoch, now.Sub(p.epoch.startTime)
	if duration < 2*minEpochDuration {
		// A queue lasts for two short epochs, but the stall of a process or a wireless link rarely does.
		epoch.queueDelay = min(epoch.queueDelay, p.queueDelay)
	}
	p.queueDelay = p.epoch.queueDelay
	if p.isAfterDrain {
		// The delivery rate of this epoch includes the drain.
		p.ambientDelay, p.isAfterDrain = p.queueDelay, false
		if p.hasCompetitorLocked() {
			p.nextDrainTime = p.nextDrainTime.Add(competingDrainInterval - drainInterval)
		}
		return
	}
	p.ambientDelay = min(p.ambientDelay, epoch.queueDelay)
	meanRoundTrip, ownDelay := epoch.roundTripSum/time.Duration(epoch.sampleCount), epoch.queueDelay-p.ambientDelay
	allowance := targetUplinkDelay + epoch.minRoundTrip/8 + p.ambientDelay/3
	deliveryRate := float64(epoch.deliveredBytes) / epoch.roundTripSum.Seconds()
	baseRate := deliveryRate
	if p.hasCompetitorLocked() {
		allowance += p.ambientDelay / 8 // CUBIC alone makes the queue swing by 30%.
	} else if p.rate > 0 && ownDelay > allowance {
		baseRate = min(baseRate, p.peakRate) // An epoch without control messages overstates what is left for bulk data.
	}
	// A change of the rate shows after a round trip and an epoch. Correcting over twice that time does not oscillate.
	correctionTime := 2 * (meanRoundTrip + duration)
	if p.emptyDuration += duration; ownDelay > allowance/3 {
		p.emptyDuration = 0
	}
	// While there is no queue, the correction doubles repeatedly, so a rate far below the uplink's does not last.
	correction := (allowance - ownDelay).Seconds() / correctionTime.Seconds() * math.Exp2(2*p.emptyDuration.Seconds()/correctionTime.Seconds())
	targetRate := baseRate * min(max(1+correction, minGain), maxGain)
	if p.excessDuration += duration; ownDelay <= allowance {
		p.excessDuration = 0
	} else if p.excessDuration > maxNoiseDuration {
		p.peakRate = min(p.peakRate, p.smoothedRate)
	}
	floorRate := float64(minPacingRate)
	if epoch.queueDelay < maxNoiseDelay {
		floorRate = max(floorRate, p.peakRate*minPeakShare)
	}
	switch {
	case p.rate == 0:
		// While the windows and TCP ramp up, their bursts queue although the path is not full.
		if ownDelay > max(allowance, epoch.minRoundTrip/3) && deliveryRate < p.lastDeliveryRate*minRampUpGrowth {
			p.rate = max(targetRate, floorRate)
			p.scheduleDrainLocked(now)
			if deliveryRate < minPacingRate && ownDelay > max(maxNoiseDelay, 2*epoch.minRoundTrip) {
				p.nextDrainTime = now // So little data has hardly caused this queue.
			}
		}
	case ownDelay > allowance:
		p.rate = max(targetRate, p.rate*maxRateReduction, floorRate)
	default:
		// A sender that had little to send has not measured the uplink, so its rate must not fall.
		p.rate = max(p.rate, targetRate)
	}
	p.lastDeliveryRate = deliveryRate
	p.smoothedRate += (deliveryRate - p.smoothedRate) * min(duration.Seconds()/rateSmoothingTime.Seconds(), 0.5)
	p.peakRate = max(p.smoothedRate, p.peakRate*math.Exp(-duration.Seconds()/peakDecayTime.Seconds()))
}
