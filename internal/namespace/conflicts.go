package namespace

import (
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/blob"
	"github.com/permanode-mesh/pmesh/internal/claim"
	"github.com/permanode-mesh/pmesh/internal/errcode"
	"github.com/permanode-mesh/pmesh/internal/fold"
	"github.com/permanode-mesh/pmesh/internal/slashpath"
)

// conflictScan visits the conflicts of one snapshot.
type conflictScan struct {
	*resolver
	visit func(Conflict) error
	// isReported has the real paths of the shared names and conflicts that were already examined.
	isReported map[string]bool
}

// ListConflicts calls visit for each conflict of the project, in no particular order, until visit
// returns an error or fs.SkipAll. It reads the fold's candidates and the children of merged directories.
func (n *Namespace) ListConflicts(ctx context.Context, project claim.ProjectID, visit func(Conflict) error) error {
	return n.runQuery(ctx, project, "", func(r *resolver, _ string) error {
		scan := conflictScan{resolver: r, visit: visit, isReported: map[string]bool{}}
		isDeleteReported := map[string]bool{}
		for permanode := range r.view.ScanConflictCandidates() {
			err := ctx.Err()
			path, isListed := r.view.GetPath(permanode)
			if err == nil && isListed && !scan.isReported[path] {
				err = scan.visitGroup(r.findGroup(path))
			}
			if err == nil && r.view.IsDeletedDuringMove(permanode) && !isDeleteReported[path] {
				isDeleteReported[path] = true
				err = scan.visitDeletedDirectory(path)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *conflictScan) reportItem(kind apitype.ConflictKind, source *item) error {
	return s.visitEntry(source, func(entry Entry) error { return s.visit(Conflict{Kind: kind, Entry: entry}) })
}

// visitGroup reports the conflicts of one real name.
func (s *conflictScan) visitGroup(parent *item, group []fold.Child) (err error) {
	for index, next := range s.scanGroup(parent, group, 0) {
		if index == 0 {
			if s.isReported[next.path] {
				return nil
			}
			s.isReported[next.path] = true
		}
		if kind := classifyItem(next); kind != "" {
			err = s.reportItem(kind, next)
		}
		if err == nil && next.isDirectory() {
			err = s.visitMergedDirectory(next)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// classifyItem returns the empty kind for an item that is no conflict.
func classifyItem(listed *item) apitype.ConflictKind {
	if listed.isConflict {
		return apitype.ConflictCopy
	}
	for _, member := range listed.members {
		if member.IsBreaker() {
			return apitype.ConflictCycle
		}
		if member.IsOrphan() {
			return apitype.ConflictOrphan
		}
	}
	return ""
}

// visitMergedDirectory finds equal names under different parents, of which the fold has no candidate.
func (s *conflictScan) visitMergedDirectory(directory *item) error {
	parents := directory.listParents()
	if len(parents) < 2 {
		return nil
	}
	for group := range s.view.ScanChildren(parents, fold.Listed, "") {
		if len(group) > 1 {
			if err := s.visitGroup(directory, group); err != nil {
				return err
			}
		}
	}
	return nil
}

// findDeletedDuringMove returns the directories at path whose delete did not see their move.
func (r *resolver) findDeletedDuringMove(path string) []fold.Child {
	directories, _ := partitionChildren(r.findAllChildren(path))
	return slices.DeleteFunc(directories, func(directory fold.Child) bool { return !r.view.IsDeletedDuringMove(directory.Permanode) })
}

func (s *conflictScan) visitDeletedDirectory(path string) error {
	directories := s.findDeletedDuringMove(path)
	point, isDeleted := s.findUndeletePoint(directories)
	if !isDeleted {
		return nil
	}
	if err := s.reportItem(apitype.ConflictDeleted, &item{version: version{members: directories}, path: path, realName: directories[0].Name}); err != nil {
		return err
	}
	return s.visitDeletedFiles(path, directories, point)
}

// visitDeletedFiles reports the files that Restore brings back.
func (s *conflictScan) visitDeletedFiles(path string, directories []fold.Child, point restorePoint) (err error) {
	parent := item{path: path}
	for group := range s.view.ScanChildren(listPermanodes(directories), fold.Listed|fold.Deleted, "") {
		subdirectories, files := partitionChildren(group)
		isListed := slices.ContainsFunc(files, func(file fold.Child) bool { return !file.IsDeleted() })
		if revisions := s.selectRevisions(files, point); len(revisions) > 0 && !isListed {
			err = s.reportItem(apitype.ConflictDeleted, parent.newChild(group[0].Name, revisions[0].toVersion()))
		}
		if err == nil {
			// A subdirectory that was moved too is a candidate of its own.
			subdirectories = slices.DeleteFunc(subdirectories, func(child fold.Child) bool { return s.view.IsDeletedDuringMove(child.Permanode) })
			err = s.visitDeletedFiles(slashpath.Join(path, group[0].Name), subdirectories, point)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ResolveConflict applies a resolution to the conflict copy or the deleted entry at path. A cycle or
// an orphan is resolved by moving it.
func (n *Namespace) ResolveConflict(ctx context.Context, project claim.ProjectID, path string, resolution apitype.Resolution) (blob.Ref, error) {
	if resolution != apitype.ResolutionKeep && resolution != apitype.ResolutionDiscard {
		return blob.Ref{}, errcode.Invalid.Errorf("resolution %.80q is not %q or %q", resolution, apitype.ResolutionKeep, apitype.ResolutionDiscard)
	}
	path, err := n.admitRequest(ctx, project, path)
	if err != nil {
		return blob.Ref{}, err
	}
	// The parent contains both a conflict copy and its real name.
	summary, err := n.runCommand(ctx, project, []string{slashpath.GetParent(path)}, func(p *plan) error {
		found := p.findItem(path)
		switch {
		case found == nil || !found.isConflict:
			return n.resolveDelete(p, path, found, resolution)
		case resolution == apitype.ResolutionDiscard:
			return p.deletePath(path, DeleteOptions{IsRecursive: true})
		}
		_, err := p.movePath(path, slashpath.Join(slashpath.GetParent(path), found.realName))
		return err
	})
	return summary.Claim, err
}

// resolveDelete resolves a ConflictDeleted. current is the item at path, or nil.
func (n *Namespace) resolveDelete(p *plan, path string, current *item, resolution apitype.Resolution) error {
	directoryPath := path
	for current == nil && directoryPath != "" && len(p.findDeletedDuringMove(directoryPath)) == 0 {
		directoryPath = slashpath.GetParent(directoryPath)
	}
	directories := p.findDeletedDuringMove(directoryPath)
	switch {
	case len(directories) == 0:
		return errcode.NotFound.Errorf("path %.200q is neither a conflict copy nor deleted during a move; move a cycle or an orphan to resolve it", path)
	case resolution == apitype.ResolutionKeep:
		return n.planRestore(p, path, RestoreOptions{})
	case directoryPath != path:
		return errcode.Invalid.Errorf("the delete of %.200q is accepted together with that of its directory; discard %.200q", path, directoryPath)
	}
	for _, directory := range directories {
		p.addOperations(p.recordDeletedLocation(directory.Permanode))
	}
	return nil
}
