package folder

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRotationalDiskRunsOneBulkJobAtATime(t *testing.T) {
	pool, isUrgentDone := newJobPool(maxWorkerCount, true, func() {}), make(chan struct{})
	var sizes []int64 // The race detector sees concurrent jobs.
	pool.Submit(0, false, func() { <-isUrgentDone })
	for _, size := range []int64{2 * maxMediumSize, 1 << 20, 2 << 20} {
		pool.Submit(size, false, func() { sizes = append(sizes, size) })
	}
	pool.Submit(1<<20, true, func() { close(isUrgentDone) })
	pool.wait()
	testutil.RequireEqual(t, []int64{1 << 20, 2 << 20, 2 * maxMediumSize}, sizes)
}
