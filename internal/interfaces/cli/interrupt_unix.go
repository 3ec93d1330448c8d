//go:build unix

package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// signalGracePeriod covers a kernel that is still signaling the process group, and a thread that is preempted in the handler.
const signalGracePeriod = 10 * time.Millisecond

// waitForPendingSignals sends this process a harmless signal and waits for it, however loaded the machine is.
// The kernel and the Go runtime both deliver pending signals with lower numbers, such as SIGINT, first.
func waitForPendingSignals(ctx context.Context) error {
	time.Sleep(signalGracePeriod)
	barrier := make(chan os.Signal, 1)
	signal.Notify(barrier, syscall.SIGWINCH)
	defer signal.Stop(barrier)
	if err := syscall.Kill(os.Getpid(), syscall.SIGWINCH); err != nil {
		return err
	}
	select {
	case <-barrier:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
