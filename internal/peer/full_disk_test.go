package peer_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// newMeshWithDisk returns a synced mesh and the disk of its second node.
func newMeshWithDisk(t *testing.T, nodeCount int) (*peertest.Mesh, *faultfs.FS) {
	mesh, disk := peertest.NewMesh(t, nodeCount), faultfs.New()
	full := mesh.Nodes[1]
	full.Stop()
	full.Options.FS = disk
	full.Start()
	mesh.CreateProject("film")
	return mesh, disk
}

func TestRevocationSurvivesARestartOnAFullDisk(t *testing.T) {
	t.Parallel()
	mesh, disk := newMeshWithDisk(t, 3)
	administrator, full, lostID := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2].DeviceID()
	mesh.Nodes[2].Stop()
	disk.SetCapacity(disk.CountUsedBytes() + 1000)
	revokeDevice(t, administrator, catalog.RevocationOptions{Device: lostID})
	waitForMembers(t, full, "peer0", "peer1")
	administrator.Stop()
	full.Stop()
	full.Start()
	testutil.RequireIdentical(t, "IsMember", false, full.Catalog().IsMember(lostID))
}

func TestRevocationsTakeEffectOnAFullDisk(t *testing.T) {
	t.Parallel()
	mesh, disk := newMeshWithDisk(t, 4)
	administrator, full := mesh.Nodes[0], mesh.Nodes[1]
	for index := range 8 { // The ballast is used up.
		testutil.RequireNoError(t, disk.Remove(disk.PathJoin(full.Options.Directory, "store", fmt.Sprint("ballast-", index))))
	}
	disk.SetCapacity(disk.CountUsedBytes())

	// The second revocation arrives when the store has already refused a claim.
	for index, expected := range [][]string{{"peer0", "peer1", "peer3"}, {"peer0", "peer1"}} {
		lost := mesh.Nodes[2+index]
		change, err := administrator.RevokeDevice(t.Context(), catalog.RevocationOptions{Device: lost.DeviceID()})
		testutil.RequireNoError(t, err)
		waitForMembers(t, full, expected...)
		waitForNoLinks(t, lost)
		_, err = full.Store().Read(change.Claim)
		testutil.RequireEqual(t, true, err != nil)
		if index == 1 {
			requireNoExchangeLoop(t, full)
			disk.SetCapacity(1 << 30)
			testutil.WaitUntil(t, func() error {
				_, err := full.Store().Read(change.Claim)
				return err
			})
		}
	}
	administrator.Stop()
	full.Stop()
	full.Start()
	waitForMembers(t, full, "peer0", "peer1")
}

func TestFailedWriteLeavesTheOpenInvitesUnchanged(t *testing.T) {
	t.Parallel()
	issuer := peertest.NewMesh(t, 1).Nodes[0]
	createInvite(t, issuer, peer.InviteOptions{})
	expected := issuer.ListOpenInvites()
	// A rename cannot replace a directory that has an entry.
	tablePath := filepath.Join(issuer.Options.Directory, "invites.json")
	testutil.RequireNoError(t, os.Remove(tablePath))
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(tablePath, "entry"), 0o700))

	_, createErr := issuer.CreateInvite(peer.InviteOptions{})
	_, cancelErr := issuer.CancelInvite(expected[0].ID.String())
	testutil.RequireEqual(t, true, createErr != nil && cancelErr != nil)
	testutil.RequireEqual(t, expected, issuer.ListOpenInvites())

	testutil.RequireNoError(t, os.RemoveAll(tablePath))
	_, err := issuer.CancelInvite(expected[0].ID.String())
	testutil.RequireNoError(t, err)
}

func TestPausedPeerResumesAlthoughTheSettingCannotBeSaved(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	paused, project, data := mesh.Nodes[0], mesh.CreateProject("film"), []byte("unsent")
	testutil.RequireNoError(t, paused.UpdateNetworkSettings(func(settings *config.Config) { settings.Paused = true }))
	paused.PutFile(project, "note", data)
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(paused.Options.Directory, config.FileName+".tmp"), 0o700))
	err := paused.UpdateNetworkSettings(func(settings *config.Config) { settings.Paused = false })
	testutil.RequireContains(t, fmt.Sprint(err), "applies until the peer restarts")
	mesh.Nodes[1].WaitForFile(project, "note", data)
}

// requireNoExchangeLoop checks that a catalog that cannot be stored is not reconciled over and over.
func requireNoExchangeLoop(t *testing.T, full *peertest.Node) {
	t.Helper()
	const observationTime, maxByteCount = 1500 * time.Millisecond, 20_000
	startCount := full.Replication().ReconcileBytes()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	testutil.RequireErrorIs(t, errcode.DiskFull, full.Replication().SyncProject(ctx, full.Catalog().ProjectID()))
	time.Sleep(observationTime)
	if actual := full.Replication().ReconcileBytes() - startCount; actual > maxByteCount {
		t.Fatalf("expected at most %d bytes of reconciliation, actual %d", maxByteCount, actual)
	}
}
