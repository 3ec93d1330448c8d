package engine

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// The limits of a round bound the time that an edit waits behind it.
	minRoundOperations = 256
	maxRoundOperations = 4096
	roundDuration      = 160 * time.Millisecond
	maxRoundBytes      = 32 << 20
	// For editingDuration after an edit of a recorded file, rounds have half as many operations. That
	// slows an import, so it applies only while further edits are likely.
	editingDuration = time.Minute
)

// roundLimiter finds the number of operations that take about roundDuration.
type roundLimiter struct {
	limit        int
	lastEditTime time.Time
}

func (l *roundLimiter) getLimit(now time.Time) int {
	if now.Sub(l.lastEditTime) < editingDuration {
		return l.limit / 2
	}
	return l.limit
}

func (l *roundLimiter) recordRound(operationCount int, duration time.Duration) {
	if operationCount >= minRoundOperations/2 {
		l.limit = int(min(max(time.Duration(operationCount)*roundDuration/(duration+1), minRoundOperations), maxRoundOperations))
	}
}

// task is an operation of a round.
type task struct {
	plan.Operation
	// source is the open directory of the local entry, and destination that of the entry which results.
	source, destination *directory
	// localName is the name in destination.
	localName string
	err       error
	diskResult
}

// round plans some queued nodes, and executes their operations with shared claims and fsyncs.
type round struct {
	*Engine
	planner *plan.Planner
	// owners has the node whose operation uses each slot. No second operation of the round may use it.
	owners map[plan.Slot]*plan.Node
	// isMoving has the directories that get another parent in the synced or the remote tree, and isAnchored the ancestors of those parents there.
	isMoving, isAnchored map[*plan.Node]bool
	directories          map[*plan.Node]*directory
	// unsynced has the directories whose entries a record of the round describes.
	unsynced  nodeSet
	postponed []*plan.Node
	// abandoned has the failed installs whose staged leaves are to be removed.
	abandoned   []*task
	conversions conversions
	// isBatching makes new small files jobs, which readBatch and writeBatch collect.
	isBatching            bool
	readBatch, writeBatch jobBatch

	reads, records, diskTasks, publications []*task
	operationCount                          int
	byteCount                               int64
}

func (e *Engine) runRound() error {
	e.now = e.options.Now()
	r := &round{
		Engine: e, planner: e.newPlanner(), owners: map[plan.Slot]*plan.Node{}, isMoving: map[*plan.Node]bool{}, isAnchored: map[*plan.Node]bool{},
		directories: map[*plan.Node]*directory{}, unsynced: nodeSet{},
	}
	defer r.closeDirectories()
	r.planPriority(e.scheduler.selectPriority())
	for _, phase := range []func() error{r.readLeaves, r.applyRecords, r.publishChanges, r.changeDisk} {
		if err := e.getQueryError(); err != nil {
			return err
		}
		if err := phase(); err != nil {
			return err
		}
	}
	if err := r.finishChanges(); err != nil {
		return err
	}
	for _, node := range r.postponed {
		e.scheduler.enqueueNode(node)
	}
	e.limiter.recordRound(r.operationCount, e.options.Now().Sub(e.now))
	return nil
}

// finishChanges makes the changes of the disk durable. It saves their outcomes even if the engine is being stopped,
// which would otherwise leave them in doubt.
func (r *round) finishChanges() error {
	if err := cmp.Or(r.state.Err(), r.remote.mirror.Err(), r.store.err); err != nil {
		return err
	}
	if err := r.finishConversions(); err != nil {
		return err
	}
	if err := r.syncDirectories(); err != nil {
		return errors.Join(err, r.state.DoubtInstalls())
	}
	if len(r.diskTasks) == 0 {
		return nil
	}
	if err := r.commitRecords(); err != nil {
		return err
	}
	r.removeAbandonedLeaves()
	r.reportIncomingStaleSaves()
	return nil
}

func (r *round) planPriority(priority priority) {
	// The project may be ahead of its events. An edit or a move must be planned from where its entry is now.
	var nodes []*plan.Node
	r.isBatching = priority == priorityBulk && r.countBulkWork() > r.options.MaxQueuedCount/batchingDivisor
	for limit := r.limiter.getLimit(r.now); len(nodes) < limit; {
		node := r.scheduler.takeNode(priority)
		if node == nil {
			break
		}
		nodes = append(nodes, node)
		if parent := node.GetLocation().Parent; parent != nil && len(r.backlog.directories) > 0 && (priority == priorityUrgent || node.HasLocalChange()) {
			r.observeDeferred(parent)
		}
		if node.Synced != nil && node.Remote != nil && node.HasLocalChange() {
			r.observeRemote(node.Remote.Location)
		}
	}
	r.observeRemoteEvents()
	r.planner = r.newPlanner()
	for index, node := range nodes {
		if len(r.directories) >= r.options.WorkerCount+minRoundDirectories || r.byteCount >= maxRoundBytes {
			r.scheduler.returnNodes(priority, nodes[index:])
			break
		}
		r.planNode(node)
	}
	r.submitBatches()
	r.isBatching = false
}

// minRoundDirectories is added to the worker count to bound the open directories of a round.
const minRoundDirectories = 4

func (r *round) planNode(planned *plan.Node) {
	r.recognizeImage(planned)
	operation := r.guardRemovedMembers(r.guardBundle(r.guardRemoval(r.guardRenumbering(r.guardRules(r.guardMergedFile(r.planner.PlanNode(planned)))))))
	operation = r.guardAccess(operation)
	node := operation.Node
	if node != planned {
		r.scheduler.setWait(planned, &plan.Wait{Cause: plan.CauseIncomplete, Blocker: node})
	}
	if operation.Kind != plan.KindWait && operation.Kind != plan.KindRead && operation.Kind != plan.KindInstall {
		r.discardJob(node)
	}
	switch {
	case operation.Kind == plan.KindNone:
		r.scheduler.markIdle(node)
	case operation.Kind == plan.KindWait:
		if operation.Wait.Cause == plan.CauseNotice {
			r.releaseWork(node)
		}
		r.scheduler.setWait(node, &operation.Wait)
	case operation.Kind == plan.KindFetch:
		wait := &operation.Wait
		wait.Cause, wait.Reason = plan.CauseIncomplete, "waiting for its content"
		if err := r.options.Project.RequestContent(node.Remote.Version); err != nil {
			wait = r.classifyError(err, 0)
		}
		r.scheduler.setWait(node, wait)
	case r.awaitJob(operation):
	case !r.claimSlots(operation):
		r.postponed = append(r.postponed, planned)
	default:
		r.addTask(&task{Operation: operation})
	}
}

// awaitJob reports whether the operation waits for a job, which it starts if necessary.
func (r *round) awaitJob(operation plan.Operation) bool {
	node, key, activity := operation.Node, jobKey{}, "being read into the store"
	switch operation.Kind {
	case plan.KindRead:
		key.signature = node.Local.StatSignature
	case plan.KindInstall:
		key.parent, key.value, activity = node.GetLocation().Parent, node.Remote.Content, "being written to the disk"
	}
	running, isSmall := r.scheduler.openWork(node).job, key.getSize() <= r.options.MaxInlineSize
	isStarted := running != nil && running.key == key
	switch {
	case isStarted && running.isFinished:
		return false
	case isSmall && (!isBatchable(operation) || r.scheduler.isUrgent(node) || (!isStarted && !r.isBatching)):
		r.discardJob(node)
		return false
	case isStarted:
	case isSmall:
		r.addBatchedJob(node, key)
	case operation.Kind == plan.KindRead:
		r.startRead(operation)
	default:
		r.startWrite(node, key)
	}
	if isSmall {
		activity = "" // The files of an import are not reported one by one.
	}
	r.scheduler.setWait(node, &plan.Wait{Cause: plan.CauseBusy, Reason: activity})
	return true
}

// claimSlots reports whether operation is independent of the others in the round.
func (r *round) claimSlots(operation plan.Operation) bool {
	node := operation.Node
	slots := node.ListSlots()
	if operation.Other != nil {
		slots = append(slots[:len(slots):len(slots)], operation.Other.ListSlots()...)
	}
	for _, slot := range slots {
		if r.owners[slot] != nil {
			return false
		}
	}
	if node.IsDirectory && node.Synced != nil && node.Local != nil && !r.claimAncestors(node, operation) {
		return false
	}
	for _, slot := range slots {
		r.owners[slot] = node
	}
	return true
}

// claimAncestors keeps two moves of one round from closing a cycle in the synced or the remote tree.
func (r *round) claimAncestors(node *plan.Node, operation plan.Operation) bool {
	parent := node.Local.Parent
	if operation.Kind == plan.KindRename {
		parent = node.Remote.Parent
	}
	var ancestors []*plan.Node
	if parent != node.SyncedParent {
		for ancestor := parent; ancestor != nil; ancestor = ancestor.SyncedParent {
			ancestors = append(ancestors, ancestor)
		}
	}
	if operation.Kind == plan.KindPublishMove && node.Remote != nil && parent != node.Remote.Parent {
		for ancestor := parent; ancestor != nil && ancestor.Remote != nil; ancestor = ancestor.Remote.Parent {
			ancestors = append(ancestors, ancestor)
		}
	}
	if len(ancestors) == 0 {
		return true
	}
	if r.isAnchored[node] || slices.ContainsFunc(ancestors, func(ancestor *plan.Node) bool { return r.isMoving[ancestor] }) {
		return false
	}
	r.isMoving[node] = true
	for _, ancestor := range ancestors {
		r.isAnchored[ancestor] = true
	}
	return true
}

func (r *round) addTask(added *task) {
	node := added.Node
	r.scheduler.setWait(node, nil)
	if r.operationCount++; node.Local != nil && node.Local.Parent.IsOnDisk() {
		added.source, added.err = r.openCached(node.Local.Parent)
	}
	switch added.Kind {
	case plan.KindRead:
		r.reads, r.byteCount = append(r.reads, added), r.byteCount+node.Local.Size
	case plan.KindIdentify, plan.KindRecord, plan.KindForget, plan.KindRebind:
		r.records = append(r.records, added)
	case plan.KindPublishContent, plan.KindPublishEntry, plan.KindPublishMove, plan.KindPublishDelete:
		r.publications = append(r.publications, added)
	default:
		r.addDiskTask(added)
	}
	isEdit := added.Kind == plan.KindPublishContent || (added.Kind == plan.KindInstall && node.Local != nil)
	if isEdit && r.scheduler.lastPriority == priorityUrgent {
		r.limiter.lastEditTime = r.now
	}
}

func (r *round) openCached(node *plan.Node) (opened *directory, err error) {
	if opened = r.directories[node]; opened == nil {
		if opened, err = r.openDirectory(node); err == nil {
			r.directories[node] = opened
		}
	}
	return opened, err
}

func (r *round) closeDirectories() {
	for _, opened := range r.directories {
		opened.Close()
	}
	clear(r.directories)
}

// runInParallel calls run for each index below count. The workers mostly wait for fsyncs, which the disk then merges.
func (e *Engine) runInParallel(count int, run func(index int) error) (err error) {
	if e.options.WorkerCount == 1 || count == 1 {
		for index := range count {
			err = cmp.Or(err, run(index))
		}
		return err
	}
	var workers errgroup.Group
	var startedCount atomic.Int64
	for range min(count, e.options.WorkerCount) {
		workers.Go(func() (err error) {
			for {
				index := int(startedCount.Add(1)) - 1
				if index >= count {
					return err
				}
				err = cmp.Or(err, run(index))
			}
		})
	}
	return workers.Wait()
}

// reportFailure reports whether failed has an error, after which its node waits.
func (r *round) reportFailure(failed *task) bool {
	if failed.err == nil {
		return false
	}
	failed.Node.Failure = r.classifyError(failed.err, 0)
	r.scheduler.setWait(failed.Node, new(*failed.Node.Failure))
	r.scheduler.wakeDependents(failed.Node)
	return true
}

// readLeaves reads the small leaves with one writer, and plans their nodes again.
func (r *round) readLeaves() error {
	reads := r.reads
	if r.reads = nil; len(reads) == 0 {
		return nil
	}
	results := r.storeLeaves(len(reads), func(index int, writer leaf.Writer) (claim.Content, error) {
		read, local := reads[index], reads[index].Node.Local
		if read.err != nil {
			return claim.Content{}, read.err
		}
		options := leaf.ReadOptions{Expected: local.StatSignature, AllowsWriter: read.AllowsWriter}
		return r.options.Leaves.Read(r.ctx, read.source.getLocation(local.LocalName, local.Name, read.Node), options, writer)
	})
	for index, read := range reads {
		if read.err = results[index].err; r.reportFailure(read) {
			continue
		}
		r.finishRead(read.Node, results[index].content, results[index].pin)
		results[index].pin.release()
		for _, slot := range read.Node.ListSlots() {
			delete(r.owners, slot)
		}
		r.operationCount--
		r.planNode(read.Node)
	}
	for _, read := range r.reads {
		r.postponed = append(r.postponed, read.Node)
	}
	return nil
}

// markUnsynced makes the round flush the directories in which the local entry of node is and was.
// A recorded name that a power cut removed would look like a delete, and a forgotten one that it brought back like a new file.
func (r *round) markUnsynced(node *plan.Node) {
	if node.Local != nil && (node.Synced == nil || node.Synced.Doubt != state.DoubtNone || node.HasLocalChange()) {
		r.unsynced[node.Local.Parent] = struct{}{}
	}
	if node.Synced != nil && (node.Local == nil || node.Local.Parent != node.SyncedParent) {
		parent := node.SyncedParent
		for !parent.IsOnDisk() && parent.SyncedParent != nil {
			parent = parent.SyncedParent
		}
		r.unsynced[parent] = struct{}{}
	}
}

// syncDirectories precedes each commit of the state. It skips a directory that has moved, which the next listing finds.
func (r *round) syncDirectories() error {
	if len(r.unsynced) == 0 {
		return nil
	}
	if !r.isMarkerDurable {
		r.unsynced[r.trees.Root] = struct{}{} // In parallel with the others it takes no time.
	}
	for nodes := r.unsynced.listNodes(); len(nodes) > 0; {
		batch := nodes[:min(len(nodes), r.options.WorkerCount)]
		nodes = nodes[len(batch):]
		opened := make([]*directory, len(batch))
		for index, node := range batch {
			if opened[index] = r.directories[node]; opened[index] == nil {
				opened[index], _ = r.openDirectory(node)
			}
		}
		infos := make([]localfs.Info, len(batch))
		err := r.runInParallel(len(batch), func(index int) error {
			if opened[index] == nil {
				return nil
			}
			if r.directories[batch[index]] == nil {
				defer opened[index].Close()
			}
			if opened[index].info.Inode == 0 && !batch[index].IsRoot() {
				infos[index], _ = opened[index].Stat(".") // After an error the record keeps its mtime.
			}
			return opened[index].Sync()
		})
		if err != nil {
			return err
		}
		for index, node := range batch {
			r.recordDirectoryTime(node, infos[index].ModTime)
		}
	}
	clear(r.unsynced)
	r.isMarkerDurable = true
	return nil
}
