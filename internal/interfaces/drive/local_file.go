package drive

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

// This file has the rules for the files that are never published.

var (
	systemPatterns    = strings.Split(saverule.SystemFilePatterns, " ")
	temporaryPatterns = append(saverule.ListTemporaryPatterns(), systemPatterns...)
)

func matchesAnyPattern(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, name) // The patterns are valid.
		return isMatch
	})
}

func isTemporaryName(name string) bool { return matchesAnyPattern(temporaryPatterns, name) }

// isDisposable reports whether s has a file that the operating system can create again.
func isDisposable(s *slot) bool {
	return s.file != nil && !s.file.IsDirectory && s.base.isZero() && matchesAnyPattern(systemPatterns, s.name)
}

func (d *Drive) removeDisposableLocked(parent *directory) {
	for _, s := range parent.slots {
		if isDisposable(s) {
			d.removeSlotLocked(s)
		}
	}
}

// isLocalOnly reports whether the name of s, which is outside bundles, is never published.
func isLocalOnly(s *slot) bool {
	return isSidecar(s) || (s.base.isZero() && !s.file.IsDirectory && isTemporaryName(s.name))
}

// recoverLocalFilesLocked moves the files that are never published from a deleted directory to its deepest listed
// ancestor, where the user can reach them. They keep temporary names.
func (d *Drive) recoverLocalFilesLocked(ctx context.Context, deleted *directory) (err error) {
	d.removeDisposableLocked(deleted)
	project, path := deleted.project, deleted.path
	var ancestor namespace.Entry
	for isRoot := false; ancestor.Type != apitype.TypeDirectory && !isRoot; isRoot = path == "" {
		path = slashpath.GetParent(path)
		if ancestor, err = d.getEntryLocked(ctx, project, path, d.getRemotePath(project, path)); err != nil {
			return err
		}
	}
	for _, s := range slices.Collect(maps.Values(deleted.slots)) {
		switch f := s.file; {
		case f == nil || !f.IsChanged || !s.base.isZero() || findDatabaseSlot(s) != nil:
		case f.handleCount > 0:
			err = errChanged // The next check repeats it.
		default:
			name := s.getRecoveredName()
			if !isTemporaryName(name) {
				name += ".tmp"
			}
			d.relinkSlotLocked(s, directoryKey{project, ancestor.Permanode}, path, name)
			d.options.Logger.Warn("moved a temporary file of the drive out of a deleted directory", "path", d.getSlotPath(s))
		}
	}
	return err
}
