package cli

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestOnlyASmallHeapGetsMoreHeadroom(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 600, 4 << 20: 600, 8 << 20: 300, 12 << 20: 200, 13 << 20: 100, 400 << 20: 100} {
		testutil.RequireEqual(t, expected, computeGCPercent(liveBytes))
	}
}
