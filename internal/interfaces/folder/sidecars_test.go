//go:build linux

package folder_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestOnlyRegularFilesAreSidecars(t *testing.T) {
	files := snapshot{"trip-journal/day1": "rain", "takes.db-wal/notes": "text"}
	a, b := startPair(t, linux, files)
	database, _ := sqlitetest.GenerateLoggedDatabase(t)
	added := snapshot{"trip": "", "takes.db": database}
	a.WriteFiles(added)
	a.scanFolder()
	expectFiles(foldertest.MergeSnapshots(files, added), a, b)
}

func TestDatabaseAmongManyNewFilesHasItsLog(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"frames/0": "first"})
	for index := range 300 {
		a.WriteFile(fmt.Sprint("frames/", index+1), fmt.Sprintf("%512d", index))
		if index == 150 {
			sqlitetest.CreateLoggedDatabase(t, a.GetPath("frames/takes.db"))
		}
	}
	syncDevices(a, b)
	testutil.RequireEqual(t, 302, len(b.readFiles()))
	testutil.RequireEqual(t, []string{"ok 0 log"}, b.readDatabases("frames/takes.db"))
}

func TestSyncedFileStaysOrdinaryBesideAnEmptyFile(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"trip-journal": ""})
	a.WriteFile("trip", "")
	a.scanFolder()
	syncDevices(a, b)
	testutil.RequireEqual(t, 1, b.countVersions("trip-journal"))
}

func TestLogOfAnEncryptedDatabaseIsAnOrdinaryFile(t *testing.T) {
	for _, path := range []string{"cast.db", library + "/cast.db"} {
		t.Run(filepath.Dir(path), func(t *testing.T) {
			database, log := sqlitetest.GenerateEncryptedDatabase(t)
			files := snapshot{library + "/timeline": "0", path + "-wal": log}
			a, b := startPair(t, linux, files)
			files[path] = database
			a.WriteFile(path, database)
			expectFiles(files, a, b)
			files[library+"/timeline"] = "BB"
			b.WriteFile(library+"/timeline", "BB")
			expectFiles(files, a, b)
		})
	}
}

func TestIgnoredDatabaseKeepsItsLogThroughAnExchange(t *testing.T) {
	a, b := startPair(t, linux, snapshot{".pmeshignore": "cache.db\n", library + "/timeline": "0"})
	sqlitetest.CreateLoggedDatabase(t, a.GetPath(library+"/cache.db"))
	b.WriteFile(library+"/timeline", "BB")
	b.scanFolder()
	syncDevices(a, b)
	testutil.RequireEqual(t, []any{"BB", []string{"ok 0 log"}}, []any{a.readFiles()[library+"/timeline"], a.readDatabases(library + "/cache.db")})
}

func TestRuleForLogsDoesNotCarryALogToAnotherVersion(t *testing.T) {
	const path = library + "/takes.db"
	a, b := startPair(t, linux, snapshot{".pmeshignore": "*-wal\n*-shm\n", library + "/timeline": "0"})
	sqlitetest.CreateLoggedDatabase(t, a.GetPath(path))
	syncDevices(a, b)
	sqlitetest.Run(t, b.GetPath(path), sqlitetest.Insert("B"))
	syncDevices(b, a)
	testutil.RequireEqual(t, []string{"ok 0 log B"}, a.readDatabases("Cut*/takes.db"))
}

func TestDatabaseThatReplacesAnEmptyFileDoesNotGetItsJournal(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"takes.db": ""})
	killed := sqlitetest.Open(t, a.GetPath("takes.db"))
	killed.Execute("PRAGMA synchronous=OFF; BEGIN;" + sqlitetest.Schema)
	killed.Kill()
	syncDevices(a, b)
	sqlitetest.Run(t, b.GetPath("takes.db"), sqlitetest.Schema+sqlitetest.Insert("B"))
	syncDevices(b, a)
	testutil.RequireEqual(t, []string{"ok B"}, a.readDatabases("takes*.db"))
}

func TestOrphanedLogKeepsADeletedDirectoryAndIsReported(t *testing.T) {
	_, log := sqlitetest.GenerateLoggedDatabase(t)
	a, b := startPair(t, linux, snapshot{"logs/notes": "text", "logs/takes.db-wal": log})
	b.RemovePath("logs")
	a.waitForStatus(apitype.FolderSynced, "takes.db-wal")
}

// uploadLoggedDatabase stores a database with the labels "0" and "log" as two files, as the web page does.
func (d *device) uploadLoggedDatabase(path string) {
	database, log := sqlitetest.GenerateLoggedDatabase(d.T)
	d.putFile(path, database)
	d.putFile(path+"-wal", log)
	d.linkLog(path)
}

func TestOlderVersionOfADatabaseDoesNotGetTheLogOfANewerOne(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"notes": "text"})
	source := filepath.Join(t.TempDir(), "takes.db")
	sqlitetest.Run(t, source, "PRAGMA journal_mode=WAL;"+sqlitetest.Schema+sqlitetest.Insert("first"))
	a.uploadLoggedDatabase("takes.db")
	a.putLocalFile("takes.db", source)
	syncDevices(a, b)
	testutil.RequireEqual(t, []string{"ok first"}, b.readDatabases("takes*.db"))
}

func TestDeleteThatLosesToANewerDatabaseKeepsItsLog(t *testing.T) {
	database, _ := sqlitetest.GenerateLoggedDatabase(t)
	a, b := startPair(t, linux, snapshot{"notes": "text", "takes.db": database})
	a.stopSync()
	a.RemovePath("takes.db")
	a.uploadLoggedDatabase("takes.db")
	a.startSync()
	syncDevices(a, b)
	testutil.RequireEqual(t, []string{"ok 0 log"}, a.readDatabases("takes*.db"))
}

func TestDatabaseIsNotPublishedWhileItIsBeingCopied(t *testing.T) {
	for _, isPreallocated := range []bool{false, true} {
		t.Run(fmt.Sprint("preallocated=", isPreallocated), func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{})
			database, _ := sqlitetest.GenerateLoggedDatabase(t)
			file, err := os.Create(a.GetPath("takes.db"))
			a.requireNoError(err)
			if isPreallocated {
				a.requireNoError(file.Truncate(int64(len(database))))
			}
			_, err = file.WriteString(database[:4096])
			a.requireNoError(err)
			a.stopSync()
			a.startSync()
			a.waitForStatus(apitype.FolderSyncing, "open for writing")
			_, err = file.WriteString(database[4096:])
			a.requireNoError(errors.Join(err, file.Close()))
			expectFiles(snapshot{"takes.db": database}, a, b)
			testutil.RequireEqual(t, 1, b.countVersions("takes.db"))
		})
	}
}

func TestConcurrentLogsOfAnEncryptedDatabaseAreBothReceived(t *testing.T) {
	database, log := sqlitetest.GenerateEncryptedDatabase(t)
	a, b := startPair(t, linux, snapshot{"cast.db": database})
	a.setConnected(false)
	a.WriteFile("cast.db-wal", log+"A")
	b.WriteFile("cast.db-wal", log+"B")
	a.scanFolder()
	b.scanFolder()
	a.setConnected(true)
	expectContents(slices.Sorted(slices.Values([]string{database, log + "A", log + "B"})), a, b)
}

func TestDatabaseThatIsRenamedOverAnotherDoesNotGetItsLog(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"notes": "text"})
	sqlitetest.CreateLoggedDatabase(t, a.GetPath("takes.db"))
	sqlitetest.Run(t, a.GetPath("other.db"), "PRAGMA journal_mode=WAL;"+sqlitetest.Schema+sqlitetest.Insert("other"))
	syncDevices(a, b)
	a.RenamePath("other.db", "takes.db")
	syncDevices(a, b)
	testutil.RequireEqual(t, [][]string{{"ok other"}, {"ok other"}}, [][]string{a.readDatabases("*.db"), b.readDatabases("*.db")})
}

func TestShrinkingCommitOfAnExclusiveConnectionIsPublished(t *testing.T) {
	a, b := startPair(t, linux, nil)
	a.stopSync()
	sqlitetest.OpenShrunkenDatabase(t, a.GetPath("takes.db"))
	a.startSync()
	syncDevices(a, b)
	testutil.RequireEqual(t, []string{"ok kept"}, b.readDatabases("takes.db"))
}
