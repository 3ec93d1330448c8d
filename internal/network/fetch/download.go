package fetch

import (
	"container/list"
	"errors"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/push"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// errStalled ends a download that is aborted, or dropped because no source holds what it still needs.
var errStalled = errcode.Incomplete.Errorf("no connected peer holds the missing content")

// wholeReadDelay ranks the reads of whole files after those of ranges, for which a player waits.
const wholeReadDelay = time.Minute

// job describes a tree to download.
type job struct {
	key      treeKey
	priority priority
	// author is zero if unknown.
	author claim.DeviceID
	// likelyHolders are asked for a small tree before any has offered it.
	likelyHolders []claim.DeviceID
	// base is a complete version of the same file, against which the tree is requested, or zero.
	base tree.Root
	// inlineDelta is the unverified delta that came with the claim from inlineSender, or nil.
	inlineDelta  []byte
	inlineSender Link
	// These are set for a live edit.
	permanode, claimRef blob.Ref
	pushWait            push.Wait
	// isPushOnly is set for a new file of several parts. It may belong to an import, so it is bulk unless it is pushed.
	isPushOnly bool
	// isCharged is set once an edit has been counted against its author's budget.
	isCharged bool
	// precedesFootage is set for an old version that is no host's copy, and stays set if it is within its project's budget.
	precedesFootage bool
	// fileRoot is the root of the file if the tree is a part of a range.
	fileRoot tree.Root
	// isSeek is RangeRequest.IsSeek.
	isSeek bool
	// isNodeOnly limits the download to the root blob.
	isNodeOnly bool
	// wasDropped is set if an earlier download of the tree found no holder, so that this one starts as unavailable.
	wasDropped bool
	onChange   func()
	onEnd      func(isComplete bool)
}

// download is the state of one tree. It alternates between a plan, which reads the store and yields units or subtrees,
// and their transfer, until a plan finds the tree complete.
type download struct {
	job
	downloader *Downloader
	project    *projectState
	startTime  time.Time
	// done is closed after err is set.
	done       chan struct{}
	err        error
	isFinished bool

	// A plan is queued or running while isPlanning is set. needsPlan makes another one follow: the tree may have been
	// stored, or recorded as missing, after the running one read the store.
	isPlanning, needsPlan bool
	planQueue             *planQueue
	// units holds the unfinished units of the last plan in order of preference.
	units          []*unit
	remainingBytes int64
	// isShort is set while the last plan lacked, or a delta may need, at most maxEditSize bytes.
	isShort bool
	// usesLevels is set once a request for the whole tree has not completed it.
	usesLevels bool
	// announcedCount is the size of the last announcement of stored parts.
	announcedCount int
	// parents are the downloads of deep trees that wait for this subtree, and children the reverse.
	parents, children []*download

	readerCount int
	// nodeReaders is closed, and then nil, once the root blob is stored.
	nodeReaders     chan struct{}
	nodeReaderCount int
	// rangeDeadline is set for a subtree of a range.
	rangeDeadline time.Time

	// isReplaced is set once the claim of a later version of the file has arrived.
	isReplaced bool
	// parentSource is the last result of selectParentSourceLocked. bypassesParent stays set once a parent has timed out.
	parentSource   claim.DeviceID
	bypassesParent bool

	isWatching, hasWideWatches bool
	// wasThrottled is set once the download limit has slowed a request.
	wasThrottled bool
	holders      []*holder
	// isAwaitingPush withholds all requests until timer fires.
	isAwaitingPush bool
	timer          *time.Timer

	// stallElement is set while no source is expected to deliver. retryCount counts the retries since the last progress,
	// and skippedSearchCount those that sought no holder.
	stallElement                   *list.Element
	stallTime, retryStartTime      time.Time
	retryCount, skippedSearchCount int
	isDiskFull                     bool
	receivedBytes                  int64
	progressTime                   time.Time
}

// unit is the content of one request: the body of a tree, the nodes of one level, or one part.
type unit struct {
	download  *download
	partIndex int
	// blobs is nil for the body of a tree.
	blobs []tree.Root
	// size is an upper bound of the content bytes.
	size int
	// call is the open request for the unit. blocker is one that fetches its blobs for another tree.
	call, blocker *call
	// refusers replied without some of the blobs. slowSource lost the last of moveCount requests to another source.
	refusers   []*source
	slowSource *source
	moveCount  int
}

// getExportIndex is that of the unit's request.
func (u *unit) getExportIndex() int {
	if u.blobs == nil && !isSmall(u.download.key.root.Size) {
		return 0
	}
	return u.partIndex
}

// trackJobLocked returns the download of a job, which it creates or extends.
func (q *Downloader) trackJobLocked(added job) *download {
	d := q.downloads[added.key]
	if d == nil {
		d = &download{
			job: added, downloader: q, project: q.getProjectLocked(added.key.project), startTime: time.Now(), done: make(chan struct{}),
			remainingBytes: added.key.root.Size, isShort: added.key.root.Size <= maxEditSize || added.base.Size > 0,
		}
		if q.downloads[added.key] = d; added.wasDropped {
			d.retryCount = watchRepeatRetryCount
		}
		d.precedesFootage = added.precedesFootage && d.isShort &&
			d.project.historyBudget.addBytes(min(added.key.root.Size, maxEditSize), historyBurstSize, historyRate)
		d.getPool().trackedCount++
		_, blockTimeout := q.pusher.GetProgress(added.key.toPushKey()) // A push may start before its claim arrives.
		d.awaitPushLocked(max(added.pushWait.Delay, blockTimeout))
		d.requestPlanLocked()
		return d
	}
	d.renewLocked(added.author)
	d.isSeek = d.isSeek || added.isSeek
	if added.onChange != nil {
		d.onChange = added.onChange
	}
	if added.onEnd != nil {
		d.onEnd = added.onEnd
	}
	if d.isNodeOnly && !added.isNodeOnly {
		d.isNodeOnly = false
		d.requestPlanLocked()
	}
	if added.priority == priorityEdit && d.priority != priorityEdit {
		d.base, d.inlineDelta, d.inlineSender, d.isCharged = added.base, added.inlineDelta, added.inlineSender, added.isCharged
		d.requestPlanLocked()
	}
	if added.priority < d.priority {
		d.setPriorityLocked(added.priority)
	}
	return d
}

// renewLocked records a further request for the tree. author is zero if unknown.
func (d *download) renewLocked(author claim.DeviceID) {
	d.needsPlan = d.needsPlan || d.isPlanning
	if author != (claim.DeviceID{}) && author != d.author {
		d.author, d.retryCount = author, 0
	}
}

// getPriority is that of the job, unless a reader or a deep tree above this one needs more.
func (d *download) getPriority() priority {
	result := d.priority
	if result == priorityCurrent && d.isShort && d.getFileRoot() == d.key.root {
		result = priorityDocument
	} else if result == priorityOld && d.isShort && d.precedesFootage {
		result = priorityCurrent
	}
	if d.readerCount > 0 || d.nodeReaders != nil {
		result = min(result, priorityRead)
	}
	for _, parent := range d.parents {
		result = min(result, parent.getPriority())
	}
	return result
}

func (d *download) getRank() rank {
	switch current := d.getPriority(); {
	case len(d.parents) > 0 && d.readerCount == 0 && current == d.parents[0].getPriority():
		return d.parents[0].getRank()
	case current == priorityRead && (d.nodeReaders != nil || !d.rangeDeadline.IsZero()):
		return rank{current, d.rangeDeadline}
	case current == priorityRead:
		return newRank(current, d.startTime.Add(wholeReadDelay), d.remainingBytes)
	case d.isShort && (current == priorityHostCopy || (current == priorityCurrent && d.precedesFootage)): // It passes older footage.
		return newRank(current, d.startTime.Add(-maxSlack), d.remainingBytes)
	default:
		return newRank(current, d.startTime, d.remainingBytes)
	}
}

// hasReader reports whether a read waits for the tree or for a deep tree above it.
func (d *download) hasReader() bool {
	return d.readerCount+d.nodeReaderCount > 0 || slices.ContainsFunc(d.parents, (*download).hasReader)
}

func (d *download) addReadersLocked(count int) {
	d.changePriorityLocked(func() { d.readerCount += count })
}

func (d *download) setPriorityLocked(updated priority) {
	if d.isFinished || updated == d.priority {
		return
	}
	d.changePriorityLocked(func() {
		d.clearStallLocked()
		d.getPool().releaseLocked()
		d.priority = updated
		d.getPool().trackedCount++
	})
	d.refreshLocked()
}

// changePriorityLocked applies the effect of change on getPriority to the plan, the watches and the requests.
func (d *download) changePriorityLocked(change func()) {
	previous := d.getPriority()
	if change(); d.getPriority() != previous {
		d.applyPriorityLocked(previous)
	}
}

func (d *download) applyPriorityLocked(previous priority) {
	current := d.getPriority()
	if d.isFinished {
		return
	}
	if current.isUrgent() && d.planQueue == &d.downloader.backlogPlans {
		d.downloader.queuePlanLocked(d)
	}
	d.updateWatchesLocked()
	if d.isWatching && current == priorityRead {
		d.startWatchesLocked()
	}
	for _, pending := range d.units {
		// Such a request may wait at its source for as long as that has other work.
		if sent := pending.call; sent != nil && len(sent.units) == 1 && current < previous && sent.request.priority > priorityCurrent {
			sent.cancelLocked()
		}
	}
	for _, child := range d.children {
		child.applyPriorityLocked(previous)
	}
	d.refreshLocked()
}

// refreshLocked follows any change that may allow a request, or that may leave the download without a source.
func (d *download) refreshLocked() {
	if d.isFinished {
		return
	}
	if len(d.units) > 0 && len(d.holders) == 0 && !d.isWatching && !d.isAwaitingPush {
		d.startWatchesLocked()
	}
	for _, h := range d.holders {
		h.markReadyLocked()
	}
	d.updateStallLocked()
}

// hasSupply reports whether the download is expected to advance without a new source.
func (d *download) hasSupply() bool {
	return d.isAwaitingPush || (len(d.units) > 0 && d.getNearbyOnlyDuration() > 0) || slices.ContainsFunc(d.children, func(child *download) bool { return !child.isFinished }) ||
		slices.ContainsFunc(d.units, func(pending *unit) bool {
			return (pending.call != nil && !pending.call.isOverdue) || slices.ContainsFunc(d.holders, func(h *holder) bool { return h.hasUnit(pending) })
		})
}

// updateStallLocked leaves the state unchanged during a plan, whose outcome decides.
func (d *download) updateStallLocked() {
	switch {
	case d.hasSupply():
		d.clearStallLocked()
	case d.stallElement == nil && !d.isPlanning:
		d.stallTime, d.retryStartTime = time.Now(), time.Now()
		d.stallElement = d.getPool().stalled.PushBack(d)
		d.getPool().notifyLocked()
		d.downloader.scheduleRetryLocked(d.getRetryTime())
	}
}

func (d *download) clearStallLocked() {
	if d.stallElement != nil {
		d.getPool().stalled.Remove(d.stallElement)
		d.stallElement = nil
	}
}

func (d *download) setDiskFullLocked(isDiskFull bool) {
	if isDiskFull && !d.isDiskFull {
		d.downloader.diskFullCount++
		d.reportChangeLocked()
	} else if !isDiskFull && d.isDiskFull {
		d.downloader.diskFullCount--
	}
	d.isDiskFull = isDiskFull
}

// reportChangeLocked calls Request.OnChange of the download and of the deep trees above it.
func (d *download) reportChangeLocked() {
	if d.onChange != nil {
		d.downloader.group.Go(d.onChange)
	}
	for _, parent := range d.parents {
		parent.reportChangeLocked()
	}
}

// failLocked stops the transfer until the next retry.
func (d *download) failLocked(cause error) {
	if d.isFinished {
		return
	}
	isDiskFull := errors.Is(cause, errcode.DiskFull)
	if !isDiskFull && len(d.units)+len(d.holders) > 0 {
		d.downloader.Logger.Warn("download failed and will be retried", "root", d.key.root.Ref, "error", cause)
	}
	d.setDiskFullLocked(isDiskFull)
	d.dropUnitsLocked()
	d.isAwaitingPush = false
	d.updateStallLocked()
}

func (d *download) dropUnitsLocked() {
	dropped := d.units
	d.units = nil
	cancelCallsLocked(dropped)
}

// cancelCallsLocked spares a batch, which also fetches other trees.
func cancelCallsLocked(units []*unit) {
	for _, pending := range units {
		if pending.call != nil && len(pending.call.units) == 1 {
			pending.call.cancelLocked()
		}
	}
}

func (d *download) abortUnreadLocked() {
	if d.hasReader() || d.isFinished {
		return
	}
	children := d.children
	d.finishLocked(errStalled)
	for _, child := range children {
		if len(child.parents) == 0 {
			child.abortUnreadLocked()
		}
	}
}

func (d *download) finishLocked(err error) {
	q := d.downloader
	if d.isFinished {
		return
	}
	d.isFinished, d.err = true, err
	close(d.done)
	delete(q.downloads, d.key)
	if file := (fileKey{d.key.project, d.permanode}); q.edits[file] == d {
		delete(q.edits, file)
	}
	if d.timer != nil {
		d.timer.Stop()
	}
	if isLiveEdit := d.claimRef != (blob.Ref{}); isLiveEdit {
		q.pusher.Decline(d.key.toPushKey())
	}
	d.setDiskFullLocked(false)
	d.clearStallLocked()
	d.getPool().releaseLocked()
	d.dropUnitsLocked()
	if err == nil && !d.isNodeOnly {
		// A device on this LAN must get the offer before the end of the watch, or it would fetch from outside.
		q.server.announce(d.key, offer{kind: offerComplete}, false)
	}
	for _, h := range slices.Clone(d.holders) {
		h.removeLocked()
	}
	if errors.Is(err, errcode.Invalid) {
		q.Logger.Warn("refusing a malformed tree", "root", d.key.root.Ref, "author", d.author, "error", err)
	}
	if d.onChange != nil {
		q.group.Go(d.onChange)
	}
	if onEnd := d.onEnd; onEnd != nil {
		q.group.Go(func() { onEnd(err == nil) })
	}
	d.setChildrenLocked(nil)
	for _, parent := range d.parents {
		if errors.Is(err, errStalled) {
			parent.retryCount = max(parent.retryCount, d.retryCount)
			parent.updateStallLocked()
		} else {
			parent.requestPlanLocked()
		}
	}
}

func (d *download) setChildrenLocked(children []*download) {
	for _, child := range d.children {
		child.parents = slices.DeleteFunc(slices.Clone(child.parents), func(parent *download) bool { return parent == d })
	}
	d.children = children
	for _, child := range children {
		child.parents = append(child.parents, d)
	}
}

// recordProgressLocked counts stored content for the download and the deep trees above it.
func (d *download) recordProgressLocked(byteCount int) {
	d.receivedBytes, d.progressTime = d.receivedBytes+int64(byteCount), time.Now()
	d.setRetryCountLocked(0)
	d.setDiskFullLocked(false)
	if d.priority != priorityEdit {
		d.project.progressTimes[d.author] = time.Now()
	}
	for _, parent := range d.parents {
		parent.recordProgressLocked(byteCount)
	}
}

// newWriteRequest returns the request, without records, that stores content of the download.
func (d *download) newWriteRequest() store.WriteRequest {
	const maxReserveFileSize = 1 << 20
	size := d.key.root.Size
	request := store.WriteRequest{Project: store.ClaimScope(d.key.project), PackClass: store.PackClassBulk, Root: d.getFileRoot().Ref}
	if (isSmall(size) || (size <= maxWholeTreeSize && d.priority == priorityEdit)) && d.getFileRoot() == d.key.root {
		request.PackClass, request.IsPaced = store.PackClassSmall, d.priority == priorityEdit && !d.hasReader()
	}
	request.IsEdit = d.priority == priorityEdit
	request.MayUseReserve = (d.priority == priorityEdit || d.priority == priorityCurrent) && size <= maxReserveFileSize && d.getFileRoot() == d.key.root
	return request
}

// beginWriteLocked records that blobs of downloads, and so of the deep trees above them, may be stored until the
// call of endWrite, which takes the mutex.
func (q *Downloader) beginWriteLocked(downloads ...*download) (endWrite func()) {
	project := downloads[0].key.project
	var roots []tree.Root
	for downloads = slices.Clone(downloads); len(downloads) > 0; downloads = append(downloads[1:], downloads[0].parents...) {
		roots = append(roots, downloads[0].key.root)
		q.writerCounts[downloads[0].key]++
	}
	return func() {
		q.Content.ReportWrittenTrees(project, roots...)
		q.mutex.Lock()
		defer q.unlock()
		for _, root := range roots {
			key := treeKey{project, root}
			if q.writerCounts[key]--; q.writerCounts[key] == 0 {
				delete(q.writerCounts, key)
			}
		}
	}
}
