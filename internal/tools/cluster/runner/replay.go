package runner

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// task is a step of this machine that has not run yet.
type task struct {
	history.Execution
	scheduledTime time.Time
	payload       *payload
}

// queueKey identifies steps that run in order: the requests of one peer and project, the faults of one
// peer, or the changes of the partition. In households, each read has a queue of its own, because it may wait for a slow link.
type queueKey struct {
	peer    int
	project string
	isFault bool
	read    *task
}

func (r *runner) getQueueKey(step *task) queueKey {
	switch {
	case step.Operation == schedule.Read && r.schedule.HasHouseholds():
		return queueKey{read: step}
	case step.Operation.IsNetworkFault():
		return queueKey{peer: -1, isFault: true}
	case step.Operation.IsPeerFault():
		return queueKey{peer: step.Peer, isFault: true}
	}
	return queueKey{peer: step.Peer, project: step.Project}
}

// replaySteps runs the steps of phase open-loop, with time_ms 0 at start, and applies them to faults.
// It calls waitForConvergence, concurrently with any remaining reads and kills, once the last write,
// heal or restart has ended.
func (r *runner) replaySteps(ctx context.Context, phase history.Phase, start time.Time, faults *schedule.FaultState, waitForConvergence func(context.Context) error) error {
	tasks, lastChange, end := r.createTasks(phase, start, faults)
	queues := map[queueKey][]*task{}
	var pendingChanges sync.WaitGroup
	for _, task := range tasks {
		key := r.getQueueKey(task)
		queues[key] = append(queues[key], task)
		if task.Operation.ResetsConvergence() {
			pendingChanges.Add(1)
		}
	}

	replayContext, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	requestContext, cancelRequests := context.WithCancel(replayContext)
	defer cancelRequests()
	if phase == history.PhaseLoad {
		r.observers.Go(func() {
			r.waitForStall(requestContext, end)
			cancelRequests()
		})
	}

	var group errgroup.Group
	group.Go(func() error { return preparePayloads(replayContext, tasks, start) })
	for _, queue := range queues {
		group.Go(func() error {
			for _, task := range queue {
				if task.Operation.IsRequest() {
					r.runRequest(requestContext, task)
				} else if err := r.runFault(replayContext, ctx, task); err != nil {
					abort(fmt.Errorf("apply %s at time_ms %v: %w", task.Operation, task.TimeMS, err))
				}
				r.finishedStepCount.Add(1)
				if task.Operation.ResetsConvergence() {
					pendingChanges.Done()
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		pendingChanges.Wait()
		if err := timing.SleepUntil(replayContext, lastChange); err != nil {
			return err
		}
		return waitForConvergence(replayContext)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return timing.SleepUntil(replayContext, end)
}

// waitForStall returns when ctx ends, or when no step has finished in a whole timeout after end.
func (r *runner) waitForStall(ctx context.Context, end time.Time) {
	previousCount := int64(-1)
	for deadline := end; timing.SleepUntil(ctx, deadline) == nil; deadline = deadline.Add(r.options.Timeout) {
		count := r.finishedStepCount.Load()
		if count == previousCount {
			return
		}
		previousCount = count
	}
}

// createTasks also returns the scheduled times of the last write, heal or restart on any machine, and of the phase's end.
func (r *runner) createTasks(phase history.Phase, start time.Time, faults *schedule.FaultState) (tasks []*task, lastChange, end time.Time) {
	lastChange, end = start, start
	if phase == history.PhaseLoad {
		end = start.Add(schedule.ConvertMilliseconds(r.schedule.DurationMS))
	}
	for index, step := range r.schedule.Steps {
		if step.IsSetup() != (phase == history.PhaseSetup) {
			continue
		}
		faults.ApplyStep(step)
		scheduledTime := start.Add(schedule.ConvertMilliseconds(max(0, step.TimeMS)))
		if step.Operation.ResetsConvergence() {
			lastChange = scheduledTime
		}
		if scheduledTime.After(end) {
			end = scheduledTime
		}
		if !step.Operation.IsNetworkFault() && r.drivers[step.Peer] == nil {
			continue
		}
		created := &task{
			Execution:     history.Execution{Phase: phase, StepIndex: index, Step: step, Scheduled: history.ConvertTime(scheduledTime)},
			scheduledTime: scheduledTime,
		}
		if step.Operation.HasContent() {
			created.payload = &payload{content: step.Content}
		}
		tasks = append(tasks, created)
	}
	return tasks, lastChange, end
}
