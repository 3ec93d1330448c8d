package platform

import (
	"io/fs"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// GetChangeTime returns the ctime of a file, or zero if info has none.
func GetChangeTime(info fs.FileInfo) time.Time {
	if status, isKnown := info.Sys().(*syscall.Stat_t); isKnown {
		return time.Unix(status.Ctimespec.Unix())
	}
	return time.Time{}
}

// HasReliableChangeTime reports whether no program can write to the file at path without changing its ctime.
func HasReliableChangeTime(path string) bool {
	const localReadOnly = unix.MNT_LOCAL | unix.MNT_RDONLY
	var volume unix.Statfs_t
	err := unix.Statfs(path, &volume)
	name := unix.ByteSliceToString(volume.Fstypename[:])
	return err == nil && (name == "apfs" || name == "hfs" || volume.Flags&localReadOnly == localReadOnly)
}
