package platform

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/windows"
)

// IsReadOnlyDisk reports whether a write failed because the file system is mounted read-only or write-protected.
func IsReadOnlyDisk(err error) bool { return hasCode(err, windows.ERROR_WRITE_PROTECT, syscall.EROFS) }

// GetOwnerID knows no owner on Windows, where a new file inherits the access rights of its directory.
func GetOwnerID(fs.FileInfo) (userID int, isKnown bool) { return 0, false }
