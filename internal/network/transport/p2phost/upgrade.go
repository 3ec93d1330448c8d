package p2phost

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
)

const (
	// MaxWriteSize is the most that a stream sends in one system call. With yamux and TLS headers
	// it fits a pooled buffer of 256 KiB.
	MaxWriteSize = 248 << 10
	// MaxSendWindow is the most that a stream can have in flight without waiting for yamux, which
	// renews its receive window when half of it is used.
	MaxSendWindow = 16 << 20

	maxStreamCount  = 4096
	disabledTimeout = 50 * 365 * 24 * time.Hour
)

// security implements sec.SecureTransport: libp2p's TLS handshake on a Socket.
type security struct {
	local    peer.ID
	identity *libp2ptls.Identity
	totals   byteCounters
	pending  pendingTable
}

func (*security) ID() protocol.ID { return libp2ptls.ID }

func (s *security) SecureInbound(ctx context.Context, conn net.Conn, id peer.ID) (sec.SecureConn, error) {
	socket := newSocket(conn, &s.totals, func() { s.pending.removeConn(conn) })
	socket.chargeBytes = func(byteCount int64) { s.pending.setByteCount(conn, byteCount) }
	s.pending.addConn(conn, socket)
	return s.secureSocket(ctx, socket, id, true)
}

func (s *security) SecureOutbound(ctx context.Context, conn net.Conn, id peer.ID) (sec.SecureConn, error) {
	return s.secureSocket(ctx, newSocket(conn, &s.totals, func() {}), id, false)
}

func (s *security) secureSocket(ctx context.Context, socket *Socket, id peer.ID, isServer bool) (sec.SecureConn, error) {
	conn, err := s.runTLSHandshake(ctx, socket, id, isServer)
	if _, isMismatch := errors.AsType[sec.ErrPeerIDMismatch](err); isMismatch {
		err = fmt.Errorf("another device answers at %s", socket.RemoteAddr())
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return conn, nil
}

// multiplexer is yamux without timers, since links have their own liveness check, and with windows
// that never limit a link's own flow control.
type multiplexer struct{ yamux yamux.Transport }

func newMultiplexer() *multiplexer {
	config := *yamux.DefaultTransport
	config.EnableKeepAlive = false
	config.MeasureRTTInterval = disabledTimeout
	config.ConnectionWriteTimeout = disabledTimeout
	config.InitialStreamWindowSize = 2 * MaxSendWindow
	config.MaxStreamWindowSize = 2 * MaxSendWindow
	config.MaxMessageSize = MaxWriteSize + 64
	config.MaxIncomingStreams = maxStreamCount
	return &multiplexer{yamux: config}
}

func (m *multiplexer) NewConn(conn net.Conn, isServer bool, scope network.PeerScope) (network.MuxedConn, error) {
	muxed, err := m.yamux.NewConn(conn, isServer, scope)
	if err != nil {
		return nil, err
	}
	socket := conn.(*secureConn).socket
	muxed.As(&socket.session)
	return &muxedConn{MuxedConn: muxed, socket: socket}, nil
}

type muxedConn struct {
	network.MuxedConn
	socket      *Socket
	hasAccepted bool
}

// AcceptStream accepts only one stream, for the handshake, until the connection is admitted.
func (c *muxedConn) AcceptStream() (network.MuxedStream, error) {
	stream, err := c.MuxedConn.AcceptStream()
	if err == nil && c.hasAccepted {
		err = c.socket.waitUntilAdmitted()
	}
	c.hasAccepted = true
	return stream, err
}

func (c *muxedConn) As(target any) bool {
	if socket, ok := target.(**Socket); ok {
		*socket = c.socket
		return true
	}
	return c.MuxedConn.As(target)
}
