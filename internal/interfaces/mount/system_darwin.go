package mount

import "golang.org/x/sys/unix"

const (
	fuseRequirement    = "macFUSE"
	maxNameLength      = 255
	isStaleOpenRetried = false
)

// detachMount removes a mount, even one that is in use.
func detachMount(mountPoint string) error { return unix.Unmount(mountPoint, unix.MNT_FORCE) }

// getProgramName returns the name of a process, or "".
func getProgramName(processID uint32) string {
	info, err := unix.SysctlKinfoProc("kern.proc.pid", int(processID))
	if err != nil {
		return ""
	}
	return unix.ByteSliceToString(info.Proc.P_comm[:])
}
