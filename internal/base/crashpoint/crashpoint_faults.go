//go:build faults

package crashpoint

import (
	"os"
	"strconv"
	"sync"
	"sync/atomic"
)

var (
	reachedCount  atomic.Int64
	getCrashPoint = sync.OnceValue(func() int64 {
		number, _ := strconv.ParseInt(os.Getenv("PMESH_CRASH_POINT"), 10, 64)
		return number
	})
)

// Reach kills the process if this is the call that PMESH_CRASH_POINT names.
func Reach() {
	if number := getCrashPoint(); number > 0 && reachedCount.Add(1) == number {
		if process, err := os.FindProcess(os.Getpid()); err == nil && process.Kill() == nil {
			select {}
		}
	}
}
