package batching

import (
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
)

const (
	// itemsPerFixedCost is the number of items that take as long as the fixed part of a batch.
	itemsPerFixedCost = 8
	// processorWaitDivisor converts a wait for a processor to a cost. A wait of a few time slices then doubles it.
	processorWaitDivisor = 16
	// minProbedRate is the arrival rate, for each second, below which no interval would form batches.
	minProbedRate = 6
)

// QueueOptions configures a Queue.
type QueueOptions struct {
	Policy Policy
	// HiddenCost is the fixed cost of a batch that other goroutines pay, which the queue cannot measure.
	HiddenCost time.Duration
	// FullSize is the sum of Arrival.Size at which a batch is due at once.
	FullSize int
	Group    *workqueue.Group
	Probe    *ProcessorProbe
}

// Arrival describes the items of one call of Queue.Add.
type Arrival struct {
	Size int
	// MinDelay is the least time that the items wait, if the queue is empty and they do not fill it.
	MinDelay time.Duration
	// IsLast makes the batch due at once, because nothing more is expected.
	IsLast bool
}

// Queue passes items to a function in batches, one batch at a time and in the order of their arrival. It measures the
// processor time of a batch, and paces them accordingly. It is safe for concurrent use, and has no goroutine while it is empty.
type Queue[T any] struct {
	options QueueOptions
	process func([]T)

	mutex sync.Mutex
	items []T
	size  int
	// dueTime is when items are processed, unless a batch is running then.
	dueTime time.Time
	pacer   Pacer
	cost    Median
	// timer is nil unless items wait for dueTime.
	timer     *time.Timer
	isRunning bool
}

// NewQueue returns an empty queue. process owns its argument.
func NewQueue[T any](options QueueOptions, process func([]T)) *Queue[T] {
	return &Queue[T]{options: options, process: process, pacer: NewPacer(options.Policy), cost: NewMedian(options.HiddenCost / 2)}
}

// Add queues items without blocking. If it returns true, the caller must call Run, on this goroutine or another.
func (q *Queue[T]) Add(items []T, arrival Arrival) (mustRun bool) {
	if len(items) == 0 {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	if q.pacer.RecordArrival(now); q.pacer.rate >= minProbedRate {
		q.options.Probe.StartSample()
	}
	if len(q.items) == 0 {
		q.dueTime = now.Add(max(q.pacer.GetDueTime(q.getCostLocked()).Sub(now), arrival.MinDelay))
	}
	q.items, q.size = append(q.items, items...), q.size+arrival.Size
	if arrival.IsLast || q.size >= q.options.FullSize {
		q.dueTime = now
	}
	if q.isRunning {
		return false
	}
	if delay := q.dueTime.Sub(now); delay > 0 {
		q.startTimerLocked(delay)
		return false
	}
	if q.timer != nil && !q.timer.Stop() {
		return false // The timer is about to run the batch.
	}
	q.isRunning = true
	return true
}

func (q *Queue[T]) getCostLocked() time.Duration {
	return q.options.HiddenCost + q.cost.Value() + q.options.Probe.GetWait()/processorWaitDivisor
}

// IsPausing reports whether the queue is between two paced batches, so that a new item would wait.
func (q *Queue[T]) IsPausing() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.pacer.GetDueTime(q.getCostLocked()).After(time.Now())
}

func (q *Queue[T]) startTimerLocked(delay time.Duration) {
	if q.timer == nil {
		q.timer = q.options.Group.RunAfter(delay, q.Run)
	}
}

// Run processes one batch, and leaves any further one to another goroutine.
func (q *Queue[T]) Run() {
	startTime := time.Now()
	q.mutex.Lock()
	batch := q.items
	q.items, q.size, q.timer, q.isRunning = nil, 0, nil, true
	q.pacer.RecordStart(startTime)
	q.mutex.Unlock()

	itemCount := len(batch)
	q.process(batch)

	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.cost.Record(time.Since(startTime) * itemsPerFixedCost / time.Duration(itemsPerFixedCost+itemCount))
	if q.isRunning = false; len(q.items) > 0 {
		q.startTimerLocked(time.Until(q.dueTime))
	}
}
