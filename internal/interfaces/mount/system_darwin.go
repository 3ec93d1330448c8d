package mount

import "golang.org/x/sys/unix"

const (
	fuseRequirement    = "macFUSE"
	maxNameLength      = 255
	isStaleOpenRetried = false
)

// detachMount removes a mount, even one that is in use.
func detachMount(mountPoint string) error { return unix.Unmount(mountPoint, unix.MNT_FORCE) }
