package retention

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// fileVersion is a version that a path selects.
type fileVersion struct {
	completeness.Version
	isMove bool
	// isListed is set for a current version. isEntry is set for exactly one version of each listed name.
	isListed, isEntry bool
	// timestamp is that of the claim. Only visitReferences sets it.
	timestamp int64
}

func newHeadVersion(permanode blob.Ref, head *fold.Head) completeness.Version {
	return completeness.Version{Root: head.Content().Root, Permanode: permanode, Claim: head.Claim, Author: head.Author}
}

// walkFiles visits the files at or below path, one page of a directory at a time. Namespace.Walk would keep index
// iterators open, and with them every memtable that is filled while visit records decisions or waits for downloads.
// It can miss a file that moves meanwhile.
func walkFiles(ctx context.Context, files *namespace.Namespace, project claim.ProjectID, path string, visit func(namespace.Entry) error) error {
	for options := (namespace.ListOptions{}); ; {
		page, err := files.ListEntries(ctx, project, path, options)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if page.Entry.Type != apitype.TypeDirectory {
			return visit(page.Entry)
		}
		for _, child := range page.Entries {
			if child.Type != apitype.TypeDirectory {
				err = visit(child)
			} else if err = walkFiles(ctx, files, project, child.Path, visit); errors.Is(err, errcode.NotFound) {
				err = nil
			}
			if err != nil {
				return err
			}
		}
		if options.Cursor = page.NextCursor; options.Cursor == "" {
			return nil
		}
	}
}

// walkVersions visits the listed versions at or below path, which is normalized. With includesHistory it adds their
// earlier versions, some more than once, and deleted files if path is itself deleted or is the project's root.
func (s *Service) walkVersions(ctx context.Context, project claim.ProjectID, path string, includesHistory bool, visit func(fileVersion) error) error {
	if err := s.options.Syncer.WaitUntilReady(ctx, project); err != nil {
		return err
	}
	err := walkFiles(ctx, s.options.Namespace, project, path, func(entry namespace.Entry) error {
		err := s.visitFile(ctx, project, entry, includesHistory && path != "", visit)
		if err == nil && includesHistory && path != "" && entry.Content.IsBundle() {
			err = s.visitConvertedFiles(ctx, project, entry.Path, visit)
		}
		return err
	})
	switch {
	case !includesHistory:
	case errors.Is(err, errcode.NotFound):
		return s.walkDeleted(ctx, project, path, visit)
	case err == nil && path == "":
		return s.scanVersions(ctx, project, visit)
	}
	return err
}

// visitConvertedFiles visits the versions of the deleted files from which the bundle at path was converted, which share its chunks.
func (s *Service) visitConvertedFiles(ctx context.Context, project claim.ProjectID, path string, visit func(fileVersion) error) error {
	var versions []fileVersion
	err := s.options.Namespace.WalkPurgedHistories(ctx, project, path, func(file namespace.FileHistory) error {
		if file.Path != path && len(file.View.ListVersions(file.Permanode)) == 0 {
			versions = appendVersions(versions, file.View, file.Permanode, namespace.Entry{}, true)
		}
		return nil
	})
	if errors.Is(err, errcode.NotFound) {
		return nil // The bundle has moved since it was listed.
	}
	for ; len(versions) > 0 && err == nil; versions = versions[1:] {
		err = visit(versions[0])
	}
	return err
}

// walkDeleted visits the versions of the deleted file at path, or of the files whose last path was below it.
func (s *Service) walkDeleted(ctx context.Context, project claim.ProjectID, path string, visit func(fileVersion) error) error {
	isFile := false
	err := s.visitFile(ctx, project, namespace.Entry{Path: path}, true, func(item fileVersion) error {
		isFile = true
		return visit(item)
	})
	if isFile || err != nil {
		return err
	}
	return s.scanVersions(ctx, project, func(item fileVersion) error {
		lastPath, isListed, err := s.Policy.options.Fold.GetPath(project, item.Permanode)
		if isListed || !slashpath.Contains(path, lastPath) || err != nil {
			return err
		}
		return visit(item)
	})
}

// scanVersions visits every reference of the project's claims.
func (f *FetchPlanner) scanVersions(ctx context.Context, project claim.ProjectID, visit func(fileVersion) error) error {
	_, err := f.tracker.ScanClaims(ctx, project, func(source *claim.Claim) error { return visitReferences(source, visit) })
	return err
}

func visitReferences(source *claim.Claim, visit func(fileVersion) error) (err error) {
	for references := source.ListReferences(); len(references) > 0 && err == nil; references = references[1:] {
		err = visit(fileVersion{Version: completeness.NewVersion(source, references[0]), isMove: references[0].IsMove, timestamp: source.Timestamp})
	}
	return err
}

// visitFile visits the versions of entry, which has only a path if it is deleted. Several permanodes can share a
// path, and each has versions of its own.
func (s *Service) visitFile(ctx context.Context, project claim.ProjectID, entry namespace.Entry, includesHistory bool, visit func(fileVersion) error) error {
	var versions []fileVersion
	err := s.Policy.options.Fold.Read(project, func(view *fold.View) error {
		if !entry.Claim.IsZero() {
			versions = appendVersions(nil, view, entry.Permanode, entry, includesHistory)
		}
		if !includesHistory && slices.ContainsFunc(versions, func(item fileVersion) bool { return item.Claim == entry.Claim }) {
			return nil
		}
		history, err := s.options.Namespace.ListHistory(ctx, project, entry.Path)
		// A listed file may have moved since it was listed.
		if err != nil && (entry.Claim.IsZero() || !errors.Is(err, errcode.NotFound)) {
			return err
		}
		isVisited := map[blob.Ref]bool{entry.Permanode: true}
		for _, earlier := range history {
			if !isVisited[earlier.Permanode] {
				isVisited[earlier.Permanode], versions = true, appendVersions(versions, view, earlier.Permanode, entry, includesHistory)
			}
		}
		return nil
	})
	if index := slices.IndexFunc(versions, func(item fileVersion) bool { return item.isListed }); index >= 0 {
		versions[index].isEntry = true
	}
	for ; len(versions) > 0 && err == nil; versions = versions[1:] {
		err = visit(versions[0])
	}
	return err
}

// appendVersions counts every version with the bytes of entry as listed, because a move or a repeat of one of them can be current.
func appendVersions(versions []fileVersion, view *fold.View, permanode blob.Ref, entry namespace.Entry, includesHistory bool) []fileVersion {
	// The other sides of a conflict are entries of their own, not earlier versions of this one.
	isCurrent := map[tree.Root]bool{}
	if includesHistory && !entry.Claim.IsZero() {
		for _, head := range view.ListGreatestVersions(permanode, math.MaxInt) {
			isCurrent[head.Content().Root] = true
		}
	}
	add := func(head fold.Head, isMove bool) {
		root := head.Content().Root
		if isListed := !entry.Claim.IsZero() && root == entry.Content.Root; head.Value != nil && (isListed || (includesHistory && !isCurrent[root])) {
			versions = append(versions, fileVersion{Version: newHeadVersion(permanode, &head), isMove: isMove, isListed: isListed})
		}
	}
	for _, key := range []claim.Key{claim.KeyContent, claim.KeyMerge} {
		for head := range view.ScanHistory(permanode, key) {
			add(head, false)
		}
	}
	// A move is listed instead of the version that it saw if that was deleted concurrently.
	if head, isFound := view.GetOperation(permanode, claim.KeyMovedContent, entry.Claim); isFound {
		add(head, true)
	}
	return versions
}

// MayLackHeldContent reports whether a version that the device fetches by itself may be incomplete.
func (s *Service) MayLackHeldContent(project claim.ProjectID) bool {
	return s.tracker.CountMissing(project) > 0 && s.getMode(project) != catalog.ModeNone
}

// ScanVersions visits the versions of a project that are not empty, evicted or erased, or with isFetchedOnly those that
// the device fetches by itself. The versions that it holds for the pool count as neither evicted nor unfetched.
func (s *Service) ScanVersions(ctx context.Context, project claim.ProjectID, isFetchedOnly bool, visit func(*claim.Claim, claim.Reference) error) error {
	c, err := s.newClassifier(project)
	if err != nil {
		return err
	}
	_, err = s.tracker.ScanClaims(ctx, project, func(source *claim.Claim) error {
		for _, reference := range source.ListReferences() {
			result, err := c.classifyVersion(completeness.NewVersion(source, reference), reference.IsMove)
			isPooled, pooledErr := s.IsPooled(project, reference.Root)
			if err = errors.Join(err, pooledErr); err == nil && !reference.Root.IsEmpty() && !result.isErased && (isPooled || (!result.isEvicted && (!isFetchedOnly || c.isFetched(reference.Root, result)))) {
				err = visit(source, reference)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return err
}
