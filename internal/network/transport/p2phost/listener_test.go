package p2phost

import (
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"

	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// failingListener fails its first Accept calls.
type failingListener struct {
	manet.Listener
	failureCount int
}

func (l *failingListener) Accept() (manet.Conn, error) {
	if l.failureCount--; l.failureCount >= 0 {
		return nil, &net.OpError{Op: "accept", Err: os.NewSyscallError("accept4", syscall.ENOBUFS)}
	}
	return l.Listener.Accept()
}

func TestListeningContinuesAfterAcceptErrors(t *testing.T) {
	server, client := createTestHost(t, 0), createTestHost(t, 1)
	address := multiaddr.StringCast("/ip4/127.0.0.1/tcp/0")
	inner, err := manet.Listen(address)
	testutil.RequireNoError(t, err)
	gated := tcpUpgrader{Upgrader: server.upgrader, pending: &server.security.pending}.GateMaListener(&failingListener{inner, 3})
	upgraded := server.upgrader.UpgradeGatedMaListener(server.swarm.TransportForListening(address), gated)
	defer upgraded.Close()
	_, err = client.DialDirect(t.Context(), ToDeviceID(server.ID()), []netip.AddrPort{toAddrPort(inner.Addr())})
	testutil.RequireNoError(t, err)
	conn, err := upgraded.Accept()
	testutil.RequireNoError(t, err)
	defer conn.Close()
	testutil.RequireIdentical(t, "remote id", client.ID(), conn.RemotePeer())
}

type fakeConn struct {
	net.Conn
	address  netip.Addr
	isClosed bool
}

func (c *fakeConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.address, 1))
}

func (c *fakeConn) Close() error {
	c.isClosed = true
	return nil
}

func TestPendingLimitsCloseOnlyConnectionsOfTheLargestSource(t *testing.T) {
	for _, byteCount := range []int64{0, MaxHandshakeSize} {
		var table pendingTable
		addConn := func(address netip.Addr) *fakeConn {
			conn := &fakeConn{address: address}
			table.addConn(conn, conn)
			table.setByteCount(conn, byteCount)
			return conn
		}
		member, address := addConn(netip.MustParseAddr("192.0.2.1")), netip.MustParseAddr("2001:db8::1")
		var conns []*fakeConn
		for range 2 * maxPendingCount {
			address = address.Next() // One subnet is one source.
			conns = append(conns, addConn(address))
		}
		testutil.RequireIdentical(t, "member is closed", false, member.isClosed)
		testutil.RequireIdentical(t, "oldest is closed", true, conns[0].isClosed)
		testutil.RequireIdentical(t, "newest is closed", false, conns[len(conns)-1].isClosed)
		testutil.RequireIdentical(t, "within the limits", true, len(table.entries) <= maxPendingCount && table.byteCount <= maxPendingBytes)
	}
}
