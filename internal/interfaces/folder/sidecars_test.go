//go:build linux

package folder_test

import (
	"path/filepath"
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
