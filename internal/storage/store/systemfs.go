package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/crashpoint"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

// systemFS corrects vfs.Default, which on Windows syncs no directory and fails to rename or remove a
// file that another program has open for a moment.
type systemFS struct{ vfs.FS }

func (f systemFS) Rename(oldPath, newPath string) error {
	crashpoint.Reach()
	defer crashpoint.Reach()
	return platform.RetryWhileInUse(func() error { return f.FS.Rename(oldPath, newPath) })
}

func (f systemFS) Remove(path string) error {
	return platform.RetryWhileInUse(func() error { return f.FS.Remove(path) })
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
