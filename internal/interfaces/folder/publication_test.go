//go:build linux

package folder_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRestoredFolderWaitsForACaughtUpNeighbor(t *testing.T) {
	devices, mesh := startDevices(t, linux, linux)
	a, b := devices[0], devices[1]
	// This peer stays reachable, but has no claims of the project.
	mesh.AddNode(a.node, peer.InviteOptions{})
	a.WriteFile("edited", "v1")
	syncDevices(a, b)
	a.stopPeer()
	var restores []func()
	for _, name := range []string{"folders", "store", "index"} {
		restores = append(restores, a.backUpDirectory(a.getPeerPath(name)))
	}
	expectedClaims := b.summarizeClaims()
	a.startSync()
	b.WriteFile("edited", "v2")
	expectFiles(snapshot{"edited": "v2"}, a, b)
	a.stopPeer()
	b.WriteFile("edited", "v3")
	b.scanFolder()
	b.setConnected(false)
	for _, restore := range restores {
		restore()
	}
	// Without this record the peer cannot tell that its store is old, as after the rollback of a disk snapshot.
	a.requireNoError(os.Remove(a.getPeerPath("catch-up/last-claims")))
	a.WriteFile("added", "v4")
	a.startSync()
	a.waitForStatus(apitype.FolderSyncing, "added this device was restored", "edited this device was restored")
	testutil.RequireEqual(t, expectedClaims, a.summarizeClaims())
	b.setConnected(true)
	expectFiles(snapshot{"edited": "v3", "added": "v4"}, a, b)
	testutil.RequireEqual(t, []string{"v3", "v2", "v1"}, b.listHistory("edited"))
}

func TestLargeFileThatIsMovedInIsPublishedWithoutAScan(t *testing.T) {
	a, b := startPair(t, linux, snapshot{})
	expected, sourcePath := strings.Repeat("\x00", 17<<20), filepath.Join(t.TempDir(), "clip")
	a.requireNoError(os.WriteFile(sourcePath, []byte(expected), 0o600))
	a.requireNoError(os.Chtimes(sourcePath, time.Time{}, time.Now().Add(-time.Hour)))
	a.requireNoError(os.Rename(sourcePath, filepath.Join(a.Root, "clip")))
	expectFiles(snapshot{"clip": expected}, b, a)
}
