//go:build unix

package cli_test

import (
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

func readLabels(t *testing.T, runner commandRunner, path string) []string {
	_, image, _ := runner.runCommand("cat", path)
	return sqlitetest.ReadLabels(t, []byte(image))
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

// uploadFile stores one file of the project film with the mtime modTime, in seconds, and returns its version.
func (r commandRunner) uploadFile(name, content string, modTime int64, base string) string {
	entry, err := r.server.PutFile(r.t.Context(), "film/"+name, strings.NewReader(content), client.PutOptions{ModTime: time.Unix(modTime, 0), Base: base})
	testutil.RequireNoError(r.t, err)
	return entry.Version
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

func TestLogWithoutALinkIsNeverApplied(t *testing.T) {
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	backup, _ := sqlitetest.GenerateLoggedDatabase(t)
	for name, commands := range map[string][][]string{
		"backup with an mtime between": {},
		"restored directory":           {{"rm", "-r", "film/card"}, {"restore", "film/card"}},
		"move to another project":      {{"project", "create", "archive"}, {"mv", "film/card", "archive/card"}, {"mv", "archive/card", "film/card"}},
	} {
		t.Run(name, func(t *testing.T) {
			runner, output := startRunners(t, 1)[0], t.TempDir()
			runner.uploadFile("card/takes.db", database, 1000, "")
			runner.uploadFile("card/takes.db-wal", log, 3000, "")
			runner.uploadFile("card/takes.db", backup, 2000, "")
			for _, command := range commands {
				runner.requireSuccess(command...)
			}
			runner.requireFailure(1, "not saved together", "cat", "film/card/takes.db")
			runner.requireFailure(1, "not saved together", "mv", "film/card/takes.db", "film/day1.db")
			_, _, stderr := runner.runCommand("get", "film/card", output)
			testutil.RequireContains(t, stderr, "takes.db-wal")
			testutil.RequireEqual(t, backup, readLocalImage(t, filepath.Join(output, "takes.db")))
			runner.requireSuccess("rm", "film/card/takes.db-wal")
			runner.requireOutput(backup, "cat", "film/card/takes.db")
		})
	}
}

func TestAdviceOfARefusedReadLinksTheLog(t *testing.T) {
	runner, output := startRunners(t, 1)[0], t.TempDir()
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	runner.uploadFile("card/takes.db", database, 1000, "")
	runner.uploadFile("card/takes.db-wal", log, 2000, "")
	runner.runCommand("get", "film/card", output)
	runner.requireSuccess("get", "film/card/takes.db-wal", output)
	runner.requireSuccess("put", filepath.Join(output, "takes.db"), "film/card/")
	runner.requireOutput("takes.db\n", "ls", "film/card")
	testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, runner, "film/card/takes.db"))
}

func TestPurgeOfARenamedDatabaseTakesOnlyItsOwnLog(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	nextDatabase, nextLog := sqlitetest.GenerateLoggedDatabase(t)
	textVersion := runner.uploadFile("takes.db-wal", "a diary", 500, "")
	runner.server.ImportFiles("film", "takes.db", database, "takes.db-wal", log)
	history, err := runner.server.ListHistory(t.Context(), "film/takes.db-wal")
	testutil.RequireNoError(t, err)
	runner.requireOutput(log, "cat", "film/takes.db-wal", "--version", history[1].Claim)
	runner.requireSuccess("mv", "film/takes.db", "film/day1.db")
	runner.server.ImportFiles("film", "takes.db", nextDatabase, "takes.db-wal", nextLog)
	runner.requireSuccess("purge", "film/day1.db", "--yes")
	runner.requireFailure(3, "purged", "cat", "film/takes.db-wal", "--version", history[1].Claim)
	runner.requireOutput("a diary", "cat", "film/takes.db-wal", "--version", textVersion)
	testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, runner, "film/takes.db"))
}

func TestRestoreAfterAnUploadSkipsTheDatabaseWithoutItsLog(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	_, earlier := createDatabase(t, "earlier")
	runner.server.WriteFile("film/takes.db", earlier)
	runner.server.ImportFiles("film", "takes.db", database, "takes.db-wal", log)
	for _, expected := range [][]string{{"earlier"}, {"0", "log"}, {"earlier"}} {
		runner.requireSuccess("restore", "film/takes.db")
		testutil.RequireEqual(t, expected, readLabels(t, runner, "film/takes.db"))
	}
}
