package platform

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"
)

// GetProcessorTime returns the CPU time that this process has used, or 0 if that is unknown.
func GetProcessorTime() time.Duration {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// HasWaitingThreads reports whether the machine has more runnable threads now than this process has cores.
func HasWaitingThreads() bool {
	data, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return false
	}
	var average float64
	var runnableCount int
	_, err = fmt.Sscanf(string(data), "%f %f %f %d/", &average, &average, &average, &runnableCount)
	return err == nil && runnableCount > runtime.NumCPU()
}
