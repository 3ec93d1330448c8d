package fetch

import (
	"bytes"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	scanPageSize = 512
	// A scan whose pool is full checks again after a delay that doubles within these bounds.
	minScanDelay = 2 * time.Millisecond
	maxScanDelay = time.Second
)

// scanState tracks the goroutine that moves a project's missing trees of one pool into memory.
type scanState struct {
	isRunning, isRequested bool
}

// ScanProject fetches all missing trees of project, if it is kept.
func (f *Fetcher) ScanProject(project claim.ProjectID) {
	if f.options.Content.CountMissing(project) == 0 {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requestScanLocked(project, true)
	f.requestScanLocked(project, false)
}

func (f *Fetcher) requestScanLocked(project claim.ProjectID, isSmallPool bool) {
	state := f.getProjectLocked(project)
	scanner := scanner{fetcher: f, project: project, state: state, scan: &state.largeScan, isSmallPool: isSmallPool}
	if isSmallPool {
		scanner.scan = &state.smallScan
	}
	scanner.scan.isRequested = true
	if !scanner.scan.isRunning {
		scanner.scan.isRunning = f.group.Go(scanner.runScans)
	}
}

type scanner struct {
	fetcher     *Fetcher
	project     claim.ProjectID
	state       *projectState
	scan        *scanState
	isSmallPool bool
}

func (s scanner) runScans() {
	for s.takeRequest() {
		hasOldVersions, err := s.runPass(true)
		if hasOldVersions && err == nil {
			_, err = s.runPass(false)
		}
		if err != nil {
			s.fetcher.options.Logger.Error("scan of missing trees failed", "project", s.project, "error", err)
		}
	}
}

func (s scanner) takeRequest() bool {
	s.fetcher.mutex.Lock()
	defer s.fetcher.mutex.Unlock()
	s.scan.isRunning, s.scan.isRequested = s.scan.isRequested && s.state.isKept, false
	return s.scan.isRunning
}

// runPass admits the missing trees of the scanner's pool, or only those of current versions.
func (s scanner) runPass(isCurrentOnly bool) (hasSkipped bool, err error) {
	isAborted := false
	err = s.fetcher.scanMissingPages(s.project, func(missing completeness.MissingTree) bool {
		if isSmall(missing.Root) != s.isSmallPool {
			return true
		}
		if job := s.fetcher.newBackgroundJob(s.project, missing); isCurrentOnly && job.priority == priorityOldVersion {
			hasSkipped = true
		} else {
			isAborted = !s.waitForAdmission(job)
		}
		return !isAborted
	})
	return hasSkipped && !isAborted, err
}

// scanMissingPages visits the missing trees of project until visit returns false. No iterator is open during a visit.
func (f *Fetcher) scanMissingPages(project claim.ProjectID, visit func(completeness.MissingTree) bool) error {
	var from blob.Ref
	for hasMore := true; hasMore; {
		var page []completeness.MissingTree
		hasMore = false
		err := f.options.Content.ScanMissing(project, from, func(missing completeness.MissingTree) bool {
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

// waitForAdmission tracks job once its pool has room. It returns false if the pass should end.
func (s scanner) waitForAdmission(job downloadJob) bool {
	for delay := minScanDelay; ; delay = min(2*delay, maxScanDelay) {
		s.fetcher.mutex.Lock()
		// A new request may be for current versions, and its scan reaches the old versions again.
		isObsolete := !s.state.isKept || (s.scan.isRequested && job.priority == priorityOldVersion)
		isAdmitted := !isObsolete && s.fetcher.admitJobLocked(job)
		s.fetcher.mutex.Unlock()
		if isAdmitted || isObsolete {
			return isAdmitted
		}
		if timing.Sleep(s.fetcher.group.Context(), delay) != nil {
			return false
		}
	}
}

func (f *Fetcher) newBackgroundJob(project claim.ProjectID, missing completeness.MissingTree) downloadJob {
	job := downloadJob{key: treeKey{project, missing.Root}, priority: rankBySize(missing.Root.Size), author: missing.Author}
	isCurrent, err := f.options.Fold.MayBeCurrent(project, missing.Permanode, missing.Root)
	if job.base = f.findBase(job.key, missing.Permanode, isCurrent); err == nil && !isCurrent {
		job.priority = priorityOldVersion
	} else if job.hasDelta() {
		job.priority = prioritySmallFile
	}
	return job
}

// scanMissingTrees is completeness.Tracker.ScanMissing for callers that can only log an index error.
func (f *Fetcher) scanMissingTrees(project claim.ProjectID, from blob.Ref, visit func(completeness.MissingTree) bool) {
	if err := f.options.Content.ScanMissing(project, from, visit); err != nil {
		f.options.Logger.Error("lookup of missing trees failed", "project", project, "error", err)
	}
}

func (f *Fetcher) listMissingTrees(project claim.ProjectID, refs ...blob.Ref) []completeness.MissingTree {
	trees, err := f.options.Content.FindMissing(project, refs)
	if err != nil {
		f.options.Logger.Error("lookup of missing trees failed", "project", project, "error", err)
	}
	return trees
}

// FetchIfMissing starts fetching the missing trees of a kept project whose root blob is one of refs.
func (f *Fetcher) FetchIfMissing(project claim.ProjectID, refs ...blob.Ref) {
	f.admitMissingTrees(project, f.listMissingTrees(project, refs...))
}

// FetchMissingTrees starts fetching trees that were just recorded as missing, if project is kept. With
// ScanProject, it gives every missing tree a download. It takes ownership of trees and does not block.
func (f *Fetcher) FetchMissingTrees(project claim.ProjectID, trees []completeness.MissingTree) {
	f.group.Go(func() { f.fetchMissingTrees(project, trees) })
}

func (f *Fetcher) fetchMissingTrees(project claim.ProjectID, trees []completeness.MissingTree) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.getProjectLocked(project).isKept {
		return
	}
	untracked := slices.DeleteFunc(trees, func(missing completeness.MissingTree) bool {
		download := f.downloads[treeKey{project, missing.Root}]
		if download != nil {
			download.renewRequestLocked(missing.Author)
		}
		return download != nil && download.priority != priorityOldVersion
	})
	if len(untracked) > 0 {
		f.group.Go(func() { f.admitMissingTrees(project, untracked) })
	}
}

// admitMissingTrees tracks trees, and leaves those that find their pool full to a scan.
func (f *Fetcher) admitMissingTrees(project claim.ProjectID, trees []completeness.MissingTree) {
	isLeftToScan := map[*pool]bool{}
	for _, missing := range trees {
		pool := f.getPool(isSmall(missing.Root))
		if isLeftToScan[pool] {
			continue
		}
		job := f.newBackgroundJob(project, missing)
		f.mutex.Lock()
		if f.getProjectLocked(project).isKept && !f.admitJobLocked(job) {
			f.requestScanLocked(project, isSmall(missing.Root))
			// The large pool may still have room for a tree that ranks higher.
			isLeftToScan[pool] = job.priority == prioritySmallFile
		}
		f.mutex.Unlock()
	}
}

// HasUntrackedTrees reports whether project has missing trees that no source is watched for. Their
// holders have to be found by reconciling content sets.
func (f *Fetcher) HasUntrackedTrees(project claim.ProjectID) bool {
	hasMissing := f.options.Content.CountMissing(project) > 0
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state := f.getProjectLocked(project)
	state.hasUntrackedTrees = state.hasUntrackedTrees && hasMissing
	return state.hasUntrackedTrees && state.isKept
}

// HasMissingInRange reports whether a missing tree of project has its root ref in [lower, upper).
// A nil upper is the end of the key space.
func (f *Fetcher) HasMissingInRange(project claim.ProjectID, lower, upper []byte) (hasMissing bool) {
	var from blob.Ref
	copy(from[:], lower)
	f.scanMissingTrees(project, from, func(missing completeness.MissingTree) bool {
		hasMissing = upper == nil || bytes.Compare(missing.Root.Ref[:], upper) < 0
		return false
	})
	return hasMissing
}
