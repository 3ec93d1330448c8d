package unit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cespare/xxhash/v2"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// inUseError is localfs.ErrInUse with another message.
type inUseError string

func (e inUseError) Error() string { return string(e) }
func (inUseError) Unwrap() error   { return localfs.ErrInUse }

// databaseDirectory is a sqlitefile.Directory.
type databaseDirectory struct{ localfs.Directory }

type databaseFile struct{ localfs.File }

func (f databaseFile) GetState() (sqlitefile.State, error) {
	info, err := f.Stat()
	return sqlitefile.State{Size: info.Size, ModTime: info.ModTime}, err
}

func (d databaseDirectory) openRegularFile(name string, open func(string) (localfs.File, error)) (sqlitefile.WritableFile, error) {
	if info, err := d.Stat(name); err != nil {
		return nil, fs.ErrNotExist // A name that is too long, for example, is no sidecar file either.
	} else if info.Kind != localfs.KindFile {
		return nil, sqlitefile.ErrNotRegular
	}
	file, err := open(name)
	return databaseFile{file}, err
}

func (d databaseDirectory) OpenFile(name string) (sqlitefile.File, error) {
	return d.openRegularFile(name, d.Directory.OpenFile)
}

func (d databaseDirectory) OpenWritable(name string) (sqlitefile.WritableFile, error) {
	return d.openRegularFile(name, d.Directory.OpenWritable)
}

func convertDatabaseError(err error) error {
	switch {
	case errors.Is(err, sqlitefile.ErrChanged):
		return localfs.ErrChanged
	case errors.Is(err, sqlitefile.ErrInUse):
		return inUseError(err.Error())
	}
	return err
}

func isDatabase(directory localfs.Directory, name string, signature localfs.StatSignature) bool {
	return signature.Kind == localfs.KindFile && sqlitefile.IsDatabaseSize(signature.Size) && sqlitefile.IsDatabase(databaseDirectory{directory}, name)
}

// FindOwner implements leaf.Handler. A file that is synced, such as the log of an encrypted database, stays an
// ordinary file until a database takes the name that it extends.
func (h *Handler) FindOwner(at leaf.Location) string {
	databaseName, hasSuffix := sqlitefile.CutSuffix(at.Name)
	directory := databaseDirectory{at.Parent}
	if !hasSuffix || (at.Known != claim.Content{} && !sqlitefile.IsDatabase(directory, databaseName)) {
		return at.Name
	}
	databasePath, _ := sqlitefile.CutSuffix(at.Path)
	// If a file cannot be read, reading it as a leaf reports that.
	if isSidecar, _ := sqlitefile.IsSidecar(directory, at.Name); isSidecar || (h.options.GetRules().IsIgnored(databasePath, false) && sqlitefile.MayBeWrittenBySQLite(directory, at.Name) && at.Known == claim.Content{}) {
		return databaseName
	}
	return at.Name
}

// IsStoredSidecar reports whether a file of the project is known to be a sidecar file. findSibling returns the
// value of another name in its directory. Such a file is not received, because it may belong to another
// version than the database beside it.
func (h *Handler) IsStoredSidecar(name string, value claim.Content, findSibling func(name string) claim.Content) bool {
	databaseName, hasSuffix := sqlitefile.CutSuffix(name)
	return hasSuffix && bundleview.IsStoredSidecar(h.trees, value, findSibling(databaseName))
}

// IsStoredDatabase reports whether a file of the project is known to be a database.
func (h *Handler) IsStoredDatabase(value claim.Content) bool {
	return bundleview.IsStoredDatabase(h.trees, value)
}

// addSidecars returns the info of a file with the state of its log and its journal. Those are empty while
// programs only read the database, which therefore changes no stat signature.
func addSidecars(directory localfs.Directory, name string, info localfs.Info) localfs.Info {
	if info.Kind != localfs.KindFile || !sqlitefile.IsDatabaseSize(info.Size) {
		return info
	}
	var states []byte
	changeTime, writeTime := info.ChangeTime, info.ModTime
	for _, suffix := range []string{sqlitefile.SuffixWAL, sqlitefile.SuffixJournal} {
		if sidecar, err := directory.Stat(name + suffix); err == nil && sidecar.Kind == localfs.KindFile && sidecar.Size > 0 {
			if header, _ := sqlitefile.ReadHeader(databaseDirectory{directory}, name+suffix); !sqlitefile.MayBeSidecar(header) {
				continue
			}
			writeTime = max(writeTime, sidecar.ModTime)
			// The ctime is left out, because SQLite sets the owner of the log whenever root opens it.
			states, changeTime = fmt.Append(states, suffix, sidecar.Size, sidecar.ModTime, sidecar.Inode), max(changeTime, sidecar.ModTime)
		}
	}
	if states != nil && isDatabase(directory, name, info.StatSignature) {
		info.Signature, info.ChangeTime, info.WriteTime = xxhash.Sum64(states)|1, changeTime, writeTime
	}
	return info
}

// readFile reads a file or a symlink. A database is read as an image, also while programs have it open.
func (h *Handler) readFile(ctx context.Context, at leaf.Location, options leaf.ReadOptions, writer leaf.Writer) (claim.Content, error) {
	if !isDatabase(at.Parent, at.Name, options.Expected) {
		return h.files.Read(ctx, at, options, writer)
	}
	image, err := sqlitefile.OpenImage(databaseDirectory{at.Parent}, at.Name)
	if err != nil {
		return claim.Content{}, convertDatabaseError(err)
	}
	defer image.Close()
	if err := checkWhollyWritten(at, image, options.AllowsWriter); err != nil {
		return claim.Content{}, convertDatabaseError(err)
	}
	value := claim.Content{IsExecutable: options.Expected.IsExecutable, ModTime: image.ModTime()}
	if value.Root, err = writer.WriteFile(ctx, image); err != nil {
		return value, convertDatabaseError(err)
	}
	if value.Root == at.Known.Root {
		value.ModTime = at.Known.ModTime // A checkpoint, which even a reader runs, changes only the mtime.
	}
	for _, name := range []string{at.Name + sqlitefile.SuffixWAL, at.Name} {
		if file, err := at.Parent.OpenFile(name); err == nil {
			if err := errors.Join(file.Sync(), file.Close()); err != nil {
				return value, err
			}
		}
	}
	return value, checkSignature(at.Parent, at.Name, options.Expected)
}

// checkWhollyWritten returns localfs.ErrInUse while a program other than SQLite, such as cp, may be writing the database.
// A last page of zeros may be preallocated or valid, so the rule for ordinary files applies to it.
func checkWhollyWritten(at leaf.Location, image *sqlitefile.Image, allowsWriter bool) error {
	isTruncated, endsWithZeros, err := image.InspectLastPage()
	if err != nil || (!isTruncated && (!endsWithZeros || allowsWriter || sqlitefile.CheckUnlocked(databaseDirectory{at.Parent}, at.Name) != nil)) {
		return err
	}
	file, err := at.Parent.OpenFile(at.Name)
	if err != nil {
		return err
	}
	defer file.Close()
	if file.HasWriter() {
		return localfs.ErrInUse
	}
	return nil
}

func checkSignature(directory localfs.Directory, name string, expected localfs.StatSignature) error {
	if actual, err := directory.Stat(name); err != nil || addSidecars(directory, name, actual).StatSignature != expected {
		return cmp.Or(err, localfs.ErrChanged)
	}
	return nil
}

func isOpenElsewhere(directory localfs.Directory, name string) bool {
	file, err := directory.OpenFile(name)
	if err != nil {
		return false // No lease can be had on it, and its stat signature still shows any change.
	}
	defer file.Close()
	return file.IsOpenElsewhere()
}

// releaseDatabase returns nil once the file called name, if it is a database, is idle and has no sidecar files. After
// merging some that have content it returns localfs.ErrChanged, so that the result is read before it is given up.
func releaseDatabase(directory localfs.Directory, name string, expected localfs.StatSignature) error {
	if !isDatabase(directory, name, expected) {
		return nil
	}
	if isOpenElsewhere(directory, name) {
		return inUseError(sqlitefile.ErrInUse.Error())
	}
	if err := checkSignature(directory, name, expected); err != nil {
		return err
	}
	if err := sqlitefile.DetachSidecars(databaseDirectory{directory}, name, false); err != nil || expected.Signature != 0 {
		return cmp.Or(convertDatabaseError(err), localfs.ErrChanged)
	}
	return nil
}

// removeOrphanedSidecars prepares the free name destination for the file at source, which signature describes.
func removeOrphanedSidecars(source, destination leaf.Location, signature localfs.StatSignature) error {
	if destination.LacksSidecars || !sqlitefile.IsDatabaseOrEmpty(databaseDirectory{source.Parent}, source.Name, signature.Size) {
		return nil
	}
	if _, err := destination.Parent.Stat(destination.Name); !errors.Is(err, fs.ErrNotExist) {
		return nil // The rename finds that the name is not free.
	}
	return convertDatabaseError(sqlitefile.DetachSidecars(databaseDirectory{destination.Parent}, destination.Name, true))
}

// prepareInstall keeps a database and a sidecar file of different origins from meeting at the name of a staged file.
func prepareInstall(at leaf.Location, temporaryName string, staged localfs.StatSignature, replaced *localfs.StatSignature) error {
	directory := databaseDirectory{at.Parent}
	if databaseName, hasSuffix := sqlitefile.CutSuffix(at.Name); hasSuffix {
		// The log of an encrypted database follows that. For any other, the content has arrived since IsStoredSidecar was asked.
		header, err := sqlitefile.ReadHeader(directory, temporaryName)
		_, isConflictCopy := fold.ParseConflictName(at.Name)
		if (sqlitefile.HasSidecarHeader(header) && replaced == nil && !isConflictCopy && !sqlitefile.HasOtherContent(directory, databaseName)) ||
			(err == nil && sqlitefile.MayBeSidecar(header) && sqlitefile.IsDatabase(directory, databaseName)) {
			return inUseError(fmt.Sprintf("it waits for the version of %q that it belongs to", databaseName))
		}
	}
	if replaced == nil {
		releaseConflictSource(at)
		return removeOrphanedSidecars(leaf.Location{Parent: at.Parent, Name: temporaryName}, at, staged)
	}
	if isDatabase(at.Parent, at.Name, *replaced) {
		return releaseDatabase(at.Parent, at.Name, *replaced)
	}
	mayBeDatabase := sqlitefile.IsDatabaseOrEmpty(directory, temporaryName, staged.Size)
	if !mayBeDatabase && replaced.Size > 0 {
		return nil
	}
	if err := localfs.CheckUnchanged(at.Parent, at.Name, *replaced); err != nil {
		return err
	}
	return convertDatabaseError(sqlitefile.DetachSidecars(directory, at.Name, mayBeDatabase))
}

// releaseConflictSource merges the sidecar files of the database of which at names a conflict copy, because the user
// may rename the copy over it. If that is not possible now, DiscardSidecars follows such a rename.
func releaseConflictSource(at leaf.Location) {
	if name, isDerived := fold.ParseConflictName(at.Name); isDerived && name != "" {
		if info, err := at.Parent.Stat(name); err == nil {
			_ = releaseDatabase(at.Parent, name, addSidecars(at.Parent, name, info).StatSignature)
		}
	}
}

// DiscardSidecars removes the sidecar files beside the database at a location, which belong to the file that it has replaced.
func (h *Handler) DiscardSidecars(at leaf.Location) error {
	if isOpenElsewhere(at.Parent, at.Name) {
		return convertDatabaseError(sqlitefile.ErrInUse)
	}
	return sqlitefile.RemoveSidecars(databaseDirectory{at.Parent}, at.Name)
}
