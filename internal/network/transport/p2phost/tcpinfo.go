package p2phost

import (
	"syscall"
	"time"
)

// TCPInfo is the kernel's view of a connection.
type TCPInfo struct {
	// RoundTrip is TCP's smoothed estimate, which excludes the wait in the send buffer.
	RoundTrip time.Duration
	// MinRoundTrip is its shortest recent sample on Linux, and RoundTrip on macOS.
	MinRoundTrip time.Duration
	// SegmentCount is the number of segments sent with data, retransmissions included.
	SegmentCount int64
	// LossCount is the number of retransmitted segments, less those that are known to have been needless.
	LossCount int64
	// SendWindow is the lesser of the congestion window and the receiver's window, in bytes.
	SendWindow int64
}

// ReadTCPInfo returns the zero value for a relay circuit, after Close, and on systems other than Linux and macOS.
func (s *Socket) ReadTCPInfo() (info TCPInfo) {
	s.controlDescriptor(func(descriptor int) { info = readTCPInfo(descriptor) })
	return info
}

// controlDescriptor calls use unless the socket is a relay circuit or closed.
func (s *Socket) controlDescriptor(use func(descriptor int)) {
	if conn, isTCP := s.Conn.(syscall.Conn); isTCP {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
		}
	}
}
