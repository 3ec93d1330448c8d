package upload

import (
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// directoryID identifies a directory across projects.
type directoryID struct {
	project   claim.ProjectID
	permanode blob.Ref
}

// transferMap maps each directory that was moved to another project to its copy.
type transferMap map[directoryID]directoryID

// findTransfers follows the directories of records through all moves between projects.
func (r *Registry) findTransfers(records []*record) (transferMap, error) {
	transfers, pending := transferMap{}, map[claim.ProjectID][]blob.Ref{}
	for _, next := range records {
		for _, permanode := range next.Directories {
			pending[next.getProject()] = append(pending[next.getProject()], permanode)
		}
	}
	for len(pending) > 0 {
		copies := map[claim.ProjectID][]blob.Ref{}
		for project, permanodes := range pending {
			err := r.options.Namespace.ReadLocator(project, func(locator namespace.Locator) {
				for _, permanode := range permanodes {
					source := directoryID{project, permanode}
					if _, isVisited := transfers[source]; isVisited {
						continue
					}
					if destination, copied, isTransferred := locator.FindTransfer(permanode); isTransferred {
						transfers[source], copies[destination] = directoryID{destination, copied}, append(copies[destination], copied)
					}
				}
			})
			if err != nil {
				return nil, err
			}
		}
		pending = copies
	}
	return transfers, nil
}

// projectView locates the directories of any project's records in the snapshot of one project.
type projectView struct {
	namespace.Locator
	project   claim.ProjectID
	transfers transferMap
}

// listPaths returns the current or last paths, in v.project, of a directory of upload and of its copies.
func (v projectView) listPaths(upload *record, permanode blob.Ref) (paths []string) {
	id, exists := directoryID{upload.getProject(), permanode}, true
	for moveCount := 0; exists && moveCount <= len(v.transfers); moveCount++ {
		if id.project == v.project {
			if path, isKnown := v.GetPath(id.permanode); isKnown {
				paths = append(paths, path)
			}
		}
		id, exists = v.transfers[id]
	}
	return paths
}

// findEntry returns what is listed at the current or last path of a saved file, and whether that has the saved content.
// A conflict copy counts only if the file was declared under its name.
func (d *declaration) findEntry(locator namespace.Locator, saved savedFile) (entry namespace.Entry, isIntact bool) {
	if saved.Ref.IsZero() {
		return entry, false
	}
	if saved.Image != nil {
		saved = *saved.Image
	}
	path, _ := locator.GetPath(saved.Permanode)
	if entry, _ = locator.FindEntry(path); entry.Content.Root.Ref == saved.Ref {
		return entry, true
	}
	_, name := d.getLocation(saved.Index)
	entry, _ = locator.FindEntry(slashpath.Join(slashpath.GetParent(path), name))
	return entry, entry.IsConflict && entry.Content.Root.Ref == saved.Ref
}
