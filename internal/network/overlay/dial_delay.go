package overlay

import (
	"slices"
	"time"
)

const (
	// A ring waits for a dial for at least slowDialDelay before it also dials later successors.
	slowDialDelay    = 400 * time.Millisecond
	maxSlowDialDelay = 4 * time.Second
	// It also waits for a quarter more than most successful dials take, up to maxUsualDialDelay. A handshake has four round trips.
	maxUsualDialDelay = time.Second
	// The last maxDialSampleCount successful dials count. The last overloadSampleCount of them show an overload, until
	// the latest is dialSampleLifetime old.
	maxDialSampleCount, overloadSampleCount = 12, 4
	dialSampleLifetime                      = 30 * time.Second
	// If most of those took over congestedDialDuration, leases start a dial only while fewer than maxCongestedDialCount
	// run. Late content causes leases, whose links make content later still. This bounds them by the rate of the dials.
	congestedDialDuration, maxCongestedDialCount = 1500 * time.Millisecond, 1
)

// dialSamples holds the durations of the last successful dials. If all recent ones were slow, the cause is probably this
// device's processor or uplink, which further dials would slow even more.
type dialSamples struct {
	durations []time.Duration
	expiry    time.Time
}

func (s *dialSamples) addSample(duration time.Duration, now time.Time) {
	s.durations = append(s.durations[max(0, len(s.durations)+1-maxDialSampleCount):], duration)
	s.expiry = now.Add(dialSampleLifetime)
}

func (s *dialSamples) isCongested(now time.Time) bool {
	count := len(s.durations)
	return count >= overloadSampleCount && now.Before(s.expiry) &&
		slices.Sorted(slices.Values(s.durations[count-overloadSampleCount:]))[1] > congestedDialDuration
}

// computeSlowDialDelay returns how long a ring waits for a dial before it also dials later successors.
func (s *dialSamples) computeSlowDialDelay(now time.Time) time.Duration {
	count := len(s.durations)
	if count < overloadSampleCount {
		return slowDialDelay
	}
	usualDuration := slices.Sorted(slices.Values(s.durations))[(count-1)*3/4]
	delay := min(max(usualDuration*5/4, slowDialDelay), maxUsualDialDelay)
	if now.Before(s.expiry) {
		delay = max(delay, min(2*slices.Min(s.durations[count-overloadSampleCount:]), maxSlowDialDelay))
	}
	return delay
}
