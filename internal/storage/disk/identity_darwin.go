package disk

import (
	"regexp"

	"golang.org/x/sys/unix"
)

// wholeDevicePattern omits the slices of a source such as /dev/disk3s1s1. The volumes of an APFS container share the rest.
var wholeDevicePattern = regexp.MustCompile(`^/dev/disk\d+`)

func readMachineName() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }

func listDiskNames(path string) ([]string, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return nil, err
	}
	source := unix.ByteSliceToString(status.Mntfromname[:])
	if device := wholeDevicePattern.FindString(source); device != "" {
		return []string{device}, nil
	}
	return []string{source}, nil
}

// describeFileSystem gives the volumes of an APFS container one name.
func describeFileSystem(path string) (name string, isRotational bool, err error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return "", false, err
	}
	name = unix.ByteSliceToString(status.Mntfromname[:])
	if container := wholeDevicePattern.FindString(name); container != "" && unix.ByteSliceToString(status.Fstypename[:]) == "apfs" {
		return container, false, nil
	}
	return name, false, nil
}

// IsRotational reports whether the device of a file is known to lie on a disk that seeks.
func IsRotational(uint64) bool { return false }
