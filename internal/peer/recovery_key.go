package peer

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// HasPeer reports whether directory holds a device's key.
func HasPeer(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, deviceKeyFileName))
	return err == nil
}

// MoveRecoveryKey durably copies the recovery key from a peer directory into another directory, and then removes the
// original. It replaces no other key.
func MoveRecoveryKey(peerDirectory, destination string) error {
	sourcePath, destinationPath := filepath.Join(peerDirectory, RecoveryKeyFileName), filepath.Join(destination, RecoveryKeyFileName)
	if !filepath.IsAbs(destination) || HasPeer(destination) {
		return errcode.Invalid.Errorf("local path %.200q is not absolute, or is a peer directory", destination)
	}
	key, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	if existing, err := os.ReadFile(destinationPath); err == nil && !bytes.Equal(existing, key) {
		return errcode.Conflict.Errorf("%.200q exists and is another key", destinationPath)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := atomicfile.Write(destinationPath, key); err != nil {
		return errcode.Invalid.Errorf("the recovery key stays on this device: %w", err)
	}
	return atomicfile.Remove(sourcePath)
}
