//go:build linux

package folder_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRenameOrMetadataChangeKeepsTheCommitsOfAStoredLog(t *testing.T) {
	const original = "takes.db"
	for name, test := range map[string]struct {
		path    string
		mode    os.FileMode
		modTime time.Time
	}{
		"rename":           {path: "day1.db"},
		"move":             {path: "day1/takes.db"},
		"chmod":            {path: original, mode: 0o755},
		"touch":            {path: original, modTime: time.Now().Add(-time.Minute)},
		"rename and chmod": {path: "day1.db", mode: 0o755},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{"day1/notes": "text"})
			source := filepath.Join(t.TempDir(), original)
			sqlitetest.CreateLoggedDatabase(t, source)
			a.requireNoError(os.Chtimes(source, time.Time{}, time.Now().Add(-time.Hour)))
			b.stopSync()
			a.putLocalFile(original+"-wal", source+"-wal")
			a.putLocalFile(original, source)
			a.linkLog(original)
			syncDevices(a)
			if test.path != original {
				a.RenamePath(original, test.path)
			}
			if test.mode != 0 {
				a.requireNoError(os.Chmod(a.GetPath(test.path), test.mode))
			}
			a.requireNoError(os.Chtimes(a.GetPath(test.path), time.Time{}, test.modTime))
			syncDevices(a)
			b.waitForClaimsOf(a)
			b.startSync()
			syncDevices(a, b)
			testutil.RequireEqual(t, []string{"ok 0 log"}, b.readDatabases(test.path))
			testutil.RequireEqual(t, test.mode != 0, b.getEntry(test.path).Content.IsExecutable)
			expectedCount := 2 // The uploaded database and its image
			if test.mode != 0 {
				expectedCount++
			}
			testutil.RequireEqual(t, expectedCount, b.countVersions(test.path))
		})
	}
}
