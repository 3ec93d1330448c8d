package localfs

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/base/units"
)

const (
	renameNoReplace  = unix.RENAME_NOREPLACE
	renameExchange   = unix.RENAME_EXCHANGE
	openNoAccessTime = unix.O_NOATIME
)

// hasStableInodes is false for the file systems that derive inode numbers from the order of
// lookups, or may do so.
func hasStableInodes(directory *os.File) bool {
	var volume unix.Statfs_t
	if unix.Fstatfs(int(directory.Fd()), &volume) != nil {
		return false
	}
	switch uint32(volume.Type) {
	case unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC:
		return false
	}
	return true
}

func statEntry(directory int, name string, hasStableInodes bool) (Info, error) {
	var stat unix.Statx_t
	err := unix.Statx(directory, name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &stat)
	if errors.Is(err, unix.ENOSYS) { // Linux before 4.11, which many NAS boxes run.
		var basic unix.Stat_t
		err = unix.Fstatat(directory, name, &basic, unix.AT_SYMLINK_NOFOLLOW)
		return convertStat(&basic, hasStableInodes), err
	}
	info := Info{
		StatSignature: StatSignature{Size: int64(stat.Size), ModTime: convertTime(stat.Mtime), ChangeTime: convertTime(stat.Ctime)},
		Device:        unix.Mkdev(stat.Dev_major, stat.Dev_minor), HasHardLinks: stat.Nlink > 1, IsMountRoot: stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0,
	}
	if info.AccessTime = convertTime(stat.Atime); stat.Mask&unix.STATX_BTIME != 0 {
		info.BirthTime = convertTime(stat.Btime)
	}
	info.setMode(uint32(stat.Mode))
	info.setFileID(stat.Ino, hasStableInodes)
	return info, err
}

func convertTime(value unix.StatxTimestamp) int64 {
	return units.ConvertToUnixNano(time.Unix(value.Sec, int64(value.Nsec)))
}

func renameWithFlags(from int, name string, to int, newName string, flags uint) error {
	return unix.Renameat2(from, name, to, newName, flags)
}

func (f osFile) StartWriteback() error {
	err := unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if isUnsupported(err) {
		return nil
	}
	return wrapError("write", f.Name(), err)
}

// cloneBlocks does nothing on a file system that cannot share blocks between files.
func cloneBlocks(destination, source File) {
	destinationConn, destinationErr := destination.SyscallConn()
	sourceConn, sourceErr := source.SyscallConn()
	if destinationErr != nil || sourceErr != nil {
		return
	}
	_ = destinationConn.Control(func(to uintptr) {
		_ = sourceConn.Control(func(from uintptr) { _ = unix.IoctlFileClone(int(to), int(from)) })
	})
}
