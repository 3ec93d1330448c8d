package p2phost

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func createTestKey(index int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(testutil.GenerateBytes(index, ed25519.SeedSize))
}

func createTestHost(t *testing.T, keyIndex int) *Host {
	t.Helper()
	host, err := New(createTestKey(keyIndex))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = host.Close() })
	return host
}

func createConnPair(t *testing.T) (client, server net.Conn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
	testutil.RequireNoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	server, err = listener.Accept()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = errors.Join(client.Close(), server.Close()) })
	return client, server
}

func completeHandshake(host *Host, conn net.Conn, isServer bool) error {
	secure := host.security.SecureOutbound
	if isServer {
		secure = host.security.SecureInbound
	}
	secured, err := secure(context.Background(), conn, "")
	if err == nil {
		secured.(*secureConn).socket.Admit()
	}
	return err
}

// One side runs in a synctest bubble, whose time.Now is what crypto/tls and crypto/x509 read. It starts in 2000.
func TestHandshakeSucceedsAtAnyClockOffset(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, offset := range []time.Duration{-25 * year, -2 * time.Hour, 2 * time.Hour, 150 * year} {
		for _, isShiftedServer := range []bool{false, true} {
			t.Run(fmt.Sprint(offset, isShiftedServer), func(t *testing.T) {
				shiftedConn, correctConn := createConnPair(t)
				correct, shiftedTime, correctErr := createTestHost(t, 0), time.Now().Add(offset), make(chan error, 1)
				go func() { correctErr <- completeHandshake(correct, correctConn, !isShiftedServer) }()
				synctest.Test(t, func(t *testing.T) {
					time.Sleep(time.Until(shiftedTime))
					testutil.RequireNoError(t, completeHandshake(createTestHost(t, 1), shiftedConn, isShiftedServer))
				})
				testutil.RequireNoError(t, <-correctErr)
			})
		}
	}
}

// A check that compared the validity period with any clock would refuse a period that ends before it starts.
// So the clock offsets of other tests need not reach TLS.
func TestHandshakeAcceptsCertificateThatIsValidAtNoTime(t *testing.T) {
	key, err := crypto.UnmarshalEd25519PrivateKey(createTestKey(1))
	testutil.RequireNoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: time.Now().AddDate(1, 0, 0), NotAfter: time.Now().AddDate(-1, 0, 0)}
	expired, verifier := createTestHost(t, 1), createTestHost(t, 0)
	expired.security.identity, err = libp2ptls.NewIdentity(key, libp2ptls.WithCertTemplate(template))
	testutil.RequireNoError(t, err)
	for _, isVerifierServer := range []bool{false, true} {
		expiredConn, verifierConn := createConnPair(t)
		expiredErr := make(chan error, 1)
		go func() { expiredErr <- completeHandshake(expired, expiredConn, !isVerifierServer) }()
		testutil.RequireNoError(t, completeHandshake(verifier, verifierConn, isVerifierServer))
		testutil.RequireNoError(t, <-expiredErr)
	}
}

// Protocol 1 used libp2p's TLS transport.
func TestListenerOfProtocol1IsRefused(t *testing.T) {
	key, err := crypto.UnmarshalEd25519PrivateKey(createTestKey(1))
	testutil.RequireNoError(t, err)
	outdated, err := libp2ptls.New(libp2ptls.ID, key, []upgrader.StreamMuxer{{ID: yamux.ID}})
	testutil.RequireNoError(t, err)
	client, server := createConnPair(t)
	go func() { _, _ = outdated.SecureInbound(t.Context(), server, "") }()
	testutil.RequireErrorIs(t, ErrOutdatedPeer, completeHandshake(createTestHost(t, 0), client, false))
}
