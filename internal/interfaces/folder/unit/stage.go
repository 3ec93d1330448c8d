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
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// staging describes a staged bundle. That has all directories, and the files that the local bundle lacks.
type staging struct {
	// base is the stat signature of the local bundle. It is zero if there was none.
	base localfs.StatSignature
	// reused maps the local paths of the files that stay to their paths in the new version.
	reused map[string]string
	// members has all files of the new version.
	members     cache
	directories map[string]bool
	// skipped has the members that the bundle will not receive.
	skipped cache
}

func newStaging() *staging {
	return &staging{reused: map[string]string{}, members: cache{}, directories: map[string]bool{"": true}, skipped: cache{}}
}

func (h *Handler) stageBundle(ctx context.Context, at leaf.Location, temporaryName string, value claim.Content, open leaf.OpenTree) (localfs.StatSignature, error) {
	manifest, err := bundle.ReadManifest(h.options.Store.OpenPartialTree, value.Bundle)
	if err != nil {
		return localfs.StatSignature{}, err
	}
	manifest, ignored := h.newFilter(at).splitManifest(manifest)
	plan := newStaging()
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
			plan.directories[member.Path] = true
			if err := useParent(parent, slashpath.Join(temporaryName, member.Path), localfs.Directory.CreateDirectory); err != nil {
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
			return describeMemberError(member.Path, useParent(parent, slashpath.Join(temporaryName, member.Path), func(directory localfs.Directory, name string) error {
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

// syncDirectories makes the entries of the staged bundle durable.
func (s *staging) syncDirectories(parent localfs.Directory, name string) error {
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	for path := range s.directories {
		workers.Go(func() error {
			return useParent(parent, slashpath.Join(name, path)+"/", func(directory localfs.Directory, _ string) error { return directory.Sync() })
		})
	}
	return workers.Wait()
}
