package p2phost

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// deferSourcePort makes connect choose the source port instead of bind, so that connections to different
// destinations can share one port. If the option is unsupported, bind chooses it.
func deferSourcePort(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}
