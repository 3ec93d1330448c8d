package localfs

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// HasWriter asks for a read lease, which is refused while the file is open for writing.
func (f osFile) HasWriter() bool { return f.isLeaseRefused(unix.F_RDLCK) }

// IsOpenElsewhere asks for a write lease, which any other open descriptor or mapping prevents.
func (f osFile) IsOpenElsewhere() bool { return f.isLeaseRefused(unix.F_WRLCK) || f.hasLock() }

// isLeaseRefused looks for a writer among the processes if the refusal means nothing: there are no leases on
// another user's file, and NFS and SMB give EAGAIN whenever the server has not delegated the file.
func (f osFile) isLeaseRefused(leaseType int) bool {
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, leaseType)
	if err == nil {
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // Close also releases it.
		return false
	}
	return (errors.Is(err, unix.EAGAIN) && f.isOnLocalDisk()) || systemWriters.containsFile(f)
}

func (f osFile) isOnLocalDisk() bool {
	var volume unix.Statfs_t
	err := unix.Fstatfs(int(f.Fd()), &volume)
	magic := uint32(volume.Type)
	return err == nil && magic != unix.NFS_SUPER_MAGIC && magic != unix.CIFS_SUPER_MAGIC && magic != unix.SMB2_SUPER_MAGIC
}

// listWrittenFiles relies on the permissions of a descriptor's link, which show its access mode.
func listWrittenFiles() map[fileKey]bool {
	isWritten, ownPrefix := map[fileKey]bool{}, "/proc/"+strconv.Itoa(os.Getpid())+"/"
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // The pattern is valid.
	for _, link := range links {
		var linkStat unix.Stat_t
		var stat unix.Statx_t
		// AT_STATX_DONT_SYNC does not wait for the server of a network drive.
		if !strings.HasPrefix(link, ownPrefix) && unix.Lstat(link, &linkStat) == nil && linkStat.Mode&unix.S_IWUSR != 0 &&
			unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat) == nil {
			isWritten[fileKey{device: unix.Mkdev(stat.Dev_major, stat.Dev_minor), inode: stat.Ino}] = true
		}
	}
	return isWritten
}

func isOnNetworkDrive(file *os.File) bool { return !osFile{File: file}.isOnLocalDisk() }

// hidesLocalWriters is false, because watchLateWrites covers the files of other users.
func (*osDirectory) hidesLocalWriters(string) bool { return false }
