package scenario

import (
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startWithFaultyDisk runs two peers in this process. The second has its store and index on disk.
func startWithFaultyDisk(t *testing.T, disk *faultfs.FS) (author device, server *apitest.Server) {
	t.Helper()
	servers := apitest.StartMesh(t, 2)
	servers[1].Node.Options.FS = disk
	server = servers[1].Restart()
	server.SyncProjects()
	return device{servers[0].Client, t}, server
}

func TestFullDiskKeepsTheOldVersionAndFinishesOnceThereIsSpace(t *testing.T) {
	t.Parallel()
	disk, freeBytes := faultfs.New(), testutil.SelectSize(3<<20, 10e6)
	author, server := startWithFaultyDisk(t, disk)
	author.putText("film/clip", "old version")
	device{server.Client, t}.waitForText("film/clip", "old version")
	disk.SetCapacity(disk.CountUsedBytes() + int64(freeBytes))
	expected := generateFiles("film/small", 20, 30<<10)
	maps.Copy(expected, generateFiles("film/inline", 20, 1000))
	clip := apitest.GenerateContent(1, 10*freeBytes)
	author.putText("film/clip", clip)
	waitForValue(t, true, func() bool { return device{server.Client, t}.getStatus().DiskFull })
	disk.SetCapacity(disk.CountUsedBytes() + peertest.NewConfig().ReserveBytes - 1)
	for path, text := range expected {
		author.putText(path, text)
	}
	expected["film/clip"] = clip
	fingerprint := author.getProject("film").ClaimFingerprint

	server = server.Restart()
	full := device{server.Client, t}
	waitForValue(t, fingerprint, func() string { return full.getProject("film").ClaimFingerprint })
	waitForValue(t, true, func() bool { return full.getStatus().DiskFull })
	full.waitForReadError("film/clip", apitype.CodeDiskFull)
	full.requireText("film/clip", client.ReadOptions{Previous: true}, "old version")

	disk.SetCapacity(1 << 30)
	server.SyncProjects()
	testutil.RequireEqual(t, expected, full.readFiles("film"))
	testutil.RequireEqual(t, false, full.getStatus().DiskFull)
	testutil.RequireEqual(t, fingerprint, full.getProject("film").ClaimFingerprint)
}

func TestPowerCutLosesNoConfirmedCopyAndPublishesNothing(t *testing.T) {
	t.Parallel()
	for seed, mode := range faultfs.ListCrashModes() {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			disk := faultfs.New()
			author, server := startWithFaultyDisk(t, disk)
			confirmed, expected := generateFiles("film/confirmed/", 250, 6000), generateFiles("film/late/", 250, 6000)
			author.importFiles(confirmed)
			author.waitForCopyCount("film/confirmed", 2)

			// The power fails when the late content has been written and before it is synced.
			var crashed atomic.Pointer[faultfs.FS]
			threshold := disk.CountUsedBytes() + 500<<10
			// This file is not on the faulty disk, and must not name the claims that arrive after the power has failed.
			recordPath := filepath.Join(server.Node.Directory(), "catch-up", "last-claims")
			readRecordOnce := sync.OnceValues(func() ([]byte, error) { return os.ReadFile(recordPath) })
			disk.SetInjector(func(operation faultfs.Operation) error {
				if operation.Kind == faultfs.OperationSync && crashed.Load() == nil && disk.CountUsedBytes() > threshold {
					_, _ = readRecordOnce()
					crashed.CompareAndSwap(nil, disk.CloneAfterCrash(mode, uint64(seed)))
				}
				return nil
			})
			author.importFiles(expected)
			fingerprint := author.getProject("film").ClaimFingerprint
			waitForValue(t, true, func() bool { return crashed.Load() != nil })
			author.setOffline(true)
			server.Stop()
			testutil.RequireNoError(t, os.Remove(recordPath))
			if record, err := readRecordOnce(); !errors.Is(err, os.ErrNotExist) {
				testutil.RequireNoError(t, errors.Join(err, os.WriteFile(recordPath, record, 0o600)))
			}
			server.Node.Options.FS = crashed.Load()
			server = server.Restart()
			restarted := device{server.Client, t}
			testutil.RequireEqual(t, confirmed, restarted.readFiles("film/confirmed"))

			author.setOffline(false)
			server.SyncProjects()
			maps.Copy(expected, confirmed)
			testutil.RequireEqual(t, expected, restarted.readFiles("film"))
			testutil.RequireEqual(t, fingerprint, restarted.getProject("film").ClaimFingerprint)
		})
	}
}

func (d device) waitForCopyCount(path string, expected int) {
	d.t.Helper()
	waitForValue(d.t, expected, func() int {
		copies, err := d.CountCopies(d.t.Context(), path, client.CopiesOptions{})
		d.requireNoError(err)
		if copies.CopyCount > expected {
			d.t.Fatalf("%s: expected %d copies, actual %d", path, expected, copies.CopyCount)
		}
		return copies.CopyCount
	})
}

func TestRestoredOrWipedDeviceNeverAnswersWithStaleFiles(t *testing.T) {
	t.Parallel()
	cluster, devices := startDevices(t, 3, launcher.Options{})
	restored := devices[0]
	restored.importFiles(fileSet{"film/edited": "stale", "film/deleted": "stale", "film/unchanged": "same"})
	cluster.WaitForProject("film")
	restored.requireNoError(cluster.Peer(0).SnapshotDisk())
	cluster.RestartPeer(0)
	restored.putText("film/own", "forgotten")
	devices[1].putText("film/edited", "current")
	devices[2].deletePath("film/deleted")
	cluster.WaitForProject("film")
	expected := fileSet{"film/edited": "current", "film/own": "forgotten", "film/unchanged": "same"}
	fingerprint := restored.getProject("film").ClaimFingerprint

	restoreIndexOnly := func() error {
		packs, saved := filepath.Join(cluster.Peer(0).Directory, "store"), filepath.Join(t.TempDir(), "store")
		cluster.Peer(0).Kill()
		return errors.Join(os.Rename(packs, saved), cluster.Peer(0).RestoreDisk(), os.RemoveAll(packs), os.Rename(saved, packs))
	}
	restorePacksOnly := func() error {
		index, saved := filepath.Join(cluster.Peer(0).Directory, "index"), filepath.Join(t.TempDir(), "index")
		return errors.Join(cluster.Peer(0).Stop(), os.Rename(index, saved), cluster.Peer(0).RestoreDisk(), os.RemoveAll(index), os.Rename(saved, index))
	}
	for step, damageDisk := range []func() error{cluster.Peer(0).RestoreDisk, restoreIndexOnly, restorePacksOnly, cluster.Peer(0).WipeDisk} {
		t.Logf("disk state %d", step)
		restored.requireNoError(damageDisk())
		cluster.RestartPeer(0)
		restored.requireText("film/edited", client.ReadOptions{Wait: time.Minute}, "current")
		requireFiles(t, cluster, expected)
		testutil.RequireEqual(t, fingerprint, restored.getProject("film").ClaimFingerprint)
	}
}

func TestStatesOfDevicesThatReturnWithoutTheOthers(t *testing.T) {
	t.Parallel()
	cluster, devices := startDevices(t, 3, launcher.Options{})
	intact, wiped, alsoWiped := devices[0], devices[1], devices[2]
	intact.putText("film/old", "old")
	cluster.WaitForProject("film")
	intact.requireNoError(launcher.WaitForCatalog(t.Context(), cluster.Peers()...))
	intact.setOffline(true)
	for _, process := range cluster.Peers()[1:] {
		intact.requireNoError(process.WipeDisk())
		// With this record, the devices would also await "film/old" for a minute.
		intact.requireNoError(os.RemoveAll(filepath.Join(process.Directory, "catch-up", "last-claims")))
	}
	for index := range devices {
		cluster.RestartPeer(index)
	}
	intact.waitForState(apitype.StateOffline)
	intact.movePath("film/old", "film/moved")

	// Two devices without claims do not satisfy each other while a third subscriber is missing.
	wiped.putText("film/new", "new")
	waitForValue(t, 1, func() int64 { return alsoWiped.getProject("film").ClaimCount })
	wiped.requireText("film/new", client.ReadOptions{}, "new")
	alsoWiped.waitForReadError("film/new", apitype.CodeCatchingUp)
	_, err := wiped.Delete(t.Context(), "film/new", client.DeleteOptions{})
	testutil.RequireEqual(t, true, errors.Is(err, apitype.CodeCatchingUp))

	cluster.RunCommand(1, "project", "accept", "film")
	cluster.RestartPeer(1)
	testutil.RequireEqual(t, fileSet{"film/new": "new"}, wiped.readFiles("film"))
	alsoWiped.waitForText("film/new", "new")
	intact.setOffline(false)
	requireFiles(t, cluster, fileSet{"film/moved": "old", "film/new": "new"})
	intact.waitForState(apitype.StateSynced)
}

func TestCloneIsReportedCountsOnceAndCanBeRenewed(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	observer, cloneNode := device{servers[0].Client, t}, peertest.NewNode(t, "clone")
	servers[1].Stop()
	observer.requireNoError(os.CopyFS(cloneNode.Options.Directory, os.DirFS(servers[1].Node.Options.Directory)))
	cloneNode.SetListenAddress(peertest.NewConfig().Listen)
	original := device{servers[1].Restart().Client, t}
	cloneNode.Start()
	cloneServer := apitest.StartServer(t, cloneNode)
	original.putText("film/a", "original")
	cloneServer.WriteFile("film/b", "clone")
	for _, reader := range []device{observer, original, {cloneServer.Client, t}} {
		reader.waitForText("film/a", "original")
		reader.waitForText("film/b", "clone")
		reader.waitForWarning("device renew", true)
		reader.waitForCopyCount("film", 2)
	}

	cloneServer.Stop()
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "--dir", cloneNode.Options.Directory, "device", "renew", "--name", "renewed")
	observer.requireNoError(command.Run())
	cloneServer.Restart().WriteFile("film/c", "renewed")
	original.waitForText("film/c", "renewed")
	observer.waitForCopyCount("film", 3)
}
