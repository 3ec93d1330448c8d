// Package runner replays a schedule on real peer processes and records the history.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/feature"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	// DefaultTimeout is the convergence time of promise P5.
	DefaultTimeout = 90 * time.Second
	setupTimeout   = 10 * time.Minute
)

// Options configure a run.
type Options struct {
	// Cluster configures the peers. The schedule supplies its Peers and ChunkSize.
	Cluster launcher.Options
	// Timeout limits the time without any response after the last step, and the wait for convergence.
	// 0 is DefaultTimeout, plus the longest time that the links need for a household's footage.
	Timeout time.Duration
	// ReadLimit is the number of children that a read of a directory lists. 0 lists all.
	ReadLimit int
	// IdleDuration adds a measurement of the idle peers after convergence.
	IdleDuration time.Duration
	// ProfileDirectory, if set, receives the peers' merged cpu.pprof and heap.pprof.
	ProfileDirectory string
	// ReadLinkTraffic, if set, is sampled together with the machine's counters.
	ReadLinkTraffic func() ([]history.LinkTraffic, error)
	// Shard is set if other runners drive the rest of the peers.
	Shard *Shard
	// AttachedPeers, if set, are the running peers of a new mesh. The runner starts none and applies no
	// fault; it records the outages that it observes.
	AttachedPeers []*client.Client
}

// Shard is one machine's part of a run. A runner cannot see whether the other machines have converged,
// so it observes its peers until the timeout or until IsStopRequested.
type Shard struct {
	Peers []int
	// WaitForStartTime is called after the setup and returns the agreed time of time_ms 0.
	WaitForStartTime func(context.Context) (time.Time, error)
	// PublishInvite receives the invite for the other machines, on the machine that founds the mesh. With households,
	// it receives one line for each of them.
	PublishInvite func(invite string) error
	// IsStopRequested is polled during the wait for convergence.
	IsStopRequested func() bool
}

type runner struct {
	options     Options
	schedule    *schedule.Schedule
	subscribers map[string]schedule.Subscribers
	logger      *slog.Logger
	history     *history.Writer
	cluster     *launcher.Cluster
	// drivers is indexed by peer, and is nil for the peers of other machines.
	drivers      []*peerDriver
	localDrivers []*peerDriver
	loadStart    history.Time

	features       *feature.Driver
	featureHistory featureHistory

	acknowledged      acknowledgedWrites
	hostCopies        hostCopies
	eventTypes        []apitype.EventType
	eventCount        atomic.Int64
	finishedStepCount atomic.Int64
	// observers tracks the goroutines that read events, confirm them and sample counters.
	observers sync.WaitGroup
}

// Run starts the peers of plan, replays its steps, waits for convergence, reads everything back and
// writes the history to output. It fails if it cannot do so; judging the history is left to the caller.
func Run(ctx context.Context, plan *schedule.Schedule, output io.Writer, options Options) (err error) {
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout+slices.Max(append(plan.ComputeFootageTimes(plan.Steps), 0)))
	options.Cluster.Logger = cmp.Or(options.Cluster.Logger, slog.New(slog.DiscardHandler))
	options.Cluster.ChunkSize = plan.ChunkSize
	header := history.Header{Header: plan.Header}
	for _, peer := range plan.Peers {
		if options.Shard == nil || slices.Contains(options.Shard.Peers, peer.Peer) {
			header.LocalPeers = append(header.LocalPeers, peer.Peer)
			spec := launcher.PeerSpec{Index: peer.Peer, Member: peer.Household, ClockOffset: schedule.ConvertMilliseconds(peer.ClockOffsetMS)}
			options.Cluster.Peers = append(options.Cluster.Peers, spec)
		}
	}
	cluster, err := startCluster(ctx, plan, options)
	if err != nil {
		return err
	}
	r := &runner{
		options: options, schedule: plan, subscribers: plan.ListSubscribers(), logger: options.Cluster.Logger,
		history: history.NewWriter(output, header), cluster: cluster, drivers: make([]*peerDriver, len(plan.Peers)),
	}
	if err := launcher.RaisePriority(); err != nil {
		r.logger.Debug("the runner keeps the CPU priority of the peers", "error", err)
	}
	r.eventTypes = r.selectEventTypes()
	r.createDrivers(ctx)
	defer func() {
		for _, driver := range r.localDrivers {
			driver.endSession()
		}
		err = errors.Join(err, cluster.Close(), r.history.Flush())
	}()
	return r.runPhases(ctx)
}

func (r *runner) runPhases(ctx context.Context) error {
	// faults is the state in which the steps so far leave the mesh.
	var faults schedule.FaultState
	if err := r.runSetup(ctx, &faults); err != nil {
		return fmt.Errorf("setup: %w", err)
	}
	if err := r.runLoad(ctx, &faults); err != nil {
		return err
	}
	if err := r.runIdle(ctx); err != nil {
		return err
	}
	r.sampleAllPeers(history.PhaseAudit)
	r.saveProfile(ctx, "heap.pprof", "heap?gc=1", 0)
	r.startPhase(history.PhaseAudit, time.Now())
	if err := r.auditFeatures(ctx, &faults); err != nil {
		return err
	}
	if err := r.runAudit(ctx); err != nil {
		return err
	}
	r.sampleAllPeers(history.PhaseDone)
	r.startPhase(history.PhaseDone, time.Now())
	return nil
}

func (r *runner) runLoad(ctx context.Context, faults *schedule.FaultState) error {
	observerContext, stopObservers := context.WithCancel(ctx)
	defer r.observers.Wait()
	defer stopObservers()
	err := launcher.RunParallel(ctx, r.localDrivers, func(_ context.Context, driver *peerDriver) error {
		if driver.getActiveSession() == nil {
			return nil
		}
		return r.observePeer(observerContext, driver)
	})
	if err != nil {
		return err
	}
	r.sampleAllPeers(history.PhaseLoad)
	start, err := r.chooseStartTime(ctx)
	if err != nil {
		return err
	}
	r.startPhase(history.PhaseLoad, start)
	r.loadStart = history.ConvertTime(start)
	r.observers.Go(func() { r.features.RunLoad(ctx, start) })
	r.observers.Go(func() { r.sampleContinuously(observerContext, start) })
	r.observers.Go(func() { r.sampleMachine(observerContext, start) })
	r.observers.Go(func() { r.saveCPUProfile(ctx, start) })

	err = r.replaySteps(observerContext, history.PhaseLoad, start, faults, func(ctx context.Context) error {
		r.logger.Info("waiting for convergence")
		ctx, cancel := context.WithTimeout(ctx, r.options.Timeout)
		defer cancel()
		if err := r.waitForConvergence(ctx, faults, history.PhaseLoad); err != nil {
			r.logger.Warn("no convergence", "error", err)
		} else if err := r.waitForHostCopies(ctx); err != nil {
			r.logger.Warn("the hosts lack copies", "error", err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.startPhase(history.PhaseSettled, time.Now())
	r.sampleAllPeers(history.PhaseSettled)
	return r.drainEvents(ctx)
}

func (r *runner) chooseStartTime(ctx context.Context) (time.Time, error) {
	if r.options.Shard == nil {
		// The delay is for building the queues and generating the first content.
		return time.Now().Add(250 * time.Millisecond), nil
	}
	start, err := r.options.Shard.WaitForStartTime(ctx)
	if err != nil {
		return start, fmt.Errorf("wait for the start time: %w", err)
	}
	if delay := time.Since(start); delay > 0 {
		return start, fmt.Errorf("setup ended %s after the start time %s", delay.Round(time.Millisecond), start.Format(time.RFC3339))
	}
	return start, nil
}

// runIdle first lets the links that the load needed expire, for as long as it then measures.
func (r *runner) runIdle(ctx context.Context) error {
	if r.options.IdleDuration == 0 {
		return nil
	}
	if err := timing.Sleep(ctx, r.options.IdleDuration); err != nil {
		return err
	}
	r.sampleAllPeers(history.PhaseIdle)
	r.startPhase(history.PhaseIdle, time.Now())
	return timing.Sleep(ctx, r.options.IdleDuration)
}

func (r *runner) startPhase(phase history.Phase, start time.Time) {
	r.logger.Info("starting phase", "phase", phase)
	usage, err := launcher.ReadProcessUsage(os.Getpid(), false)
	if err != nil {
		r.logger.Warn("cannot read the runner's CPU time", "error", err)
	}
	r.history.WriteRecord(history.Record{Milestone: &history.Milestone{Phase: phase, Time: history.ConvertTime(start), RunnerCPUSeconds: usage.CPUSeconds}})
}
