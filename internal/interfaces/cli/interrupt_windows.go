package cli

import (
	"context"
	"time"
)

// signalGracePeriod is the time in which the console starts the thread that handles Ctrl-C in each of its processes.
const signalGracePeriod = 250 * time.Millisecond

// waitForPendingSignals only waits, because a process cannot signal itself alone on Windows.
func waitForPendingSignals(ctx context.Context) error {
	time.Sleep(signalGracePeriod)
	return context.Cause(ctx)
}
