package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestImportOfFiveTimesTheDiskSurvivesKills(t *testing.T) {
	const diskSize, clipSize, clipCount = 48 << 20, 6 << 20, 40
	disk, source := testutil.MountDisk(t, diskSize, "rw"), t.TempDir()
	cluster, devices := startDevices(t, 3, launcher.Options{ChunkSize: 256 << 10, Settings: []string{`reserve = "4 MiB"`}})
	_, err := devices[2].Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{"film"}, Mode: apitype.ModeFollow})
	follower := cluster.Peer(2)
	testutil.RequireNoError(t, errors.Join(err, follower.Stop()))
	testutil.RunProgram(t, "sh", "-ec", `mv "$0" "$1"; ln -s "$1" "$0"`, follower.Directory, filepath.Join(disk.Directory, "peer"))
	testutil.RequireNoError(t, follower.Start(t.Context()))
	for number := range clipCount {
		testutil.RequireNoError(t, os.WriteFile(fmt.Sprintf("%s/clip%02d", source, number), testutil.GenerateBytes(number, clipSize), 0o644))
	}
	for _, number := range []int{3, 14, 27} {
		command := follower.NewCommand(t.Context(), "put", "--evict", source, "film/archive")
		testutil.RequireNoError(t, follower.StartCommand(command))
		cluster.WaitUntil(func() error {
			_, err := devices[0].GetEntry(t.Context(), fmt.Sprintf("film/archive/clip%02d", number), client.ListOptions{})
			return err
		})
		follower.Kill()
		_ = command.Wait() // It fails unless it has finished before the kill.
		testutil.RequireNoError(t, follower.Start(t.Context()))
	}
	testutil.RequireContains(t, cluster.RunCommand(2, "put", "--evict", source, "film/archive"), "40 files", "Skipped")
	cluster.RunCommand(2, "check", "--minimum", "2", source)
	for number := range clipCount {
		testutil.RequireEqual(t, true, string(cluster.ReadFile(2, fmt.Sprintf("film/archive/clip%02d", number))) == string(testutil.GenerateBytes(number, clipSize)))
	}
}

// findMountProcess returns the id of the only child of a peer.
func findMountProcess(t *testing.T, peer *launcher.Peer) (processID int) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", peer.ProcessID()))
	testutil.RequireNoError(t, err)
	var children []byte
	for _, path := range paths {
		listed, _ := os.ReadFile(path) // The thread may have ended.
		children = append(children, listed...)
	}
	_, err = fmt.Sscan(string(children), &processID)
	testutil.RequirePrerequisite(t, err)
	return processID
}

func TestDriveKeepsItsFilesThroughKillsOfThePeerAndTheMount(t *testing.T) {
	requireFUSE(t)
	mountPoint := filepath.Join(t.TempDir(), "mesh")
	cluster, devices := startDevices(t, 2, launcher.Options{})
	peer, path := cluster.Peer(0), filepath.Join(mountPoint, "film/render")
	testutil.RequireNoError(t, config.Update(peer.Directory, func(settings *config.Config) { settings.MountPoint = mountPoint }))
	cluster.RestartPeer(0)
	var file *os.File
	cluster.WaitUntil(func() (err error) {
		file, err = os.Create(path)
		return err
	})
	defer file.Close()
	mountID := findMountProcess(t, peer)
	_, err := file.WriteString("first, ")
	peer.Kill()
	testutil.RequireNoError(t, errors.Join(err, peer.Start(t.Context())))
	_, err = file.WriteString("second")
	testutil.RequireNoError(t, errors.Join(err, file.Sync(), syscall.Kill(mountID, syscall.SIGKILL)))
	cluster.WaitUntil(func() error {
		if status, err := devices[0].GetStatus(t.Context()); !strings.Contains(strings.Join(status.Warnings, "\n"), `"film/render" was open`) {
			return fmt.Errorf("expected a warning, actual %q, error %w", status.Warnings, err)
		}
		_, err := os.ReadFile(path)
		return err
	})
	_, err = devices[0].GetEntry(t.Context(), "film/render", client.ListOptions{})
	testutil.RequireErrorIs(t, apitype.CodeNotFound, err)
	testutil.RunProgram(t, "touch", path)
	cluster.WaitUntil(func() error {
		actual, err := devices[1].ReadFile(t.Context(), "film/render", client.ReadOptions{})
		if err == nil {
			testutil.RequireEqual(t, "first, second", string(actual))
		}
		return err
	})
	testutil.RequireNoError(t, peer.Stop())
	entries, err := os.ReadDir(mountPoint)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 0, len(entries))
}
