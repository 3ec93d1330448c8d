package namespace

import (
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// This file computes past states of a register from what its operations supersede, so that a wrong clock
// affects only which operations a time selects, and never their order.

// listSurvivors returns the values among the selected operations that no selected operation supersedes,
// directly or through any others, primary first.
func listSurvivors(operations []fold.Operation, isSelected func(*fold.Operation) bool) (heads []fold.Head) {
	supersedes, isSuperseded := make(map[blob.Ref][]blob.Ref, len(operations)), map[blob.Ref]bool{}
	var pending []blob.Ref
	for index := range operations {
		if operation := &operations[index]; isSelected(operation) {
			pending = append(pending, operation.Supersedes...)
		} else {
			supersedes[operation.Claim] = operation.Supersedes
		}
	}
	for len(pending) > 0 {
		next := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; !isSuperseded[next] {
			isSuperseded[next], pending = true, append(pending, supersedes[next]...)
		}
	}
	for index := range operations {
		if operation := &operations[index]; operation.Value != nil && !isSuperseded[operation.Claim] && isSelected(operation) {
			heads = append(heads, operation.Head)
		}
	}
	return sortHeads(heads)
}

func sortHeads(heads []fold.Head) []fold.Head {
	slices.SortFunc(heads, func(a, b fold.Head) int { return b.Compare(&a) })
	return heads
}

// listExistenceKeys returns the registers that make child listed, in the order of their precedence.
func listExistenceKeys(child *fold.Child) []claim.Key {
	if child.IsFile() {
		return []claim.Key{claim.KeyContent, claim.KeyMovedContent}
	}
	return []claim.Key{claim.KeyDirectory}
}

// listRevisionsAt returns the versions that the children had at a write time, primary first.
func (r *resolver) listRevisionsAt(children []fold.Child, writeTime int64) (revisions []revision) {
	for _, child := range children {
		for _, key := range listExistenceKeys(&child) {
			heads := listSurvivors(r.view.ListOperations(child.Permanode, key), func(operation *fold.Operation) bool { return operation.WriteTime <= writeTime })
			if revisions = r.appendRevisions(revisions, child, key, heads, writeTime); len(heads) > 0 {
				break
			}
		}
	}
	return sortRevisions(revisions)
}

// appendRevisions appends those of the sorted heads of a register that a listing would show, given the
// merge records that were written by writeTime.
func (r *resolver) appendRevisions(revisions []revision, owner fold.Child, key claim.Key, heads []fold.Head, writeTime int64) []revision {
	if key == claim.KeyContent {
		heads = r.applyMergesAt(owner.Permanode, heads, writeTime)
	}
	for index, head := range heads {
		if index == 0 || key == claim.KeyContent {
			revisions = append(revisions, revision{Head: head, owner: owner})
		}
	}
	return revisions
}

func sortRevisions(revisions []revision) []revision {
	slices.SortStableFunc(revisions, func(a, b revision) int { return b.Compare(&a.Head) })
	return revisions
}

// deletion is the delete of one permanode.
type deletion struct {
	tombstone fold.Head
	owner     fold.Child
	// versions are the versions of a file that the delete removed and that no edit has replaced.
	versions []revision
}

// findDeletion returns the last delete of child that accept selects, or nil. It skips the delete of a stale
// base, which removed no listed version.
func (r *resolver) findDeletion(child fold.Child, accept func(tombstone *fold.Head) bool) (last *deletion) {
	for _, key := range listExistenceKeys(&child) {
		operations, finalValues := r.view.ListOperations(child.Permanode, key), map[blob.Ref]fold.Head{}
		for _, operation := range operations {
			if operation.Value != nil && !r.view.IsPurged(child.Permanode, key, &operation.Head) {
				finalValues[operation.Claim] = operation.Head
			}
		}
		for _, operation := range operations {
			for index := 0; operation.Value != nil && index < len(operation.Supersedes); index++ {
				delete(finalValues, operation.Supersedes[index])
			}
		}
		for _, operation := range operations {
			if operation.Value != nil || !accept(&operation.Head) || (last != nil && compareTimes(&operation.Head, &last.tombstone) <= 0) {
				continue
			}
			var removed []fold.Head
			for _, claimRef := range operation.Supersedes {
				if head, isFinal := finalValues[claimRef]; isFinal {
					removed = append(removed, head)
				}
			}
			if len(removed) > 0 || !child.IsFile() {
				last = &deletion{tombstone: operation.Head, owner: child, versions: r.appendRevisions(nil, child, key, sortHeads(removed), math.MaxInt64)}
			}
		}
	}
	return last
}

// listDeletions returns the result of findDeletion for each of the children that is still deleted, last first.
// That includes a directory that is listed only for its descendants.
func (r *resolver) listDeletions(children []fold.Child, accept func(tombstone *fold.Head) bool) (deletions []*deletion) {
	for _, child := range children {
		if !r.isPresent(child) {
			if found := r.findDeletion(child, accept); found != nil {
				deletions = append(deletions, found)
			}
		}
	}
	slices.SortStableFunc(deletions, func(a, b *deletion) int { return compareTimes(&b.tombstone, &a.tombstone) })
	return deletions
}

// isPresent reports whether child is a listed file or has a directory head.
func (r *resolver) isPresent(child fold.Child) bool {
	return child.Primary.Value != nil || child.Permanode.IsZero() || (!child.IsFile() && len(r.view.ListHeads(child.Permanode, claim.KeyDirectory)) > 0)
}

func listDeletedDirectories(deletions []*deletion) (directories []fold.Child) {
	for _, deleted := range deletions {
		if !deleted.owner.IsFile() {
			directories = append(directories, deleted.owner)
		}
	}
	return directories
}
