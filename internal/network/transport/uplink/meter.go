package uplink

import (
	"math"
	"time"
)

const (
	// A measurement lasts from minMeterSpan, over which a shaper's burst matters little, to maxMeterSpan. It restarts
	// when the link has been idle for meterIdleGap. A second one restarts after maxShortSpan.
	minMeterSpan, maxMeterSpan = 80 * time.Millisecond, 3 * time.Second
	maxShortSpan               = 2 * minMeterSpan
	meterIdleGap               = 20 * time.Millisecond
	// The highest rate is kept for one to two meterEpochDuration of use.
	meterEpochDuration = 2 * time.Minute

	// The link is the bottleneck if minSaturationSize bytes have passed at minSaturationShare of the highest rate,
	// behind a queue of minSaturationDelay. That holds until the rate has grown by maxSaturatedGrowth.
	minSaturationSize  = 96 << 10
	minSaturationShare = 0.6
	minSaturationDelay = 15 * time.Millisecond
	maxSaturatedGrowth = 1.5
	// Up to maxSlowRate, in bytes per second, one edit that is not paced can overflow a buffer of 50 ms.
	maxSlowRate = 4 << 20

	// The link is full while the mean rate of about the last recentRateDuration is minFullShare of the highest one.
	recentRateDuration = 400 * time.Millisecond
	minFullShare       = 0.72
	// minFullRate, in bytes per second, is more than the traffic of windows that another program has driven to their minimum.
	minFullRate = 80 << 10
)

// rateMeter finds the capacity of one direction of a household's link. Each measurement runs from the earliest time
// at which its first block could have passed to the time at which its last one had. So a stall, a retransmission or other
// traffic can only lower it, and the highest one is a lower bound. The zero value is ready for use.
type rateMeter struct {
	// announcedRate is the rate of the device's profile, or 0. All rates are in bytes per second.
	announcedRate float64

	// The short span follows a rising rate, and the long one is exact behind a queue.
	shortSpan, longSpan meterSpan

	epochStart                      time.Time
	epochMaxRate, previousEpochRate float64
	// saturatedRate is the result of getRate when the link was last the bottleneck.
	saturatedRate float64
	// recentRate is a moving average as of recentTime.
	recentRate float64
	recentTime time.Time
}

// meterSpan is one measurement.
type meterSpan struct {
	start, end time.Time
	size       int
}

// addBytes returns the rate so far. The other parameters are those of rateMeter.addBytes.
func (s *meterSpan) addBytes(size int, startTime, endTime time.Time, maxDuration time.Duration) float64 {
	switch {
	case startTime.Before(s.start):
	case startTime.Sub(s.end) > meterIdleGap || startTime.Sub(s.start) > maxDuration:
		// The first bytes do not count, because their own time on the link may be part of the empty path's delay.
		*s = meterSpan{start: startTime, end: endTime}
	default:
		s.end, s.size = getLaterTime(s.end, endTime), s.size+size
	}
	return float64(s.size) / max(s.end.Sub(s.start), minMeterSpan).Seconds()
}

// addBytes takes size bytes that cannot have reached the link before startTime, and had passed it at endTime. The last
// of them waited for queueDelay in the queue of this link.
func (m *rateMeter) addBytes(size int, startTime, endTime time.Time, queueDelay time.Duration) {
	if startTime.Sub(m.epochStart) > meterEpochDuration {
		m.epochStart, m.previousEpochRate, m.epochMaxRate = startTime, m.epochMaxRate, 0
	}
	rate := m.longSpan.addBytes(size, startTime, endTime, maxMeterSpan)
	m.epochMaxRate = max(m.epochMaxRate, rate, m.shortSpan.addBytes(size, startTime, endTime, maxShortSpan))
	isLong := m.longSpan.end.Sub(m.longSpan.start) >= minMeterSpan && m.longSpan.size >= minSaturationSize
	if isLong && queueDelay >= minSaturationDelay && rate >= minSaturationShare*m.getRate() {
		m.saturatedRate = m.getRate()
	}
}

// setAnnouncedRate takes a slow rate for the limit, as the burst that measured it did, until traffic shows a higher one.
func (m *rateMeter) setAnnouncedRate(rate int64) {
	if m.announcedRate = float64(rate); rate <= maxSlowRate {
		m.saturatedRate = max(m.saturatedRate, m.announcedRate)
	}
}

func (m *rateMeter) getMeasuredRate() float64 { return max(m.epochMaxRate, m.previousEpochRate) }

func (m *rateMeter) getRate() float64 { return max(m.announcedRate, m.getMeasuredRate()) }

// addRecentBytes takes size bytes of which this device has just learned.
func (m *rateMeter) addRecentBytes(size int, now time.Time) {
	m.recentRate, m.recentTime = m.getRecentRate(now)+float64(size)/recentRateDuration.Seconds(), now
}

func (m *rateMeter) getRecentRate(now time.Time) float64 {
	return m.recentRate * math.Exp(-now.Sub(m.recentTime).Seconds()/recentRateDuration.Seconds())
}

// isFull reports whether the household's traffic has recently come near the highest known rate.
func (m *rateMeter) isFull(now time.Time) bool {
	return m.getRecentRate(now) >= max(minFullShare*m.getRate(), minFullRate)
}

// getCapacity returns 0 unless traffic has filled the link at about its highest rate.
func (m *rateMeter) getCapacity() float64 {
	if rate := m.getRate(); rate < m.saturatedRate*maxSaturatedGrowth {
		return rate
	}
	return 0
}

// getTransferTime returns the time for size bytes at rate, which must be positive.
func getTransferTime(size int, rate float64) time.Duration {
	return time.Duration(math.Round(float64(size) / rate * float64(time.Second)))
}
