package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startOnDisk runs two keepers of film. The directory of the first is on a disk of its own.
func startOnDisk(t *testing.T) (*clustertest.Cluster, []device, *testutil.Disk) {
	t.Helper()
	disk := testutil.MountDisk(t, 96<<20, "errors=remount-ro")
	cluster, devices := startDevices(t, 2, launcher.Options{
		ChunkSize: 256 << 10, Settings: []string{"min_copies = 1", `reserve = "4 MiB"`}, Environment: []string{"XDG_CACHE_HOME=" + t.TempDir()},
	})
	process, directory := cluster.Peer(0), filepath.Join(disk.Directory, "peer")
	testutil.RequireNoError(t, errors.Join(process.Stop(), os.CopyFS(directory, os.DirFS(process.Directory))))
	process.Directory = directory
	cluster.RestartPeer(0)
	cluster.WaitForProject("film")
	return cluster, devices, disk
}

func TestDeviceStartsAndFreesSpaceWithoutFreeByte(t *testing.T) {
	t.Parallel()
	cluster, devices, disk := startOnDisk(t)
	clips := generateFiles("film/clip", 12, 3<<20)
	devices[0].importFiles(clips)
	cluster.WaitForProject("film")
	testutil.RequireNoError(t, cluster.Peer(0).Stop())
	disk.Fill(t)
	cluster.RestartPeer(0)
	testutil.RequireEqual(t, false, devices[0].getStatus().ReadOnly)
	cluster.WaitForProject("film")
	disk.Fill(t)
	for path := range clips {
		if len(clips) > 8 {
			cluster.RunCommand(0, "evict", path)
			delete(clips, path)
		}
	}
	var usage syscall.Statfs_t
	testutil.RequireNoError(t, syscall.Statfs(disk.Directory, &usage))
	if freeBytes := int64(usage.Bavail) * usage.Bsize; freeBytes < 10<<20 {
		t.Fatalf("expected at least 10 MiB of free space after evicting 12, actual %d bytes", freeBytes)
	}
	testutil.RequireNoError(t, cluster.Peer(1).Stop())
	cluster.RestartPeer(0)
	for path, text := range clips {
		testutil.RequireEqual(t, true, text == string(cluster.ReadFile(0, path)))
	}
}

func TestDeviceOnReadOnlyDiskServesSoleCopyToReadersAndPeers(t *testing.T) {
	t.Parallel()
	cluster, devices, disk := startOnDisk(t)
	clip := testutil.GenerateBytes(1, 3<<20)
	testutil.RequireNoError(t, cluster.Peer(1).Stop())
	cluster.PutFile(0, "film/clip", clip)
	cluster.Peer(0).Kill() // The index does not cover the clip.
	disk.Remount(t, "ro")

	cluster.RestartPeer(0)
	status := devices[0].getStatus()
	testutil.RequireEqual(t, true, status.ReadOnly && strings.Contains(strings.Join(status.Warnings, ""), "read-only disk"))
	outputPath := filepath.Join(t.TempDir(), "clip")
	cluster.RunCommand(0, "get", "film/clip", outputPath)
	actual, err := os.ReadFile(outputPath)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, true, bytes.Equal(clip, actual))
	cluster.RunCommand(0, "verify")
	if _, err := cluster.Peer(0).RunCommand(t.Context(), "mkdir", "film/new"); err == nil || !strings.Contains(err.Error(), "read-only") {
		t.Fatalf("expected a refusal that names the read-only store, actual %v", err)
	}

	// The other keeper has a claim that the read-only device can never store.
	testutil.RequireNoError(t, cluster.Peer(0).Stop())
	cluster.RestartPeer(1)
	devices[1].putText("film/later", "later")
	cluster.RestartPeer(0)
	devices[1].waitForText("film/clip", string(clip))
	testutil.RequireEqual(t, true, bytes.Equal(clip, cluster.ReadFile(0, "film/clip")))
	waitForValue(t, true, func() bool { return strings.Contains(cluster.RunCommand(0, "status"), "film: not receiving changes") })

	testutil.RequireNoError(t, cluster.Peer(0).Stop())
	disk.Remount(t, "rw")
	cluster.RestartPeer(0)
	devices[0].waitForText("film/later", "later")
	testutil.RequireEqual(t, false, devices[0].getStatus().ReadOnly)
}

func TestRunningDeviceKeepsServingWhenItsDiskTurnsReadOnly(t *testing.T) {
	t.Parallel()
	cluster, devices, disk := startOnDisk(t)
	devices[0].putText("film/saved", "saved")
	cluster.WaitForProject("film")
	disk.TriggerError(t)
	devices[1].putText("film/later", "later")
	cluster.WaitUntil(func() error {
		if status, err := cluster.Peer(0).Client().GetStatus(t.Context()); err != nil || !status.ReadOnly {
			return fmt.Errorf("expected a read-only peer, actual %+v and error %w", status, err)
		}
		return nil
	})
	devices[0].waitForText("film/saved", "saved")
}

func TestServeAsRootLeavesAnotherUsersDirectoryUsable(t *testing.T) {
	t.Parallel()
	const ownerID = 65534
	cluster, _ := startDevices(t, 1, launcher.Options{})
	process := cluster.Peer(0)
	testutil.RequireNoError(t, process.Stop())
	visitFiles := func(visit func(path string, userID uint32) error) error {
		return filepath.Walk(process.Directory, func(path string, info fs.FileInfo, err error) error {
			if err != nil {
				return err
			}
			return visit(path, info.Sys().(*syscall.Stat_t).Uid)
		})
	}
	testutil.RequirePrerequisite(t, visitFiles(func(path string, _ uint32) error { return os.Chown(path, ownerID, ownerID) }))
	for _, arguments := range [][]string{{"serve"}, {"device", "renew", "--name", "renewed"}} {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		output, err := process.NewCommand(ctx, arguments...).CombinedOutput()
		cancel()
		if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited || !strings.Contains(string(output), "chown") {
			t.Fatalf("%v: expected a refusal that names the remedy, actual %q", arguments, output)
		}
	}
	testutil.RequireNoError(t, visitFiles(func(path string, userID uint32) error {
		if userID != ownerID {
			return fmt.Errorf("%s belongs to user %d", path, userID)
		}
		return nil
	}))
}
