// Package timing has cancelable sleeps, polling and deadline arithmetic.
package timing

import (
	"context"
	"time"
)

// Sleep returns nil after duration, or the cause of ctx when that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// SleepUntil returns nil at deadline, or the cause of ctx when that ends first.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	return Sleep(ctx, time.Until(deadline))
}

// PollUntil calls isDone until it returns true, at intervals that double from minInterval to
// maxInterval. It returns the cause of ctx when that ends first. isDone is called at least once.
func PollUntil(ctx context.Context, minInterval, maxInterval time.Duration, isDone func() bool) error {
	for interval := minInterval; !isDone(); interval = min(2*interval, maxInterval) {
		if err := Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return nil
}

// SelectEarliest returns the earlier of two deadlines, where the zero time means never.
func SelectEarliest(a, b time.Time) time.Time {
	if a.IsZero() || (!b.IsZero() && b.Before(a)) {
		return b
	}
	return a
}
