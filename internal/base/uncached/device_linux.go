package uncached

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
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
	path, err := platform.FindMountSource(status.Dev)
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
