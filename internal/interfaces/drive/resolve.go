package drive

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// node is what a path has now. It is valid until the mutex is released.
type node struct {
	// parent is nil for a project.
	parent  *node
	project claim.ProjectID
	name    string
	// path is relative to the project, and remotePath starts with the project's name.
	path, remotePath string
	// bundle is the node of the bundle that contains this one, or nil.
	bundle *node

	// slot is nil if the name has none. It may hide the name.
	slot *slot
	// file is nil for a plain directory and for an absent name. It need not be live.
	file *file
	// isPlainDirectory is set for a directory outside bundles, which has permanode.
	isPlainDirectory bool
	permanode        blob.Ref
	// lockErr is set if another device holds the lock of the published entry.
	lockErr error
}

func (n *node) exists() bool { return n.file != nil || n.isPlainDirectory }

func (n *node) isDirectory() bool { return n.isPlainDirectory || (n.file != nil && n.file.IsDirectory) }

// getBundle returns the node of the bundle that is or contains the directory n, or nil.
func (n *node) getBundle() *node {
	if n.bundle == nil && !n.isPlainDirectory {
		return n
	}
	return n.bundle
}

// getMemberPath returns the path of n in the bundle that is or contains it.
func (n *node) getMemberPath() string {
	if n.bundle == nil {
		return ""
	}
	return n.path[len(n.bundle.path)+1:]
}

func (n *node) describe() Attributes {
	if n.isPlainDirectory {
		return Attributes{Name: n.name, Type: apitype.TypeDirectory, InodeNumber: lineageKey{project: n.project, permanode: n.permanode}.computeInodeNumber()}
	}
	described := n.file.describe(n.name)
	described.IsLocked = n.lockErr != nil
	return described
}

// manifestError makes runLocked fetch the manifest of a bundle.
type manifestError struct {
	project claim.ProjectID
	version namespace.Version
}

func (e *manifestError) Error() string {
	return fmt.Sprintf("the manifest of the bundle with the claim %s is not on this device", e.version.Claim)
}

// readManifest returns the published members of the bundle whose root has source, which may be zero.
func (d *Drive) readManifest(project claim.ProjectID, source version) (bundle.Manifest, error) {
	if source.isZero() {
		return nil, nil
	}
	manifest, err := d.options.Bundles.ReadManifest(project, source.Content.Bundle)
	if errors.Is(err, errcode.Incomplete) {
		err = &manifestError{project, namespace.Version{Claim: source.Claim, Permanode: source.Permanode, Author: source.Author, Content: source.Content}}
	}
	return manifest, err
}

// resolvePathLocked returns the node at remotePath, which may be absent if its parent exists. It is nil for the empty path.
func (d *Drive) resolvePathLocked(ctx context.Context, remotePath string) (n *node, err error) {
	if remotePath, err = namespace.NormalizePath(remotePath); remotePath == "" || err != nil {
		return nil, err
	}
	for name := range strings.SplitSeq(remotePath, "/") {
		switch {
		case n == nil:
			n = d.findProject(name)
			if err := d.reconcileLocked(ctx, n.project); err != nil {
				return nil, err
			}
		case !n.exists():
			return nil, ErrNotFound
		case !n.isDirectory():
			return nil, ErrNotDirectory
		default:
			if n, err = d.findChildLocked(ctx, n, name); err != nil {
				return nil, err
			}
		}
	}
	return n, nil
}

// requireEntryLocked is resolvePathLocked for an entry that exists in a project.
func (d *Drive) requireEntryLocked(ctx context.Context, remotePath string) (*node, error) {
	n, err := d.resolvePathLocked(ctx, remotePath)
	switch {
	case err != nil:
		return nil, err
	case n == nil:
		return nil, ErrIsDirectory
	case !n.exists():
		return nil, ErrNotFound
	}
	return n, nil
}

func (d *Drive) findProject(name string) *node {
	id := claim.ComputeProjectID(d.peer.Catalog().MeshID(), name)
	project, _ := d.peer.Catalog().GetProject(id)
	return &node{project: id, name: name, remotePath: name, isPlainDirectory: project.Name == name && project.Mode != catalog.ModeNone}
}

func (n *node) newChild(name string) *node {
	child := &node{parent: n, project: n.project, name: name, path: slashpath.Join(n.path, name), remotePath: n.remotePath + "/" + name, bundle: n.getBundle()}
	if child.bundle != nil {
		child.lockErr = child.bundle.lockErr
	}
	return child
}

// findSlotsLocked returns the slots of the directory n, or nil.
func (d *Drive) findSlotsLocked(n *node) *directory {
	if owner := n.getBundle(); owner != nil {
		return owner.file.members[n.getMemberPath()]
	}
	key := directoryKey{n.project, n.permanode}
	// A directory gets another permanode when it merges with one that was created concurrently.
	if previous := d.directoriesByPath[n.remotePath]; previous != nil && previous.directoryKey != key {
		if path, isListed, err := d.peer.Fold().GetPath(n.project, previous.permanode); err == nil && (path == n.path || !isListed) {
			d.rekeyDirectoryLocked(previous, key, n.path)
		}
	}
	return d.directories[key]
}

// rekeyDirectoryLocked moves all slots of previous to the directory with key and path.
func (d *Drive) rekeyDirectoryLocked(previous *directory, key directoryKey, path string) {
	if previous.directoryKey == key {
		if remotePath := d.getRemotePath(key.project, previous.path); d.directoriesByPath[remotePath] == previous {
			delete(d.directoriesByPath, remotePath)
		}
		previous.path, d.directoriesByPath[d.getRemotePath(key.project, path)] = path, previous
		return
	}
	for _, s := range previous.slots {
		d.relinkSlotLocked(s, key, path, s.name)
	}
}

func (d *Drive) findChildLocked(ctx context.Context, parent *node, name string) (*node, error) {
	child := parent.newChild(name)
	if slots := d.findSlotsLocked(parent); slots != nil {
		child.slot = slots.slots[name]
	}
	if child.bundle != nil {
		return child, d.fillMemberLocked(child)
	}
	// A new file replaces nothing, so no published entry concerns it.
	if s := child.slot; s != nil && s.base.isZero() && s.file != nil {
		child.file = s.file
		return child, nil
	}
	entry, err := d.getEntryLocked(ctx, child.project, child.path, child.remotePath)
	if err != nil {
		return nil, err
	}
	if d.fillEntryLocked(child, entry); !child.exists() {
		err = d.findGeneratedLockLocked(ctx, child)
	}
	return child, err
}

// getEntryLocked returns the published entry at path, or the zero value.
func (d *Drive) getEntryLocked(ctx context.Context, project claim.ProjectID, path, remotePath string) (namespace.Entry, error) {
	if entry, isCached := d.entryCache[remotePath]; isCached {
		return entry, nil
	}
	entry, err := d.peer.Namespace().GetEntry(ctx, project, path)
	if errors.Is(err, errcode.NotFound) {
		return namespace.Entry{}, nil
	}
	// Files are not cached, because a purge can hide one without a claim in its project.
	if err == nil && entry.Type == apitype.TypeDirectory {
		if len(d.entryCache) == maxCachedEntryCount {
			clear(d.entryCache)
		}
		d.entryCache[remotePath] = entry
	}
	return entry, err
}

// fillEntryLocked completes n, which is outside bundles, from its slot and from the published entry, which may be zero.
func (d *Drive) fillEntryLocked(n *node, entry namespace.Entry) {
	n.lockErr = d.peer.Namespace().CheckUnlocked(entry)
	listed := newVersion(entry)
	if n.slot != nil && !d.yieldSlotLocked(n.slot, listed) {
		n.file = n.slot.file
		return
	}
	switch n.slot = nil; {
	case entry.Type == apitype.TypeDirectory:
		n.isPlainDirectory, n.permanode = true, entry.Permanode
	case !listed.isZero():
		n.file = d.findPublishedFileLocked(n.project, listed)
	}
}

// findPublishedFileLocked returns the live file that stands for listed, or a new one that is not live.
func (d *Drive) findPublishedFileLocked(project claim.ProjectID, listed version) *file {
	known := d.getIdentityLocked(listed.getKey(project))
	live := d.files[known.ID]
	if live == nil {
		return newPublishedFile(project, known, listed)
	}
	live.Source.Claim, live.Source.Author = listed.Claim, listed.Author
	return live
}

// yieldSlotLocked lets a version from elsewhere, or the absence of any, have the name of a slot that has nothing to publish.
// A database and a bundle yield only while no program writes to them. It reports whether s no longer has the name.
func (d *Drive) yieldSlotLocked(s *slot, listed version) (hasYielded bool) {
	f, project := s.file, s.directory.project
	switch {
	case f == nil || f.IsChanged || f.isPublishing || f.Header == headerDatabase:
		return false
	case listed.getKey(project) == s.base.getKey(project):
		return false
	case !f.IsDirectory:
		parent := s.directory
		d.unlinkSlotLocked(s)
		s.isDisplaced = true
		d.linkSlotLocked(s, d.getPlainDirectoryLocked(parent.directoryKey, parent.path))
		return true
	case isBundleInUse(f):
		return false
	case !listed.Content.IsBundle():
		d.removeSlotLocked(s)
		return true
	}
	// Only members that are never published have slots.
	s.base, s.loadedClaim = listed, d.findLoadedClaimLocked(project, listed)
	d.changes.addSlot(s)
	d.setSourceLocked(f, listed)
	return false
}

// fillMemberLocked completes n, which is in a bundle.
func (d *Drive) fillMemberLocked(n *node) error {
	if n.slot != nil {
		n.file = n.slot.file
		return nil
	}
	manifest, err := d.readManifest(n.project, n.bundle.file.Source)
	if member, isMember := manifest.FindMember(n.getMemberPath()); isMember {
		n.file = d.findMemberFileLocked(n.bundle.file, member)
	}
	return err
}

func (d *Drive) findMemberFileLocked(root *file, member bundle.Member) *file {
	source := root.Source.getMember(member.Path, member.Content)
	if !member.IsDirectory {
		return d.findPublishedFileLocked(root.Project, source)
	}
	known := identity{ID: newID(), InodeNumber: d.selectInodeNumberLocked(source.getKey(root.Project).lineageKey)}
	return &file{fileState: fileState{identity: known, Project: root.Project, IsDirectory: true}}
}

// ensureSlotLocked gives n, which is not a plain directory, a slot that shows what n has now.
func (d *Drive) ensureSlotLocked(n *node) *slot {
	if n.slot != nil && n.slot.isLive() {
		return n.slot
	}
	s := &slot{id: newID(), name: n.name}
	if n.bundle != nil {
		d.ensureSlotLocked(n.bundle)
		d.linkSlotLocked(s, getMemberDirectory(n.bundle.file, n.parent.getMemberPath()))
	} else {
		d.linkSlotLocked(s, d.getPlainDirectoryLocked(directoryKey{n.project, n.parent.permanode}, n.parent.path))
	}
	if n.slot = s; n.file == nil {
		return s
	}
	// The file may have been published under this name from a slot that a move elsewhere has left behind.
	if previous := n.file.slot; previous != nil {
		previous.file = nil
		d.removeSlotLocked(previous)
	}
	s.file, n.file.slot = d.addFileLocked(n.file), s
	if d.changes.addFile(n.file); n.bundle == nil {
		s.base, s.loadedClaim = n.file.Source, d.findLoadedClaimLocked(n.project, n.file.Source)
	}
	return s
}

// listPageLocked returns one page of the children of the directory n. The first page has all that have slots.
func (d *Drive) listPageLocked(ctx context.Context, n *node, cursor string) (children []*node, nextCursor string, err error) {
	slots := map[string]*slot{}
	if found := d.findSlotsLocked(n); found != nil {
		slots = found.slots
	}
	isListed := map[string]bool{}
	addChild := func(name string, fill func(*node)) {
		child := n.newChild(name)
		child.slot, isListed[name] = slots[name], true
		if fill(child); child.exists() {
			children = append(children, child)
		}
	}
	if owner := n.getBundle(); owner != nil {
		manifest, err := d.readManifest(n.project, owner.file.Source)
		if err != nil {
			return nil, "", err
		}
		for index, member := range manifest.ListChildren(n.getMemberPath(), cursor, namespace.DefaultPageSize+1) {
			_, name := slashpath.Split(member.Path)
			if index == namespace.DefaultPageSize {
				nextCursor = name
				break
			}
			addChild(name, func(child *node) {
				if child.slot != nil {
					child.file = child.slot.file
				} else {
					child.file = d.findMemberFileLocked(owner.file, member)
				}
			})
		}
	} else {
		page, err := d.peer.Namespace().ListEntries(ctx, n.project, n.path, namespace.ListOptions{Cursor: cursor})
		if errors.Is(err, errcode.NotFound) || (err == nil && page.Entry.Type != apitype.TypeDirectory) {
			return nil, "", ErrStale
		} else if err != nil {
			return nil, "", err
		}
		for _, entry := range page.Entries {
			addChild(entry.Name, func(child *node) { d.fillEntryLocked(child, entry) })
		}
		for _, entry := range page.Entries {
			if name := saverule.GetLockFilePath(entry.Name); name != "" && entry.Lock != nil && !isListed[name] && slots[name] == nil {
				addChild(name, func(child *node) { d.fillGeneratedLockLocked(child, entry) })
			}
		}
		nextCursor = page.NextCursor
	}
	for name, s := range slots {
		if cursor != "" || isListed[name] || s.isDisplaced || s.file == nil {
			continue
		}
		child, err := d.findChildLocked(ctx, n, name)
		if err != nil {
			return nil, "", err
		} else if child.exists() {
			children = append(children, child)
		}
	}
	return children, nextCursor, nil
}

// listChildrenLocked returns the children of the directory n, or only some if it has more than limit.
func (d *Drive) listChildrenLocked(ctx context.Context, n *node, limit int) (children []*node, err error) {
	isListed := map[string]bool{}
	for cursor := ""; len(children) <= limit; {
		var page []*node
		if page, cursor, err = d.listPageLocked(ctx, n, cursor); err != nil {
			return nil, err
		}
		for _, child := range page {
			if !isListed[child.name] {
				isListed[child.name], children = true, append(children, child)
			}
		}
		if cursor == "" {
			break
		}
	}
	return children, nil
}
