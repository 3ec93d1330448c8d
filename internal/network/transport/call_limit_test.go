package transport

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The pool's holding records travel as the responses of calls.
func TestLongResponseStaysWithinTheUploadLimit(t *testing.T) {
	t.Parallel()
	const limit, responseSize = 16_000, 1 << 20
	a, b, _ := connectOutsideLAN(t)
	b.SetLimits(limit, 0)
	b.HandleCalls("records", func(context.Context, claim.DeviceID, []byte) ([]byte, error) { return make([]byte, responseSize), nil })
	timeout := time.Second * responseSize / limit * 3 / 4
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var violation error
	if _, err := a.Call(ctx, b.self, "records", nil); ctx.Err() == nil {
		testutil.RequireNoError(t, err)
		violation = fmt.Errorf("%d bytes arrived within %v at a limit of %d bytes per second", responseSize, timeout, limit)
	}
	testutil.ExpectFailure(t, violation)
}
