//go:build unix

package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/storage/store/timedfs"
)

// hasHole reports whether the file system shows a hole in the first size bytes of pack.
func (d *packDirectory) hasHole(pack packName, size int64) bool {
	file, err := d.fs.Open(d.getPackPath(pack))
	if err != nil {
		return true
	}
	defer file.Close()
	errHole := errors.New("the pack has a hole")
	return timedfs.UseDescriptor(file, nil, 0, func(file vfs.File, _ []byte) error {
		if offset, err := unix.Seek(int(file.Fd()), 0, unix.SEEK_HOLE); file.Fd() != vfs.InvalidFd && err == nil && offset < size {
			return errHole
		}
		return nil
	}) != nil
}
