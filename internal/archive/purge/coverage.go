package purge

import (
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// coveredVersions is the versions that one list covers and whose claims are here.
type coveredVersions struct {
	// listed has those that must stay, because a listing shows them or merges them, or an upload that the purge does not cover saved them again.
	unlisted, listed []retention.ErasedVersion
	// hidden has the versions of a prune that a cancel could list. The purge that hides them erases them, after its own delay.
	// For a purge, it has the survivors that a prune erases.
	hidden []retention.ErasedVersion
	// moves has, for a prune, the results of listMoveClaims for unlisted.
	moves []blob.Ref
}

// readListedFiles visits the files that the list ref of a purge names.
func (s *Service) readListedFiles(purge catalog.Purge, ref blob.Ref, visit func(*fold.View, claim.PurgedFile)) error {
	list, err := s.listing.readList(purge.Project, ref)
	if err != nil {
		return err
	}
	return s.fold.Read(purge.Project, func(view *fold.View) error {
		for _, file := range list.ListPurgedFiles() {
			visit(view, file)
		}
		return nil
	})
}

// scanCovered visits the versions of each list of a purge, whether or not it is in force.
func (s *Service) scanCovered(purge catalog.Purge, visit func(coveredVersions) error) error {
	for _, ref := range purge.Lists {
		var page coveredVersions
		isAdded := map[completeness.Version]bool{}
		err := s.readListedFiles(purge, ref, func(view *fold.View, file claim.PurgedFile) {
			firstIndex, isConfirmed := len(page.unlisted), s.findConfirmedTrees(view, purge, file.Permanode)
			isPrunedSurvivor := findPrunedSurvivors(view, file.Permanode)
			for _, version := range listCovered(view, file, purge.IsPrune) {
				switch {
				case isAdded[version.Version]:
				case view.IsListedVersion(version.Permanode, version.Claim, version.Root), isConfirmed[version.Root] && !isPrunedSurvivor[version.Root]:
					page.listed = append(page.listed, version)
				case isConfirmed[version.Root]:
					page.hidden = append(page.hidden, version)
				case purge.IsPrune && !isPrunedSurvivor[version.Root] && view.HasHiddenHead(version.Permanode, version.Claim, version.Root):
					page.hidden = append(page.hidden, version)
				default:
					page.unlisted = append(page.unlisted, version)
				}
				isAdded[version.Version] = true
			}
			if purge.IsPrune {
				page.moves = append(page.moves, listMoveClaims(view, file.Permanode, page.unlisted[firstIndex:])...)
			}
		})
		if err == nil {
			err = visit(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findConfirmedTrees returns the trees of permanode that uploads which purge does not cover have saved again. The
// confirmation of an upload shares the bytes of the version that it repeats, until the delay of its own purge ends.
func (s *Service) findConfirmedTrees(view *fold.View, purge catalog.Purge, permanode blob.Ref) map[tree.Root]bool {
	if purge.IsPrune {
		return nil
	}
	isConfirmed := map[tree.Root]bool{}
	for _, confirmation := range view.ListUploadConfirmations(permanode) {
		if !slices.ContainsFunc(view.ListHidingPurges(permanode, confirmation.Claim), func(id blob.Ref) bool { return id == purge.ID || s.delays.getRemaining(id) <= 0 }) {
			isConfirmed[confirmation.Content().Root] = true
		}
	}
	return isConfirmed
}

// findPrunedSurvivors returns the trees of permanode that uploads have saved again, if prunes cover all of those uploads that no purge does.
func findPrunedSurvivors(view *fold.View, permanode blob.Ref) map[tree.Root]bool {
	isPruned := map[tree.Root]bool{}
	for _, confirmation := range view.ListUploadConfirmations(permanode) {
		if root := confirmation.Content().Root; !view.IsHidden(permanode, claim.KeyMovedContent, &confirmation.Head) {
			areOthersPruned, hasOthers := isPruned[root]
			isPruned[root] = (areOthersPruned || !hasOthers) && view.IsPurged(permanode, claim.KeyMovedContent, &confirmation.Head)
		}
	}
	return isPruned
}

// examineSpared returns the versions that a prune names and must not erase. Nobody can notice that a listed version
// is pruned, so the delay starts again if such a version may have ceased to be listed since the previous call.
func (s *Service) examineSpared(purge catalog.Purge) (isSpared map[completeness.Version]bool, isRestarted bool, err error) {
	if !purge.IsPrune {
		return nil, false, nil
	}
	isSpared, digest, moveDigest := map[completeness.Version]bool{}, blob.ComputeRef(nil), blob.ComputeRef(nil)
	err = s.scanCovered(purge, func(page coveredVersions) error {
		for _, version := range slices.Concat(page.listed, page.hidden) {
			isSpared[version.Version], digest = true, blob.ComputeRef(slices.Concat(digest[:], version.Permanode[:], version.Claim[:]))
		}
		for _, ref := range page.moves {
			moveDigest = blob.ComputeRef(slices.Concat(moveDigest[:], ref[:]))
		}
		return s.tasks.Context().Err()
	})
	if isRestarted = err == nil && s.delays.recordSpared(purge.ID, digest, moveDigest); err == nil {
		s.changed.Notify() // runListing counts and saves the delays.
	}
	return isSpared, isRestarted, err
}

// listMoveClaims returns the claims that moved permanode while it had the tree of one of versions, and those that replaced
// or deleted what such a move saw. Any of them can have begun or ended a period in which that version was listed.
func listMoveClaims(view *fold.View, permanode blob.Ref, versions []retention.ErasedVersion) (claims []blob.Ref) {
	hasRoot, deletes := map[tree.Root]bool{}, listMoveDeletes(view, permanode)
	for _, version := range versions {
		hasRoot[version.Root] = true
	}
	isMoved := map[blob.Ref]bool{}
	for _, move := range view.ListOperations(permanode, claim.KeyMovedContent) {
		if root := move.Content().Root; move.Value != nil && hasRoot[root] {
			claims = append(claims, move.Claim)
			for _, ref := range move.Repeats {
				isMoved[ref] = true
			}
			for _, ending := range deletes[root] {
				claims = append(claims, ending.Claim)
			}
		}
	}
	if len(claims) == 0 {
		return nil
	}
	for _, operation := range view.ListOperations(permanode, claim.KeyContent) {
		if slices.ContainsFunc(operation.Supersedes, func(ref blob.Ref) bool { return isMoved[ref] }) {
			claims = append(claims, operation.Claim)
		}
	}
	slices.SortFunc(claims, blob.Ref.Compare)
	return claims
}

// listCovered returns the named versions of a file and, unless isPrune, the merges of them. A move that is not named
// needs no entry, because it shares the erasure of the version that it repeats.
func listCovered(view *fold.View, file claim.PurgedFile, isPrune bool) (versions []retention.ErasedVersion) {
	addVersion := func(key claim.Key, head *fold.Head) {
		if head.Value != nil {
			versions = append(versions, retention.ErasedVersion{Version: newVersion(file.Permanode, head), IsMove: key == claim.KeyMovedContent, Bundle: head.Content().Bundle})
		}
	}
	isNamed := make(map[blob.Ref]bool, len(file.Claims))
	for _, claimRef := range file.Claims {
		isNamed[claimRef] = true
		for _, key := range listVersionKeys() {
			head, _ := view.GetOperation(file.Permanode, key, claimRef)
			addVersion(key, &head)
		}
	}
	if isPrune {
		return versions
	}
	for record := range view.ScanHistory(file.Permanode, claim.KeyMerge) {
		if slices.ContainsFunc(record.Inputs, func(input blob.Ref) bool { return isNamed[input] }) {
			addVersion(claim.KeyMerge, &record)
		}
	}
	return versions
}

// listVersionKeys returns the registers whose values refer to content.
func listVersionKeys() []claim.Key {
	return []claim.Key{claim.KeyContent, claim.KeyMerge, claim.KeyMovedContent}
}

func newVersion(permanode blob.Ref, head *fold.Head) completeness.Version {
	return completeness.Version{Root: head.Content().Root, Permanode: permanode, Claim: head.Claim, Author: head.Author}
}

// CheckReadable returns errcode.NotFound if a claim has purged versions, and none that stays has the tree root or is a bundle that may contain it.
func (s *Service) CheckReadable(ctx context.Context, project claim.ProjectID, claimRef blob.Ref, root tree.Root) error {
	if s.catalog.GetPurgeRevision() == 0 {
		return nil
	}
	if err := s.listing.updateQueue(ctx, queueKey{project: project}); err != nil {
		return err
	}
	return s.fold.Read(project, func(view *fold.View) error {
		isNamed := view.MayHavePurged(claimRef)
		if !isNamed && s.plainClaims.Contains(claimRef) {
			return nil
		}
		source, err := s.listing.options.Replica.ReadClaim(claimRef)
		if !isNamed && errors.Is(err, errcode.NotFound) {
			return nil
		} else if err != nil {
			return err
		}
		// A purge covers a concurrent move or merge without naming it.
		if !isNamed && !slices.ContainsFunc(source.Operations, func(operation claim.Operation) bool {
			return operation.Value != nil && (operation.Key == claim.KeyMovedContent || operation.Key == claim.KeyMerge)
		}) {
			s.plainClaims.Add(claimRef, struct{}{})
			return nil
		}
		for _, operation := range source.Operations {
			if !operation.Key.HasContentValue() || operation.Value == nil {
				continue
			}
			if value, _ := claim.DecodeContent(operation.Value); (value.Root == root || value.IsBundle()) && !view.IsVersionPurged(operation.Permanode, claimRef) {
				return nil
			}
		}
		return errcode.NotFound.Errorf("version %s was purged or pruned", claimRef)
	})
}

// CheckBlobReadable returns errcode.NotFound if complete versions contain the blob ref, and purges cover all of them. It disregards prunes.
func (s *Service) CheckBlobReadable(ref blob.Ref) error {
	if s.catalog.GetPurgeRevision() == 0 {
		return nil
	}
	isReferenced := false
	for _, project := range s.catalog.ListSubscribedProjects() {
		versions, err := s.options.Content.FindContainingVersions(project.ID, ref)
		if !versions.IsEmpty() && err == nil {
			isReferenced, err = true, s.removePurgedVersions(project.ID, versions)
		}
		if !versions.IsEmpty() || err != nil {
			return err
		}
	}
	if isReferenced {
		return errcode.NotFound.Errorf("blob %s belongs only to purged versions", ref)
	}
	return nil
}

// removePurgedVersions reads only the unfinished purges, because an erased version is not complete.
func (s *Service) removePurgedVersions(project claim.ProjectID, versions completeness.ContainingVersions) error {
	erasures, err := s.options.Retention.ListErasures(project)
	folded, readErr := s.readFolded(project)
	for _, purge := range s.catalog.ListPurges(project) {
		if err == nil && !purge.IsPrune && !purge.IsCanceled && erasures[purge.ID] == nil && folded.hasAllLists(purge) {
			err = s.scanCovered(purge, func(page coveredVersions) error {
				for _, version := range page.unlisted {
					versions.RemoveVersion(version.Version)
				}
				return nil
			})
		}
	}
	return errors.Join(err, readErr)
}
