package fetch

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/delta"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// A plan of an edit may wait for an fsync, so those have more workers.
	maxUrgentPlannerCount, maxBacklogPlannerCount = 128, 8
	// maxBatchLength bounds the one-chunk files that share a plan, a request, a write and an index commit.
	maxBatchLength = 256
	// maxActiveSubtreeCount is the number of segments of one node that are downloaded at once. Each level
	// above downloads one child fewer, down to one, so a tree of any depth has at most six active segments.
	maxActiveSubtreeCount = 3
)

// planQueue holds downloads that wait for a plan. An entry counts only while download.planQueue points to the queue.
type planQueue struct {
	downloads   []*download
	workerCount int
}

// plan is what the store lacks of a tree. It reads and writes no shared state.
type plan struct {
	job
	download                *download
	usesLevels, wasDiskFull bool
	write                   store.WriteRequest

	err        error
	isComplete bool
	// hasRootBlob is set if the root blob is stored. storedParts lists the parts that are.
	hasRootBlob bool
	storedParts []int
	units       []*unit
	subtrees    []tree.Root
}

func (d *download) requestPlanLocked() {
	if d.needsPlan = true; !d.isPlanning && !d.isFinished {
		d.isPlanning = true
		d.downloader.queuePlanLocked(d)
	}
}

func (q *Downloader) queuePlanLocked(d *download) {
	queue, maxWorkerCount := &q.backlogPlans, maxBacklogPlannerCount
	if d.getPriority().isUrgent() {
		queue, maxWorkerCount = &q.urgentPlans, maxUrgentPlannerCount
	}
	d.planQueue, queue.downloads = queue, append(queue.downloads, d)
	isBatched := d.isBatchable() && len(queue.downloads) <= queue.workerCount*maxBatchLength/2 && queue == &q.backlogPlans
	if queue.workerCount < maxWorkerCount && !isBatched {
		queue.workerCount++
		q.group.Go(func() {
			for q.runNextPlans(queue) {
			}
		})
	}
}

// isBatchable reports whether the tree is a small file of one chunk that is no live edit.
func (d *download) isBatchable() bool {
	return d.key.root.Depth == 0 && isSmall(d.key.root.Size) && d.priority != priorityEdit
}

// takePlansLocked returns the next plan, or those of the next batchable downloads of one project.
func (queue *planQueue) takePlansLocked() (plans []*plan) {
	for ; len(queue.downloads) > 0 && len(plans) < maxBatchLength; queue.downloads[0], queue.downloads = nil, queue.downloads[1:] {
		d := queue.downloads[0]
		if d.planQueue != queue || d.isFinished {
			continue
		}
		if len(plans) > 0 && (!d.isBatchable() || !plans[0].download.isBatchable() || d.key.project != plans[0].key.project) {
			break
		}
		taken := &plan{job: d.job, download: d, usesLevels: d.usesLevels || d.nodeReaders != nil, wasDiskFull: d.isDiskFull, write: d.newWriteRequest()}
		taken.priority = d.getPriority()
		plans, d.planQueue, d.needsPlan, d.inlineDelta = append(plans, taken), nil, false, nil
	}
	return plans
}

// runNextPlans returns false when the calling worker has to end.
func (q *Downloader) runNextPlans(queue *planQueue) bool {
	q.mutex.Lock()
	plans := queue.takePlansLocked()
	if len(plans) == 0 || q.group.Context().Err() != nil {
		queue.workerCount--
		q.unlock()
		return false
	}
	q.unlock()
	if len(plans) > 1 {
		q.planChunks(plans)
	} else {
		plans[0].err = q.planTree(plans[0])
	}
	for _, p := range plans {
		if p.wasDiskFull && p.err == nil && len(p.units) > 0 {
			p.err = q.blobs.checkSpace(p.write, int64(p.units[0].size))
		}
	}
	likelyHolder := q.pusher.SelectLikelyHolder(plans[0].key.project)
	q.mutex.Lock()
	defer q.unlock()
	for _, finished := range plans {
		finished.download.applyPlanLocked(finished, likelyHolder)
	}
	return true
}

// planChunks is planTree for many files of one chunk, with one lookup and one index commit.
func (q *Downloader) planChunks(plans []*plan) {
	project, roots := plans[0].key.project, make([]tree.Root, len(plans))
	for index, p := range plans {
		roots[index] = p.key.root
	}
	absent, lookupErr := q.blobs.listAbsent(project, roots)
	isComplete, resolveErr := make([]bool, len(roots)), error(nil)
	if len(absent) < len(roots) {
		isComplete, resolveErr = q.Content.ResolveChunks(project, roots)
	}
	for index, p := range plans {
		switch {
		case lookupErr != nil || resolveErr != nil:
			p.err = errors.Join(lookupErr, resolveErr)
		case len(absent) > 0 && absent[0] == p.key.root && p.key.root.Size > 0:
			absent, p.units = absent[1:], []*unit{{partIndex: noPart, size: int(p.key.root.Size)}}
		case isComplete[index]:
			p.isComplete = true
		default:
			p.err = q.planTree(p)
		}
	}
}

func (q *Downloader) planTree(p *plan) (err error) {
	project, root := p.key.project, p.key.root
	if !p.isNodeOnly {
		if p.isComplete, err = q.Content.Resolve(project, root); p.isComplete || err != nil {
			q.pusher.TakeBody(p.key.toPushKey())
			return err
		}
		if q.storeReceivedBody(p) {
			if p.isComplete, err = q.Content.Resolve(project, root); p.isComplete || err != nil {
				return err
			}
		}
	}
	p.hasRootBlob = q.blobs.hasRootBlob(p.key)
	if p.isNodeOnly && p.hasRootBlob {
		p.isComplete = true
		return nil
	}
	// With the root blob stored, the tree is partly here, and its body would repeat that part.
	isShort := isSmall(root.Size) || (root.Size <= maxWholeTreeSize && root.Depth > 0 && p.priority.isUrgent())
	if !p.hasRootBlob && !p.usesLevels && !p.isNodeOnly && (isShort || p.base.Size > 0) {
		p.units = []*unit{{partIndex: noPart, size: int(min(root.Size, maxWholeTreeSize))}}
		return nil
	}
	return q.planLevels(p)
}

// storeReceivedBody stores the body that came with the claim or was pushed, and reports whether it stored any blob.
// Other devices forward both without verifying them, so a wrong one closes only a link to the author.
func (q *Downloader) storeReceivedBody(p *plan) bool {
	body := p.inlineDelta
	if body == nil {
		body = q.pusher.TakeBody(p.key.toPushKey())
	}
	if body == nil || q.blobs.checkSpace(p.write, min(p.key.root.Size, delta.MaxInputSize)) != nil {
		return false
	}
	q.mutex.Lock()
	if p.download.isFinished {
		q.unlock()
		return false
	}
	endWrite := q.beginWriteLocked(p.download)
	p.download.isAwaitingPush = false
	q.unlock()
	defer endWrite()
	blobCount, err := q.blobs.storeBody(p.key, body, maxEditSize, p.write, true)
	if errors.Is(err, errUnrequestedBytes) && p.inlineDelta != nil && p.inlineSender.Remote() == p.author {
		p.inlineSender.Close(err)
	}
	q.receivedBlobCount.Add(int64(blobCount))
	return blobCount > 0
}

// planLevels yields the absent nodes of the highest level that has any, or else the subtrees of a deep tree, or else parts.
func (q *Downloader) planLevels(p *plan) error {
	level := []tree.Root{p.key.root}
	for range p.key.root.Depth {
		absent, err := q.blobs.listAbsent(p.key.project, level)
		if len(absent) > 0 || err != nil {
			p.units = []*unit{{partIndex: noPart, blobs: absent, size: len(absent) * maxNodeSize}}
			return err
		}
		if level, err = q.blobs.readChildren(p.key.project, level); err != nil {
			return err
		}
		if p.key.root.Depth > maxSegmentDepth {
			return q.planSubtrees(p, level)
		}
	}
	for partIndex, part := range splitIntoParts(level) {
		if part[0].Size > blob.MaxSize {
			return errcode.Invalid.Errorf("chunk %s declares %d bytes, over the limit of %d", part[0].Ref, part[0].Size, blob.MaxSize)
		}
		absent, err := q.blobs.listAbsent(p.key.project, part)
		if err != nil {
			return err
		}
		if len(absent) == 0 {
			p.storedParts = append(p.storedParts, partIndex)
		} else {
			p.units = append(p.units, &unit{partIndex: partIndex, blobs: absent, size: int(sumSizes(absent))})
		}
	}
	return nil
}

// planSubtrees yields the first incomplete children of a deep tree, which bounds memory for a file of any size.
func (q *Downloader) planSubtrees(p *plan, children []tree.Root) error {
	maxActiveCount := max(1, maxActiveSubtreeCount+maxSegmentDepth+1-int(p.key.root.Depth))
	for _, child := range children {
		isComplete, err := q.Content.Resolve(p.key.project, child)
		if errors.Is(err, errcode.Invalid) {
			_, _ = q.Content.Resolve(p.key.project, p.key.root) // It repeats the error, and stops listing the tree as missing.
		}
		if err != nil {
			return err
		} else if !isComplete {
			p.subtrees = append(p.subtrees, child)
		}
		if len(p.subtrees) == maxActiveCount {
			break
		}
	}
	return nil
}

func (d *download) applyPlanLocked(p *plan, likelyHolder claim.DeviceID) {
	if d.isFinished {
		return
	}
	if (p.hasRootBlob || p.isComplete) && d.nodeReaders != nil {
		d.changePriorityLocked(func() { close(d.nodeReaders); d.nodeReaders = nil })
	}
	isDecided := p.isComplete || errors.Is(p.err, errcode.Invalid)
	hasNothingToFetch := p.err == nil && len(p.units)+len(p.subtrees) == 0
	switch {
	case isDecided && !d.needsPlan:
		d.finishLocked(p.err)
		return
	case isDecided:
	case p.err != nil:
		d.isPlanning = d.needsPlan
		d.failLocked(p.err)
	case hasNothingToFetch && d.retryCount == 0: // Another writer has stored the rest since the Resolve.
		d.needsPlan, d.retryCount = true, 1
	default:
		d.setDiskFullLocked(false)
		d.adoptPlanLocked(p, likelyHolder)
	}
	if d.isPlanning = d.needsPlan; d.needsPlan {
		d.downloader.queuePlanLocked(d)
	}
	d.refreshLocked()
}

func (d *download) adoptPlanLocked(p *plan, likelyHolder claim.DeviceID) {
	if itemCount := 1 + len(p.storedParts); p.hasRootBlob && itemCount > d.announcedCount {
		d.announcedCount = itemCount
		d.downloader.server.announce(d.key, offer{kind: offerParts, partIndexes: p.storedParts}, false)
	}
	if len(p.subtrees) > 0 {
		d.delegateLocked(p.subtrees)
		return
	}
	if slices.ContainsFunc(d.units, func(pending *unit) bool { return pending.call != nil }) {
		return // The transfer of the previous plan is under way, and another plan follows it.
	}
	d.units = p.units
	var plannedBytes int64
	for _, planned := range p.units {
		planned.download, plannedBytes = d, plannedBytes+int64(planned.size)
	}
	if len(p.units) == 0 {
		return
	}
	if p.units[0].partIndex != noPart {
		d.changePriorityLocked(func() { d.remainingBytes, d.isShort = plannedBytes, plannedBytes <= maxEditSize })
		d.chargeEditLocked()
	}
	// The keepers of a new file then ask its author for different parts, also when they ask at the same moment.
	if len(d.project.neighbors) > 1 && d.getPriority() != priorityRead {
		rand.Shuffle(len(d.units), func(i, j int) { d.units[i], d.units[j] = d.units[j], d.units[i] })
	}
	if d.isSeek && d.hasReader() && len(d.holders) == 0 && !d.isWatching {
		d.presumeSeekHolderLocked()
	}
	if p.units[0].blobs == nil && isSmall(d.key.root.Size) && len(d.holders) == 0 && !d.isWatching {
		d.presumeHolderLocked(likelyHolder)
	}
}

// chargeEditLocked makes an edit bulk if the bytes that it turned out to lack are too many.
func (d *download) chargeEditLocked() {
	if d.priority == priorityEdit && !d.isCharged {
		if d.isCharged = true; !d.downloader.budget.reserveBytes(d.author, d.remainingBytes, true) {
			d.isAwaitingPush = false
			d.setPriorityLocked(priorityCurrent)
		}
	}
}

// delegateLocked gives subtrees downloads of their own. Each one that finishes causes a new plan of this one.
func (d *download) delegateLocked(subtrees []tree.Root) {
	if d.priority == priorityEdit {
		d.isAwaitingPush = false
		d.setPriorityLocked(priorityCurrent)
	}
	children := make([]*download, len(subtrees))
	for index, root := range subtrees {
		children[index] = d.downloader.trackJobLocked(job{
			key: treeKey{d.key.project, root}, priority: d.priority, author: d.author, wasDropped: d.retryCount >= watchRepeatRetryCount,
		})
	}
	d.dropUnitsLocked()
	d.isShort = false
	d.setChildrenLocked(children)
	d.startWatchesLocked() // The watches tell which devices hold the tree.
}
