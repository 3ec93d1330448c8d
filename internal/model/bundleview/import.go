package bundleview

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
)

// maxCachedDirectoryCount bounds the memory of an import of many directories.
const maxCachedDirectoryCount = 4096

// ImportOptions describes the tree that an Import saves.
type ImportOptions struct {
	// Root is the directory that the tree is merged into.
	Root string
	// IsWhole means that the tree is a whole bundle, and replaces the members of the one at Root. It is added to a plain directory.
	IsWhole bool
}

// Import collects the members of the bundles in a tree, and saves each bundle as one version at the end.
// A bundle below the root is replaced as a whole. One that contains or is the root keeps its other members.
// An Import is for one goroutine.
type Import struct {
	// Start is the state that the import supersedes. It is valid until Close.
	Start *namespace.Snapshot

	view     *View
	project  claim.ProjectID
	options  ImportOptions
	patterns bundle.Patterns
	// isCatchingUp is set if nothing can be read. Each bundle is then concurrent with those that arrive later.
	isCatchingUp bool
	// hasUnknownPatterns is set if the project may exclude a name that patterns matches.
	hasUnknownPatterns bool
	writer             *content.Writer
	bundles            map[string]*importedBundle
	isPlain            map[string]bool
}

type importedBundle struct {
	path string
	// listed is the bundle that was at path when the import reached it, and plain the directory. Both may be zero.
	listed  namespace.Entry
	plain   *PlainDirectory
	isWhole bool
	draft   bundle.Draft
	// isRejected is set if a member is missing from draft.
	isRejected bool
}

// StartImport returns an import. The caller adds the entries, calls Commit, and always calls Close.
func (v *View) StartImport(ctx context.Context, project claim.ProjectID, options ImportOptions) (_ *Import, err error) {
	if options.Root, err = namespace.NormalizePath(options.Root); err != nil {
		return nil, err
	}
	patterns, err := v.GetPatterns(ctx, project)
	if err != nil && !errors.Is(err, errcode.CatchingUp) {
		return nil, err
	}
	return &Import{
		Start: v.namespace.OpenSnapshot(project), view: v, project: project, options: options, patterns: patterns, isCatchingUp: err != nil, hasUnknownPatterns: errors.Is(err, errUnknownPatterns),
		writer: v.content.NewWriter(project), bundles: map[string]*importedBundle{}, isPlain: map[string]bool{},
	}, nil
}

// Close releases the content of the bundles that were not committed.
func (i *Import) Close() {
	i.writer.Close()
	i.Start.Close()
}

// AddDirectory adds the directory at path. If no bundle contains or is it, the caller saves it.
func (i *Import) AddDirectory(ctx context.Context, path string) (isAdded bool, err error) {
	if path, err = namespace.NormalizePath(path); err != nil {
		return false, err
	}
	owner, err := i.findOwner(ctx, path)
	if owner == nil || owner.path == path {
		return owner != nil, err
	}
	return true, owner.draft.PutMember(bundle.Member{Path: path[len(owner.path)+1:], IsDirectory: true})
}

// AddFile adds the bytes of source at path. If no bundle contains path, it reads nothing and the caller saves the file.
func (i *Import) AddFile(ctx context.Context, path string, source io.Reader, options namespace.PutOptions) (isAdded bool, err error) {
	if path, err = namespace.NormalizePath(path); err != nil {
		return false, err
	}
	owner, err := i.findOwner(ctx, slashpath.GetParent(path))
	if owner == nil {
		return false, err
	}
	member, err := writeMember(ctx, i.writer, path[len(owner.path)+1:], source, options)
	if err != nil {
		return false, err
	}
	return true, owner.draft.PutMember(member)
}

// RejectOwner keeps the bundle that contains or is path, if there is one, from being saved, because the entry at path is missing.
func (i *Import) RejectOwner(ctx context.Context, path string) error {
	path, err := namespace.NormalizePath(path)
	owner := i.bundles[path]
	if owner == nil && err == nil {
		owner, err = i.findOwner(ctx, slashpath.GetParent(path))
	}
	if owner != nil {
		owner.isRejected = true
	}
	return err
}

// DropRejected passes each bundle of RejectOwner to onDropped, with the members that were added. It must precede Commit.
func (i *Import) DropRejected(onDropped func(path string, members bundle.Manifest)) {
	for _, path := range slices.Sorted(maps.Keys(i.bundles)) {
		if imported := i.bundles[path]; imported.isRejected {
			onDropped(path, imported.draft.BuildManifest())
			delete(i.bundles, path)
		}
	}
}

// findOwner returns the outermost bundle that contains or is the directory at path, or nil.
func (i *Import) findOwner(ctx context.Context, path string) (*importedBundle, error) {
	if owner := i.bundles[path]; owner != nil || path == "" || i.isPlain[path] {
		return owner, nil
	}
	owner, err := i.findOwner(ctx, slashpath.GetParent(path))
	if owner != nil || err != nil {
		return owner, err
	}
	if owner, err = i.startBundle(ctx, path); owner != nil {
		i.bundles[path] = owner
	} else if err == nil {
		if len(i.isPlain) == maxCachedDirectoryCount {
			clear(i.isPlain)
		}
		i.isPlain[path] = true
	}
	return owner, err
}

// startBundle returns nil if the directory at path is to be saved file by file.
func (i *Import) startBundle(ctx context.Context, path string) (_ *importedBundle, err error) {
	started := &importedBundle{path: path, draft: bundle.Draft{}}
	isRoot, isAboveRoot := path == i.options.Root, len(path) < len(i.options.Root)
	started.isWhole = !isAboveRoot && (!isRoot || i.options.IsWhole)
	var listed namespace.Entry
	_, name := slashpath.Split(path)
	if !i.isCatchingUp || i.patterns.MatchName(name) {
		listed, err = i.view.namespace.GetEntry(ctx, i.project, path)
	}
	switch isUnknown := errors.Is(err, errcode.CatchingUp); {
	case isUnknown && i.hasUnknownPatterns:
		return nil, errcode.CatchingUp.Errorf("directory %.200q may be a bundle, and cannot be saved while this device is catching up: %w", path, errUnknownPatterns)
	case isUnknown && !started.isWhole:
		return nil, errcode.CatchingUp.Errorf("files cannot be added to the bundle %.200q while this device is catching up, because its other members may not have arrived", path)
	case err != nil && !errors.Is(err, errcode.NotFound) && (!isUnknown || !i.isCatchingUp):
		return nil, err
	case listed.Content.IsBundle():
		started.listed = listed
		return started, nil
	case isRoot && started.isWhole && errors.Is(err, errcode.NotFound):
		return started, nil
	case isAboveRoot || !i.patterns.MatchName(name):
		return nil, nil
	case listed.Path == "":
		started.isWhole = true
		return started, nil
	case listed.Type != apitype.TypeDirectory || !started.isWhole:
		return nil, nil
	}
	directory, descendants, err := i.view.ListPlainEntries(ctx, i.project, path)
	if err == nil {
		descendants, err = i.listSeenDescendants(path, descendants)
	}
	if err == nil {
		started.plain, err = i.view.NewPlainDirectory(ctx, i.project, directory, descendants)
	}
	if err != nil {
		return nil, err
	}
	return started, nil
}

// listSeenDescendants returns the entries that i.Start has at the paths of descendants, which are relative to path.
func (i *Import) listSeenDescendants(path string, descendants []namespace.Entry) (entries []namespace.Entry, err error) {
	for _, descendant := range descendants {
		seen, err := i.Start.FindEntry(slashpath.Join(path, descendant.Path))
		if err != nil {
			return nil, err
		}
		if seen.Path != "" {
			seen.Path = descendant.Path
			entries = append(entries, seen)
		}
	}
	return entries, nil
}

// findSeenBundle returns the version that i.Start has of the bundle listed, or the zero entry.
func (i *Import) findSeenBundle(ctx context.Context, listed namespace.Entry) (namespace.Entry, error) {
	seen, err := i.Start.FindEntry(listed.Path)
	switch {
	case err != nil || !seen.Content.IsBundle():
		return namespace.Entry{}, err
	case seen.Permanode == listed.Permanode:
		return seen, nil
	}
	return i.view.findVersion(ctx, i.project, listed.Path, seen.GetVersionID())
}

// Commit saves the bundles, and passes the entry of each to onSaved.
func (i *Import) Commit(ctx context.Context, onSaved func(namespace.Entry)) error {
	for _, path := range slices.Sorted(maps.Keys(i.bundles)) {
		saved, err := i.saveBundle(ctx, i.bundles[path])
		if err != nil {
			return err
		}
		onSaved(saved)
	}
	return nil
}

func (i *Import) saveBundle(ctx context.Context, imported *importedBundle) (namespace.Entry, error) {
	added := imported.draft.BuildManifest()
	seen, err := i.findSeenBundle(ctx, imported.listed)
	if err != nil {
		return namespace.Entry{}, err
	}
	if !imported.isWhole {
		at := &location{project: i.project, bundle: imported.listed}
		innerPath, isInner := strings.CutPrefix(i.options.Root, imported.path+"/")
		_, rootName := slashpath.Split(i.options.Root)
		replacesInner := isInner && i.options.IsWhole && i.patterns.MatchName(rootName)
		var replacedPaths []string
		if replacesInner {
			replacedPaths = append(replacedPaths, innerPath)
		}
		for _, member := range added {
			if !member.IsDirectory {
				replacedPaths = append(replacedPaths, member.Path)
			}
		}
		return i.view.applyEdit(ctx, edit{location: at, writer: i.writer, start: &seen, replacedPaths: replacedPaths, apply: func(_ bundle.Manifest, draft bundle.Draft) (err error) {
			if replacesInner {
				draft.RemoveSubtree(innerPath)
			}
			for index := 0; index < len(added) && err == nil; index++ {
				err = draft.PutMember(added[index])
			}
			return err
		}})
	}
	value, err := bundle.WriteBundle(ctx, i.writer, added)
	switch {
	case err != nil:
		return namespace.Entry{}, err
	case imported.plain != nil:
		return i.view.ConvertDirectory(ctx, i.project, i.writer, imported.plain, value)
	}
	return i.view.saveVersion(ctx, i.project, imported.path, value, getBase(seen), nil)
}
