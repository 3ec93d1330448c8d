package mount

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	fuseRequirement = "the package fuse3 and access to /dev/fuse"
	// maxNameLength is FUSE_NAME_MAX. The kernel fails a whole listing that has a longer name.
	maxNameLength = 1024
	// isStaleOpenRetried is set if the kernel resolves a path again after open has returned ESTALE.
	isStaleOpenRetried    = true
	uncachedMapCapability = fuse.CAP_DIRECT_IO_ALLOW_MMAP
	// setIDCapability keeps the kernel from asking for the set-ID bits before each chown. The drive has none.
	setIDCapability = fuse.CAP_HANDLE_KILLPRIV
)

// detachMount removes a mount, even one that is in use.
func detachMount(mountPoint string) error {
	if unix.Unmount(mountPoint, unix.MNT_DETACH) == nil {
		return nil
	}
	program := findFusermount()
	if output, err := exec.Command(program, "-u", "-z", mountPoint).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}

// findFusermount searches where go-fuse does, so that whatever it has mounted can be detached.
func findFusermount() string {
	for _, name := range []string{"fusermount3", "/bin/fusermount3", "fusermount"} {
		if program, err := exec.LookPath(name); err == nil {
			return program
		}
	}
	return "/bin/fusermount"
}

// getProgramName returns the name of the executable of a thread, or "".
func getProgramName(threadID uint32) string {
	program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", threadID)) // The caller may be in another PID namespace.
	return program[strings.LastIndexByte(program, '/')+1:]
}

// isSameProcess reports whether two threads that are running belong to one process.
func isSameProcess(threadID, otherThreadID uint32) bool {
	return threadID == otherThreadID || unix.Access(fmt.Sprintf("/proc/%d/task/%d", threadID, otherThreadID), unix.F_OK) == nil
}

// canReportClose is false for a thread of this process, which would wait for itself in a fork that closes the file.
func canReportClose(threadID uint32) bool { return unix.Tgkill(os.Getpid(), int(threadID), 0) != nil }

// Serve mounts the file system on the empty directory mountPoint, which it creates if necessary, and
// calls onMounted. It returns once another program has unmounted it, or it has done so because ctx ended.
func Serve(ctx context.Context, mountPoint string, options Options, onMounted func()) error {
	mountPoint, err := prepareMountPoint(mountPoint)
	if err != nil {
		return err
	}
	return serveFUSE(ctx, mountPoint, options, onMounted)
}

// isAbandonedNFSMount is false, because only the tests mount the drive over NFS here.
func isAbandonedNFSMount(string) bool { return false }

func isInMountTable(mountPoint string) bool {
	mounts, err := procfs.GetMounts()
	return err != nil || slices.ContainsFunc(mounts, func(mounted *procfs.MountInfo) bool { return mounted.MountPoint == mountPoint })
}
