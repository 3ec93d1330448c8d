package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// startWriteback asks the kernel to write a range to the disk without waiting for it. It is only a
// hint: the call does not consume write errors, so the following fsync still reports them.
func startWriteback(file vfs.File, start, end int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.SyncFileRange(int(descriptor), start, end-start, unix.SYNC_FILE_RANGE_WRITE)
	}
}
