// Package atomicfile replaces small state files so that a crash leaves the old or the new contents.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/internal/base/crashpoint"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

// Write durably replaces the file at path with data, readable only by its owner. The caller
// serializes calls for one path.
func Write(path string, data []byte) error {
	if err := CheckPins(path); err != nil {
		return err
	}
	temporaryPath := path + ".tmp"
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = platform.SyncFile(file)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = Rename(temporaryPath, path)
	}
	if err != nil {
		_ = os.Remove(temporaryPath)
	}
	return err
}

// Rename durably renames a file within one directory.
func Rename(oldPath, newPath string) error {
	if err := CheckPins(newPath); err != nil {
		return err
	}
	crashpoint.Reach()
	defer crashpoint.Reach()
	if err := platform.RetryWhileInUse(func() error { return os.Rename(oldPath, newPath) }); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(newPath))
}

// Remove durably removes the file at path, if it exists.
func Remove(path string) error {
	if err := CheckPins(path); err != nil {
		return err
	}
	defer crashpoint.Reach()
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(platform.SyncDirectory(directory), directory.Close())
}
