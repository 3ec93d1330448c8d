//go:build unix

package platform

import (
	"errors"
	"syscall"
)

// SyncFile makes file durable. On macOS, Go's Sync uses F_FULLFSYNC, which some drivers, such as that of exFAT, do not
// have; fsync is then the strongest call there is.
func SyncFile(file File) error {
	err := file.Sync()
	if errors.Is(err, syscall.ENOTTY) {
		return syscall.Fsync(int(file.Fd()))
	}
	return err
}
