package overlay

import (
	"testing"
	"time"
)

func TestRingWaitsForAsLongAsMostDialsTake(t *testing.T) {
	const millisecond = time.Millisecond
	var samples dialSamples
	now := time.Unix(1, 0)
	for _, duration := range []time.Duration{60, 640, 300, 620, 60, 640, 9000, 60} {
		samples.addSample(duration*millisecond, now)
	}
	for _, age := range []time.Duration{0, time.Hour} {
		if expected, actual := 800*millisecond, samples.computeSlowDialDelay(now.Add(age)); actual != expected {
			t.Errorf("after %s: expected a delay of %s, actual %s", age, expected, actual)
		}
	}
}
