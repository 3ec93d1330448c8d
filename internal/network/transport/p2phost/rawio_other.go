//go:build !linux

package p2phost

import (
	"io"
	"net"
)

func newSocketStream(conn net.Conn) io.ReadWriter { return conn }
