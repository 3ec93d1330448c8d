package state

import "golang.org/x/sys/unix"

// releaseMapping takes the pages of a read-only, shared mapping out of the resident set. They stay in the page cache.
func releaseMapping(address uintptr, size int64) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(size), unix.MADV_DONTNEED) // They only cost memory.
}
