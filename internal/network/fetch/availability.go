package fetch

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// unavailableRetryCount is the number of retries without progress after which a tree counts as unavailable.
// They take about 3.5 s, and ask the author and the other subscribers.
const unavailableRetryCount = 3

const nodeFetchConcurrency = 16

// DownloadState is what the fetcher knows about one tree.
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

// GetDownloadState returns the state of a tree.
func (f *Fetcher) GetDownloadState(project claim.ProjectID, root tree.Root) DownloadState {
	f.mutex.Lock()
	download, state := f.downloads[treeKey{project, root}], f.projects[project]
	if download == nil {
		// After the scans, each missing tree of a kept project is tracked or was dropped as stalled.
		mayBeDropped := state != nil && state.isKept && state.hasUntrackedTrees && !state.smallScan.isRunning && !state.largeScan.isRunning
		if f.mutex.Unlock(); mayBeDropped && len(f.listMissingTrees(project, root.Ref)) > 0 {
			return DownloadUnavailable
		}
		return DownloadNone
	}
	defer f.mutex.Unlock()
	return download.getStateLocked()
}

func (d *download) getStateLocked() DownloadState {
	hasChildInState := func(state DownloadState) bool {
		return slices.ContainsFunc(d.children, func(child *download) bool { return child.getStateLocked() == state })
	}
	switch {
	case d.state == stateFinished:
		return DownloadNone
	case d.isDiskFull || hasChildInState(DownloadDiskFull):
		return DownloadDiskFull
	case d.retryCount < unavailableRetryCount || hasChildInState(DownloadActive) || slices.ContainsFunc(d.holders, func(source *holder) bool { return source.isComplete }):
		return DownloadActive
	}
	return DownloadUnavailable
}

// HasWaitingReader reports whether a caller of FetchTree or FetchRange waits for the whole tree.
func (f *Fetcher) HasWaitingReader(project claim.ProjectID, root tree.Root) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	download := f.downloads[treeKey{project, root}]
	return download != nil && download.readerCount > 0
}

// AbortDownload stops the download of a tree and of its subtrees, unless a reader waits for it.
func (f *Fetcher) AbortDownload(project claim.ProjectID, root tree.Root) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if download := f.downloads[treeKey{project, root}]; download != nil {
		f.abortUnreadLocked(download)
	}
}

func (f *Fetcher) abortUnreadLocked(aborted *download) {
	if aborted.hasReader() {
		return
	}
	f.abortDownloadLocked(aborted)
	if aborted.key.root.Depth < 2 {
		return
	}
	for _, child := range f.downloads {
		if len(child.parents) == 1 && child.parents[0] == aborted {
			f.abortUnreadLocked(child)
		}
	}
}

// Submit adds a tree to the download queue. It waits while the queue is full.
func (f *Fetcher) Submit(ctx context.Context, request Request) error {
	project, version, holders := request.Project, request.Version, request.Holders
	job := f.newBackgroundJob(project, version)
	for ; len(holders) > 0 && job.sender == nil && isSmall(version.Root); holders = holders[1:] {
		f.mutex.Lock()
		for _, source := range f.getProjectLocked(project).sources {
			if source.link.Remote() == holders[0] {
				job.sender = source
			}
		}
		f.mutex.Unlock()
	}
	for delay := minScanDelay; ; delay = min(2*delay, maxScanDelay) {
		f.mutex.Lock()
		isAdmitted := f.downloads[job.key] != nil || f.admitJobLocked(job)
		f.mutex.Unlock()
		if isAdmitted {
			return nil
		}
		if err := timing.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// GetSourceEpoch returns a number that changes when project gets a new source, or a source delivers earlier content.
// Only then are trees that nobody had likely to be available.
func (f *Fetcher) GetSourceEpoch(project claim.ProjectID) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.getProjectLocked(project).sourceEpoch
}

// RetryAfterFreeing starts the downloads that wait for space again.
func (f *Fetcher) RetryAfterFreeing() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, download := range f.downloads {
		if download.isDiskFull {
			download.isDiskFull = false
			f.wakeDownloadLocked(download)
		}
	}
}

// FetchNodes stores the nodes of a tree, without its chunks.
func (f *Fetcher) FetchNodes(ctx context.Context, project claim.ProjectID, version completeness.Version) error {
	request := RangeRequest{Project: project, Root: version.Root, Author: version.Author, Length: version.Root.Size, IdleTimeout: maxRetryDelay}
	for level := []tree.Root{version.Root}; len(level) > 0 && level[0].Depth > 0; {
		var mutex sync.Mutex
		isNext := map[tree.Root]bool{}
		fetches, ctx := errgroup.WithContext(ctx)
		fetches.SetLimit(nodeFetchConcurrency)
		for _, node := range level {
			fetches.Go(func() error {
				children, err := f.fetchChildren(ctx, request, node)
				mutex.Lock()
				defer mutex.Unlock()
				for index := 0; index < len(children) && node.Depth > 1; index++ {
					isNext[children[index]] = true
				}
				return err
			})
		}
		if err := fetches.Wait(); err != nil {
			return err
		}
		level = slices.Collect(maps.Keys(isNext))
	}
	return nil
}
