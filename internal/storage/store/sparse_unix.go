//go:build unix

package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// hasHole reports whether the file system shows a hole in the first size bytes of pack.
func (d *packDirectory) hasHole(pack packName, size int64) bool {
	file, err := d.fs.Open(d.getPackPath(pack))
	if err != nil {
		return true
	}
	defer file.Close()
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	offset, err := unix.Seek(int(file.Fd()), 0, unix.SEEK_HOLE)
	return err == nil && offset < size
}
