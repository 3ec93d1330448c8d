package transport

import (
	"math"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestChargedCallUsesUpTheBudgetOfItsDirection(t *testing.T) {
	t.Parallel()
	a, _, link := connectOutsideLAN(t)
	a.SetLimits(100_000, 0)
	upload, download := a.GetCallBudget(link.Remote())
	if upload <= 0 || upload > 105_000 || download != math.MaxInt32 {
		t.Fatalf("expected an upload budget of at most a second and no download limit, actual %d and %d", upload, download)
	}
	a.ChargeCall(link.Remote(), 100_000_000, 100_000_000)
	upload, download = a.GetCallBudget(link.Remote())
	testutil.RequireEqual(t, []int{0, math.MaxInt32}, []int{upload, download})
}
