package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

func (f systemFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return wrapSystemFile(f.FS.Open(name, options...))
}

func wrapSystemFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return systemFile{file}, nil
}

// systemFile also syncs on the disks without F_FULLFSYNC, to which vfs.Default maps all three calls.
type systemFile struct{ vfs.File }

func (f systemFile) Sync() error { return platform.SyncFile(f.File) }

func (f systemFile) SyncData() error { return f.Sync() }

func (f systemFile) SyncTo(int64) (isFullSync bool, err error) { return true, f.Sync() }
