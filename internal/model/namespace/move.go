package namespace

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Move renames a file or directory and creates the missing parents of destination. A file replaces a
// file, which keeps its history and tags. Across projects, Move copies and then deletes, and needs all
// of the content on this peer. A pending merge of a moved file is recorded first. It returns the last claim.
func (n *Namespace) Move(ctx context.Context, sourceProject claim.ProjectID, source string, destinationProject claim.ProjectID, destination string, options MoveOptions) (blob.Ref, error) {
	source, err := n.admitRequest(ctx, sourceProject, source)
	if err != nil {
		return blob.Ref{}, err
	}
	if destination, err = n.admitRequest(ctx, destinationProject, destination); err != nil {
		return blob.Ref{}, err
	}
	var summary Summary
	if sourceProject == destinationProject {
		err = n.runAfterMerges(ctx, sourceProject, func(check *mergeCheck) (err error) {
			summary, err = n.runCommand(ctx, sourceProject, []string{source, destination}, func(p *plan) (err error) {
				if !check.findPendingMerges(p.resolver, source, false) {
					_, err = p.movePath(source, destination, options)
				}
				return err
			})
			return err
		})
	} else {
		lock := n.transferLocks.enqueueLock(sourceProject, []string{source}, nil)
		if err := n.transferLocks.waitForLock(ctx, sourceProject, lock); err != nil {
			return blob.Ref{}, err
		}
		defer n.transferLocks.releaseLock(sourceProject, lock)
		err = n.runAfterMerges(ctx, sourceProject, func(check *mergeCheck) error {
			return n.readSnapshot(sourceProject, func(r *resolver) (err error) {
				if !check.findPendingMerges(r, source, true) {
					summary, err = n.transferEntry(ctx, r, source, destinationProject, destination, options)
				}
				return err
			})
		})
	}
	return summary.Claim, err
}

func (r *resolver) requireMoveSource(path string, expected Precondition) (*item, error) {
	if path == "" {
		return nil, errcode.Invalid.Errorf("the root directory of a project cannot be moved")
	}
	return r.requireExpected(path, expected)
}

// findMoveTarget returns the file that a move to destination replaces, or nil, or the move's refusal.
func (r *resolver) findMoveTarget(source *item, destination string, isExclusive bool) (*item, error) {
	if target := r.findItem(destination); target != nil && (isExclusive || !canReplace(source, target)) {
		return nil, errcode.Conflict.Errorf("destination %.200q already exists", destination)
	}
	target, err := r.findPutTarget(destination)
	if target != nil {
		err = r.checkUnlocked(target)
	}
	return target, err
}

// canReplace is false for a directory. A bundle neither replaces nor is replaced, except by a conflict copy of its name.
func canReplace(source, target *item) bool {
	isBundle := source.head.Content().IsBundle()
	return !source.isDirectory() && isBundle == target.head.Content().IsBundle() && (!isBundle || (source.isConflict && !target.isConflict && source.realName == target.realName))
}

func (p *plan) movePath(sourcePath, destination string, options MoveOptions) (*Entry, error) {
	source, err := p.requireMoveSource(sourcePath, options.Expected)
	if err != nil {
		return nil, err
	}
	// Moving a conflict copy to its own path makes that name a real name.
	var target *item
	if !source.isConflict || destination != sourcePath {
		if slashpath.Contains(sourcePath, destination) {
			return nil, errcode.Invalid.Errorf("destination %.200q is the source %.200q or inside it", destination, sourcePath)
		}
		if target, err = p.findMoveTarget(source, destination, options.IsExclusive); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(p.checkMoveLock(source, target), p.checkMoveDepth(source, destination)); err != nil {
		return nil, err
	}
	moved, err := p.buildEntry(source)
	if err != nil {
		return nil, err
	}
	moved.setPath(destination)
	result := &moved
	switch {
	case source.isDirectory():
		p.moveDirectory(source, destination)
	case target == nil:
		result = p.moveFile(source, moved)
	case !target.isConflict && source.getRealPath() == destination:
		result = p.keepCopy(source, target)
	default:
		result = p.overwriteItem(target, source.head.Value, &source.version)
	}
	result.IsComplete = moved.IsComplete
	return result, nil
}

// moveFile moves source to the absent path of moved, and returns the resulting entry.
func (p *plan) moveFile(source *item, moved Entry) *Entry {
	result, splitOff := &moved, version{head: source.head, siblings: source.siblings, sharedInputs: source.sharedInputs}
	for _, member := range source.members {
		included, others := partitionHeads(p.view.ListVersions(member.Permanode), &source.version)
		if len(others) > 0 || len(included) == 0 {
			splitOff.members = append(splitOff.members, member)
			continue
		}
		if p.relocateFile(member.Permanode, moved.Path, included); p.isListedByMove(source, member) {
			result = p.trackVersion(moved, source.head.Value)
		}
	}
	if len(splitOff.members) > 0 {
		// Moving one side of a conflict makes it a new file.
		result = p.createFile(moved.Path, source.head.Value, moved, source.head.Rank.Timestamp)
		p.removeVersions(&splitOff)
	}
	others := slices.DeleteFunc(slices.Clone(source.siblings), func(sibling fold.Child) bool {
		_, isMember := source.findMember(sibling.Permanode)
		return isMember
	})
	p.carryLock(source, result, append(others, splitOff.members...))
	return result
}

func (p *plan) moveDirectory(source *item, destination string) {
	location := p.createLocation(destination)
	for _, member := range source.members {
		p.relocateDirectory(member.Permanode, location)
	}
	// If this move opens a cycle, its cycle root must stay where the user sees it.
	topName, _, isNested := strings.Cut(source.path, "/")
	if !isNested {
		return
	}
	_, group := p.findGroup(topName)
	for _, member := range group {
		if member.IsCycleRoot() {
			p.relocateDirectory(member.Permanode, claim.Location{Name: topName}.Encode())
		}
	}
}

func (p *plan) relocateDirectory(permanode blob.Ref, location []byte) {
	p.detachTransfer(permanode)
	p.addOperations(p.replaceHeads(permanode, claim.KeyLocation, location))
	// A directory that is listed despite a delete is moved after that delete, not concurrently with it.
	if !p.view.IsDeletedDuringMove(permanode) {
		p.clearRegisters(permanode, fold.KeyDeletedFrom)
	}
}
