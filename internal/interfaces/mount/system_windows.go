package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"

	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/winfsp"
)

// Serve mounts the drive on mountPoint, which is a free drive letter or an absent directory, and calls onMounted. It
// returns once ctx has ended.
func Serve(ctx context.Context, mountPoint string, options Options, onMounted func()) error {
	if !options.IsWritable {
		return errors.New("on Windows, mount needs --write")
	}
	if volume := filepath.VolumeName(mountPoint); filepath.Clean(mountPoint) == volume+`\` {
		mountPoint = volume
	}
	peer := options.newPeer()
	defer peer.Close()
	attached, err := peer.AttachDrive()
	if err != nil {
		return err
	}
	// The unmount waits for the running requests, and must not make the drive take open files for closed ones.
	served, unmount := context.WithCancel(context.WithoutCancel(ctx))
	defer unmount()
	defer context.AfterFunc(ctx, func() {
		attached.WaitForReleases()
		peer.Close()
		unmount()
	})()
	// The user owns every file, and nobody else has access.
	arguments := []string{"-o", "uid=-1,gid=-1,volname=pmesh,FileInfoTimeout=250", "-o", "FileSecurity=D:P(A;;FA;;;OW)"}
	err = winfsp.Serve(served, attached, mountPoint, winfsp.Options{MountArguments: arguments, GetProgramName: getProgramName, OnMounted: onMounted})
	if err != nil {
		return fmt.Errorf("cannot mount on %s, which needs WinFsp and a free drive letter or an absent directory: %w", mountPoint, err)
	}
	return nil
}

// IsMounted reports whether something is at path. WinFsp removes a mount point when its process ends.
func IsMounted(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// getProgramName returns the name of the executable of a process, or "".
func getProgramName(processID uint32) string {
	process, err := windows.OpenProcess(windows.PROCESS_QUERY_LIMITED_INFORMATION, false, processID)
	if err != nil {
		return ""
	}
	defer windows.CloseHandle(process) //nolint:errcheck // It fails only for an invalid handle.
	var path [windows.MAX_PATH]uint16
	length := uint32(len(path))
	if windows.QueryFullProcessImageName(process, 0, &path[0], &length) != nil {
		return ""
	}
	return filepath.Base(windows.UTF16ToString(path[:length]))
}
