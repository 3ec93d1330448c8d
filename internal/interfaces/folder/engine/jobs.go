package engine

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// pin keeps a writer open while a node needs what it has stored.
type pin struct {
	writer         Writer
	referenceCount int
}

func newPin(writer Writer) *pin { return &pin{writer: writer, referenceCount: 1} }

// release accepts a nil pin.
func (p *pin) release() {
	if p == nil {
		return
	}
	if p.referenceCount--; p.referenceCount == 0 {
		p.writer.Close()
	}
}

// jobKey identifies what a job does. A read has a stat signature, and a write has a parent and a value.
type jobKey struct {
	signature localfs.StatSignature
	parent    *plan.Node
	value     claim.Content
}

func (k jobKey) getSize() int64 { return max(k.signature.Size, k.value.Root.Size) }

// job reads or stages one leaf while steps go on. It changes no tree and no visible file.
type job struct {
	node   *plan.Node
	key    jobKey
	cancel context.CancelFunc
	// temporaryName is where a write stages the leaf.
	temporaryName string
	isBatched     bool
	// isFinished is set once the engine has taken the job from the finished list, and may read the fields below.
	isFinished bool
	content    claim.Content
	// isVerified reports that a read has found the recorded bytes, and has not stored them.
	isVerified bool
	pin        *pin
	staged     localfs.StatSignature
	err        error
	elapsed    time.Duration
}

type jobTable struct {
	// isOwnedName has the temporary names that a listing must not clean up.
	isOwnedName map[string]bool
	// batchedCount is the number of batched jobs that the engine has not taken from finished.
	batchedCount int

	mutex    sync.Mutex
	finished []*job
}

func (t *jobTable) takeFinished() (finished []*job) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	finished, t.finished = t.finished, nil
	return finished
}

func (t *jobTable) addFinished(finished *job) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.finished = append(t.finished, finished)
}

// createJob replaces the job of node. The context ends when the job is discarded.
func (e *Engine) createJob(node *plan.Node, key jobKey) (*job, context.Context) {
	e.discardJob(node)
	ctx, cancel := context.WithCancel(e.ctx)
	created := &job{node: node, key: key, cancel: cancel}
	if key.parent != nil {
		created.temporaryName = localfs.NewTemporaryName()
		e.jobs.isOwnedName[created.temporaryName] = true
	}
	e.scheduler.openWork(node).job = created
	return created, ctx
}

// startJob calls transfer on another goroutine, with its own handle of parent.
func (e *Engine) startJob(node, parent *plan.Node, key jobKey, transfer func(context.Context, *job, *directory) error) {
	started, ctx := e.createJob(node, key)
	steps, rootInfo := listSteps(parent), e.root.info
	e.options.Jobs.Submit(key.getSize(), e.scheduler.isUrgent(node), func() {
		if startTime := e.options.Now(); ctx.Err() == nil {
			started.err = e.runInDirectory(rootInfo, steps, func(opened *directory) error { return transfer(ctx, started, opened) })
			started.elapsed = e.options.Now().Sub(startTime)
		}
		e.jobs.addFinished(started)
	})
}

// reopenRoot returns another handle of the root that expected describes. It is safe for concurrent use.
func (e *Engine) reopenRoot(expected localfs.Info) (root *directory, err error) {
	root = &directory{isRoot: true}
	if root.Directory, err = e.options.OpenRoot(); err != nil {
		return nil, err
	}
	if root.info, err = root.Stat("."); err != nil || root.info.FileID != expected.FileID || root.info.Device != expected.Device {
		return nil, errors.Join(err, localfs.ErrChanged, root.Directory.Close())
	}
	return root, nil
}

// runInDirectory is safe for concurrent use.
func (e *Engine) runInDirectory(rootInfo localfs.Info, steps []pathStep, run func(*directory) error) error {
	root, err := e.reopenRoot(rootInfo)
	if err != nil {
		return err
	}
	defer root.Directory.Close()
	opened, _, err := openSteps(root, steps)
	if err != nil {
		return err
	}
	defer opened.Close()
	return run(opened)
}

func (e *Engine) startRead(operation plan.Operation) {
	node := operation.Node
	local, known, isProbablyUnchanged := node.Local, describeNode(node), e.isProbablyUnchanged(node)
	e.startJob(node, local.Parent, jobKey{signature: local.StatSignature}, func(ctx context.Context, running *job, parent *directory) (err error) {
		at := parent.completeLocation(known, local.LocalName, local.Name)
		options := leaf.ReadOptions{Expected: local.StatSignature, AllowsWriter: operation.AllowsWriter}
		if isProbablyUnchanged {
			running.content, err = e.options.Leaves.Read(ctx, at, options, hashingWriter{e.options.Project})
			if running.isVerified = err == nil && running.content.Root == known.Known.Root; running.isVerified || err != nil {
				return err
			}
		}
		running.pin = newPin(e.options.Project.NewWriter())
		if running.content, err = e.options.Leaves.Read(ctx, at, options, running.pin.writer); err != nil {
			return err
		}
		return running.pin.writer.Flush(ctx)
	})
}

// isProbablyUnchanged reports whether a file seems to have had only a rename, a link or a chmod, and the store has its bytes.
// Storing those again would also read them back.
func (e *Engine) isProbablyUnchanged(node *plan.Node) bool {
	local, record := node.Local, node.Synced
	if record == nil || local.Content != nil || local.Kind != localfs.KindFile || local.Inode == 0 || local.Signature != 0 {
		return false
	}
	recorded := record.StatSignature
	return local.Size == recorded.Size && local.ModTime == recorded.ModTime && e.store.IsComplete(record.Content.Root)
}

// hashingWriter is a leaf.Writer that stores nothing.
type hashingWriter struct{ content Content }

func (w hashingWriter) WriteFile(ctx context.Context, source io.Reader) (tree.Root, error) {
	return w.content.ComputeRoot(contextReader{ctx, source})
}

type contextReader struct {
	ctx    context.Context
	source io.Reader
}

func (r contextReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.source.Read(buffer)
}

func (e *Engine) startWrite(node *plan.Node, key jobKey) {
	name, localName, known := node.GetLocation().Name, node.GetLocation().Name, describeNode(node)
	if node.Local != nil {
		localName = node.Local.LocalName
	}
	e.startJob(node, key.parent, key, func(ctx context.Context, running *job, parent *directory) (err error) {
		at := parent.completeLocation(known, localName, name)
		running.staged, err = e.options.Leaves.Stage(ctx, at, running.temporaryName, key.value, e.options.Project.OpenTree)
		return err
	})
}

func (e *Engine) collectJobs() {
	for _, finished := range e.jobs.takeFinished() {
		node := finished.node
		if finished.isBatched {
			e.jobs.batchedCount--
		}
		w := e.scheduler.works[node]
		switch finished.isFinished = true; {
		case w == nil || w.job != finished:
			e.releaseJob(finished)
			continue
		case finished.err != nil:
			e.discardJob(node)
			node.Failure = e.classifyError(finished.err, finished.elapsed)
		case finished.isVerified:
			local := *node.Local
			local.Content = &finished.content
			e.trees.SetLocal(node, &local)
			e.discardJob(node)
		case finished.pin != nil:
			e.finishRead(node, finished.content, finished.pin)
			e.discardJob(node)
		}
		e.scheduler.notifyChange(node)
	}
}

// finishRead gives node the value that its present stat signature had.
func (e *Engine) finishRead(node *plan.Node, content claim.Content, pinned *pin) {
	w, local := e.scheduler.openWork(node), *node.Local
	w.pin.release()
	pinned.referenceCount++
	w.pin, node.IsStored, node.StoredRoot, local.Content = pinned, true, content.Root, &content
	e.trees.SetLocal(node, &local)
	isReferenced := node.GetKnownContent().Root == content.Root || (node.Remote != nil && node.Remote.Content.Root == content.Root)
	if !isReferenced {
		return
	}
	if err := e.options.Project.OfferContent(content.Root); err != nil {
		node.Failure = e.classifyError(err, 0)
	}
}

// releaseWork drops what was read from, or is being transferred for, the local entry of node.
func (e *Engine) releaseWork(node *plan.Node) {
	if w := e.scheduler.works[node]; w != nil {
		w.pin.release()
		w.pin, node.IsStored = nil, false
		e.discardJob(node)
	}
}

// isSyncedPurged reports whether a purge hides the recorded version of node, or a prune has erased it.
func (e *Engine) isSyncedPurged(node *plan.Node) bool {
	isHidden, _ := e.options.Project.IsHidden(node.Synced.Version) // After an index error the bytes stay.
	return isHidden || e.isSyncedErased(node)
}

func (e *Engine) isSyncedErased(node *plan.Node) (isErased bool) {
	if node.Synced != nil {
		isErased, _ = e.options.Project.IsErased(node.Synced.Version) // After an index error the bytes stay.
	}
	return isErased
}

func (e *Engine) discardJob(node *plan.Node) {
	if w := e.scheduler.works[node]; w != nil && w.job != nil {
		if w.job.cancel(); w.job.isFinished {
			e.releaseJob(w.job)
		}
		w.job = nil
	}
}

func (e *Engine) releaseJob(finished *job) {
	finished.pin.release()
	delete(e.jobs.isOwnedName, finished.temporaryName)
	if finished.key.parent != nil && finished.err == nil && finished.temporaryName != "" {
		e.scanner.markDirectory(finished.key.parent, false) // The listing removes the staged leaf.
	}
}
