package uplink

import "time"

// minRateSampleSize is the number of bytes below which a delivery says little about a rate.
const minRateSampleSize = 32 << 10

// deliveryState describes the last acknowledgment on the shared links.
type deliveryState struct {
	// byteCount is the total so far. sendTime is that of the acknowledged block.
	byteCount         int64
	ackTime, sendTime time.Time
}

// rateMeter measures the rate at which the shared links together deliver blocks.
type rateMeter struct {
	delivery deliveryState
	// peakRate is in bytes per second, since the last TakePeakRate.
	peakRate float64
	takeTime time.Time
}

// recordDelivery divides the bytes that were acknowledged during the round trip of last by the time in which they
// were sent or acknowledged, whichever is longer. So a burst of acknowledgments after a stall is no high rate.
func (m *rateMeter) recordDelivery(byteCount int, last sentBlock, now time.Time) {
	if byteCount == 0 {
		return
	}
	m.delivery = deliveryState{byteCount: m.delivery.byteCount + int64(byteCount), ackTime: now, sendTime: last.sendTime}
	if size := m.delivery.byteCount - last.delivery.byteCount; size >= minRateSampleSize {
		duration := max(now.Sub(last.delivery.ackTime), last.sendTime.Sub(last.delivery.sendTime), referenceQueueDelay)
		m.peakRate = max(m.peakRate, float64(size)/duration.Seconds())
	}
}

// TakePeakRate returns the highest delivery rate since its last call, in bytes per second, and whether the uplink
// had a queue in that time. Without one, the rate is only a lower bound of the uplink's.
func (s *Scheduler) TakePeakRate() (rate int64, isSaturated bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rate, isSaturated = int64(s.meter.peakRate), s.windows[ClassBulk].decreaseTime.After(s.meter.takeTime)
	s.meter.peakRate, s.meter.takeTime = 0, time.Now()
	return rate, isSaturated
}
