package namespace

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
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
			moveToFront(revisions, &current.head)
		}
		revisions = removeDuplicateMerges(revisions)
		for _, next := range revisions {
			version := Version{
				ID: r.selectID(path, owners, &next), Claim: next.Claim, Permanode: next.owner.Permanode, Author: next.Author, Timestamp: next.Timestamp, WriteTime: next.WriteTime,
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

func moveToFront(revisions []revision, listed *fold.Head) {
	isListed := func(next revision) bool { return next.Claim == listed.Claim && bytes.Equal(next.Value, listed.Value) }
	if index := slices.IndexFunc(revisions, isListed); index > 0 {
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
		return cmp.Or(compareRevisions(&b, &a), compareOwners(&a.owner, &b.owner))
	})
	// A resolution repeats one owner's version and deletes another's, which is no delete of the path.
	return slices.CompactFunc(revisions, func(a, b revision) bool {
		return a.Claim == b.Claim && (a.Value == nil || b.Value == nil || bytes.Equal(a.Value, b.Value))
	})
}

// compareOwners orders listed files before deleted ones, and then by permanode.
func compareOwners(a, b *fold.Child) int {
	switch {
	case a.IsDeleted() == b.IsDeleted():
		return a.Permanode.Compare(b.Permanode)
	case a.IsDeleted():
		return 1
	}
	return -1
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
		if head, isFound := r.view.GetVersion(owner.Permanode, claimRef); isFound {
			return &revision{Head: head, owner: owner}
		}
	}
	return nil
}

// requireRevision returns the version in the history of path that has id as its version id or as an unambiguous claim.
func (r *resolver) requireRevision(path string, id blob.Ref) (*revision, error) {
	owners := r.findFileOwners(path)
	found := r.findVersion(owners, id)
	switch {
	case found == nil:
		return nil, errcode.NotFound.Errorf("version %s is not in the history of %.200q", id, path)
	case r.isPurged(*found):
		return nil, newPurgedError(path, id)
	case found.Claim == id:
		if err := r.checkClaimSelectsContent(path, owners, found); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// GetVersion returns the entry of the version id in the history of path.
func (n *Namespace) GetVersion(ctx context.Context, project claim.ProjectID, path string, id blob.Ref) (entry Entry, err error) {
	page, isAnswered, err := n.forwardLookup(ctx, project, Lookup{Path: path})
	if isAnswered && err == nil && page.Entry.Type != apitype.TypeDirectory && page.Entry.GetVersionID() == id {
		return page.Entry, nil
	}
	path, readyErr := n.admitRequest(ctx, project, path)
	if readyErr != nil && !errors.Is(readyErr, errcode.CatchingUp) {
		return entry, readyErr
	}
	err = n.readSnapshot(project, func(r *resolver) error {
		found, err := r.requireRevision(path, id)
		current := r.findItem(path)
		switch isListed := err == nil && current != nil && current.head.Claim == found.Claim && bytes.Equal(current.head.Value, found.Value); {
		case readyErr != nil && (!isListed || !n.isCatchUpWrite(r, current)):
			return readyErr
		case isListed:
			entry, err = r.buildEntry(current)
		case err == nil:
			entry, err = r.buildEntry(&item{version: found.toVersion(), path: path, realName: found.owner.Name})
		}
		return err
	})
	return entry, err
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
// the last version of the files. Each has the permanode of the entry that was deleted last.
func (r *resolver) listDeletedItems(parentPath string, group []fold.Child) (items []*item) {
	parent := item{path: parentPath}
	directories, files := partitionChildren(group)
	if len(directories) > 1 {
		if deletions := r.listDeletions(directories, isTombstone); len(deletions) > 0 {
			index := slices.Index(listPermanodes(directories), deletions[0].owner.Permanode)
			directories = slices.Concat(directories[index:], directories[:index])
		}
	}
	if len(directories) > 0 {
		items = append(items, parent.newChild(group[0].Name, version{members: directories}))
	}
	if last := r.findNewest(r.selectLastDeleted(files), hasValue); last != nil {
		items = append(items, parent.newChild(group[0].Name, last.toVersion()))
	}
	return items
}

// selectLastDeleted returns those of files that the last delete command removed, or all of them if there is none.
func (r *resolver) selectLastDeleted(files []fold.Child) (selected []fold.Child) {
	if len(files) < 2 {
		return files
	}
	deletions := r.listDeletions(files, isTombstone)
	if len(deletions) == 0 {
		return files
	}
	for _, deleted := range deletions {
		if isSameCommand(&deleted.tombstone, &deletions[0].tombstone) {
			selected = append(selected, deleted.owner)
		}
	}
	return selected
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
