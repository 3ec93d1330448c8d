package transport

import (
	"context"
	"time"
)

// waitForSignal returns nil once signal is ready, or the cause of ctx when that ends first.
func waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// waitForSignalOrDelay returns nil once signal is ready or delay has passed.
func waitForSignalOrDelay(ctx context.Context, signal <-chan struct{}, delay time.Duration) error {
	if delay > 0 {
		select {
		case <-signal:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}
