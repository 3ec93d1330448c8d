package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// readMachineName returns a name that all containers of a machine share.
func readMachineName() (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bootID), err
}

func listDiskNames(path string) ([]string, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return nil, err
	}
	number := fmt.Sprintf("%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev))
	if unix.Major(status.Dev) != 0 {
		return listWholeDevices(filepath.Join("/sys/dev/block", number), number), nil
	}
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return nil, err
	}
	mounts, err := os.ReadFile("/proc/self/mountinfo")
	return findMount(string(mounts), path).listDiskNames(number), err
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
