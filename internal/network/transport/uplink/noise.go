package uplink

import "time"

const (
	maxNoiseAllowance = 25 * time.Millisecond
	// The allowance changes by maxNoiseAllowance in noiseAdaptationTime, at a shortfall or a surplus of fullShortfall.
	noiseAdaptationTime, fullShortfall = 500 * time.Millisecond, 0.05
	// Beyond maxShortfall, the path has another bottleneck, or its jitter is left to jitterEstimator.
	maxShortfall = 0.45
)

// noiseAllowance raises a link's target while short delays keep both households' links below their known rates. Such a
// delay is more likely the stall of a process or a radio than a queue of this traffic. The zero value allows none.
type noiseAllowance struct {
	value      time.Duration
	sampleTime time.Time
}

// addSample takes a delay's excess over the target and the result of measureShortfall, and returns the allowance.
func (a *noiseAllowance) addSample(excess time.Duration, shortfall float64, now time.Time) time.Duration {
	elapsed := min(now.Sub(a.sampleTime), noiseAdaptationTime/4)
	direction := min(max(shortfall/fullShortfall, -1), 1)
	if shortfall == 0 || shortfall > maxShortfall {
		direction = -1
	}
	if a.sampleTime = now; direction < 0 || excess > a.value {
		a.value += time.Duration(direction * float64(maxNoiseAllowance) * float64(elapsed) / float64(noiseAdaptationTime))
	} else if excess < 0 { // The allowance is not in use.
		a.value -= maxNoiseAllowance * elapsed / (8 * noiseAdaptationTime)
	}
	a.value = min(max(a.value, 0), maxNoiseAllowance)
	return a.value
}
