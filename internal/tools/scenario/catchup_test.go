package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestKeepingAgainAfterADropAwaitsTheOwnWrite(t *testing.T) {
	t.Parallel()
	cluster, devices := startDevices(t, 4, launcher.Options{})
	author, stale := devices[0], devices[3]
	author.putText("film/script", "version 1")
	cluster.WaitForProject("film")
	stale.setOffline(true)
	author.putText("film/script", "version 2")
	author.waitForCopyCount("film/script", 3)
	cluster.RunCommand(0, "project", "drop", "film")
	devices[1].setOffline(true)
	devices[2].setOffline(true)
	stale.setOffline(false)
	author.subscribeProject("film", apitype.ModeKeep)
	waitForValue(t, 1, func() int64 { return author.getProject("film").ClaimCount })
	_, err := author.readText("film/script", client.ReadOptions{Wait: 3 * time.Second})
	testutil.RequireErrorIs(t, apitype.CodeCatchingUp, err)
	devices[1].setOffline(false)
	author.requireText("film/script", client.ReadOptions{Wait: time.Minute}, "version 2")
}

func TestSuspensionAfterAStartDoesNotCountAsWaiting(t *testing.T) {
	t.Parallel()
	cluster, devices := startDevices(t, 2, launcher.Options{})
	laptop, server := cluster.Peer(0), cluster.Peer(1)
	devices[1].putText("film/script", "version 1")
	cluster.WaitForProject("film")
	devices[0].requireNoError(laptop.Stop())
	devices[1].putText("film/script", "version 2")
	// The server's pause holds the laptop's first exchange back until the laptop is suspended.
	devices[0].requireNoError(server.Pause())
	cluster.RestartPeer(0)
	devices[0].requireNoError(laptop.Pause())
	time.Sleep(3 * time.Second)
	devices[0].requireNoError(errors.Join(laptop.Resume(), server.Resume()))
	devices[0].requireText("film/script", client.ReadOptions{}, "version 2")
}

func TestCreatorOfAProjectIsCaughtUpWhileAKeeperOfAllIsOffline(t *testing.T) {
	t.Parallel()
	cluster, devices := startDevices(t, 2, launcher.Options{})
	creator := devices[0]
	cluster.RunCommand(1, "project", "keep", "--all")
	creator.requireNoError(launcher.WaitForCatalog(t.Context(), cluster.Peers()...))
	devices[1].setOffline(true)
	cluster.RunCommand(0, "project", "create", "sequel")
	testutil.RequireEqual(t, apitype.StateOffline, creator.getProject("sequel").State)
	creator.putText("sequel/script", "text")
	cluster.RestartPeer(0)
	testutil.RequireContains(t, cluster.RunCommand(0, "find", "--name", "script"), "sequel/script")
	cluster.RunCommand(0, "reclaim")
}

func TestStatusReportsAGapUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	cluster, devices := startDevices(t, 2, launcher.Options{})
	wiped := devices[0]
	devices[1].setOffline(true)
	wiped.putText("film/script", "never sent")
	wiped.requireNoError(errors.Join(cluster.Peer(0).Stop(), cluster.Peer(0).WipeDisk()))
	cluster.RestartPeer(0)
	devices[1].setOffline(false)
	wiped.waitForWarning(`project "film" has a gap`, true)
	testutil.RequireEqual(t, 1, wiped.getProject("film").MissingClaimCount)
	testutil.RequireContains(t, cluster.RunCommand(0, "status"), "lost at least 1 change", "pmesh project accept")
	cluster.RunCommand(0, "project", "accept", "film")
	wiped.waitForWarning("has a gap", false)
	testutil.RequireEqual(t, 0, wiped.getProject("film").MissingClaimCount)
}

func TestProjectOfShelvedKeepersBlocksOnlyItself(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 2, launcher.Options{})
	devices := listDevices(t, cluster)
	laptop, shelved := devices[0], devices[1]
	cluster.RunCommand(1, "project", "create", "archive")
	cluster.RunCommand(0, "project", "create", "film")
	shelved.putText("archive/reel", "footage")
	laptop.putText("film/script", "text")
	laptop.requireNoError(launcher.WaitForCatalog(t.Context(), cluster.Peers()...))
	shelved.setOffline(true)
	laptop.subscribeProject("archive", apitype.ModeFollow)
	laptop.waitForReadError("archive/reel", apitype.CodeCatchingUp)
	testutil.RequireContains(t, cluster.RunCommand(0, "find", "--name", "script"), "film/script")
	cluster.RunCommand(0, "conflicts")
	cluster.RunCommand(0, "reclaim")
	cluster.RunCommand(0, "project", "drop", "archive")
	laptop.waitForReadError("archive/reel", apitype.CodeNotSubscribed)
}

func TestOlderPeerAsksForAnUpgradeAndPausesItsFolder(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	newer, older, directory := device{servers[0].Client, t}, device{servers[1].Client, t}, t.TempDir()
	for _, subscriber := range []device{newer, older} {
		_, err := subscriber.CreateProjects(t.Context(), "notes")
		subscriber.requireNoError(err)
	}
	newer.putText("film/script", "version 1")
	_, err := older.AddFolder(t.Context(), "film", directory)
	older.requireNoError(err)
	waitForValue(t, "version 1", func() string {
		data, _ := os.ReadFile(filepath.Join(directory, "script"))
		return string(data)
	})
	film := claim.ComputeProjectID(servers[0].Node.Catalog().MeshID(), "film")
	_, err = servers[0].Node.Replica().CommitLocal(t.Context(), claim.Body{Project: film, Operations: []claim.Operation{{Key: claim.KeyPrefixRequires + "holograms"}}})
	newer.requireNoError(err)

	older.waitForState(apitype.StateUpgradeRequired)
	older.waitForWarning(`project "film" needs a later release of pmesh (feature holograms)`, true)
	testutil.RequireEqual(t, "holograms", older.getProject("film").UnsupportedFeature)
	older.waitForReadError("film/script", apitype.CodeUpgradeRequired)
	_, err = older.CreateDirectory(t.Context(), "film/scenes")
	testutil.RequireErrorIs(t, apitype.CodeUpgradeRequired, err)
	_, err = older.WaitUntilSynced(t.Context(), apitype.WaitRequest{Projects: []string{"film"}})
	testutil.RequireErrorIs(t, apitype.CodeUpgradeRequired, err)
	waitForValue(t, apitype.FolderPaused, func() apitype.FolderState {
		folders, err := older.ListFolders(t.Context())
		older.requireNoError(err)
		return folders[0].State
	})
	newer.putText("notes/note", "text")
	older.waitForText("notes/note", "text")
}

func TestRevokedDeviceIsNotToldToWaitForAConnection(t *testing.T) {
	t.Parallel()
	cluster, devices := startDevices(t, 2, launcher.Options{})
	cluster.RunCommand(0, "device", "revoke", devices[1].getStatus().DeviceName)
	waitForValue(t, "not syncing, because this device is revoked", func() string {
		pending, err := devices[1].ListPending(t.Context())
		if devices[1].requireNoError(err); len(pending) == 0 {
			return ""
		}
		return pending[0].Reason
	})
}
