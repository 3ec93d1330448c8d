//go:build unix

package cli_test

import (
	"os"
	"path/filepath"
	"testing"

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
			_, image, _ := runner.runCommand("cat", "film/card/"+test.name)
			testutil.RequireEqual(t, test.expected, sqlitetest.ReadLabels(t, []byte(image)))
		})
	}
}
