package web_test

import (
	"strconv"
	"testing"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func deleteEntry(t *testing.T, server *apitest.Server, remotePath string) {
	t.Helper()
	_, err := server.Delete(t.Context(), remotePath, client.DeleteOptions{Recursive: true})
	testutil.RequireNoError(t, err)
}

func TestRestoreSelectsTheLastDeletedEntryOfAName(t *testing.T) {
	server := startPeers(t, 1)[0]
	// Permanodes are random. The last directory must not have the lowest.
	var lastName, previousPermanode string
	for index := 0; ; index++ {
		lastName = strconv.Itoa(index)
		server.WriteFile("film/exports/"+lastName, lastName)
		permanode := getEntry(t, server, "film/exports").Permanode
		if deleteEntry(t, server, "film/exports"); index > 0 && permanode > previousPermanode {
			break
		}
		previousPermanode = permanode
	}
	server.WriteFile("film/draft.txt", "written first, deleted last")
	server.WriteFile("film/cut.txt", "written last")
	deleteEntry(t, server, "film/cut.txt")
	moveEntry(t, server, "film/draft.txt", "film/cut.txt")
	deleteEntry(t, server, "film/cut.txt")

	page := openPage(t, server, "film", "Deleted files", "Restore exports")
	page.waitForText("#toasts", "Restored “exports”")
	testutil.RequireEqual(t, []string{lastName}, listNames(t, server, "film/exports"))
	page.activateControls("Restore cut.txt")
	page.waitForText("#toasts", "Restored “cut.txt”")
	testutil.RequireEqual(t, "written first, deleted last", server.ReadFile("film/cut.txt"))
}

func TestDeleteOfADirectoryKeepsWorkThatArrivedDuringItsDialog(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.WriteFile("film/edit/reel/cut.txt", "older")
	page := openPage(t, server, "film", "Details of edit")
	for _, path := range []string{"film/edit/reel/cut.txt", "film/edit/added.txt"} {
		page.activateControls("Delete")
		page.waitForText("dialog", "with everything inside")
		server.WriteFile(path, "newer")
		page.activateControls("Delete")
		page.waitForText("dialog", "meanwhile, so nothing was done")
		testutil.RequireEqual(t, "newer", server.ReadFile(path))
		page.activateControls("Cancel")
	}
	page.activateControls("Delete", "Delete")
	page.waitForText("#toasts", "Deleted “edit”")
}

func TestRenamedDestinationIsNotCreatedAgain(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.ImportFiles("film", "clip.mov", "clip", "selects/other.mov", "other")
	page := openPage(t, server, "film", "clip.mov", "Move", "Open selects")
	page.waitForText(".picker strong", "film/selects")
	moveEntry(t, server, "film/selects", "film/final")
	page.activateControls("Move here")
	page.waitForText("dialog", "“film/selects” no longer exists")

	page.activateControls("Cancel", "final", "New folder")
	moveEntry(t, server, "film/final", "film/locked")
	page.submitText("dialog input", "audio")
	page.waitForText("dialog", "“film/final” no longer exists")
	testutil.RequireEqual(t, []string{"clip.mov", "locked"}, listNames(t, server, "film"))
}

func TestSelectionKeepsEntriesThatNewOnesDisplace(t *testing.T) {
	server := startPeers(t, 1)[0]
	names := writeClips(t, server, 110)
	page := openPage(t, server, "film", "clips")
	page.selectEntries(names[10], names[97], names[98], names[99])
	server.ImportFiles("film/clips", "a", "a", "b", "b", "c", "c")
	page.waitForText(".selection-bar", "4 items selected, 3 not on this page")
	deleteEntry(t, server, "film/clips/"+names[99])
	page.waitForText(".selection-bar", "3 items selected, 2 not on this page")
	page.activateControls("Move selected")
	page.submitText("dialog input", "selects")
	page.waitForText("#toasts", "Moved 3 items")
	testutil.RequireEqual(t, []string{names[10], names[97], names[98]}, listNames(t, server, "film/clips/selects"))
}

func TestConflictOfTwoFilesOfOneClaimShowsTheirDifferences(t *testing.T) {
	servers := startPeers(t, 2)
	servers[0].ImportFiles("film", "a.txt", "first text\n", "b.txt", "second text\n")
	servers[1].SyncProjects()
	page := openPage(t, servers[0], "Activity", "Pause syncing")
	page.waitForText("#header", "No device connected")
	moveEntry(t, servers[0], "film/a.txt", "film/final.txt")
	moveEntry(t, servers[1], "film/b.txt", "film/final.txt")
	page.activateControls("Resume syncing", "Conflicts")
	page.waitForText(".diff", "first text", "second text")
}
