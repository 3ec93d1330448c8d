package unit

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// replacement is one exchange of a staged bundle for the local one.
type replacement struct {
	*staging
	*displacement
	temporaryName string
	local         *scan
}

// replaceBundle keeps the staged bundle for another attempt only if it has not touched it.
func (h *Handler) replaceBundle(at leaf.Location, temporaryName string, plan *staging, expected localfs.StatSignature) error {
	local, err := h.scanIdleBundle(at, &expected)
	if err != nil {
		return err
	}
	// This removes nothing after an exchange. Otherwise it removes the links, so it must precede updateCache.
	discardStaged := func() { _ = h.CleanUp(at.Parent, temporaryName) }
	defer discardStaged()
	if plan.base != expected && len(plan.reused) > 0 {
		return localfs.ErrChanged
	}
	r := &replacement{staging: plan, displacement: newDisplacement(at), temporaryName: temporaryName, local: local}
	if err := r.prepareDirectories(); err != nil {
		return err
	}
	cachePath := h.getCachePath(at.Path, local.root.Inode)
	previous := readCache(cachePath).selectCurrent(local)
	if err = r.linkFiles(); err == nil {
		err = r.exchangeBundles()
	}
	if err != nil {
		discardStaged()
		h.updateCache(at, previous)
		return err
	}
	removeCache(cachePath)
	return h.finishInstall(at, plan)
}

// prepareDirectories fills r.carried, and copies the permissions and extended attributes of what is replaced.
func (r *replacement) prepareDirectories() error {
	// Not every file system or user can set all metadata.
	_ = r.parent.CopyDescendantMetadata(r.temporaryName, r.name)
	for _, next := range r.local.entries {
		isKept, err := r.isKeptLocally(next)
		if isKept && next.signature.IsDirectory() {
			err = r.createDirectory(next.localPath)
		} else if isKept {
			err = r.createDirectory(slashpath.GetParent(next.localPath))
		}
		if err != nil {
			return err
		}
		file := carriedFile{stagedPath: next.localPath, size: next.signature.Size, modTime: next.signature.ModTime, inode: next.signature.Inode}
		memberPath, isReused := r.reused[next.localPath]
		if isReused {
			file.stagedPath = r.getLocalPath(memberPath)
		}
		switch _, isFile := r.members[next.path]; {
		case isReused || (isKept && !next.signature.IsDirectory()):
			r.carried[next.localPath] = file
		case (next.signature.IsDirectory() && r.directories[next.localPath]) || (next.signature.Kind == localfs.KindFile && isFile):
			_ = r.parent.CopyDescendantMetadata(slashpath.Join(r.temporaryName, next.localPath), slashpath.Join(r.name, next.localPath))
		}
	}
	return nil
}

// isKeptLocally reports whether the new bundle takes over an entry although it is not a member.
func (r *replacement) isKeptLocally(next entry) (bool, error) {
	if next.role == roleMember {
		return false, nil
	}
	if r.isSidecarOfReplacedFile(next) {
		if next.role == roleSidecar || strings.HasSuffix(next.path, sqlitefile.SuffixSharedMemory) {
			return false, nil
		}
		return false, fmt.Errorf("SQLite would apply the ignored member %q to another version of its database; open and close that, or move the member away", next.path)
	}
	// What a program can create again, and a sidecar file without a database, go with their directory.
	_, isReplaced := r.members[next.path]
	return next.role == roleIgnored || (!isReplaced && r.directories[slashpath.GetParent(next.localPath)]), nil
}

func (r *replacement) isSidecarOfReplacedFile(next entry) (isSidecar bool) {
	databasePath, hasSuffix := sqlitefile.CutSuffix(next.path)
	localPath, _ := sqlitefile.CutSuffix(next.localPath)
	if _, isFile := r.members[databasePath]; hasSuffix && isFile && r.reused[localPath] != databasePath {
		// The check before the exchange notices a directory that has vanished.
		_ = localfs.UseParent(r.parent, slashpath.Join(r.name, next.localPath), func(directory localfs.Directory, name string) error {
			isSidecar = sqlitefile.IsWrittenBySQLite(databaseDirectory{directory}, name)
			return nil
		})
	}
	return isSidecar
}

// createDirectory adds a directory and its missing parents to the staged bundle.
func (r *replacement) createDirectory(localPath string) error {
	if r.directories[localPath] {
		return nil
	}
	if err := r.createDirectory(slashpath.GetParent(localPath)); err != nil {
		return err
	}
	r.directories[localPath] = true
	return describeMemberError(localPath, localfs.UseParent(r.parent, slashpath.Join(r.temporaryName, localPath), localfs.Directory.CreateDirectory))
}

// linkFiles gives the staged bundle the carried files, or sets r.usesMoves if the disk has no hard links. It copies a
// file that cannot be linked, such as another user's, which is then no longer carried.
func (r *replacement) linkFiles() error {
	var unlinked []entry
	linkCount := 0
	for _, next := range r.local.entries {
		file, isCarried := r.carried[next.localPath]
		if !isCarried {
			continue
		}
		switch err := r.parent.Link(slashpath.Join(r.name, next.localPath), slashpath.Join(r.temporaryName, file.stagedPath)); {
		case err == nil:
			linkCount++
		case errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist):
			return describeMemberError(file.stagedPath, convertAbsence(err))
		case linkCount+len(unlinked) == 0 && !supportsHardLinks(r.parent):
			r.usesMoves = true
			return nil
		default:
			unlinked = append(unlinked, next)
		}
	}
	return r.copyFiles(unlinked)
}

func supportsHardLinks(parent localfs.Directory) (isSupported bool) {
	name, linkName := localfs.NewTemporaryName(), localfs.NewTemporaryName()
	// The next listing removes a probe that stays.
	_ = useProbeFile(parent, name, func() { isSupported = parent.Link(name, linkName) == nil })
	_ = localfs.CleanUp(parent, linkName)
	return isSupported
}

func (r *replacement) copyFiles(files []entry) error {
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	signatures := make([]localfs.StatSignature, len(files))
	for index, file := range files {
		workers.Go(func() (err error) {
			signatures[index], err = copyEntry(r.parent, slashpath.Join(r.name, file.localPath), slashpath.Join(r.temporaryName, r.carried[file.localPath].stagedPath), file.signature)
			if file.role == roleDisposable {
				return nil
			}
			return describeMemberError(file.path, convertAbsence(err))
		})
	}
	err := workers.Wait()
	for index, file := range files {
		delete(r.carried, file.localPath)
		if memberPath, isReused := r.reused[file.localPath]; isReused {
			r.members[memberPath] = cachedMember{signature: signatures[index], content: r.members[memberPath].content}
		}
	}
	return err
}

// exchangeBundles gives the name to the staged bundle. After an error the local one has it, with all its files.
func (r *replacement) exchangeBundles() error {
	staged, err := scanRaw(r.parent, r.temporaryName)
	if err = cmp.Or(err, syncDirectories(r.parent, r.temporaryName, r.directories)); err != nil {
		return err
	}
	r.fingerprint, r.stagedFingerprint = r.local.computeFingerprint(r.isCarried), staged.computeFingerprint(r.matchCarried(true))
	return r.runChange(func() error {
		stagedName := r.temporaryName
		if !r.usesMoves {
			if err := r.exchangeAtomically(staged); !errors.Is(err, errors.ErrUnsupported) {
				return err
			}
			stagedName = r.getDisplacedName()
		}
		return r.exchangeByRenames(stagedName)
	})
}

func (r *replacement) isCarried(next entry) bool {
	_, isCarried := r.carried[next.localPath]
	return isCarried
}

// exchangeAtomically leaves the staged bundle under the displaced name if it fails with errors.ErrUnsupported.
func (r *replacement) exchangeAtomically(staged *scan) error {
	parent, displacedName := r.parent, r.getDisplacedName()
	opens := parent.WatchOpens(r.temporaryName, slices.Collect(maps.Keys(r.directories)))
	defer opens.Close()
	// Checking before the exchange makes it rare that a program sees the new bundle and then the old one again.
	if err := r.local.checkUnchanged(parent, r.name, nil); err != nil {
		return err
	}
	if err := parent.Rename(r.temporaryName, parent, displacedName); err != nil {
		return err
	}
	if err := parent.Exchange(displacedName, r.name); err != nil {
		return err
	}
	// A linked file counts as used through the old bundle unless it is known to have been opened through the new one.
	// A write to it then gives a concurrent version, instead of superseding the incoming one.
	isOpenedInNew := map[string]bool{}
	checkOld := func(isSkipped func(entry) bool) (err error) {
		for attemptCount := 0; attemptCount < maxCheckCount; attemptCount++ {
			paths := opens.TakePaths()
			if attemptCount > 0 && len(paths) == 0 {
				break
			}
			for _, openedPath := range paths {
				isOpenedInNew[openedPath] = true
			}
			if err = r.local.checkUnchanged(parent, displacedName, func(next entry) bool {
				return isSkipped(next) || isOpenedInNew[r.carried[next.localPath].stagedPath]
			}); err == nil {
				break
			}
		}
		return err
	}
	changeErr := checkOld(func(entry) bool { return false })
	// If programs use both bundles, but no linked file is in doubt, the new one stays. The old one is kept if it changes.
	if changeErr == nil || (isUsed(staged.checkUnchanged(parent, r.name, r.matchCarried(true))) && checkOld(func(next entry) bool { return !r.isCarried(next) }) == nil) {
		return parent.Sync()
	}
	if err := parent.Exchange(displacedName, r.name); err != nil {
		return fmt.Errorf("give the bundle its name back: %s", err.Error()) // It has had an effect, so it must not be of a class that is retried.
	}
	return errors.Join(changeErr, parent.Sync())
}

// maxCheckCount bounds the checks of a displaced bundle while programs go on to open files of the new one.
const maxCheckCount = 8

func isUsed(err error) bool {
	return errors.Is(err, localfs.ErrInUse) || errors.Is(err, localfs.ErrChanged)
}

// exchangeByRenames is for a disk without hard links or without an atomic exchange. The name is absent while the
// local bundle is checked, and while the carried files move.
func (r *replacement) exchangeByRenames(stagedName string) error {
	parent, pendingName := r.parent, r.getPendingName()
	if err := cmp.Or(parent.Rename(stagedName, parent, pendingName), parent.Sync()); err != nil {
		return err
	}
	if err := r.displaceUnit(func(name string) error { return r.local.checkUnchanged(parent, name, nil) }); err != nil {
		return err
	}
	if r.usesMoves {
		for localPath, file := range r.carried {
			if err := parent.MoveDescendant(slashpath.Join(r.getDisplacedName(), localPath), slashpath.Join(pendingName, file.stagedPath)); err != nil {
				return describeMemberError(file.stagedPath, convertAbsence(err))
			}
		}
		if err := syncDirectories(parent, pendingName, r.directories); err != nil {
			return err
		}
	}
	return cmp.Or(parent.Rename(pendingName, parent, r.name), parent.Sync())
}
