package fetch

import (
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/network/delta"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// maxActiveSubtreeCount is the number of segments of one node that are downloaded at once. Each level
// above downloads one child fewer, down to one, so a tree of any depth has at most six active segments.
const maxActiveSubtreeCount = 3

// runDownload fetches what is missing of the download's tree, judging only by the store. It returns
// nil once the tree is complete.
func (f *Fetcher) runDownload(ctx context.Context, download *download) error {
	isComplete, err := f.resolveDownload(download)
	if isComplete || err != nil {
		return err
	}
	f.mutex.Lock()
	job := download.downloadJob
	f.mutex.Unlock()
	switch {
	case job.hasDelta():
		if err = f.fetchDelta(ctx, download, job); err == nil || errors.Is(err, errNoDelta) {
			return f.finishDelta(download)
		}
	case job.usesOneRequest():
		err = f.transferUnits(ctx, download, []*unit{{partIndex: noPart, size: int(job.key.root.Size)}})
	default:
		err = f.fetchLevels(ctx, download)
	}
	if errors.Is(err, errcode.Invalid) {
		_, _ = f.resolveDownload(download) // It repeats the error, and stops listing the tree as missing.
	}
	if err != nil {
		return err
	}
	if isComplete, err = f.resolveDownload(download); !isComplete && err == nil {
		return errStalled
	}
	return err
}

// fetchDelta stores what the tree has beyond the base of job, or returns errNoDelta.
func (f *Fetcher) fetchDelta(ctx context.Context, download *download, job downloadJob) error {
	if job.inlineDelta != nil && f.options.Store.HasSpace(min(job.key.root.Size, delta.MaxInputSize)) {
		inline := &attempt{fetcher: f, download: download, job: job, source: job.sender}
		if err := inline.storeDelta(ctx, job.inlineDelta); err == nil {
			return nil
		} else if errors.Is(err, errUnrequestedBytes) && job.sender.link.Remote() == job.author {
			_ = inline.rejectSource() // Other neighbors forward the delta of a claim without decoding it.
		}
	}
	f.mutex.Lock()
	download.inlineDelta = nil
	f.mutex.Unlock()
	// With the root blob stored, the tree is partly here, and a delta would repeat that part.
	if absent, err := f.listAbsent([]tree.Root{job.key.root}); job.base.Size == 0 || len(absent) == 0 || err != nil {
		return errNoDelta
	}
	return f.transferUnits(ctx, download, []*unit{{partIndex: noPart, size: int(min(job.key.root.Size, maxUrgentSize))}})
}

// finishDelta queues the download again, in the order of its size, unless a delta has completed it.
func (f *Fetcher) finishDelta(download *download) error {
	isComplete, err := f.resolveDownload(download)
	if isComplete || err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	download.base, download.inlineDelta, download.replyBody = tree.Root{}, nil, nil
	download.needsResolve.Store(true)
	if download.usesOneRequest() && download.key.root.Size <= maxUrgentSize {
		return nil
	}
	if download.priority != priorityOldVersion && download.readerCount == 0 {
		download.wasLiveEdit = download.priority == priorityLiveEdit
		f.setPriorityLocked(download, download.rankMissing(download.key.root.Size))
	} else if download.priority == priorityLiveEdit {
		f.setPriorityLocked(download, priorityReader)
	}
	for _, pending := range download.waitingCalls {
		pending.sendBodyLocked(deltaMarker)
	}
	download.waitingCalls = nil
	return nil
}

func (f *Fetcher) resolveDownload(download *download) (isComplete bool, err error) {
	download.needsResolve.Store(false)
	return f.options.Content.Resolve(download.key.project, download.key.root)
}

// fetchLevels fetches the nodes of a tree from the top down, then its chunks.
func (f *Fetcher) fetchLevels(ctx context.Context, download *download) error {
	level, areAllNodesNew := []tree.Root{download.key.root}, false
	for range download.key.root.Depth {
		absent, err := f.listAbsent(level)
		if err == nil && len(absent) > 0 {
			err = f.transferUnits(ctx, download, []*unit{{partIndex: noPart, blobs: absent, size: len(absent) * maxNodeSize}})
		}
		if err != nil {
			return err
		}
		areAllNodesNew = len(level) > 1 && len(absent) == len(level)
		if level, err = f.readChildren(level); err != nil {
			return err
		}
		if download.key.root.Depth > maxSegmentDepth {
			return f.delegateSubtrees(download, level)
		}
	}
	units, err := f.planParts(download, level, areAllNodesNew)
	if err != nil {
		return err
	}
	return f.transferUnits(ctx, download, units)
}

// planParts returns a unit for each part that lacks chunks, and offers the other parts to watchers.
// Chunks below new nodes are nearly always absent, so it leaves their lookup to each attempt.
func (f *Fetcher) planParts(download *download, chunks []tree.Root, areAllNodesNew bool) ([]*unit, error) {
	var units []*unit
	var storedParts []int
	for partIndex, part := range splitIntoParts(chunks) {
		if part[0].Size > blob.MaxSize {
			return nil, errcode.Invalid.Errorf("chunk %s declares %d bytes, over the limit of %d", part[0].Ref, part[0].Size, blob.MaxSize)
		}
		absent := part
		if !areAllNodesNew {
			var err error
			if absent, err = f.listAbsent(part); err != nil {
				return nil, err
			}
		}
		if len(absent) == 0 {
			storedParts = append(storedParts, partIndex)
			continue
		}
		unit := &unit{partIndex: partIndex, blobs: absent}
		for _, chunk := range absent {
			unit.size += int(chunk.Size)
		}
		units = append(units, unit)
	}
	if len(storedParts) > 0 {
		f.announceProgress(download, storedParts)
	}
	return units, nil
}

// announceProgress offers the root blob and storedParts, unless as many were announced before.
func (f *Fetcher) announceProgress(download *download, storedParts []int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if itemCount := 1 + len(storedParts); itemCount > download.announcedCount {
		download.announcedCount = itemCount
		f.notifyWatchersLocked(download.key, offer{kind: offerParts, partIndexes: storedParts}, nil)
	}
}

// delegateSubtrees gives the first incomplete children of a deep tree downloads of their own, which
// bounds memory for a file of any size. The parent stalls, and each finished child wakes it.
func (f *Fetcher) delegateSubtrees(parent *download, children []tree.Root) error {
	f.announceProgress(parent, nil)
	var active []*download
	maxActiveCount := max(1, maxActiveSubtreeCount+maxSegmentDepth+1-int(parent.key.root.Depth))
	for _, root := range children {
		isComplete, err := f.options.Content.Resolve(parent.key.project, root)
		if err != nil {
			return err
		}
		if isComplete {
			continue
		}
		f.mutex.Lock()
		job := parent.downloadJob
		job.key.root, job.wasDropped = root, parent.retryCount >= watchRepeatRetryCount
		child := f.trackJobLocked(job)
		child.parents = append(slices.DeleteFunc(child.parents, func(other *download) bool { return other == parent || other.state == stateFinished }), parent)
		f.mutex.Unlock()
		if active = append(active, child); len(active) == maxActiveCount {
			break
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if parent.children = active; len(active) == 0 {
		return nil
	}
	f.startWatchesLocked(parent) // No transfer has done that if the root node was stored before.
	return errStalled
}
