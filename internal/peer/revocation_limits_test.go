package peer_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// checkRefused returns an error if target accepts a link from the stopped device in source's directory.
func checkRefused(t *testing.T, target, source *peertest.Node, proof []byte) error {
	t.Helper()
	if connectWithProof(t, target, readDeviceKey(t, source), proof) == nil {
		return errors.New("expected a refusal, actual a link")
	}
	return nil
}

func TestWipedPeerRefusesARevokedDevice(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	server, laptop := mesh.Nodes[0], mesh.Nodes[1]
	id, proof := laptop.DeviceID(), laptop.Catalog().GetProof()
	laptop.Stop()
	revokeDevice(t, server, catalog.RevocationOptions{Device: id})
	server.WipeStore()
	server.Start()
	testutil.RequireNoError(t, checkRefused(t, server, laptop, proof))
}

func TestWipedPeerKeepsAReceivedRevocationWithTheAdmissionsOfItsAuthor(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	server, laptop := mesh.Nodes[0], mesh.Nodes[1]
	issuer := mesh.AddNode(server, peer.InviteOptions{})
	phone := mesh.AddNode(issuer, peer.InviteOptions{})
	mesh.CreateProject("film")
	id, proof := laptop.DeviceID(), laptop.Catalog().GetProof()
	laptop.Stop()
	revokeDevice(t, phone, catalog.RevocationOptions{Device: id})
	testutil.WaitUntil(t, func() error { return checkRefused(t, server, laptop, proof) })
	phone.Stop()
	issuer.Stop()
	for range 2 {
		server.WipeStore()
		server.Start()
		testutil.RequireNoError(t, checkRefused(t, server, laptop, proof))
	}
}

func TestDamagedRevocationFileIsWrittenAgain(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	server, laptop := mesh.Nodes[0], mesh.Nodes[1]
	id, proof := laptop.DeviceID(), laptop.Catalog().GetProof()
	laptop.Stop()
	revokeDevice(t, server, catalog.RevocationOptions{Device: id})
	server.Stop()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(server.Options.Directory, "revocations"), []byte("damaged"), 0o600))
	server.Start()
	server.WipeStore()
	server.Start()
	testutil.RequireNoError(t, checkRefused(t, server, laptop, proof))
}

// The backup is also that of a mesh without the revocation, in which only laptop can end the catching up.
func TestPeerThatIsRestoredToBeforeARevocationRefusesTheDevice(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	server, laptop := mesh.Nodes[0], mesh.Nodes[1]
	id, proof := laptop.DeviceID(), laptop.Catalog().GetProof()
	laptop.Stop()
	restore := server.BackUpDirectory()
	revokeDevice(t, server, catalog.RevocationOptions{Device: id})
	restore()
	testutil.ExpectFailure(t, checkRefused(t, server, laptop, proof))
}

func TestAdministratorThatAnOrdinaryDeviceRevokedCannotReturn(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	stolen, phone := mesh.Nodes[0], mesh.Nodes[1]
	mesh.CreateProject("film")
	id := stolen.DeviceID()
	phone.Stop()
	successor := mesh.AddNode(stolen, peer.InviteOptions{MemberName: "eve"})
	proof := successor.Catalog().GetProof()
	successor.Stop()
	stolen.Stop()
	phone.Start()
	revokeDevice(t, phone, catalog.RevocationOptions{Device: id})
	testutil.ExpectFailure(t, checkRefused(t, phone, successor, proof))
}

// waitForAddress waits for an address record, which spreads apart from the catalog.
func waitForAddress(t *testing.T, node, other *peertest.Node) {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		if !slices.Contains(node.Transport().ListKnownDevices(), other.DeviceID()) {
			return errors.New("expected the address of the other device")
		}
		return nil
	})
}

func TestWipedPeerAwaitsADeviceWhoseRevocationIsVoid(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 3)
	stolen, desktop, server := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2]
	project := mesh.CreateProject("film")
	waitForAddress(t, desktop, server)
	options := catalog.RecoveryOptions{Device: stolen.DeviceID(), Since: time.Now()}
	revokeDevice(t, stolen, catalog.RevocationOptions{Device: desktop.DeviceID()})
	waitForMembers(t, server, "peer0", "peer2")
	stolen.Stop()
	_, err := desktop.RecoverMesh(t.Context(), readKeyFile(t, mesh.RecoveryKeyPath), options, false)
	testutil.RequireNoError(t, err)
	waitForMembers(t, server, "peer1", "peer2")
	desktop.Stop()
	server.WipeStore()
	server.Start()
	testutil.RequireErrorIs(t, errcode.CatchingUp, server.Replication().WaitUntilReady(t.Context(), project))
}
