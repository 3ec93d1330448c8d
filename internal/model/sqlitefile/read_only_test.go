//go:build linux

package sqlitefile_test

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

type readOnlyDirectory struct{ sqlitefile.Directory }

func (readOnlyDirectory) OpenWritable(string) (sqlitefile.WritableFile, error) {
	return nil, fs.ErrPermission
}

func TestReadOnlyDatabaseLosesOnlyAnEmptyLog(t *testing.T) {
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	root, err := os.OpenRoot(t.TempDir())
	testutil.RequireNoError(t, err)
	defer root.Close()
	directory := readOnlyDirectory{sqlitefile.RootDirectory{Root: root}}
	testutil.RequireNoError(t, errors.Join(root.WriteFile("takes.db", []byte(database), 0o444), root.WriteFile("takes.db-wal", []byte(log), 0o644)))
	testutil.RequireErrorIs(t, fs.ErrPermission, sqlitefile.MergeSidecars(directory, "takes.db"))
	testutil.RequireEqual(t, true, sqlitefile.HasSidecars(directory, "takes.db"))
	testutil.RequireNoError(t, errors.Join(root.WriteFile("takes.db-wal", nil, 0o644), sqlitefile.MergeSidecars(directory, "takes.db")))
	testutil.RequireEqual(t, false, sqlitefile.HasSidecars(directory, "takes.db"))
}
