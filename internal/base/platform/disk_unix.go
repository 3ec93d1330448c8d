//go:build unix

package platform

import (
	"errors"
	"io/fs"
	"syscall"
)

// IsReadOnlyDisk reports whether a write failed because the file system is mounted read-only or write-protected.
func IsReadOnlyDisk(err error) bool { return errors.Is(err, syscall.EROFS) }

// GetOwnerID returns the user id of a file's owner.
func GetOwnerID(info fs.FileInfo) (userID int, isKnown bool) {
	if status, isUnix := info.Sys().(*syscall.Stat_t); isUnix {
		return int(status.Uid), true
	}
	return 0, false
}
