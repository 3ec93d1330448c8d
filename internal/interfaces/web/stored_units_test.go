package web_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDownloadedDatabaseHasTheCommitsOfItsStoredLog(t *testing.T) {
	server := startPeers(t, 1)[0]
	source := filepath.Join(t.TempDir(), "takes.db")
	sqlitetest.CreateLoggedDatabase(t, source)
	page := openPage(t, server, "film")
	page.waitForText("#view", "Upload files")
	page.dropFiles(source, source+"-wal", source+"-shm")
	testutil.WaitUntil(t, func() error {
		if history, err := server.ListHistory(t.Context(), "film/takes.db"); len(history) != 2 {
			return errors.Join(errors.New("the image has not replaced the database"), err)
		}
		return nil
	})
	page.waitForEntries("takes.db")
	page.activateControls("takes.db", "Download")
	testutil.RequireEqual(t, []string{"0", "log"}, sqlitetest.ReadLabels(t, []byte(page.takeDownload(".db"))))
}

func TestPartialCopyIsAConflictUntilItIsRenamed(t *testing.T) {
	const copyPath = "film/Cut.conflict-0123456789ab"
	server := startPeers(t, 1)[0]
	server.WriteFile("film/Cut/timeline", "stored")
	server.ImportBundle(copyPath, "unknown", "local")
	_, err := server.UpdateMetadata(t.Context(), copyPath, apitype.MetadataUpdate{Attributes: map[string]*string{"partial-copy": new("true")}})
	testutil.RequireNoError(t, err)
	page := openPage(t, server, "Conflicts")
	page.waitForText("#view", "Cut.conflict-0123456789ab", "in place of “film/Cut”, of which it may be a partial copy")
	page.waitForResult("Move,Rename", `() => [...document.querySelectorAll('#view button')].map((button) => button.innerText)`)
	page.checkView("conflict-partial-copy")
	page.activateControls("Rename")
	page.submitText("dialog input", "Second")
	page.waitForText("#view", "No conflicts")
	testutil.RequireEqual(t, []string{"Cut", "Second"}, listNames(t, server, "film"))
	testutil.RequireEqual(t, "local", server.ReadFile("film/Second/unknown"))
	testutil.RequireEqual(t, "stored", server.ReadFile("film/Cut/timeline"))
}

func TestSelectedDatabaseIsDeletedBeforeItsLog(t *testing.T) {
	server := startPeers(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	server.ImportFiles("film", "takes.db", database, "notes", "text")
	server.WriteFile("film/takes.db-wal", log)
	page := openPage(t, server, "film", "Sort by name")
	page.waitForEntries("takes.db-wal", "takes.db", "notes")
	page.selectEntries("takes.db-wal", "takes.db")
	page.activateControls("Delete selected", "Delete")
	page.waitForText("#toasts", "Deleted")
	testutil.RequireEqual(t, []string{"notes"}, listNames(t, server, "film"))
}
