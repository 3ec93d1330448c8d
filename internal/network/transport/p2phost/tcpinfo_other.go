//go:build !linux

package p2phost

import "time"

// ReadKernelRoundTrip returns 0, since only Linux is asked for TCP's round trip.
func (s *Socket) ReadKernelRoundTrip() time.Duration { return 0 }
