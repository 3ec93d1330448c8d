package peer_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func revokeDevice(t *testing.T, author *peertest.Node, options catalog.RevocationOptions) {
	t.Helper()
	_, err := author.RevokeDevice(t.Context(), options)
	testutil.RequireNoError(t, err)
}

func rejoinMesh(t *testing.T, node *peertest.Node, invite string, isConfirmed bool) (peer.JoinResult, error) {
	return peer.Join(t.Context(), peer.JoinOptions{
		Directory: node.Options.Directory, Invite: invite, DeviceName: "returned", Config: peertest.NewConfig(), IsConfirmed: isConfirmed,
	})
}

func TestJoinReadmitsVoidedDeviceWithItsUnsentEdits(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	administrator := mesh.Nodes[0]
	issuer := mesh.AddNode(administrator, peer.InviteOptions{MemberName: "bob"})
	project, issuerID := mesh.CreateProject("film"), issuer.DeviceID()
	administrator.Stop()
	voided := mesh.AddNode(issuer, peer.InviteOptions{})
	subscribeProject(t, voided, "film", catalog.ModeKeep)
	issuer.PutFile(project, "issuer.txt", []byte("issuer"))
	voided.WaitForFile(project, "issuer.txt", []byte("issuer"))
	issuer.Stop()
	var expected []string
	for index := range 3 {
		expected = append(expected, fmt.Sprintf("film/%d.txt", index))
		voided.PutFile(project, fmt.Sprintf("%d.txt", index), []byte("unsent"))
	}
	voided.Stop()
	administrator.Start()
	revokeDevice(t, administrator, catalog.RevocationOptions{Device: issuerID})

	invite := createInvite(t, administrator, peer.InviteOptions{MemberName: "bob"})
	preview, err := rejoinMesh(t, voided, invite, false)
	requireError(t, err, peer.ErrUnsentChanges, "")
	testutil.RequireEqual(t, append(expected, "film/issuer.txt"), preview.UnsentPaths)
	_, err = rejoinMesh(t, voided, invite, true)
	testutil.RequireNoError(t, err)
	voided.Start()
	administrator.WaitForFile(project, "2.txt", []byte("unsent"))
	administrator.PutFile(project, "later.txt", []byte("later"))
	voided.WaitForFile(project, "later.txt", []byte("later"))
	waitForMembers(t, administrator, "peer0", "returned")
}

func TestJoinReadmitsOnlyRevokedDevicesOfTheMesh(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	administrator, node, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
	node.PutFile(project, "sent.txt", []byte("sent"))
	administrator.WaitForFile(project, "sent.txt", []byte("sent"))
	id := node.DeviceID()
	node.Stop()
	invite := createInvite(t, administrator, peer.InviteOptions{})
	requireError(t, joinMesh(t, node.Options.Directory, invite), errcode.Conflict, "already holds a peer")
	revokeDevice(t, administrator, catalog.RevocationOptions{Device: id})
	foreignInvite := createInvite(t, peertest.NewMesh(t, 1).Nodes[0], peer.InviteOptions{})
	requireError(t, joinMesh(t, node.Options.Directory, foreignInvite), errcode.Conflict, "already holds a peer")

	testutil.RequireNoError(t, joinMesh(t, node.Options.Directory, invite))
	node.Start()
	testutil.RequireEqual(t, false, node.DeviceID() == id)
	waitForMode(t, administrator, node, "film", catalog.ModeKeep)
	node.WaitForFile(project, "sent.txt", []byte("sent"))
}

func TestDeviceRevokedWhileOfflineLearnsItAndCannotRenew(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	node, id := mesh.Nodes[1], mesh.Nodes[1].DeviceID()
	node.Stop()
	revokeDevice(t, mesh.Nodes[0], catalog.RevocationOptions{Device: id})
	node.Start()
	waitForIsRevoked(t, node, true)
	node.Stop()
	_, err := peer.RenewIdentity(node.Options.Directory, "renewed")
	requireError(t, err, errcode.Conflict, "is revoked")
}

func TestDeviceThatHasItsRevocationCannotRenew(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	revokeEverywhere(t, mesh.Nodes[0], mesh.Nodes[1:])
	mesh.Nodes[1].Stop()
	_, err := peer.RenewIdentity(mesh.Nodes[1].Options.Directory, "renewed")
	requireError(t, err, errcode.Conflict, "is revoked")
}

// logToFile restarts node with a log, and returns a function that reads it.
func logToFile(t *testing.T, node *peertest.Node) (readLog func() string) {
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	node.Stop()
	node.Options.Logger = slog.New(slog.NewTextHandler(file, nil))
	node.Start()
	return func() string {
		data, err := os.ReadFile(file.Name())
		testutil.RequireNoError(t, err)
		return string(data)
	}
}

func TestRevocationsAndRecoveriesAreLogged(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	stolen, observer := mesh.Nodes[0], mesh.Nodes[1]
	mesh.CreateProject("film") // The observer has then caught up with the catalog.
	readLog := logToFile(t, observer)
	options := catalog.RecoveryOptions{Device: stolen.DeviceID(), Since: stolen.Now()}
	revokeEverywhere(t, stolen, mesh.Nodes[1:])
	_, err := observer.RecoverMesh(t.Context(), readKeyFile(t, mesh.RecoveryKeyPath), options, false)
	testutil.RequireNoError(t, err)
	testutil.RequireContains(t, readLog(), `msg="stored a revocation"`, `author="peer0 (`, `msg="device is revoked" name=peer1`,
		`msg="stored a recovery statement"`, `msg="device is revoked" name=peer0`, `msg="device is reinstated" name=peer1`)
}

func TestUpgradeListsDevicesThatReturn(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	laptop, phone := mesh.Nodes[0], mesh.Nodes[1]
	for _, name := range []string{"returned", "retired"} {
		invite := createInvite(t, laptop, peer.InviteOptions{MemberName: "bob"})
		testutil.RequireNoError(t, joinMesh(t, filepath.Join(t.TempDir(), name), invite))
	}
	waitForMembers(t, phone, "peer0", "peer1", "retired", "returned")
	retired, err := laptop.Catalog().FindDevice("retired")
	testutil.RequireNoError(t, err)
	revokeDevice(t, laptop, catalog.RevocationOptions{Device: retired.ID})
	waitForMembers(t, phone, "peer0", "peer1", "returned")
	revokeDevice(t, phone, catalog.RevocationOptions{Device: laptop.DeviceID(), IsRecursive: true})

	testutil.RequireNoError(t, os.Remove(filepath.Join(phone.Options.Directory, "format")))
	log := logToFile(t, phone)()
	testutil.RequireContains(t, log, "member again after the upgrade", "name=returned")
	testutil.RequireEqual(t, 1, strings.Count(log, "member again after the upgrade"))
}

func TestRejoinListsCatalogChangesAndThoseOfOtherRevokedKeys(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	server, laptop := mesh.Nodes[0], mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{IsAdministrator: true})
	project, laptopID := mesh.CreateProject("film"), laptop.DeviceID()
	testutil.RequireNoError(t, joinMesh(t, filepath.Join(t.TempDir(), "carol"), createInvite(t, server, peer.InviteOptions{})))
	waitForMembers(t, laptop, "carol", "peer0", "peer1")
	server.Stop()
	revokeDevice(t, laptop, catalog.RevocationOptions{Device: getDeviceID(t, laptop, "carol")})
	laptop.Stop()
	server.Start()
	revokeDevice(t, server, catalog.RevocationOptions{Device: laptopID})
	invite, expected := createInvite(t, server, peer.InviteOptions{}), peer.UnsentChanges{UnsentCatalogChanges: []string{"peer1 revokes carol"}}
	requirePreview := func() {
		t.Helper()
		preview, err := rejoinMesh(t, laptop, invite, false)
		requireError(t, err, peer.ErrUnsentChanges, "")
		testutil.RequireEqual(t, expected, preview.UnsentChanges)
	}
	requirePreview()

	server.Stop()
	laptop.Start()
	laptop.PutFile(project, "script.txt", []byte("unsent"))
	laptop.Stop()
	_, err := peer.RenewIdentity(laptop.Options.Directory, "renewed")
	testutil.RequireNoError(t, err)
	server.Start()
	expected.UnsentPaths = []string{"film/script.txt"}
	requirePreview()
}

func TestJoinReplacesAPendingKeyThatIsRevoked(t *testing.T) {
	t.Parallel()
	issuer, node := peertest.NewMesh(t, 1).Nodes[0], peertest.NewNode(t, "laptop")
	blockingPath := filepath.Join(node.Options.Directory, "credentials.tmp")
	testutil.RequireNoError(t, os.MkdirAll(blockingPath, 0o700))
	testutil.RequireErrorText(t, "credentials.tmp", joinMesh(t, node.Options.Directory, createInvite(t, issuer, peer.InviteOptions{})))
	testutil.RequireNoError(t, os.Remove(blockingPath))
	revokeDevice(t, issuer, catalog.RevocationOptions{Device: getDeviceID(t, issuer, "laptop")})
	testutil.RequireNoError(t, joinMesh(t, node.Options.Directory, createInvite(t, issuer, peer.InviteOptions{})))
	node.Start()
	testutil.RequireIdentical(t, "IsMember", true, issuer.Catalog().IsMember(node.DeviceID()))
}

func TestJoinKeepsAMemberThatTheIssuerHasNotHeardOf(t *testing.T) {
	t.Parallel()
	mesh, directory := peertest.NewMesh(t, 2), t.TempDir()
	office, issuer := mesh.Nodes[0], mesh.Nodes[1]
	issuer.Stop()
	testutil.RequireNoError(t, joinMesh(t, directory, createInvite(t, office, peer.InviteOptions{})))
	office.Stop()
	issuer.Start()
	requireError(t, joinMesh(t, directory, createInvite(t, issuer, peer.InviteOptions{})), errcode.Conflict, "not revoked")
}
