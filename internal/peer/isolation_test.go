package peer_test

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// restartAtUnknownAddress stands for a NAT: only a device that node dials learns its address.
func restartAtUnknownAddress(node *peertest.Node) {
	node.Stop()
	node.SetListenAddress("127.0.0.1:0")
	node.Start()
}

func connectNodes(t *testing.T, dialer, listener *peertest.Node) {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		_, err := dialer.Transport().Connect(t.Context(), listener.DeviceID())
		return err
	})
}

func waitForIsRevoked(t *testing.T, node *peertest.Node, expected bool) {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		if actual := node.IsRevoked(); actual != expected {
			return fmt.Errorf("IsRevoked of %s: expected %t, actual %t", node.DeviceName(), expected, actual)
		}
		return nil
	})
}

func TestDeviceWhoseNeighborsWereRemovedLearnsOfIt(t *testing.T) {
	t.Parallel()
	mesh, laptop := peertest.NewMesh(t, 1), peertest.NewNode(t, "laptop")
	office := mesh.Nodes[0]
	ids := []claim.DeviceID{office.DeviceID()}
	for range 2 {
		ids = append(ids, mesh.AddNode(office, peer.InviteOptions{MemberName: "bob"}).DeviceID())
	}
	var seed []byte
	for index, successors := 0, ids; len(successors) != 2 || slices.Contains(successors, office.DeviceID()); index++ {
		seed = testutil.GenerateBytes(index, ed25519.SeedSize)
		successors = overlay.SelectSuccessors(claim.GetDeviceID(ed25519.NewKeyFromSeed(seed)), ids)
	}
	laptop.Options.Directory = filepath.Join(laptop.Options.Directory, "laptop")
	testutil.RequireNoError(t, os.MkdirAll(laptop.Options.Directory, 0o700))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(laptop.Options.Directory, "pending.key"), hex.AppendEncode(nil, seed), 0o600))
	testutil.RequireNoError(t, joinMesh(t, laptop.Options.Directory, createInvite(t, office, peer.InviteOptions{MemberName: "carol"})))
	laptop.Start()
	project := mesh.CreateProject("film", append(mesh.Nodes, laptop)...)
	for _, node := range mesh.Nodes {
		connectNodes(t, laptop, node)
	}
	laptop.Stop()
	for _, removed := range mesh.Nodes[1:] {
		removed.Stop()
	}
	_, err := office.RemoveMember(t.Context(), "bob", false)
	testutil.RequireNoError(t, err)
	for _, removed := range mesh.Nodes[1:] {
		removed.Start()
	}

	restartAtUnknownAddress(laptop)
	laptop.PutFile(project, "minutes.txt", []byte("later"))
	waitForMembers(t, laptop, "laptop", "peer0")
	office.WaitForFile(project, "minutes.txt", []byte("later"))
}

func TestLinkedPairFindsTheRecoveredServer(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 4)
	stolen, server, first, second := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2], mesh.Nodes[3]
	mesh.CreateProject("film")
	connectNodes(t, first, second)
	connectNodes(t, second, server)
	options := catalog.RecoveryOptions{Device: stolen.DeviceID(), Since: stolen.Now()}
	revokeDevice(t, stolen, catalog.RevocationOptions{Device: server.DeviceID()})
	waitForMembers(t, first, "peer0", "peer2", "peer3")
	waitForMembers(t, second, "peer0", "peer2", "peer3")
	stolen.Stop()
	restartAtUnknownAddress(first)
	connectNodes(t, second, first)
	restartAtUnknownAddress(second)
	connectNodes(t, second, first)
	_, err := server.RecoverMesh(t.Context(), readKeyFile(t, mesh.RecoveryKeyPath), options, false)
	testutil.RequireNoError(t, err)
	waitForMembers(t, second, "peer1", "peer2", "peer3")
}

func TestRevokedPairKnowsOfItsRevocationUntilARecovery(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 3)
	server, laptop, desktop := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2]
	mesh.CreateProject("film")
	connectNodes(t, laptop, desktop)
	options, ids := catalog.RecoveryOptions{Device: server.DeviceID(), Since: server.Now()}, []claim.DeviceID{laptop.DeviceID(), desktop.DeviceID()}
	laptop.Stop()
	desktop.Stop()
	for _, id := range ids {
		revokeDevice(t, server, catalog.RevocationOptions{Device: id})
	}
	desktop.Start()
	laptop.Start()
	connectNodes(t, laptop, desktop)
	waitForIsRevoked(t, laptop, true)
	server.Stop()
	laptop.Stop()
	laptop.Start()
	connectNodes(t, laptop, desktop)
	_, err := laptop.CreateInvite(peer.InviteOptions{})
	requireError(t, err, errcode.Conflict, "is revoked")

	_, err = desktop.RecoverMesh(t.Context(), readKeyFile(t, mesh.RecoveryKeyPath), options, false)
	testutil.RequireNoError(t, err)
	waitForIsRevoked(t, laptop, false)
}
