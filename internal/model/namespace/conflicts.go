package namespace

import (
	"context"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// conflictScan visits the conflicts of one snapshot.
type conflictScan struct {
	*resolver
	visit func(Conflict) error
	// isExamined has the paths that were already examined for a kind. ConflictCopy stands for visitGroup.
	isExamined map[examination]bool
}

type examination struct {
	kind apitype.ConflictKind
	path string
}

// ListConflicts calls visit for each conflict of the project, in no particular order, until visit
// returns an error or fs.SkipAll. It reads the fold's candidates and the children of merged directories.
func (n *Namespace) ListConflicts(ctx context.Context, project claim.ProjectID, visit func(Conflict) error) error {
	return n.runQuery(ctx, project, "", func(r *resolver, _ string) error { return n.scanConflicts(ctx, r, visit) })
}

func (n *Namespace) scanConflicts(ctx context.Context, r *resolver, visit func(Conflict) error) error {
	scan := conflictScan{resolver: r, visit: visit, isExamined: map[examination]bool{}}
	for permanode := range r.view.ScanConflictCandidates() {
		err := ctx.Err()
		if err == nil {
			err = scan.visitCandidate(permanode)
		}
		if err != nil {
			return err
		}
	}
	if err := scan.reportPartialCopies(); err != nil {
		return err
	}
	return n.visitLateChanges(ctx, r, scan.reportLateChange)
}

// startExamination reports whether this is the first call for kind and path.
func (s *conflictScan) startExamination(kind apitype.ConflictKind, path string) bool {
	isFirst := !s.isExamined[examination{kind, path}]
	s.isExamined[examination{kind, path}] = true
	return isFirst
}

func (s *conflictScan) visitCandidate(permanode blob.Ref) (err error) {
	if permanode.IsZero() {
		return s.reportRegisters(s.root)
	}
	path, isListed := s.view.GetPath(permanode)
	if isListed && !s.isExamined[examination{apitype.ConflictCopy, path}] {
		err = s.visitGroup(s.findGroup(path))
	}
	if err == nil && path != "" && s.view.IsDeletedDuringMove(permanode) && s.startExamination(apitype.ConflictDeleted, path) {
		err = s.visitDeletedDirectory(path)
	}
	if err == nil && path != "" {
		err = s.reportLostMetadata(permanode, path)
	}
	if err == nil && path != "" && s.view.IsDeletedRepeatedly(permanode) {
		err = s.reportOverriddenDeletes(path)
	}
	if err == nil && s.view.IsChangedDuringTransfer(permanode) {
		err = s.visitStrandedChanges(permanode, s.reportStrandedChange)
	}
	return err
}

func (s *conflictScan) reportItem(source *item, conflict Conflict) (err error) {
	if conflict.Entry, err = s.buildEntry(source); err != nil {
		return err
	}
	if conflict.Author == (claim.DeviceID{}) {
		conflict.Author = conflict.Entry.Author
	}
	return s.visit(conflict)
}

func listBothResolutions() []apitype.Resolution {
	return []apitype.Resolution{apitype.ResolutionKeep, apitype.ResolutionDiscard}
}

// visitGroup reports the conflicts of one real name.
func (s *conflictScan) visitGroup(parent *item, group []fold.Child) (err error) {
	var primary *item
	for index, next := range s.scanGroup(parent, group, 0) {
		if index > 0 {
			err = s.visitCopy(next, primary)
		} else if primary = next; s.startExamination(apitype.ConflictCopy, next.path) {
			err = s.visitRealItem(next)
		} else {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *conflictScan) visitCopy(conflictCopy, primary *item) error {
	conflict := Conflict{Kind: apitype.ConflictCopy, Resolutions: listBothResolutions()}
	if primary.isDirectory() || conflictCopy.isDirectory() {
		conflict.Resolutions = []apitype.Resolution{apitype.ResolutionDiscard}
	}
	if err := s.reportItem(conflictCopy, conflict); err != nil {
		return err
	}
	if _, sharesRegisters := primary.findMember(conflictCopy.members[0].Permanode); sharesRegisters {
		return nil
	}
	return s.reportRegisters(conflictCopy)
}

func (s *conflictScan) visitRealItem(listed *item) (err error) {
	switch {
	case slices.ContainsFunc(listed.members, func(member fold.Child) bool { return member.IsCycleRoot() }):
		err = s.reportItem(listed, Conflict{Kind: apitype.ConflictCycle})
	case slices.ContainsFunc(listed.members, func(member fold.Child) bool { return member.IsOrphan() }):
		err = s.reportItem(listed, Conflict{Kind: apitype.ConflictOrphan})
	}
	if err == nil {
		err = s.reportRegisters(listed)
	}
	if err != nil || !listed.isDirectory() {
		return err
	}
	if listed.path == listed.realName {
		err = s.visitDeepDirectories(listed, 1, func(deep *item) error { return s.reportItem(deep, Conflict{Kind: apitype.ConflictDepth}) })
	}
	if err == nil && !listed.hasHiddenChildren() {
		err = s.visitMergedDirectory(listed)
	}
	return err
}

// reportRegisters reports the moves, removals and attribute values of an item that lost to concurrent ones.
func (s *conflictScan) reportRegisters(listed *item) error {
	if lost := s.listLostMoves(listed); len(lost) > 0 {
		conflict := Conflict{Kind: apitype.ConflictLocation, Resolutions: listBothResolutions(), Author: lost[0].author, OtherProject: s.project, OtherPath: lost[0].path}
		if slashpath.Contains(listed.path, lost[0].path) {
			conflict.Resolutions = []apitype.Resolution{apitype.ResolutionDiscard}
		}
		if err := s.reportItem(listed, conflict); err != nil {
			return err
		}
	}
	if err := s.reportLostRemovals(listed); err != nil {
		return err
	}
	return s.reportAttributes(listed)
}

func (s *conflictScan) reportAttributes(listed *item) error {
	conflicts := s.describeItem(listed).AttributeConflicts
	for _, name := range slices.Sorted(maps.Keys(conflicts)) {
		conflict := Conflict{Kind: apitype.ConflictAttribute, Resolutions: listBothResolutions(), Author: conflicts[name][0].Author, Attribute: name}
		if err := s.reportItem(listed, conflict); err != nil {
			return err
		}
	}
	return nil
}

// lostMove is a move that lost to a concurrent move of the same entry.
type lostMove struct {
	path   string
	author claim.DeviceID
}

// listLostMoves omits the moves to the path that the item has anyway, and those whose path is not known.
func (r *resolver) listLostMoves(listed *item) (moves []lostMove) {
	for _, member := range listed.members {
		for index, head := range r.view.ListGreatestHeads(member.Permanode, claim.KeyLocation, maxAttributeHeads) {
			if index == 0 || member.IsCycleRoot() {
				continue
			}
			location, _ := claim.DecodeLocation(head.Value) // The fold stores only valid values.
			parentPath, _ := r.view.GetPath(location.Parent)
			path, err := NormalizePath(slashpath.Join(parentPath, location.Name))
			if err == nil && path != listed.getRealPath() && (parentPath != "" || location.Parent.IsZero()) && len(location.Name) <= fold.MaxListedNameSize {
				moves = append(moves, lostMove{path: path, author: head.Author})
			}
		}
	}
	return moves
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

func (s *conflictScan) reportStrandedChange(change strandedChange) error {
	if !s.startExamination(apitype.ConflictMoved, change.path) {
		return nil
	}
	destination, err := s.namespace.findDestination(change)
	if err != nil {
		return err
	}
	conflict := Conflict{Kind: apitype.ConflictMoved, Resolutions: listBothResolutions(), Author: change.author, OtherProject: change.transfer.Project, OtherPath: destination}
	if len(change.deletes) > 0 {
		conflict.Change = apitype.ChangeDelete
	} else if change.isLostTransfer {
		conflict.Change, conflict.Resolutions = apitype.ChangeMove, []apitype.Resolution{apitype.ResolutionDiscard}
	}
	return s.reportItem(change.item, conflict)
}

func (s *conflictScan) reportLateChange(device claim.DeviceID, change registerChange) error {
	path, _ := s.view.GetPath(change.permanode)
	if (path == "" && !change.permanode.IsZero()) || !s.startExamination(apitype.ConflictReverted, path) {
		return nil
	}
	changed := s.findItem(path)
	if changed == nil {
		items := s.listDeletedItems(slashpath.GetParent(path), []fold.Child{s.view.GetChild(change.permanode)})
		if len(items) == 0 {
			return nil
		}
		changed = items[0]
	}
	return s.reportItem(changed, Conflict{Kind: apitype.ConflictReverted, Resolutions: []apitype.Resolution{apitype.ResolutionDiscard}, Author: device})
}

// findDeletedDuringMove returns the directories at path whose delete did not see their move.
func (r *resolver) findDeletedDuringMove(path string) []fold.Child {
	directories, _ := partitionChildren(r.findAllChildren(path))
	return slices.DeleteFunc(directories, func(directory fold.Child) bool { return !r.view.IsDeletedDuringMove(directory.Permanode) })
}

func (s *conflictScan) visitDeletedDirectory(path string) error {
	directories := s.findDeletedDuringMove(path)
	deletions := s.listDeletions(directories, isTombstone)
	if len(deletions) == 0 {
		return nil
	}
	deleted := &item{version: version{members: directories}, path: path, realName: directories[0].Name}
	if err := s.reportItem(deleted, Conflict{Kind: apitype.ConflictDeleted, Resolutions: listBothResolutions()}); err != nil {
		return err
	}
	command, err := s.findDeleteCommand(deletions[0], directories)
	if err != nil {
		return err
	}
	return s.visitDeletedFiles(path, directories, command)
}

// visitDeletedFiles reports the files that Restore brings back.
func (s *conflictScan) visitDeletedFiles(path string, directories []fold.Child, top *deleteCommand) (err error) {
	if countComponents(path) >= MaxPathComponents {
		return nil
	}
	parent := item{path: path}
	for group := range s.view.ScanChildren(listPermanodes(directories), fold.Listed|fold.Deleted, "") {
		subdirectories, files := partitionChildren(group)
		isListed := slices.ContainsFunc(files, func(file fold.Child) bool { return !file.IsDeleted() })
		if revisions := s.listDeletedVersions(top, files, top.includesTombstone); len(revisions) > 0 && !isListed {
			conflict := Conflict{Kind: apitype.ConflictDeleted, Resolutions: []apitype.Resolution{apitype.ResolutionKeep}}
			err = s.reportItem(parent.newChild(group[0].Name, revisions[0].toVersion()), conflict)
		}
		if err == nil {
			// A subdirectory that was moved too is a candidate of its own.
			subdirectories = slices.DeleteFunc(subdirectories, func(child fold.Child) bool { return s.view.IsDeletedDuringMove(child.Permanode) })
			err = s.visitDeletedFiles(slashpath.Join(path, group[0].Name), subdirectories, top)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
