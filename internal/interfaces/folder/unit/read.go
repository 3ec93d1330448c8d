package unit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// removalDebounceInterval lets a recursive delete finish, so that no half of a bundle is published.
// pureRemovalDebounceInterval applies while no file has been added or changed. The removal of one large
// file can take seconds.
const (
	removalDebounceInterval     = 250 * time.Millisecond
	pureRemovalDebounceInterval = 3 * time.Second
)

// bundleRead is one read of a bundle on the disk.
type bundleRead struct {
	*Handler
	*scan
	at      leaf.Location
	writer  leaf.Writer
	members cache
}

// readBundle reads only the members that are not cached. The result is a state that the bundle had, because
// two scans with equal stat signatures enclose the read.
func (h *Handler) readBundle(ctx context.Context, at leaf.Location, options leaf.ReadOptions, writer leaf.Writer) (claim.Content, error) {
	scanned, err := h.scanBundle(at, scanOptions{})
	if err != nil || scanned.getInfo().StatSignature != options.Expected {
		return claim.Content{}, cmp.Or(err, localfs.ErrChanged)
	}
	cachePath := h.getCachePath(at.Path, scanned.root.Inode)
	cached := readCache(cachePath)
	if scanned.isBeingEmptied(cached, h.options.GetRemovalAge) {
		return claim.Content{}, localfs.ErrChanged
	}
	r := &bundleRead{Handler: h, scan: scanned, at: at, writer: writer, members: cached.selectCurrent(scanned)}
	if err := r.recordSkipped(cached); err != nil {
		return claim.Content{}, err
	}
	err = r.readMembers(ctx, options.AllowsWriter)
	// What was read counts even if the bundle has changed, so that a long copy into it is not read again and again.
	if h.writeCache(cachePath, r.members); err != nil {
		return claim.Content{}, errors.Join(convertAbsence(err), writer.(bundle.Writer).Flush(ctx))
	}
	if again, err := h.scanBundle(at, scanOptions{}); err != nil || again.getInfo().StatSignature != options.Expected {
		return claim.Content{}, cmp.Or(err, writer.(bundle.Writer).Flush(ctx), localfs.ErrChanged)
	}
	return r.selectVersion(ctx)
}

// isBeingEmptied reports whether files are gone and a directory has only just changed. The engine waits
// for the newest file to settle, but nothing in the stat signature dates a removal.
func (s *scan) isBeingEmptied(cached cache, getAge func(time.Time) time.Duration) bool {
	remainingCount, changeTime, interval := 0, s.root.ChangeTime, pureRemovalDebounceInterval
	for _, next := range s.entries {
		member, isCached := cached[next.path]
		if isCached {
			remainingCount++
		}
		if next.role == roleMember && next.signature.IsDirectory() {
			changeTime = max(changeTime, next.signature.ChangeTime)
		} else if next.role == roleMember && !member.signature.EqualsAfterRename(next.signature) {
			interval = removalDebounceInterval
		}
	}
	return remainingCount < len(cached) && getAge(time.Unix(0, changeTime)).Abs() < interval
}

// readMembers stores the files that r.members lacks, or whose trees the store lacks, and adds them.
func (r *bundleRead) readMembers(ctx context.Context, allowsWriter bool) error {
	files := slices.DeleteFunc(slices.Clone(r.entries), func(next entry) bool { return next.role != roleMember || next.signature.IsDirectory() })
	roots := make([]tree.Root, len(files))
	for index, file := range files {
		roots[index] = cmp.Or(r.members[file.path].content.Root, tree.GetEmptyRoot())
	}
	areStored, err := r.options.Store.AreComplete(r.options.Project, roots)
	if err != nil {
		return err
	}
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	values := make([]*claim.Content, len(files))
	for index, file := range files {
		cached, isCached := r.members[file.path]
		if (isCached && areStored[index]) || workerContext.Err() != nil {
			continue
		}
		workers.Go(func() error {
			return useParent(r.at.Parent, slashpath.Join(r.at.Name, file.localPath), func(directory localfs.Directory, name string) error {
				value, err := r.readFile(ctx, leaf.Location{Parent: directory, Name: name}, leaf.ReadOptions{Expected: file.signature, AllowsWriter: allowsWriter}, r.writer)
				if err != nil {
					return fmt.Errorf("member %q: %w", file.path, err)
				}
				if value.Root == cached.content.Root {
					value = cached.content
				}
				values[index] = &value
				return nil
			})
		})
	}
	err = cmp.Or(workers.Wait(), ctx.Err())
	for index, value := range values {
		if value != nil {
			r.members[files[index].path] = cachedMember{signature: files[index].signature, content: *value}
		}
	}
	return err
}

// selectVersion returns the known or the remote version if the disk differs from it only in what a reader
// or a copy changes: mtimes, and the caches in a Git index. Otherwise it stores a new version.
func (r *bundleRead) selectVersion(ctx context.Context) (claim.Content, error) {
	var changed bundle.Manifest
	for _, candidate := range []claim.Content{r.at.Known, r.at.Remote} {
		if !candidate.IsBundle() {
			continue
		}
		previous, err := bundle.ReadManifest(r.options.Store.OpenPartialTree, candidate.Bundle)
		if errors.Is(err, errcode.Incomplete) {
			continue
		}
		if err != nil {
			return claim.Content{}, err
		}
		manifest, err := r.buildManifest(previous)
		if err != nil {
			return claim.Content{}, err
		}
		if slices.Equal(manifest, previous) {
			// The members that were just read complete the candidate, unless it has ignored ones that are absent.
			if _, err := r.storeManifest(ctx, manifest, candidate); !errors.Is(err, errcode.Incomplete) {
				return candidate, err
			}
			return candidate, nil
		}
		if changed == nil {
			changed = r.removeTransient(manifest)
		}
	}
	if changed == nil {
		var err error
		if changed, err = r.buildManifest(nil); err != nil {
			return claim.Content{}, err
		}
	}
	return r.storeManifest(ctx, changed, claim.Content{})
}

// removeTransient drops the lock files that were stored with an earlier version.
func (f filter) removeTransient(manifest bundle.Manifest) bundle.Manifest {
	kept := make(bundle.Manifest, 0, len(manifest))
	for index := 0; index < len(manifest); index++ {
		if member := manifest[index]; bundle.IsTransient(f.bundleName, member.Path) {
			index += len(manifest.ListDescendants(member.Path))
		} else {
			kept = append(kept, member)
		}
	}
	return kept
}

// storeManifest returns existing, without writing, if that is complete.
func (r *bundleRead) storeManifest(ctx context.Context, manifest bundle.Manifest, existing claim.Content) (claim.Content, error) {
	if existing.IsBundle() {
		if isComplete, err := r.options.Store.AreComplete(r.options.Project, []tree.Root{existing.Root}); err != nil || isComplete[0] {
			return existing, err
		}
	}
	return bundle.WriteBundle(ctx, r.writer.(bundle.Writer), manifest)
}

// buildManifest returns the members on the disk as a change of previous, whose ignored members it keeps.
func (r *bundleRead) buildManifest(previous bundle.Manifest) (bundle.Manifest, error) {
	draft, holdsIgnored := make(bundle.Draft, len(r.entries)), map[string]bool{}
	for _, next := range r.entries {
		for path := slashpath.GetParent(next.path); next.role == roleIgnored && previous != nil && path != ""; path = slashpath.GetParent(path) {
			holdsIgnored[path] = true
		}
	}
	for _, next := range r.entries {
		known, isKnown := previous.FindMember(next.path)
		// A directory that a swap has kept only for its ignored entries is no change. Any member in it adds it.
		if next.role != roleMember || (holdsIgnored[next.path] && !isKnown) {
			continue
		}
		if _, isTaken := draft[next.path]; isTaken {
			return nil, errcode.Invalid.Errorf("two members have the name %+q in Unicode form NFC; rename one", next.path)
		}
		member := bundle.Member{Path: next.path, IsDirectory: next.signature.IsDirectory()}
		if !member.IsDirectory {
			member.Content = r.mergeContent(next, known.Content)
		}
		if err := draft.PutMember(member); err != nil {
			return nil, err
		}
	}
	_, ignored := r.splitManifest(previous)
	for _, member := range ignored {
		// A member goes with the directory that was deleted above it.
		if parent := slashpath.GetParent(member.Path); parent == "" || draft[parent].IsDirectory {
			draft[member.Path] = member
		}
	}
	r.restoreSkipped(draft, previous)
	return draft.BuildManifest(), nil
}

// mergeContent returns the value of a file whose member was known before.
func (r *bundleRead) mergeContent(file entry, known claim.Content) claim.Content {
	value := r.members[file.path].content
	// These disks store no executable bit.
	if runtime.GOOS == "windows" || file.signature.Inode == 0 {
		value.IsExecutable = known.IsExecutable
	}
	if value.IsSymlink == known.IsSymlink && value.IsExecutable == known.IsExecutable && (value.Root == known.Root || r.isRefreshedGitIndex(file, known.Root)) {
		return known
	}
	return value
}

func (r *bundleRead) isRefreshedGitIndex(file entry, known tree.Root) bool {
	if !bundle.MayBeGitIndex(r.bundleName, file.path) || known.Size == 0 || max(known.Size, file.signature.Size) > bundle.MaxGitIndexSize {
		return false
	}
	previous := r.readGitIndex(known)
	var current string
	return previous != nil && useParent(r.at.Parent, slashpath.Join(r.at.Name, file.localPath), func(directory localfs.Directory, name string) (err error) {
		current, err = localfs.ReadOptionalFile(directory, name, bundle.MaxGitIndexSize)
		return cmp.Or(err, checkSignature(directory, name, file.signature))
	}) == nil && bundle.AreGitIndexesEquivalent(previous, []byte(current))
}
