package replication

import (
	"testing"
	"time"
)

// simulateBatches runs 100 batches of equal size and duration, gap apart, and returns the last pause.
func simulateBatches(pacer *batchPacer, now *time.Time, gap time.Duration, claimCount int, duration time.Duration) (pause time.Duration) {
	for range 100 {
		pause = pacer.reserveBatch(*now)
		pacer.recordBatch(claimCount, duration)
		*now = now.Add(pause + gap)
	}
	return pause.Round(time.Millisecond)
}

func TestPacerFollowsTheLoad(t *testing.T) {
	pacer, now := &batchPacer{}, time.Unix(0, 0)
	for _, phase := range []struct {
		name                    string
		claimCount              int
		gap, duration, expected time.Duration
	}{
		{"single claims on a slow disk", 1, 2 * minBatchInterval, time.Second, 0},
		{"large fast batches", 1000, 0, time.Microsecond, minBatchInterval},
		{"large slow batches", 1000, 0, time.Minute, maxBatchInterval},
		{"single claims after the overload", 1, 2 * minBatchInterval, time.Millisecond, 0},
	} {
		if actual := simulateBatches(pacer, &now, phase.gap, phase.claimCount, phase.duration); actual != phase.expected {
			t.Errorf("%s: expected a pause of %v, actual %v", phase.name, phase.expected, actual)
		}
	}
}

func TestIdlePacerAllowsOneBoundedBurst(t *testing.T) {
	pacer, actual := &batchPacer{}, 0
	for actual < 1000 && pacer.reserveBatch(time.Unix(0, 0)) == 0 {
		actual++
	}
	if expected := int(burstDuration/minBatchInterval) + 1; actual != expected {
		t.Fatalf("expected %d batches without a pause, actual %d", expected, actual)
	}
}

func TestBatchesThatStartEarlyDoNotLengthenLaterPauses(t *testing.T) {
	pacer, now := &batchPacer{interval: maxBatchInterval}, time.Unix(0, 0)
	for index := range 50 {
		if actual := pacer.reserveBatch(now); actual > maxBatchInterval {
			t.Fatalf("batch %d: expected a pause of at most %v, actual %v", index, maxBatchInterval, actual)
		}
		now = now.Add(time.Millisecond)
	}
}

func TestPacerHalvesItsRateOnlyWhileLowRateClaimsArrive(t *testing.T) {
	now := time.Unix(0, 0)
	for bypassAge, expected := range map[time.Duration]time.Duration{meterWindow / 2: 2 * minBatchInterval, meterWindow: minBatchInterval} {
		pacer := &batchPacer{lastStart: now, lastBypass: now.Add(-bypassAge)}
		if actual := pacer.reserveBatch(now); actual != expected {
			t.Errorf("%v after a bypass: expected a pause of %v, actual %v", bypassAge, expected, actual)
		}
	}
}
