package platform

import (
	"runtime"

	"golang.org/x/sys/windows"
)

// The flags of SetThreadExecutionState.
const (
	executionStateContinuous     = 0x80000000
	executionStateSystemRequired = 0x1
)

// PreventSleep keeps the computer from sleeping while idle, until release is called or this process ends.
func PreventSleep(string) (release func()) {
	isReleased := make(chan struct{})
	go func() {
		runtime.LockOSThread() // The state belongs to the thread, which ends with this goroutine.
		setState := windows.NewLazySystemDLL("kernel32.dll").NewProc("SetThreadExecutionState")
		_, _, _ = setState.Call(executionStateContinuous | executionStateSystemRequired)
		<-isReleased
	}()
	return func() { close(isReleased) }
}
