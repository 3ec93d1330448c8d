package runner

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

const (
	sampleInterval = 5 * time.Second
	sampleTimeout  = 10 * time.Second

	machineSampleInterval = 2 * time.Second
)

// sampleContinuously samples each peer once in every sampleInterval, spread evenly over the interval.
func (r *runner) sampleContinuously(ctx context.Context, start time.Time) {
	spacing := sampleInterval / time.Duration(len(r.localDrivers))
	for index := 0; timing.SleepUntil(ctx, start.Add(time.Duration(index)*spacing)) == nil; index++ {
		driver := r.localDrivers[index%len(r.localDrivers)]
		r.observers.Go(func() { driver.sampleUsage(time.Now().Add(sampleInterval), "", false) })
	}
}

// sampleMachine records the counters of the machine and of its households' links once in every machineSampleInterval.
func (r *runner) sampleMachine(ctx context.Context, start time.Time) {
	for next := start; r.options.ReadLinkTraffic != nil && timing.SleepUntil(ctx, next) == nil; next = next.Add(machineSampleInterval) {
		usage, usageErr := launcher.ReadMachineUsage()
		links, linkErr := r.options.ReadLinkTraffic()
		if err := cmp.Or(usageErr, linkErr); err != nil {
			r.logger.Warn("cannot read the machine's counters", "error", err)
			return
		}
		r.history.WriteRecord(history.Record{Machine: &history.Machine{Time: history.Now(), MachineUsage: usage, Links: links}})
	}
}

func (r *runner) sampleAllPeers(boundary history.Phase) {
	var samplers sync.WaitGroup
	for _, driver := range r.localDrivers {
		samplers.Go(func() { driver.sampleUsage(time.Now().Add(sampleTimeout), boundary, true) })
	}
	samplers.Wait()
}

// sampleUsage records the peer's counters, unless the peer is down or does not answer by deadline. A status
// request makes the pool count the copies of all projects, so without needsStatus the byte counts are the previous ones.
func (d *peerDriver) sampleUsage(deadline time.Time, boundary history.Phase, needsStatus bool) {
	session := d.getActiveSession()
	if session == nil || !d.HasProcess() {
		return
	}
	ctx, cancel := context.WithDeadline(session.Context, deadline)
	defer cancel()
	processID := d.ProcessID()
	if needsStatus {
		status, err := d.Client().GetStatus(ctx)
		if err != nil {
			return
		}
		session.lastStatus.Store(&status)
	}
	status := cmp.Or(session.lastStatus.Load(), &apitype.Status{})
	peers, err := d.Client().ListPeers(ctx)
	if err != nil {
		return
	}
	process, err := launcher.ReadProcessUsage(processID, boundary != "")
	if err != nil {
		return
	}
	d.history.WriteRecord(history.Record{Usage: &history.Usage{
		Peer: d.Index, Time: history.Now(), StartCount: session.startCount, Boundary: boundary,
		LinkCount: len(peers.Links), StoredBytes: status.StoredBytes, SentBytes: status.SentBytes, ReceivedBytes: status.ReceivedBytes,
		ReconcileBytes: status.ReconcileBytes, SentContentBytes: status.SentContentBytes, ReceivedContentBytes: status.ReceivedContentBytes,
		CPUSeconds: process.CPUSeconds, MaxRSSBytes: process.MaxRSSBytes, PSSBytes: process.PSSBytes,
	}})
}
