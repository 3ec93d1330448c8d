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
	equalVersions, err := f.findInOtherProjects(ctx, files)
	if err != nil {
		return err
	}
	required, isShort := map[*historyEntry][]projectVersion{}, map[projectVersion]bool{}
	for _, file := range files {
		for _, entry := range file.entries {
			if !entry.isSelected || !entry.hasSafeSuccessor {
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
// subscribed project that has any. It reads all claims of those projects.
func (f destinationFinder) findInOtherProjects(ctx context.Context, files []*prunedFile) (map[tree.Root][]projectVersion, error) {
	versions := map[tree.Root][]projectVersion{}
	for _, file := range files {
		for _, entry := range file.entries {
			if root := entry.Content().Root; entry.isSelected && entry.hasSafeSuccessor && !root.IsEmpty() {
				versions[root] = nil
			}
		}
	}
	for _, project := range f.catalog.ListSubscribedProjects() {
		if project.ID == f.project || len(versions) == 0 {
			continue
		}
		err := f.fold.Read(project.ID, func(view *fold.View) error {
			_, err := f.options.Content.ScanClaims(ctx, project.ID, func(source *claim.Claim) error {
				for _, reference := range source.ListReferences() {
					found, isSelected := versions[reference.Root]
					if !isSelected || reference.IsMove || (len(found) > 0 && found[len(found)-1].project == project.ID) {
						continue
					}
					if _, isListed := view.GetPath(reference.Permanode); isListed && !view.IsVersionPurged(reference.Permanode, source.Ref) {
						versions[reference.Root] = append(found, projectVersion{copies.Version{Claim: source.Ref, Permanode: reference.Permanode, Root: reference.Root}, project.ID})
					}
				}
				return nil
			})
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return versions, nil
}
