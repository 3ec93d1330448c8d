package drive

import (
	"slices"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// forkWithoutExecFlag is PF_FORKNOEXEC in the flags of /proc/PID/stat.
const forkWithoutExecFlag = 0x40

// findWrittenInodes returns those of inodeNumbers that a visible process has open or mapped for writing. It sends no
// request to their file system, which has ended. The numbers of the drive are random, so they need no device.
func findWrittenInodes(inodeNumbers []uint64) map[uint64]bool {
	isWritten := map[uint64]bool{}
	// A process that cannot be read has ended or belongs to another user, who has no access to the drive.
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		status, _ := process.Stat()
		descriptors, _ := process.FileDescriptorsInfo()
		for _, descriptor := range descriptors {
			number, _ := strconv.ParseUint(descriptor.Ino, 10, 64)
			flags, _ := strconv.ParseUint(descriptor.Flags, 8, 64)
			isClosedByExec := flags&unix.O_CLOEXEC != 0 && status.Flags&forkWithoutExecFlag != 0
			if flags&unix.O_ACCMODE != unix.O_RDONLY && !isClosedByExec && slices.Contains(inodeNumbers, number) {
				isWritten[number] = true
			}
		}
		mappings, _ := process.ProcMaps()
		for _, mapping := range mappings {
			if mapping.Perms.Shared && mapping.Perms.Write && slices.Contains(inodeNumbers, mapping.Inode) {
				isWritten[mapping.Inode] = true
			}
		}
	}
	return isWritten
}
