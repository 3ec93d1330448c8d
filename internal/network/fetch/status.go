package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// DownloadState is what the queue knows about one tree.
type DownloadState uint8

// The download states.
const (
	// DownloadNone means that the tree is complete, was not requested, or waits for room in the queue.
	DownloadNone DownloadState = iota
	DownloadActive
	DownloadDiskFull
	// DownloadUnavailable means that no reachable device has offered the missing parts.
	DownloadUnavailable
)

// findDownloadLocked ignores a download of only the root blob.
func (q *Downloader) findDownloadLocked(project claim.ProjectID, root tree.Root) *download {
	if d := q.downloads[treeKey{project, root}]; d != nil && !d.isNodeOnly {
		return d
	}
	return nil
}

// GetDownloadState returns the state of a tree.
func (q *Downloader) GetDownloadState(project claim.ProjectID, root tree.Root) DownloadState {
	q.mutex.Lock()
	if d := q.findDownloadLocked(project, root); d != nil {
		defer q.unlock()
		return d.getState()
	}
	// After the scans, each missing tree of a kept project is tracked or was dropped as stalled.
	state := q.projects[project]
	mayBeDropped := state != nil && state.isKept && state.scan.hasUntrackedTrees && !state.scan.small.isRunning && !state.scan.large.isRunning
	if q.unlock(); mayBeDropped && len(q.listMissingTrees(project, root.Ref)) > 0 {
		return DownloadUnavailable
	}
	return DownloadNone
}

func (d *download) getState() DownloadState {
	hasChildInState := func(state DownloadState) bool {
		return slices.ContainsFunc(d.children, func(child *download) bool { return child.getState() == state })
	}
	switch {
	case d.isFinished:
		return DownloadNone
	case d.isDiskFull || hasChildInState(DownloadDiskFull):
		return DownloadDiskFull
	case hasChildInState(DownloadActive) || slices.ContainsFunc(d.holders, func(h *holder) bool { return h.isComplete }):
		return DownloadActive
	case hasChildInState(DownloadUnavailable) || d.retryCount >= unavailableRetryCount:
		return DownloadUnavailable
	}
	return DownloadActive
}

// HasWaitingReader reports whether a caller of FetchTree or FetchRange waits for the whole tree.
func (q *Downloader) HasWaitingReader(project claim.ProjectID, root tree.Root) bool {
	q.mutex.Lock()
	defer q.unlock()
	d := q.findDownloadLocked(project, root)
	return d != nil && d.readerCount > 0
}

// IsWriting reports whether a download, which may have been aborted, can still store blobs of a tree.
func (q *Downloader) IsWriting(project claim.ProjectID, root tree.Root) bool {
	q.mutex.Lock()
	defer q.unlock()
	return q.writerCounts[treeKey{project, root}] > 0
}

// IsDiskFull reports whether a download waits for free space.
func (q *Downloader) IsDiskFull() bool {
	q.mutex.Lock()
	defer q.unlock()
	return q.diskFullCount > 0
}

// Transfer describes an unfinished download.
type Transfer struct {
	Project claim.ProjectID
	Root    tree.Root
	// ReceivedBytes counts the content received for it since start.
	ReceivedBytes int64
	// Sources lists the connected devices that hold some of the tree.
	Sources []claim.DeviceID
}

// ListTransfers returns the unfinished downloads that are tracked in memory, in no order.
func (q *Downloader) ListTransfers() (transfers []Transfer) {
	q.mutex.Lock()
	defer q.unlock()
	for key, d := range q.downloads {
		if len(d.parents) > 0 || d.isNodeOnly {
			continue
		}
		transfer := Transfer{Project: key.project, Root: key.root, ReceivedBytes: d.receivedBytes}
		for _, h := range d.holders {
			if h.hasRoot {
				transfer.Sources = append(transfer.Sources, h.source.link.Remote())
			}
		}
		transfers = append(transfers, transfer)
	}
	return transfers
}

// Progress is a sample of an unfinished download.
type Progress struct{ activityTime time.Time }

// Exceeds reports whether content has arrived since the sample previous, for the download or ahead of it at a source.
func (p Progress) Exceeds(previous Progress) bool { return p.activityTime.After(previous.activityTime) }

// GetProgress samples the unfinished download of root.
func (q *Downloader) GetProgress(project claim.ProjectID, root tree.Root) (progress Progress, isUnfinished bool) {
	q.mutex.Lock()
	defer q.unlock()
	d := q.findDownloadLocked(project, root)
	if d == nil {
		return progress, false
	}
	return Progress{d.getActivityTime()}, true
}

// getActivityTime returns when content was last stored for the download, or last arrived from a source that it waits for.
func (d *download) getActivityTime() time.Time {
	latest := d.progressTime
	addTime := func(candidate time.Time) {
		if candidate.After(latest) && candidate.After(d.startTime) {
			latest = candidate
		}
	}
	addLink := func(link Link) {
		addTime(link.LastReceived(transport.ClassEdit))
		addTime(link.LastReceived(transport.ClassBulk))
		addTime(link.LastBacklogProgress())
	}
	for _, child := range d.children {
		addTime(child.getActivityTime())
	}
	for _, h := range d.holders {
		if slices.ContainsFunc(d.units, h.hasUnit) {
			addLink(h.source.link)
		}
	}
	for _, pending := range d.units {
		if open := cmp.Or(pending.call, pending.blocker); open != nil {
			addLink(open.source.link)
		}
	}
	addTime(d.downloader.pusher.GetBlockTime(d.key.toPushKey()))
	return latest
}
