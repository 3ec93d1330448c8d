//go:build unix

package platform

import (
	"errors"
	"syscall"
)

func isInUse(error) bool { return false }

// IsDiskFull reports whether a write failed for lack of space or quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsMediumError reports whether a read failed on a bad sector or a checksum of the file system.
func IsMediumError(err error) bool { return errors.Is(err, syscall.EIO) || isMetadataCorrupt(err) }

// IsConnectionRefused reports whether a dial reached a port without a listener.
func IsConnectionRefused(err error) bool { return errors.Is(err, syscall.ECONNREFUSED) }

// SyncDirectory makes the entries of directory durable, unless its file system has no such call.
func SyncDirectory(directory File) error {
	if err := SyncFile(directory); !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return nil
}

// stopListening acts on all descriptors of a socket. macOS refuses the call for a listener.
func stopListening(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) }
