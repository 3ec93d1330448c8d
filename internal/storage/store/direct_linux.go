package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const hasDirectWrites = true

// writeDirectly writes aligned data past the page cache, or through it if the file system refuses that.
// Like any write, it is durable only after an fsync. No other call on file may run meanwhile.
func writeDirectly(file vfs.File, data []byte, offset int64) error {
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags|unix.O_DIRECT)
	}
	if err == nil {
		_, writeErr := file.WriteAt(data, offset)
		if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, flags); err != nil || !errors.Is(writeErr, unix.EINVAL) {
			return errors.Join(writeErr, err)
		}
	}
	_, err = file.WriteAt(data, offset)
	return err
}
