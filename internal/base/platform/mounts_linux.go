package platform

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// FindMountSource returns the source of the mount whose files have device as their st_dev.
func FindMountSource(device uint64) (string, error) {
	number := fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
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
	return "", fmt.Errorf("no mount has the device %s", number)
}
