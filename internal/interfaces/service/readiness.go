package service

import (
	"context"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const (
	// transitionTimeout bounds the wait for a service to start or stop.
	transitionTimeout = 30 * time.Second
	pollInterval      = 100 * time.Millisecond
)

// IsPeerRunning reports whether the peer in directory answers on its API.
func IsPeerRunning(ctx context.Context, directory string) bool {
	api, err := client.Open(directory)
	if err != nil {
		return false
	}
	defer api.Close()
	ctx, cancel := context.WithTimeout(ctx, transitionTimeout)
	defer cancel()
	_, err = api.GetStatus(ctx)
	return err == nil
}

// WaitForPeer reports whether the peer in directory answers within transitionTimeout.
func WaitForPeer(ctx context.Context, directory string) bool {
	return pollUntil(ctx, func(ctx context.Context) bool { return IsPeerRunning(ctx, directory) })
}

// pollUntil reports whether condition holds within transitionTimeout.
func pollUntil(ctx context.Context, condition func(context.Context) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, transitionTimeout)
	defer cancel()
	return timing.PollUntil(ctx, pollInterval, pollInterval, func() bool { return condition(ctx) }) == nil
}
