package p2phost

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// applicationProtocol is the ALPN value of protocol 7, which implies yamux.
const applicationProtocol = "pmesh/7"

// outdatedApplicationProtocols are those of protocols 6 to 1.
var outdatedApplicationProtocols = []string{"pmesh/6", "pmesh/5", "pmesh/4", "pmesh/3", "pmesh/2", yamux.ID}

// anyPeer is the expected id of a dial that accepts every device. libp2p refuses to dial an empty id.
const anyPeer peer.ID = "any"

// ErrOutdatedPeer means that the remote device runs a release with an earlier protocol.
var ErrOutdatedPeer = errcode.Unauthorized.Errorf("the device uses an earlier pmesh protocol and this one protocol 7: upgrade pmesh on that device")

// newIdentity returns a certificate that is valid at every time. A peer of protocol 1 checks that, and must
// accept it to learn why it is refused.
func newIdentity(key crypto.PrivKey) (*libp2ptls.Identity, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{SerialNumber: "1"}}
	removeValidityLimits(template)
	return libp2ptls.NewIdentity(key, libp2ptls.WithCertTemplate(template))
}

func removeValidityLimits(certificate *x509.Certificate) {
	certificate.NotBefore = time.Date(1, time.January, 2, 0, 0, 0, 0, time.UTC)
	certificate.NotAfter = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
}

// verifyCertificates returns the key that signed the remote certificate. It ignores the certificate's validity
// period, because the device key authenticates a peer and either clock may be wrong by any amount.
func verifyCertificates(chain []*x509.Certificate, expected peer.ID) (key crypto.PubKey, actual peer.ID, err error) {
	defer func() { // Like libp2p's own callback, this keeps a stranger's certificate from ending the process.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic while verifying the remote certificate: %v", cause)
		}
	}()
	unlimited := make([]*x509.Certificate, len(chain))
	for index, certificate := range chain {
		// crypto/tls shares a parsed certificate among connections, and libp2p edits this slice.
		unlimited[index] = new(*certificate)
		unlimited[index].UnhandledCriticalExtensions = slices.Clone(certificate.UnhandledCriticalExtensions)
		removeValidityLimits(unlimited[index])
	}
	if key, err = libp2ptls.PubKeyFromCertChain(unlimited); err != nil {
		return nil, "", err
	}
	if key.Type() != crypto.Ed25519 {
		return nil, "", fmt.Errorf("the remote key has type %s, not Ed25519", key.Type())
	}
	actual, err = peer.IDFromPublicKey(key)
	if err == nil && expected != "" && expected != anyPeer && actual != expected {
		err = sec.ErrPeerIDMismatch{Expected: expected, Actual: actual}
	}
	return key, actual, err
}

// runTLSHandshake authenticates the remote key. A server accepts a client of an earlier protocol, so that it can send it the
// reason for its refusal.
func (s *security) runTLSHandshake(ctx context.Context, socket *Socket, expected peer.ID, isServer bool) (*secureConn, error) {
	secured := &secureConn{socket: socket, local: s.local}
	config, _ := s.identity.ConfigForPeer("")
	config.VerifyPeerCertificate = nil
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		secured.remoteKey, secured.remote, err = verifyCertificates(state.PeerCertificates, expected)
		return err
	}
	config.NextProtos = append([]string{applicationProtocol}, outdatedApplicationProtocols...)
	conn := tls.Client(socket, config)
	if isServer {
		conn = tls.Server(socket, config)
	}
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	if !isServer && conn.ConnectionState().NegotiatedProtocol != applicationProtocol {
		return nil, ErrOutdatedPeer
	}
	secured.Conn = conn
	return secured, nil
}

// secureConn implements sec.SecureConn.
type secureConn struct {
	net.Conn
	socket        *Socket
	local, remote peer.ID
	remoteKey     crypto.PubKey
}

var _ sec.SecureConn = (*secureConn)(nil)

func (c *secureConn) LocalPeer() peer.ID             { return c.local }
func (c *secureConn) RemotePeer() peer.ID            { return c.remote }
func (c *secureConn) RemotePublicKey() crypto.PubKey { return c.remoteKey }

func (*secureConn) ConnState() network.ConnectionState {
	return network.ConnectionState{StreamMultiplexer: yamux.ID, UsedEarlyMuxerNegotiation: true}
}

func (c *secureConn) Read(buffer []byte) (int, error) {
	c.socket.expectedSize = len(buffer)
	return c.Conn.Read(buffer)
}

// Write makes one system call, where crypto/tls makes one for each record. Only yamux's send loop
// calls it.
func (c *secureConn) Write(data []byte) (int, error) {
	c.socket.startBatch(len(data))
	count, err := c.Conn.Write(data)
	return count, errors.Join(err, c.socket.flushBatch())
}
