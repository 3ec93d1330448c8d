package peer_test

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func waitForNoLinks(t *testing.T, node *peertest.Node) {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		if actual := len(node.Transport().ListLinks()); actual > 0 {
			return fmt.Errorf("expected no link on %s, actual %d", node.DeviceName(), actual)
		}
		return nil
	})
}

func TestRevokedDeviceLosesLinksAndItsFilesStay(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	administrator := mesh.Nodes[0]
	lost := mesh.AddNode(administrator, peer.InviteOptions{MemberName: "bob"})
	retained := mesh.AddNode(lost, peer.InviteOptions{})
	project := mesh.CreateProject("film")
	lost.PutFile(project, "before.txt", []byte("before"))
	administrator.WaitForFile(project, "before.txt", []byte("before"))
	_, err := lost.RevokeDevice(t.Context(), catalog.RevocationOptions{Device: administrator.DeviceID()})
	requireError(t, err, errcode.Invalid, "not an administrator")

	change, err := administrator.RevokeDevice(t.Context(), catalog.RevocationOptions{Device: lost.DeviceID()})
	testutil.RequireNoError(t, err)
	if expected, actual := "[peer1] [peer2]", fmt.Sprint(listNames(change.Revoked), listNames(change.Retained)); actual != expected {
		t.Fatalf("revoked and retained devices: expected %s, actual %s", expected, actual)
	}
	waitForMembers(t, retained, "peer0", "peer2")
	waitForNoLinks(t, lost)
	entry := administrator.PutFile(project, "after.txt", []byte("after"))
	retained.WaitForFile(project, "after.txt", []byte("after"))
	retained.WaitForFile(project, "before.txt", []byte("before"))
	for _, ref := range []blob.Ref{entry.Claim, blob.ComputeRef([]byte("after"))} {
		_, err = lost.Store().Read(ref)
		requireError(t, err, errcode.NotFound, "")
	}
}

// revokeEverywhere has thief revoke every target, and delivers all the claims to each target, which is
// the worst case: over links, the first revocations would stop the others from spreading.
func revokeEverywhere(t *testing.T, thief *peertest.Node, targets []*peertest.Node) {
	t.Helper()
	var bodies []claim.Body
	for _, target := range targets {
		body, err := thief.Catalog().BuildRevocation(catalog.RevocationOptions{Device: target.DeviceID()}, thief.Now())
		testutil.RequireNoError(t, err)
		bodies = append(bodies, body)
	}
	revocations, err := thief.Replica().CommitLocal(t.Context(), bodies...)
	testutil.RequireNoError(t, err)
	for _, target := range targets {
		testutil.RequireNoError(t, target.Replica().ImportClaims(t.Context(), revocations))
	}
}

func TestRecoveryRestoresMeshAfterAdministratorIsStolen(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	stolen := mesh.Nodes[0]
	for _, memberName := range []string{"bob", "cy", "di"} {
		mesh.AddNode(stolen, peer.InviteOptions{MemberName: memberName})
	}
	targets, project := slices.Clone(mesh.Nodes[1:]), mesh.CreateProject("film")
	options := catalog.RecoveryOptions{Device: stolen.DeviceID(), Since: time.Now()}
	accomplice := mesh.AddNode(stolen, peer.InviteOptions{MemberName: "eve", IsAdministrator: true})
	mesh.AddNode(accomplice, peer.InviteOptions{})
	for _, target := range targets {
		waitForMembers(t, target, "peer0", "peer1", "peer2", "peer3", "peer4", "peer5")
	}
	revokeEverywhere(t, stolen, targets)
	for _, target := range targets {
		waitForMembers(t, target, "peer0", "peer4", "peer5")
		waitForNoLinks(t, target)
	}
	operator, offline := targets[0], targets[2]
	offline.PutFile(project, "meanwhile.txt", []byte("saved while revoked"))
	offline.Stop()

	_, err := operator.RecoverMesh(t.Context(), readDeviceKey(t, stolen), options, false)
	requireError(t, err, errcode.Invalid, "not the recovery key")
	for _, isDryRun := range []bool{true, false} {
		change, err := operator.RecoverMesh(t.Context(), readKeyFile(t, mesh.RecoveryKeyPath), options, isDryRun)
		testutil.RequireNoError(t, err)
		if expected, actual := "[peer0 peer4 peer5] [peer1 peer2 peer3]", fmt.Sprint(listNames(change.Revoked), listNames(change.Reinstated)); actual != expected {
			t.Fatalf("revoked and reinstated devices: expected %s, actual %s", expected, actual)
		}
	}
	offline.SetListenAddress("127.0.0.1:0") // Nobody knows the new address, so it has to dial.
	offline.Start()
	waitForMembers(t, offline, "peer1", "peer2", "peer3")
	replacement := mesh.AddNode(operator, peer.InviteOptions{MemberName: "ann", IsAdministrator: true})
	subscribeProject(t, replacement, "film", catalog.ModeKeep)
	for _, member := range append(targets, replacement) {
		waitForMembers(t, member, "peer1", "peer2", "peer3", "peer6")
		member.WaitForFile(project, "meanwhile.txt", []byte("saved while revoked"))
	}
	for _, thief := range []*peertest.Node{stolen, accomplice} {
		requireError(t, connectWithProof(t, operator, readDeviceKey(t, thief), thief.Catalog().GetProof()), errcode.Unauthorized, "revoked")
	}
}

func readDeviceKey(t *testing.T, node *peertest.Node) ed25519.PrivateKey {
	t.Helper()
	return readKeyFile(t, filepath.Join(node.Options.Directory, "device.key"))
}
