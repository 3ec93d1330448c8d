package p2phost

import (
	"errors"
	"net"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	manet "github.com/multiformats/go-multiaddr/net"
)

const acceptRetryDelay = 50 * time.Millisecond

// tcpUpgrader gives libp2p's TCP transport a listener in place of the resource manager's gate.
type tcpUpgrader struct {
	libp2ptransport.Upgrader
	pending *pendingTable
}

func (u tcpUpgrader) GateMaListener(inner manet.Listener) libp2ptransport.GatedMaListener {
	return listener{Listener: inner, pending: u.pending}
}

// listener registers each connection as pending before any byte is read.
type listener struct {
	manet.Listener
	pending *pendingTable
}

// Accept fails only after Close. libp2p ends listening at any other error too, such as ENOBUFS.
func (l listener) Accept() (manet.Conn, network.ConnManagementScope, error) {
	for {
		conn, err := l.Listener.Accept()
		if err == nil {
			l.pending.addConn(conn, conn)
			return conn, &pendingScope{conn: conn, pending: l.pending}, nil
		}
		if errors.Is(err, net.ErrClosed) {
			return nil, nil, err
		}
		time.Sleep(acceptRetryDelay)
	}
}

// pendingScope releases the entry of a connection that fails before it has a Socket.
type pendingScope struct {
	network.NullScope
	conn    net.Conn
	pending *pendingTable
}

func (s *pendingScope) Done() { s.pending.removeConn(s.conn) }
