package api

import (
	"context"
	"errors"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const (
	minPollInterval = 2 * time.Millisecond
	maxPollInterval = 50 * time.Millisecond
)

// pollUntil calls isDone at growing intervals until it returns true or ctx ends.
func pollUntil(ctx context.Context, isDone func() bool) error {
	return timing.PollUntil(ctx, minPollInterval, maxPollInterval, isDone)
}

// readWhenCaughtUp resolves the call's operand and calls read. It repeats both until deadline while they fail
// because the peer is catching up.
func readWhenCaughtUp[Result any](s *Server, call *call, deadline time.Time, read func(location) (Result, error)) (result Result, err error) {
	_ = pollUntil(call.ctx, func() bool { // If the client is gone, err still holds the last failure.
		var target location
		if target, err = s.resolvePath(call.ctx, call.operand); err == nil {
			result, err = read(target)
		}
		return !errors.Is(err, errcode.CatchingUp) || !time.Now().Before(deadline)
	})
	return result, err
}
