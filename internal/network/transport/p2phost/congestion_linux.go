package p2phost

import (
	"math"

	"golang.org/x/sys/unix"
)

// initialReceiveWindow holds 30 ms at 1 Gbit/s.
const initialReceiveWindow = 4 << 20

// The options in this file only make a connection faster. Each may be unknown to the kernel or forbidden to the process,
// so their errors are ignored.

// PrepareForWAN selects BBR, which needs no slow start after an idle time and is little slowed by random losses. It
// also grows the receive buffer, whose automatic tuning would hold the first transfer below the sender's slow start.
func (s *Socket) PrepareForWAN() {
	s.controlDescriptor(func(descriptor int) {
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		// Unlike SO_RCVBUF, this leaves the tuning on. The buffer keeps its size, and takes memory only for unread data.
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, initialReceiveWindow)
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	})
}

// ResetRateEstimate makes BBR forget the rate that it has measured, but not its congestion window. It takes the share that
// the connection last got for the path's rate, and would pace at that long after the other traffic has yielded. Without
// includesRecovery it does nothing during a recovery, whose reduced window would stay.
func (s *Socket) ResetRateEstimate(includesRecovery bool) (isPostponed bool) {
	const recoveryState = 3 // TCP_CA_Recovery, which TCP_CA_Loss follows
	s.controlDescriptor(func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if isPostponed = err == nil && info.Ca_state >= recoveryState && !includesRecovery; isPostponed {
			return
		}
		if algorithm, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION); algorithm == "bbr" {
			_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
			_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
		}
	})
	return isPostponed
}

// SetMaxRate bounds TCP's pacing, retransmissions included, at rate bytes per second. 0 means no bound.
func (s *Socket) SetMaxRate(rate int64) {
	value := int(min(rate, math.MaxInt32))
	if rate == 0 {
		value = -1
	}
	s.controlDescriptor(func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, value)
	})
}

// setShortTimeouts selects short timeouts without a backoff, or the kernel's defaults. The bounds need Linux 6.15.
func (s *Socket) setShortTimeouts(isEnabled bool) {
	options := map[int]int{unix.TCP_THIN_LINEAR_TIMEOUTS: 0, unix.TCP_RTO_MIN_US: 200_000, unix.TCP_DELACK_MAX_US: 200_000, unix.TCP_RTO_MAX_MS: 120_000}
	if isEnabled {
		options = map[int]int{unix.TCP_THIN_LINEAR_TIMEOUTS: 1, unix.TCP_RTO_MIN_US: 20_000, unix.TCP_DELACK_MAX_US: 10_000, unix.TCP_RTO_MAX_MS: 1000}
	}
	s.controlDescriptor(func(descriptor int) {
		for option, value := range options {
			_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, option, value)
		}
	})
}
