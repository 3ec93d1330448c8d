package platform

import (
	"syscall"
	"time"
)

// SetTimerSlack lets the kernel end the timed sleeps of all present and future threads up to slack late.
// It fails in a program that links C code, whose threads Go cannot reach.
func SetTimerSlack(slack time.Duration) error {
	if _, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0); errno != 0 {
		return errno
	}
	return nil
}
