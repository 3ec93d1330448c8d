//go:build linux

package folder_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRenamesThatACrashInterruptedAreNotPublished(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"x": "v1", "day1/clip": "v2", "kept": "v3"})
	b.stopSync()
	a.RenamePath("x", "y")
	a.RenamePath("day1", "monday")
	a.RenamePath("kept", "renamed")
	a.scanFolder()
	b.requireNoError(b.node.Replication().SyncProject(t.Context(), b.project))
	b.failOperation("Sync", "", syscall.EIO) // The round ends between its renames and its commit.
	b.startSync()
	b.waitForFiles(a.readFiles())
	b.stopSync()
	a.RemovePath("y")
	a.RenamePath("monday", "tuesday")
	a.scanFolder()
	b.requireNoError(b.node.Replication().SyncProject(t.Context(), b.project))
	expectedClaims := a.summarizeClaims()
	b.disk.SetHook(nil)
	b.startSync()
	expectFiles(snapshot{"tuesday/clip": "v2", "renamed": "v3"}, a, b)
	testutil.RequireEqual(t, expectedClaims, b.summarizeClaims())
}

func TestLastCopyOfAnEvictedFileIsStoredBeforeItsRemoval(t *testing.T) {
	devices, _ := startDevices(t, linux, linux, linux)
	a, b := devices[0], devices[1]
	a.WriteFile("clip", "v1")
	expectFiles(snapshot{"clip": "v1"}, devices...)
	entry := a.getEntry("clip")
	_, err := a.node.Retention().EvictPath(t.Context(), a.project, "clip")
	a.requireNoError(err)
	a.scanFolder()
	a.stopSync()
	b.RemovePath("clip")
	b.scanFolder()
	a.requireNoError(a.node.Replication().SyncProject(t.Context(), a.project))
	b.stopPeer()
	devices[2].stopPeer()
	isComplete, err := a.node.Content().IsComplete(a.project, entry.Content.Root)
	a.requireNoError(err)
	testutil.RequireEqual(t, false, isComplete)
	a.startSync()
	a.waitForFiles(snapshot{})
	a.requireNoError(a.node.Content().GetAllTrees().VerifyTree(t.Context(), entry.Content.Root))
}

// startChangesAfterBackup leaves a stopped, with a backup in ../backup of a state that b has since changed.
func startChangesAfterBackup(t *testing.T, change func(*device)) (a, b *device) {
	testutil.FindProgram(t, "rsync")
	a, b = startPair(t, linux, snapshot{"edited": "v1", "day1/deleted": "v2", "day1/kept": "v3"})
	runShell(t, a.Root, "rsync -a ./ ../backup/")
	change(b)
	expectFiles(b.readFiles(), a, b)
	a.stopPeer()
	return a, b
}

func TestFolderThatIsRestoredInPlaceHoldsItsChanges(t *testing.T) {
	t.Parallel()
	changes := map[string]func(*device){
		"edit":   func(d *device) { d.WriteFile("edited", "later edit") },
		"add":    func(d *device) { d.WriteFile("day1/added", "v4") },
		"delete": func(d *device) { d.RemovePath("day1/deleted") },
		"rename": func(d *device) { d.RenamePath("day1", "monday") },
	}
	for name, change := range changes {
		for decisionName, decision := range map[string]folder.Decision{"restore": folder.DecisionRestore, "publish": folder.DecisionDelete} {
			t.Run(name+"/"+decisionName, func(t *testing.T) {
				a, b := startChangesAfterBackup(t, change)
				expected, expectedClaims := b.readFiles(), b.summarizeClaims()
				// rsync takes times that differ by less than a second for equal, unless the window is negative.
				if runShell(t, a.Root, "rsync -a --delete --modify-window=-1 ../backup/ ./"); decision == folder.DecisionDelete {
					expected = a.readFiles()
				}
				for range 2 {
					a.stopSync()
					a.startSync()
					a.waitForScan()
					a.waitForStatus(apitype.FolderBlocked, "older versions")
				}
				testutil.RequireEqual(t, expectedClaims, a.summarizeClaims())
				a.requireNoError(a.getFolder().Confirm(decision))
				expectFiles(expected, a, b)
			})
		}
	}
}

func TestNewSaveOfEarlierBytesSurvivesTheLossOfTheState(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"x": "v1"})
	a.WriteFile("x", "v2")
	expectFiles(snapshot{"x": "v2"}, a, b)
	a.stopPeer()
	a.requireNoError(os.RemoveAll(a.getPeerPath("folders")))
	a.node.Start()
	a.WriteFile("x", "v1")
	a.startSync()
	expectFiles(snapshot{"x": "v1", formatConflictName("x", "v2"): "v2"}, a, b)
}

func TestRestoredFilesOfARenamedDirectoryAreNotPublishedAtItsOldPath(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"day1/x": "v1", "day1/deleted": "v2", "kept": "v3"})
	a.stopPeer()
	a.requireNoError(os.RemoveAll(a.getPeerPath("folders")))
	b.RenamePath("day1", "monday")
	b.scanFolder()
	b.RenamePath("monday/x", "y")
	b.scanFolder()
	b.WriteFile("y", "v4")
	b.RemovePath("monday")
	b.scanFolder()
	expectedClaims := b.summarizeClaims()
	a.startSync()
	expectFiles(snapshot{"y": "v4", "kept": "v3"}, a, b)
	testutil.RequireEqual(t, expectedClaims, a.summarizeClaims())
}

func TestFilesThatWereIgnoredForAWhileCatchUp(t *testing.T) {
	const rules = ".pmeshignore"
	a, b := startPair(t, linux, snapshot{"cache/edited": "v1", "cache/deleted": "v2", "cache/own": "v3"})
	a.WriteFile(rules, "/cache/\n"+rules+"\n")
	a.scanFolder()
	a.WriteFile("cache/own", "v4")
	b.WriteFile("cache/edited", "v5")
	b.RemovePath("cache/deleted")
	syncDevices(a, b)
	a.stopSync()
	a.startSync()
	a.scanFolder()
	a.RemovePath(rules)
	expectFiles(snapshot{"cache/edited": "v5", "cache/own": "v4"}, a, b)
}

func TestAnotherVolumeAtAMountPointDeletesNothing(t *testing.T) {
	a, b := startPair(t, linux, nil)
	a.disk.MountPoint.Store(new("card"))
	files := snapshot{"card/clip": "v1", "notes": "v2"}
	a.WriteFiles(files)
	expectFiles(files, a, b)
	expectedClaims := a.summarizeClaims()
	a.stopSync()
	a.RenamePath("card", "../first")
	a.WriteFile("card/other", "v3")
	a.startSync()
	a.waitForScan()
	a.waitForStatus(apitype.FolderBlocked, "card", "mounted here is missing")
	a.RemovePath("card")
	a.RenamePath("../first", "card")
	expectFiles(files, a, b)
	testutil.RequireEqual(t, expectedClaims, b.summarizeClaims())
}

func TestBindMountThatGoesAwayDeletesNothing(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"raid": foldertest.Directory})
	a.stopSync()
	a.WriteFile("../source/clip", "v1")
	mount := func() error { return syscall.Mount(a.GetPath("../source"), a.GetPath("raid"), "", syscall.MS_BIND, "") }
	testutil.RequirePrerequisite(t, mount())
	t.Cleanup(func() { _ = syscall.Unmount(a.GetPath("raid"), syscall.MNT_DETACH) })
	a.startSync()
	expectFiles(snapshot{"raid/clip": "v1"}, a, b)
	expectedClaims := a.summarizeClaims()
	a.stopSync()
	a.requireNoError(syscall.Unmount(a.GetPath("raid"), syscall.MNT_DETACH))
	a.startSync()
	a.waitForScan()
	a.waitForStatus(apitype.FolderBlocked, "raid", "mounted here is missing")
	a.requireNoError(mount())
	expectFiles(snapshot{"raid/clip": "v1"}, a, b)
	testutil.RequireEqual(t, expectedClaims, b.summarizeClaims())
}

func TestRootThatBecomesUnreachableWithoutAnEventPausesTheFolder(t *testing.T) {
	a, _ := startPair(t, windows, snapshot{"x": "v1"})
	a.failOperation("Stat", "", syscall.ENOENT)
	a.waitForStatus(apitype.FolderPaused, "drive")
}

// Files with an mtime before the backup could be held as a rollback, and later ones published as edits.
func TestFilesOfAnInterruptedRoundAreNoChangesAfterARestoreOfTheState(t *testing.T) {
	t.Parallel()
	for _, fileAge := range []time.Duration{0, time.Hour} {
		t.Run(fileAge.String(), func(t *testing.T) { restoreStateAfterInterruptedRound(t, fileAge) })
	}
}

func restoreStateAfterInterruptedRound(t *testing.T, fileAge time.Duration) {
	a, b := startPair(t, linux, snapshot{"x": "v1"})
	b.stopSync()
	restoreState := b.backUpDirectory(b.getPeerPath("folders"))
	a.WriteFiles(snapshot{"x": "v2", "added": "v3"})
	for _, path := range []string{"x", "added"} {
		a.requireNoError(os.Chtimes(a.GetPath(path), time.Time{}, time.Now().Add(-fileAge)))
	}
	a.scanFolder()
	b.requireNoError(b.node.Replication().SyncProject(t.Context(), b.project))
	testutil.WaitUntil(t, func() error {
		if count := b.node.Content().CountMissing(b.project); count != 0 {
			return fmt.Errorf("expected no missing tree, actual %d", count)
		}
		return nil
	})
	b.disk.SetHook(func(operation, path string) error {
		if operation == "Sync" && !strings.Contains(path, localfs.ReservedPrefix) {
			return syscall.EIO // The round ends between its renames and its commit.
		}
		return nil
	})
	b.startSync()
	b.waitForFiles(a.readFiles())
	b.stopSync()
	b.disk.SetHook(nil)
	restoreState()
	a.WriteFiles(snapshot{"x": "v4", "added": "v5"})
	a.scanFolder()
	b.requireNoError(b.node.Replication().SyncProject(t.Context(), b.project))
	b.WriteFile("offline", "v6")
	b.startSync()
	expectFiles(snapshot{"x": "v4", "added": "v5", "offline": "v6"}, a, b)
}

// A claim of this device that the folder did not write starts a narrower search of the history.
func TestRestoreAfterAHeldRollbackPublishesNoOldFile(t *testing.T) {
	a, b := startChangesAfterBackup(t, func(d *device) {
		d.WriteFile("edited", "later edit")
		d.RemovePath("day1/deleted")
	})
	a.node.Start()
	_, err := a.node.Namespace().CreateDirectory(t.Context(), a.project, "day2")
	a.requireNoError(err)
	runShell(t, a.Root, "rsync -a --delete --modify-window=-1 ../backup/ ./")
	a.startSync()
	a.waitForScan()
	a.waitForStatus(apitype.FolderBlocked, "day1/deleted changed while the peer was stopped")
	a.requireNoError(a.getFolder().Confirm(folder.DecisionRestore))
	expectFiles(snapshot{"edited": "later edit", "day1/kept": "v3", "day2": foldertest.Directory}, a, b)
}
