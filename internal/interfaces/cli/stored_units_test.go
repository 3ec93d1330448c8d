//go:build unix

package cli_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPutOfABundleDeletesNothingInAPlainDirectoryOfALibrary(t *testing.T) {
	runner := startRunners(t, 1)[0]
	runner.requireSuccess("put", createLibrary(t, map[string]string{"event/clip": "0", "Titles.fcpxmld/old": "0"}), libraryPath)
	titles := createLocalTree(t, filepath.Join(t.TempDir(), "Titles.fcpxmld"), map[string]string{"info": "1"})
	runner.requireSuccess("put", titles, libraryPath+"/event/")
	runner.requireSuccess("put", titles, libraryPath+"/Titles.fcpxmld")
	testutil.RequireEqual(t, map[string]string{"event/clip": "0", "event/info": "1", "Titles.fcpxmld/info": "1"}, runner.readLibrary(libraryPath))
}

func TestGetThroughASymlinkReplacesTheBundle(t *testing.T) {
	runner, library, link := startRunners(t, 1)[0], createLibrary(t, map[string]string{"deleted": "0"}), filepath.Join(t.TempDir(), "current")
	testutil.RequireNoError(t, os.Symlink(library, link))
	runner.requireSuccess("put", createLibrary(t, map[string]string{"event": "1"}), libraryPath)
	runner.requireNotices(0, []string{"Cut.replaced-"}, "get", libraryPath, link+"/")
	_, err := os.Stat(filepath.Join(link, "deleted"))
	testutil.RequireErrorIs(t, os.ErrNotExist, err)
}

func TestEachRestoreOfADatabaseGivesItsFormerState(t *testing.T) {
	const path = "film/card/takes.db"
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	newer := filepath.Join(t.TempDir(), "takes.db")
	sqlitetest.Run(t, newer, sqlitetest.Schema+sqlitetest.Insert("newer"))
	for name, test := range map[string]struct {
		commands [][]string
		name     string
		expected []string
	}{
		"delete":    {[][]string{{"rm", path}, {"restore", path}}, "takes.db", []string{"0", "log"}},
		"rename":    {[][]string{{"put", newer, path}, {"mv", path, "film/card/day1.db"}, {"restore", "film/card/day1.db"}}, "day1.db", []string{"0", "log"}},
		"second":    {[][]string{{"put", newer, path}, {"restore", path}, {"restore", path}}, "takes.db", []string{"newer"}},
		"third":     {[][]string{{"put", newer, path}, {"restore", path}, {"restore", path}, {"restore", path}}, "takes.db", []string{"0", "log"}},
		"directory": {[][]string{{"rm", "-r", "film/card"}, {"restore", "film/card"}}, "takes.db", []string{"0", "log"}},
	} {
		t.Run(name, func(t *testing.T) {
			runner := startRunners(t, 1)[0]
			runner.server.ImportFiles("film/card", "takes.db-wal", log, "takes.db", database)
			for _, command := range test.commands {
				runner.requireSuccess(command...)
			}
			directory := filepath.Join(t.TempDir(), "copy")
			runner.requireSuccess("get", "film/card", directory)
			testutil.RequireEqual(t, test.expected, readLabels(t, runner, "film/card/"+test.name))
		})
	}
}

// storeOutdatedLog replaces a database that has a stored log, in the way that leaves the log listed.
func storeOutdatedLog(t *testing.T, runner commandRunner) {
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	runner.server.ImportFiles("film/card", "takes.db", database, "takes.db-wal", log)
	newer := filepath.Join(t.TempDir(), "takes.db")
	sqlitetest.Run(t, newer, "PRAGMA journal_mode=WAL;"+sqlitetest.Schema+sqlitetest.Insert("newer"))
	data, err := os.ReadFile(newer)
	testutil.RequireNoError(t, err)
	runner.server.WriteFile("film/card/takes.db", string(data))
}

func readLabels(t *testing.T, runner commandRunner, path string) []string {
	_, image, _ := runner.runCommand("cat", path)
	return sqlitetest.ReadLabels(t, []byte(image))
}

func TestRestoreOfADirectoryPairsNoOutdatedLog(t *testing.T) {
	runner := startRunners(t, 1)[0]
	storeOutdatedLog(t, runner)
	runner.requireSuccess("rm", "-r", "film/card")
	runner.requireSuccess("restore", "film/card")
	testutil.RequireEqual(t, []string{"newer"}, readLabels(t, runner, "film/card/takes.db"))
}

func TestMoveToAnotherProjectPairsNoOutdatedLog(t *testing.T) {
	runner := startRunners(t, 1)[0]
	storeOutdatedLog(t, runner)
	runner.requireSuccess("project", "create", "archive")
	_, _, stderr := runner.runCommand("mv", "film/card", "archive/card")
	testutil.RequireContains(t, stderr, "takes.db-wal", "another version")
	runner.requireSuccess("rm", "film/card/takes.db-wal")
	runner.requireSuccess("mv", "film/card", "archive/card")
	testutil.RequireEqual(t, []string{"newer"}, readLabels(t, runner, "archive/card/takes.db"))
}

func TestMoveOntoADatabaseDeletesItsStoredLog(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	runner.server.ImportFiles("film/card", "takes.db", database, "takes.db-wal", log)
	backup := filepath.Join(t.TempDir(), "backup.db")
	sqlitetest.Run(t, backup, sqlitetest.Schema+sqlitetest.Insert("backup"))
	runner.requireSuccess("put", backup, "film/backup.db")
	runner.requireSuccess("mv", "film/backup.db", "film/card/takes.db")
	runner.requireOutput("takes.db\n", "ls", "film/card")
	runner.requireSuccess("restore", "film/card/takes.db")
	testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, runner, "film/card/takes.db"))
}

func TestReadOfADatabaseBesideAnUnpairedLogIsRefused(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	for index, file := range [][2]string{{"film/takes.db-wal", log}, {"film/takes.db", database}} {
		_, err := runner.server.PutFile(t.Context(), file[0], strings.NewReader(file[1]), client.PutOptions{ModTime: time.Unix(int64(1000+index), 0)})
		testutil.RequireNoError(t, err)
	}
	_, _, stderr := runner.runCommand("cat", "film/takes.db")
	testutil.RequireContains(t, stderr, "takes.db-wal", "may have")
	runner.requireSuccess("rm", "film/takes.db-wal")
	testutil.RequireEqual(t, []string{"0"}, readLabels(t, runner, "film/takes.db"))
}

func TestPinOfADatabaseCoversItsStoredLog(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	runner.server.ImportFiles("film/card", "takes.db", database, "takes.db-wal", log)
	for _, command := range []string{"pin", "unpin"} {
		runner.requireSuccess(command, "film/card/takes.db")
		pins, err := runner.server.ListPins(t.Context())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, command == "pin", strings.Contains(fmt.Sprint(pins), "takes.db-wal"))
	}
}

func TestBackupThatReplacesADatabaseNeverGetsItsLog(t *testing.T) {
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	_, backup := createDatabase(t, "backup")
	const logTime = 3000
	for _, databaseTime := range []int64{1000, 4000} {
		t.Run(fmt.Sprint(databaseTime), func(t *testing.T) {
			runner := startRunners(t, 1)[0]
			for _, file := range []struct {
				path, content string
				modTime       int64
			}{{"film/takes.db", database, databaseTime}, {"film/takes.db-wal", log, logTime}, {"film/backup.db", backup, 2000}} {
				_, err := runner.server.PutFile(t.Context(), file.path, strings.NewReader(file.content), client.PutOptions{ModTime: time.Unix(file.modTime, 0)})
				testutil.RequireNoError(t, err)
			}
			runner.requireSuccess("mv", "film/backup.db", "film/takes.db")
			runner.requireOutput("takes.db\n", "ls", "film")
			if databaseTime < logTime {
				for _, expected := range [][]string{{"0", "log"}, {"backup"}, {"0", "log"}} {
					runner.requireSuccess("restore", "film/takes.db")
					testutil.RequireEqual(t, expected, readLabels(t, runner, "film/takes.db"))
				}
			}
		})
	}
}

func TestPruneKeepsARestoredDatabasePairedWithItsLog(t *testing.T) {
	runners := startRunners(t, 2)
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	runners[1].server.ImportFiles("film/card", "takes.db", database, "takes.db-wal", log)
	runner := runners[0]
	testutil.WaitUntil(t, func() error {
		_, err := runner.server.Client.ReadFile(t.Context(), "film/card/takes.db", client.ReadOptions{Sidecars: apitype.SidecarsApply})
		return err
	})
	runner.server.WriteFile("film/card/takes.db", "other")
	runner.requireSuccess("restore", "film/card/takes.db")
	runner.requireSuccess("prune", "film/card", "--keep-last", "1", "--yes")
	testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, runner, "film/card/takes.db"))
}

// replaceDatabaseBesideItsConflictCopy returns the labels of a conflict copy with a stored log, after command has replaced the other side.
func replaceDatabaseBesideItsConflictCopy(t *testing.T, command string) []string {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	base, err := runner.server.PutFile(t.Context(), "film/card/takes.db", strings.NewReader("text"), client.PutOptions{})
	testutil.RequireNoError(t, err)
	runner.server.ImportFiles("film/card", "takes.db", database, "takes.db-wal", log)
	_, other := createDatabase(t, "other")
	_, err = runner.server.PutFile(t.Context(), "film/card/takes.db", strings.NewReader(other), client.PutOptions{Base: base.Version})
	testutil.RequireNoError(t, err)
	_, listing, _ := runner.runCommand("ls", "film/card")
	copyPath := "film/card/" + regexp.MustCompile(`takes\.conflict-\S+`).FindString(listing)
	testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, runner, copyPath))
	source, backup := createDatabase(t, "backup")
	if command == "mv" {
		source = "film/backup.db"
		runner.server.WriteFile(source, backup)
	}
	runner.requireSuccess(command, source, "film/card/takes.db")
	testutil.RequireEqual(t, []string{"backup"}, readLabels(t, runner, "film/card/takes.db"))
	_, _, stderr := runner.runCommand("rm", "film/card/takes.db-wal")
	testutil.RequireContains(t, stderr, "conflict copy")
	return readLabels(t, runner, copyPath)
}

func createDatabase(t *testing.T, label string) (path, content string) {
	path = filepath.Join(t.TempDir(), label+".db")
	sqlitetest.Run(t, path, sqlitetest.Schema+sqlitetest.Insert(label))
	data, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return path, string(data)
}

func compareWithLoggedLabels(actual []string) error {
	if expected := []string{"0", "log"}; !slices.Equal(expected, actual) {
		return fmt.Errorf("expected the labels %q, actual %q", expected, actual)
	}
	return nil
}

func TestMoveOntoADatabaseKeepsTheLogOfItsConflictCopy(t *testing.T) {
	testutil.RequireNoError(t, compareWithLoggedLabels(replaceDatabaseBesideItsConflictCopy(t, "mv")))
}

func TestPutOntoADatabaseKeepsTheLogOfItsConflictCopy(t *testing.T) {
	testutil.RequireNoError(t, compareWithLoggedLabels(replaceDatabaseBesideItsConflictCopy(t, "put")))
}

func TestMoveOfABackupWithEqualBytesDeletesTheLog(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	runner.server.ImportFiles("film/card", "takes.db", database, "takes.db-wal", log, "backup.db", database)
	runner.requireSuccess("mv", "film/card/backup.db", "film/card/takes.db")
	runner.requireOutput("takes.db\n", "ls", "film/card")
}

func TestRestoreReturnsALogThatWasReplacedBeforeItsDatabase(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	_, other := createDatabase(t, "other")
	writeFile := func(name, content string, modTime int64) { runner.uploadFile(name, content, modTime, "") }
	writeFile("takes.db-wal", log, 2000)
	writeFile("takes.db", database, 1000)
	testutil.RequireNoError(t, compareWithLoggedLabels(readLabels(t, runner, "film/takes.db")))
	writeFile("takes.db-wal", "", 4000)
	writeFile("takes.db", other, 3000)
	runner.requireSuccess("restore", "film/takes.db")
	testutil.RequireNoError(t, compareWithLoggedLabels(readLabels(t, runner, "film/takes.db")))
}

// uploadFile stores one file of the project film with the mtime modTime, in seconds, and returns its version.
func (r commandRunner) uploadFile(name, content string, modTime int64, base string) string {
	entry, err := r.server.PutFile(r.t.Context(), "film/"+name, strings.NewReader(content), client.PutOptions{ModTime: time.Unix(modTime, 0), Base: base})
	testutil.RequireNoError(r.t, err)
	return entry.Version
}

func TestBackupNeverTakesTheLogOfAConflictCopy(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	_, other := createDatabase(t, "other")
	backup, _ := createDatabase(t, "backup")
	testutil.RequireNoError(t, os.Chtimes(backup, time.Time{}, time.Unix(2000, 0)))
	base := runner.uploadFile("takes.db", "text", 1, "")
	version := runner.uploadFile("takes.db", database, 1000, "")
	runner.uploadFile("takes.db-wal", log, 3000, "")
	runner.uploadFile("takes.db", other, 4000, base)
	runner.requireSuccess("put", backup, "film/takes.db")
	testutil.RequireEqual(t, []string{"backup"}, readLabels(t, runner, "film/takes.db"))
	testutil.RequireEqual(t, []string{"0", "log"}, sqlitetest.ReadLabels(t, []byte(runner.requireSuccess("cat", "film/takes.db", "--version", version))))
}

func TestReadOfADatabaseThatIsOlderThanItsPredecessorOmitsNoLog(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	_, backup := createDatabase(t, "backup")
	runner.uploadFile("takes.db", backup, 2000, "")
	runner.uploadFile("takes.db", database, 1000, "")
	runner.uploadFile("takes.db-wal", log, 3000, "")
	runner.requireFailure(1, "takes.db-wal", "cat", "film/takes.db")
}

func TestUploadedBackupDoesNotGetTheLogOfItsPredecessor(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	backup, _ := sqlitetest.GenerateLoggedDatabase(t)
	runner.uploadFile("takes.db", database, 1000, "")
	runner.uploadFile("takes.db-wal", log, 3000, "")
	runner.uploadFile("takes.db", backup, 2000, "")
	var violation error
	if exitCode, image, _ := runner.runCommand("cat", "film/takes.db"); exitCode == 0 && image != backup {
		violation = errors.New("the read applied the log of the previous version")
	}
	testutil.ExpectFailure(t, violation)
}

func TestPurgeOfADatabaseCoversItsStoredLog(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	backup, _ := createDatabase(t, "backup")
	for directory, command := range map[string][]string{"listed": {"ls", "film"}, "replaced": {"put", backup, "film/replaced/takes.db"}, "deleted": {"rm", "-r", "film/deleted"}} {
		path := "film/" + directory + "/takes.db"
		runner.server.ImportFiles("film/"+directory, "takes.db", database, "takes.db-wal", log, "takes.db-journal", "a diary")
		runner.requireSuccess(command...)
		runner.requireSuccess("purge", path, "--yes")
		for suffix, isKept := range map[string]bool{"-wal": false, "-journal": true} {
			versions, _ := runner.server.ListHistory(t.Context(), path+suffix)
			testutil.RequireIdentical(t, path+suffix, isKept, slices.ContainsFunc(versions, func(version apitype.Version) bool { return !version.Deleted }))
		}
	}
}

func TestPruneKeepsTheLogOfAVersionThatStays(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	backup, _ := createDatabase(t, "backup")
	runner.server.ImportFiles("film/card", "takes.db", database, "takes.db-wal", log)
	runner.requireSuccess("put", backup, "film/card/takes.db")
	time.Sleep(10 * time.Millisecond)
	runner.requireSuccess("prune", "film/card/takes.db-wal", "--keep-within", "1ms", "--yes")
	runner.requireSuccess("restore", "film/card/takes.db")
	testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, runner, "film/card/takes.db"))
	runner.requireSuccess("put", backup, "film/card/takes.db")
	time.Sleep(10 * time.Millisecond)
	runner.requireSuccess("prune", "film/card", "--keep-within", "1ms", "--yes")
	versions, _ := runner.server.ListHistory(t.Context(), "film/card/takes.db-wal")
	testutil.RequireEqual(t, false, slices.ContainsFunc(versions, func(version apitype.Version) bool { return version.Size > 0 }))
}

func TestCopiesEvictAndFetchOfADatabaseCoverItsStoredLog(t *testing.T) {
	runners := startRunners(t, 3)
	runner := runners[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	runner.server.ImportFiles("film/card", "takes.db", database, "takes.db-wal", log)
	waitForCopies := func(path string, expected int) {
		testutil.WaitUntil(t, func() error {
			copies, err := runner.server.CountCopies(t.Context(), path, client.CopiesOptions{})
			if err == nil && copies.CopyCount != expected {
				err = fmt.Errorf("%s: expected %d copies, actual %d", path, expected, copies.CopyCount)
			}
			return err
		})
	}
	waitForCopies("film/card", 3)
	runner.requireSuccess("evict", "film/card/takes.db-wal")
	waitForCopies("film/card/takes.db", 2)
	runner.requireSuccess("fetch", "film/card/takes.db")
	waitForCopies("film/card/takes.db-wal", 3)
	runner.requireSuccess("evict", "film/card/takes.db")
	waitForCopies("film/card/takes.db-wal", 2)
}

func TestGetOfADirectoryWritesALogThatAnotherDeviceExtended(t *testing.T) {
	runners, source := startRunners(t, 2), filepath.Join(t.TempDir(), "takes.db")
	sqlitetest.Run(t, source, "PRAGMA journal_mode=WAL;"+sqlitetest.Schema)
	for index, runner := range runners {
		sqlitetest.CommitToLog(t, source, fmt.Sprint(index))
		database, databaseErr := os.ReadFile(source)
		log, err := os.ReadFile(source + "-wal")
		testutil.RequireNoError(t, errors.Join(databaseErr, err))
		if index == 0 {
			runner.uploadFile("card/takes.db", string(database), 1000, "")
		}
		runner.uploadFile("card/takes.db-wal", string(log), int64(2000+index), "")
		runners[1].requireSuccess("wait")
	}
	output := t.TempDir()
	runners[1].requireSuccess("get", "film/card", output)
	testutil.RequireEqual(t, "2", sqlitetest.Run(t, filepath.Join(output, "takes.db"), "SELECT count(*) FROM takes"))
}

func TestDatabaseThatWasStoredWithoutItsFormerLogIsRead(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	_, other := createDatabase(t, "other")
	runner.server.ImportFiles("film/card", "takes.db", database, "takes.db-wal", log)
	runner.server.ImportFiles("film/card", "takes.db", database, "takes.db-wal", "")
	for range 2 {
		runner.requireOutput(database, "cat", "film/card/takes.db")
		runner.requireSuccess("get", "film/card", t.TempDir())
		runner.server.WriteFile("film/card/takes.db", other)
		runner.server.WriteFile("film/card/takes.db", database)
	}
}

func TestPruneAndPurgeFindTheLogOfARenamedDatabase(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	_, backup := createDatabase(t, "backup")
	version := runner.uploadFile("takes.db", database, 1000, "")
	logVersion := runner.uploadFile("takes.db-wal", log, 2000, "")
	runner.uploadFile("takes.db", backup, 3000, "")
	runner.uploadFile("takes.db-wal", "", 4000, "")
	runner.requireSuccess("mv", "film/takes.db", "film/day1.db")
	nextDatabase, nextLog := sqlitetest.GenerateLoggedDatabase(t)
	runner.server.ImportFiles("film", "takes.db", nextDatabase, "takes.db-wal", nextLog)
	runner.requireSuccess("prune", "film", "--keep-last", "2", "--yes")
	testutil.RequireEqual(t, []string{"0", "log"}, sqlitetest.ReadLabels(t, []byte(runner.requireSuccess("cat", "film/day1.db", "--version", version))))
	runner.requireSuccess("purge", "film/day1.db", "--yes")
	runner.requireFailure(3, "purged", "cat", "film/takes.db-wal", "--version", logVersion)
	testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, runner, "film/takes.db"))
}

func TestRefusedEvictionOfALogKeepsItsDatabase(t *testing.T) {
	runners := startRunners(t, 3)
	runner := runners[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	runner.server.ImportFiles("film", "takes.db", database, "takes.db-wal", log)
	for _, other := range runners[1:] {
		other.requireSuccess("wait")
	}
	runners[1].requireSuccess("evict", "film/takes.db-wal")
	runner.requireFailure(1, "nothing was removed", "evict", "film/takes.db")
	for _, other := range runners[1:] {
		other.requireSuccess("pause")
	}
	testutil.RequireEqual(t, []string{"0", "log"}, sqlitetest.ReadLabels(t, []byte(runner.requireSuccess("cat", "film/takes.db"))))
}

func TestPurgeOfADatabaseSparesOtherContentAtThePathOfItsLog(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	_, otherLog := sqlitetest.GenerateLoggedDatabase(t)
	_, backup := createDatabase(t, "backup")
	for name, content := range map[string]string{"text.db": "a diary", "log.db": otherLog} {
		logPath := "film/" + name + "-wal"
		textVersion := runner.uploadFile(name+"-wal", "an earlier diary", 500, "")
		runner.uploadFile(name, database, 1000, "")
		logVersions := []string{runner.uploadFile(name+"-wal", log[:len(log)-1], 1500, ""), runner.uploadFile(name+"-wal", log, 2000, "")}
		runner.uploadFile(name, backup, 3000, "")
		runner.requireSuccess("mv", "film/"+name, "film/renamed-"+name)
		runner.uploadFile(name+"-wal", content, 4000, "")
		runner.requireSuccess("purge", "film/renamed-"+name, "--yes")
		for _, version := range logVersions {
			runner.requireFailure(3, "purged", "cat", logPath, "--version", version)
		}
		testutil.RequireEqual(t, content, runner.requireSuccess("cat", logPath))
		testutil.RequireEqual(t, "an earlier diary", runner.requireSuccess("cat", logPath, "--version", textVersion))
	}
}

func TestUploadedDatabaseDoesNotGetTheLogOfARenamedOne(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	otherDatabase, _ := sqlitetest.GenerateLoggedDatabase(t)
	_, replacement := createDatabase(t, "replacement")
	runner.uploadFile("takes.db", database, 2000, "")
	runner.uploadFile("takes.db-wal", log, 3000, "")
	runner.uploadFile("takes.db", replacement, 4000, "")
	runner.requireSuccess("mv", "film/takes.db", "film/day1.db")
	runner.uploadFile("takes.db", otherDatabase, 1000, "")
	var violation error
	if exitCode, image, _ := runner.runCommand("cat", "film/takes.db"); exitCode == 0 && image != otherDatabase {
		violation = errors.New("the read applied the log of the renamed database")
	}
	testutil.ExpectFailure(t, violation)
}
