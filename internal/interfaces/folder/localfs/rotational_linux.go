package localfs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// IsRotational reports whether the Info.Device is known to be a disk that seeks. A virtio disk claims that whatever backs it.
func IsRotational(device uint64) bool {
	path, err := filepath.EvalSymlinks(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
	if err != nil || strings.Contains(path, "/virtio") {
		return false
	}
	if _, err := os.Stat(filepath.Join(path, "partition")); err == nil {
		path = filepath.Dir(path)
	}
	value, _ := os.ReadFile(filepath.Join(path, "queue/rotational")) // An error is no "1".
	return strings.TrimSpace(string(value)) == "1"
}
