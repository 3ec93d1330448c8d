package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	probeInterval = 20 * time.Millisecond
	// probeTimeout is below TCP's first retransmission, which could reach the next process.
	probeTimeout = 200 * time.Millisecond
)

func startCluster(ctx context.Context, plan *schedule.Schedule, options Options) (*launcher.Cluster, error) {
	switch {
	case len(plan.Features) > 0 && (options.Shard != nil && plan.Features[0] != schedule.FeatureMixed || options.AttachedPeers != nil):
		return nil, fmt.Errorf("the features %q need all peers on this machine", plan.Features)
	case options.AttachedPeers == nil:
		if slices.Contains(plan.Features, schedule.FeaturePurges) || slices.Contains(plan.Features, schedule.FeatureMixed) {
			options.Cluster.Settings = append(slices.Clip(options.Cluster.Settings), fmt.Sprintf("purge_delay = %q", history.PurgeDelay))
		}
		return launcher.Start(ctx, options.Cluster)
	case len(options.AttachedPeers) != len(plan.Peers):
		return nil, fmt.Errorf("%d peers are attached, and the schedule has %d", len(options.AttachedPeers), len(plan.Peers))
	case slices.ContainsFunc(plan.Steps, func(step schedule.Step) bool { return !step.Operation.IsRequest() }),
		slices.ContainsFunc(plan.Peers, func(peer schedule.Peer) bool { return peer.ClockOffsetMS != 0 }):
		return nil, errors.New("the schedule has faults or clock offsets, which cannot be applied to attached peers")
	}
	return launcher.Attach(ctx, options.AttachedPeers)
}

// observePeer records the events of a peer and, if it is attached, its outages, until ctx ends.
func (r *runner) observePeer(ctx context.Context, driver *peerDriver) error {
	if driver.HasProcess() {
		return r.openEvents(ctx, driver)
	}
	closeEvents, err := r.waitForProcess(ctx, driver)
	if err == nil {
		r.observers.Go(func() { r.recordOutages(ctx, driver, closeEvents) })
	}
	return err
}

// waitForProcess returns once an attached peer has opened an event stream. A power cut closes no
// connection, so the caller must end the stream.
func (r *runner) waitForProcess(ctx context.Context, driver *peerDriver) (closeEvents func(), err error) {
	ctx, closeEvents = context.WithCancel(ctx)
	return closeEvents, launcher.WaitUntil(ctx, func() error { return r.openEvents(ctx, driver) })
}

// recordOutages records each period in which an attached peer refuses connections as a kill and a
// restart. If it misses one, the checker reports the interrupted requests as unexplained.
func (r *runner) recordOutages(ctx context.Context, driver *peerDriver, closeEvents func()) {
	recordFault := func(operation schedule.Operation, start history.Time) {
		r.history.WriteRecord(history.Record{Fault: &history.Fault{
			Phase: history.PhaseLoad, StepIndex: -1, Step: schedule.Step{Operation: operation, Peer: driver.Index},
			Scheduled: start, Start: start, End: history.Now(),
		}})
	}
	for {
		lastAlive, err := waitForRefusal(ctx, driver.Client().Address())
		if closeEvents(); err != nil {
			return
		}
		driver.endSession()
		driver.Client().Close()
		recordFault(schedule.Kill, lastAlive)
		r.logger.Info("attached peer is down", "peer", driver.Index)
		restartStart := history.Now()
		if closeEvents, err = r.waitForProcess(ctx, driver); err != nil {
			driver.recordCrash(fmt.Errorf("%s did not return after an outage: %w", driver.Name, err))
			return
		}
		recordFault(schedule.Restart, restartStart)
		driver.startSession()
		driver.wakeRequests()
	}
}

// waitForRefusal dials address until that fails other than by a timeout, and returns a time at which
// the process was still alive.
func waitForRefusal(ctx context.Context, address string) (lastAlive history.Time, err error) {
	dialer := net.Dialer{Timeout: probeTimeout}
	for lastAlive = history.Now(); timing.Sleep(ctx, probeInterval) == nil; {
		start := history.Now()
		connection, err := dialer.DialContext(ctx, "tcp", address)
		if dialErr, ok := errors.AsType[net.Error](err); err != nil && (!ok || !dialErr.Timeout()) {
			break
		}
		if err == nil && probeServer(connection) == nil {
			lastAlive = start
		}
	}
	return lastAlive, context.Cause(ctx)
}

// probeServer waits for an HTTP response on connection, and closes it. The connection alone proves nothing,
// because the kernel keeps accepting for a killed process that has already closed other connections.
func probeServer(connection net.Conn) error {
	defer connection.Close()
	deadlineErr := connection.SetDeadline(time.Now().Add(probeTimeout))
	_, writeErr := io.WriteString(connection, "OPTIONS * HTTP/1.0\r\n\r\n")
	_, readErr := connection.Read(make([]byte, 1))
	return cmp.Or(deadlineErr, writeErr, readErr)
}
