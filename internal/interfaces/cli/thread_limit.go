package cli

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const (
	// The load is the CPU time of this process over the elapsed time. One thread serves up to maxSingleThreadLoad.
	maxSingleThreadLoad = 0.5
	// The load is sampled every loadInterval, or every idleLoadInterval while it is at most maxIdleLoad.
	loadInterval, idleLoadInterval = 500 * time.Millisecond, 4 * time.Second
	maxIdleLoad                    = 0.002
	// A timer that is late by minOverloadLateness has waited for a core.
	minOverloadLateness = 2500 * time.Microsecond
	// singleThreadDuration bounds the limit, because heavy work that gets only part of a core looks light.
	singleThreadDuration = 10 * time.Second
)

// threadLimit decides when a process runs on one thread: while it has little to do and the machine is overloaded. A message
// passes several goroutines, and with an idle thread each of those steps wakes that. journal/overloaded-machines.md has the gain.
type threadLimit struct {
	// expiry is zero while the process has all its threads.
	expiry time.Time
}

// addSample reports whether to use one thread until the next sample.
func (l *threadLimit) addSample(now time.Time, load float64, isOverloaded bool) (isLimited bool) {
	switch {
	case load > maxSingleThreadLoad || (!l.expiry.IsZero() && !now.Before(l.expiry)):
		l.expiry = time.Time{}
	case l.expiry.IsZero() && isOverloaded:
		l.expiry = now.Add(singleThreadDuration)
	}
	return !l.expiry.IsZero()
}

// limitThreadsUnderOverload applies a threadLimit to this process until ctx ends.
func limitThreadsUnderOverload(ctx context.Context) {
	restoreThreads := runtime.SetDefaultGOMAXPROCS
	if configuredCount := runtime.GOMAXPROCS(0); os.Getenv("GOMAXPROCS") != "" {
		restoreThreads = func() { runtime.GOMAXPROCS(configuredCount) }
	}
	var limit threadLimit
	for interval, wasLimited := loadInterval, false; ; {
		startTime, startProcessorTime := time.Now(), platform.GetProcessorTime()
		if startProcessorTime == 0 || timing.Sleep(ctx, interval) != nil {
			return
		}
		elapsed := time.Since(startTime)
		load := float64(platform.GetProcessorTime()-startProcessorTime) / float64(elapsed)
		// The kernel ends a long wait up to a thousandth late.
		isLate := elapsed-interval >= minOverloadLateness+interval/1000
		isLimited := limit.addSample(time.Now(), load, isLate && platform.HasWaitingThreads())
		if isLimited && !wasLimited {
			runtime.GOMAXPROCS(1)
		} else if wasLimited && !isLimited {
			restoreThreads()
		}
		if interval, wasLimited = loadInterval, isLimited; load <= maxIdleLoad && !isLimited {
			interval = idleLoadInterval
		}
	}
}
