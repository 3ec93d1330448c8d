package retention_test

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startSmallFollower returns a follower with a disk of 20 MiB, and the 30 MiB of files that its keeper has.
func startSmallFollower(t *testing.T, nameFormat string) (follower *device, files map[string]string) {
	devices := startMesh(t, 1, 1, 2, useSmallDisk(1, faultfs.New(), 20<<20))
	files = map[string]string{}
	for index := range byte(6) {
		name := fmt.Sprintf(nameFormat, index)
		files[name] = apitest.GenerateContent(index, 5<<20)
		_, err := devices[0].PutTree(t.Context(), "film", apitest.CreateArchive(t, name, files[name]))
		testutil.RequireNoError(t, err)
	}
	syncAll(devices)
	return devices[1], files
}

func TestTreeLargerThanTheDiskIsReadThroughTheCache(t *testing.T) {
	for name, nameFormat := range map[string]string{"files": "clip%d", "bundles": "%d.fcpbundle/clip"} {
		t.Run(name, func(t *testing.T) { readOversizedTree(t, nameFormat) })
	}
}

func readOversizedTree(t *testing.T, nameFormat string) {
	follower, expected := startSmallFollower(t, nameFormat)
	archive, err := follower.OpenTree(t.Context(), "film", client.ReadOptions{})
	testutil.RequireNoError(t, err)
	defer archive.Close()
	testutil.RequireNoError(t, tarstream.Read(archive, func(member tarstream.Member) error {
		if member.IsDirectory {
			return nil
		}
		actual, err := io.ReadAll(member.Content)
		if string(actual) == expected[member.Name] {
			delete(expected, member.Name)
		}
		return err
	}))
	testutil.RequireEqual(t, 0, len(expected))
	if actual := follower.Node.Replication().FetchStats().ReceivedBytes; actual > 36<<20 {
		t.Fatalf("expected each of the 30 MiB to be fetched once, actual %d received bytes", actual)
	}
}

func TestCacheKeepsABundleWhileAMemberIsRead(t *testing.T) {
	devices := startMesh(t, 1, 1, 2, nil)
	follower, expected := devices[1], apitest.GenerateContent(1, 48<<20) // More than the sockets buffer.
	_, err := devices[0].PutTree(t.Context(), "film", apitest.CreateArchive(t, "a.fcpbundle/clip", expected))
	testutil.RequireNoError(t, err)
	syncAll(devices)
	follower.fetch("film")
	testutil.RequireNoError(t, follower.unpin("film"))
	file, err := follower.OpenFile(t.Context(), "film/a.fcpbundle/clip", client.ReadOptions{})
	testutil.RequireNoError(t, err)
	defer file.Close()
	follower.reclaimCache()
	actual, err := io.ReadAll(file)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, true, string(actual) == expected)
}

func TestFetchOfMoreThanFitsFails(t *testing.T) {
	follower, _ := startSmallFollower(t, "clip%d")
	_, err := follower.FetchPath(t.Context(), "film")
	testutil.RequireErrorIs(t, errcode.DiskFull, err)
	testutil.RequireNoError(t, errors.Join(follower.unpin("film"), follower.evict("film")))
	follower.fetch("film/clip0")
}

func TestFullDiskIsNamedAsPendingReasonAndAllowsADrop(t *testing.T) {
	disk := testutil.MountDisk(t, 64<<20, "rw")
	devices := startMesh(t, 3, 0, 2, func(index int, node *peertest.Node) {
		if directory := filepath.Join(disk.Directory, "peer"); index == 1 {
			testutil.RunProgram(t, "cp", "-a", node.Options.Directory, directory)
			node.Options.Directory = directory
		}
	})
	t.Cleanup(func() { devices[1].Stop() })
	devices[0].WriteFile("film/clip", apitest.GenerateContent(1, 8<<20))
	syncAll(devices)
	disk.Fill(t)
	devices[0].WriteFile("film/later", "later")
	testutil.WaitUntil(t, func() error {
		actual, err := devices[1].ListPending(t.Context())
		if err == nil && !strings.Contains(fmt.Sprint(actual), "disk full, waiting for space for received changes") {
			err = fmt.Errorf("unexpected pending list %+v", actual)
		}
		return err
	})
	result, err := devices[1].DropProject(t.Context(), "film")
	if err != nil || result.ReclaimError != "" || result.FreedBytes < 7<<20 {
		t.Fatalf("expected 8 MiB to be freed, actual %+v, error %v", result, err)
	}
	_, err = devices[1].GetProject(t.Context(), "film")
	testutil.RequireErrorIs(t, errcode.NotSubscribed, err)
}

func TestCacheKeepsABundleWhileItsTreeIsRead(t *testing.T) {
	devices := startMesh(t, 1, 1, 2, nil)
	devices[0].ImportBundle("film/a.fcpbundle", "clip", apitest.GenerateContent(1, 48<<20)) // More than the sockets buffer.
	syncAll(devices)
	archive, err := devices[1].OpenTree(t.Context(), "film/a.fcpbundle", client.ReadOptions{Wait: time.Minute})
	testutil.RequireNoError(t, err)
	defer archive.Close()
	_, err = io.CopyN(io.Discard, archive, 1<<20)
	testutil.RequireNoError(t, err)
	devices[1].requireHeld("film/a.fcpbundle/clip")
}
