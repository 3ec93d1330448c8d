package namespace

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// undeleteSidecars brings back, in the claim that restores database at path, the stored log or journal that was listed
// when that version was replaced or deleted. Without it, the version lacks commits or has half a transaction.
func (r *restoration) undeleteSidecars(path string, database *revision) error {
	if r.options.IsSidecarOfDatabase == nil || !sqlitefile.IsDatabaseSize(database.Content().Root.Size) {
		return nil
	}
	for _, sidecarPath := range listSidecarPaths(path) {
		if r.findItem(sidecarPath) != nil {
			continue
		}
		sidecar := r.findDeletedSidecar(sidecarPath, database.owner.Permanode, database.Content())
		if sidecar == nil {
			continue
		}
		isPaired, err := r.options.IsSidecarOfDatabase(describeVersionAt(path, &database.Head), describeVersionAt(sidecarPath, &sidecar.Head))
		if err != nil {
			return err
		}
		if isPaired && !r.isPurged(*sidecar) {
			r.check.addVersion(sidecarPath, &sidecar.Head)
			r.undeleteVersions([]revision{*sidecar})
		}
	}
	return nil
}

func listSidecarPaths(path string) []string {
	return []string{path + sqlitefile.SuffixWAL, path + sqlitefile.SuffixJournal}
}

// findDeletedSidecar returns the deleted version that was listed at sidecarPath when value, a version of the file
// permanode, was replaced or deleted. It returns nil if there is none.
func (r *resolver) findDeletedSidecar(sidecarPath string, permanode blob.Ref, value claim.Content) *revision {
	deletions := r.listDeletions(r.findFileOwners(sidecarPath), isTombstone)
	if len(deletions) == 0 {
		return nil
	}
	successors := slices.DeleteFunc(r.view.ListOperations(permanode, claim.KeyContent), func(operation fold.Operation) bool {
		// An earlier restore may have repeated the version and its sidecar file.
		return !slices.ContainsFunc(operation.Supersedes, func(claimRef blob.Ref) bool {
			replaced, _ := r.view.GetVersion(permanode, claimRef)
			return replaced.Content() == value
		})
	})
	for _, deleted := range deletions {
		if len(deleted.versions) > 0 && slices.ContainsFunc(successors, func(successor fold.Operation) bool {
			return deleted.versions[0].WriteTime < successor.WriteTime && successor.WriteTime <= deleted.tombstone.WriteTime
		}) {
			return &deleted.versions[0]
		}
	}
	return nil
}

// ListSidecars returns those files with the name of a log or a journal of database that isPaired accepts. They include
// conflict copies and, for a past version, those that were deleted after it. It does not wait until the project is ready.
func (n *Namespace) ListSidecars(project claim.ProjectID, database Entry, isPaired func(mirror *Mirror, database, sidecar *Entry) bool) (sidecars []Entry, err error) {
	database.Path = slashpath.Join(slashpath.GetParent(database.Path), database.RealName)
	err = n.readSnapshot(project, func(r *resolver) error {
		mirror := &Mirror{resolver: r}
		for _, sidecarPath := range listSidecarPaths(database.Path) {
			var candidates []Entry
			parentPath, name := slashpath.Split(sidecarPath)
			for _, listed := range mirror.ListChildren(parentPath, []string{name}) {
				candidates = append(candidates, listed.Entry)
			}
			if deleted := r.findDeletedSidecar(sidecarPath, database.VersionOwner, database.Content); deleted != nil && !r.view.IsListedVersion(database.VersionOwner, database.Claim, database.Content.Root) {
				candidates = append(candidates, r.describeItem(&item{version: deleted.toVersion(), path: sidecarPath, realName: name}))
			}
			if index := slices.IndexFunc(candidates, func(sidecar Entry) bool { return isPaired(mirror, &database, &sidecar) }); index >= 0 {
				sidecars = append(sidecars, candidates[index])
			}
		}
		return nil
	})
	return sidecars, err
}

// describeVersionAt returns an entry that has only a path and a version.
func describeVersionAt(path string, head *fold.Head) (entry Entry) {
	entry.setPath(path)
	entry.setVersion(head)
	return entry
}
