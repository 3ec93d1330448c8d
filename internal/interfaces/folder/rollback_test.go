//go:build linux

package folder_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// rsync takes times that differ by less than a second for equal, unless the window is negative.
const restoreCommand = "rsync -a --modify-window=-1 ../backup/ ./"

func editFile(d *device) { d.WriteFile("edited", "later edit") }

// expectHeldRollback requires that a holds its changes, and gets the files of b without a claim when they are refused.
func expectHeldRollback(a, b *device, whileHeld func()) {
	a.T.Helper()
	expected, expectedClaims := b.readFiles(), b.summarizeClaims()
	a.startSync()
	a.waitForStatus(apitype.FolderBlocked, "older versions")
	whileHeld()
	a.waitForScan()
	a.waitForStatus(apitype.FolderBlocked, "older versions", "changed while the peer was stopped")
	a.requireNoError(a.getFolder().Confirm(folder.DecisionRestore))
	expectFiles(expected, a, b)
	testutil.RequireEqual(a.T, expectedClaims, a.summarizeClaims())
}

func TestEachKindOfRestoreInPlaceIsHeld(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change             func(*device)
		restore, whileHeld string
	}{
		"whole seconds":      {change: editFile, restore: "tar -C ../backup -c . | tar -x"},
		"unrelated old time": {change: editFile, restore: restoreCommand + " && touch -d 2020-01-01 edited"},
		"new permissions":    {change: editFile, restore: restoreCommand, whileHeld: "chmod -R g+w ."},
		"replaced directory": {change: func(d *device) { d.WriteFile("day1/added", "v4") }, restore: "mv day1 ../trash && cp -a ../backup/day1 ."},
		"only former names": {change: func(d *device) {
			d.RemovePath("day1/deleted")
			d.RenamePath("day1/kept", "day1/renamed")
		}, restore: "rm -r day1 && cp -r ../backup/day1 . && touch -r ../backup/day1 day1"},
		"renamed directory": {change: func(d *device) { d.RenamePath("day1", "monday") }, restore: restoreCommand},
		"reused name": {change: func(d *device) {
			d.RenamePath("edited", "draft")
			d.scanFolder()
			editFile(d)
		}, restore: restoreCommand},
		"older ignore rules": {change: func(d *device) {
			d.WriteFile(".pmeshignore", "*.pek\n")
			editFile(d)
		}, restore: restoreCommand + " --delete"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startChangesAfterBackup(t, test.change)
			runShell(t, a.Root, test.restore)
			expectHeldRollback(a, b, func() { runShell(t, a.Root, test.whileHeld) })
		})
	}
}

func TestRestoreOfADirectoryThatIsUnreadableAtFirstIsHeld(t *testing.T) {
	a, b := startChangesAfterBackup(t, func(d *device) { d.WriteFile("day1/kept", "later edit") })
	expectedClaims := b.summarizeClaims()
	runShell(t, a.Root, restoreCommand)
	a.failOperation("ListNames", "day1", syscall.EACCES)
	a.startSync()
	a.waitForStatus(apitype.FolderBlocked, "permission denied")
	a.disk.SetHook(nil)
	a.waitForStatus(apitype.FolderBlocked, "older versions")
	testutil.RequireEqual(t, expectedClaims, a.summarizeClaims())
}

func TestOfflineSavesThatResembleOldVersionsArePublished(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{
		"earlier bytes with a new mtime":           "cp ../backup/edited edited",
		"new bytes with an earlier size and mtime": "printf v9 > edited && touch -r ../backup/edited edited",
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startChangesAfterBackup(t, editFile)
			a.node.Start()
			a.waitForClockTick()
			runShell(t, a.Root, command)
			expected := a.readFiles()
			a.startSync()
			expectFiles(expected, a, b)
		})
	}
}

func TestCompressionThatBringsBackAnEarlierFileIsNoRestoredBackup(t *testing.T) {
	testutil.FindProgram(t, "gzip")
	a, b := startPair(t, linux, snapshot{"log": "v1"})
	for _, command := range []string{"gzip log", "gunzip log.gz", "gzip log"} {
		a.stopSync()
		a.waitForClockTick()
		runShell(t, a.Root, command)
		expected := a.readFiles()
		a.startSync()
		expectFiles(expected, a, b)
	}
}

func TestDeleteDuringTheFirstScanIsPublished(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"frames/0": "v1", "stills/blurred": "v2", "stills/sharp": "v3"})
	a.stopSync()
	runShell(t, a.Root, "touch -d 2020-01-01 stills")
	a.runBefore("ListNames", "frames", func() { a.RemovePath("stills/blurred") })
	a.startSync()
	expectFiles(snapshot{"frames/0": "v1", "stills/sharp": "v3"}, a, b)
}

func TestRollbackOfATransactionIsNoRestoredBackup(t *testing.T) {
	a, b := startPair(t, linux, nil)
	sqlitetest.Run(t, a.GetPath("takes.db"), sqlitetest.Schema)
	a.waitForClockTick()
	program := sqlitetest.Open(t, a.GetPath("takes.db"))
	program.Execute("BEGIN; CREATE TABLE unsaved(id);")
	syncDevices(a, b)
	a.stopSync()
	program.Execute("ROLLBACK;")
	a.WriteFile("notes", "v1")
	a.startSync()
	b.node.WaitForFile(b.project, "notes", []byte("v1"))
	a.scanFolder()
}

func TestRestoredCopyOfAPurgedFileIsHeld(t *testing.T) {
	a, b := startChangesAfterBackup(t, func(*device) {})
	a.startSync()
	a.purgePath("edited")
	expectFiles(snapshot{"day1/deleted": "v2", "day1/kept": "v3"}, a, b)
	a.stopSync()
	a.waitForClockTick()
	runShell(t, a.Root, restoreCommand)
	a.startSync()
	a.waitForStatus(apitype.FolderBlocked, "older versions")
	a.requireNoError(a.getFolder().Confirm(folder.DecisionRestore))
	a.waitForStatus(apitype.FolderBlocked, "copy of a purged")
	b.requireNoError(b.Compare(snapshot{"day1/deleted": "v2", "day1/kept": "v3"}))
}

// waitForClockTick returns once a new file gets a later mtime than the present time. The kernel's clock for files is coarse.
func (d *device) waitForClockTick() {
	startTime := time.Now()
	testutil.WaitUntil(d.T, func() error {
		d.WriteFile("../clock", "tick")
		info, err := os.Stat(d.GetPath("../clock"))
		if err == nil && !info.ModTime().After(startTime) {
			return fmt.Errorf("expected an mtime after %v, actual %v", startTime, info.ModTime())
		}
		return err
	})
}

func (d *device) purgePath(path string) {
	project, _ := d.node.Catalog().GetProject(d.project)
	_, err := d.node.Purges().PurgePath(d.T.Context(), project, path, true)
	d.requireNoError(err)
}

// startWithMissingDrive leaves the drive of a at ../drive, and a mirror of it from before a later edit at ../mirror.
func startWithMissingDrive(t *testing.T, files snapshot) (a, b *device) {
	a, b = startPair(t, linux, files)
	a.disk.MountPoint.Store(new("media"))
	a.WriteFile("media/cut", "v1")
	syncDevices(a, b)
	runShell(t, a.Root, "cp -a media ../mirror")
	b.WriteFile("media/cut", "later edit")
	expectFiles(b.readFiles(), a, b)
	a.RenamePath("media", "../drive")
	a.waitForStatus(apitype.FolderBlocked, "mounted here is missing")
	return a, b
}

func TestOlderMirrorOfAnInnerDriveIsHeld(t *testing.T) {
	a, b := startWithMissingDrive(t, nil)
	a.RenamePath("../mirror", "media")
	a.waitForStatus(apitype.FolderBlocked, "older versions")
	a.requireNoError(a.getFolder().Confirm(folder.DecisionRestore))
	expectFiles(snapshot{"media/cut": "later edit"}, a, b)
}

func TestConfirmationOfRemovedMembersLeavesAMissingDriveAlone(t *testing.T) {
	a, b := startWithMissingDrive(t, foldertest.MergeSnapshots(snapshot{library + "/settings": "0"}, foldertest.GenerateFiles(library+"/renders/", 101)))
	a.RemovePath(library + "/renders")
	a.waitForStatus(apitype.FolderBlocked, "101 of its files")
	a.requireNoError(a.getFolder().Confirm(folder.DecisionDelete))
	b.waitForFiles(snapshot{library + "/settings": "0", "media/cut": "later edit"})
	a.waitForScan()
	a.waitForStatus(apitype.FolderBlocked, "mounted here is missing")
}

func TestDirectoryThatIsReplacedByAnUnrelatedOlderOneIsPublished(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"export/draft": "v1"})
	a.stopSync()
	runShell(t, a.Root, "mkdir ../new && printf v2 > ../new/final && touch -d 2020-01-01 ../new && rm -r export && mv ../new export")
	a.startSync()
	expectFiles(snapshot{"export/final": "v2"}, a, b)
}

func TestOlderMemberWhoseRuleEndsIsNoRestoredBackup(t *testing.T) {
	a, b := startPair(t, linux, snapshot{".pmeshignore": ".pmeshignore\n*.wav\n"})
	expected := snapshot{library + "/take.wav": "sound", library + "/timeline": "cut"}
	a.WriteFiles(expected)
	runShell(t, a.Root, "touch -d 2020-01-01 "+library+" "+library+"/*")
	syncDevices(a, b)
	a.stopSync()
	runShell(t, a.Root, "echo .pmeshignore > .pmeshignore && touch -d 2020-01-01 .pmeshignore")
	a.waitForClockTick()
	time.Sleep(time.Second) // The previous rules also apply during the debounce interval, which would hide the member from the first scan.
	a.startSync()
	syncDevices(a, b)
	b.waitForFiles(expected)
}

func TestOfflineCopyOfAnOlderFileIntoABundleIsPublished(t *testing.T) {
	a, b := startPair(t, linux, snapshot{library + "/music": "v1"})
	runShell(t, a.Root, "touch -d 2020-01-01 "+library)
	syncDevices(a, b)
	a.stopSync()
	a.waitForClockTick()
	runShell(t, a.GetPath(library), "printf other > music && touch -d 2020-01-01 music")
	a.startSync()
	a.waitForScan()
	var violation error
	testutil.WaitUntil(t, func() error {
		status := a.getFolder().GetStatus()
		if violation = nil; status.State != apitype.FolderSynced {
			violation = fmt.Errorf("expected a synced folder, actual %+v", status)
		}
		if status.State == apitype.FolderBlocked {
			return nil
		}
		return violation
	})
	testutil.ExpectFailure(t, violation)
}
