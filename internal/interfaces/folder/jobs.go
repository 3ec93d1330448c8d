package folder

import (
	"math/bits"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/storage/disk"
)

const (
	// maxMediumSize separates the jobs of project files and photos from those of footage.
	maxMediumSize        = 64 << 20
	maxMediumWorkerCount = 8
	largeWorkerCount     = 2
	// batchWorkerCount lets one batch write while another waits for its fsyncs.
	batchWorkerCount = 2
)

// jobPool implements engine.JobRunner. Footage has its own workers, so it never delays a smaller file.
type jobPool struct {
	notify func()
	// isRotational makes all bulk jobs share one worker, because two sequential readers turn into seeks.
	isRotational bool
	workers      sync.WaitGroup

	mutex                              sync.Mutex
	medium, large, sequential, batches jobQueue
}

type jobQueue struct {
	idleWorkerCount int
	pending         workqueue.PriorityList[func()]
}

func newJobPool(workerCount int, isRotational bool, notify func()) *jobPool {
	pool := &jobPool{notify: notify, isRotational: isRotational, sequential: jobQueue{idleWorkerCount: 1}, batches: jobQueue{idleWorkerCount: batchWorkerCount}}
	pool.medium.idleWorkerCount, pool.large.idleWorkerCount = min(max(workerCount/2, 1), maxMediumWorkerCount), largeWorkerCount
	return pool
}

// Submit orders jobs by urgency, and then by the magnitude of their size.
func (p *jobPool) Submit(size int64, isUrgent bool, run func()) {
	queue, priority := &p.medium, getSizeClass(size)
	if size > maxMediumSize {
		queue = &p.large
	}
	if !isUrgent {
		priority += 64
	}
	if !isUrgent && p.isRotational {
		queue = &p.sequential
	}
	p.pushJob(queue, priority, run)
}

// SubmitBatch runs batches in order.
func (p *jobPool) SubmitBatch(run func()) { p.pushJob(&p.batches, 0, run) }

func (p *jobPool) pushJob(queue *jobQueue, priority int, run func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if queue.pending.Push(priority, run); queue.idleWorkerCount > 0 {
		queue.idleWorkerCount--
		p.workers.Go(func() { p.runWorker(queue) })
	}
}

func (p *jobPool) runWorker(queue *jobQueue) {
	for run := p.takeJob(queue); run != nil; run = p.takeJob(queue) {
		run()
		p.notify()
	}
}

// takeJob ends the calling worker if it returns nil.
func (p *jobPool) takeJob(queue *jobQueue) func() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	run, isPresent := queue.pending.Pop()
	if !isPresent {
		queue.idleWorkerCount++
	}
	return run
}

// wait returns once all jobs have run. Cancelled ones return at once.
func (p *jobPool) wait() { p.workers.Wait() }

func getSizeClass(size int64) int { return bits.Len64(uint64(size)) }

func (f *Folder) isOnRotationalDisk() bool {
	root, err := f.manager.options.OpenRoot(f.LocalPath)
	if err != nil {
		return false // The engine reports it.
	}
	defer root.Close()
	info, err := root.Stat(".")
	return err == nil && disk.IsRotational(info.Device)
}
