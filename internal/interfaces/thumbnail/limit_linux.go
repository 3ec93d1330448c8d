package thumbnail

import "golang.org/x/sys/unix"

const (
	// maxAddressSpace leaves room for the libraries and a few frames of 8K.
	maxAddressSpace = 2 << 30
	lowestPriority  = 19
)

// limitProcess bounds the memory of a new process, and makes it yield to the peer. Both calls fail only if it has ended.
func limitProcess(processID int) {
	_ = unix.Prlimit(processID, unix.RLIMIT_AS, &unix.Rlimit{Cur: maxAddressSpace, Max: maxAddressSpace}, nil)
	_ = unix.Setpriority(unix.PRIO_PROCESS, processID, lowestPriority)
}
