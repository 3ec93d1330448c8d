package launcher

import (
	"errors"
	"os"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const raisedNiceness = -15

// RaisePriority gives this process a higher CPU priority than the peers, so that an overloaded mesh does
// not delay its own requests and faults. It needs root. Peers that start later do not inherit the priority.
func RaisePriority() error {
	threads, err := procfs.AllThreads(os.Getpid())
	if err != nil {
		return err
	}
	for _, thread := range threads {
		if err := unix.Setpriority(unix.PRIO_PROCESS, thread.PID, raisedNiceness); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

// StartAtNormalPriority calls start on a thread without a raised priority, because a child inherits that of the forking thread.
func StartAtNormalPriority(start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The system call returns 20 minus the niceness.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err != nil || 20-priority != raisedNiceness {
		return start()
	}
	return errors.Join(unix.Setpriority(unix.PRIO_PROCESS, 0, 0), start(), unix.Setpriority(unix.PRIO_PROCESS, 0, raisedNiceness))
}
