package cli

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestMemoryIsReleasedOnceAfterEachBusyPeriod(t *testing.T) {
	var detector idleDetector
	var allocatedTotal uint64
	var actual []bool
	for _, allocatedKiB := range []uint64{9000, 9000, 10, 10, 500, 10, 3000, 10, 10} {
		allocatedTotal += allocatedKiB << 10
		actual = append(actual, detector.shouldRelease(allocatedTotal))
	}
	testutil.RequireEqual(t, []bool{false, false, true, false, false, false, false, true, false}, actual)
}
