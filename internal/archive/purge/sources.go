package purge

import (
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// spareSources clears hasSafeSuccessor of the selected versions whose bytes have gone to a file that lacks its copies. The
// successor that was confirmed need not be the delete that moved them, and a move between two synced folders has no record.
func (f destinationFinder) spareSources(ctx context.Context, files []*prunedFile, needsVerification bool) error {
	equalVersions, mayLackClaims, err := f.findInOtherProjects(ctx, files)
	if err != nil {
		return err
	}
	required, isShort := map[*historyEntry][]projectVersion{}, map[projectVersion]bool{}
	for _, file := range files {
		for _, entry := range file.entries {
			if !entry.isSelected || !entry.hasSafeSuccessor {
				continue
			}
			if mayLackClaims && slices.ContainsFunc(entry.endings, func(ending *fold.Head) bool { return ending.Value == nil }) {
				entry.hasSafeSuccessor = false
				continue
			}
			var destinations []projectVersion
			if destinations, entry.hasSafeSuccessor, err = f.listUnconfirmedDestinations(file, entry); err != nil {
				return err
			}
			for _, version := range append(destinations, equalVersions[entry.Content().Root]...) {
				required[entry], isShort[version] = append(required[entry], version), true
			}
		}
	}
	err = f.updateShortfalls(ctx, isShort, needsVerification)
	for entry, versions := range required {
		entry.hasSafeSuccessor = entry.hasSafeSuccessor && !slices.ContainsFunc(versions, func(version projectVersion) bool { return isShort[version] })
	}
	return err
}

// listUnconfirmedDestinations is listRequiredVersions for the unconfirmed deletes of source, without their own claims.
func (f destinationFinder) listUnconfirmedDestinations(file *prunedFile, source *historyEntry) (destinations []projectVersion, isKnown bool, err error) {
	for _, ending := range source.endings {
		entry := file.entriesByClaim[ending.Claim]
		if entry == nil || entry.Value != nil || entry.isConfirmed {
			continue
		}
		versions, isKnown, err := f.listRequiredVersions(file, entry)
		if !isKnown || err != nil {
			return nil, false, err
		}
		destinations = append(destinations, slices.DeleteFunc(versions, func(version projectVersion) bool { return version.Root.IsEmpty() })...)
	}
	return destinations, true, nil
}

// findInOtherProjects returns, for the trees of the selected versions, one unpurged version of a listed file from each other
// subscribed project that has any. It syncs those projects, and reads all their claims. mayLackClaims is set if one is catching up or has a gap.
func (f destinationFinder) findInOtherProjects(ctx context.Context, files []*prunedFile) (versions map[tree.Root][]projectVersion, mayLackClaims bool, err error) {
	versions = map[tree.Root][]projectVersion{}
	for _, file := range files {
		for _, entry := range file.entries {
			if root := entry.Content().Root; entry.isSelected && entry.hasSafeSuccessor && !root.IsEmpty() {
				versions[root] = nil
			}
		}
	}
	var others []claim.ProjectID
	for _, project := range f.catalog.ListSubscribedProjects() {
		if project.ID != f.project && len(versions) > 0 {
			others = append(others, project.ID)
		}
	}
	f.syncProjects(ctx, others...)
	for _, project := range others {
		mayLackClaims = mayLackClaims || f.options.Engine.IsCatchingUp(project) || f.options.Engine.CountMissingClaims(project) > 0
		err := f.fold.Read(project, func(view *fold.View) error {
			lostCount, err := f.options.Content.ScanClaims(ctx, project, func(source *claim.Claim) error {
				for _, reference := range source.ListReferences() {
					found, isSelected := versions[reference.Root]
					if !isSelected || reference.IsMove || (len(found) > 0 && found[len(found)-1].project == project) {
						continue
					}
					if _, isListed := view.GetPath(reference.Permanode); isListed && !view.IsVersionPurged(reference.Permanode, source.Ref) {
						versions[reference.Root] = append(found, projectVersion{copies.Version{Claim: source.Ref, Permanode: reference.Permanode, Root: reference.Root}, project})
					}
				}
				return nil
			})
			mayLackClaims = mayLackClaims || lostCount > 0
			return err
		})
		if err != nil {
			return nil, false, err
		}
	}
	return versions, mayLackClaims, nil
}
