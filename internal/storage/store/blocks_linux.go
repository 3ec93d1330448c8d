package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// allocateBlocks extends an empty file to size without writing to the disk.
func allocateBlocks(file vfs.File, size int64) error {
	return unix.Fallocate(int(file.Fd()), 0, 0, size)
}

// punchHole frees the blocks of an aligned range, which then reads as zeros.
func punchHole(file vfs.File, offset, length int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}
