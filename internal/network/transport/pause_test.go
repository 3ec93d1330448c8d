package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBulkPauseStaysWithinItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pause bulkPause
		var pausedDuration time.Duration
		for startTime := time.Now(); time.Since(startTime) < 10*time.Second; time.Sleep(time.Millisecond) {
			pause.acquire() // It is never released.
			waitStart := time.Now()
			pause.wait(t.Context())
			pausedDuration += time.Since(waitStart)
		}
		if pausedDuration < 2*time.Second || pausedDuration > 2900*time.Millisecond {
			t.Fatalf("expected pauses of 2 to 2.9 s in 10 s, actual %v", pausedDuration)
		}
	})
}

func TestBulkPauseEndsWithItsLastHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pause bulkPause
		releaseFirst, startTime := pause.acquire(), time.Now()
		time.AfterFunc(300*time.Millisecond, pause.acquire())
		releaseFirst()
		releaseFirst()
		if pause.wait(t.Context()); time.Since(startTime) != 300*time.Millisecond {
			t.Fatalf("expected a pause of 300ms, actual %v", time.Since(startTime))
		}
	})
}
