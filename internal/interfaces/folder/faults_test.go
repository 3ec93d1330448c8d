//go:build linux

package folder_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestFullDiskKeepsThePreviousVersion(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"x": "v1"})
	b.failOperation("WriteFile", "", syscall.ENOSPC)
	files := snapshot{"x": apitest.GenerateContent(1, largeSize), "added": "v2"}
	a.WriteFiles(files)
	a.scanFolder()
	expectedClaims := a.summarizeClaims()
	b.waitForStatus(apitype.FolderBlocked, "{x no space left", "{added no space left")
	b.stopPeer()
	b.requireNoError(b.Compare(snapshot{"x": "v1"}))
	b.startSync()
	b.waitForStatus(apitype.FolderBlocked, "no space left")
	b.disk.SetHook(nil)
	expectFiles(files, a, b)
	testutil.RequireEqual(t, expectedClaims, b.summarizeClaims())
}

func TestPowerCutIsNotPublished(t *testing.T) {
	t.Parallel()
	for _, cut := range []struct {
		operation string
		index     int64
	}{{"SyncFile", 100}, {"Rename", 1}, {"Rename", 250}, {"Rename", 500}, {"SetAttribute", 1}} {
		t.Run(fmt.Sprint(cut.operation, cut.index), func(t *testing.T) {
			a, b := startPair(t, linux, nil)
			var operationCount atomic.Int64
			b.disk.SetHook(func(operation, _ string) error {
				if operation == cut.operation {
					operationCount.Add(1)
				}
				if operationCount.Load() >= cut.index {
					return syscall.EIO
				}
				return nil
			})
			files := foldertest.GenerateFiles("clip", 500)
			a.WriteFiles(files)
			a.scanFolder()
			expectedClaims := a.summarizeClaims()
			b.waitForStatus(apitype.FolderPaused)
			b.stopPeer()
			b.disk.DropUnsynced(b.Tree)
			b.disk.SetHook(nil)
			b.startSync()
			expectFiles(files, a, b)
			testutil.RequireEqual(t, expectedClaims, b.summarizeClaims())
		})
	}
}

func TestUnrecordedFilesDoNotUndoLaterChanges(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"edited": "v1"})
	b.stopSync()
	a.WriteFiles(snapshot{"edited": "v2", "added": "v3", "deleted": "v4"})
	a.scanFolder()
	for path, content := range a.readFiles() {
		b.node.WaitForFile(b.project, path, []byte(content))
	}
	b.failOperation("Sync", "", syscall.EIO) // The round ends between its renames and its commit.
	b.startSync()
	b.waitForFiles(a.readFiles())
	b.stopPeer()
	a.WriteFiles(snapshot{"edited": "v5", "added": "v6"})
	a.RemovePath("deleted")
	a.scanFolder()
	b.disk.SetHook(nil)
	b.startSync()
	expectFiles(snapshot{"edited": "v5", "added": "v6"}, a, b)
}

func TestMissingDrive(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"kept": "v1", "deleted": "v2"})
	a.RenamePath("", "../drive")
	a.WriteFile("", foldertest.Directory)
	a.waitForStatus(apitype.FolderPaused, "drive is missing", "--restore")
	b.RemovePath("deleted")
	b.WriteFile("added", "v3")
	b.scanFolder()
	a.node.WaitForFile(a.project, "added", []byte("v3"))
	a.stopPeer()
	a.startSync()
	a.waitForStatus(apitype.FolderPaused, "drive is missing")
	testutil.RequireEqual(t, errcode.Conflict, errcode.Classify(a.getFolder().Confirm(folder.DecisionDelete)))
	a.requireNoError(os.Remove(a.Root)) // Fails unless the mount point is still empty.
	a.RenamePath("../drive", "")
	expected := snapshot{"kept": "v1", "added": "v3"}
	expectFiles(expected, a, b)

	a.RenamePath("", "../drive")
	a.WriteFile("", foldertest.Directory)
	a.waitForStatus(apitype.FolderPaused, "--restore")
	a.requireNoError(a.getFolder().Confirm(folder.DecisionRestore))
	expectFiles(expected, a, b)
}

func TestUnreadableEntriesAreNotDeleted(t *testing.T) {
	t.Parallel()
	files := foldertest.MergeSnapshots(foldertest.GenerateFiles("first/", 30), foldertest.GenerateFiles("second/", 30))
	for _, operation := range []string{"OpenDirectory", "ListNames", "Stat", "OpenFile", "ReadFile"} {
		t.Run(operation, func(t *testing.T) {
			a, b := startPair(t, linux, files)
			a.failOperation(operation, "second", syscall.EIO)
			edits := snapshot{"first/0": "v1", "second/0": "v2"}
			a.WriteFiles(edits)
			a.getFolder().Rescan()
			a.waitForStatus(apitype.FolderBlocked, "second", "input/output error")
			b.waitForFiles(foldertest.MergeSnapshots(files, snapshot{"first/0": "v1"}))
			a.disk.SetHook(nil)
			expectFiles(foldertest.MergeSnapshots(files, edits), a, b)
			testutil.RequireEqual(t, 1, len(b.listHistory("second/1")))
		})
	}
}

func TestMountThatVanishesDuringAScan(t *testing.T) {
	a, b := startPair(t, linux, nil)
	a.disk.MountPoint.Store(new("raid"))
	files := snapshot{"raid/clip": "v1", "work/notes": "v2"}
	a.WriteFiles(files)
	expectFiles(files, a, b)
	expectedClaims := a.summarizeClaims()
	unmount := func() {
		a.disk.MountPoint.Store(nil)
		a.RenamePath("raid", "../raid")
		a.WriteFile("raid", foldertest.Directory)
	}
	a.runBefore("OpenDirectory", "raid", unmount)
	a.getFolder().Rescan()
	a.waitForStatus(apitype.FolderBlocked, "raid", "mounted here is missing")
	<-a.runBefore("Stat", ".", func() {
		a.RemovePath("raid")
		a.RenamePath("../raid", "raid")
		a.disk.MountPoint.Store(new("raid"))
	})
	expectFiles(files, a, b)
	testutil.RequireEqual(t, expectedClaims, b.summarizeClaims())

	unmount()
	a.waitForStatus(apitype.FolderBlocked, "mounted here is missing")
	a.requireNoError(a.getFolder().Confirm(folder.DecisionDelete))
	files = snapshot{"raid": foldertest.Directory, "work/notes": "v2"}
	expectFiles(files, a, b)

	// An empty drive is mounted over a synced directory.
	a.stopSync()
	a.RemovePath("work/notes")
	a.disk.MountPoint.Store(new("work"))
	a.startSync()
	expectFiles(files, a, b)
}

func TestMassDeleteWaitsForConfirmation(t *testing.T) {
	clips := foldertest.GenerateFiles("clip", 150)
	files := foldertest.MergeSnapshots(clips, snapshot{"notes": "v1"})
	a, b := startPair(t, linux, files)
	deleteClips := func() {
		a.stopPeer()
		for path := range clips {
			a.RemovePath(path)
		}
		a.startSync()
		a.waitForStatus(apitype.FolderBlocked, "150 files")
	}
	deleteClips()
	// Other changes go on, and neither they nor a restart end the hold.
	added := foldertest.GenerateFiles("new", 200)
	a.WriteFiles(added)
	files = foldertest.MergeSnapshots(files, added)
	b.waitForFiles(files)
	deleteClips()
	a.requireNoError(a.getFolder().Confirm(folder.DecisionRestore))
	expectFiles(files, a, b)

	// Two deletes in quick succession count as one. The first is the largest that is not held, 175 of 351 files,
	// so all of the second is held even if the folder sees it in parts.
	for _, paths := range slices.Collect(slices.Chunk(slices.Sorted(maps.Keys(added)), 175)) {
		a.scanFolder()
		for _, path := range paths {
			a.RemovePath(path)
			delete(files, path)
		}
	}
	a.waitForStatus(apitype.FolderBlocked, "25 files")
	a.requireNoError(a.getFolder().Confirm(folder.DecisionDelete))
	expectFiles(files, a, b)
}

func TestSparseFileLargerThanTheFreeSpace(t *testing.T) {
	const reserveBytes = 64 << 20
	const size, freeBytes = 20 << 20, reserveBytes + 10<<20
	devices, _ := startDevices(t, linux, linux, windows)
	a, b, c := devices[0], devices[1], devices[2]
	b.disk.FreeBytes.Store(freeBytes)
	c.disk.FreeBytes.Store(freeBytes)
	a.WriteFile("../image", "head")
	file := a.openForWriting("../image")
	_, err := file.WriteAt([]byte(apitest.GenerateContent(1, 100_000)), size/2+1)
	a.requireNoError(errors.Join(err, file.Truncate(size), file.Close()))
	a.RenamePath("../image", "image")
	syncDevices(a, b)
	b.requireNoError(b.Compare(a.readFiles()))
	var stat syscall.Stat_t
	b.requireNoError(syscall.Stat(b.GetPath("image"), &stat))
	if actual := stat.Blocks * 512; actual > 1<<20 {
		t.Fatalf("expected at most 1 MiB on the disk, actual %d bytes", actual)
	}
	c.waitForStatus(apitype.FolderBlocked, "image", "disk full")
	c.waitForFiles(snapshot{})
}

// B's version loses a conflict. The peer stops after writing the winner and before recording that.
func TestChangeToAnUnrecordedFileKeepsTheVersionItReplaced(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*device){
		"edit":             func(d *device) { d.WriteFile("day1/x", "edit") },
		"delete":           func(d *device) { d.RemovePath("day1/x") },
		"directory delete": func(d *device) { d.RemovePath("day1") },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{"day1/x": "v1"})
			b.setConnected(false)
			b.WriteFile("day1/x", "from b")
			b.scanFolder()
			b.stopSync()
			a.WriteFile("day1/x", "from a")
			b.setConnected(true)
			b.node.WaitForFile(b.project, "day1/x", []byte("from a"))
			b.disk.SetHook(func(operation, path string) error {
				content, _ := os.ReadFile(b.GetPath("day1/x"))
				if (operation == "Sync" && string(content) == "from a") || (operation == "Rename" && strings.Contains(path, ".conflict-")) {
					return syscall.EIO
				}
				return nil
			})
			b.startSync()
			b.waitForFiles(snapshot{"day1/x": "from a"})
			b.stopSync()
			change(b)
			b.disk.SetHook(nil)
			b.startSync()
			syncDevices(a, b)
			a.findPath("from b")
		})
	}
}
