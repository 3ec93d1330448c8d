package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const (
	fillMedianSize = 20_000
	// fillStepCount steps fill the pool. It is full once a step's copies take longer than fillStepTimeout.
	fillStepCount   = 400
	fillStepTimeout = 45 * time.Second
	// movementDelay is how long the hosts get to move copies after a join and after a return.
	movementDelay = 15 * time.Second
)

func measurePoolFill(ctx context.Context, t *Trial) error {
	layout := newUnevenLayout(t.ScaleCount(16_000_000, 1_000_000))
	var capacityBytes int64
	for _, hostBytes := range layout.capacities {
		capacityBytes += hostBytes
	}
	lastIndex := len(layout.capacities) - 1
	m, err := t.startPool(ctx, poolLayout{layout.capacities[:lastIndex], layout.memberCount})
	if err != nil {
		return err
	}
	if err := m.putFiles(ctx, capacityBytes/poolCopyCount/2, fillMedianSize); err != nil {
		return err
	}
	movedBytes, err := m.measureMovement(ctx, func() error { return m.addHost(ctx, lastIndex%layout.memberCount, layout.capacities[lastIndex]) })
	if err != nil {
		return err
	}
	t.RecordValue(Metric{"T26", "Moved when a host joins and another is away for 15 s", "B", "0", ""}, float64(movedBytes))
	placedBytes, err := m.fillPool(ctx, t, capacityBytes/poolCopyCount)
	if err != nil {
		return err
	}
	t.RecordValue(Metric{"T24", "Fill with three copies of every file on different members", "%", "98%", ""}, 100*poolCopyCount*float64(placedBytes)/float64(capacityBytes))
	if err := m.recordPlacement(ctx, t, len(m.files)); err != nil {
		return err
	}
	status, err := m.writer.Client().GetPoolStatus(ctx)
	for _, host := range status.Hosts {
		if host.UsedBytes > host.CapacityBytes {
			return fmt.Errorf("%s uses %d bytes, and its capacity is %d", host.Name, host.UsedBytes, host.CapacityBytes)
		}
	}
	return err
}

// measureMovement returns the content bytes that the hosts receive while the first is away, join runs, and the first returns.
func (m *poolMesh) measureMovement(ctx context.Context, join func() error) (int64, error) {
	if err := cmp.Or(m.waitUntilHealthy(ctx, m.writer, time.Second), timing.Sleep(ctx, movementDelay/3)); err != nil {
		return 0, err
	}
	m.hosts[0].Kill()
	before, err := sumReceivedContentBytes(ctx, m.hosts[1:])
	if err := cmp.Or(err, join(), timing.Sleep(ctx, movementDelay), m.hosts[0].Start(ctx), timing.Sleep(ctx, movementDelay)); err != nil {
		return 0, err
	}
	after, err := sumReceivedContentBytes(ctx, m.hosts)
	return after - before, cmp.Or(err, m.verifyCopies(ctx, poolCopyCount+1))
}

// fillPool saves files until some lack a copy, and returns the size of the project before that. At most maxBytes can fit.
func (m *poolMesh) fillPool(ctx context.Context, t *Trial, maxBytes int64) (placedBytes int64, err error) {
	for {
		placedBytes = m.byteCount
		if err := m.putFiles(ctx, max(maxBytes/fillStepCount, (maxBytes-placedBytes)/4), fillMedianSize); err != nil {
			return 0, err
		}
		stepCtx, cancel := context.WithTimeout(ctx, fillStepTimeout)
		err := m.waitUntilHealthy(stepCtx, m.writer, time.Second/2)
		if cancel(); err != nil {
			t.options.Cluster.Logger.Info("the pool is full", "reason", err)
			return placedBytes, ctx.Err()
		}
	}
}
