package store

import (
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/crashpoint"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

// systemFS corrects vfs.Default, which on Windows syncs no directory and fails to rename or remove a
// file that another program has open for a moment. It changes nothing in a directory that has replaced the locked one.
type systemFS struct{ vfs.FS }

func (f systemFS) Rename(oldPath, newPath string) error {
	if err := atomicfile.CheckPins(newPath); err != nil {
		return err
	}
	crashpoint.Reach()
	defer crashpoint.Reach()
	return platform.RetryWhileInUse(func() error { return f.FS.Rename(oldPath, newPath) })
}

func (f systemFS) Remove(path string) error {
	if err := atomicfile.CheckPins(path); err != nil {
		return err
	}
	return platform.RetryWhileInUse(func() error { return f.FS.Remove(path) })
}

func (f systemFS) RemoveAll(path string) error {
	if err := atomicfile.CheckPins(path); err != nil {
		return err
	}
	return f.FS.RemoveAll(path)
}

func (f systemFS) MkdirAll(path string, mode fs.FileMode) error {
	if err := atomicfile.CheckPins(path); err != nil {
		return err
	}
	return f.FS.MkdirAll(path, mode)
}

func (f systemFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := atomicfile.CheckPins(path); err != nil {
		return nil, err
	}
	return wrapSystemFile(f.FS.Create(path, category))
}

func (f systemFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if err := atomicfile.CheckPins(path); err != nil {
		return nil, err
	}
	return wrapSystemFile(f.FS.OpenReadWrite(path, category, options...))
}

func (f systemFS) OpenDir(path string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return systemDirectory{directory}, nil
}

func (f systemFS) Unwrap() vfs.FS { return f.FS }

type systemDirectory struct{ vfs.File }

func (d systemDirectory) Sync() error { return platform.SyncDirectory(d.File) }
