package catchup

import (
	"os"
	"syscall"
)

// copiesKeepChangeTime is true, because backup programs such as Robocopy set the creation time.
const copiesKeepChangeTime = true

// readChangeTime returns a file's creation time in nanoseconds, which an ordinary copy does not preserve.
func readChangeTime(path string) (int64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds(), nil
}
