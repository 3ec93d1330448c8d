package sqlitefile

import (
	"errors"
	"io"
	"io/fs"
)

// StoredReader reads a file that cannot change.
type StoredReader interface {
	io.ReaderAt
	io.Closer
	Size() int64
}

// StoredFile is a file of a StoredDirectory. ModTime is in nanoseconds since the Unix epoch.
type StoredFile struct {
	StoredReader
	ModTime int64
}

// Close implements File. The directory owns the reader, so an image can open the file repeatedly.
func (StoredFile) Close() error { return nil }

// GetState implements File.
func (f StoredFile) GetState() (State, error) { return State{Size: f.Size(), ModTime: f.ModTime}, nil }

// StoredDirectory is a read-only Directory of open files.
type StoredDirectory map[string]StoredFile

// OpenFile implements Directory.
func (d StoredDirectory) OpenFile(name string) (File, error) {
	if file, exists := d[name]; exists {
		return file, nil
	}
	return nil, fs.ErrNotExist
}

// OpenWritable implements Directory.
func (StoredDirectory) OpenWritable(string) (WritableFile, error) { return nil, fs.ErrPermission }

// Remove implements Directory.
func (StoredDirectory) Remove(string) error { return fs.ErrPermission }

// Close closes the readers of all files.
func (d StoredDirectory) Close() (err error) {
	for _, file := range d {
		err = errors.Join(err, file.StoredReader.Close())
	}
	return err
}

// SelectSidecars returns the suffixes of the sidecar files of the file called name, if that is a database with a log or a journal.
func (d StoredDirectory) SelectSidecars(name string) (suffixes []string, _ error) {
	hasPages := false
	for _, suffix := range ListSuffixes() {
		header, err := ReadHeader(d, name+suffix)
		if ignoreAbsence(err) != nil {
			return nil, err
		}
		if err == nil && MayBeSidecar(header) {
			suffixes = append(suffixes, suffix)
			hasPages = hasPages || (suffix != SuffixSharedMemory && HasSidecarHeader(header))
		}
	}
	if _, err := ReadHeader(d, name); err != nil || !hasPages || !IsDatabase(d, name) {
		return nil, ignoreAbsence(err)
	}
	return suffixes, nil
}
