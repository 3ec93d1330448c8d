package store

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// spoolDirectoryName is beside store/. Each start removes it.
const spoolDirectoryName = "spool"

// SpoolFile is a temporary file on the store's disk. Close removes it.
type SpoolFile struct {
	file vfs.File
	fs   vfs.FS
	path string
}

func (d *packDirectory) getSpoolPath() string {
	return d.fs.PathJoin(d.fs.PathDir(d.path), spoolDirectoryName)
}

// CreateSpoolFile returns an empty file.
func (s *Store) CreateSpoolFile() (_ *SpoolFile, err error) {
	if s.IsReadOnly() {
		return nil, errcode.DiskFull.Errorf("the store's disk is read-only")
	}
	fs, directoryPath := s.directory.fs, s.directory.getSpoolPath()
	created := &SpoolFile{fs: fs, path: fs.PathJoin(directoryPath, fmt.Sprintf("%016x", rand.Uint64()))}
	if err = fs.MkdirAll(directoryPath, 0o700); err == nil {
		created.file, err = fs.OpenReadWrite(created.path, vfs.WriteCategoryUnspecified)
	}
	return created, classifyError(err)
}

// ReadAt implements io.ReaderAt.
func (f *SpoolFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.file.ReadAt(buffer, offset)
}

// WriteAt implements io.WriterAt. A full disk gives errcode.DiskFull.
func (f *SpoolFile) WriteAt(data []byte, offset int64) (int, error) {
	length, err := f.file.WriteAt(data, offset)
	return length, classifyError(err)
}

// Close implements io.Closer.
func (f *SpoolFile) Close() error { return errors.Join(f.file.Close(), f.fs.Remove(f.path)) }
