package overlay

import (
	"slices"
	"time"
)

const (
	// A ring waits for a dial for at least slowDialDelay before it also dials later successors.
	slowDialDelay    = 400 * time.Millisecond
	maxSlowDialDelay = 4 * time.Second
	// The last maxDialSampleCount successful dials count, until the latest is dialSampleLifetime old.
	maxDialSampleCount = 4
	dialSampleLifetime = 30 * time.Second
)

// dialSamples holds the durations of the last successful dials. If all were slow, the cause is probably this
// device's processor or uplink, which further dials would slow even more.
type dialSamples struct {
	durations []time.Duration
	expiry    time.Time
}

func (s *dialSamples) addSample(duration time.Duration, now time.Time) {
	s.durations = append(s.durations[max(0, len(s.durations)+1-maxDialSampleCount):], duration)
	s.expiry = now.Add(dialSampleLifetime)
}

// computeSlowDialDelay returns how long a ring waits for a dial before it also dials later successors.
func (s *dialSamples) computeSlowDialDelay(now time.Time) time.Duration {
	if len(s.durations) < maxDialSampleCount || !now.Before(s.expiry) {
		return slowDialDelay
	}
	return min(max(2*slices.Min(s.durations), slowDialDelay), maxSlowDialDelay)
}
