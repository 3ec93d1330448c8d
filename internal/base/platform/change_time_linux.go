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
		return time.Unix(status.Ctim.Unix())
	}
	return time.Time{}
}

// HasReliableChangeTime reports whether no program can write to the file at path without changing its ctime.
func HasReliableChangeTime(path string) bool {
	var volume unix.Statfs_t
	if unix.Statfs(path, &volume) != nil {
		return false
	}
	switch uint32(volume.Type) {
	case unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC:
		return false // A read-only mount may show a volume that another mount can write to.
	}
	return true
}
