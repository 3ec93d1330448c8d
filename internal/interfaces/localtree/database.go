package localtree

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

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
	if _, err := member.Content.(*sourceFile).file.ReadAt(header, 0); err != nil || !sqlitefile.HasHeader(header) {
		return member, false, nil //nolint:nilerr // Reading the content meets the error again.
	}
	member.Content.Close()
	// SQLite keeps the sidecar files beside the target of a symlink.
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return member, true, err
	}
	for range databaseAttemptCount {
		if member, err = openDatabase(path, member); !errors.Is(err, sqlitefile.ErrChanged) {
			break
		}
		time.Sleep(databaseRetryDelay)
	}
	return member, true, describeDatabaseError(path, err)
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
	image, err := sqlitefile.OpenImage(sqlitefile.RootDirectory{Root: root}, filepath.Base(path))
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

// detachSidecars keeps SQLite from applying the sidecar files of the file called name to member, which will replace it.
func detachSidecars(directory *os.Root, name string, member tarstream.Member) error {
	if !sqlitefile.IsDatabaseSize(member.Size) {
		return nil
	}
	if err := sqlitefile.DetachSidecars(sqlitefile.RootDirectory{Root: directory}, name); err != nil {
		return fmt.Errorf("write %q: %w", filepath.Join(directory.Name(), name), err)
	}
	return nil
}
