package transport

import "time"

// rateSample holds a link's byte counters at the last sweep, and its rates since the one before.
type rateSample struct {
	sampleTime               time.Time
	sentBytes, receivedBytes int64
	sendRate, receiveRate    int64
}

// Rates returns the bytes per second that the link recently sent and received.
func (l *Link) Rates() (sendRate, receiveRate int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.rates.sendRate, l.rates.receiveRate
}

// sampleRates reports whether the rates are above those of an idle link.
func (l *Link) sampleRates() (hasTraffic bool) {
	sample := rateSample{sampleTime: time.Now()}
	sample.sentBytes, sample.receivedBytes = l.Stats()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	seconds := max(sample.sampleTime.Sub(l.rates.sampleTime), l.transport.sweeper.interval).Seconds()
	sample.sendRate = int64(float64(sample.sentBytes-l.rates.sentBytes) / seconds)
	sample.receiveRate = int64(float64(sample.receivedBytes-l.rates.receivedBytes) / seconds)
	l.rates = sample
	return max(sample.sendRate, sample.receiveRate) > partialFrameSize
}

// IsDownlinkFull reports whether the link leaves the LAN, and the household has recently received at about its full rate.
func (l *Link) IsDownlinkFull() bool { return l.IsSlow() && l.transport.downlink.IsFull() }
