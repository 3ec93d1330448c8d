package namespace

import (
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// ComparedVersion is one side of a comparison.
type ComparedVersion struct {
	// ID is Version.ID at Entry.Path.
	ID        blob.Ref
	Entry     Entry
	WriteTime int64
}

// SelectComparison returns two versions in the history of path. A zero newID selects the listed version, or the last
// one of a deleted file. A zero oldID selects the other side of a conflict if newID is zero too, and otherwise the
// previous version. oldVersion is nil if there is neither.
func (n *Namespace) SelectComparison(ctx context.Context, project claim.ProjectID, path string, oldID, newID blob.Ref) (oldVersion, newVersion *ComparedVersion, err error) {
	err = n.runQuery(ctx, project, path, func(r *resolver, path string) error {
		describe := func(source *item) *ComparedVersion {
			id := r.selectID(source.path, r.findFileOwners(source.path), &revision{Head: source.head, owner: r.findHeadOwner(&source.version)})
			return &ComparedVersion{ID: id, Entry: r.describeItem(source), WriteTime: source.head.WriteTime}
		}
		describeRevision := func(found *revision) *ComparedVersion {
			if found == nil {
				return nil
			}
			return describe(&item{version: found.toVersion(), path: path, realName: found.owner.Name})
		}
		current, owners := r.findItem(path), r.findFileOwners(path)
		var selected *revision
		var err error
		switch {
		case !newID.IsZero():
			selected, err = r.requireRevision(path, newID)
		case current == nil:
			selected, err = r.findNewest(owners, hasValue), newNotFoundError(path)
		default:
			selected, err = r.findRevision([]fold.Child{r.findHeadOwner(&current.version)}, current.head.Claim), newIsDirectoryError(path)
		}
		if selected == nil {
			return err
		}
		if newVersion = describeRevision(selected); !oldID.IsZero() {
			found, err := r.requireRevision(path, oldID)
			oldVersion = describeRevision(found)
			return err
		}
		if other := r.findOtherSide(current); other != nil && newID.IsZero() {
			oldVersion = describe(other)
		} else {
			oldVersion = describeRevision(r.findPrevious(owners, selected))
		}
		return nil
	})
	return oldVersion, newVersion, err
}

// findOtherSide returns the first other file that is listed for the real name of current, or nil.
func (r *resolver) findOtherSide(current *item) *item {
	if current == nil || current.isDirectory() {
		return nil
	}
	parent, group := r.findGroup(current.getRealPath())
	for _, next := range r.scanGroup(parent, group, 0) {
		if !next.isDirectory() && next.path != current.path {
			return next
		}
	}
	return nil
}

// findPrevious returns the version that selected replaced if its content differs, and otherwise the newest earlier
// version with other content, or nil. The one that it replaced need not be the newest if edits were concurrent.
func (r *resolver) findPrevious(owners []fold.Child, selected *revision) *revision {
	permanode := selected.owner.Permanode
	keptInputs := r.listKeptInputs(permanode, &selected.Head)
	differs := func(head *fold.Head) bool {
		return hasValue(head) && getContentID(head) != getContentID(&selected.Head) && !slices.Contains(keptInputs, head.Claim) && !isImageSource(head.Content(), &selected.Head)
	}
	operations := r.view.ListOperations(permanode, claim.KeyContent)
	var replaced []fold.Head
	if index := slices.IndexFunc(operations, func(operation fold.Operation) bool { return operation.Claim == selected.Claim }); index >= 0 {
		for _, operation := range operations {
			if _, isReplaced := slices.BinarySearchFunc(operations[index].Supersedes, operation.Claim, blob.Ref.Compare); isReplaced {
				replaced = append(replaced, operation.Head)
			}
		}
	}
	slices.SortFunc(replaced, func(a, b fold.Head) int { return b.Compare(&a) })
	records := slices.DeleteFunc(slices.Collect(r.view.ScanHistory(permanode, claim.KeyMerge)), func(record fold.Head) bool { return !record.IsMerge() })
	for _, head := range fold.ApplyMerges(replaced, records) {
		if previous := (revision{Head: head, owner: selected.owner}); differs(&head) && !r.isPurged(previous) {
			return &previous
		}
	}
	return r.findNewest(owners, func(head *fold.Head) bool {
		return differs(head) && (compareTimes(head, &selected.Head) < 0 || slices.Contains(selected.Inputs, head.Claim))
	})
}
