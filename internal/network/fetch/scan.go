package fetch

import (
	"bytes"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	scanPageSize = 512
	// A rescan follows a new source, and otherwise runs after maxRescanDelay. It first waits rescanDelayFactor times
	// the duration of the last one, within these bounds.
	minRescanDelay    = time.Second
	maxRescanDelay    = 30 * time.Second
	rescanDelayFactor = 4
)

// scanState tracks the goroutines that move the missing trees of a kept project from the index into the queue.
//
// Small and large trees have a scan each, which waits for room in the queue. A full queue drops stalled downloads.
// The reconciliation of content sets finds such a tree only if this peer lacks its root blob and a neighbor has it.
// So a rescan tracks those whose root blob is stored again, and keeps the search for further neighbors running.
type scanState struct {
	small, large scanner
	// hasUntrackedTrees is set when a stalled download was dropped. dropCount counts those.
	hasUntrackedTrees              bool
	dropCount                      uint64
	isRescanning, isSeekingHolders bool
	sourceAdded                    workqueue.Signal
}

type scanner struct{ isRunning, isRequested bool }

func newScanState() scanState { return scanState{sourceAdded: workqueue.NewSignal()} }

// ScanProject fetches all missing trees of project, if it is kept. It does not block.
func (q *Downloader) ScanProject(project claim.ProjectID) {
	q.group.Go(func() {
		if q.Content.CountMissing(project) > 0 {
			q.mutex.Lock()
			defer q.unlock()
			q.requestScanLocked(project, true)
			q.requestScanLocked(project, false)
		}
	})
}

func (q *Downloader) requestScanLocked(project claim.ProjectID, isForSmall bool) {
	state := q.getProjectLocked(project)
	scan := &state.scan.large
	if isForSmall {
		scan = &state.scan.small
	}
	if scan.isRequested = true; scan.isRunning {
		for index := range q.pools {
			q.pools[index].notifyLocked() // The scan may wait for room for an old version.
		}
		return
	}
	takeRequest := func() bool {
		q.mutex.Lock()
		defer q.unlock()
		scan.isRunning, scan.isRequested = scan.isRequested && state.isKept, false
		return scan.isRunning
	}
	scan.isRunning = q.group.Go(func() {
		for takeRequest() {
			q.admitMissing(project, state, scan, func(missing completeness.MissingTree) bool { return isSmall(missing.Root.Size) == isForSmall })
		}
	})
}

// admitMissing queues the missing trees that isSelected accepts, current versions first. scan is nil for a rescan.
func (q *Downloader) admitMissing(project claim.ProjectID, state *projectState, scan *scanner, isSelected func(completeness.MissingTree) bool) {
	hasOldVersions, isAborted := false, false
	for _, admitsOld := range []bool{false, true} {
		if isAborted || (admitsOld && !hasOldVersions) {
			return
		}
		// A new request may be for current versions, and its scan reaches the old versions again.
		isObsoleteLocked := func() bool { return !state.isKept || (admitsOld && scan != nil && scan.isRequested) }
		err := q.scanMissingPages(project, func(missing completeness.MissingTree) bool {
			if !isSelected(missing) || q.Content.GetTrees(project).IsAwaited(missing.Root) {
				return q.group.Context().Err() == nil
			}
			found := q.newBackgroundJob(project, missing)
			if found.wasDropped = scan == nil; found.priority == priorityOld && !admitsOld {
				hasOldVersions = true
			} else {
				isAborted = !q.waitForAdmission(q.group.Context(), found, isObsoleteLocked)
			}
			return !isAborted
		})
		if err != nil {
			q.Logger.Error("scan of missing trees failed", "project", project, "error", err)
			return
		}
	}
}

// scanMissingPages visits the missing trees of project until visit returns false. No iterator is open during a visit.
func (q *Downloader) scanMissingPages(project claim.ProjectID, visit func(completeness.MissingTree) bool) error {
	var from blob.Ref
	for hasMore := true; hasMore; {
		var page []completeness.MissingTree
		hasMore = false
		err := q.Content.ScanMissing(project, from, func(missing completeness.MissingTree) bool {
			if hasMore = len(page) >= scanPageSize && missing.Root.Ref != from; !hasMore {
				page = append(page, missing)
			}
			from = missing.Root.Ref
			return !hasMore
		})
		if err != nil {
			return err
		}
		for _, missing := range page {
			if !visit(missing) {
				return nil
			}
		}
	}
	return nil
}

func (q *Downloader) newBackgroundJob(project claim.ProjectID, missing completeness.MissingTree) job {
	result := job{key: treeKey{project, missing.Root}, priority: priorityCurrent, author: missing.Author}
	isCurrent, err := q.Fold.MayBeCurrent(project, missing.Permanode, missing.Root)
	if result.base = q.findBase(result.key, missing.Permanode, isCurrent); err == nil && !isCurrent {
		result.priority, result.precedesFootage = priorityOld, true
	}
	return result
}

func (q *Downloader) listMissingTrees(project claim.ProjectID, refs ...blob.Ref) []completeness.MissingTree {
	trees, err := q.Content.FindMissing(project, refs)
	if err != nil {
		q.Logger.Error("lookup of missing trees failed", "project", project, "error", err)
	}
	return trees
}

// FetchIfMissing starts fetching the missing trees of a kept project whose root blob is one of refs.
func (q *Downloader) FetchIfMissing(project claim.ProjectID, refs ...blob.Ref) {
	isAwaited := func(missing completeness.MissingTree) bool {
		return q.Content.GetTrees(project).IsAwaited(missing.Root)
	}
	q.admitMissingTrees(project, slices.DeleteFunc(q.listMissingTrees(project, refs...), isAwaited))
}

// FetchMissingTrees starts fetching trees that were just recorded as missing, if project is kept. With ScanProject,
// it gives every missing tree a download. It takes ownership of trees, and no mutex, since the commit path calls it.
func (q *Downloader) FetchMissingTrees(project claim.ProjectID, trees []completeness.MissingTree) {
	q.group.Go(func() {
		q.mutex.Lock()
		untracked := slices.DeleteFunc(trees, func(missing completeness.MissingTree) bool {
			d := q.downloads[treeKey{project, missing.Root}]
			if d != nil {
				d.renewLocked(missing.Author)
			}
			return !q.getProjectLocked(project).isKept || (d != nil && d.priority != priorityOld && !d.isNodeOnly)
		})
		q.unlock()
		q.admitMissingTrees(project, untracked)
	})
}

// admitMissingTrees tracks trees, and leaves those that find their pool full to a scan.
func (q *Downloader) admitMissingTrees(project claim.ProjectID, trees []completeness.MissingTree) {
	isLeftToScan := map[bool]bool{}
	for _, missing := range trees {
		isForSmall := isSmall(missing.Root.Size)
		if isLeftToScan[isForSmall] {
			continue
		}
		found := q.newBackgroundJob(project, missing)
		q.mutex.Lock()
		if q.getProjectLocked(project).isKept && q.admitJobLocked(found) == nil {
			q.requestScanLocked(project, isForSmall)
			isLeftToScan[isForSmall] = found.priority != priorityOld
		}
		q.unlock()
	}
}

func (q *Downloader) recordDropLocked(project claim.ProjectID) {
	state := q.getProjectLocked(project)
	state.scan.hasUntrackedTrees = true
	if state.scan.dropCount++; state.isKept && !state.scan.isRescanning {
		state.scan.sourceAdded.Reset()
		state.scan.isRescanning = q.group.Go(func() { q.runRescans(project, state) })
	}
}

// runRescans returns once every missing tree is tracked, or the project is not kept.
func (q *Downloader) runRescans(project claim.ProjectID, state *projectState) {
	ctx, scan := q.group.Context(), &state.scan
	for delay := minRescanDelay; timing.Sleep(ctx, delay) == nil; {
		select {
		case <-scan.sourceAdded:
			_ = timing.Sleep(ctx, minStallDuration) // The tracked trees get their offers before others displace them.
		case <-time.After(maxRescanDelay - delay):
		case <-ctx.Done():
			return
		}
		q.mutex.Lock()
		dropCount, startTime, hasUntracked := scan.dropCount, time.Now(), false
		q.unlock()
		q.admitMissing(project, state, nil, func(missing completeness.MissingTree) bool {
			key := treeKey{project, missing.Root}
			if q.isTracked(key) {
				return false
			}
			hasRootBlob := q.blobs.hasRootBlob(key)
			hasUntracked = hasUntracked || !hasRootBlob
			return hasRootBlob
		})
		q.mutex.Lock()
		hasUntracked = state.isKept && (hasUntracked || scan.dropCount != dropCount)
		scan.hasUntrackedTrees, scan.isRescanning, scan.isSeekingHolders = hasUntracked, hasUntracked, hasUntracked
		if q.unlock(); !hasUntracked {
			return
		}
		q.Topology.FindHolders(project, Search{Scope: SearchKnownContent})
		delay = min(max(rescanDelayFactor*time.Since(startTime), minRescanDelay), maxRescanDelay)
	}
}

// HasUntrackedTrees reports whether project has missing trees that no source is watched for. Their
// holders have to be found by reconciling content sets.
func (q *Downloader) HasUntrackedTrees(project claim.ProjectID) bool {
	hasMissing := q.Content.CountMissing(project) > 0
	q.mutex.Lock()
	defer q.unlock()
	state := q.getProjectLocked(project)
	state.scan.hasUntrackedTrees = state.scan.hasUntrackedTrees && hasMissing
	return state.scan.hasUntrackedTrees && state.isKept
}

// HasMissingInRange reports whether a missing tree of project has its root ref in [lower, upper).
// A nil upper is the end of the key space.
func (q *Downloader) HasMissingInRange(project claim.ProjectID, lower, upper []byte) (hasMissing bool) {
	var from blob.Ref
	copy(from[:], lower)
	err := q.Content.ScanMissing(project, from, func(missing completeness.MissingTree) bool {
		hasMissing = upper == nil || bytes.Compare(missing.Root.Ref[:], upper) < 0
		return false
	})
	if err != nil {
		q.Logger.Error("lookup of missing trees failed", "project", project, "error", err)
	}
	return hasMissing
}
