package localtree

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

const (
	// maxLoadedDatabaseSize is the size up to which an image is read into memory, where the read can be repeated.
	maxLoadedDatabaseSize = 32 << 20
	databaseAttemptCount  = 100
	databaseRetryDelay    = 20 * time.Millisecond
)

// OpenUnit is OpenFile, except that the content of a SQLite database is a consistent image of it and its sidecar files.
func OpenUnit(path, name string) (member tarstream.Member, isDatabase bool, err error) {
	if member, err = OpenFile(path, name); err != nil || !sqlitefile.IsDatabaseSize(member.Size) {
		return member, false, err
	}
	header := make([]byte, sqlitefile.HeaderSize)
	if _, err := member.Content.(*sourceFile).file.ReadAt(header, 0); err != nil || !sqlitefile.MayBeDatabase(header) {
		return member, false, nil //nolint:nilerr // Reading the content meets the error again.
	}
	// SQLite keeps the sidecar files beside the target of a symlink.
	if path, err = filepath.EvalSymlinks(path); err == nil && !sqlitefile.HasHeader(header) && !isInFirstTransaction(path) {
		return member, false, nil
	}
	if member.Content.Close(); err != nil {
		return member, false, err
	}
	for range databaseAttemptCount {
		if member, err = openDatabase(path, member); !errors.Is(err, sqlitefile.ErrChanged) {
			break
		}
		time.Sleep(databaseRetryDelay)
	}
	return member, true, describeDatabaseError(path, err)
}

// isInFirstTransaction reports whether the file at path, which starts with zeros, is a database that has no header yet.
func isInFirstTransaction(path string) bool {
	root, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return false
	}
	defer root.Close()
	return sqlitefile.IsDatabase(sqlitefile.RootDirectory{Root: root}, filepath.Base(path))
}

func describeDatabaseError(path string, err error) error {
	if errors.Is(err, sqlitefile.ErrChanged) {
		return fmt.Errorf("read %q: %w; save it again when that has paused", path, err)
	}
	return err
}

func openDatabase(path string, member tarstream.Member) (tarstream.Member, error) {
	root, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return member, err
	}
	image, err := sqlitefile.OpenImage(sqlitefile.RootDirectory{Root: root, HasWriter: localfs.HasWriter}, filepath.Base(path))
	if err != nil {
		return member, errors.Join(err, root.Close())
	}
	member.Content, member.Size, member.ModTime = databaseContent{image, root, path}, image.Size(), time.Unix(0, image.ModTime())
	if member.Size > maxLoadedDatabaseSize {
		return member, nil
	}
	defer member.Content.Close()
	loaded, err := tarstream.LoadMember(member)
	if err != nil {
		return member, err
	}
	return loaded, nil
}

type databaseContent struct {
	image io.ReadCloser
	root  *os.Root
	path  string
}

func (c databaseContent) Read(buffer []byte) (int, error) {
	count, err := c.image.Read(buffer)
	return count, describeDatabaseError(c.path, err)
}

func (c databaseContent) Close() error { return errors.Join(c.image.Close(), c.root.Close()) }

// isSidecar reports whether the regular file at path belongs to a database, whose image covers it.
func isSidecar(path string) (bool, error) {
	if _, hasSuffix := sqlitefile.CutSuffix(filepath.Base(path)); !hasSuffix {
		return false, nil
	}
	root, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return false, err
	}
	defer root.Close()
	return sqlitefile.IsSidecar(sqlitefile.RootDirectory{Root: root}, filepath.Base(path))
}

// IsSidecarOfPresentDatabase reports whether the file at path is a sidecar file whose database exists.
func IsSidecarOfPresentDatabase(path string) bool {
	databasePath, _ := sqlitefile.CutSuffix(path)
	_, err := os.Lstat(databasePath)
	isPart, _ := isSidecar(path) // The caller's read reports an error.
	return isPart && err == nil
}

// hasUnmergedSidecars reports whether the file called name, which info describes, is a database whose image may
// differ from its bytes. info may be nil.
func hasUnmergedSidecars(directory *os.Root, name string, info fs.FileInfo) bool {
	parent := sqlitefile.RootDirectory{Root: directory}
	return info != nil && sqlitefile.IsDatabaseSize(info.Size()) && sqlitefile.HasSidecars(parent, name) && sqlitefile.IsDatabase(parent, name)
}

// detachSidecars keeps SQLite from applying the sidecar files of the file called name to the one called temporaryName,
// which has size bytes and is about to replace it. previous describes the former, or is nil.
func detachSidecars(directory *os.Root, name string, previous fs.FileInfo, temporaryName string, size int64) error {
	parent := sqlitefile.RootDirectory{Root: directory}
	mayBeDatabase := sqlitefile.IsDatabaseOrEmpty(parent, temporaryName, size)
	if !mayBeDatabase && previous == nil {
		return nil
	}
	return sqlitefile.DetachSidecars(parent, name, mayBeDatabase)
}
