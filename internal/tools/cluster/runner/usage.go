package runner

import (
	"context"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

const (
	sampleInterval = 5 * time.Second
	sampleTimeout  = 10 * time.Second
)

// sampleContinuously samples each peer once in every sampleInterval, spread evenly over the interval.
func (r *runner) sampleContinuously(ctx context.Context, start time.Time) {
	spacing := sampleInterval / time.Duration(len(r.localDrivers))
	for index := 0; timing.SleepUntil(ctx, start.Add(time.Duration(index)*spacing)) == nil; index++ {
		driver := r.localDrivers[index%len(r.localDrivers)]
		r.observers.Go(func() { driver.sampleUsage(time.Now().Add(sampleInterval), "") })
	}
}

func (r *runner) sampleAllPeers(boundary history.Phase) {
	var samplers sync.WaitGroup
	for _, driver := range r.localDrivers {
		samplers.Go(func() { driver.sampleUsage(time.Now().Add(sampleTimeout), boundary) })
	}
	samplers.Wait()
}

// sampleUsage records the peer's counters, unless the peer is down or does not answer by deadline.
func (d *peerDriver) sampleUsage(deadline time.Time, boundary history.Phase) {
	session := d.getActiveSession()
	if session == nil || !d.HasProcess() {
		return
	}
	ctx, cancel := context.WithDeadline(session.Context, deadline)
	defer cancel()
	processID := d.ProcessID()
	status, err := d.Client().GetStatus(ctx)
	if err != nil {
		return
	}
	process, err := launcher.ReadProcessUsage(processID, boundary != "")
	if err != nil {
		return
	}
	d.history.WriteRecord(history.Record{Usage: &history.Usage{
		Peer: d.Index, Time: history.Now(), StartCount: session.startCount, Boundary: boundary,
		LinkCount: status.LinkCount, StoredBytes: status.StoredBytes, SentBytes: status.SentBytes, ReceivedBytes: status.ReceivedBytes,
		ReconcileBytes: status.ReconcileBytes,
		CPUSeconds:     process.CPUSeconds, MaxRSSBytes: process.MaxRSSBytes, PSSBytes: process.PSSBytes,
	}})
}
