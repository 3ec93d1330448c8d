package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRefusalTellsTheReason(t *testing.T) {
	tests := map[string]func(dialer, listener *testPeer){
		"refused by the remote device: bad proof": func(dialer, _ *testPeer) { dialer.proof = "forged" },
		"refused by the remote device: revoked":   func(dialer, listener *testPeer) { listener.revoked.Store(dialer.self, true) },
		"handshake: revoked":                      func(dialer, listener *testPeer) { dialer.revoked.Store(listener.self, true) },
	}
	for expected, prepare := range tests {
		dialer, listener := startPeer(t, 0), startPeer(t, 1)
		dialer.learnAddress(t, listener)
		prepare(dialer, listener)
		_, err := dialer.Connect(t.Context(), listener.self)
		testutil.RequireErrorText(t, expected, err)
		testutil.RequireIdentical(t, "class", errcode.Unauthorized, errcode.Classify(err))
		testutil.RequireIdentical(t, "recorded error", err, dialer.GetDialError(listener.self))
		testutil.RequireIdentical(t, "proofs verified by the listener", 1, listener.verifyCount.Load())
		testutil.RequireIdentical(t, "dialer received a proof", expected == "handshake: revoked", dialer.verifyCount.Load() == 1)
		testutil.RequireIdentical(t, "sessions", 0, dialer.openCount.Load()+listener.openCount.Load())
	}
}

func TestDeviceOfAnotherMeshGetsNoProof(t *testing.T) {
	dialer, listener := startPeer(t, 0, func(options *Options) { options.MeshID = blob.Ref{1} }), startPeer(t, 1)
	dialer.learnAddress(t, listener)
	_, err := dialer.Connect(t.Context(), listener.self)
	testutil.RequireErrorText(t, "different meshes", err)
	testutil.RequireIdentical(t, "verified proofs", 0, dialer.verifyCount.Load()+listener.verifyCount.Load())
}

func TestRevocationClosesTheLink(t *testing.T) {
	a, b, c := startPeer(t, 0), startPeer(t, 1), startPeer(t, 2)
	revokedLink, memberLink := b.connectTo(t, a), c.connectTo(t, a)
	a.revoked.Store(b.self, true)
	a.CloseUnauthorizedLinks()
	waitUntilClosed(t, revokedLink)
	requireDelivery(t, memberLink, a)
}

func TestNoMessagePassesBetweenARevocationAndTheClose(t *testing.T) {
	for _, isSenderRevoked := range []bool{false, true} {
		sender, receiver := startPeer(t, 0), startPeer(t, 1)
		link := sender.connectTo(t, receiver)
		requireDelivery(t, link, receiver)
		if isSenderRevoked {
			receiver.revoked.Store(sender.self, true)
		} else {
			sender.revoked.Store(receiver.self, true)
		}
		link.Send(ClassControl, []byte("message"))
		waitUntilClosed(t, link)
		testutil.RequireEqual(t, 0, len(receiver.messages))
	}
}

// dialWithoutHandshake returns a connection that has finished TLS but has shown no proof.
func dialWithoutHandshake(t *testing.T, peer *testPeer) (*p2phost.Host, network.Conn) {
	host, err := p2phost.New(createKey(99))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = host.Close() })
	conn, err := host.DialDirect(t.Context(), peer.self, []netip.AddrPort{peer.host.ListenAddress()})
	testutil.RequireNoError(t, err)
	return host, conn
}

func TestSlowDialerReadsTheRefusal(t *testing.T) {
	t.Parallel()
	_, conn := dialWithoutHandshake(t, startPeer(t, 0))
	stream, err := p2phost.OpenStream(t.Context(), conn, linkProtocol)
	testutil.RequireNoError(t, err)
	dialer := &handshake{stream: stream}
	testutil.RequireNoError(t, dialer.sendPackets(encodeResult(hello{}.encode(), nil)))
	time.Sleep(2 * refusedListenerTimeout)
	testutil.RequireIdentical(t, "connection is closed", false, conn.IsClosed())
	testutil.RequireErrorText(t, "bad proof", dialer.readHello(dialer.readStep))
}

func TestNonMemberGetsNoService(t *testing.T) {
	peer := startPeer(t, 0)
	peer.HandleCalls("test", func(context.Context, claim.DeviceID, []byte) ([]byte, error) { return nil, nil })
	requests := map[string]func(*p2phost.Host, network.Conn) error{
		"relay reservation": func(host *p2phost.Host, _ network.Conn) error { return host.ReserveRelay(t.Context(), peer.self) },
		"call": func(_ *p2phost.Host, conn network.Conn) error {
			_, err := sendRequest(t.Context(), conn, callProtocol, codec.AppendBytes(nil, "test"))
			return err
		},
	}
	for name, send := range requests {
		host, conn := dialWithoutHandshake(t, peer)
		time.AfterFunc(300*time.Millisecond, func() { p2phost.Abort(conn) })
		if send(host, conn) == nil {
			t.Errorf("%s succeeded without a proof", name)
		}
	}
}

func TestNonMemberCannotSendMuch(t *testing.T) {
	peer := startPeer(t, 0)
	_, conn := dialWithoutHandshake(t, peer)
	stream, err := p2phost.OpenStream(t.Context(), conn, editProtocol)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, stream.SetDeadline(time.Now().Add(500*time.Millisecond)))
	_, _ = stream.Write(make([]byte, 64<<20))
	if _, receivedBytes := peer.Stats(); receivedBytes > 2*p2phost.MaxHandshakeSize {
		t.Fatalf("the peer read %d bytes without a proof", receivedBytes)
	}
	p2phost.Abort(conn)
}

func TestMalformedFrameClosesOnlyItsLink(t *testing.T) {
	encodeFrame := func(kind frameKind, payload ...byte) []byte {
		return append(frame{kind: kind, payload: payload}.appendHeader(nil), payload...)
	}
	tests := map[string]struct {
		data     []byte
		expected error
	}{
		"oversized message":     {binary.AppendUvarint(nil, (MaxMessageSize+1)<<frameKindBits), errcode.TooLarge},
		"ack of unsent bytes":   {encodeFrame(frameAck, 100), codec.ErrMalformed},
		"short ping":            {encodeFrame(framePing, 1), codec.ErrMalformed},
		"truncated record":      {encodeFrame(frameAddressRecords, 2, 1, 1), codec.ErrMalformed},
		"unknown exchange step": {encodeFrame(frameAddressExchange, 9), codec.ErrMalformed},
	}
	peer := startPeer(t, 0)
	healthyLink := startPeer(t, 1).connectTo(t, peer)
	for name, test := range tests {
		faulty := startPeer(t, 2)
		link := faulty.connectTo(t, peer)
		remoteLink := peer.waitForLink(t, faulty)
		_, err := link.control.stream.Write(test.data)
		testutil.RequireNoError(t, err)
		waitUntilClosed(t, remoteLink)
		testutil.RequireIdentical(t, name, true, errors.Is(remoteLink.Err(), test.expected))
		requireDelivery(t, healthyLink, peer)
	}
}

func TestBusyPortIsRefused(t *testing.T) {
	options := startPeer(t, 0).options
	options.ListenAddress = startPeer(t, 1).host.ListenAddress().String()
	_, err := New(options)
	testutil.RequireErrorText(t, options.ListenAddress, err)
}
