//go:build linux || darwin

package localfs

import "golang.org/x/sys/unix"

// hasLock reports whether another process holds a record lock on any byte of the file.
func (f osFile) hasLock() bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(f.Fd(), unix.F_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}
