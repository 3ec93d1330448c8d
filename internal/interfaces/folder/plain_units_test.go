//go:build linux

package folder_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/logpairing"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// Format 1 stored bundles file by file, and the sidecar files of a database as files of their own.

func TestIdleDatabaseWithItsStoredLogDoesNotReplaceANewerOne(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		path         string
		hasLostState bool
	}{"alone": {path: "takes.db"}, "lost state": {"takes.db", true}, "in a library": {path: library + "/takes.db"}} {
		t.Run(name, func(t *testing.T) {
			a, b := startPlainPair(t)
			source := filepath.Join(t.TempDir(), "takes.db")
			sqlitetest.CreateLoggedDatabase(t, source)
			for _, suffix := range []string{"", "-wal"} {
				a.putLocalFile(test.path+suffix, source+suffix)
			}
			a.requireNoError(logpairing.LinkDatabase(t.Context(), a.node.Namespace(), a.project, test.path, time.Minute))
			syncDevices(a, b)
			if b.stopSync(); test.hasLostState {
				b.requireNoError(os.RemoveAll(b.getPeerPath("folders")))
			}
			runShell(t, filepath.Dir(b.GetPath(test.path)), "cp -p '"+source+"' '"+source+"-wal' .")
			sqlitetest.Run(t, a.GetPath(test.path), sqlitetest.Insert("A"))
			a.scanFolder()
			b.waitForClaimsOf(a)
			expectedClaims := a.summarizeClaims()
			b.startSync()
			syncDevices(a, b)
			testutil.RequireEqual(t, []any{expectedClaims, []string{"ok 0 log A"}}, []any{b.summarizeClaims(), b.readDatabases(test.path)})
		})
	}
}

func TestIdlePlainRepositoryWithAnIgnoredFileDoesNotReplaceANewerOne(t *testing.T) {
	a, b := startPair(t, linux, nil)
	a.putFile(".git/HEAD", "first")
	expectFiles(snapshot{".git/HEAD": "first"}, a, b)
	b.stopSync()
	b.WriteFile(".git/config~", "only here")
	a.WriteFile(".git/HEAD", "second")
	a.scanFolder()
	b.waitForClaimsOf(a)
	b.startSync()
	expectContents([]string{"first", "only here", "second"}, a, b)
	testutil.RequireEqual(t, ".git/HEAD", a.findPath("second"))
}

func TestRestoredBackupOfAPlainLibraryDoesNotReplaceItsBundle(t *testing.T) {
	testutil.FindProgram(t, "rsync")
	a, b := startPlainPair(t)
	runShell(t, b.Root, "rsync -a ./ ../backup/")
	a.putFile(library+"/settings", "later")
	expectLibraries([]snapshot{{"event/data": "0", "settings": "later"}}, a, b)
	b.receiveWhileStopped(a, func() { a.WriteFile(library+"/event/data", "saved") })
	runShell(t, b.Root, restoreCommand)
	expectHeldRollback(b, a, func() {})
}

func TestOldCopiesOfDeletedAndPurgedPlainLibrariesAreNotPublished(t *testing.T) {
	a, b := startCarriedPair(t, true)
	files := snapshot{"Deleted.fcpbundle/event/timeline": "v1", "Purged.fcpbundle/interview": "v2"}
	for path, content := range files {
		a.putFile(path, content)
	}
	a.purgePath("Purged.fcpbundle")
	for _, path := range []string{"Deleted.fcpbundle", "Purged.fcpbundle"} {
		if _, err := a.node.Namespace().Delete(t.Context(), a.project, path, namespace.DeleteOptions{IsRecursive: true}); !errors.Is(err, errcode.NotFound) {
			a.requireNoError(err)
		}
	}
	b.waitForClaimsOf(a)
	b.WriteFiles(files)
	b.addFolder("")
	b.waitForStatus(apitype.FolderBlocked, "copy of a purged")
	b.waitForFiles(snapshot{"Purged.fcpbundle/interview": "v2"})
	a.waitForFiles(snapshot{})
}

func TestDeleteInAPlainLibraryOutlastsADelayOfItsConversion(t *testing.T) {
	a, b := startPlainPair(t)
	b.stopSync()
	a.WriteFile(library+"/event/data", "AA")
	a.scanFolder()
	b.waitForClaimsOf(a)
	b.RemovePath(library + "/settings")
	// The absence then becomes final between two attempts of the conversion.
	b.runBefore("ListNames", library+"/event", func() { time.Sleep(saverule.AbsenceDelay / 2) })
	b.startSync()
	expectLibraries([]snapshot{{"event/data": "AA", "settings": "0"}, {"event/data": "0"}}, a, b)
}
