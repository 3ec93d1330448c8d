//go:build unix

package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestReadOfAStoredDatabaseHasTheCommitsOfItsLog(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	destination := filepath.Join(t.TempDir(), "copy.db")
	requireCommits := func(arguments ...string) {
		t.Helper()
		runner.requireSuccess(append([]string{"get", arguments[0], destination}, arguments[1:]...)...)
		image, err := os.ReadFile(destination)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, []string{"0", "log"}, sqlitetest.ReadLabels(t, image))
		runner.requireOutput(string(image), append([]string{"cat"}, arguments...)...)
	}
	for _, directory := range []string{"film/card", libraryPath} {
		path := directory + "/takes.db"
		runner.server.ImportFiles(directory, "takes.db", database, "takes.db-wal", log)
		requireCommits(path)
		if _, err := runner.server.Client.ReadFile(t.Context(), path, client.ReadOptions{}); directory == libraryPath {
			testutil.RequireErrorText(t, "not whole without", err)
		} else {
			testutil.RequireNoError(t, err)
		}
		entry, err := runner.server.GetEntry(t.Context(), path, client.ListOptions{})
		testutil.RequireNoError(t, err)

		newer := filepath.Join(t.TempDir(), "takes.db")
		sqlitetest.Run(t, newer, sqlitetest.Schema+sqlitetest.Insert("newer"))
		runner.requireSuccess("put", newer, path)
		testutil.RequireEqual(t, []string{"newer"}, sqlitetest.ReadLabels(t, []byte(runner.server.ReadFile(path))))
		requireCommits(path, "--version", entry.Version)
	}
}

func TestCommandsDoNotSeparateAStoredDatabaseAndItsLog(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	requireRefusal := func(expected string, arguments ...string) {
		t.Helper()
		exitCode, _, stderr := runner.runCommand(arguments...)
		testutil.RequireEqual(t, true, exitCode != 0)
		testutil.RequireContains(t, stderr, expected)
	}
	path := libraryPath + "/takes.db"
	runner.server.ImportFiles(libraryPath, "takes.db", database, "takes.db-wal", log, "other.db", database, "other.db-wal", "", "other.db-journal", "a diary")
	requireRefusal("not whole without", "mv", path, libraryPath+"/day1.db")
	requireRefusal("part of the database", "mv", path+"-wal", libraryPath+"/day1.db-wal")
	requireRefusal("part of the database", "rm", path+"-wal")
	runner.requireSuccess("rm", path)
	requireRefusal("another database", "mv", libraryPath+"/other.db", path)
	runner.requireSuccess("rm", path+"-wal", libraryPath+"/other.db-journal")
	runner.requireSuccess("mv", libraryPath+"/other.db", path)
	source := createLocalTree(t, t.TempDir(), map[string]string{"takes.db": database, "takes.db-wal": log})
	runner.requireSuccess("put", filepath.Join(source, "takes.db"), "film/")
	requireRefusal("part of the database", "put", filepath.Join(source, "takes.db-wal"), "film/")
	runner.requireSuccess("put", filepath.Join(source, "takes.db-wal"), "film/log.bin")
}
