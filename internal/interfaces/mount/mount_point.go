//go:build linux || darwin

package mount

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// IsMounted reports whether a file system that answers is mounted at path.
func IsMounted(path string) bool {
	var own, parent syscall.Stat_t
	if isAbandonedNFSMount(path) || syscall.Stat(path, &own) != nil || syscall.Stat(path+"/..", &parent) != nil || own.Dev == parent.Dev {
		return false
	}
	var usage syscall.Statfs_t // The kernel caches the result of a stat, but not this one.
	return !errors.Is(syscall.Statfs(path, &usage), syscall.ENOTCONN)
}

// prepareMountPoint returns the absolute path, without symlinks, of an empty directory.
func prepareMountPoint(path string) (string, error) {
	children, err := os.ReadDir(path)
	// A killed mount stays until it is detached.
	if errors.Is(err, syscall.ENOTCONN) && detachMount(path) == nil {
		children, err = os.ReadDir(path)
	}
	switch {
	case errors.Is(err, os.ErrNotExist):
		err = os.MkdirAll(path, 0o755)
	case errors.Is(err, syscall.ENOTCONN):
		err = fmt.Errorf(`%s is still mounted by a process that has ended; unmount it with "fusermount -u" or "umount"`, path)
	case len(children) > 0:
		err = fmt.Errorf("mount point %s is not empty, or is already mounted", path)
	}
	if err == nil {
		path, err = filepath.Abs(path)
	}
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}
