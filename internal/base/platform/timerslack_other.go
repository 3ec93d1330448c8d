//go:build !linux

package platform

import "time"

// SetTimerSlack does nothing, because this system coalesces timers by its own rules.
func SetTimerSlack(time.Duration) error { return nil }
