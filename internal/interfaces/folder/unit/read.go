package unit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// bundleRead is one read of a bundle on the disk.
type bundleRead struct {
	*Handler
	*scan
	at        leaf.Location
	writer    leaf.Writer
	members   cache
	cachePath string
	// isConcurrent is set once a member on the disk has replaced one that this disk never had.
	isConcurrent bool
}

// readBundle reads only the members that are not cached. The result is a state that the bundle had, because
// two scans with equal stat signatures enclose the read.
func (h *Handler) readBundle(ctx context.Context, at leaf.Location, options leaf.ReadOptions, writer leaf.Writer) (claim.Content, error) {
	r, err := h.storeMembers(ctx, at, options, writer)
	if err != nil {
		return claim.Content{}, err
	}
	value, err := r.selectVersion(ctx)
	if key := (editKey{at.Known.Root, value.Root}); err == nil && r.isConcurrent {
		h.concurrentEdits.Store(key, nil)
	} else {
		h.concurrentEdits.Delete(key)
	}
	return value, err
}

// storeMembers is readBundle up to the choice of a version.
func (h *Handler) storeMembers(ctx context.Context, at leaf.Location, options leaf.ReadOptions, writer leaf.Writer) (*bundleRead, error) {
	scanned, err := h.scanBundle(at, scanOptions{})
	if err != nil || scanned.getInfo().StatSignature != options.Expected {
		return nil, cmp.Or(err, localfs.ErrChanged)
	}
	cachePath := h.getCachePath(at.Path, scanned.root.Inode)
	cached := readCache(cachePath)
	if scanned.isBeingEmptied(cached, h.options.GetRemovalAge) {
		return nil, localfs.ErrChanged
	}
	if at.Record != nil && at.Record.StatSignature.Inode != scanned.root.Inode {
		// A program has saved the bundle as a new directory. A baseline that does not move is fetched.
		if os.MkdirAll(cachePath+baselinesSuffix, 0o700) == nil {
			_ = os.Rename(getBaselinePath(h.getCachePath(at.Path, at.Record.StatSignature.Inode), at.Known), getBaselinePath(cachePath, at.Known))
		}
	}
	r := &bundleRead{Handler: h, scan: scanned, at: at, writer: writer, members: cached.selectCurrent(scanned), cachePath: cachePath}
	if err := r.recordSkipped(cached); err != nil {
		return nil, err
	}
	err = r.readMembers(ctx, options.AllowsWriter)
	// What was read counts even if the bundle has changed, so that a long copy into it is not read again and again.
	h.writeCache(cachePath, r.members)
	if err != nil {
		return nil, errors.Join(convertAbsence(err), writer.(bundle.Writer).Flush(ctx))
	}
	again, err := h.scanBundle(at, scanOptions{})
	if err = cmp.Or(err, writer.(bundle.Writer).Flush(ctx)); err != nil || again.getInfo().StatSignature != options.Expected {
		return nil, cmp.Or(err, localfs.ErrChanged)
	}
	return r, nil
}

// isBeingEmptied reports whether files are gone and a directory has only just changed. The engine waits
// for the newest file to settle, but nothing in the stat signature dates a removal.
func (s *scan) isBeingEmptied(cached cache, getAge func(time.Time) time.Duration) bool {
	remainingCount, changeTime, hasWrittenMembers := 0, s.root.ChangeTime, false
	for _, next := range s.entries {
		member, isCached := cached[next.path]
		if isCached {
			remainingCount++
		}
		if next.role == roleMember && next.signature.IsDirectory() {
			changeTime = max(changeTime, next.signature.ChangeTime)
		} else if next.role == roleMember && !member.signature.EqualsAfterRename(next.signature) {
			hasWrittenMembers = true
		}
	}
	return remainingCount < len(cached) && getAge(time.Unix(0, changeTime)).Abs() < saverule.GetRemovalDelay(hasWrittenMembers)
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
			return localfs.UseParent(r.at.Parent, slashpath.Join(r.at.Name, file.localPath), func(directory localfs.Directory, name string) error {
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

// errUnavailable means that the disk cannot be read as a change of a version, because a part of that is gone.
var errUnavailable = errors.New("a part of the version is unavailable")

// selectVersion returns the known or the remote version if the disk differs from it only in what a reader
// or a copy changes: mtimes, and the caches in a Git index. Otherwise it stores a new version.
func (r *bundleRead) selectVersion(ctx context.Context) (claim.Content, error) {
	type change struct {
		manifest     bundle.Manifest
		availability Availability
	}
	var changes []change
	for _, candidate := range slices.Compact([]claim.Content{r.at.Known, r.at.Remote}) {
		if !candidate.IsBundle() {
			continue
		}
		availability, availabilityErr := r.getAvailability(candidate)
		previous, absent, err := r.loadBaseline(r.cachePath, r.bundleName, candidate)
		switch err = cmp.Or(availabilityErr, err); {
		case err != nil:
			return claim.Content{}, err
		case len(absent) == 0:
			r.fetchDeadlines.Delete(candidate.Root)
		case candidate != r.at.Known || availability == AvailabilityLost:
			continue
		default:
			return r.selectWithoutBaseline(ctx, absent, availability)
		}
		manifest, err := r.buildManifest(previous)
		if err != nil {
			return claim.Content{}, err
		}
		if slices.Equal(manifest, previous.manifest) {
			saveBaseline(r.cachePath, candidate, previous, r.at.Known)
			// The members that were just read complete the candidate, unless it has others. A lost version is about to be published again, so it needs all.
			if err := r.completeVersion(ctx, manifest, candidate); !errors.Is(err, errcode.Incomplete) {
				return candidate, err
			} else if availability != AvailabilityLost {
				return candidate, nil
			}
		}
		if candidate == r.at.Known {
			if err := r.reviewOverwritten(previous.manifest); err != nil {
				return claim.Content{}, err
			}
		}
		changes = append(changes, change{manifest, availability})
	}
	for _, next := range changes {
		if value, err := r.storeChange(ctx, next.manifest, next.availability); !errors.Is(err, errUnavailable) {
			return value, err
		}
		r.isConcurrent = r.isConcurrent || next.availability == AvailabilityErased
	}
	return r.storeDiskState(ctx)
}

// selectWithoutBaseline is selectVersion while the baseline of the known version needs the trees in absent.
func (r *bundleRead) selectWithoutBaseline(ctx context.Context, absent []tree.Root, availability Availability) (claim.Content, error) {
	value, err := r.storeDiskState(ctx)
	switch known := r.at.Known; {
	case err != nil || value.Root == known.Root || value.Root == r.at.Remote.Root:
		return value, err
	case availability == AvailabilityFetchable && r.isWaitingForBaseline(known):
		return value, r.requestTrees(absent, "the list of its members")
	case r.at.Record != nil && r.at.Record.Doubt == state.DoubtNone && r.at.Record.StatSignature == r.getInfo().StatSignature:
		return known, nil
	}
	r.isConcurrent = true
	return value, nil
}

// storeDiskState stores the version that has only the members on the disk.
func (r *bundleRead) storeDiskState(ctx context.Context) (claim.Content, error) {
	manifest, err := r.buildManifest(baseline{})
	if err != nil {
		return claim.Content{}, err
	}
	return r.storeManifest(ctx, manifest)
}

// storeChange stores manifest, a result of buildManifest for a version with availability.
func (r *bundleRead) storeChange(ctx context.Context, manifest bundle.Manifest, availability Availability) (claim.Content, error) {
	manifest = r.removeTransient(manifest)
	var inherited []tree.Root
	for index, member := range manifest {
		local, isOnDisk := r.members[member.Path]
		switch {
		case member.IsDirectory || local.content.Root == member.Content.Root:
		case isOnDisk && bundle.MayBeGitIndex(r.bundleName, member.Path):
			manifest[index].Content.Root = local.content.Root // It is equivalent, and stored.
		default:
			inherited = append(inherited, member.Content.Root)
		}
	}
	areStored, err := r.options.Store.AreComplete(r.options.Project, inherited)
	var absent []tree.Root
	for index, isStored := range areStored {
		if !isStored {
			absent = append(absent, inherited[index])
		}
	}
	switch {
	case err != nil:
		return claim.Content{}, err
	case len(absent) == 0:
		return r.storeManifest(ctx, manifest)
	case availability != AvailabilityFetchable:
		return claim.Content{}, errUnavailable
	}
	return claim.Content{}, r.requestTrees(absent, "the members that this folder ignores, which its new version has to keep")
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

// completeVersion stores existing, which has manifest, unless it is complete.
func (r *bundleRead) completeVersion(ctx context.Context, manifest bundle.Manifest, existing claim.Content) error {
	isComplete, err := r.options.Store.AreComplete(r.options.Project, []tree.Root{existing.Root})
	if err == nil && !isComplete[0] {
		_, err = bundle.WriteBundle(ctx, r.writer.(bundle.Writer), manifest)
	}
	return err
}

// storeManifest stores the version that has manifest, and saves its baseline.
func (r *bundleRead) storeManifest(ctx context.Context, manifest bundle.Manifest) (claim.Content, error) {
	value, err := bundle.WriteBundle(ctx, r.writer.(bundle.Writer), manifest)
	if stored, absent := r.buildBaseline(r.bundleName, manifest); err == nil && len(absent) == 0 {
		saveBaseline(r.cachePath, value, stored, r.at.Known)
	}
	return value, err
}

// buildManifest returns the members on the disk as a change of base, whose ignored members it keeps.
func (r *bundleRead) buildManifest(base baseline) (bundle.Manifest, error) {
	previous, hasModes := base.manifest, r.hasExecutableBits(base.manifest)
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
			member.Content = r.mergeContent(next, known.Content, hasModes, base.indexDigests[next.path])
		}
		if err := draft.PutMember(member); err != nil {
			return nil, err
		}
	}
	_, ignored := r.splitManifest(previous)
	for _, member := range ignored {
		// Nobody here has seen the member, so it keeps a directory that was renamed or deleted above it, unless a program can create it again.
		if parent := slashpath.GetParent(member.Path); parent == "" || draft[parent].IsDirectory {
			draft[member.Path] = member
		} else if r.classifyPath(member.Path, member.IsDirectory) == roleIgnored {
			if err := draft.PutMember(member); err != nil {
				return nil, fmt.Errorf("keep the ignored member %q: %w", member.Path, err)
			}
		}
	}
	r.restoreSkipped(draft, previous)
	return draft.BuildManifest(), nil
}

// hasExecutableBits is false if the executable bits on the disk say nothing: on Windows, and if all files have become
// executable since previous, as in a copy from exFAT.
func (r *bundleRead) hasExecutableBits(previous bundle.Manifest) bool {
	changedCount := 0
	for _, next := range r.entries {
		if next.role != roleMember || next.signature.Kind != localfs.KindFile {
			continue
		}
		if !next.signature.IsExecutable {
			return runtime.GOOS != "windows"
		}
		if known, isKnown := previous.FindMember(next.path); isKnown && !known.Content.IsExecutable {
			changedCount++
		}
	}
	isCopy := r.at.Record == nil || r.at.Record.StatSignature.Inode != r.root.Inode
	return changedCount == 0 || (changedCount == 1 && !isCopy)
}

// mergeContent returns the value of a file whose member was known before. indexDigest is that of known, or zero.
func (r *bundleRead) mergeContent(file entry, known claim.Content, hasExecutableBits bool, indexDigest uint64) claim.Content {
	value := r.members[file.path].content
	// A disk without inode numbers stores no executable bit either.
	if !hasExecutableBits || file.signature.Inode == 0 {
		value.IsExecutable = known.IsExecutable
	}
	if value.IsSymlink == known.IsSymlink && value.IsExecutable == known.IsExecutable && (value.Root == known.Root || r.isRefreshedGitIndex(file, indexDigest)) {
		return known
	}
	return value
}

func (r *bundleRead) isRefreshedGitIndex(file entry, knownDigest uint64) bool {
	return knownDigest != 0 && knownDigest == bundle.ComputeGitIndexDigest(r.readGitIndex(r.members[file.path].content.Root))
}
