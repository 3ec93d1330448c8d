package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// readMachineName returns a name that all containers of a machine share.
func readMachineName() (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bootID), err
}

// findDevice returns the device number of path. If that is anonymous, it also returns the mount.
func findDevice(path string) (number string, anonymous *mount, err error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", nil, err
	}
	if number = fmt.Sprintf("%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev)); unix.Major(status.Dev) != 0 {
		return number, nil, nil
	}
	if path, err = filepath.Abs(path); err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return "", nil, err
	}
	mounts, err := os.ReadFile("/proc/self/mountinfo")
	return number, new(findMount(string(mounts), path)), err
}

func listDiskNames(path string) ([]string, error) {
	switch number, anonymous, err := findDevice(path); {
	case err != nil:
		return nil, err
	case anonymous != nil:
		return anonymous.listDiskNames(number), nil
	default:
		return listWholeDevices(filepath.Join("/sys/dev/block", number), number), nil
	}
}

// describeFileSystem gives the subvolumes of a btrfs one name, and so the datasets of a ZFS pool.
func describeFileSystem(path string) (name string, isRotational bool, err error) {
	name, anonymous, err := findDevice(path)
	if anonymous != nil && strings.HasPrefix(anonymous.source, "/dev/") {
		name = anonymous.source
	} else if anonymous != nil {
		name = anonymous.listDiskNames(name)[0]
	}
	disks, listErr := listDiskNames(path)
	return name, slices.ContainsFunc(disks, isRotationalDisk), errors.Join(err, listErr)
}

// IsRotational reports whether the device of a file is known to lie on a disk that seeks.
func IsRotational(device uint64) bool {
	number := fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
	return slices.ContainsFunc(listWholeDevices(filepath.Join("/sys/dev/block", number), number), isRotationalDisk)
}

// isRotationalDisk disregards virtio, which sets the flag whatever backs the disk.
func isRotationalDisk(number string) bool {
	path, err := filepath.EvalSymlinks(filepath.Join("/sys/dev/block", number))
	flag, _ := os.ReadFile(filepath.Join(path, "queue/rotational")) // An error is no "1".
	return err == nil && !strings.Contains(path, "/virtio") && strings.TrimSpace(string(flag)) == "1"
}

// listWholeDevices returns the numbers of the devices below the partition, mapping or array whose directory in sysfs is
// path. If sysfs does not show that device, it returns name.
func listWholeDevices(path, name string) (numbers []string) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return []string{name}
	}
	if _, err := os.Stat(filepath.Join(path, "partition")); err == nil {
		path = filepath.Dir(path)
	}
	members, _ := os.ReadDir(filepath.Join(path, "slaves")) // A plain device may lack the directory.
	for _, member := range members {
		numbers = append(numbers, listWholeDevices(filepath.Join(path, "slaves", member.Name()), member.Name())...)
	}
	if len(numbers) > 0 {
		return numbers
	}
	number, err := os.ReadFile(filepath.Join(path, "dev"))
	if err != nil {
		return []string{name}
	}
	return []string{strings.TrimSpace(string(number))}
}

// mount is a line of mountinfo.
type mount struct{ path, fileSystem, source string }

// findMount returns the last of the innermost mounts that contain path.
func findMount(mountInfo, path string) (found mount) {
	for line := range strings.Lines(mountInfo) {
		before, after, _ := strings.Cut(line, " - ")
		mountFields, fileSystemFields := strings.Fields(before), strings.Fields(after)
		if len(mountFields) < 5 || len(fileSystemFields) < 2 {
			continue
		}
		candidate := mount{unescapeMountField(mountFields[4]), fileSystemFields[0], unescapeMountField(fileSystemFields[1])}
		containsPath := strings.HasPrefix(path+"/", strings.TrimSuffix(candidate.path, "/")+"/")
		if containsPath && len(candidate.path) >= len(found.path) {
			found = candidate
		}
	}
	return found
}

// unescapeMountField decodes the octal escapes of mountinfo.
func unescapeMountField(field string) string {
	for _, character := range " \t\n#\\" {
		field = strings.ReplaceAll(field, `\`+fmt.Sprintf("%03o", character), string(character))
	}
	return field
}

// listDiskNames handles a file system whose files have an anonymous device, number. That differs between the subvolumes,
// datasets or containers on one disk.
func (m mount) listDiskNames(number string) []string {
	switch {
	case strings.HasPrefix(m.source, "/dev/"):
		source, err := filepath.EvalSymlinks(m.source)
		if err != nil {
			source = m.source // A container has no node for the device.
		}
		return listWholeDevices(filepath.Join("/sys/class/block", filepath.Base(source)), source)
	case m.fileSystem == "zfs":
		pool, _, _ := strings.Cut(m.source, "/")
		return []string{"zfs " + strconv.Quote(pool)}
	case m.fileSystem == "overlay": // A container cannot see the disk of its upper layer.
		return []string{m.fileSystem}
	}
	return []string{number}
}
