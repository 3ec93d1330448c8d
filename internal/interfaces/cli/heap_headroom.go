package cli

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// minHeapHeadroom is the least allocation between two collections. A peer's live heap is usually a few MB, with which
	// the default would collect, and so shrink the stack of every link, several times a second. journal/wake-up-cost.md has the gain.
	minHeapHeadroom = 24 << 20
	// The runtime's default GOGC, and the heap size below which it does not collect at that setting.
	defaultGCPercent, defaultMinHeapSize = 100, 4 << 20
)

// computeGCPercent returns the GOGC that leaves about minHeapHeadroom above liveBytes. It has few values, because
// each change stops the world.
func computeGCPercent(liveBytes uint64) int {
	return defaultGCPercent * int(max(1, minHeapHeadroom/max(liveBytes, defaultMinHeapSize)))
}

// keepHeapHeadroom adjusts GOGC now and after each collection, until ctx ends.
func keepHeapHeadroom(ctx context.Context, currentPercent int) {
	if ctx.Err() != nil {
		debug.SetGCPercent(defaultGCPercent)
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	percent := computeGCPercent(samples[0].Value.Uint64())
	if percent != currentPercent {
		debug.SetGCPercent(percent)
	}
	type sentinel struct{ _ *byte } // The runtime batches small allocations without pointers, which could outlive a collection.
	runtime.AddCleanup(&sentinel{}, func(percent int) { keepHeapHeadroom(ctx, percent) }, percent)
}
