package namespace

import (
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A conversion copies the files of a plain directory into a bundle, and so overrides their concurrent deletes.

// overriddenDeletes is the unresolved deletes that the conversions to one bundle did not see.
type overriddenDeletes struct {
	tombstones []revision
	// firstPath is that of the first deleted file.
	firstPath string
	// isWhole reports that the directory itself was deleted.
	isWhole bool
}

// findOverriddenDeletes returns the zero value unless listed is a bundle under its real name.
func (r *resolver) findOverriddenDeletes(listed *item) (found overriddenDeletes, err error) {
	if listed.isConflict || !listed.head.Content().IsBundle() {
		return found, nil
	}
	var conversions []fold.Head
	var directories []fold.Child
	for _, file := range r.findFileOwners(listed.path) {
		conversions = slices.AppendSeq(conversions, r.view.ScanHistory(file.Permanode, claim.KeyLocation))
	}
	for _, member := range listed.members {
		directories = append(directories, listConvertedDirectories(r.view, member.Permanode)...)
	}
	slices.SortFunc(directories, func(a, b fold.Child) int { return a.Permanode.Compare(b.Permanode) })
	directories = slices.CompactFunc(directories, func(a, b fold.Child) bool { return a.Permanode == b.Permanode })
	isConversion := map[blob.Ref]bool{}
	err = walkHistories(r.view, listed.path, directories, func(file FileHistory) error {
		for _, tombstone := range r.listConcurrentDeletes(file.Permanode, conversions) {
			if _, isKnown := isConversion[tombstone.Claim]; !isKnown {
				written, err := r.namespace.ReadClaim(tombstone.Claim)
				if err != nil {
					return err
				}
				isConversion[tombstone.Claim] = writesBundle(written) // That bundle has since been moved to another path.
			}
			if isConversion[tombstone.Claim] {
				continue
			}
			if found.tombstones = append(found.tombstones, revision{Head: tombstone, owner: fold.Child{Permanode: file.Permanode}}); found.firstPath == "" {
				found.firstPath = file.Path
			}
		}
		return nil
	})
	found.isWhole = r.findNewest(directories, func(head *fold.Head) bool {
		return isTombstone(head) && slices.ContainsFunc(found.tombstones, func(next revision) bool { return isSameCommand(&next.Head, head) })
	}) != nil
	return found, err
}

func writesBundle(written *claim.Claim) bool {
	return slices.ContainsFunc(written.Operations, func(operation claim.Operation) bool {
		return operation.Key == claim.KeyContent && (&fold.Head{Value: operation.Value}).Content().IsBundle()
	})
}

// reportOverriddenDeletes examines the bundle, if there is one, that has replaced an ancestor of the deleted file at path.
func (s *conflictScan) reportOverriddenDeletes(path string) error {
	listed := s.findAncestor(slashpath.GetParent(s.findFirstAbsent(path)))
	if listed.isDirectory() || !s.startExamination(apitype.ConflictLostDelete, listed.path) || len(s.listLostRemovals(claim.KeyContent, listed.members...)) > 0 {
		return nil
	}
	found, err := s.findOverriddenDeletes(listed)
	if err != nil || len(found.tombstones) == 0 {
		return err
	}
	conflict := Conflict{Kind: apitype.ConflictLostDelete, Resolutions: listBothResolutions(), Author: found.tombstones[0].Author}
	if !found.isWhole {
		conflict.Resolutions, conflict.OtherProject, conflict.OtherPath = []apitype.Resolution{apitype.ResolutionDiscard}, s.project, found.firstPath
	}
	return s.reportItem(listed, conflict)
}

func (p *plan) resolveOverriddenDeletes(current *item, isKept bool) error {
	found, err := p.findOverriddenDeletes(current)
	switch {
	case err != nil:
		return err
	case len(found.tombstones) == 0:
		return newNoConflictError(current.path)
	case isKept && !found.isWhole:
		return errcode.Invalid.Errorf("the delete of the member %.200q can only be discarded; delete that member again if the bundle has it", found.firstPath)
	case isKept:
		p.removeVersions(&current.version)
	}
	for _, lost := range found.tombstones {
		// Naming the delete as repeated keeps this tombstone from counting as another one.
		resolution := newOperation(lost.owner.Permanode, claim.KeyContent, nil, []fold.Head{lost.Head})
		resolution.Repeats = resolution.Supersedes
		p.addOperations(resolution)
	}
	return nil
}
