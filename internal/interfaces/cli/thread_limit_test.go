package cli

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestThreadLimitNeedsOverloadAndALightLoad(t *testing.T) {
	var limit threadLimit
	now := time.Unix(1, 0)
	testutil.RequireEqual(t, false, limit.addSample(now, 0.1, false))
	testutil.RequireEqual(t, false, limit.addSample(now, 2, true))
	testutil.RequireEqual(t, true, limit.addSample(now, 0.1, true))
	testutil.RequireEqual(t, true, limit.addSample(now, 0.1, false))
	testutil.RequireEqual(t, false, limit.addSample(now, 0.9, true))
}

func TestThreadLimitExpiresDespiteOverload(t *testing.T) {
	var limit threadLimit
	startTime := time.Unix(1, 0)
	testutil.RequireEqual(t, true, limit.addSample(startTime, 0.1, true))
	testutil.RequireEqual(t, true, limit.addSample(startTime.Add(singleThreadDuration-1), 0.1, true))
	testutil.RequireEqual(t, false, limit.addSample(startTime.Add(singleThreadDuration), 0.1, true))
}
