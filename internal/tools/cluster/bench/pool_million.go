package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

func measureMillionFilePool(ctx context.Context, t *Trial) error {
	m, err := t.startPool(ctx, poolLayout{slices.Repeat([]int64{ampleCapacityBytes}, 10), 10})
	if err != nil {
		return err
	}
	fileCount, generate, start := t.ScaleCount(1_000_000, 100), newFrameGenerator(), time.Now()
	if err := putGeneratedTree(ctx, m.writer, projectName, fileCount, generate); err != nil {
		return err
	}
	t.StartProfiles(ctx, m.writer, m.hosts[0])
	if err := m.waitUntilHealthy(ctx, m.writer, time.Duration(t.ScaleCount(10, 1))*time.Second); err != nil {
		return err
	}
	t.RecordValue(Metric{"T27", "A million files: from the put until all have three copies", "s", "", ""}, time.Since(start).Seconds())
	if err := cmp.Or(m.writer.Stop(), m.recordIdleHosts(ctx, t)); err != nil {
		return err
	}
	start = time.Now()
	health, err := m.reader.Client().GetHealth(ctx, apitype.HealthRequest{})
	if err != nil || health.State != apitype.HealthHealthy || health.Projects[0].VersionCount != int64(fileCount) {
		return cmp.Or(err, fmt.Errorf("the health is %+v, expected %d healthy versions", health, fileCount))
	}
	t.RecordValue(Metric{"T27", "A million files: health", "s", "2 s", ""}, time.Since(start).Seconds())
	return m.verifyFrames(ctx, m.reader, projectName, fileCount, generate)
}

// recordIdleHosts first waits for as long as it measures, so that the compactions of the index end.
func (m *poolMesh) recordIdleHosts(ctx context.Context, t *Trial) error {
	duration := time.Duration(t.ScaleCount(60, 1)) * time.Second
	if err := timing.Sleep(ctx, duration); err != nil {
		return err
	}
	idle, err := t.measureCost(listProcessIDs(m.hosts), func() (time.Duration, error) { return 0, timing.Sleep(ctx, duration) })
	var idleBytes, peakBytes int64
	for _, host := range m.hosts {
		usage, usageErr := launcher.ReadProcessUsage(host.ProcessID(), true)
		idleBytes, peakBytes, err = max(idleBytes, usage.PSSBytes), max(peakBytes, usage.MaxRSSBytes), cmp.Or(err, usageErr)
	}
	t.RecordValue(Metric{"T27", "A million files: mean idle host, share of a core", "%", "0.2 %", ""}, 100*idle.cpuSeconds/idle.seconds/float64(len(m.hosts)))
	t.RecordValue(Metric{"T27", "A million files: largest idle host, PSS", "MiB", "512 MiB", ""}, float64(idleBytes)/mebibyte)
	t.RecordValue(Metric{"T27", "A million files: peak RSS of a host", "MiB", "", ""}, float64(peakBytes)/mebibyte)
	return err
}
