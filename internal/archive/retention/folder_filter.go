package retention

import (
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// FolderFilter reports whether a folder ignores the file at a path that is relative to it. It is called concurrently.
// Only the running folder knows its rules, so until it has set its pin again, that pin fetches nothing.
type FolderFilter func(path string) bool

// PinnedFiles tells which files the pins of a project cover now.
type PinnedFiles struct {
	state *projectState
	pins  []pin
	// paths has the present path of each of pins.
	paths PinnedPaths
}

// GetPinnedFiles returns the pinned files of a project.
func (p *Policy) GetPinnedFiles(project claim.ProjectID) (files PinnedFiles, err error) {
	if files.state, err = p.loadProject(project); err == nil {
		files.pins = files.state.settings.Load().pins
		files.paths, err = p.resolvePins(project, files.pins)
	}
	return files, err
}

// Contains reports whether a pin holds the file at path.
func (f PinnedFiles) Contains(path string) bool { return f.findReason(path) != 0 }

// findReason returns reasonPinnedPath, reasonPinUnfiltered or none.
func (f PinnedFiles) findReason(path string) (found reason) {
	for index, pinnedPath := range f.paths {
		if !slashpath.Contains(pinnedPath, path) {
			continue
		}
		owner := f.pins[index].owner
		if owner == "" {
			return reasonPinnedPath
		}
		filter, isKnown := f.state.folderFilters.Load(owner)
		if !isKnown {
			found = reasonPinUnfiltered
		} else if isIgnored := filter.(FolderFilter); isIgnored == nil || !isIgnored(strings.TrimPrefix(path[len(pinnedPath):], "/")) {
			return reasonPinnedPath
		}
	}
	return found
}
