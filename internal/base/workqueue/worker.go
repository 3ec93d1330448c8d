package workqueue

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const workerRetryDelay = 5 * time.Second

// Worker runs a task in the background on request, one run at a time, and repeats a failed run.
// Requests during a run cause one more. An idle worker has no goroutine.
type Worker struct {
	task      func(context.Context) error
	logger    *slog.Logger
	ctx       context.Context
	cancel    context.CancelFunc
	goroutine sync.WaitGroup

	mutex                             sync.Mutex
	isEnabled, isRunning, isRequested bool
}

// NewWorker returns a worker that runs nothing before Start.
func NewWorker(logger *slog.Logger, task func(context.Context) error) *Worker {
	ctx, cancel := context.WithCancel(context.Background())
	return &Worker{task: task, logger: logger, ctx: ctx, cancel: cancel}
}

// Context is canceled by Stop.
func (w *Worker) Context() context.Context { return w.ctx }

// Start enables the worker, and serves any earlier request.
func (w *Worker) Start() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isEnabled = true
	w.startRunLocked()
}

// Stop cancels the current run and waits for it. The worker cannot be started again.
func (w *Worker) Stop() {
	w.mutex.Lock()
	w.isEnabled = false
	w.mutex.Unlock()
	w.cancel()
	w.goroutine.Wait()
}

// IsBusy reports whether a run is requested or under way.
func (w *Worker) IsBusy() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isRequested || w.isRunning
}

// RequestRun makes the task run once more. It does not block.
func (w *Worker) RequestRun() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isRequested = true
	w.startRunLocked()
}

func (w *Worker) startRunLocked() {
	if w.isEnabled && w.isRequested && !w.isRunning {
		w.isRunning = true
		w.goroutine.Go(w.runTask)
	}
}

func (w *Worker) takeRequest() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isRunning, w.isRequested = w.isRequested && w.isEnabled, false
	return w.isRunning
}

func (w *Worker) runTask() {
	for w.takeRequest() {
		if err := w.task(w.ctx); err != nil && w.ctx.Err() == nil {
			w.logger.Error("background task failed", "error", err, "retry_delay", workerRetryDelay)
			if timing.Sleep(w.ctx, workerRetryDelay) == nil {
				w.RequestRun()
			}
		}
	}
}
