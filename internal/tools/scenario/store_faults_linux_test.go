package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// damageStoredBytes flips a bit of the last occurrence of pattern in the packs of a stopped peer.
func damageStoredBytes(t *testing.T, directory, pattern string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "store", "*.pack"))
	testutil.RequireNoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		if offset := bytes.LastIndex(data, []byte(pattern)); offset >= 0 {
			data[offset] ^= 1
			testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
			return
		}
	}
	t.Fatalf("no pack in %s contains %q", directory, pattern)
}

func TestAcceptedLossOfAClaimEndsItsEffects(t *testing.T) {
	t.Parallel()
	cluster, devices := startDevices(t, 2, launcher.Options{})
	testutil.RequireNoError(t, cluster.Peer(1).Stop())
	devices[0].putText("film/unsent-name", "text")
	testutil.RequireNoError(t, cluster.Peer(0).Stop())
	damageStoredBytes(t, cluster.Peer(0).Directory, "unsent-name")
	for range 2 {
		cluster.RestartPeer(0)
		_, err := cluster.Peer(0).RunCommand(t.Context(), "verify", "--wait", "1ms")
		testutil.RequireErrorText(t, "damaged claims", err)
		testutil.RequireNoError(t, cluster.Peer(0).Stop())
	}
	cluster.RestartPeer(0)
	cluster.RunCommand(0, "project", "accept", "film")
	testutil.RequireEqual(t, false, strings.Contains(cluster.RunCommand(0, "ls", "film"), "unsent-name"))
}

func TestReadOnlyBackupWithoutLockFileIsServedAndAwaited(t *testing.T) {
	t.Parallel()
	cluster, devices, disk := startOnDisk(t)
	devices[0].putText("film/note", "unique text")
	cluster.WaitForProject("film")
	testutil.RequireNoError(t, errors.Join(cluster.Peer(0).Stop(), os.Remove(filepath.Join(cluster.Peer(0).Directory, "peer.lock"))))
	damageStoredBytes(t, cluster.Peer(0).Directory, "unique text")
	cluster.RunCommand(1, "project", "create", "later")
	disk.Remount(t, "ro")
	cluster.RestartPeer(0)
	waitForValue(t, true, func() bool { return strings.Contains(cluster.RunCommand(0, "project", "list"), "later") })
	cluster.RunCommand(0, "wait", "film", "--timeout", "60s")

	testutil.RequireNoError(t, cluster.Peer(1).Stop())
	_, err := cluster.Peer(0).RunCommand(t.Context(), "verify", "--wait", "1ms")
	testutil.RequireEqual(t, true, err != nil)
	_, err = cluster.Peer(0).RunCommand(t.Context(), "get", "film/note", filepath.Join(t.TempDir(), "note"), "--wait", "1ms")
	testutil.RequireErrorText(t, "cannot receive the missing content", err)
}

func TestPeerExitsWithoutChangingADirectoryThatReplacedItsOwn(t *testing.T) {
	t.Parallel()
	cluster, _ := startDevices(t, 1, launcher.Options{})
	directory, api := cluster.Peer(0).Directory, cluster.Peer(0).Client()
	storePath := filepath.Join(directory, "store")
	testutil.RequireNoError(t, errors.Join(os.Rename(directory, directory+".moved"), os.MkdirAll(storePath, 0o700)))
	waitForValue(t, true, func() bool {
		_, err := api.GetStatus(t.Context())
		return err != nil
	})
	cluster.Peer(0).Kill()
	testutil.RequireNoError(t, errors.Join(os.Remove(storePath), os.Remove(directory))) // Both must be empty.
}

func TestEvictionWhoseDecisionsExceedTheBallastFreesAFullDisk(t *testing.T) {
	t.Parallel()
	cluster, devices, disk := startOnDisk(t)
	devices[0].importFiles(generateFiles("film/stills/still", 13_000, 3000))
	cluster.WaitForProject("film")
	testutil.RequireNoError(t, cluster.Peer(0).Stop())
	cluster.RestartPeer(0)
	cluster.WaitForProject("film")
	for index := range 6 {
		testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.Peer(0).Directory, "store", fmt.Sprint("ballast-", index))))
	}
	disk.Fill(t)
	testutil.RequireContains(t, cluster.RunCommand(0, "evict", "film/stills"), "MiB")
}

func TestLossThatIsAcceptedOnAFullDiskEndsItsEffects(t *testing.T) {
	t.Parallel()
	cluster, devices, disk := startOnDisk(t)
	testutil.RequireNoError(t, cluster.Peer(1).Stop())
	devices[0].putText("film/unsent-name", "text")
	testutil.RequireNoError(t, cluster.Peer(0).Stop())
	damageStoredBytes(t, cluster.Peer(0).Directory, "unsent-name")
	cluster.RestartPeer(0)
	_, err := cluster.Peer(0).RunCommand(t.Context(), "verify", "--wait", "1ms")
	testutil.RequireErrorText(t, "damaged claims", err)
	disk.Fill(t)
	cluster.RunCommand(0, "project", "accept", "film")
	testutil.RequireEqual(t, false, strings.Contains(cluster.RunCommand(0, "ls", "film"), "unsent-name"))
}

// Only the store records the loss once the catch-up state is gone.
func TestProjectWithALostClaimIsNotDropped(t *testing.T) {
	t.Parallel()
	cluster, devices := startDevices(t, 2, launcher.Options{})
	testutil.RequireNoError(t, cluster.Peer(1).Stop())
	devices[0].putText("film/unsent-name", "")
	testutil.RequireNoError(t, cluster.Peer(0).Stop())
	damageStoredBytes(t, cluster.Peer(0).Directory, "unsent-name")
	cluster.RestartPeer(0)
	_, err := cluster.Peer(0).RunCommand(t.Context(), "verify", "--wait", "1ms")
	testutil.RequireErrorText(t, "damaged claims", err)
	testutil.RequireNoError(t, errors.Join(cluster.Peer(0).Stop(), os.RemoveAll(filepath.Join(cluster.Peer(0).Directory, "catch-up"))))
	cluster.RestartPeer(1)
	cluster.RestartPeer(0)
	cluster.WaitForProject("film")
	_, err = cluster.Peer(0).RunCommand(t.Context(), "project", "drop", "film")
	testutil.RequireErrorText(t, "project accept", err)
}
