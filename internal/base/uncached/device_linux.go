package uncached

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// evictDeviceCache empties the page cache of the block device below a FUSE file system. A driver such as exfat-fuse or
// ntfs-3g reads the device through that cache, whichever flags the file was opened with.
func evictDeviceCache(file *os.File) error {
	var volume unix.Statfs_t
	if err := unix.Fstatfs(int(file.Fd()), &volume); err != nil || volume.Type != unix.FUSE_SUPER_MAGIC {
		return err
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil || unix.Major(status.Dev) == 0 { // Major number 0 is no device.
		return err
	}
	path, err := findDevicePath(fmt.Sprintf("%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev)))
	if err != nil {
		return err
	}
	device, err := os.Open(path)
	if err != nil {
		return err
	}
	defer device.Close()
	// Eviction skips dirty pages.
	if err = unix.SyncFileRange(int(device.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); err == nil {
		err = unix.Fadvise(int(device.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
	if err != nil {
		return fmt.Errorf("evict cached pages of %s: %w", path, err)
	}
	return nil
}

// findDevicePath returns the source of the mount whose device is number, in the form MAJOR:MINOR.
func findDevicePath(number string) (string, error) {
	mounts, err := os.ReadFile("/proc/self/mountinfo")
	if err != nil {
		return "", err
	}
	for line := range strings.Lines(string(mounts)) {
		mount, fileSystem, _ := strings.Cut(line, " - ")
		if mountFields, fileSystemFields := strings.Fields(mount), strings.Fields(fileSystem); len(mountFields) > 2 && len(fileSystemFields) > 1 && mountFields[2] == number {
			return fileSystemFields[1], nil
		}
	}
	return "", fmt.Errorf("no mount has the block device %s", number)
}
