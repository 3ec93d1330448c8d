package peer_test

import (
	"crypto/ed25519"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// proofClient is a client that presents a fixed proof and trusts every device, so that a refusal can only
// come from the peer under test.
type proofClient struct {
	transport.Authenticator
	proof            []byte
	hasReceivedProof *atomic.Bool
}

func (i proofClient) VerifyProof(claim.DeviceID, []byte) error {
	i.hasReceivedProof.Store(true)
	return nil
}

func (i proofClient) GetProof() []byte                              { return i.proof }
func (proofClient) IsMember(claim.DeviceID) bool                    { return true }
func (i proofClient) OpenSession(*transport.Link) transport.Session { return i }
func (proofClient) HandleMessages(transport.Class, [][]byte) error  { return nil }
func (proofClient) Close()                                          {}

// connectWithProof returns the result of opening a link to target, which every claim, blob and call needs.
// The proofClient knows the mesh id, and gets the address from the directory of a device that joins for this purpose.
func connectWithProof(t *testing.T, target *peertest.Node, key ed25519.PrivateKey, proof []byte) error {
	t.Helper()
	directory, client := t.TempDir(), proofClient{proof: proof, hasReceivedProof: &atomic.Bool{}}
	testutil.RequireNoError(t, joinMesh(t, directory, createInvite(t, target, peer.InviteOptions{})))
	dialer, err := transport.New(transport.Options{
		Key: key, MeshID: target.Catalog().MeshID(), ListenAddress: "127.0.0.1:0", Directory: directory,
		Authenticator: client, Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(t, err)
	defer dialer.Close()
	testutil.RequireNoError(t, dialer.Start(client))
	_, err = dialer.Connect(t.Context(), target.DeviceID())
	if err != nil && client.hasReceivedProof.Load() {
		t.Error("expected a refused device to receive no proof, which consists of catalog claims")
	}
	return err
}

// requireNoRelay requests a reservation by the circuit relay protocol, bypassing the handshake.
func requireNoRelay(t *testing.T, target *peertest.Node, key ed25519.PrivateKey) {
	t.Helper()
	host, err := p2phost.New(key)
	testutil.RequireNoError(t, err)
	defer host.Close()
	address := netip.MustParseAddrPort(target.Transport().ListAddresses()[0])
	conn, err := host.DialDirect(t.Context(), target.DeviceID(), []netip.AddrPort{address})
	testutil.RequireNoError(t, err)
	p2phost.GetSocket(conn).Admit()
	// The target leaves the request unanswered until its handshake timeout, so the client gives up first.
	defer time.AfterFunc(500*time.Millisecond, func() { p2phost.Abort(conn) }).Stop()
	if err := host.ReserveRelay(t.Context(), target.DeviceID()); err == nil {
		t.Error("expected the relay reservation to be refused")
	}
}

func TestRefusedInviteGivesNoAccess(t *testing.T) {
	t.Parallel()
	issuer := peertest.NewMesh(t, 1).Nodes[0]
	used, expired := createInvite(t, issuer, peer.InviteOptions{}), createInvite(t, issuer, peer.InviteOptions{Lifetime: time.Nanosecond})
	testutil.RequireNoError(t, joinMesh(t, t.TempDir(), used))
	for expected, invite := range map[string]string{"already used": used, "expired": expired} {
		keyPath := filepath.Join(t.TempDir(), "pending.key")
		testutil.RequireNoError(t, os.WriteFile(keyPath, []byte(strings.Repeat("01", ed25519.SeedSize)), 0o600))
		key := readKeyFile(t, keyPath)
		requireError(t, joinMesh(t, filepath.Dir(keyPath), invite), errcode.Unauthorized, expected)
		requireError(t, connectWithProof(t, issuer, key, issuer.Catalog().GetProof()), errcode.Unauthorized, "not a member")
		requireNoRelay(t, issuer, key)
	}
}

func TestOnlyMembersOpenLinks(t *testing.T) {
	t.Parallel()
	mesh, otherMesh := peertest.NewMesh(t, 3), peertest.NewMesh(t, 2)
	target, member, revoked := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2]
	revokedID := revoked.DeviceID()
	revoked.Stop()
	_, err := target.RevokeDevice(t.Context(), catalog.RevocationOptions{Device: revokedID})
	testutil.RequireNoError(t, err)
	waitForMembers(t, member, "peer0", "peer1")
	revoked.Start()
	admittedByRevoked := mesh.AddNode(revoked, peer.InviteOptions{})

	for _, node := range []*peertest.Node{otherMesh.Nodes[0], otherMesh.Nodes[1], revoked, admittedByRevoked} {
		for _, proof := range [][]byte{node.Catalog().GetProof(), member.Catalog().GetProof(), nil} {
			requireError(t, connectWithProof(t, target, readDeviceKey(t, node), proof), errcode.Unauthorized, "not a member")
		}
		requireNoRelay(t, target, readDeviceKey(t, node))
	}
	memberProof := member.Catalog().GetProof()
	member.Stop()
	testutil.RequireNoError(t, connectWithProof(t, target, readDeviceKey(t, member), memberProof))
}
