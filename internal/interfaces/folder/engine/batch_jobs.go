package engine

import (
	"cmp"
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// The new small files of an import are read and staged in jobs too, so that their I/O and fsyncs overlap the
// rounds. The jobs of a batch share one goroutine, the open directories and the fsyncs.

// batchingDivisor relates Options.MaxQueuedCount to the number of pending nodes that make an import.
const batchingDivisor = 32

// batchedJob is a job with the inputs that it may use on another goroutine.
type batchedJob struct {
	*job
	ctx context.Context
	// parentIndex selects one of jobBatch.parents. at gets its Parent from there.
	parentIndex int
	at          leaf.Location
}

// jobBatch has either reads or writes.
type jobBatch struct {
	jobs          []batchedJob
	parents       [][]pathStep
	parentIndexes map[*plan.Node]int
	byteCount     int64
}

// countBulkWork returns the number of nodes that are queued, or that will be once their batch has ended.
func (e *Engine) countBulkWork() int { return e.scheduler.queuedCount + e.jobs.batchedCount }

// isBatchable reports whether operation transfers a new regular file. An edit stays in its round, and so the staged
// files of a batch never take space beside the versions that they replace.
func isBatchable(operation plan.Operation) bool {
	switch node := operation.Node; {
	case node.Synced != nil:
		return false
	case operation.Kind == plan.KindRead:
		return node.Local.Kind == localfs.KindFile
	default:
		return operation.Kind == plan.KindInstall && node.Local == nil && !node.Remote.Content.IsBundle()
	}
}

// addBatchedJob is startRead or startWrite for a small file.
func (r *round) addBatchedJob(node *plan.Node, key jobKey) {
	batch, location, at := &r.writeBatch, node.GetLocation(), describeNode(node)
	if at.Name = location.Name; key.parent == nil {
		batch, at.Name = &r.readBatch, node.Local.LocalName
	}
	if _, isKnown := batch.parentIndexes[location.Parent]; !isKnown {
		if batch.parentIndexes == nil {
			batch.parentIndexes = map[*plan.Node]int{}
		}
		batch.parentIndexes[location.Parent], batch.parents = len(batch.parents), append(batch.parents, listSteps(location.Parent))
	}
	at.Path = location.Name
	added, ctx := r.createJob(node, key)
	batch.jobs = append(batch.jobs, batchedJob{job: added, ctx: ctx, parentIndex: batch.parentIndexes[location.Parent], at: at})
	batch.byteCount += key.getSize()
	added.isBatched = true
	r.jobs.batchedCount++
	r.operationCount++
	workerCount := r.options.WorkerCount
	if len(batch.jobs) >= stagedFilesPerWorker*workerCount || len(batch.parents) >= workerCount || batch.byteCount >= maxRoundBytes {
		r.submitBatches()
	}
}

func (r *round) submitBatches() {
	r.submitBatch(r.readBatch, r.readBatchedLeaves)
	r.submitBatch(r.writeBatch, r.stageBatchedLeaves)
	r.readBatch, r.writeBatch = jobBatch{}, jobBatch{}
}

// submitBatch calls transfer on another goroutine, with the jobs that are not canceled and whose directories are open.
func (e *Engine) submitBatch(batch jobBatch, transfer func([]batchedJob)) {
	if len(batch.jobs) == 0 {
		return
	}
	rootInfo := e.root.info
	e.options.Jobs.SubmitBatch(func() {
		root, rootErr := e.reopenRoot(rootInfo)
		parents, errs := make([]*directory, len(batch.parents)), make([]error, len(batch.parents))
		for index, steps := range batch.parents {
			if errs[index] = rootErr; rootErr == nil {
				parents[index], _, errs[index] = openSteps(root, steps)
			}
		}
		var runnable []batchedJob
		for _, next := range batch.jobs {
			if next.err = cmp.Or(next.ctx.Err(), errs[next.parentIndex]); next.err == nil {
				next.at = parents[next.parentIndex].completeLocation(next.at, next.at.Name, next.at.Path)
				runnable = append(runnable, next)
			}
		}
		transfer(runnable)
		for _, opened := range slices.DeleteFunc(parents, func(opened *directory) bool { return opened == nil }) {
			opened.Close()
		}
		if rootErr == nil {
			root.Directory.Close()
		}
		for _, next := range batch.jobs {
			e.jobs.addFinished(next.job)
		}
	})
}

func (e *Engine) readBatchedLeaves(jobs []batchedJob) {
	results := e.storeLeaves(len(jobs), func(index int, writer leaf.Writer) (claim.Content, error) {
		next := jobs[index]
		return e.options.Leaves.Read(next.ctx, next.at, leaf.ReadOptions{Expected: next.key.signature}, writer)
	})
	for index, result := range results {
		jobs[index].content, jobs[index].pin, jobs[index].err = result.content, result.pin, result.err
	}
}

func (e *Engine) stageBatchedLeaves(jobs []batchedJob) {
	e.runStagingBatches(len(jobs), func(index int, waitForBatch func()) {
		next := jobs[index]
		next.at.WaitForBatch = waitForBatch
		next.staged, next.err = e.options.Leaves.Stage(next.ctx, next.at, next.temporaryName, next.key.value, e.options.Project.OpenTree)
	})
}

// storedLeaf has a pin unless it has an error.
type storedLeaf struct {
	content claim.Content
	pin     *pin
	err     error
}

// storeLeaves calls read for each index below count with one writer, and makes the results durable. It is safe for concurrent use.
func (e *Engine) storeLeaves(count int, read func(index int, writer leaf.Writer) (claim.Content, error)) []storedLeaf {
	results, shared := make([]storedLeaf, count), e.options.Project.NewWriter()
	defer shared.Close()
	_ = e.runInParallel(count, func(index int) error {
		results[index].content, results[index].err = read(index, shared)
		return nil
	})
	flushErr := shared.Flush(e.ctx)
	// Each node gets its own pin, so that one which waits does not prevent the erasure of the others' content.
	for index := range results {
		result := &results[index]
		if result.err = cmp.Or(result.err, flushErr); result.err == nil {
			result.pin = newPin(e.options.Project.NewWriter())
			result.pin.writer.PinTree(result.content.Root)
		}
	}
	return results
}

// stagedFilesPerWorker bounds the files that are open while they wait for the fsyncs of their batch.
const stagedFilesPerWorker = 4

// runStagingBatches calls stage for each index below count. It is safe for concurrent use.
func (e *Engine) runStagingBatches(count int, stage func(index int, waitForBatch func())) {
	if e.options.WorkerCount == 1 || count == 1 {
		for index := range count {
			stage(index, nil)
		}
		return
	}
	batchSize := stagedFilesPerWorker * e.options.WorkerCount
	for first := 0; first < count; first += batchSize {
		localfs.RunBatch(min(batchSize, count-first), e.options.WorkerCount, func(index int, waitForBatch func()) { stage(first+index, waitForBatch) })
	}
}
