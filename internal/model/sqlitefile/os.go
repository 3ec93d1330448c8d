package sqlitefile

import (
	"io/fs"
	"os"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/units"
)

// RootDirectory is the Directory of the operating system that Root names.
type RootDirectory struct {
	*os.Root
	// HasWriter, unless nil, reports whether a program has the file open for writing.
	HasWriter func(*os.File) bool
}

type osFile struct {
	*os.File
	hasWriter func(*os.File) bool
}

func (f osFile) HasWriter() bool { return f.hasWriter != nil && f.hasWriter(f.File) }

func (f osFile) GetState() (State, error) {
	info, err := f.Stat()
	if err != nil {
		return State{}, err
	}
	return State{Size: info.Size(), ModTime: units.ConvertToUnixNano(info.ModTime())}, nil
}

func (f osFile) Sync() error { return platform.SyncFile(f.File) }

func (d RootDirectory) openRegularFile(name string, flags int) (WritableFile, error) {
	info, err := d.Lstat(name)
	if err != nil {
		return nil, err
	}
	if !platform.GetFileType(info).IsRegular() {
		return nil, &fs.PathError{Op: "open", Path: name, Err: ErrNotRegular}
	}
	file, err := d.Root.OpenFile(name, flags, 0)
	return osFile{file, d.HasWriter}, err
}

// OpenFile implements Directory.
func (d RootDirectory) OpenFile(name string) (File, error) {
	return d.openRegularFile(name, os.O_RDONLY)
}

// OpenWritable implements Directory.
func (d RootDirectory) OpenWritable(name string) (WritableFile, error) {
	return d.openRegularFile(name, os.O_RDWR)
}
