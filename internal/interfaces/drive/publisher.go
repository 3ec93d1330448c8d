package drive

import (
	"context"
	"errors"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

const (
	// minPassInterval gathers the files of one command into few claims.
	minPassInterval = 5 * time.Millisecond
	// After a pass the publisher pauses for passIdleRatio times its duration, in which it has held the mutex.
	passIdleRatio = 10
	// burstJobInterval separates the small jobs while a program closes file after file. Each commit blocks all requests.
	burstJobInterval = 500 * time.Millisecond
	// directoryCheckInterval is the time between two searches for slots whose directories were deleted elsewhere.
	directoryCheckInterval = time.Second
	// Files of up to maxSmallFileSize share a job, which has at most maxJobFileCount files and about maxJobBytes.
	maxSmallFileSize = 4 << 20
	maxJobFileCount  = 1024
	maxJobBytes      = 32 << 20
	maxLargeJobCount = 2
	// The delay after a failed publication doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay, maxRetryDelay = 50 * time.Millisecond, 5 * time.Second
	// fetchIdleTimeout is how long the publisher's fetch may receive nothing before it is reported and repeated.
	fetchIdleTimeout = 5 * time.Second
)

func (d *Drive) startPublisherLocked() {
	if d.claims == nil {
		d.claims = d.peer.Bus().Subscribe(event.Filter{Types: []event.Type{event.Applied}}, 1)
		d.hasUncheckedClaims = true
		d.tasks.Go(func() { d.runPublisher(d.tasks.Context()) })
		d.tasks.Go(func() { d.syncLockFiles(d.tasks.Context()) })
	}
}

func (d *Drive) runPublisher(ctx context.Context) {
	var nextCheckTime time.Time
	for pause := minPassInterval; timing.Sleep(ctx, pause) == nil; {
		var wakeTime time.Time
		hasGarbage := false
		_ = d.runLocked(ctx, func() error { // The sync below repeats a failure of the journal.
			startTime := time.Now()
			if startTime.After(nextCheckTime) {
				for project := range d.unreconciled {
					if !d.peer.Replication().IsCatchingUp(project) {
						_ = d.reconcileLocked(ctx, project) // Each request for the project reports the error.
					}
				}
				d.checkDirectoriesLocked(ctx)
				nextCheckTime = startTime.Add(directoryCheckInterval)
			}
			if wakeTime = d.startJobsLocked(ctx); len(d.directories) > 0 && (wakeTime.IsZero() || wakeTime.After(nextCheckTime)) {
				wakeTime = nextCheckTime
			}
			hasGarbage = len(d.garbage) > 0
			pause = min(max(minPassInterval, passIdleRatio*time.Since(startTime)), saverule.MinDelay)
			return nil
		})
		if hasGarbage {
			if err := d.syncJournal(); err != nil {
				d.options.Logger.Warn("cannot sync the journal of the drive", "error", err)
				wakeTime = time.Now().Add(directoryCheckInterval)
			}
		}
		var timer <-chan time.Time
		if !wakeTime.IsZero() {
			timer = time.After(time.Until(wakeTime))
		}
		select {
		case <-d.wake:
		case <-timer:
		case <-ctx.Done():
		}
	}
}

// checkDirectoriesLocked follows the moves of the directories that have slots. It creates a deleted one again if it has
// a file to publish, which would otherwise be out of reach.
func (d *Drive) checkDirectoriesLocked(ctx context.Context) {
	if !d.hasUncheckedClaims {
		return
	}
	d.hasUncheckedClaims = false
	for _, parent := range d.directories {
		if project, _ := d.peer.Catalog().GetProject(parent.project); project.Mode == catalog.ModeNone {
			d.removeDisposableLocked(parent)
		}
		if _, isUnreconciled := d.unreconciled[parent.project]; isUnreconciled {
			d.hasUncheckedClaims = true
			continue
		}
		hasChange := false
		for _, s := range parent.slots {
			hasChange = hasChange || (s.file != nil && s.file.IsChanged && !isLocalOnly(s))
		}
		_, _, err := d.locateDirectoryLocked(ctx, parent, hasChange)
		if errors.Is(err, ErrNotFound) {
			err = d.recoverLocalFilesLocked(ctx, parent)
		}
		d.hasUncheckedClaims = d.hasUncheckedClaims || err != nil
	}
}

// getDueTime returns when s can be published. isPending is false if that needs a further change of s.
func getDueTime(s *slot) (dueTime time.Time, isPending bool) {
	f := s.file
	switch {
	case f == nil:
		dueTime = s.changeTime.Add(getRemovalDelay(s))
	case needsCopy(s):
		dueTime = f.changeTime.Add(saverule.LargeDelay) // Most backups are removed after their save.
	case !f.IsChanged || f.movedFrom != nil || isLocalOnly(s):
		return time.Time{}, false
	case f.IsDirectory:
		if dueTime, isPending = getBundleDueTime(f); !isPending {
			return dueTime, false
		}
	default:
		delay, isComplete := getFileDelay(s)
		if dueTime = f.changeTime.Add(delay); !isComplete {
			return dueTime, false
		}
	}
	if s.retryTime.After(dueTime) {
		return s.retryTime, true
	}
	return dueTime, true
}

// isStoredEarly reports whether the file of s is stored during its delay. Its job then waits for the rest of that. After
// one attempt in vain it is not, because a program may keep reopening it.
func isStoredEarly(s *slot) bool {
	f := s.file
	return f != nil && f.Size > saverule.MaxMediumSize && f.SourceLength == 0 && !f.IsUnclosed && f.Header != headerDatabase && s.retryTime.IsZero()
}

// getRemovalDelay returns how long the name of s may be absent within one save. That is longer if the save is likely, or
// if it would otherwise replace a version that no program has read.
func getRemovalDelay(s *slot) time.Duration {
	const slowSaveDelay = 3 * time.Second
	if moved := s.movedFile; !s.loadedClaim.IsZero() || (moved != nil && moved.slot != nil && isTemporaryName(moved.slot.name)) {
		return slowSaveDelay
	}
	return saverule.AbsenceDelay
}

// getFileDelay returns how long the file of s must be unchanged to count as complete.
func getFileDelay(s *slot) (delay time.Duration, isComplete bool) {
	f := s.file
	switch {
	case f.isInterrupted() || f.activeWriteCount > 0:
		return 0, false
	case !f.IsUnclosed && f.hasSourceBytes():
		return saverule.MinDelay, true
	case !f.IsUnclosed:
		return saverule.GetSaveDelay(f.Size, true), true
	case isConsistentDatabase(s):
		return max(saverule.MediumDelay, saverule.GetSaveDelay(f.Size, true)), true
	}
	publishedSize := max(s.base.Content.Root.Size, f.Source.Content.Root.Size)
	wasPublished := !s.base.isZero() || !f.Source.isZero()
	return saverule.OpenFileDelay, wasPublished && f.Header != headerDatabase && saverule.IsOpenFileComplete(f.Size, publishedSize, saverule.OpenFileDelay)
}

// startJobsLocked publishes the removals that are due, starts jobs for the files that are, and returns the next due time or zero.
func (d *Drive) startJobsLocked(ctx context.Context) (wakeTime time.Time) {
	now := time.Now()
	var removals []*slot
	var smallFiles []*file
	var smallBytes int64
	isInBurst := false
	for s := range d.queue {
		f := s.file
		if _, isUnreconciled := d.unreconciled[s.directory.project]; isUnreconciled || (f != nil && f.isPublishing) {
			continue
		}
		dueTime, isPending := getDueTime(s)
		if isPending && isStoredEarly(s) {
			dueTime = f.changeTime.Add(saverule.MinDelay)
		}
		switch {
		case !isPending:
			delete(d.queue, s)
			d.settleSlotLocked(s)
		case dueTime.After(now):
			if wakeTime.IsZero() || dueTime.Before(wakeTime) {
				wakeTime = dueTime
			}
			isInBurst = isInBurst || (f != nil && dueTime.Sub(now) <= saverule.MinDelay)
		case f == nil:
			removals = append(removals, s)
		case needsCopy(s):
			d.startCopyLocked(ctx, f)
		case !f.IsDirectory && f.Header != headerDatabase && d.peer.Catalog().CheckWriteAccess(f.Project) != nil:
			// A query may have changed a database or a bundle, which only its job can tell.
			d.recordFailureLocked(s, d.peer.Catalog().CheckWriteAccess(f.Project))
		case !d.isSmallLocked(f):
			d.startJobLocked(ctx, []*file{f}, false)
		case !d.hasSmallJob && len(smallFiles) < maxJobFileCount && smallBytes < maxJobBytes && (len(smallFiles) == 0 || smallFiles[0].Project == f.Project):
			smallFiles, smallBytes = append(smallFiles, f), smallBytes+f.extents.byteCount
		}
	}
	isFull := len(smallFiles) == maxJobFileCount || smallBytes >= maxJobBytes
	if isDeferred := isInBurst && !isFull && now.Sub(d.smallJobTime) < burstJobInterval; len(smallFiles) > 0 && !isDeferred {
		d.smallJobTime = now
		d.startJobLocked(ctx, smallFiles, true)
	}
	if len(removals) > 0 {
		d.commitRemovalsLocked(ctx, removals[:min(len(removals), maxJobFileCount)])
		d.wake.Notify()
	}
	return wakeTime
}

// isSmallLocked reports whether storing f neither takes long nor waits for another device.
func (d *Drive) isSmallLocked(f *file) bool {
	switch {
	case f.IsDirectory:
		return false
	case f.hasSourceBytes() && f.Header != headerDatabase && d.isListed(f.Project, f.Source):
		return true
	case f.Size > maxSmallFileSize:
		return false
	case f.SourceLength == 0:
		return true
	}
	isComplete, _ := d.peer.Content().IsComplete(f.Project, f.Source.Content.Root) // The job reports the error.
	return isComplete
}

// isListed reports whether source is the current version of a file, whose bytes other devices then keep.
func (d *Drive) isListed(project claim.ProjectID, source version) bool {
	isCurrent, _ := d.peer.Fold().IsCurrent(project, source.Permanode, source.Content.Root) // A failure only causes a fetch.
	return isCurrent && source.MemberPath == ""
}

// errChanged ends the publication of a file that has changed meanwhile. That change has queued it again.
var errChanged = errors.New("the file has changed during its publication")

func (d *Drive) recordFailureLocked(s *slot, err error) {
	if errors.Is(err, errChanged) || errors.Is(err, context.Canceled) {
		s.retryTime = time.Now().Add(minRetryDelay)
		return
	}
	if s.failure == nil {
		d.options.Logger.Warn("cannot publish a change of the drive yet", "path", d.getSlotPath(s), "error", err)
	}
	s.retryDelay = min(max(2*s.retryDelay, minRetryDelay), maxRetryDelay)
	s.failure, s.retryTime = err, time.Now().Add(s.retryDelay)
}

// isAdvancingLocked reports whether the publisher is about to free space without any help.
func (d *Drive) isAdvancingLocked() bool {
	if d.syncErr == nil && (len(d.garbage) > 0 || d.removalCount > 0) {
		return true
	}
	return d.findAwaitedLocked(time.Time{}, func(s *slot) bool { return s.failure == nil && s.file != nil }) != nil
}
