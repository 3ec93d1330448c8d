package namespace

import (
	"bytes"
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

// revision is an operation in the history of a file or directory.
type revision struct {
	fold.Head
	owner fold.Child
	// newestInput orders a merge record in a history. It is nil elsewhere.
	newestInput *fold.Head
}

// compareRevisions is compareTimes, except that a merge directly follows its newest input.
func compareRevisions(a, b *revision) int {
	order := compareTimes(cmp.Or(a.newestInput, &a.Head), cmp.Or(b.newestInput, &b.Head))
	if order == 0 && (a.IsMerge() || b.IsMerge()) {
		return fold.CompareMerges(b.Head, a.Head)
	}
	return order
}

func (v *revision) toVersion() version { return version{head: v.Head, members: []fold.Child{v.owner}} }

// compareTimes orders operations by when they were written, and a tombstone before a value of one claim.
func compareTimes(a, b *fold.Head) int {
	return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), a.Claim.Compare(b.Claim), bytes.Compare(a.Value, b.Value))
}

func getExistenceKey(child *fold.Child) claim.Key {
	if child.IsFile() {
		return claim.KeyContent
	}
	return claim.KeyDirectory
}

// ListHistory returns the versions and deletes of the listed and deleted files at path: the listed
// version first, whatever its author's clock said, then by descending timestamp. For a path that only
// directories have had, it returns their creations and deletes.
func (n *Namespace) ListHistory(ctx context.Context, project claim.ProjectID, path string) (versions []Version, err error) {
	err = n.runQuery(ctx, project, path, func(r *resolver, path string) error {
		owners := r.findFileOwners(path)
		if len(owners) == 0 {
			owners = r.findAllChildren(path)
		}
		if len(owners) == 0 {
			return newNotFoundError(path)
		}
		revisions := r.listRevisions(owners)
		if current := r.findItem(path); current != nil {
			moveToFront(revisions, current.head.Claim)
		}
		revisions = removeDuplicateMerges(revisions)
		ids := r.listVersionIDs(owners, revisions)
		for index, next := range revisions {
			version := Version{
				ID: ids[index], Claim: next.Claim, Permanode: next.owner.Permanode, Author: next.Author, Timestamp: next.Timestamp, WriteTime: next.WriteTime,
				IsDeleted: next.Value == nil, IsMerged: next.IsMergeResult(), MergeInputs: r.findMergeInputs(next.owner.Permanode, &next.Head),
			}
			if next.owner.IsFile() {
				version.Content = next.Content()
			}
			versions = append(versions, version)
		}
		return nil
	})
	return versions, err
}

// listVersionIDs returns the Version.ID of each revision.
func (r *resolver) listVersionIDs(owners []fold.Child, revisions []revision) []blob.Ref {
	ids, useCounts := make([]blob.Ref, len(revisions)), map[blob.Ref]int{}
	for _, next := range revisions {
		useCounts[next.Claim]++
	}
	for index, next := range revisions {
		if ids[index] = next.Claim; useCounts[next.Claim] > 1 {
			if named := r.findRevision(owners, next.Claim); named != nil && getContentID(&named.Head) != getContentID(&next.Head) {
				ids[index] = next.deriveID()
			}
		}
	}
	return ids
}

func (v *revision) deriveID() blob.Ref {
	return blob.ComputeRef(append(v.Claim[:], v.owner.Permanode[:]...))
}

// findVersion returns the version of the owners that has a Version.ID, or nil.
func (r *resolver) findVersion(owners []fold.Child, id blob.Ref) *revision {
	if found := r.findRevision(owners, id); found != nil || len(owners) < 2 || id.IsZero() {
		return found
	}
	for _, next := range r.listRevisions(owners) {
		if next.Value != nil && next.deriveID() == id {
			return &next
		}
	}
	return nil
}

func moveToFront(revisions []revision, claimRef blob.Ref) {
	if index := slices.IndexFunc(revisions, func(next revision) bool { return next.Claim == claimRef }); index > 0 {
		moved := revisions[index]
		copy(revisions[1:], revisions[:index])
		revisions[0] = moved
	}
}

// findFileOwners returns the files whose histories form the history of path. Those of the listed version come first.
func (r *resolver) findFileOwners(path string) []fold.Child {
	_, files := partitionChildren(r.findAllChildren(path))
	if found := r.findItem(path); found != nil && !found.isDirectory() {
		files = slices.Concat(found.members, slices.DeleteFunc(files, func(file fold.Child) bool {
			_, isMember := found.findMember(file.Permanode)
			return isMember
		}))
	}
	return files
}

// listRevisions returns the union of the owners' histories, newest first. A move is a revision only
// while the content that it saw is the listed version.
func (r *resolver) listRevisions(owners []fold.Child) []revision {
	var revisions []revision
	for _, owner := range owners {
		if owner.Primary.Value != nil && !owner.Primary.IsMerge() {
			revisions = append(revisions, revision{Head: owner.Primary, owner: owner})
		}
		revisions = r.appendHistory(revisions, owner)
	}
	slices.SortFunc(revisions, func(a, b revision) int {
		return cmp.Or(compareRevisions(&b, &a), a.owner.Permanode.Compare(b.owner.Permanode))
	})
	// A resolution repeats one owner's version and deletes another's, which is no delete of the path.
	return slices.CompactFunc(revisions, func(a, b revision) bool {
		return a.Claim == b.Claim && (a.Value == nil || b.Value == nil || bytes.Equal(a.Value, b.Value))
	})
}

// appendHistory appends the operations on the content or directory register of owner, and its merges. It omits purged versions.
func (r *resolver) appendHistory(revisions []revision, owner fold.Child) []revision {
	start := len(revisions)
	for head := range r.view.ScanHistory(owner.Permanode, getExistenceKey(&owner)) {
		revisions = append(revisions, revision{Head: head, owner: owner})
	}
	revisions = append(revisions, r.listMergeRevisions(owner, revisions[start:])...)
	return revisions[:start+len(slices.DeleteFunc(revisions[start:], r.isPurged))]
}

// findRevision returns the content that a claim assigned to one of the owners, or nil.
func (r *resolver) findRevision(owners []fold.Child, claimRef blob.Ref) *revision {
	for _, owner := range owners {
		for _, key := range []claim.Key{claim.KeyContent, claim.KeyMovedContent, claim.KeyMerge} {
			if head, _ := r.view.GetOperation(owner.Permanode, key, claimRef); head.Value != nil {
				return &revision{Head: head, owner: owner}
			}
		}
	}
	return nil
}

func (r *resolver) requireRevision(path string, claimRef blob.Ref) (*revision, error) {
	if found := r.findVersion(r.findFileOwners(path), claimRef); found != nil {
		if r.isPurged(*found) {
			return nil, newPurgedError(path, claimRef)
		}
		return found, nil
	}
	return nil, errcode.NotFound.Errorf("version %s is not in the history of %.200q", claimRef, path)
}

// findNewest returns the newest revision in the owners' histories that accept selects, or nil.
func (r *resolver) findNewest(owners []fold.Child, accept func(*fold.Head) bool) (newest *revision) {
	for _, owner := range owners {
		history := r.appendHistory(nil, owner)
		for index := range history {
			if next := &history[index]; accept(&next.Head) && (newest == nil || compareRevisions(next, newest) > 0) {
				newest = next
			}
		}
	}
	return newest
}

func hasValue(head *fold.Head) bool { return head.Value != nil }

func isTombstone(head *fold.Head) bool { return head.Value == nil }

// listDeletedItems returns at most two items for deleted children with one name: the directory, and
// the last version of the files.
func (r *resolver) listDeletedItems(parentPath string, group []fold.Child) (items []*item) {
	parent := item{path: parentPath}
	directories, files := partitionChildren(group)
	if len(directories) > 0 {
		items = append(items, parent.newChild(group[0].Name, version{members: directories}))
	}
	if last := r.findNewest(files, hasValue); last != nil {
		items = append(items, parent.newChild(group[0].Name, last.toVersion()))
	}
	return items
}

// listDeleted returns a page of the deleted children of the listed and deleted directories at path.
func (r *resolver) listDeleted(path string, start position, limit int) (Page, error) {
	children := r.findAllChildren(path)
	directories, _ := partitionChildren(children)
	top := r.findItem(path)
	if top == nil || (!top.isDirectory() && len(directories) > 0) {
		items := r.listDeletedItems(slashpath.GetParent(path), children)
		if len(items) == 0 {
			return Page{}, newNotFoundError(path)
		}
		top = items[0]
	}
	return r.buildPage(top, func(yield func(int, *item) bool) {
		for group := range r.view.ScanChildren(listPermanodes(directories), fold.Deleted, start.realName) {
			if !strings.HasPrefix(group[0].Name, start.prefix) {
				return
			}
			for index, child := range r.listDeletedItems(path, group) {
				if index >= start.getFirstIndex(child.realName) && !yield(index, child) {
					return
				}
			}
		}
	}, limit)
}
