package transport

import (
	"io"
	"net/netip"
	"testing"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDiscoveredStrangerGetsNoHello(t *testing.T) {
	dialer, member := startPeer(t, 0), startPeer(t, 1)
	host, err := p2phost.New(createKey(99))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = host.Close() })
	testutil.RequireNoError(t, host.Listen("127.0.0.1:0"))
	stranger, received := p2phost.ToDeviceID(host.ID()), make(chan []byte, 1)
	host.SetHandshakeHandler(linkProtocol, func(stream network.Stream) {
		query, _ := readPacket(stream, maxHelloSize)
		// This is the tag that the stranger gets by querying a member.
		_, _ = stream.Write(appendPacket(nil, encodeResult(member.computeMeshTag(member.self, stranger), nil)))
		rest, _ := io.ReadAll(stream)
		received <- append(query, rest...)
	})
	dialer.revoked.Store(stranger, true)
	dialer.discovered.setAddresses(stranger, []netip.AddrPort{host.ListenAddress()})

	_, err = dialer.connectDirect(t.Context(), stranger)
	testutil.RequireEqual(t, encodeResult(nil, nil), <-received)
	testutil.RequireErrorText(t, "does not know this mesh", err)
}

func TestListenerThatKnowsTheMeshGetsItsProofVerified(t *testing.T) {
	dialer, listener := startPeer(t, 0), startPeer(t, 1)
	dialer.revoked.Store(listener.self, true)
	dialer.discovered.setAddresses(listener.self, []netip.AddrPort{listener.host.ListenAddress()})
	if _, err := dialer.connectDirect(t.Context(), listener.self); err == nil {
		t.Fatal("expected the dialer to refuse a revoked device")
	}
	testutil.RequireIdentical(t, "proofs that the dialer verified", 1, dialer.verifyCount.Load())
}
