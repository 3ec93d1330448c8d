package peer_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestMemberRemovalCancelsTheMembersInvitesOnEveryIssuer(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	remover, issuer := mesh.Nodes[0], mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{IsAdministrator: true})
	options, directory := peer.InviteOptions{MemberName: "bob", UseCount: 3}, filepath.Join(t.TempDir(), "laptop")
	usedInvite, unusedInvite := createInvite(t, remover, options), createInvite(t, issuer, options)
	otherInvite := createInvite(t, issuer, peer.InviteOptions{MemberName: "carol"})
	testutil.RequireNoError(t, joinMesh(t, directory, usedInvite))
	expected := remover.ListOpenInvites()

	change, err := remover.RemoveMember(t.Context(), "bob", false)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, expected, change.CanceledInvites)
	testutil.WaitUntil(t, func() error {
		_, err := issuer.Store().Read(change.Claim)
		return err
	})
	issuer.Stop()
	issuer.Start()
	for _, invite := range []string{usedInvite, unusedInvite} {
		requireError(t, joinMesh(t, directory, invite), errcode.Unauthorized, "canceled")
		requireError(t, joinMesh(t, t.TempDir(), invite), errcode.Unauthorized, "canceled")
	}
	testutil.RequireNoError(t, joinMesh(t, t.TempDir(), otherInvite))
	testutil.RequireNoError(t, joinMesh(t, directory, createInvite(t, remover, options)))
}

func TestRevocationCancelsOnlyTheInviteThatAdmittedTheDevice(t *testing.T) {
	t.Parallel()
	issuer, options := peertest.NewMesh(t, 1).Nodes[0], peer.InviteOptions{MemberName: "bob", UseCount: 3}
	usedInvite, replacementInvite := createInvite(t, issuer, options), createInvite(t, issuer, options)
	testutil.RequireNoError(t, joinMesh(t, filepath.Join(t.TempDir(), "stolen"), usedInvite))
	change, err := issuer.RevokeDevice(t.Context(), catalog.RevocationOptions{Device: getDeviceID(t, issuer, "stolen")})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 1, len(change.CanceledInvites))
	requireError(t, joinMesh(t, t.TempDir(), usedInvite), errcode.Unauthorized, "canceled")
	testutil.RequireNoError(t, joinMesh(t, t.TempDir(), replacementInvite))
}

// startReadOnlyIssuer returns a node with an open invite on a read-only disk.
func startReadOnlyIssuer(t *testing.T) *peertest.Node {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	disk := testutil.MountDisk(t, 128<<20, "rw")
	issuer := peertest.NewMesh(t, 1).Nodes[0]
	createInvite(t, issuer, peer.InviteOptions{})
	issuer.Stop()
	directory := filepath.Join(disk.Directory, "peer")
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(issuer.Options.Directory)))
	disk.Remount(t, "ro")
	issuer.Options.Directory = directory
	issuer.Start()
	return issuer
}

func TestReadOnlyPeerReportsThatAPauseIsNotSaved(t *testing.T) {
	node := startReadOnlyIssuer(t)
	testutil.RequireErrorText(t, "until the peer restarts", node.UpdateNetworkSettings(func(settings *config.Config) { settings.Paused = true }))
	testutil.RequireEqual(t, true, node.Transport().IsPaused())
}

func TestReadOnlyPeerRefusesToChangeItsInvites(t *testing.T) {
	issuer := startReadOnlyIssuer(t)
	_, err := issuer.CancelInvite(issuer.ListOpenInvites()[0].ID.String())
	testutil.RequireErrorText(t, "read-only", err)
	_, err = issuer.CreateInvite(peer.InviteOptions{})
	testutil.RequireErrorText(t, "read-only", err)
}

func TestRestoredIssuerAdmitsNobodyWithAnEarlierInviteThatWasCanceled(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	issuer, other := mesh.Nodes[0], mesh.Nodes[1]
	invite := createInvite(t, issuer, peer.InviteOptions{})
	mesh.CreateProject("film")
	restore := issuer.BackUpDirectory()
	_, err := issuer.CancelInvite(issuer.ListOpenInvites()[0].ID.String())
	testutil.RequireNoError(t, err)
	mesh.CreateProject("later")
	testutil.RequireNoError(t, other.Replication().SyncProject(t.Context(), other.Catalog().ProjectID()))
	other.Stop()
	restore()
	requireError(t, joinMesh(t, t.TempDir(), invite), errcode.CatchingUp, "may have lost uses")
	other.Start()
	testutil.WaitUntil(t, func() error { return issuer.Replication().WaitUntilReady(t.Context(), issuer.Catalog().ProjectID()) })
	requireError(t, joinMesh(t, t.TempDir(), invite), errcode.Unauthorized, "canceled")
}

func TestPausedIssuerAdmitsNobody(t *testing.T) {
	t.Parallel()
	issuer := peertest.NewMesh(t, 1).Nodes[0]
	invite := createInvite(t, issuer, peer.InviteOptions{})
	issuer.Transport().SetPaused(true)
	requireError(t, joinMesh(t, t.TempDir(), invite), errcode.Conflict, "paused")
	issuer.Transport().SetPaused(false)
	testutil.RequireNoError(t, joinMesh(t, t.TempDir(), invite))
}
