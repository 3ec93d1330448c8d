package pool

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestHostIsBehindFromALateClaimUntilOneIsIngestedInTime(t *testing.T) {
	var meter lagMeter
	var actual []bool
	start := time.Now()
	isIngested := false
	for _, step := range []struct {
		seconds    time.Duration
		isIngested bool
	}{{0, false}, {10, false}, {21, false}, {40, true}, {45, false}, {50, true}, {200, true}} {
		isIngested = step.isIngested
		meter.update(start.Add(step.seconds*time.Second), func() func() bool { return func() bool { return isIngested } })
		actual = append(actual, meter.isBehind)
	}
	testutil.RequireEqual(t, []bool{false, false, true, true, true, false, false}, actual)
}
