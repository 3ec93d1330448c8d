package cli

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const (
	// A process is idle if it allocates less than maxIdleAllocation bytes in idleCheckInterval.
	idleCheckInterval = 10 * time.Second
	maxIdleAllocation = 256 << 10
	// minReleaseAllocation is the least allocation between two releases, which bounds their cost.
	minReleaseAllocation = 2 << 20
)

// idleDetector finds the end of each busy period from the total of allocated bytes.
type idleDetector struct{ checkedTotal, releasedTotal uint64 }

func (d *idleDetector) shouldRelease(allocatedTotal uint64) bool {
	isIdle := allocatedTotal-d.checkedTotal < maxIdleAllocation
	d.checkedTotal = allocatedTotal
	if !isIdle || allocatedTotal-d.releasedTotal < minReleaseAllocation {
		return false
	}
	d.releasedTotal = allocatedTotal
	return true
}

// releaseMemoryWhenIdle returns the garbage of each busy period to the operating system, until ctx ends.
// The runtime would keep it for minutes, and then still keep a heap of twice the live size.
func releaseMemoryWhenIdle(ctx context.Context) {
	var detector idleDetector
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	for timing.Sleep(ctx, idleCheckInterval) == nil {
		if metrics.Read(samples); detector.shouldRelease(samples[0].Value.Uint64()) {
			runtime.GC() // Pooled buffers survive one collection.
			debug.FreeOSMemory()
		}
	}
}
