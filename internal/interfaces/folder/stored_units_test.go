//go:build linux

package folder_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestLateLogWithTheModTimeOfItsDatabaseIsAppliedOnce(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"notes": "text"})
	source, modTime := filepath.Join(t.TempDir(), "takes.db"), time.Now().Add(-time.Hour)
	sqlitetest.CreateLoggedDatabase(t, source)
	for _, suffix := range []string{"", "-wal"} {
		a.requireNoError(os.Chtimes(source+suffix, time.Time{}, modTime))
		a.putLocalFile("takes.db"+suffix, source+suffix)
		syncDevices(a, b)
	}
	testutil.RequireEqual(t, []string{"ok 0"}, b.readDatabases("takes.db"))
	a.linkLog("takes.db")
	syncDevices(a, b)
	testutil.RequireEqual(t, []string{"ok 0 log"}, b.readDatabases("takes.db"))
	expected, err := os.Stat(b.GetPath("takes.db"))
	b.requireNoError(err)
	b.stopSync()
	b.startSync()
	syncDevices(a, b)
	actual, err := os.Stat(b.GetPath("takes.db"))
	b.requireNoError(err)
	testutil.RequireEqual(t, true, os.SameFile(expected, actual))
}

func TestMovedBundleStaysOneUnderANameWithoutAPattern(t *testing.T) {
	a, b := startPair(t, linux, snapshot{library + "/timeline": "0", "archive/notes": "text"})
	expected := b.getEntry(library)
	a.RenamePath(library, "cut-v1")
	expectFiles(snapshot{"cut-v1/timeline": "0", "archive/notes": "text"}, a, b)
	b.stopSync()
	b.RenamePath("cut-v1", "archive/cut-v1")
	b.startSync()
	expectFiles(snapshot{"archive/cut-v1/timeline": "0", "archive/notes": "text"}, a, b)
	actual := a.getEntry("archive/cut-v1")
	testutil.RequireEqual(t, expected.Permanode, actual.Permanode)
	testutil.RequireEqual(t, expected.Content, actual.Content)
}

func TestRestoreOfADirectoryThatAFolderDeletedBringsBackItsStoredLog(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"notes": "text"})
	a.uploadLoggedDatabase("day1/takes.db")
	syncDevices(a, b)
	a.RemovePath("day1")
	expectFiles(snapshot{"notes": "text"}, a, b)
	_, err := b.node.Namespace().Restore(t.Context(), b.project, "day1", namespace.RestoreOptions{})
	b.requireNoError(err)
	syncDevices(a, b)
	testutil.RequireEqual(t, []string{"ok 0 log"}, a.readDatabases("day1/takes.db"))
}

func TestFolderAddRevivesNoFormerBundleWithoutAPattern(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"deleted.scriv/text": "0", "moved.scriv/text": "1", "purged.scriv/text": "2"})
	for _, name := range []string{"deleted", "moved", "purged"} {
		a.RenamePath(name+".scriv", name)
	}
	expectFiles(snapshot{"deleted/text": "0", "moved/text": "1", "purged/text": "2"}, a, b)
	b.requireNoError(b.manager.RemoveFolder(b.getFolder()))
	a.purgePath("purged")
	a.RemovePath("deleted")
	a.RenamePath("moved", "final")
	expectFiles(snapshot{"final/text": "1"}, a)
	b.waitForClaimsOf(a)
	b.addFolder("")
	b.waitForStatus(apitype.FolderBlocked, "copy of a purged")
	b.RemovePath("purged")
	expectFiles(snapshot{"final/text": "1"}, a, b)
}

func TestDefaultRulesOmitNoHistoryOfAMercurialRepository(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"notes": "text"})
	expected := snapshot{"notes": "text", ".hg/requires": "store", ".hg/store/data/cut.tmp/timeline.i": "revlog"}
	a.WriteFiles(expected)
	syncDevices(a, b)
	testutil.RequireEqual(t, expected, b.readFiles())
}

func TestRenameOfADatabaseWithAStoredLogKeepsAConcurrentEdit(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"notes": "text"})
	a.uploadLoggedDatabase("log.db")
	syncDevices(a, b)
	b.setConnected(false)
	sqlitetest.Run(t, a.GetPath("log.db"), sqlitetest.Insert("edit"))
	b.RenamePath("log.db", "takes.db")
	testutil.WaitUntil(t, func() error {
		_, err := b.node.Namespace().GetEntry(t.Context(), b.project, "takes.db")
		return err
	})
	b.setConnected(true)
	syncDevices(a, b)
	testutil.RequireEqual(t, []string{"ok 0 log edit"}, a.readDatabases("*.db"))
}

func TestConflictCopyOfADatabaseHasTheCommitsOfItsStoredLog(t *testing.T) {
	for name, test := range map[string]struct {
		destination string
		expected    []string
	}{
		"keep":   {"takes.db", []string{"ok 0 log"}},
		"rename": {"day1.db", []string{"ok 0 log", "ok other edit"}},
		"delete": {"", []string{"ok other edit"}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{"notes": "text"})
			other := filepath.Join(t.TempDir(), "takes.db")
			sqlitetest.Run(t, other, sqlitetest.Schema+sqlitetest.Insert("other"))
			b.setConnected(false)
			a.uploadLoggedDatabase("takes.db")
			syncDevices(a)
			b.putLocalFile("takes.db", other)
			b.setConnected(true)
			syncDevices(a, b)
			for _, d := range []*device{a, b} {
				testutil.RequireEqual(t, []string{"ok 0 log"}, d.readDatabases("takes.conflict-*.db"))
			}
			sqlitetest.Run(t, b.GetPath("takes.db"), sqlitetest.Insert("edit"))
			syncDevices(a, b)
			if copyName := b.listConflictCopies()[0]; test.destination == "" {
				b.RemovePath(copyName)
			} else {
				b.RenamePath(copyName, test.destination)
			}
			syncDevices(a, b)
			for _, d := range []*device{a, b} {
				testutil.RequireEqual(t, test.expected, d.readDatabases("*.db"))
			}
			if test.destination != "" {
				stored, err := b.node.ReadFile(b.project, test.destination)
				b.requireNoError(err)
				testutil.RequireEqual(t, []string{"0", "log"}, sqlitetest.ReadLabels(t, stored))
			}
		})
	}
}

func TestFolderGetsTheReplacedLogOfADatabase(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"notes": "text"})
	b.stopSync()
	b.setConnected(false)
	a.uploadLoggedDatabase("takes.db")
	other, _ := sqlitetest.GenerateLoggedDatabase(t)
	b.putFile("takes.db", other)
	b.setConnected(true)
	b.waitForClaimsOf(a)
	b.uploadLoggedDatabase("takes.db")
	b.startSync()
	syncDevices(a, b)
	testutil.RequireEqual(t, []string{"ok 0 log"}, b.readDatabases("takes.conflict-*.db"))
}

func TestUploadThatIsConcurrentWithARenameKeepsItsLog(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"log.db": "text"})
	b.setConnected(false)
	a.uploadLoggedDatabase("log.db")
	b.RenamePath("log.db", "takes.db")
	testutil.WaitUntil(t, func() error {
		_, err := b.node.Namespace().GetEntry(t.Context(), b.project, "takes.db")
		return err
	})
	b.setConnected(true)
	syncDevices(a, b)
	testutil.RequireEqual(t, []string{"ok 0 log"}, b.readDatabases("takes.db"))
}

func TestBundleThatIsMovedOnFATStaysOneUnderANameWithoutAPattern(t *testing.T) {
	a, b := startPair(t, foldertest.Rules{LacksStableInodes: true, HasCoarseTimes: true}, snapshot{library + "/timeline": "0"})
	b.RenamePath(library, "cut-v1")
	expectFiles(snapshot{"cut-v1/timeline": "0"}, a, b)
	var violation error
	if !a.getEntry("cut-v1").Content.IsBundle() {
		violation = errors.New("the bundle became a plain directory")
	}
	testutil.ExpectFailure(t, violation)
}

func TestMembersThatSwapNamesOfflineArePublished(t *testing.T) {
	for name, rules := range map[string]foldertest.Rules{"linux": linux, "fat": {LacksStableInodes: true, HasCoarseTimes: true}} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, rules, snapshot{library + "/first": "1", library + "/second": "2"})
			for _, expected := range []snapshot{{library + "/first": "2", library + "/second": "1"}, {library + "/first": "1", library + "/second": "2"}} {
				b.stopSync()
				b.waitForClockTick()
				runShell(t, b.GetPath(library), "mv first third && mv second first && mv third second")
				b.startSync()
				expectFiles(expected, a, b)
			}
		})
	}
}

// linkLog does what an upload does once it has saved the database at path and its log.
func (d *device) linkLog(path string) {
	getContent := func(path string) claim.FileContent {
		entry := d.getEntry(path)
		return claim.FileContent{Permanode: entry.Permanode, Ref: entry.Content.Root.Ref}
	}
	files := namespace.DatabaseFiles{Database: getContent(path), Sidecars: map[string]claim.FileContent{"-wal": getContent(path + "-wal")}}
	applied, err := d.node.Namespace().ApplySidecars(d.T.Context(), d.project, files)
	d.requireNoError(err)
	testutil.RequireEqual(d.T, []string{"-wal"}, applied.Suffixes)
}
