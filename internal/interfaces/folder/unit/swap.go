package unit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// lockTimeout is the age from which a lock file counts as left behind by a killed program.
const lockTimeout = 10 * time.Second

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
			err = errors.Join(err, localfs.UseParent(at.Parent, slashpath.Join(at.Name, next.localPath), func(directory localfs.Directory, name string) error {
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
// It skips the entries for which isSkipped, unless nil, holds.
func (s *scan) checkUnused(parent localfs.Directory, name string, isSkipped func(entry) bool) error {
	files := map[string][]string{}
	for _, next := range s.entries {
		if next.signature.Kind != localfs.KindFile || (isSkipped != nil && isSkipped(next)) {
			continue
		}
		if bundle.IsLockFile(s.bundleName, next.path) && time.Since(time.Unix(0, next.signature.ModTime)).Abs() < lockTimeout {
			return inUseError(fmt.Sprintf("a program holds the lock file %q", next.path))
		}
		directoryPath, fileName := slashpath.Split(next.localPath)
		files[directoryPath] = append(files[directoryPath], fileName)
	}
	for directoryPath, names := range files {
		if err := localfs.UseParent(parent, slashpath.Join(name, directoryPath)+"/", func(directory localfs.Directory, _ string) error {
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
func (s *scan) checkUnchanged(parent localfs.Directory, name string, isSkipped func(entry) bool) error {
	useErr := s.checkUnused(parent, name, isSkipped)
	if current, err := scanRaw(parent, name); err != nil || current.computeFingerprint(isSkipped) != s.computeFingerprint(isSkipped) {
		return cmp.Or(err, localfs.ErrChanged)
	}
	return useErr
}

// addBundle gives a free name to a staged bundle.
func (h *Handler) addBundle(at leaf.Location, temporaryName string, plan *staging) error {
	if len(plan.reused) > 0 {
		return errors.Join(localfs.ErrChanged, h.CleanUp(at.Parent, temporaryName))
	}
	if err := syncDirectories(at.Parent, temporaryName, plan.directories); err != nil {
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
	if err == nil && plan.value.IsBundle() {
		saveBaseline(h.getCachePath(at.Path, info.Inode), plan.value, plan.baseline, claim.Content{})
	}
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
	d := newDisplacement(at)
	d.id += local.computeFingerprint(nil) + getExtension(at.Name)
	if err := d.displaceUnit(func(name string) error { return local.checkUnchanged(at.Parent, name, nil) }); err != nil {
		return err
	}
	removeCache(h.getCachePath(at.Path, local.root.Inode))
	return discardTree(at.Parent, d.getDisplacedName(), local.entries...)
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
