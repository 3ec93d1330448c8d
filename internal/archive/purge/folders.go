package purge

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Folders reports the purged files that the synced folders of this device may still have.
type Folders interface {
	// HasStalledFolder reports whether a synced folder of project is blocked or paused.
	HasStalledFolder(project claim.ProjectID) bool
	// ListIgnoredCopies returns the paths, relative to their folders, of the purged versions of permanodes
	// that are still on the disk because they were ignored after they had synced.
	ListIgnoredCopies(project claim.ProjectID, permanodes []blob.Ref) ([]string, error)
}

// SetFolders installs folders.
func (s *Service) SetFolders(folders Folders) { s.folders.Store(&folders) }

// describeIgnoredCopies returns "" if no synced folder has an ignored file of purge.
func (s *Service) describeIgnoredCopies(purge catalog.Purge) string {
	folders := s.folders.Load()
	if folders == nil || purge.IsPrune {
		return ""
	}
	var paths []string
	for _, list := range purge.Lists {
		var permanodes []blob.Ref
		readErr := s.readListedFiles(purge, list, func(_ *fold.View, file claim.PurgedFile) { permanodes = append(permanodes, file.Permanode) })
		found, err := (*folders).ListIgnoredCopies(purge.Project, permanodes)
		if err := errors.Join(readErr, err); err != nil {
			return fmt.Sprintf("cannot search the synced folders for ignored files: %v", err)
		}
		paths = append(paths, found...)
	}
	if slices.Sort(paths); len(paths) == 0 {
		return ""
	}
	paths = slices.Compact(paths)
	return fmt.Sprintf("a synced folder still has %s, starting with %q", english.Plural(len(paths), "ignored file", ""), paths[0])
}
