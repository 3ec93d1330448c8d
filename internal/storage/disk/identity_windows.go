package disk

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

const (
	ioctlVolumeGetVolumeDiskExtents = 0x560000
	maxExtentCount                  = 128
)

// volumeDiskExtents is VOLUME_DISK_EXTENTS.
type volumeDiskExtents struct {
	count, _ uint32
	extents  [maxExtentCount]struct {
		diskNumber, _ uint32
		_, _          int64
	}
}

// readMachineName adds the host name to the id of the installation, because Windows has no id of a boot.
func readMachineName() (string, error) {
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, `SOFTWARE\Microsoft\Cryptography`, registry.QUERY_VALUE|registry.WOW64_64KEY)
	if err != nil {
		return "", err
	}
	defer key.Close()
	installation, _, err := key.GetStringValue("MachineGuid")
	hostName, hostErr := os.Hostname()
	return installation + " " + hostName, errors.Join(err, hostErr)
}

func findMountPoint(path string) ([]uint16, error) {
	encodedPath, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return nil, err
	}
	mountPoint := make([]uint16, windows.MAX_LONG_PATH)
	return mountPoint, windows.GetVolumePathName(encodedPath, &mountPoint[0], uint32(len(mountPoint)))
}

func describeFileSystem(path string) (name string, isRotational bool, err error) {
	mountPoint, err := findMountPoint(path)
	return strings.ToUpper(windows.UTF16ToString(mountPoint)), false, err
}

func listDiskNames(path string) ([]string, error) {
	mountPoint, err := findMountPoint(path)
	if err != nil {
		return nil, err
	}
	if names := listExtentDisks(mountPoint); len(names) > 0 {
		return names, nil
	}
	return []string{strings.ToUpper(windows.UTF16ToString(mountPoint))}, nil
}

// listExtentDisks returns nothing for a volume that is not on local disks, such as a share.
func listExtentDisks(mountPoint []uint16) (names []string) {
	volume := make([]uint16, windows.MAX_PATH)
	if windows.GetVolumeNameForVolumeMountPoint(&mountPoint[0], &volume[0], uint32(len(volume))) != nil {
		return nil
	}
	device := windows.StringToUTF16Ptr(strings.TrimSuffix(windows.UTF16ToString(volume), `\`))
	handle, err := windows.CreateFile(device, 0, windows.FILE_SHARE_READ|windows.FILE_SHARE_WRITE, nil, windows.OPEN_EXISTING, 0, 0)
	if err != nil {
		return nil
	}
	defer func() { _ = windows.CloseHandle(handle) }()
	var result volumeDiskExtents
	var length uint32
	if windows.DeviceIoControl(handle, ioctlVolumeGetVolumeDiskExtents, nil, 0, (*byte)(unsafe.Pointer(&result)), uint32(unsafe.Sizeof(result)), &length, nil) != nil {
		return nil
	}
	for _, extent := range result.extents[:min(result.count, maxExtentCount)] {
		names = append(names, fmt.Sprint("disk ", extent.diskNumber))
	}
	return names
}

// IsRotational reports whether the device of a file is known to lie on a disk that seeks.
func IsRotational(uint64) bool { return false }
