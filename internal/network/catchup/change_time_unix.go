//go:build unix

package catchup

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

const copiesKeepChangeTime = false

// readChangeTime returns a file's ctime in nanoseconds.
func readChangeTime(path string) (int64, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return 0, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return status.Ctim.Nano(), nil
}
