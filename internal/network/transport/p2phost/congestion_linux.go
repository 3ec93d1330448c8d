package p2phost

import (
	"strings"

	"golang.org/x/sys/unix"
)

// SetLossBased replaces BBR, which ignores losses, by Reno, or restores it. Reno is the one loss-based algorithm that
// every process may select. Any other algorithm stays, and so does BBR after an error. Calls must not be concurrent.
func (s *Socket) SetLossBased(isLossBased bool) {
	s.controlDescriptor(func(descriptor int) {
		if s.defaultAlgorithm == "" {
			s.defaultAlgorithm, _ = unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		}
		algorithm := s.defaultAlgorithm
		if isLossBased && strings.HasPrefix(algorithm, "bbr") {
			algorithm = "reno"
		}
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
	})
}
