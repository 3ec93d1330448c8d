package runner

import (
	"context"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// finalSampleLead is how long before a kill or pause the counters of the process are sampled.
const finalSampleLead = 100 * time.Millisecond

// runFault applies a fault at its time. observerContext limits the event stream of a restarted peer.
func (r *runner) runFault(ctx, observerContext context.Context, task *task) error {
	if task.Operation.KillsPeer() || task.Operation == schedule.Pause {
		if err := timing.SleepUntil(ctx, task.scheduledTime.Add(-finalSampleLead)); err != nil {
			return err
		}
		driver := r.drivers[task.Peer]
		driver.sampleUsage(task.scheduledTime, "", task.Operation.KillsPeer() || driver.isAtLastFault())
	}
	if err := timing.SleepUntil(ctx, task.scheduledTime); err != nil {
		return err
	}
	fault := task.Execution
	fault.Start = history.Now()
	if err := r.applyFault(observerContext, fault); err != nil {
		return err
	}
	fault.End = history.Now()
	r.history.WriteRecord(history.Record{Fault: &fault})
	r.featureHistory.addFault(&fault)
	if task.Operation.IsPeerFault() {
		r.drivers[task.Peer].finishFault()
	}
	return nil
}

func (r *runner) applyFault(ctx context.Context, fault history.Fault) error {
	driver := r.drivers[fault.Peer]
	if fault.Operation.KillsPeer() {
		driver.endSession()
		driver.Kill()
	}
	switch fault.Operation {
	case schedule.Partition:
		return r.cluster.Partition(fault.Groups...)
	case schedule.Heal:
		return r.cluster.Heal()
	case schedule.Pause, schedule.Resume:
		return driver.setPaused(fault.Operation == schedule.Pause)
	case schedule.WipeDisk:
		return driver.WipeDisk()
	case schedule.SnapshotDisk:
		return driver.SnapshotDisk()
	case schedule.RestoreDisk:
		return driver.RestoreDisk()
	case schedule.Restart:
		return r.restartPeer(ctx, driver, fault.Phase)
	}
	return nil
}

// restartPeer records a peer that does not start as a crash, so that the run still yields a history.
func (r *runner) restartPeer(ctx context.Context, driver *peerDriver, phase history.Phase) error {
	driver.endSession()
	err := driver.Start(ctx)
	if err == nil && phase == history.PhaseLoad {
		err = r.openEvents(ctx, driver)
	}
	if err == nil {
		driver.startSession()
	} else if ctx.Err() == nil {
		driver.recordCrash(err)
	}
	return context.Cause(ctx)
}
