package namespace

import (
	"slices"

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
	successors := slices.DeleteFunc(r.view.ListOperations(database.owner.Permanode, claim.KeyContent), func(operation fold.Operation) bool {
		// An earlier restore may have repeated the version and its sidecar file.
		return !slices.ContainsFunc(operation.Supersedes, func(claimRef blob.Ref) bool {
			replaced, _ := r.view.GetVersion(database.owner.Permanode, claimRef)
			return replaced.Content() == database.Content()
		})
	})
	for _, sidecarPath := range []string{path + sqlitefile.SuffixWAL, path + sqlitefile.SuffixJournal} {
		if r.findItem(sidecarPath) != nil {
			continue
		}
		deletions := r.listDeletions(r.findFileOwners(sidecarPath), isTombstone)
		index := slices.IndexFunc(deletions, func(deleted *deletion) bool {
			return len(deleted.versions) > 0 && slices.ContainsFunc(successors, func(successor fold.Operation) bool {
				return deleted.versions[0].WriteTime < successor.WriteTime && successor.WriteTime <= deleted.tombstone.WriteTime
			})
		})
		if index < 0 {
			continue
		}
		sidecar := deletions[index].versions[0]
		isPaired, err := r.options.IsSidecarOfDatabase(describeVersionAt(path, &database.Head), describeVersionAt(sidecarPath, &sidecar.Head))
		if err != nil {
			return err
		}
		if isPaired && !r.isPurged(sidecar) {
			r.check.addVersion(sidecarPath, &sidecar.Head)
			r.undeleteVersions([]revision{sidecar})
		}
	}
	return nil
}

// describeVersionAt returns an entry that has only a path and a version.
func describeVersionAt(path string, head *fold.Head) (entry Entry) {
	entry.setPath(path)
	entry.setVersion(head)
	return entry
}
