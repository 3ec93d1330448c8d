package fetch

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
)

// A rescan follows a new source, and otherwise runs after maxRescanDelay. It first waits rescanDelayFactor times
// the duration of the last one, within these bounds.
const (
	minRescanDelay    = time.Second
	maxRescanDelay    = 30 * time.Second
	rescanDelayFactor = 4
)

// rescanState tracks the goroutine that seeks the trees of a kept project whose stalled downloads were dropped.
//
// The reconciliation of content sets finds such a tree only if this peer lacks its root blob and a neighbor has it.
// So a rescan tracks those whose root blob is stored again, and keeps the search for further neighbors running.
type rescanState struct {
	isRunning, isSeekingHolders bool
	// dropCount counts the dropped downloads.
	dropCount   uint64
	sourceAdded workqueue.Signal
}

// dropDownloadLocked removes a stalled download from memory.
func (f *Fetcher) dropDownloadLocked(dropped *download) {
	project := dropped.key.project
	state := f.getProjectLocked(project)
	state.hasUntrackedTrees = true
	if state.rescan.dropCount++; state.isKept && !state.rescan.isRunning {
		state.rescan.sourceAdded.Reset()
		state.rescan.isRunning = f.group.Go(scanner{fetcher: f, project: project, state: state, scan: &scanState{}}.runRescans)
	}
	f.finishDownloadLocked(dropped, errStalled)
}

// runRescans returns once every missing tree is tracked, or the project is not kept.
func (s scanner) runRescans() {
	f, rescan := s.fetcher, &s.state.rescan
	for delay := minRescanDelay; timing.Sleep(f.group.Context(), delay) == nil; {
		select {
		case <-rescan.sourceAdded:
			_ = timing.Sleep(f.group.Context(), minStallDuration) // The tracked trees get their offers before others displace them.
		case <-time.After(maxRescanDelay - delay):
		case <-f.group.Context().Done():
			return
		}
		f.mutex.Lock()
		dropCount, startTime := rescan.dropCount, time.Now()
		f.mutex.Unlock()
		hasUntracked := s.trackStoredRoots(true) && s.trackStoredRoots(false)
		f.mutex.Lock()
		hasUntracked = s.state.isKept && (hasUntracked || rescan.dropCount != dropCount)
		s.state.hasUntrackedTrees, rescan.isRunning, rescan.isSeekingHolders = hasUntracked, hasUntracked, hasUntracked
		if f.mutex.Unlock(); !hasUntracked {
			return
		}
		f.options.Topology.FindHolders(s.project, nil, SearchKnownContent)
		delay = min(max(rescanDelayFactor*time.Since(startTime), minRescanDelay), maxRescanDelay)
	}
}

// trackStoredRoots admits the untracked missing trees whose root blob is stored, or only those of current versions.
// It reports whether others may remain.
func (s scanner) trackStoredRoots(isCurrentOnly bool) (hasUntracked bool) {
	f := s.fetcher
	err := f.scanMissingPages(s.project, func(missing completeness.MissingTree) bool {
		f.mutex.Lock()
		isTracked := f.downloads[treeKey{s.project, missing.Root}] != nil
		if f.mutex.Unlock(); isTracked {
			return true
		}
		if _, isStored, err := f.options.Store.Stat(missing.Root.Ref); isStored && err == nil {
			job := f.newBackgroundJob(s.project, missing)
			if job.wasDropped = true; (!isCurrentOnly || job.priority != priorityOldVersion) && s.waitForAdmission(job) {
				return true
			}
		}
		hasUntracked = true
		return f.group.Context().Err() == nil
	})
	if err != nil {
		f.options.Logger.Error("rescan of missing trees failed", "project", s.project, "error", err)
	}
	return hasUntracked || err != nil
}
