package sqlitefile

import "syscall"

// SQLite locks bytes of this range of the database file: https://www.sqlite.org/lockingv3.html.
// Every reader and every connection in WAL mode locks within the shared part.
const (
	lockOffset       = 1 << 30
	lockSize         = 512
	sharedLockOffset = lockOffset + 2
	sharedLockSize   = lockSize - 2
)

// controlFile calls use with the descriptor of file. It does nothing for a file that has none.
func controlFile(file File, use func(descriptor uintptr) error) (err error) {
	connection, hasDescriptor := file.(syscall.Conn)
	if !hasDescriptor {
		return nil
	}
	raw, controlErr := connection.SyscallConn()
	if controlErr == nil {
		controlErr = raw.Control(func(descriptor uintptr) { err = use(descriptor) })
	}
	if controlErr != nil {
		return controlErr
	}
	return err
}
