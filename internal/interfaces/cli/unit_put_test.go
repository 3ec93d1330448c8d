//go:build unix

package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/client"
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

func TestGetDoesNotWriteTheStoredLogOfAnotherVersion(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	runner.server.WriteFile("film/takes.db", database)
	runner.server.WriteFile("film/takes.db-wal", log)
	newer, _ := sqlitetest.GenerateLoggedDatabase(t)
	runner.server.WriteFile("film/takes.db", newer)
	destination := t.TempDir()
	_, _, stderr := runner.runCommand("get", "film", destination)
	testutil.RequireContains(t, stderr, "takes.db-wal", "another version")
	testutil.RequireEqual(t, "0", sqlitetest.Run(t, filepath.Join(destination, "takes.db"), "SELECT label FROM takes;"))
}

func TestPutOnAVersionIDDeletesTheLogOfThatVersion(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	base := runner.server.WriteFile("film/takes.db", database)
	runner.server.WriteFile("film/takes.db-wal", log)
	source := createLocalTree(t, t.TempDir(), map[string]string{"takes.db": database, "takes.db-wal": log})
	runner.requireSuccess("put", filepath.Join(source, "takes.db"), "film/takes.db", "--base", base.Version)
	runner.requireOutput("takes.db\n", "ls", "film")
}

func TestPutAppliesTheRulesOfABundleIfOnlyTheDestinationIsOne(t *testing.T) {
	runner, parent := startRunners(t, 1)[0], t.TempDir()
	testutil.RequireNoError(t, os.Rename(createLibrary(t, map[string]string{"event": "1", ".lock": ""}), filepath.Join(parent, "copy")))
	runner.requireSuccess("put", filepath.Join(parent, "copy"), libraryPath)
	testutil.RequireEqual(t, map[string]string{"event": "1"}, runner.readLibrary(libraryPath))
	runner.requireSuccess("mv", libraryPath, "film/copy")
	runner.requireSuccess("put", parent, "film")
	testutil.RequireEqual(t, map[string]string{"event": "1"}, runner.readLibrary("film/copy"))
}

func TestPutKeepsAFileNamedLikeAJournalWhoseContentIsUnavailable(t *testing.T) {
	runners := startRunners(t, 2)
	keeper, follower := runners[0], runners[1]
	follower.requireSuccess("project", "follow", "film")
	keeper.server.WriteFile("film/shoot-journal", strings.Repeat("Monday: rain\n", 10_000))
	testutil.WaitUntil(t, func() error {
		_, err := follower.server.GetEntry(t.Context(), "film/shoot-journal", client.ListOptions{})
		return err
	})
	keeper.server.Stop()
	source := filepath.Join(t.TempDir(), "shoot")
	sqlitetest.Run(t, source, sqlitetest.Schema)
	follower.requireSuccess("put", source, "film/shoot")
	follower.requireOutput("shoot\nshoot-journal\n", "ls", "film")
}

func TestPutOfASymlinkToABundleReplacesTheBundle(t *testing.T) {
	runner, link, expected := startRunners(t, 1)[0], filepath.Join(t.TempDir(), "current"), map[string]string{"event": "1"}
	runner.requireSuccess("put", createLibrary(t, map[string]string{"deleted": "0"}), libraryPath)
	testutil.RequireNoError(t, os.Symlink(createLibrary(t, expected), link))
	runner.requireSuccess("put", link, libraryPath)
	testutil.RequireEqual(t, expected, runner.readLibrary(libraryPath))
}
