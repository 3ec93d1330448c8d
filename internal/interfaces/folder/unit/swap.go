package unit

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
)

// A bundle is replaced or removed as package localfs does it for a file. It first gets a displaced name, where no
// program finds it, is checked there, and gets its name back if it has changed. A displaced name contains the
// fingerprints that may be deleted under it, so CleanUp can finish the check after a crash.
const (
	displacedPrefix = localfs.ReservedPrefix + "bundle-"
	// lockTimeout is the age from which a lock file counts as left behind by a killed program.
	lockTimeout = 10 * time.Second
)

func newDisplacedName(bundlePath string, fingerprints ...string) string {
	const maxExtensionSize = 32
	extension := path.Ext(getBundleName(bundlePath))
	if len(extension) > maxExtensionSize {
		extension = ""
	}
	return displacedPrefix + rand.Text() + strings.Join(fingerprints, "") + extension
}

// cleanUpDisplaced removes a displaced bundle, or gives it a visible name if it has a local change.
func cleanUpDisplaced(parent localfs.Directory, name string) error {
	scanned, err := scanRaw(parent, name)
	if err != nil {
		return err
	}
	if !strings.Contains(name, scanned.computeFingerprint()) {
		return parent.Rename(name, parent, "recovered-"+rand.Text()+path.Ext(name[len(displacedPrefix):]))
	}
	return discardTree(parent, name)
}

// discardTree first renames the directory, so that no part of it is taken for a changed bundle after a crash.
func discardTree(parent localfs.Directory, name string) error {
	temporaryName := localfs.NewTemporaryName()
	if err := parent.Rename(name, parent, temporaryName); err != nil {
		return err
	}
	if err := parent.Sync(); err != nil {
		return err
	}
	return removeTree(parent, temporaryName)
}

// slowCheckError is the failure of a check that has taken duration, so that a large bundle is polled less often.
type slowCheckError struct {
	error
	duration time.Duration
}

func (e slowCheckError) Unwrap() error { return e.error }

// Duration implements leaf.TimedError.
func (e slowCheckError) Duration() time.Duration { return e.duration }

// scanIdleBundle returns all descendants of a bundle that no program uses, and whose databases have no sidecar files.
// It checks the stat signature unless expected is nil.
func (h *Handler) scanIdleBundle(at leaf.Location, expected *localfs.StatSignature) (*scan, error) {
	startTime := time.Now()
	scanned, err := h.scanBundle(at, scanOptions{entersIgnored: true})
	if err != nil || (expected != nil && scanned.getInfo().StatSignature != *expected) {
		return nil, cmp.Or(err, localfs.ErrChanged)
	}
	if err := scanned.checkUnused(at.Parent, at.Name, nil); err != nil {
		return nil, slowCheckError{err, time.Since(startTime)}
	}
	if !slices.ContainsFunc(scanned.entries, func(next entry) bool { return next.role == roleSidecar }) {
		return scanned, nil
	}
	for _, next := range scanned.entries {
		if next.role == roleMember && next.signature.Kind == localfs.KindFile {
			err = errors.Join(err, useParent(at.Parent, slashpath.Join(at.Name, next.localPath), func(directory localfs.Directory, name string) error {
				return releaseDatabase(directory, name, next.signature)
			}))
		}
	}
	if err != nil {
		return nil, convertAbsence(err)
	}
	again, err := h.scanBundle(at, scanOptions{entersIgnored: true})
	if err != nil || again.getInfo().StatSignature != scanned.getInfo().StatSignature {
		return nil, cmp.Or(err, localfs.ErrChanged)
	}
	return again, nil
}

// checkUnused returns localfs.ErrInUse if a program has locked the bundle, now called name, or has a file of it open.
// It skips the local paths in skipped.
func (s *scan) checkUnused(parent localfs.Directory, name string, skipped map[string]string) error {
	files := map[string][]string{}
	for _, next := range s.entries {
		if _, isSkipped := skipped[next.localPath]; next.signature.Kind != localfs.KindFile || isSkipped {
			continue
		}
		if bundle.IsLockFile(s.bundleName, next.path) && time.Since(time.Unix(0, next.signature.ModTime)).Abs() < lockTimeout {
			return inUseError(fmt.Sprintf("a program holds the lock file %q", next.path))
		}
		directoryPath, fileName := slashpath.Split(next.localPath)
		files[directoryPath] = append(files[directoryPath], fileName)
	}
	for directoryPath, names := range files {
		if err := useParent(parent, slashpath.Join(name, directoryPath)+"/", func(directory localfs.Directory, _ string) error {
			for _, fileName := range names {
				if isOpenElsewhere(directory, fileName) {
					return inUseError(fmt.Sprintf("a program has its member %q open", slashpath.Join(directoryPath, fileName)))
				}
			}
			return nil
		}); err != nil {
			return convertAbsence(err)
		}
	}
	return nil
}

// checkUnchanged returns nil if the bundle, now called name, has the fingerprint of s, and passes checkUnused.
// In this order, a program that closes a file between the two checks is noticed by the second.
func (s *scan) checkUnchanged(parent localfs.Directory, name string, skipped map[string]string) error {
	if err := s.checkUnused(parent, name, skipped); err != nil {
		return err
	}
	if current, err := scanRaw(parent, name); err != nil || current.computeFingerprint() != s.computeFingerprint() {
		return cmp.Or(err, localfs.ErrChanged)
	}
	return nil
}

// addBundle gives a free name to a staged bundle.
func (h *Handler) addBundle(at leaf.Location, temporaryName string, plan *staging) error {
	if len(plan.reused) > 0 {
		return errors.Join(localfs.ErrChanged, h.CleanUp(at.Parent, temporaryName))
	}
	if err := plan.syncDirectories(at.Parent, temporaryName); err != nil {
		return err
	}
	if err := at.Parent.Rename(temporaryName, at.Parent, at.Name); err != nil {
		return err
	}
	h.stagings.Delete(temporaryName)
	return h.finishInstall(at, plan)
}

// finishInstall saves what is known about the members of a bundle that has just been installed.
func (h *Handler) finishInstall(at leaf.Location, plan *staging) error {
	h.updateCache(at, plan.members)
	info, err := at.Parent.Stat(at.Name)
	if err == nil {
		err = writeSkipped(h.getSkippedPath(at.Path, info.Inode), plan.skipped)
	}
	if err != nil {
		return fmt.Errorf("record the ignored members of the bundle: %s", err.Error()) // The install has had an effect, so it must not be of a class that is retried.
	}
	return nil
}

// updateCache saves those of members that the bundle still has.
func (h *Handler) updateCache(at leaf.Location, members cache) {
	if scanned, err := h.scanBundle(at, scanOptions{}); err == nil {
		h.writeCache(h.getCachePath(at.Path, scanned.root.Inode), members.followLinks(scanned))
	}
}

// replacement is one swap of a staged bundle for the local one.
type replacement struct {
	*staging
	at            leaf.Location
	temporaryName string
	local         *scan
	// carried maps the local path of each file that the new bundle takes over to its path there.
	carried map[string]string
}

// replaceBundle keeps the staged bundle for another attempt only if it has not touched it.
func (h *Handler) replaceBundle(at leaf.Location, temporaryName string, plan *staging, expected localfs.StatSignature) error {
	local, err := h.scanIdleBundle(at, &expected)
	if err != nil {
		return err
	}
	// This removes nothing after a swap. Otherwise it removes the links, so it must precede updateCache.
	discardStaged := func() { _ = h.CleanUp(at.Parent, temporaryName) }
	defer discardStaged()
	if plan.base != expected && len(plan.reused) > 0 {
		return localfs.ErrChanged
	}
	r := &replacement{staging: plan, at: at, temporaryName: temporaryName, local: local, carried: plan.reused}
	if err := r.prepareDirectories(); err != nil {
		return err
	}
	cachePath := h.getCachePath(at.Path, local.root.Inode)
	previous := readCache(cachePath).selectCurrent(local)
	if err = r.linkFiles(); errors.Is(err, errors.ErrUnsupported) {
		err = r.swapByMoves()
	} else if err == nil {
		err = r.swapLinked()
	}
	if err != nil {
		discardStaged()
		h.updateCache(at, previous)
		return err
	}
	removeCache(cachePath)
	return h.finishInstall(at, plan)
}

// prepareDirectories adds the entries that are not members to r.carried, and copies the permissions and extended
// attributes of what is replaced.
func (r *replacement) prepareDirectories() error {
	parent := r.at.Parent
	// Not every file system or user can set all metadata.
	_ = parent.CopyDescendantMetadata(r.temporaryName, r.at.Name)
	for _, next := range r.local.entries {
		source, target := slashpath.Join(r.at.Name, next.localPath), slashpath.Join(r.temporaryName, next.path)
		_, isFile := r.members[next.path]
		// What a program can create again goes with its directory.
		isCarried := next.role == roleIgnored || (next.role == roleDisposable && r.directories[slashpath.GetParent(next.path)])
		if isCarried {
			if err := r.createDirectory(slashpath.GetParent(next.path)); err != nil {
				return err
			}
		}
		if isCarried && next.signature.IsDirectory() {
			if err := r.createDirectory(next.path); err != nil {
				return err
			}
		} else if isCarried {
			r.carried[next.localPath] = next.path
		}
		if _, isCarried := r.carried[next.localPath]; (next.signature.IsDirectory() && r.directories[next.path]) || (next.signature.Kind == localfs.KindFile && isFile && !isCarried) {
			_ = parent.CopyDescendantMetadata(target, source)
		}
	}
	return nil
}

// createDirectory adds a directory and its missing parents to the staged bundle.
func (r *replacement) createDirectory(path string) error {
	if r.directories[path] {
		return nil
	}
	if err := r.createDirectory(slashpath.GetParent(path)); err != nil {
		return err
	}
	r.directories[path] = true
	return describeMemberError(path, useParent(r.at.Parent, slashpath.Join(r.temporaryName, path), localfs.Directory.CreateDirectory))
}

// linkFiles fails with errors.ErrUnsupported if the disk refuses the first link.
func (r *replacement) linkFiles() error {
	isFirst := true
	for localPath, path := range r.carried {
		err := r.at.Parent.Link(slashpath.Join(r.at.Name, localPath), slashpath.Join(r.temporaryName, path))
		if err != nil && isFirst && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
			return errors.ErrUnsupported
		}
		if isFirst = false; err != nil {
			return describeMemberError(path, convertAbsence(err))
		}
	}
	return nil
}

// swapLinked exchanges the complete staged bundle for the local one.
func (r *replacement) swapLinked() error {
	parent := r.at.Parent
	staged, err := scanRaw(parent, r.temporaryName)
	if err = cmp.Or(err, r.syncDirectories(parent, r.temporaryName)); err != nil {
		return err
	}
	// Checking before the exchange makes it rare that a program sees the new bundle and then the old one again.
	// Only now is a program that has a carried file open known to use the old bundle.
	if err := r.local.checkUnchanged(parent, r.at.Name, nil); err != nil {
		return err
	}
	displacedName := newDisplacedName(r.at.Path, staged.computeFingerprint(), r.local.computeFingerprint())
	if err := parent.Rename(r.temporaryName, parent, displacedName); err != nil {
		return err
	}
	if err := localfs.SwapEntries(parent, displacedName, r.at.Name); err != nil {
		return errors.Join(err, cleanUpDisplaced(parent, displacedName))
	}
	changeErr := r.local.checkUnchanged(parent, displacedName, r.carried)
	switch {
	case changeErr == nil:
		if err := parent.Sync(); err != nil {
			return err
		}
		return discardTree(parent, displacedName)
	case staged.checkUnchanged(parent, r.at.Name, r.listSharedFiles()) == nil:
		return errors.Join(changeErr, localfs.SwapEntries(parent, displacedName, r.at.Name), cleanUpDisplaced(parent, displacedName))
	}
	// A program already uses the new bundle, so that stays. The old one is kept if it has changed.
	return cmp.Or(parent.Sync(), cleanUpDisplaced(parent, displacedName))
}

// listSharedFiles returns the part of r.carried that has one path in both bundles. A program that has such a file open can be using either.
func (r *replacement) listSharedFiles() map[string]string {
	shared := maps.Clone(r.carried)
	maps.DeleteFunc(shared, func(localPath, path string) bool { return localPath != path })
	return shared
}

// swapByMoves is for a disk without hard links. The name is absent while the carried files move, and after a
// crash in that time both halves get visible names.
func (r *replacement) swapByMoves() error {
	parent := r.at.Parent
	displacedName, err := r.local.displaceBundle(r.at)
	if err != nil {
		return err
	}
	stagedName := newDisplacedName(r.at.Path)
	err = parent.Rename(r.temporaryName, parent, stagedName)
	for localPath, path := range r.carried {
		if err == nil {
			err = parent.MoveDescendant(slashpath.Join(displacedName, localPath), slashpath.Join(stagedName, path))
		}
	}
	if err == nil {
		err = r.syncDirectories(parent, stagedName)
	}
	if err == nil {
		err = parent.Rename(stagedName, parent, r.at.Name)
	}
	if err != nil {
		return fmt.Errorf("move the members of the bundle: %s", err.Error()) // It has had an effect, so it must not be of a class that is retried.
	}
	if err := parent.Sync(); err != nil {
		return err
	}
	return discardTree(parent, displacedName)
}

// displaceBundle renames the scanned bundle, unless it has changed or is in use.
func (s *scan) displaceBundle(at leaf.Location) (displacedName string, err error) {
	displacedName = newDisplacedName(at.Path, s.computeFingerprint())
	if err := at.Parent.Rename(at.Name, at.Parent, displacedName); err != nil {
		return "", err
	}
	if err := s.checkUnchanged(at.Parent, displacedName, nil); err != nil {
		return "", errors.Join(err, at.Parent.Rename(displacedName, at.Parent, at.Name))
	}
	return displacedName, nil
}

func (h *Handler) removeBundle(at leaf.Location, expected localfs.StatSignature) error {
	local, err := h.scanIdleBundle(at, &expected)
	if err != nil {
		return err
	}
	if ignoredPath := local.findFile(roleIgnored); ignoredPath != "" && at.IsPurged {
		return h.removeMembers(at, expected)
	} else if ignoredPath != "" {
		return fmt.Errorf("deleted in the project, but kept here for the ignored member %q", ignoredPath)
	}
	displacedName, err := local.displaceBundle(at)
	if err != nil {
		return err
	}
	removeCache(h.getCachePath(at.Path, local.root.Inode))
	return discardTree(at.Parent, displacedName)
}

// removeMembers exchanges a bundle for one that has only its ignored entries.
func (h *Handler) removeMembers(at leaf.Location, expected localfs.StatSignature) error {
	temporaryName := localfs.NewTemporaryName()
	if err := at.Parent.CreateDirectory(temporaryName); err != nil {
		return err
	}
	err := h.replaceBundle(at, temporaryName, newStaging(), expected)
	return errors.Join(err, h.CleanUp(at.Parent, temporaryName))
}
