//go:build linux

package folder_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRestoredDeviceCatchesUpWithoutPublishing(t *testing.T) {
	t.Parallel()
	const files = "files"
	for name, fault := range map[string]struct{ restored, removed []string }{
		"everything restored":       {restored: []string{files, "folders", "store", "index"}},
		"peer directory restored":   {restored: []string{"folders", "store", "index"}},
		"files restored":            {restored: []string{files}},
		"state restored":            {restored: []string{"folders"}},
		"store restored":            {restored: []string{"store", "index"}},
		"state lost":                {removed: []string{"folders"}},
		"store wiped":               {removed: []string{"store", "index"}},
		"state lost and store old":  {restored: []string{"store", "index"}, removed: []string{"folders"}},
		"state and store both lost": {removed: []string{"folders", "store", "index"}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{"edited": "v1", "deleted/x": "v2", "late/y": "v3", "moved": "v4", "kept": "v5"})
			a.stopPeer()
			restores := map[string]func(){files: a.backUpDirectory(a.Root)}
			for _, name := range []string{"folders", "store", "index"} {
				restores[name] = a.backUpDirectory(a.getPeerPath(name))
			}
			a.startSync()
			a.WriteFile("own", "v6")
			b.WriteFiles(snapshot{"edited": "v7", "added": "v8"})
			b.RemovePath("deleted")
			b.RenamePath("moved", "renamed")
			syncDevices(a, b)
			a.stopPeer()
			b.WriteFile("edited", "v9")
			b.RemovePath("late")
			b.scanFolder()
			expectedClaims := b.summarizeClaims()
			for _, name := range fault.restored {
				restores[name]()
			}
			for _, name := range fault.removed {
				a.requireNoError(os.RemoveAll(a.getPeerPath(name)))
			}
			// The device first runs alone, where it cannot know what it lacks.
			b.setConnected(false)
			a.startSync()
			a.waitForScan()
			b.setConnected(true)
			expectFiles(snapshot{"edited": "v9", "renamed": "v4", "kept": "v5", "own": "v6", "added": "v8"}, a, b)
			testutil.RequireEqual(t, expectedClaims, a.summarizeClaims())
		})
	}
}

func (d *device) waitForScan() {
	d.getFolder().Rescan()
	testutil.WaitUntil(d.T, func() error {
		if d.getFolder().IsScanning() {
			return errors.New("the scan is running")
		}
		return nil
	})
}

func TestDamagedStateLosesNoEdit(t *testing.T) {
	t.Parallel()
	files := foldertest.GenerateFiles("clip", 200)
	for name, damage := range map[string]func([]byte) []byte{
		"truncated": func(data []byte) []byte { return data[:3*4096] },
		"zeroed":    func(data []byte) []byte { return make([]byte, len(data)) },
		"renamed":   func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("clip17"), []byte("clip18")) },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, files)
			statePath := a.getPeerPath("folders/" + a.getFolder().ID + ".db")
			a.stopPeer()
			data, err := os.ReadFile(statePath)
			a.requireNoError(err)
			a.requireNoError(os.WriteFile(statePath, damage(data), 0o600))
			a.WriteFile("clip0", "edit")
			a.startSync()
			expectFiles(foldertest.MergeSnapshots(files, snapshot{"clip0": "edit", formatConflictName("clip0", files["clip0"]): files["clip0"]}), a, b)
		})
	}
}

func TestEditWhoseClaimWasWipedIsPublishedAgain(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"x": "v1"})
	b.setConnected(false)
	a.WriteFiles(snapshot{"x": "v2", "y": "v3"})
	a.scanFolder()
	a.stopPeer()
	a.node.WipeStore()
	b.setConnected(true)
	a.startSync()
	expectFiles(snapshot{"x": "v2", "y": "v3"}, a, b)
	testutil.RequireEqual(t, []string{"v2", "v1"}, b.listHistory("x"))
}

func TestEditsOnAClonedDeviceSurvive(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"x": "v1"})
	a.stopPeer()
	clone := newDevice(t, b.node, a.project, linux)
	clone.node = peertest.NewNode(t, "clone")
	a.requireNoError(errors.Join(os.CopyFS(clone.getPeerPath(""), os.DirFS(a.getPeerPath(""))), os.CopyFS(clone.Root, os.DirFS(a.Root))))
	definitions, err := os.ReadFile(clone.getPeerPath("folders.json"))
	a.requireNoError(err)
	a.requireNoError(os.WriteFile(clone.getPeerPath("folders.json"), bytes.ReplaceAll(definitions, []byte(a.Root), []byte(clone.Root)), 0o600))
	for _, d := range []*device{a, clone} {
		d.startSync()
		d.scanFolder()
		d.setConnected(false)
	}
	a.WriteFile("x", "original")
	clone.WriteFile("x", "clone")
	a.setConnected(true)
	clone.setConnected(true)
	expectContents([]string{"clone", "original"}, a, b, clone)
}

func TestChangesAfterARestoreArePublishedWhileItsScanIsUnfinished(t *testing.T) {
	// So many unreadable files keep the whole folder in uncertainty.
	files := foldertest.GenerateFiles("clip", 300)
	a, b := startPair(t, linux, files)
	a.stopPeer()
	a.requireNoError(os.RemoveAll(a.getPeerPath("folders")))
	a.failOperation("OpenFile", "clip", syscall.EIO)
	a.startSync()
	for _, content := range []string{"v1", "v2", "v1"} {
		a.WriteFile("notes", content)
		b.waitForFiles(foldertest.MergeSnapshots(files, snapshot{"notes": content}))
	}
	a.RemovePath("notes")
	b.waitForFiles(files)
}

func TestKeeperFetchesWhatAWipedFollowerReadsBackFromItsFolder(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"read in a round": 100, "read in a job": 1<<20 + 1} {
		t.Run(name, func(t *testing.T) { checkFetchFromWipedFollower(t, testutil.GenerateBytes(1, size)) })
	}
}

func checkFetchFromWipedFollower(t *testing.T, expected []byte) {
	keeper, follower := startPair(t, linux, snapshot{"clip": string(expected)})
	_, err := follower.node.Subscribe(t.Context(), []string{projectName}, catalog.ModeFollow)
	follower.requireNoError(err)
	follower.stopPeer()
	follower.node.WipeStore()
	follower.node.Start()
	testutil.WaitUntil(t, func() error { return follower.node.Replication().WaitUntilReady(t.Context(), follower.project) })
	keeper.stopSync()
	keeper.node.FlipStoredBit(expected[:16], 0)
	root := keeper.getEntry("clip").Content.Root
	testutil.RequireEqual(t, true, errors.Is(keeper.node.Content().GetAllTrees().VerifyTree(t.Context(), root), errcode.Incomplete))
	// The keeper asks the follower before that has the content, and then only watches it.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	testutil.RequireIdentical(t, "error", context.DeadlineExceeded, keeper.node.Replication().FetchTree(ctx, keeper.project, root))
	follower.startSync()
	keeper.node.WaitForFile(keeper.project, "clip", expected)
}

func TestChmodOfThePeerDirectoryKeepsUnpublishedChanges(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"deleted": "v1", "edited": "v2"})
	a.stopPeer()
	a.RemovePath("deleted")
	a.WriteFile("edited", "later edit")
	a.waitForClockTick()
	runShell(t, a.getPeerPath(""), "chmod -R go-rwx .")
	a.startSync()
	expectFiles(snapshot{"edited": "later edit"}, a, b)
}
