package uplink

import "time"

// minRateSampleSize is the number of bytes below which a delivery says little about a rate.
const minRateSampleSize = 32 << 10

// rateMeter measures the rate at which the shared links together deliver blocks.
type rateMeter struct {
	deliveredBytes int64
	// peakRate is in bytes per second, since the last TakePeakRate.
	peakRate float64
	takeTime time.Time
}

// recordDelivery divides the bytes that were acknowledged during the round trip of last by that time. Unlike the
// spacing of acknowledgments, this does not overstate the rate after a stall.
func (m *rateMeter) recordDelivery(byteCount int, last sentBlock, now time.Time) {
	m.deliveredBytes += int64(byteCount)
	if size := m.deliveredBytes - last.deliveredBytes; size >= minRateSampleSize {
		m.peakRate = max(m.peakRate, float64(size)/max(now.Sub(last.sendTime), referenceQueueDelay).Seconds())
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
