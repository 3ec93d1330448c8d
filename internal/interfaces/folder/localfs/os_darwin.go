package localfs

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	renameNoReplace  = unix.RENAME_EXCL
	renameExchange   = unix.RENAME_SWAP
	openNoAccessTime = 0
)

func hasStableInodes(directory *os.File) bool {
	var volume unix.Statfs_t
	err := unix.Fstatfs(int(directory.Fd()), &volume)
	name := unix.ByteSliceToString(volume.Fstypename[:])
	return err == nil && (name == "apfs" || name == "hfs" || name == "nfs")
}

func statEntry(directory int, name string, hasStableInodes bool) (Info, error) {
	var stat unix.Stat_t
	err := unix.Fstatat(directory, name, &stat, unix.AT_SYMLINK_NOFOLLOW)
	info := convertStat(&stat, hasStableInodes)
	info.BirthTime = stat.Btim.Nano()
	return info, err
}

func renameWithFlags(from int, name string, to int, newName string, flags uint32) error {
	return unix.RenameatxNp(from, name, to, newName, flags)
}

func getAccessTime(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Atimespec.Nano() }
