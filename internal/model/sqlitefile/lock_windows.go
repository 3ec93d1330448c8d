package sqlitefile

import (
	"errors"

	"golang.org/x/sys/windows"
)

// isLockedExclusively reads a byte of the shared range, which fails only under an exclusive lock.
func isLockedExclusively(file File) bool {
	_, err := file.ReadAt(make([]byte, 1), sharedLockOffset+sharedLockSize-1)
	return errors.Is(err, windows.ERROR_LOCK_VIOLATION)
}

// lockExclusively takes the lock of a writing connection, until file is closed.
func lockExclusively(file File) error {
	err := controlFile(file, func(handle uintptr) error {
		const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
		return windows.LockFileEx(windows.Handle(handle), flags, 0, lockSize, 0, &windows.Overlapped{Offset: lockOffset})
	})
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return ErrInUse
	}
	return err
}

// isLocked reports whether another process holds any lock of SQLite on the file. Windows has no query for
// that, so file holds the lock until it is closed.
func isLocked(file File) bool { return errors.Is(lockExclusively(file), ErrInUse) }
