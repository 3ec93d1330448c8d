package drive

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// ReleaseDelay bounds the time from the return of a close to its Release, which the kernel sends in the background.
const ReleaseDelay = 2 * time.Second

// mayBeClosedLocked reports whether the last writer of f may have closed it before requestTime, or is closing it.
func (d *Drive) mayBeClosedLocked(f *file, requestTime time.Time) bool {
	hasWriter := f.writerCount > 0 || (f.IsUnclosed && d.awaitsAttach)
	return f.releaseCount > 0 || (hasWriter && f.changeTime.Before(requestTime) && time.Since(requestTime) < ReleaseDelay)
}

// findAwaitedLocked returns a slot that isSelected accepts and whose publication waits for no program, or nil. That
// includes the files that were closed before requestTime, which may be zero.
func (d *Drive) findAwaitedLocked(requestTime time.Time, isSelected func(*slot) bool) *slot {
	const maxAwaitedDelay = time.Minute
	for s := range d.queue {
		if !isSelected(s) || needsCopy(s) {
			continue
		}
		if dueTime, isPending := getDueTime(s); (isPending && time.Until(dueTime) < maxAwaitedDelay) || (s.file != nil && s.file.isPublishing) {
			return s
		}
	}
	for _, f := range d.files {
		if !f.IsChanged || f.slot == nil || !d.mayBeClosedLocked(f, requestTime) || isTransient(f.slot) || isLocalOnly(f.slot) {
			continue
		}
		s := f.slot
		if root := s.directory.bundle; root != nil {
			s = root.slot
		}
		if s != nil && isSelected(s) {
			return s
		}
	}
	return nil
}

// DescribeAwaited returns "" once every file at, above or below path that programs had closed at requestTime is
// published, and else the reason.
func (d *Drive) DescribeAwaited(project claim.ProjectID, path string, requestTime time.Time) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s := d.findAwaitedLocked(requestTime, func(s *slot) bool {
		return s.directory.project == project && (slashpath.Contains(path, s.getPath()) || slashpath.Contains(s.getPath(), path))
	})
	switch {
	case s == nil:
		return ""
	case s.failure != nil:
		return d.describeSlotLocked(s)
	}
	return fmt.Sprintf("%q on the drive is being published", d.getSlotPath(s))
}

// getSlotPath returns the remote path of s.
func (d *Drive) getSlotPath(s *slot) string {
	if root := s.directory.bundle; root != nil && root.slot != nil {
		return d.getSlotPath(root.slot) + "/" + s.getPath()
	}
	return d.getRemotePath(s.directory.project, s.getPath())
}

// describeSlotLocked returns why s, which is outside bundles, needs the user's attention, or "".
func (d *Drive) describeSlotLocked(s *slot) string {
	switch {
	case s.failure != nil:
		return fmt.Sprintf("%q on the drive is not published yet: %v", d.getSlotPath(s), s.failure)
	case s.file == nil:
		return ""
	}
	for _, next := range append(s.file.listMemberSlots(), s) {
		isPublishable := !isTransient(next) && !isSidecar(next) && (next != s || !isLocalOnly(s))
		if next.file != nil && next.file.isInterrupted() && isPublishable {
			return fmt.Sprintf(`%q was open for writing when the drive stopped, so it may be partial and is not published; `+
				`in a writable mount, save it again, accept it with "touch", or overwrite it with the published version by "pmesh get"`, d.getSlotPath(next))
		}
	}
	return ""
}

// ListWarnings describes the files that the drive cannot publish.
func (d *Drive) ListWarnings() (warnings []string) {
	const maxWarningCount = 10
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.openErr != nil {
		return []string{d.openErr.Error()}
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

// CheckUnused implements retention.Overlay.
func (d *Drive) CheckUnused(project claim.ProjectID, roots []tree.Root) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	users := map[tree.Root]*slot{}
	for _, f := range d.files {
		if f.Project == project && f.slot != nil && !f.Source.isZero() && (f.SourceLength > 0 || f.IsDirectory) {
			users[f.Source.getOwnerRoot()] = f.slot
		}
	}
	for _, root := range roots {
		if s := users[root]; s != nil {
			return fmt.Errorf("%q on the drive has bytes of one of its versions; close, save or delete that file", d.getSlotPath(s))
		}
	}
	return d.openErr
}

// CheckEmpty implements retention.Overlay.
func (d *Drive) CheckEmpty(project claim.ProjectID) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var paths []string
	for _, s := range d.listPlainSlotsLocked() {
		if s.directory.project == project && !isDisposable(s) {
			paths = append(paths, d.getSlotPath(s))
		}
	}
	if len(paths) > 0 {
		return fmt.Errorf("the drive has %s, starting with %q", english.Plural(len(paths), "open or unpublished file", ""), slices.Min(paths))
	}
	return d.openErr
}
