package unit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cespare/xxhash/v2"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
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
	if info, err := d.Stat(name); err != nil || info.Kind != localfs.KindFile {
		return nil, fs.ErrNotExist // A name that is too long, for example, is no sidecar file either.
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

// FindOwner implements leaf.Handler.
func (h *Handler) FindOwner(at leaf.Location) string {
	// If a file cannot be read, reading it as a leaf reports that.
	if isSidecar, _ := sqlitefile.IsSidecar(databaseDirectory{at.Parent}, at.Name); isSidecar {
		databaseName, _ := sqlitefile.CutSuffix(at.Name)
		return databaseName
	}
	return at.Name
}

// IsStoredSidecar reports whether a file of the project is known to be a sidecar file. findSibling returns the
// value of another name in its directory. Such a file is not received, because it may belong to another
// version than the database beside it.
func (h *Handler) IsStoredSidecar(name string, value claim.Content, findSibling func(name string) claim.Content) bool {
	databaseName, hasSuffix := sqlitefile.CutSuffix(name)
	if !hasSuffix || value.IsBundle() {
		return false
	}
	header := h.readStoredHeader(value)
	return sqlitefile.HasSidecarHeader(header) || (sqlitefile.MayBeSidecar(header) && h.IsStoredDatabase(findSibling(databaseName)))
}

// IsStoredDatabase reports whether a file of the project is known to be a database.
func (h *Handler) IsStoredDatabase(value claim.Content) bool {
	return !value.IsBundle() && sqlitefile.IsDatabaseSize(value.Root.Size) && sqlitefile.HasHeader(h.readStoredHeader(value))
}

// readStoredHeader returns nothing while the start of value has not arrived.
func (h *Handler) readStoredHeader(value claim.Content) []byte {
	reader := h.options.Store.OpenPartialTree(value.Root)
	defer reader.Close()
	header, _ := io.ReadAll(io.LimitReader(reader, int64(sqlitefile.HeaderSize)))
	return header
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
	if err := sqlitefile.DetachSidecars(databaseDirectory{directory}, name); err != nil || expected.Signature != 0 {
		return cmp.Or(convertDatabaseError(err), localfs.ErrChanged)
	}
	return nil
}

// removeOrphanedSidecars prepares a free name for a file of size bytes.
func removeOrphanedSidecars(at leaf.Location, size int64) error {
	if !sqlitefile.IsDatabaseSize(size) {
		return nil
	}
	if _, err := at.Parent.Stat(at.Name); !errors.Is(err, fs.ErrNotExist) {
		return nil // The rename finds that the name is not free.
	}
	return convertDatabaseError(sqlitefile.DetachSidecars(databaseDirectory{at.Parent}, at.Name))
}

// prepareInstall keeps a database and a sidecar file of different origins from meeting at the name of a staged file.
func prepareInstall(at leaf.Location, temporaryName string, staged localfs.StatSignature, replaced *localfs.StatSignature) error {
	if _, hasSuffix := sqlitefile.CutSuffix(at.Name); hasSuffix {
		if header, _ := sqlitefile.ReadHeader(databaseDirectory{at.Parent}, temporaryName); sqlitefile.HasSidecarHeader(header) {
			return localfs.ErrChanged // Its content has arrived since IsStoredSidecar was asked.
		}
	}
	if replaced == nil {
		return removeOrphanedSidecars(at, staged.Size)
	}
	return releaseDatabase(at.Parent, at.Name, *replaced)
}
