//go:build !linux

package platform

import "time"

// GetProcessorTime returns 0, because only Linux has a use for it.
func GetProcessorTime() time.Duration { return 0 }

// HasWaitingThreads returns false, because this system does not tell.
func HasWaitingThreads() bool { return false }
