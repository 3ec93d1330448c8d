//go:build linux

package folder_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// backUpWithAttributes copies directories with their mtimes and extended attributes, and returns a function that puts them back.
func backUpWithAttributes(t *testing.T, paths ...string) (restore func()) {
	for _, path := range paths {
		runShell(t, path, `cp -a . "$PWD.backup"`)
	}
	return func() {
		for _, path := range paths {
			testutil.RequireNoError(t, os.RemoveAll(path))
			testutil.RequireNoError(t, os.Rename(path+".backup", path))
		}
	}
}

func TestDeviceThatIsRestoredWithItsMarkerPublishesNothing(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"cut": "v1", "footage/clip": "v2", "footage/notes": "v3"})
	a.stopPeer()
	restore := backUpWithAttributes(t, a.getPeerPath(""), a.Root)
	a.startSync()
	b.WriteFile("later", "draft")
	expectFiles(b.readFiles(), a, b)
	a.stopPeer()
	b.WriteFile("later", "final")
	b.scanFolder()
	expected, expectedClaims := b.readFiles(), b.summarizeClaims()
	// The backup has left out one file, and the restore leaves a later one.
	a.RenamePath("later", "../later")
	restore()
	a.RenamePath("../later", "later")
	a.RemovePath("footage/clip")
	a.startSync()
	expectFiles(expected, a, b)
	testutil.RequireEqual(t, expectedClaims, a.summarizeClaims())
}

func TestUnpublishedChangesOfASnapshotAreNotPublishedTwice(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*device){
		"renewed key": func(d *device) {
			_, err := peer.RenewIdentity(d.getPeerPath(""), "clone")
			d.requireNoError(err)
		},
		"last write in the future": func(d *device) {
			paths, err := filepath.Glob(d.getPeerPath("folders/*.db"))
			d.requireNoError(err)
			records, err := state.Open(paths[0], state.Options{})
			d.requireNoError(err)
			records.Header.LastWriteTime = time.Now().AddDate(1, 0, 0).UnixNano()
			d.requireNoError(errors.Join(records.Commit(), records.Close()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{"cut": "first"})
			a.stopSync()
			a.WriteFiles(snapshot{"cut": "second", "rejected": "take"})
			restore := backUpWithAttributes(t, a.getPeerPath("folders"), a.Root)
			a.startSync()
			syncDevices(a, b)
			b.WriteFile("cut", "final cut")
			b.RemovePath("rejected")
			expectFiles(snapshot{"cut": "final cut"}, a, b)
			a.stopPeer()
			restore()
			prepare(a)
			a.startSync()
			expectFiles(snapshot{"cut": "final cut"}, a, b)
		})
	}
}

func TestRestoredPeerDirectoryDoesNotSyncARemovedFolder(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"clip": "v1", "cut": "v2"})
	a.stopPeer()
	restore := backUpWithAttributes(t, a.getPeerPath(""))
	a.startSync()
	a.requireNoError(a.manager.RemoveFolder(a.getFolder()))
	a.stopPeer()
	a.RemovePath("clip")
	a.WriteFile("private", "v3")
	restore()
	a.startSync()
	a.waitForStatus(apitype.FolderPaused, "was removed")
	b.requireNoError(b.Compare(snapshot{"clip": "v1", "cut": "v2"}))
}

func TestChangesThatComeWithTheRemovalOfTheMarkerArePublished(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rules     foldertest.Rules
		isStopped bool
	}{"attribute": {rules: linux}, "file": {rules: windows}, "stopped": {rules: linux, isStopped: true}} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, test.rules, snapshot{"edited": "v1", "deleted": "v2", "kept": "v3"})
			if test.isStopped {
				b.stopSync()
			}
			if b.RemovePath(".pmesh-folder"); !test.rules.IsWindows {
				b.requireNoError(syscall.Removexattr(b.Root, "user.pmesh.folder"))
			}
			b.WriteFile("edited", "v4")
			if b.RemovePath("deleted"); test.isStopped {
				b.startSync()
			}
			expectFiles(snapshot{"edited": "v4", "kept": "v3"}, a, b)
		})
	}
}

func TestFormerRootBelowAMountPointIsNotFilled(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"clip": "v1"})
	a.stopSync()
	a.RenamePath("", "../mount point")
	a.WriteFile("", foldertest.Directory)
	a.RenamePath("../mount point/clip", "clip")
	a.startSync()
	expectFiles(snapshot{"clip": "v1"}, a, b)
	a.stopSync()
	a.RenamePath("", "../drive")
	a.RenamePath("../mount point", "")
	a.startSync()
	a.waitForStatus(apitype.FolderPaused, "drive is missing")
	a.requireNoError(a.Compare(snapshot{}))
}

func TestOtherDriveWithEqualNamesAndSizesIsNotAdopted(t *testing.T) {
	a, _ := startPair(t, linux, snapshot{"A001/0.dng": "v1", "A001/1.dng": "v2"})
	a.stopSync()
	a.RenamePath("", "../drive")
	a.WriteFiles(snapshot{"A001/0.dng": "v3", "A001/1.dng": "v4", "private": "v5"})
	a.startSync()
	a.waitForStatus(apitype.FolderPaused, "drive is missing")
}

func TestSecondPeerTakesOverADirectory(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	project := mesh.CreateProject(projectName)
	first, second := newDevice(t, mesh.Nodes[0], project, linux), newDevice(t, mesh.Nodes[1], project, linux)
	first.WriteFile("cut", "v1")
	first.addFolder("")
	first.scanFolder()
	second.Root = first.Root
	second.addFolder("")
	second.scanFolder()
	first.getFolder().Rescan()
	first.waitForStatus(apitype.FolderPaused, "added again")
	second.scanFolder()

	first.requireNoError(first.getFolder().Confirm(folder.DecisionRestore))
	first.scanFolder()
	second.getFolder().Rescan()
	second.waitForStatus(apitype.FolderPaused, "added again")
}
