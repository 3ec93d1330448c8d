package unit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localname"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// staging describes a staged bundle. That has all directories, and the files that the local bundle lacks.
type staging struct {
	// value is the staged version. It is zero if there is no baseline to save.
	value    claim.Content
	baseline baseline
	// base is the stat signature of the local bundle. It is zero if there was none.
	base localfs.StatSignature
	// reused maps the local paths of the files that stay to their paths in the new version.
	reused map[string]string
	// members has all files of the new version.
	members cache
	// directories has the paths of the staged directories, as the disk spells them.
	directories map[string]bool
	// skipped has the members that the bundle will not receive.
	skipped cache
	// spellings maps each path that the local bundle has in another Unicode form to that form.
	spellings map[string]string
}

func newStaging() *staging {
	return &staging{reused: map[string]string{}, members: cache{}, directories: map[string]bool{"": true}, skipped: cache{}, spellings: map[string]string{}}
}

// getLocalPath returns path as the staged bundle spells it.
func (s *staging) getLocalPath(path string) string {
	if spelling, isPresent := s.spellings[path]; isPresent || path == "" || len(s.spellings) == 0 {
		return cmp.Or(spelling, path)
	}
	parentPath, name := slashpath.Split(path)
	return slashpath.Join(s.getLocalPath(parentPath), name)
}

// checkNames refuses a member whose name the disk of parent would read as a path, a device or another name. On Windows
// a name with a backslash could otherwise leave the bundle.
func checkNames(parent localfs.Directory, manifest bundle.Manifest) error {
	for _, member := range manifest {
		if _, name := slashpath.Split(member.Path); localname.IsValidOnWindows(name) {
			continue
		}
		// A disk that holds one such name holds all.
		if err := useProbeFile(parent, localfs.NewTemporaryName()+"?", func() {}); err != nil {
			return fmt.Errorf("this disk cannot hold the name of member %q: %s", member.Path, err.Error()) // FAT fails with ENOENT, which is no race.
		}
		break
	}
	return nil
}

// useProbeFile calls use while parent has an empty file called name.
func useProbeFile(parent localfs.Directory, name string, use func()) error {
	probe, err := parent.CreateFile(name, false)
	if err != nil {
		return err
	}
	err = probe.Close()
	use()
	return errors.Join(err, parent.Remove(name))
}

func (h *Handler) stageBundle(ctx context.Context, at leaf.Location, temporaryName string, value claim.Content, open leaf.OpenTree) (localfs.StatSignature, error) {
	manifest, err := bundle.ReadManifest(h.trees.OpenPartialTree, value.Bundle)
	if err != nil {
		return localfs.StatSignature{}, err
	}
	whole, absent := h.buildBaseline(getBundleName(at.Path), manifest)
	manifest, ignored := h.newFilter(at).splitManifest(manifest)
	if err := checkNames(at.Parent, manifest); err != nil {
		return localfs.StatSignature{}, err
	}
	plan := newStaging()
	if len(absent) == 0 {
		plan.value, plan.baseline = value, whole
	}
	if info, err := at.Parent.Stat(at.Name); err == nil && info.IsDirectory() && at.Known.IsBundle() {
		local, err := h.scanBundle(at, scanOptions{})
		if err != nil {
			return localfs.StatSignature{}, err
		}
		plan.selectReused(local, readCache(h.getCachePath(at.Path, local.root.Inode)).selectCurrent(local), manifest)
		maps.Copy(plan.skipped, local.skipped)
	}
	plan.skipped.addSkipped(ignored, nil)
	if err := at.Parent.CreateDirectory(temporaryName); err != nil {
		return localfs.StatSignature{}, err
	}
	if err := h.writeMembers(ctx, at.Parent, temporaryName, plan, manifest, open); err != nil {
		_ = removeTree(at.Parent, temporaryName) // The next listing tries again.
		return localfs.StatSignature{}, err
	}
	h.stagings.Store(temporaryName, plan)
	return localfs.StatSignature{Kind: localfs.KindUnit, Size: value.Bundle.Size, ModTime: value.ModTime}, nil
}

// selectReused keeps each file whose bytes the new version has at the same path or, with its mtime, at another.
func (s *staging) selectReused(local *scan, current cache, manifest bundle.Manifest) {
	s.base = local.getInfo().StatSignature
	type identity struct {
		root                    tree.Root
		isSymlink, isExecutable bool
	}
	getIdentity := func(value claim.Content) identity { return identity{value.Root, value.IsSymlink, value.IsExecutable} }
	unused := map[claim.Content]entry{}
	for _, file := range local.entries {
		if file.localPath != file.path {
			s.spellings[file.path] = file.localPath
		}
		cached, isCached := current[file.path]
		if !isCached || file.role != roleMember || file.signature.Signature != 0 {
			continue
		}
		if member, _ := manifest.FindMember(file.path); getIdentity(member.Content) == getIdentity(cached.content) {
			s.reused[file.localPath], s.members[file.path] = file.path, cachedMember{signature: file.signature, content: member.Content}
		} else {
			unused[cached.content] = file
		}
	}
	for _, member := range manifest {
		_, isReused := s.members[member.Path]
		if file, isUnused := unused[member.Content]; isUnused && !isReused {
			s.reused[file.localPath], s.members[member.Path] = member.Path, cachedMember{signature: file.signature, content: member.Content}
			delete(unused, member.Content)
		}
	}
}

func (h *Handler) writeMembers(ctx context.Context, parent localfs.Directory, temporaryName string, plan *staging, manifest bundle.Manifest, open leaf.OpenTree) error {
	var absent bundle.Manifest
	for _, member := range manifest {
		if _, isReused := plan.members[member.Path]; member.IsDirectory {
			plan.directories[plan.getLocalPath(member.Path)] = true
			if err := localfs.UseParent(parent, slashpath.Join(temporaryName, plan.getLocalPath(member.Path)), localfs.Directory.CreateDirectory); err != nil {
				return describeMemberError(member.Path, err)
			}
		} else if !isReused {
			absent = append(absent, member)
		}
	}
	var membersMutex sync.Mutex
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	for index := 0; index < len(absent) && workerContext.Err() == nil; index++ {
		member := absent[index]
		workers.Go(func() error {
			return describeMemberError(member.Path, localfs.UseParent(parent, slashpath.Join(temporaryName, plan.getLocalPath(member.Path)), func(directory localfs.Directory, name string) error {
				signature, err := h.files.Stage(workerContext, leaf.Location{Parent: directory}, name, member.Content, open)
				membersMutex.Lock()
				defer membersMutex.Unlock()
				plan.members[member.Path] = cachedMember{signature: signature, content: member.Content}
				return err
			}))
		})
	}
	return cmp.Or(workers.Wait(), ctx.Err())
}

// describeMemberError turns a clash of names, which no retry can end, into a lasting error.
func describeMemberError(path string, err error) error {
	switch {
	case errors.Is(err, fs.ErrExist):
		return fmt.Errorf("this disk takes the name of member %q for that of another", path)
	case err != nil:
		return fmt.Errorf("write member %q: %w", path, err)
	}
	return nil
}
