package drive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

const (
	// minPassInterval gathers the files of one command into few claims.
	minPassInterval = 5 * time.Millisecond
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

var temporaryPatterns = saverule.ListTemporaryPatterns()

func isTemporaryName(name string) bool {
	return slices.ContainsFunc(temporaryPatterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, name) // The patterns are valid.
		return isMatch
	})
}

func (d *Drive) startPublisherLocked() {
	if d.claims == nil {
		d.claims = d.peer.Bus().Subscribe(event.Filter{Types: []event.Type{event.Applied}}, 1)
		d.hasUncheckedClaims = true
		d.tasks.Go(func() { d.runPublisher(d.tasks.Context()) })
	}
}

func (d *Drive) runPublisher(ctx context.Context) {
	for nextCheckTime := (time.Time{}); timing.Sleep(ctx, minPassInterval) == nil; {
		var wakeTime time.Time
		hasGarbage := false
		_ = d.runLocked(ctx, func() error { // The sync below repeats a failure of the journal.
			if now := time.Now(); now.After(nextCheckTime) {
				d.checkDirectoriesLocked(ctx)
				nextCheckTime = now.Add(directoryCheckInterval)
			}
			if wakeTime = d.startJobsLocked(ctx); len(d.directories) > 0 && (wakeTime.IsZero() || wakeTime.After(nextCheckTime)) {
				wakeTime = nextCheckTime
			}
			hasGarbage = len(d.garbage) > 0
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
// a file that only this device has, which would otherwise be out of reach.
func (d *Drive) checkDirectoriesLocked(ctx context.Context) {
	if !d.hasUncheckedClaims {
		return
	}
	d.hasUncheckedClaims = false
	for _, parent := range d.directories {
		hasChange := false
		for _, s := range parent.slots {
			hasChange = hasChange || (s.file != nil && s.file.IsChanged)
		}
		if _, _, err := d.locateDirectoryLocked(ctx, parent, hasChange); err != nil {
			d.hasUncheckedClaims = true
		}
	}
}

// getDueTime returns when s can be published. isPending is false if that needs a further change of s.
func getDueTime(s *slot) (dueTime time.Time, isPending bool) {
	f := s.file
	switch {
	case f == nil:
		dueTime = s.changeTime.Add(saverule.AbsenceDelay)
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

// isLocalOnly reports whether the name of s, which is outside bundles, is never published.
func isLocalOnly(s *slot) bool {
	return isSidecar(s) || (s.base.isZero() && !s.file.IsDirectory && isTemporaryName(s.name))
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
	for s := range d.queue {
		f := s.file
		if f != nil && f.isPublishing {
			continue
		}
		dueTime, isPending := getDueTime(s)
		switch {
		case !isPending:
			delete(d.queue, s)
			d.settleSlotLocked(s)
		case dueTime.After(now):
			if wakeTime.IsZero() || dueTime.Before(wakeTime) {
				wakeTime = dueTime
			}
		case f == nil:
			removals = append(removals, s)
		case !d.isSmallLocked(f):
			d.startJobLocked(ctx, []*file{f}, false)
		case !d.hasSmallJob && len(smallFiles) < maxJobFileCount && smallBytes < maxJobBytes && (len(smallFiles) == 0 || smallFiles[0].Project == f.Project):
			smallFiles, smallBytes = append(smallFiles, f), smallBytes+f.extents.byteCount
		}
	}
	if len(smallFiles) > 0 {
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
	case f.hasSourceBytes() && f.Source.MemberPath == "" && f.Header != headerDatabase:
		return true
	case f.Size > maxSmallFileSize:
		return false
	case f.SourceLength == 0:
		return true
	}
	isComplete, _ := d.peer.Content().IsComplete(f.Project, f.Source.Content.Root) // The job reports the error.
	return isComplete
}

// errChanged ends the publication of a file that has changed meanwhile. That change has queued it again.
var errChanged = errors.New("the file has changed during its publication")

func (d *Drive) recordFailureLocked(s *slot, err error) {
	if errors.Is(err, errChanged) || errors.Is(err, context.Canceled) {
		s.retryTime = time.Now().Add(minRetryDelay)
		return
	}
	if s.failure == nil {
		d.options.Logger.Warn("cannot publish a change of the drive yet", "path", d.getRemotePath(s.directory.project, s.getPath()), "error", err)
	}
	s.retryDelay = min(max(2*s.retryDelay, minRetryDelay), maxRetryDelay)
	s.failure, s.retryTime = err, time.Now().Add(s.retryDelay)
}

// isAdvancingLocked reports whether the publisher is about to free space without any help.
func (d *Drive) isAdvancingLocked() bool {
	if d.syncErr == nil && (len(d.garbage) > 0 || d.removalCount > 0) {
		return true
	}
	return d.findAwaitedLocked(func(s *slot) bool { return s.failure == nil && s.file != nil }) != nil
}

// findAwaitedLocked returns a slot that isSelected accepts and whose publication waits for no program, or nil.
func (d *Drive) findAwaitedLocked(isSelected func(*slot) bool) *slot {
	const maxAwaitedDelay = time.Minute
	for s := range d.queue {
		if !isSelected(s) {
			continue
		}
		if dueTime, isPending := getDueTime(s); (isPending && time.Until(dueTime) < maxAwaitedDelay) || (s.file != nil && s.file.isPublishing) {
			return s
		}
	}
	return nil
}

// DescribeAwaited returns "" once every file of project that programs have closed is published, and else the reason.
func (d *Drive) DescribeAwaited(project claim.ProjectID) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s := d.findAwaitedLocked(func(s *slot) bool { return s.directory.project == project })
	switch {
	case s == nil:
		return ""
	case s.failure != nil:
		return d.describeSlotLocked(s)
	}
	return fmt.Sprintf("%q on the drive is being published", d.getRemotePath(project, s.getPath()))
}

// describeSlotLocked returns why s needs the user's attention, or "".
func (d *Drive) describeSlotLocked(s *slot) string {
	remotePath := d.getRemotePath(s.directory.project, s.getPath())
	if s.failure != nil {
		return fmt.Sprintf("%q on the drive is not published yet: %v", remotePath, s.failure)
	}
	if s.file == nil {
		return ""
	}
	isInterrupted := s.file.isInterrupted() && !isLocalOnly(s)
	for _, member := range s.file.listMemberSlots() {
		if member.file != nil && member.file.isInterrupted() && !isTransient(member) && !isSidecar(member) && !isInterrupted {
			isInterrupted, remotePath = true, remotePath+"/"+member.getPath()
		}
	}
	if !isInterrupted {
		return ""
	}
	return fmt.Sprintf(`%q was open for writing when the drive stopped, so it may be partial and is not published; save it again, delete it, or accept it with "touch" in a writable mount`, remotePath)
}

// ListWarnings describes the files that the drive cannot publish.
func (d *Drive) ListWarnings() (warnings []string) {
	const maxWarningCount = 10
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.openErr != nil {
		return []string{fmt.Sprintf("the unpublished files of the drive cannot be read: %v", d.openErr)}
	}
	for _, s := range d.listPlainSlotsLocked() {
		if warning := d.describeSlotLocked(s); warning != "" {
			warnings = append(warnings, warning)
		}
	}
	if slices.Sort(warnings); len(warnings) > maxWarningCount {
		return append(warnings[:maxWarningCount], fmt.Sprintf("%d more files on the drive are not published", len(warnings)-maxWarningCount))
	}
	return warnings
}
