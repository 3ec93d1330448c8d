//go:build unix

package cli_test

import (
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPutOfAMemberWaitsForTheCopiesOfItsBundle(t *testing.T) {
	runner := startRunners(t, 1)[0]
	source := createLibrary(t, map[string]string{"event": "1"})
	runner.requireSuccess("put", source, libraryPath)
	for range 2 {
		runner.requireSuccess("put", filepath.Join(source, "event"), libraryPath+"/clip", "--copies", "1")
	}
}

func TestRefusedFileDeletesNothingOfALibraryThatStaysPlain(t *testing.T) {
	runner := startRunners(t, 1)[0]
	runner.server.WriteFile(libraryPath+"/event/data", "0")
	runner.requireSuccess("tag", "add", libraryPath+"/event/data", "final")
	exitCode, _, _ := runner.runCommand("put", createLibrary(t, map[string]string{"event": "1"}), libraryPath)
	testutil.RequireEqual(t, 1, exitCode)
	runner.requireOutput("0", "cat", libraryPath+"/event/data")
}

func TestGetDoesNotWriteTheStoredLogOfAnotherVersion(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	runner.server.WriteFile("film/takes.db", database)
	runner.server.WriteFile("film/takes.db-wal", log)
	testutil.RequireEqual(t, 2, len(runner.readLibrary("film")))
	newer, _ := sqlitetest.GenerateLoggedDatabase(t)
	runner.server.WriteFile("film/takes.db", newer)
	destination := t.TempDir()
	_, _, stderr := runner.runCommand("get", "film", destination)
	testutil.RequireContains(t, stderr, "takes.db-wal", "another version")
	testutil.RequireEqual(t, "0", sqlitetest.Run(t, filepath.Join(destination, "takes.db"), "SELECT label FROM takes;"))
}
