package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func allocateBlocks(vfs.File, int64) error { return errors.ErrUnsupported }

// punchHole frees the blocks of an aligned range, which then reads as zeros. The argument of F_PUNCHHOLE has
// the layout of the start of Fstore_t: two 32-bit fields that must be zero, the offset and the length.
func punchHole(file vfs.File, offset, length int64) error {
	return unix.FcntlFstore(file.Fd(), unix.F_PUNCHHOLE, &unix.Fstore_t{Offset: offset, Length: length})
}
