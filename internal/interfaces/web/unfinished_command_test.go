package web_test

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestCardThatIsDroppedWithoutADestinationWithdrawsTheVerdictOfItsName(t *testing.T) {
	servers, first, second := startPeers(t, 3), t.TempDir(), t.TempDir()
	writeLocalFile(t, first, "DCIM/clip.bin", "first card")
	writeLocalFile(t, second, "DCIM/clip.bin", "second card")
	page := openPage(t, servers[0], "film")
	page.chooseDirectory(filepath.Join(first, "DCIM"))
	page.activateControls("Close", "DCIM", "Check copies")
	page.waitForText("#details", "not verified yet")
	page.activateControls("Verify copies")
	page.waitForText("#details", safeTitle)

	page.activateControls("Activity")
	page.dropFiles(filepath.Join(second, "DCIM"))
	page.waitForText("#toasts", "Nothing was uploaded")
	page.runActions(chromedp.Reload())
	page.activateControls("film", "DCIM", "Check copies")
	page.waitForUnsafeVerdict(unsafeTitle, "that upload did not start")
	page.activateControls("It was the same card")
	page.waitForText("#details", safeTitle)
}

func TestCancelStopsADeleteOfSeveralFiles(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.ImportFiles("film", "a", "1", "b", "2", "c", "3")
	page, gate := openGatedPage(t, server, "film")
	page.waitForEntries("a", "b", "c")
	page.runActions(chromedp.Click(`[aria-label="Select all"]`))
	gate.holdRequests(func(request *http.Request) bool { return request.Method == http.MethodDelete })
	page.activateControls("Delete selected", "Delete", "Cancel")
	page.waitForResult("null", `() => document.querySelector('dialog')`)
	gate.releaseRequests()
	page.waitForText("#toasts", "Canceled before 2 items")
	testutil.RequireEqual(t, []string{"b", "c"}, listNames(t, server, "film"))
}

func TestRestoreOfADirectoryOffersTheFilesThatStayDeleted(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.WriteFile("film/exports/cut", "cut")
	for _, path := range []string{"film/exports/cut", "film/exports"} {
		_, err := server.Delete(t.Context(), path, client.DeleteOptions{})
		testutil.RequireNoError(t, err)
	}
	page := openPage(t, server, "film", "Deleted files", "Restore exports")
	page.waitForText("#toasts", "without 1 item")
	page.activateControls("Show them", "Restore cut")
	page.waitForText("#toasts", "Restored “cut”")
}

func TestActivityIsNotGreenWhileAHostIsOutOfReach(t *testing.T) {
	mesh, founder, host := startMembers(t)
	secondHost := apitest.StartServer(t, mesh.AddNode(founder.Node, peer.InviteOptions{MemberName: "second"}))
	_, err := founder.SetProjectCopies(t.Context(), apitest.Project, 2)
	testutil.RequireNoError(t, err)
	founder.WriteFile("film/clip", "clip")
	for _, server := range []*apitest.Server{host, secondHost} {
		_, err = server.JoinPool(t.Context(), apitype.PoolJoinRequest{CapacityBytes: 4_000_000})
		testutil.RequireNoError(t, err)
	}
	page := openPage(t, host, "Activity")
	page.waitForText("#view", "Every file of the projects on this device has at least 2 copies")
	secondHost.Stop()
	page.waitForText("#view", "On record, every file has at least 2 copies, but only 1 of 2 hosts")
}
