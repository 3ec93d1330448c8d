package bench

import (
	"os"

	"golang.org/x/sys/unix"
)

// flushFileSystem writes out the dirty pages of the trial's file system, so that a job does not pay for its setup.
func (t *Trial) flushFileSystem() error {
	directory, err := os.Open(t.Directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	return unix.Syncfs(int(directory.Fd()))
}

func setExtendedAttribute(path string) error {
	return unix.Setxattr(path, "user.label", []byte("red"), 0)
}
