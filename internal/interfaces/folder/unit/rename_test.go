//go:build linux

package unit

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestUnitThatIsOpenedJustBeforeItsRenameKeepsItsPath(t *testing.T) {
	for name, databasePath := range map[string]string{"takes.db": "takes.db", libraryName: libraryName + "/takes.db", "logs": "logs/day1/takes.db", "edits": "edits/" + libraryName + "/takes.db"} {
		t.Run(name, func(t *testing.T) {
			f, _ := createFixtures(t)
			path := filepath.Join(f.path, databasePath)
			testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
			sqlitetest.Run(t, path, "PRAGMA journal_mode=WAL;"+sqlitetest.Schema)
			var connection *sqlitetest.Connection
			f.parent.hook = func(operation string) error {
				if operation == "Rename" {
					f.parent.hook, connection = nil, sqlitetest.Open(t, path)
					connection.Execute("SELECT * FROM takes;")
				}
				return nil
			}
			source, destination := leaf.Location{Parent: f.parent, Name: name, Path: name}, leaf.Location{Parent: f.parent, Name: "new " + name, Path: "new " + name}
			testutil.RequireErrorIs(t, localfs.ErrInUse, f.Rename(source, destination))
			connection.Execute(sqlitetest.Insert("committed"))
			connection.Close()
			testutil.RequireNoError(t, f.Rename(source, destination))
			testutil.RequireEqual(t, "committed", sqlitetest.Run(t, filepath.Join(f.path, "new "+databasePath), "SELECT label FROM takes;"))
			testutil.RequireEqual(t, 1, len(readTree(t, f.path)))
		})
	}
}
