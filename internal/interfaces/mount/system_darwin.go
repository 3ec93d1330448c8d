package mount

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/nfs"
)

const (
	fuseRequirement       = "macFUSE"
	maxNameLength         = 255
	isStaleOpenRetried    = false
	uncachedMapCapability = 0
	setIDCapability       = 0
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

func isSameProcess(processID, otherProcessID uint32) bool { return processID == otherProcessID }

// canReportClose is false, because the peer could not tell the last descriptor of a file from another.
func canReportClose(uint32) bool { return false }

// Serve mounts the file system on the empty directory mountPoint, which it creates if necessary, and
// calls onMounted. It returns once another program has unmounted it, or it has done so because ctx ended.
func Serve(ctx context.Context, mountPoint string, options Options, onMounted func()) error {
	if isAbandonedNFSMount(mountPoint) {
		_ = detachMount(mountPoint) // prepareMountPoint reports a mount that stays.
	}
	mountPoint, err := prepareMountPoint(mountPoint)
	if err != nil {
		return err
	}
	if !options.IsWritable || options.UsesMacFUSE {
		return serveFUSE(ctx, mountPoint, options, onMounted)
	}
	// Only the user can enter the directory.
	directory, err := os.MkdirTemp("", "pmesh-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	socketPath := filepath.Join(directory, "nfs")
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		return err
	}
	defer listener.Close()
	return serveNFS(ctx, mountPoint, options, listener, func() error { return nfs.Mount(socketPath, mountPoint) }, onMounted)
}

// findMount reads the table of mounts, which asks no file system. It returns nil if path is no mount point.
func findMount(path string) *unix.Statfs_t {
	count, _ := unix.Getfsstat(nil, unix.MNT_NOWAIT) // It fails only for an invalid buffer.
	mounts := make([]unix.Statfs_t, count+1)
	count, _ = unix.Getfsstat(mounts, unix.MNT_NOWAIT)
	parent, _ := filepath.EvalSymlinks(filepath.Dir(path)) // An absent parent has no mount.
	index := slices.IndexFunc(mounts[:count], func(mounted unix.Statfs_t) bool {
		return unix.ByteSliceToString(mounted.Mntonname[:]) == filepath.Join(parent, filepath.Base(path))
	})
	if index < 0 {
		return nil
	}
	return &mounts[index]
}

func isInMountTable(mountPoint string) bool { return findMount(mountPoint) != nil }

// isAbandonedNFSMount reports whether a mount that was killed is still at path. Any access to it would hang.
func isAbandonedNFSMount(path string) bool {
	mounted := findMount(path)
	if mounted == nil {
		return false
	}
	socketPath, isOwn := strings.CutPrefix(unix.ByteSliceToString(mounted.Mntfromname[:]), nfs.SourcePrefix)
	if !isOwn {
		return false
	}
	connection, err := net.Dial("unix", socketPath)
	if err == nil {
		connection.Close()
	}
	return err != nil
}
