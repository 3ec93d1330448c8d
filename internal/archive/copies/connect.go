package copies

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const (
	// maxDialCount bounds the concurrent dials of a query, and dialInterval spreads their handshakes.
	maxDialCount = 1024
	dialInterval = time.Millisecond
	// dialTimeout is the time that sendQuery gives a silent device.
	dialTimeout = probeInterval + probeTimeout
)

// connectDevices probes devices at once and returns those that answer. A query that has to ask them all then
// waits for the silent ones once, instead of once in each round.
func (v *replicaQuery) connectDevices(ctx context.Context, devices []*holder) []*holder {
	var dials errgroup.Group
	dials.SetLimit(maxDialCount)
	for _, device := range devices {
		if device.isLinked || device.hasAnswered || timing.Sleep(ctx, dialInterval) != nil {
			continue
		}
		dials.Go(func() error {
			dialCtx, cancel := context.WithTimeoutCause(ctx, dialTimeout, fmt.Errorf("silent for %s", dialTimeout))
			defer cancel()
			if _, err := v.service.options.Transport.Call(dialCtx, device.id, serviceName, nil); err != nil && ctx.Err() != context.Canceled {
				device.hasFailed, device.shortfall = true, describeFailure(cmp.Or(context.Cause(dialCtx), err))
			}
			return nil
		})
	}
	_ = dials.Wait() // The dials record their errors in the devices.
	return slices.DeleteFunc(devices, func(device *holder) bool { return device.hasFailed })
}
