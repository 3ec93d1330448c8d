//go:build linux

package folder_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestUnitThatIsRestoredInPlaceIsHeld(t *testing.T) {
	for name, change := range map[string]func(b *device){
		"edited member":  func(b *device) { b.WriteFile(library+"/settings", "v2") },
		"deleted bundle": func(b *device) { b.RemovePath(library) },
		"database":       func(b *device) { sqlitetest.Run(b.T, b.GetPath("takes.db"), sqlitetest.Insert("B")) },
	} {
		t.Run(name, func(t *testing.T) {
			testutil.FindProgram(t, "rsync")
			a, b := startPair(t, linux, snapshot{library + "/settings": "v1", library + "/event/data": "data"})
			sqlitetest.CreateLoggedDatabase(t, a.GetPath("takes.db"))
			syncDevices(a, b)
			runShell(t, a.Root, "rsync -a ./ ../backup/")
			change(b)
			b.scanFolder()
			syncDevices(a, b)
			expectedClaims, expectedRows, expectedSettings := b.summarizeClaims(), b.readDatabases("takes*.db"), b.readFiles()[library+"/settings"]
			a.stopPeer()
			runShell(t, a.Root, "rsync -a --delete --modify-window=-1 ../backup/ ./")
			a.startSync()
			a.waitForStatus(apitype.FolderBlocked, "older versions")
			a.requireNoError(a.getFolder().Confirm(folder.DecisionRestore))
			syncDevices(a, b)
			testutil.RequireEqual(t, []any{expectedClaims, expectedRows, expectedSettings}, []any{a.summarizeClaims(), a.readDatabases("takes*.db"), a.readFiles()[library+"/settings"]})
		})
	}
}

func TestOfflineChangesOfUnitsAreNotHeld(t *testing.T) {
	a, b := startPair(t, linux, snapshot{library + "/settings": "v1"})
	sqlitetest.CreateLoggedDatabase(t, a.GetPath("takes.db"))
	syncDevices(a, b)
	a.WriteFile(library+"/newest", "v2")
	syncDevices(a, b)
	a.stopPeer()
	a.RemovePath(library + "/newest")
	sqlitetest.CommitToLog(t, a.GetPath("takes.db"), "offline")
	a.startSync()
	expectLibraries([]snapshot{{"settings": "v1"}}, a, b)
	testutil.RequireEqual(t, []string{"ok 0 log offline"}, b.readDatabases("takes*.db"))
}

func TestOldCopyOfABundleWithOtherTimesIsBroughtUpToDate(t *testing.T) {
	t.Parallel()
	old := snapshot{library + "/settings": "v1", library + "/event/data": "data", "Deleted.fcpbundle/settings": "old", "Equal.fcpbundle/settings": "equal"}
	for _, isSubscribed := range []bool{true, false} {
		t.Run(fmt.Sprint("subscribed=", isSubscribed), func(t *testing.T) {
			a, b := startCarriedPair(t, isSubscribed)
			a.WriteFiles(old)
			a.scanFolder()
			a.WriteFile(library+"/settings", "v2")
			a.RemovePath("Deleted.fcpbundle")
			a.scanFolder()
			expected, expectedClaims := a.readFiles(), a.summarizeClaims()
			b.WriteFiles(old)
			if isSubscribed {
				b.waitForClaimsOf(a)
			}
			b.addFolder("")
			expectFiles(expected, a, b)
			testutil.RequireEqual(t, expectedClaims, b.summarizeClaims())
		})
	}
}

func TestEndOfAnIgnoreRuleBringsMembersUpToDate(t *testing.T) {
	a, b := startPair(t, linux, snapshot{library + "/settings": "0", library + "/stale.raw": "old", library + "/gone.raw": "gone"})
	a.WriteFile(".pmeshignore", "*.raw\n")
	syncDevices(a, b)
	b.stopSync()
	// With a stopped folder and a rule that ends on a alone, only a receives and publishes these changes.
	a.RemovePath(".pmeshignore")
	a.scanFolder()
	a.WriteFiles(snapshot{library + "/stale.raw": "new", library + "/added.raw": "added"})
	a.RemovePath(library + "/gone.raw")
	a.scanFolder()
	a.WriteFile(".pmeshignore", "*.raw\n")
	a.scanFolder()
	b.startSync()
	syncDevices(a, b)
	testutil.RequireEqual(t, []snapshot{{"settings": "0", "stale.raw": "old", "gone.raw": "gone"}}, b.listLibraries())
	versionCount := a.countVersions(library)
	a.RemovePath(".pmeshignore")
	a.scanFolder()
	expectLibraries([]snapshot{{"settings": "0", "stale.raw": "new", "added.raw": "added"}}, a, b)
	testutil.RequireEqual(t, versionCount, a.countVersions(library))
}

func TestFileThatIsOnlyNamedLikeAJournalIsSynced(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"shoot-journal": "Monday: rain"})
	sqlitetest.Run(t, a.GetPath("shoot"), sqlitetest.Schema+sqlitetest.Insert("0"))
	// SQLite itself removes such a file when it opens the database.
	a.WriteFile("shoot-journal", "Tuesday: sun")
	syncDevices(a, b)
	source := filepath.Join(t.TempDir(), "shoot")
	sqlitetest.Run(t, source, sqlitetest.Schema+sqlitetest.Insert("B"))
	data, err := os.ReadFile(source)
	b.requireNoError(err)
	b.WriteFile("shoot", string(data))
	expectFiles(snapshot{"shoot": string(data), "shoot-journal": "Tuesday: sun"}, a, b)
}

// putLocalFile stores a file with its mtime, as an upload does.
func (d *device) putLocalFile(path, source string) {
	file, err := os.Open(source)
	d.requireNoError(err)
	defer file.Close()
	info, err := file.Stat()
	d.requireNoError(err)
	_, err = d.node.Namespace().PutFile(d.T.Context(), d.project, path, file, namespace.PutOptions{ModTime: info.ModTime()})
	d.requireNoError(err)
}

func TestCommitsOfAStoredLogAreReceivedAndSurviveTheNextSave(t *testing.T) {
	for _, path := range []string{"takes.db", library + "/takes.db"} {
		for _, suffixes := range [][]string{{"", "-wal"}, {"-wal", ""}} {
			t.Run(fmt.Sprintf("%s %q", filepath.Dir(path), suffixes), func(t *testing.T) {
				a, b := startPair(t, linux, snapshot{"notes": "text"})
				source := filepath.Join(t.TempDir(), "takes.db")
				sqlitetest.CreateLoggedDatabase(t, source)
				a.requireNoError(os.Chtimes(source, time.Time{}, time.Now().Add(-time.Hour)))
				for _, suffix := range suffixes {
					a.putLocalFile(path+suffix, source+suffix)
					syncDevices(a, b)
				}
				a.linkLog(path)
				syncDevices(a, b)
				testutil.RequireEqual(t, []any{[]string{"ok 0 log"}, 2}, []any{b.readDatabases(path), a.countVersions(path)})
				b.WriteFile(filepath.Join(filepath.Dir(path), "other"), "a change beside it")
				syncDevices(a, b)
				sqlitetest.Run(t, a.GetPath(path), sqlitetest.Insert("A"))
				syncDevices(a, b)
				testutil.RequireEqual(t, []string{"ok 0 log A"}, b.readDatabases(strings.NewReplacer("takes.db", "takes*", "Cut.", "Cut*.").Replace(path)))
			})
		}
	}
}

func createMembers(count int) snapshot {
	files := snapshot{}
	for index := range count {
		files[fmt.Sprintf("%s/event%d/clip", library, index)] = fmt.Sprint(index)
	}
	return files
}

func TestMassDeleteGuardCountsTheMembersOfABundle(t *testing.T) {
	expected := createMembers(120)
	expected["notes"] = "text"
	a, b := startPair(t, linux, expected)
	a.RemovePath(library)
	a.waitForStatus(apitype.FolderBlocked, "120")
	a.requireNoError(a.getFolder().Confirm(folder.DecisionRestore))
	expectFiles(expected, a, b)
}

func TestInterruptedDeleteOfABundleIsHeld(t *testing.T) {
	kept := snapshot{library + "/settings": "0"}
	complete := foldertest.MergeSnapshots(kept, foldertest.GenerateFiles(library+"/media/clip", 101))
	a, b := startPair(t, linux, complete)
	expectedClaims := b.summarizeClaims()
	a.RemovePath(library + "/media")
	a.waitForStatus(apitype.FolderBlocked, "101 of its files")
	a.stopSync()
	a.startSync()
	a.waitForStatus(apitype.FolderBlocked, "101 of its files")
	a.requireNoError(a.getFolder().Confirm(folder.DecisionRestore))
	expectFiles(complete, a, b)
	testutil.RequireEqual(t, expectedClaims, b.summarizeClaims())

	a.RemovePath(library + "/media")
	a.waitForStatus(apitype.FolderBlocked, "101 of its files")
	a.requireNoError(a.getFolder().Confirm(folder.DecisionDelete))
	expectFiles(kept, a, b)
}

func TestRemovalOfPackedGitObjectsIsNotHeld(t *testing.T) {
	const pack = "script/.git/objects/pack/pack-1.pack"
	a, b := startPair(t, linux, foldertest.MergeSnapshots(snapshot{pack: "all"}, foldertest.GenerateFiles("script/.git/objects/00/", 101)))
	a.RemovePath("script/.git/objects/00")
	expectFiles(snapshot{pack: "all"}, a, b)
}

func TestSlowDeleteOfABundlePublishesNoPartOfIt(t *testing.T) {
	const memberCount, removalDuration = 3, 2900 * time.Millisecond
	a, b := startPair(t, linux, createMembers(memberCount))
	versionCount := a.countVersions(library)
	var readCount atomic.Int64
	a.stopSync()
	a.getRemovalAge = func(time.Time) time.Duration {
		readCount.Add(1)
		return removalDuration
	}
	a.startSync()
	a.scanFolder()
	for index := range memberCount {
		a.RemovePath(fmt.Sprintf("%s/event%d", library, index))
		// The next read may have scanned the bundle before this removal.
		expectedCount := readCount.Load() + 2
		testutil.WaitUntil(t, func() error {
			testutil.RequireEqual(t, versionCount, a.countVersions(library))
			if actual := readCount.Load(); actual < expectedCount {
				return fmt.Errorf("expected %d reads of the bundle, actual %d", expectedCount, actual)
			}
			return nil
		})
	}
	a.RemovePath(library)
	expectFiles(snapshot{}, a, b)
	testutil.RequireEqual(t, versionCount+1, a.countVersions(library))
}

func TestFolderInsideABundleIsRefused(t *testing.T) {
	a, _ := startPair(t, linux, snapshot{library + "/event/data": "0"})
	for _, remotePath := range []string{library, library + "/event", "new/Other.fcpbundle"} {
		_, err := a.manager.AddFolder(t.Context(), projectName, remotePath, t.TempDir())
		testutil.RequireEqual(t, true, errors.Is(err, errcode.Conflict))
		testutil.RequireContains(t, err.Error(), "add a directory that contains the bundle")
	}
}

// startCarriedPair returns a device with a folder, and one whose folder is not added yet.
func startCarriedPair(t *testing.T, isSubscribed bool) (a, b *device) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	keepers := mesh.Nodes
	if !isSubscribed {
		keepers = keepers[:1]
	}
	project := mesh.CreateProject(projectName, keepers...)
	a, b = newDevice(t, mesh.Nodes[0], project, linux), newDevice(t, mesh.Nodes[1], project, linux)
	a.addFolder("")
	return a, b
}

func TestSlowDeleteOfABundlePublishesNoPartOfItInRealTime(t *testing.T) {
	const memberCount, removalDuration = 3, 500 * time.Millisecond
	a, b := startPair(t, linux, createMembers(memberCount))
	versionCount := a.countVersions(library)
	for index := range memberCount {
		a.RemovePath(fmt.Sprintf("%s/event%d", library, index))
		time.Sleep(removalDuration)
	}
	a.RemovePath(library)
	expectFiles(snapshot{}, a, b)
	testutil.RequireEqual(t, versionCount+1, a.countVersions(library))
}
