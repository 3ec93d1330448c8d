package bundleview

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// cursorPrefix starts the cursor of a directory in a bundle. No cursor of the namespace contains it.
const cursorPrefix = "~"

// ListEntries is Namespace.ListEntries. With a limit of 1, by which clients ask for an entry alone, a bundle
// whose manifest has not arrived gets an empty first page instead of an error.
func (v *View) ListEntries(ctx context.Context, project claim.ProjectID, path string, options namespace.ListOptions) (namespace.Page, error) {
	outerOptions := options
	cursor, isMemberCursor := strings.CutPrefix(options.Cursor, cursorPrefix)
	if isMemberCursor {
		outerOptions.Cursor = ""
	}
	page, err := v.namespace.ListEntries(ctx, project, path, outerOptions)
	at := &location{project: project, bundle: page.Entry}
	if !page.Entry.Content.IsBundle() {
		at, err = v.findMemberAfter(ctx, project, path, err)
	}
	firstName, cursorErr := base64.RawURLEncoding.DecodeString(cursor)
	switch {
	case err != nil || (at == nil && !isMemberCursor):
		return page, err
	case at == nil || (options.Cursor != "" && (!isMemberCursor || cursorErr != nil)):
		return namespace.Page{}, errcode.Invalid.Errorf("cursor %.80q is not the next_cursor of a listing of %.200q", options.Cursor, path)
	case options.IsDeleted && at.memberPath == "":
		return namespace.Page{Entry: at.bundle}, nil
	}
	if options.Limit == 1 && options.Cursor == "" && at.memberPath == "" {
		if _, err := v.ReadManifest(at.project, at.bundle.Content.Bundle); errors.Is(err, errcode.Incomplete) {
			return namespace.Page{Entry: at.bundle, NextCursor: cursorPrefix}, nil
		}
	}
	return v.listMembers(ctx, at, string(firstName), options)
}

func (v *View) listMembers(ctx context.Context, at *location, firstName string, options namespace.ListOptions) (page namespace.Page, err error) {
	manifest, err := v.fetchManifest(ctx, at.project, at.bundle, 0)
	if err != nil {
		return page, err
	}
	member, err := requireMember(manifest, at)
	if err != nil {
		return page, err
	}
	entries := []namespace.Entry{describeMember(at.bundle, member)}
	limit, prefix := min(cmp.Or(options.Limit, namespace.DefaultPageSize), namespace.MaxPageSize), norm.NFC.String(options.Prefix)
	for index, child := range manifest.ListChildren(at.memberPath, max(firstName, prefix), limit+1) {
		_, name := slashpath.Split(child.Path)
		if options.IsDeleted || !strings.HasPrefix(name, prefix) {
			break
		}
		if index == limit {
			page.NextCursor = cursorPrefix + base64.RawURLEncoding.EncodeToString([]byte(name))
			break
		}
		entries = append(entries, describeMember(at.bundle, child))
	}
	err = v.checkCompleteness(at.project, entries)
	page.Entry, page.Entries = entries[0], entries[1:]
	return page, err
}

// checkCompleteness sets IsComplete of the members whose own trees are stored.
func (v *View) checkCompleteness(project claim.ProjectID, entries []namespace.Entry) error {
	roots := make([]tree.Root, len(entries))
	for index, entry := range entries {
		if roots[index] = entry.Content.Root; entry.IsComplete {
			roots[index] = tree.GetEmptyRoot()
		}
	}
	areComplete, err := v.content.AreComplete(project, roots)
	for index, isComplete := range areComplete {
		entries[index].IsComplete = isComplete
	}
	return err
}

// OpenFile is Namespace.OpenFile. A member needs only its own content, except that options.AllowPrevious
// selects the newest version of the bundle that is complete as a whole.
func (v *View) OpenFile(ctx context.Context, project claim.ProjectID, path string, options namespace.OpenOptions) (*namespace.File, error) {
	at, err := v.findBundle(ctx, project, path, options.Version)
	if at == nil || err != nil {
		// The namespace repeats the error, or serves a catch-up write in spite of it.
		return v.namespace.OpenFile(ctx, project, path, options)
	}
	if at.memberPath == "" {
		return nil, newIsDirectoryError(at.getPath())
	}
	isPrevious := false
	if options.AllowPrevious && options.Version.IsZero() {
		if isPrevious, err = v.selectCompleteVersion(ctx, at, options); err != nil {
			return nil, err
		}
	}
	manifest, err := v.fetchManifest(ctx, project, at.bundle, options.Wait)
	if err != nil {
		return nil, err
	}
	member, err := requireMember(manifest, at)
	if err != nil {
		return nil, err
	}
	// The cache frees the members together with their bundle.
	endRead := v.cache.BeginRead(project, at.bundle.Content.Root)
	file, err := v.namespace.OpenEntry(ctx, project, describeMember(at.bundle, member), namespace.OpenOptions{Wait: cmp.Or(options.Wait, fetchTimeout), AllowPartial: options.AllowPartial, WaitOnDemand: options.WaitOnDemand})
	if err != nil {
		endRead()
		return nil, err
	}
	file.IsPrevious = isPrevious
	file.AddCloseHandler(func() {
		if !at.bundle.IsComplete { // The read may have completed it.
			v.cache.RecordBundleRead(project, at.bundle, false)
		}
		endRead()
	})
	return file, nil
}

// selectCompleteVersion waits until at.bundle is complete, or replaces it by the previous version if options allow that.
func (v *View) selectCompleteVersion(ctx context.Context, at *location, options namespace.OpenOptions) (isPrevious bool, err error) {
	options.AllowPrevious = options.AllowPrevious && options.Version.IsZero()
	file, err := v.fetchVersion(ctx, at.project, at.bundle, options)
	if err != nil {
		return false, err
	}
	if !file.Entry.Content.IsBundle() {
		return false, errcode.Incomplete.Errorf("the bundle %.200q is incomplete on this peer, and its previous version is a file", at.bundle.Path)
	}
	at.bundle = file.Entry
	return file.IsPrevious, nil
}

// Walk is Namespace.Walk, which visits no members of the bundles below path; see ListMembers. If path is a bundle
// or is in one, it visits the members at and below path of the version that options select, once that is complete.
func (v *View) Walk(ctx context.Context, project claim.ProjectID, path string, options namespace.OpenOptions, visit func(namespace.Entry) error) error {
	at, err := v.findBundle(ctx, project, path, options.Version)
	switch {
	case at == nil && !options.Version.IsZero():
		return cmp.Or(err, errcode.Invalid.Errorf("version %s is not that of a bundle at %.200q; other directories have no versions", options.Version, path))
	case at == nil:
		return v.namespace.Walk(ctx, project, path, visit)
	}
	entries, _, err := v.listSubtree(ctx, at, options)
	for index := 0; index < len(entries) && err == nil; index++ {
		err = visit(entries[index])
	}
	return err
}

// IsInIncompleteBundle reports whether path is at or in a bundle whose current version is incomplete.
func (v *View) IsInIncompleteBundle(ctx context.Context, project claim.ProjectID, path string) bool {
	at, _ := v.findBundle(ctx, project, path, blob.Ref{}) // The read of path reports the error.
	return at != nil && !at.bundle.IsComplete
}

// ListMembers returns the members of a bundle in depth-first order, once it is complete. They are those of
// an earlier version if isPrevious is set.
func (v *View) ListMembers(ctx context.Context, project claim.ProjectID, entry namespace.Entry, options namespace.OpenOptions) (members []namespace.Entry, isPrevious bool, err error) {
	entries, isPrevious, err := v.listSubtree(ctx, &location{project: project, bundle: entry}, options)
	if err != nil {
		return nil, false, err
	}
	return entries[1:], isPrevious, nil
}

func (v *View) listSubtree(ctx context.Context, at *location, options namespace.OpenOptions) (entries []namespace.Entry, isPrevious bool, err error) {
	if isPrevious, err = v.selectCompleteVersion(ctx, at, options); err != nil {
		return nil, false, err
	}
	manifest, err := v.ReadManifest(at.project, at.bundle.Content.Bundle)
	if err != nil {
		return nil, false, err
	}
	top, err := requireMember(manifest, at)
	for _, member := range append(bundle.Manifest{top}, manifest.ListDescendants(at.memberPath)...) {
		entries = append(entries, describeMember(at.bundle, member))
	}
	return entries, isPrevious, err
}

// FetchOwner returns the bundle that source saves and that has a member with the tree root, or an entry without content.
// It fetches the manifests that are not stored, and waits up to timeout for them.
func (v *View) FetchOwner(ctx context.Context, claimRef blob.Ref, source *claim.Claim, root tree.Root, timeout time.Duration) (owner namespace.Entry, err error) {
	candidates, deadline := listBundles(source), time.Now().Add(timeout)
	if stored, _ := v.FindMemberByRef(source, root.Ref); stored.IsBundle() {
		candidates = []claim.Content{stored}
	}
	for _, value := range candidates {
		owner = namespace.Entry{Path: value.Root.Ref.String(), Type: apitype.TypeFile, Content: value, Claim: claimRef, Author: source.Author}
		manifest, fetchErr := v.fetchManifest(ctx, source.Project, owner, max(time.Until(deadline), time.Nanosecond))
		if slices.ContainsFunc(manifest, func(member bundle.Member) bool { return member.Content.Root == root }) {
			return owner, nil
		}
		err = cmp.Or(err, fetchErr)
	}
	return namespace.Entry{}, err
}

func listBundles(source *claim.Claim) (bundles []claim.Content) {
	for _, operation := range source.Operations {
		if operation.Key != claim.KeyContent && operation.Key != claim.KeyMovedContent {
			continue
		}
		if value, err := claim.DecodeContent(operation.Value); err == nil && value.IsBundle() {
			bundles = append(bundles, value)
		}
	}
	return bundles
}

// FindMemberByRef returns a bundle that source saves, whose manifest is stored, and its member whose tree has ref.
// Both are zero if there is none.
func (v *View) FindMemberByRef(source *claim.Claim, ref blob.Ref) (claim.Content, bundle.Member) {
	for _, value := range listBundles(source) {
		manifest, _ := v.ReadManifest(source.Project, value.Bundle) // No client has listed the members of an unreadable manifest.
		if index := slices.IndexFunc(manifest, func(member bundle.Member) bool { return member.Content.Root.Ref == ref }); index >= 0 {
			return value, manifest[index]
		}
	}
	return claim.Content{}, bundle.Member{}
}

// ExplainRefusal returns cause, with which the namespace refused a command on path, or a clearer error
// if a bundle contains path. Members have no versions, tags, attributes or copies of their own.
func (v *View) ExplainRefusal(ctx context.Context, project claim.ProjectID, path string, cause error) error {
	at, err := v.findMemberAfter(ctx, project, path, cause)
	if at == nil {
		return err
	}
	return errcode.Conflict.Errorf("path %.200q is inside the bundle %.200q, to which this command applies only as a whole", at.getPath(), at.bundle.Path)
}
