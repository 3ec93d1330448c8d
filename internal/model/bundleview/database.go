package bundleview

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// This file keeps commands on one file from separating a stored database and its log or journal.

// StoredImage is the image of a stored database and its stored sidecar files.
type StoredImage struct {
	*sqlitefile.Image
	// Sidecars is not empty.
	Sidecars []namespace.Entry
	files    storedFiles
}

// Close closes the stored files.
func (i *StoredImage) Close() error { return i.files.closeFiles() }

// storedFiles is a read-only sqlitefile.Directory. It owns the files, so an image can open them repeatedly.
type storedFiles map[string]*namespace.File

type storedFile struct{ *namespace.File }

func (f storedFile) Close() error { return nil }

func (f storedFile) GetState() (sqlitefile.State, error) {
	return sqlitefile.State{Size: f.Size(), ModTime: f.Entry.Content.ModTime}, nil
}

func (d storedFiles) OpenFile(name string) (sqlitefile.File, error) {
	if d[name] == nil {
		return nil, fs.ErrNotExist
	}
	return storedFile{d[name]}, nil
}

func (storedFiles) OpenWritable(string) (sqlitefile.WritableFile, error) {
	return nil, fs.ErrPermission
}

func (storedFiles) Remove(string) error { return fs.ErrPermission }

func (d storedFiles) closeFiles() (err error) {
	for _, file := range d {
		err = errors.Join(err, file.Close())
	}
	return err
}

func (v *View) mayBeDatabase(project claim.ProjectID, entry namespace.Entry) bool {
	return sqlitefile.IsDatabaseSize(entry.Content.Root.Size) && mayStartWith(v.content.GetTrees(project), entry.Content, sqlitefile.MayBeDatabase)
}

func (v *View) mayHavePages(project claim.ProjectID, sidecar namespace.Entry) bool {
	return sidecar.Content.Root.Size > 0 && mayStartWith(v.content.GetTrees(project), sidecar.Content, sqlitefile.HasSidecarHeader)
}

func (v *View) newPairingTest(project claim.ProjectID) namespace.PairingTest {
	return func(mirror *namespace.Mirror, database, sidecar *namespace.Entry) bool {
		return v.mayHavePages(project, *sidecar) && v.mayBeDatabase(project, *database) && GetPairing(mirror, database, sidecar) == PairingCurrent
	}
}

// ListSidecars returns the log and the journal that belong to the version database, whose content may not have arrived.
func (v *View) ListSidecars(ctx context.Context, project claim.ProjectID, database namespace.Entry) (sidecars []namespace.Entry, err error) {
	if !sqlitefile.IsDatabaseSize(database.Content.Root.Size) {
		return nil, nil
	}
	if database.BundlePath == "" {
		return v.namespace.ListSidecars(project, database, v.newPairingTest(project))
	}
	at, err := v.findBundle(ctx, project, database.Path, database.GetVersionID())
	if at == nil || err != nil {
		return nil, err
	}
	manifest, err := v.fetchManifest(ctx, project, at.bundle, 0)
	for _, suffix := range []string{sqlitefile.SuffixWAL, sqlitefile.SuffixJournal} {
		if member, isMember := manifest.FindMember(at.memberPath + suffix); isMember {
			if sidecar := describeMember(at.bundle, member); v.mayHavePages(project, sidecar) && v.mayBeDatabase(project, database) {
				sidecars = append(sidecars, sidecar)
			}
		}
	}
	return sidecars, err
}

// OpenImage returns nil unless database is a SQLite database that lacks commits of its stored log, or has a part of a
// transaction that its stored journal undoes. It fetches these files as options allow. The caller closes the image.
func (v *View) OpenImage(ctx context.Context, project claim.ProjectID, database namespace.Entry, options namespace.OpenOptions) (image *StoredImage, err error) {
	sidecars, err := v.ListSidecars(ctx, project, database)
	if len(sidecars) == 0 || err != nil {
		return nil, err
	}
	files := storedFiles{}
	defer func() {
		if image == nil {
			err = errors.Join(err, files.closeFiles())
		}
	}()
	options.AllowPrevious, options.AllowPartial = false, false
	for _, entry := range append([]namespace.Entry{database}, sidecars...) {
		file, err := v.namespace.OpenEntry(ctx, project, entry, options)
		if err != nil {
			return nil, err
		}
		files[entry.RealName] = file
	}
	if !sqlitefile.IsDatabase(files, database.RealName) {
		return nil, nil
	}
	opened, err := sqlitefile.OpenImage(files, database.RealName)
	if err != nil || !opened.HasOverlays() {
		return nil, err
	}
	return &StoredImage{Image: opened, Sidecars: sidecars, files: files}, nil
}

// findListedEntry returns the zero entry if path is absent or unreadable, which the command that follows reports.
func (v *View) findListedEntry(ctx context.Context, project claim.ProjectID, path string) namespace.Entry {
	entry, err := v.namespace.GetEntry(ctx, project, path)
	if at, _ := v.findMemberAfter(ctx, project, path, err); at != nil {
		manifest, _ := v.fetchManifest(ctx, project, at.bundle, 0)
		if member, isMember := manifest.FindMember(at.memberPath); isMember {
			return describeMember(at.bundle, member)
		}
	}
	return entry
}

// listRequiredSidecars returns the stored sidecar files without which database is not whole.
func (v *View) listRequiredSidecars(ctx context.Context, project claim.ProjectID, database namespace.Entry) ([]namespace.Entry, error) {
	image, err := v.OpenImage(ctx, project, database, namespace.OpenOptions{Wait: fetchTimeout})
	if image == nil {
		return nil, err
	}
	return image.Sidecars, image.Close()
}

const imageAdvice = `"pmesh get" and then "pmesh put" of the database store both as one file`

// CheckSidecarRemoval returns errcode.Conflict if the listed database beside path, or a conflict copy of it, needs the file at path.
func (v *View) CheckSidecarRemoval(ctx context.Context, project claim.ProjectID, path string) error {
	path, _ = namespace.NormalizePath(path) // The command reports an invalid path.
	databasePath, hasSuffix := sqlitefile.CutSuffix(path)
	if !hasSuffix || strings.HasSuffix(databasePath, "/") {
		return nil
	}
	sidecars, err := v.listRequiredSidecars(ctx, project, v.findListedEntry(ctx, project, databasePath))
	for _, sidecar := range sidecars {
		if sidecar.Path == path {
			return errcode.Conflict.Errorf("file %.200q is part of the database %.200q; move their directory, or delete the database first; %s", path, databasePath, imageAdvice)
		}
	}
	return cmp.Or(err, v.CheckConflictCopies(ctx, project, path))
}

// CheckDatabaseMove returns errcode.Conflict if a move would separate a database and its sidecar file, or give it that of another.
func (v *View) CheckDatabaseMove(ctx context.Context, sourceProject claim.ProjectID, source string, destinationProject claim.ProjectID, destination string) error {
	moved := v.findListedEntry(ctx, sourceProject, source)
	if sourceProject != destinationProject && moved.Path != "" && moved.BundlePath == "" && moved.Type == apitype.TypeDirectory {
		return v.checkDescendantSidecars(ctx, sourceProject, moved.Path)
	}
	sidecars, err := v.listRequiredSidecars(ctx, sourceProject, moved)
	if len(sidecars) > 0 {
		return errcode.Conflict.Errorf("database %.200q is not whole without %.200q; move their directory; %s", moved.Path, sidecars[0].Path, imageAdvice)
	}
	if err = cmp.Or(err, v.CheckSidecarRemoval(ctx, sourceProject, source)); err != nil || !v.mayBeDatabase(sourceProject, moved) {
		return err
	}
	if err := v.checkAbandonedSidecars(sourceProject, moved); err != nil {
		return err
	}
	// A move onto a file deletes the sidecar files of that.
	if v.findListedEntry(ctx, destinationProject, destination).Path != "" {
		return nil
	}
	for _, suffix := range []string{sqlitefile.SuffixWAL, sqlitefile.SuffixJournal} {
		if sidecar := v.findListedEntry(ctx, destinationProject, destination+suffix); v.mayHavePages(destinationProject, sidecar) {
			return errcode.Conflict.Errorf("file %.200q may belong to another database, and SQLite would apply it to the moved one; delete it first", sidecar.Path)
		}
	}
	return nil
}

// checkAbandonedSidecars returns errcode.Conflict if moved takes along the history that shows a sidecar file to be outdated,
// which would then be paired with another file that has had the path.
func (v *View) checkAbandonedSidecars(project claim.ProjectID, moved namespace.Entry) error {
	if moved.BundlePath != "" || moved.IsConflict {
		return nil
	}
	sidecars, err := v.namespace.ListSidecars(project, moved, func(mirror *namespace.Mirror, database, sidecar *namespace.Entry) bool {
		return IsStoredDatabase(v.content.GetTrees(project), database.Content) && v.mayHavePages(project, *sidecar) && len(mirror.ListOccupants(database.Path, nil)) > 1 &&
			GetPairing(mirror, database, sidecar) != PairingCurrent && len(ListPairedConflictCopies(mirror, sidecar)) == 0
	})
	if len(sidecars) > 0 {
		return errcode.Conflict.Errorf("file %.200q may belong to another version of the database %.200q; delete it first", sidecars[0].Path, moved.Path)
	}
	return err
}

// checkDescendantSidecars is CheckSidecar for all files below path. Another project lacks the history that shows a log to be outdated.
func (v *View) checkDescendantSidecars(ctx context.Context, project claim.ProjectID, path string) error {
	var sidecars []namespace.Entry
	err := v.namespace.Walk(ctx, project, path, func(entry namespace.Entry) error {
		if _, hasSuffix := sqlitefile.CutSuffix(entry.RealName); hasSuffix {
			sidecars = append(sidecars, entry)
		}
		return v.CheckReplacedLog(project, entry)
	})
	for index := 0; index < len(sidecars) && err == nil; index++ {
		err = v.CheckSidecar(ctx, project, sidecars[index])
	}
	return err
}

// ListReplacedSidecars returns the sidecar files of the database at destination that a move of source would replace.
func (v *View) ListReplacedSidecars(ctx context.Context, sourceProject claim.ProjectID, source string, destinationProject claim.ProjectID, destination string) ([]namespace.Entry, error) {
	moved, replaced := v.findListedEntry(ctx, sourceProject, source), v.findListedEntry(ctx, destinationProject, destination)
	if !v.mayBeDatabase(destinationProject, moved) || sourceProject == destinationProject && moved.Path == replaced.Path {
		return nil, nil
	}
	// This fetches the headers of a paired one.
	if _, err := v.listRequiredSidecars(ctx, destinationProject, replaced); err != nil || !IsStoredDatabase(v.content.GetTrees(destinationProject), replaced.Content) || replaced.IsConflict {
		return nil, err
	}
	var sidecars []namespace.Entry
	for _, suffix := range []string{sqlitefile.SuffixWAL, sqlitefile.SuffixJournal} {
		sidecar := v.findListedEntry(ctx, destinationProject, replaced.Path+suffix)
		if !IsStoredSidecar(v.content.GetTrees(destinationProject), sidecar.Content, replaced.Content) {
			continue
		}
		if err := v.CheckConflictCopies(ctx, destinationProject, sidecar.Path); err == nil {
			sidecars = append(sidecars, sidecar)
		} else if !errors.Is(err, errcode.Conflict) {
			return nil, err
		}
	}
	return sidecars, nil
}

// CheckConflictCopies returns errcode.Conflict if the file at path is the log or the journal of a conflict copy.
func (v *View) CheckConflictCopies(ctx context.Context, project claim.ProjectID, path string) error {
	if _, hasSuffix := sqlitefile.CutSuffix(path); !hasSuffix {
		return nil
	}
	sidecar := v.findListedEntry(ctx, project, path)
	if sidecar.BundlePath != "" || !v.mayHavePages(project, sidecar) {
		return nil
	}
	return v.namespace.ReadMirror(ctx, project, func(mirror *namespace.Mirror) error {
		for _, database := range ListPairedConflictCopies(mirror, &sidecar) {
			if MayFormImage(v.content.GetTrees(project), database.Content, sidecar.Content) {
				return errcode.Conflict.Errorf("file %.200q is part of the conflict copy %.200q; resolve that conflict first", sidecar.Path, database.Path)
			}
		}
		return mirror.Err()
	})
}

// DeleteSidecars deletes the result of ListReplacedSidecars after the move, so that it is not applied to the moved database.
func (v *View) DeleteSidecars(ctx context.Context, project claim.ProjectID, sidecars []namespace.Entry) error {
	for _, sidecar := range sidecars {
		if v.findListedEntry(ctx, project, sidecar.Path).Content != sidecar.Content {
			continue
		}
		if _, err := v.Delete(ctx, project, sidecar.Path, namespace.DeleteOptions{}); err != nil {
			return fmt.Errorf("delete the outdated file %.200q: %w", sidecar.Path, err)
		}
	}
	return nil
}

// ListSidecarsAt is ListSidecars for the listed file at path. It returns nothing for a member of a bundle, or if path is absent.
func (v *View) ListSidecarsAt(ctx context.Context, project claim.ProjectID, path string) ([]namespace.Entry, error) {
	database, _ := v.namespace.GetEntry(ctx, project, path) // The command that follows reports the error.
	return v.ListSidecars(ctx, project, database)
}

// CheckUnpairedSidecars returns errcode.Conflict if a log or a journal with PairingUnknown or PairingAmbiguous is beside
// database. Applying it may corrupt the database, and omitting it may drop commits. It includes CheckReplacedLog.
func (v *View) CheckUnpairedSidecars(project claim.ProjectID, database namespace.Entry) error {
	if database.BundlePath != "" || !sqlitefile.IsDatabaseSize(database.Content.Root.Size) {
		return nil
	}
	sidecars, err := v.namespace.ListSidecars(project, database, func(mirror *namespace.Mirror, database, sidecar *namespace.Entry) bool {
		return IsStoredDatabase(v.content.GetTrees(project), database.Content) && v.mayHavePages(project, *sidecar) &&
			slices.Contains([]Pairing{PairingUnknown, PairingAmbiguous}, GetPairing(mirror, database, sidecar))
	})
	if len(sidecars) > 0 && !sidecars[0].IsDeleted {
		return newUnpairedError(&database, &sidecars[0])
	}
	isReplaced, unpaired, findErr := v.findLogReplacement(project, database)
	switch {
	case unpaired != nil:
		return newUnpairedError(&database, unpaired)
	case isReplaced:
		return newReplacedLogError(&database)
	}
	return cmp.Or(err, findErr)
}

// CheckReplacedLog returns errcode.Conflict if entry is a listed database whose log is only in the history, and no listed log may continue that.
func (v *View) CheckReplacedLog(project claim.ProjectID, entry namespace.Entry) error {
	isReplaced, unpaired, err := v.findLogReplacement(project, entry)
	if isReplaced && unpaired == nil {
		return newReplacedLogError(&entry)
	}
	return err
}

// findLogReplacement reports whether another file has replaced the log of the listed database entry. unpaired is then a
// listed log that belongs to no listed version, or nil. Another device may have uploaded the same log with further commits.
func (v *View) findLogReplacement(project claim.ProjectID, entry namespace.Entry) (isReplaced bool, unpaired *namespace.Entry, err error) {
	if entry.BundlePath != "" || !sqlitefile.IsDatabaseSize(entry.Content.Root.Size) {
		return false, nil, nil
	}
	if log, err := v.namespace.FindReplacedLog(project, entry, v.newPairingTest(project)); log == nil {
		return false, nil, err
	}
	sidecars, err := v.namespace.ListSidecars(project, entry, func(mirror *namespace.Mirror, _, sidecar *namespace.Entry) bool {
		return v.mayHavePages(project, *sidecar) && len(listPairedVersions(mirror, sidecar)) == 0
	})
	if len(sidecars) > 0 {
		unpaired = &sidecars[0]
	}
	return true, unpaired, err
}

func newUnpairedError(database, sidecar *namespace.Entry) error {
	return errcode.Conflict.Errorf("file %.200q may have changes of the database %.200q, but may also belong to another one; get their directory, or delete that file", sidecar.Path, database.Path)
}

func newReplacedLogError(database *namespace.Entry) error {
	return errcode.Conflict.Errorf(`database %.200q lacks the commits of its log, which another file has replaced; "pmesh restore --version %s" of it brings back both`, database.Path, database.GetVersionID())
}
