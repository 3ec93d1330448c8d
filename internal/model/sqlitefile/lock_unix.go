//go:build unix

package sqlitefile

import (
	"errors"

	"golang.org/x/sys/unix"
)

// isLockedExclusively only queries the locks. It is false where the file system has none.
func isLockedExclusively(file File) bool {
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: sharedLockOffset, Len: sharedLockSize}
	err := controlFile(file, func(descriptor uintptr) error { return unix.FcntlFlock(descriptor, unix.F_GETLK, &lock) })
	return err == nil && lock.Type == unix.F_WRLCK
}

// lockExclusively takes the lock of a writing connection, until this process closes any descriptor of the file.
func lockExclusively(file File) error {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: lockOffset, Len: lockSize}
	err := controlFile(file, func(descriptor uintptr) error { return unix.FcntlFlock(descriptor, unix.F_SETLK, &lock) })
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) {
		return ErrInUse
	}
	return err
}

// isLocked reports whether another process holds any lock of SQLite on the file.
func isLocked(file File) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: lockOffset, Len: lockSize}
	err := controlFile(file, func(descriptor uintptr) error { return unix.FcntlFlock(descriptor, unix.F_GETLK, &lock) })
	return err == nil && lock.Type != unix.F_UNLCK
}
