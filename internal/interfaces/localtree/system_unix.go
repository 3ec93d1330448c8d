//go:build unix

package localtree

import (
	"io/fs"
	"os"
	"syscall"
)

// copyOwner gives the entry called name the group of previous and, if the user may do that, its owner.
func copyOwner(directory *os.Root, name string, previous fs.FileInfo) error {
	status, isUnix := previous.Sys().(*syscall.Stat_t)
	if !isUnix || directory.Lchown(name, int(status.Uid), int(status.Gid)) == nil {
		return nil
	}
	return directory.Lchown(name, -1, int(status.Gid))
}

func isProcessRunning(processID int) bool { return syscall.Kill(processID, 0) != syscall.ESRCH }

func hasHardLinks(info fs.FileInfo) bool {
	status, isUnix := info.Sys().(*syscall.Stat_t)
	return isUnix && status.Nlink > 1
}
