package replication

import (
	"context"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// SyncWithReadyDevices is SyncProject that returns the neighbors which were ready in a clean exchange that began during the call.
// If ctx ends first, it returns those so far.
func (e *Engine) SyncWithReadyDevices(ctx context.Context, id claim.ProjectID) (devices []claim.DeviceID, err error) {
	startTime := time.Now()
	if err := e.SyncProject(ctx, id); err != nil && ctx.Err() == nil {
		return nil, err
	}
	subscribed, err := e.getProject(id)
	if err != nil {
		return nil, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, channel := range subscribed.channels {
		if channel.wasRemoteReady && !channel.ownExchangeTime.Before(startTime) && subscribed.storeFailure == nil {
			devices = append(devices, channel.session.link.Remote())
		}
	}
	return devices, nil
}
