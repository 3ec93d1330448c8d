package timing

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPollUntilDoublesTheIntervalAndReturnsTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeoutCause(t.Context(), 12*time.Second, io.ErrNoProgress)
		defer cancel()
		start := time.Now()
		var callSeconds []float64
		err := PollUntil(ctx, time.Second, 4*time.Second, func() bool {
			callSeconds = append(callSeconds, time.Since(start).Seconds())
			return false
		})
		testutil.RequireErrorIs(t, io.ErrNoProgress, err)
		testutil.RequireEqual(t, []float64{0, 1, 3, 7, 11}, callSeconds)
		testutil.RequireEqual(t, 12*time.Second, time.Since(start))
		testutil.RequireNoError(t, PollUntil(ctx, time.Second, time.Second, func() bool { return true }))
	})
}
