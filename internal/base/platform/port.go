package platform

import (
	"errors"
	"net"
)

// ProbePort checks that a listener can bind address, and returns the bound port, which is free again.
func ProbePort(address *net.TCPAddr) (uint16, error) {
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return 0, err
	}
	// A child process that is between fork and exec shares the socket, so Close alone leaves it listening.
	socket, err := listener.SyscallConn()
	if err == nil {
		err = socket.Control(stopListening)
	}
	return listener.Addr().(*net.TCPAddr).AddrPort().Port(), errors.Join(err, listener.Close())
}
