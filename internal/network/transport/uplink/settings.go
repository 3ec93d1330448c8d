package uplink

import "time"

// FastRate is the rate, in bytes per second, from which even a buffer of 50 ms holds an edit beside the usual queue.
const FastRate = 8 << 20

const (
	maxWindowSize = 16 << 20
	// defaultRate, in bytes per second, is assumed for a device that has announced none.
	defaultRate = 2 << 20
	// A path counts as having a short buffer for shortBufferDuration after it lost minLossCount segments in lossPeriod.
	shortBufferDuration, lossPeriod = 10 * time.Minute, time.Second
	// A loss is random if the queue is below maxRandomLossDelay, which bulk data alone does not reach.
	maxRandomLossDelay = 22 * time.Millisecond
	minRandomLossCount = 4
	// Beyond maxLossBasedRoundTrip, a loss-based algorithm takes too long to recover from a loss.
	maxLossBasedRoundTrip = 50 * time.Millisecond
	minLossCount          = 3
)

// The uplink's targets are lower than a link's, so that its windows are the limit when it is the bottleneck. The
// windows of edits rest at a large size, so only a queue that has been measured holds an edit back.
var (
	uplinkSettings = [ClassCount]windowSettings{
		ClassEdit: {
			targetDelay: 50 * time.Millisecond, roundTripDivisor: 8, increment: 32 << 10,
			minSize: 160 << 10, restSize: maxWindowSize, maxSize: 4 * maxWindowSize, halfLife: 4 * time.Second,
		},
		ClassBulk: {
			targetDelay: 18 * time.Millisecond, roundTripDivisor: 10, increment: 8 << 10, canCompete: true,
			minSize: 4 << 10, restSize: 64 << 10, maxSize: 4 * maxWindowSize, halfLife: 2 * time.Second,
		},
	}
	linkSettings = [ClassCount]windowSettings{
		ClassEdit: {
			targetDelay: 70 * time.Millisecond, roundTripDivisor: 4, increment: 32 << 10,
			minSize: 64 << 10, restSize: 512 << 10, maxSize: maxWindowSize, halfLife: 4 * time.Second,
		},
		ClassBulk: {
			targetDelay: 24 * time.Millisecond, roundTripDivisor: 8, increment: 8 << 10, canCompete: true, isPaced: true,
			minSize: 512, restSize: 24 << 10, maxSize: maxWindowSize, halfLife: 2 * time.Second,
		},
	}
	// localSettings are for both classes of a link that does not share the uplink.
	localSettings = windowSettings{
		targetDelay: 60 * time.Millisecond, roundTripDivisor: 1, increment: 256 << 10,
		minSize: 2 << 20, restSize: 2 << 20, maxSize: maxWindowSize, halfLife: 2 * time.Second,
	}
)

// adaptToShortBuffer returns the settings for a path whose router drops packets before its queue reaches the usual
// targets. Bulk data then leaves that buffer nearly empty, and edits do not overflow it with a burst.
func adaptToShortBuffer(settings windowSettings, class Class) windowSettings {
	settings.roundTripDivisor, settings.increment = 50, settings.increment/2
	if class == ClassBulk {
		settings.targetDelay /= 2
	} else {
		settings.targetDelay, settings.halfLife, settings.isPaced = settings.targetDelay*2/5, time.Minute, true
	}
	return settings
}

// lossDetector finds a short buffer from TCP's retransmissions.
type lossDetector struct {
	// periodCount segments have been lost since periodStart.
	periodStart time.Time
	periodCount int64
	expiry      time.Time
	// The next two count the reports of losses with and without a queue.
	overflowCount, randomCount int
}

// addLosses reports whether the segments that were lost since the last call are a sign of a full buffer.
func (d *lossDetector) addLosses(count int64, now time.Time) (isOverflow bool) {
	if now.Sub(d.periodStart) > lossPeriod {
		d.periodStart, d.periodCount = now, 0
	}
	if d.periodCount += count; count <= 0 || d.periodCount < minLossCount {
		return false
	}
	d.expiry = now.Add(shortBufferDuration)
	return true
}

// classifyLosses takes the queue delay at which an acknowledgment has reported losses.
func (d *lossDetector) classifyLosses(networkDelay time.Duration) {
	if networkDelay > maxRandomLossDelay {
		d.overflowCount++
	} else {
		d.randomCount++
	}
}

// isLossRandom reports whether the path also loses packets while it has no queue.
func (d *lossDetector) isLossRandom() bool {
	return d.randomCount >= max(minRandomLossCount, d.overflowCount)
}

func (d *lossDetector) isBufferShort(now time.Time) bool { return now.Before(d.expiry) }
