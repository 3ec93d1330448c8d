package purge

import (
	"context"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// spareSources clears hasSafeSuccessor of the selected versions whose bytes have gone to a file that lacks its copies. The
// successor that was confirmed need not be the delete that moved them, and a move between two synced folders has no record.
// It does the same for the deleted versions that may have gone to a project that it could not search, and returns the names of those projects.
func (f destinationFinder) spareSources(ctx context.Context, files []*prunedFile, needsVerification bool) (unsearchedNames []string, err error) {
	equalVersions, incomplete, err := f.findInOtherProjects(ctx, files)
	if err != nil {
		return nil, err
	}
	for _, id := range incomplete {
		if f.markPossibleSources(files, id) {
			project, _ := f.catalog.GetProject(id)
			unsearchedNames = append(unsearchedNames, project.Name)
		}
	}
	slices.Sort(unsearchedNames)
	required, isShort := map[*historyEntry][]projectVersion{}, map[projectVersion]bool{}
	for _, file := range files {
		for _, entry := range file.entries {
			if !entry.isSelected || !entry.hasSafeSuccessor {
				continue
			}
			if entry.mayHaveMoved {
				entry.hasSafeSuccessor = false
				continue
			}
			var destinations []projectVersion
			if destinations, entry.hasSafeSuccessor, err = f.listUnconfirmedDestinations(file, entry); err != nil {
				return nil, err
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
	return unsearchedNames, err
}

// markPossibleSources sets mayHaveMoved of the selected versions whose delete can have been a move to project, and reports whether there are any.
func (f destinationFinder) markPossibleSources(files []*prunedFile, project claim.ProjectID) (hasSource bool) {
	mayBeMove := func(ending *fold.Head) bool { return ending.Value == nil && f.mayHaveMovedTo(ending.Author, project) }
	for _, file := range files {
		for _, entry := range file.entries {
			if entry.isSelected && entry.hasSafeSuccessor && slices.ContainsFunc(entry.endings, mayBeMove) {
				entry.mayHaveMoved, hasSource = true, true
			}
		}
	}
	return hasSource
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

// findInOtherProjects returns, by tree, the results of searchOtherProjects for the selected versions, and the projects whose result is incomplete.
func (f destinationFinder) findInOtherProjects(ctx context.Context, files []*prunedFile) (versions map[tree.Root][]projectVersion, incomplete []claim.ProjectID, err error) {
	roots, authors := map[tree.Root]bool{}, map[claim.DeviceID]bool{}
	for _, file := range files {
		for _, entry := range file.entries {
			if root := entry.Content().Root; entry.isSelected && entry.hasSafeSuccessor && !root.IsEmpty() {
				roots[root] = true
				for _, ending := range entry.endings {
					authors[ending.Author] = true
				}
			}
		}
	}
	results, err := f.searchOtherProjects(ctx, f.project, slices.Collect(maps.Keys(roots)), authors)
	versions = map[tree.Root][]projectVersion{}
	for project, result := range results {
		for _, version := range result.Versions {
			versions[version.Root] = append(versions[version.Root], projectVersion{version, project})
		}
		if !result.IsComplete {
			incomplete = append(incomplete, project)
		}
	}
	return versions, incomplete, err
}
