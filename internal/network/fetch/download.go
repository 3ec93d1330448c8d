package fetch

import (
	"container/list"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// errStalled means that no connected source holds what a download still needs.
var errStalled = errcode.Incomplete.Errorf("no connected peer holds the missing content")

// downloadJob describes a tree to download.
type downloadJob struct {
	key      treeKey
	priority priority
	// author is zero if unknown.
	author claim.DeviceID
	// sender is the source of the claim, or nil.
	sender *Source
	// base is a complete version of the same file, against which the tree is requested as a delta, or zero.
	base tree.Root
	// inlineDelta is the unverified delta that came with the claim, or nil.
	inlineDelta []byte
	// hasWrongStripes is set once a striped reply has failed its verification.
	hasWrongStripes bool
	// wasDropped is set if an earlier download of the tree found no holder, so that this one starts as unavailable.
	wasDropped bool
}

func (j downloadJob) hasDelta() bool { return j.base.Size > 0 || j.inlineDelta != nil }

// usesOneRequest reports whether the tree is requested whole or as a delta, rather than level by level.
func (j downloadJob) usesOneRequest() bool {
	return isSmall(j.key.root) || j.hasDelta() || (j.priority == priorityLiveEdit && fitsOneReply(j.key.root))
}

// isUrgent reports whether replies for the download travel with the claims rather than with bulk content.
func (j downloadJob) isUrgent() bool { return j.priority <= priorityReader && j.usesOneRequest() }

type downloadState uint8

const (
	stateQueued downloadState = iota
	// stateBatched downloads are new and wait for a batch. No download returns to this state.
	stateBatched
	stateRunning
	// stateStalled downloads have no goroutine. They keep their watches, and an offer queues them again.
	stateStalled
	stateFinished
)

// download is the state of one tree that outlasts its transfers.
type download struct {
	downloadJob
	state               downloadState
	hasSlot, isPromoted bool
	// wasLiveEdit is set if the download is not urgent only because it has no short delta.
	wasLiveEdit bool
	// tieBreaker is random, so that peers ask one source for different trees of equal priority. For a subtree
	// of a range it is the file offset of its end.
	tieBreaker uint64
	// changed is notified when a transfer could make progress.
	changed workqueue.Signal
	cancel  context.CancelFunc
	// done is closed after err is set.
	done        chan struct{}
	err         error
	readerCount int
	// needsResolve is set by each request for the tree, and cleared before each Resolve. While it is
	// set the download must not finish: the tree may have been recorded as missing after that Resolve.
	needsResolve atomic.Bool
	// parents are the downloads of deep trees that wait for this subtree.
	parents []*download
	// children are the downloads of the subtrees for which the last run has stalled.
	children []*download

	stallElement *list.Element
	stallTime    time.Time
	// retryStartTime is when the delay before the next retry began.
	retryStartTime time.Time
	// retryCount counts the retry rounds since the last progress.
	retryCount int
	isDiskFull bool

	isWatching bool
	holders    []*holder
	// uploadedParts holds the parts that a source reported sending to other peers.
	uploadedParts partSet
	// reservedParts holds the parts that this peer is fetching for its LAN.
	reservedParts []int
	receivedBytes int64
	// activityTime is when bytes last arrived for the download, or ahead of its requests.
	activityTime time.Time
	// announcedCount is the size of the last announceProgress.
	announcedCount int

	// waitingCalls are requests for this tree, and replyBody is their answer once it is verified.
	// If it is a delta, it answers only those whose base is replyBase.
	waitingCalls []waitingCall
	replyBody    []byte
	replyBase    tree.Root
}

// trackJobLocked returns the download of job, which it creates or raises to the job's priority.
func (f *Fetcher) trackJobLocked(job downloadJob) *download {
	tracked := f.downloads[job.key]
	if tracked == nil {
		tracked = &download{downloadJob: job, tieBreaker: rand.Uint64(), changed: workqueue.NewSignal(), done: make(chan struct{})}
		if f.downloads[job.key] = tracked; job.wasDropped {
			tracked.retryCount = watchRepeatRetryCount
		}
		f.getPool(isSmall(job.key.root)).tracked[job.priority]++
		if !f.addToBatchLocked(tracked) {
			f.queueDownloadLocked(tracked)
		}
		return tracked
	}
	tracked.renewRequestLocked(job.author)
	if job.priority == priorityLiveEdit && tracked.state != stateRunning {
		tracked.sender, tracked.base, tracked.inlineDelta = job.sender, job.base, job.inlineDelta
	}
	// Only a tree that takes one request can be urgent.
	if job.priority < tracked.priority && (job.priority != priorityLiveEdit || tracked.hasDelta() || fitsOneReply(job.key.root)) {
		f.setPriorityLocked(tracked, job.priority)
	}
	return tracked
}

// renewRequestLocked records a further request for the tree. author is zero if unknown.
func (d *download) renewRequestLocked(author claim.DeviceID) {
	d.needsResolve.Store(true)
	if author != (claim.DeviceID{}) && author != d.author {
		d.author, d.retryCount = author, 0
	}
}

func (f *Fetcher) startDownloadLocked(pool *pool, download *download) {
	ctx, cancel := context.WithCancel(f.group.Context())
	download.state, download.cancel = stateRunning, cancel
	download.changed.Reset()
	f.setSlotLocked(download, true)
	endWrites := f.beginWritesLocked(download)
	f.group.Go(func() {
		defer cancel()
		err := f.runDownload(ctx, download)
		endWrites()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.setSlotLocked(download, false)
		switch {
		case err != nil && ctx.Err() == nil && !errors.Is(err, errcode.Invalid):
			f.stallDownloadLocked(pool, download, err)
		case download.needsResolve.Load():
			f.queueDownloadLocked(download)
		case errors.Is(err, context.Canceled):
			f.finishDownloadLocked(download, errStalled)
		default:
			f.finishDownloadLocked(download, err)
		}
	})
}

func (f *Fetcher) stallDownloadLocked(pool *pool, download *download, cause error) {
	download.isDiskFull = errors.Is(cause, errcode.DiskFull)
	f.mayBeDiskFull = f.mayBeDiskFull || download.isDiskFull
	if errors.Is(cause, errStalled) && download.changed.Reset() {
		f.queueDownloadLocked(download)
		return
	}
	if !errors.Is(cause, errStalled) && !download.isDiskFull {
		f.options.Logger.Warn("download failed and will be retried", "root", download.key.root.Ref, "error", cause)
	}
	download.state, download.stallTime, download.replyBody = stateStalled, time.Now(), nil
	download.retryStartTime = download.stallTime
	download.stallElement = pool.stalled.PushBack(download)
	f.releaseWaitingCallsLocked(download)
	f.scheduleRetryLocked(download.getRetryTime())
}

// wakeDownloadLocked makes download look for sources again.
func (f *Fetcher) wakeDownloadLocked(download *download) {
	download.changed.Notify()
	if download.state == stateStalled {
		f.getPool(isSmall(download.key.root)).stalled.Remove(download.stallElement)
		f.queueDownloadLocked(download)
	}
}

func (f *Fetcher) abortDownloadLocked(download *download) {
	if download.state == stateRunning {
		download.needsResolve.Store(false)
		download.cancel()
	} else {
		f.finishDownloadLocked(download, errStalled)
	}
}

func (f *Fetcher) finishDownloadLocked(download *download, err error) {
	pool := f.getPool(isSmall(download.key.root))
	if download.state == stateStalled {
		pool.stalled.Remove(download.stallElement)
	}
	pool.tracked[download.priority]--
	delete(f.downloads, download.key)
	download.state, download.err, download.children = stateFinished, err, nil
	close(download.done)
	for _, holder := range slices.Clone(download.holders) {
		holder.removeLocked()
	}
	f.releaseWaitingCallsLocked(download)
	if errors.Is(err, errcode.Invalid) {
		f.options.Logger.Warn("refusing a malformed tree", "root", download.key.root.Ref, "author", download.author, "error", err)
	}
	if err == nil {
		download.recordActivityLocked(time.Now())
		if download.priority != priorityLiveEdit {
			f.getProjectLocked(download.key.project).sourceEpoch++
		}
		f.notifyWatchersLocked(download.key, offer{kind: offerComplete}, nil)
		for _, parent := range download.parents {
			parent.retryCount = 0
			f.wakeDownloadLocked(parent)
		}
	}
}

// recordProgressLocked counts received content for the download and the deep trees above it.
func (d *download) recordProgressLocked(byteCount int) {
	d.receivedBytes += int64(byteCount)
	d.retryCount, d.isDiskFull, d.activityTime = 0, false, time.Now()
	for _, parent := range d.parents {
		parent.recordProgressLocked(byteCount)
	}
}

func (d *download) recordActivityLocked(activityTime time.Time) {
	if activityTime.After(d.activityTime) {
		d.activityTime = activityTime
		for _, parent := range d.parents {
			parent.recordActivityLocked(activityTime)
		}
	}
}

// isDelegated reports whether the download only waits for those of its subtrees, which seek their own holders.
func (d *download) isDelegated() bool {
	return slices.ContainsFunc(d.children, func(child *download) bool { return child.state != stateFinished })
}

// hasReader reports whether a read waits for the tree or for a deep tree above it.
func (d *download) hasReader() bool {
	return d.readerCount > 0 || slices.ContainsFunc(d.parents, (*download).hasReader)
}
