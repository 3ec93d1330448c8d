package unit

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// A skipped member is one that a synced version has, but that an ignore rule has kept this disk from receiving. The
// disk lacks it or has an old copy, and neither is a change when the rule goes. The bundle is then written again.
//
// A bundle with skipped members has a file that lists them in the encoding of a cache. Of the stat signature only the kind
// is used, and the content is what the disk had when the member was last synced, or else empty.
const skippedSuffix = ".skipped"

func (h *Handler) getSkippedPath(bundlePath string, inode uint64) string {
	return h.getCachePath(bundlePath, inode) + skippedSuffix
}

// isSkipped reports whether the rules cover path or one of its ancestors.
func (f filter) isSkipped(path string, isDirectory bool) bool {
	for index := range len(path) {
		if path[index] == '/' && f.classifyPath(path[:index], true) != roleMember {
			return true
		}
	}
	return f.classifyPath(path, isDirectory) != roleMember
}

// loadSkipped divides the skipped members by whether a rule still covers them.
func (s *scan) loadSkipped(path string) {
	s.skipped, s.outdated = cache{}, cache{}
	for memberPath, member := range readCache(path) {
		if s.isSkipped(memberPath, member.signature.IsDirectory()) {
			s.skipped[memberPath] = member
		} else {
			s.outdated[memberPath] = member
		}
	}
}

// addSkipped adds the members of ignored that c lacks. lastSynced may have their content on the disk.
func (c cache) addSkipped(ignored bundle.Manifest, lastSynced cache) {
	for _, member := range ignored {
		if _, isListed := c[member.Path]; isListed {
			continue
		}
		added := cachedMember{content: claim.Content{Root: cmp.Or(lastSynced[member.Path].content.Root, tree.GetEmptyRoot())}}
		if member.IsDirectory {
			added.signature.Kind = localfs.KindDirectory
		}
		c[member.Path] = added
	}
}

// writeSkipped durably replaces the list at path, or removes it if members is empty.
func writeSkipped(path string, members cache) error {
	if len(members) == 0 {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(path, members.encode())
}

// recordSkipped lists the members of the known version that a new rule covers. cached is from before that rule.
func (r *bundleRead) recordSkipped(cached cache) error {
	path := r.getSkippedPath(r.at.Path, r.root.Inode)
	if !r.at.Known.IsBundle() {
		return writeSkipped(path, nil) // A deleted bundle may have had the inode number.
	}
	known, _, err := r.loadBaseline(r.cachePath, r.bundleName, r.at.Known)
	members := r.listSkipped()
	_, ignored := r.splitManifest(known.manifest)
	if members.addSkipped(ignored, cached); err != nil || len(members) == len(r.skipped)+len(r.outdated) {
		return err
	}
	return writeSkipped(path, members)
}

// restoreSkipped gives each outdated member its value in previous, unless a program has written it on this disk.
func (r *bundleRead) restoreSkipped(draft bundle.Draft, previous bundle.Manifest) {
	for path, lastSynced := range r.outdated {
		if local, isOnDisk := draft[path]; previous == nil || (isOnDisk && local.Content.Root != lastSynced.content.Root) {
			continue
		}
		if known, isKnown := previous.FindMember(path); isKnown {
			_ = draft.PutMember(known) // It fails if the disk has a file in the position of a directory, which is a local change.
		} else {
			delete(draft, path)
		}
	}
}

// listSkipped returns the skipped members, outdated or not.
func (s *scan) listSkipped() cache {
	members := maps.Clone(s.skipped)
	maps.Copy(members, s.outdated)
	return members
}

// reviewOverwritten handles the outdated members that a program has written on this disk. If known has other bytes
// than the disk last had, the two writes are concurrent. Otherwise the member is up to date from now on.
func (r *bundleRead) reviewOverwritten(known bundle.Manifest) error {
	members := r.listSkipped()
	for path, lastSynced := range r.outdated {
		local, isOnDisk := r.members[path]
		switch member, isKnown := known.FindMember(path); {
		case !isOnDisk || local.content.Root == lastSynced.content.Root:
		case isKnown && member.Content.Root != lastSynced.content.Root && member.Content.Root != local.content.Root:
			r.isConcurrent = true
		default:
			delete(members, path)
		}
	}
	if len(members) == len(r.skipped)+len(r.outdated) {
		return nil
	}
	return writeSkipped(r.cachePath+skippedSuffix, members)
}
