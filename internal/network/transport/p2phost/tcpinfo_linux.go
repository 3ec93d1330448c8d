package p2phost

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadKernelRoundTrip returns TCP's smoothed round trip, which excludes the wait in the send buffer. It returns 0
// for a relay circuit and after Close.
func (s *Socket) ReadKernelRoundTrip() (roundTrip time.Duration) {
	if stream, isTCP := s.stream.(rawStream); isTCP {
		_ = stream.raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				roundTrip = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	return roundTrip
}
