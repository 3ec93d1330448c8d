package web_test

import (
	"path/filepath"
	"runtime"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// writeNamedCard writes a local directory "card" whose files contain their names, and returns its path.
func writeNamedCard(t *testing.T, names ...string) string {
	path := filepath.Join(t.TempDir(), "card")
	for _, name := range names {
		writeLocalFile(t, path, name, name)
	}
	return path
}

func skipWithoutArbitraryNames(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the file system must accept any bytes in a name")
	}
}

func moveEntry(t *testing.T, server *apitest.Server, source, destination string) {
	t.Helper()
	_, err := server.Move(t.Context(), source, destination)
	testutil.RequireNoError(t, err)
}

// verifyUploads needs open details whose uploads are all saved.
func (p *tab) verifyUploads() {
	p.t.Helper()
	p.waitForText("#details", "not verified yet")
	p.activateControls("Verify copies")
	p.waitForText("#details", safeTitle)
}

// openVerifiedCard uploads and verifies film/card/clip.mov on the first of three peers. The details of "film" are open.
func openVerifiedCard(t *testing.T) ([]*apitest.Server, *tab, *gate) {
	servers := startPeers(t, 3)
	page, gate := openGatedPage(t, servers[0], "film", "Check copies")
	page.chooseDirectory(writeNamedCard(t, "clip.mov"))
	page.verifyUploads()
	return servers, page, gate
}

func TestForeignFileUnderAVerifiedNameIsUnsafe(t *testing.T) {
	servers, page, _ := openVerifiedCard(t)
	page.activateControls("Close")
	moveEntry(t, servers[0], "film/card/clip.mov", "film/interview/clip.mov")
	servers[0].WriteFile("film/card/clip.mov", "another card")
	page.waitForUnsafeVerdict(unsafeTitle, "No upload on this device covers", "film/card/clip.mov")
	page.activateControls("card", "clip.mov")
	page.waitForUnsafeVerdict("has no such upload")
}

func TestPanelIsUnsafeUntilEachCanceledCardIsDismissed(t *testing.T) {
	servers := startPeers(t, 3)
	card, _ := writeCard(t, 1, 1)
	page, gate := openGatedPage(t, servers[0], "film")
	gate.holdRequests(isLargeUpload)
	page.chooseDirectory(card)
	page.waitForText("#uploads", "1 of 2 files")
	for _, name := range []string{"second.mov", "third.mov"} {
		page.chooseDirectory(writeNamedCard(t, "index.xml", name))
		page.activateControls("Cancel")
	}
	gate.releaseRequests()
	page.activateControls("Verify copies")
	page.waitForText("#uploads", unsafeTitle, "was canceled", "dismiss it under")
	page.activateControls("Check copies", "Dismiss card", "Dismiss upload")
	page.waitForResult("1", `() => document.querySelectorAll('[aria-label="Dismiss card"]').length`)
	page.activateControls("Dismiss card", "Dismiss upload")
	page.waitForText("#uploads", safeTitle)
}

func TestUnfinishedUploadStaysUnsafeInAnotherProject(t *testing.T) {
	servers, page, gate := openVerifiedCard(t)
	_, err := servers[0].CreateProjects(t.Context(), "inbox")
	testutil.RequireNoError(t, err)
	card, _ := writeCard(t, 1, 1)
	page.activateControls("inbox")
	page.waitForText("#view h1", "inbox")
	gate.holdRequests(isLargeUpload)
	page.chooseDirectory(card)
	page.waitForText("#uploads", "1 of 2 files")
	moveEntry(t, servers[0], "inbox/card", "film/second")
	page.activateControls("film", "Check copies")
	page.waitForUnsafeVerdict(unsafeTitle, "1 of 2 files saved")
}

func TestRefusedCardDoesNotGetTheVerdictOfTheFirst(t *testing.T) {
	skipWithoutArbitraryNames(t)
	_, page, _ := openVerifiedCard(t)
	page.chooseDirectory(writeNamedCard(t, "caf\u00e9.txt", "cafe\u0301.txt"))
	page.waitForText("#toasts", "Nothing was uploaded", "declared twice")
	page.waitForUnsafeVerdict(unsafeTitle, "has failed")
	page.runActions(chromedp.Reload())
	page.waitForUnsafeVerdict(unsafeTitle, "has failed")
}

func TestDropWithANonUTF8NameIsRefusedAndUnsafe(t *testing.T) {
	skipWithoutArbitraryNames(t)
	t.Parallel()
	for kind, name := range map[string]string{"file": "caf\xe9.mov", "directory": "caf\xe9/clip.mov"} {
		t.Run(kind, func(t *testing.T) {
			_, page, _ := openVerifiedCard(t)
			page.dropFiles(writeNamedCard(t, "ok.mov", name))
			page.waitForText("#toasts", "Nothing was uploaded", "cannot read all of “card”")
			page.waitForUnsafeVerdict(unsafeTitle, "has failed")
		})
	}
}

func TestPickerThatCanOmitNamesIsUnsafeUntilDismissed(t *testing.T) {
	skipWithoutArbitraryNames(t)
	page := openPage(t, startPeers(t, 3)[0], "film", "Check copies")
	page.chooseDirectoryOnPlatform(writeNamedCard(t, "ok.mov", "caf\xe9.mov"), "Linux x86_64")
	page.waitForText("#uploads", "1 file saved", "Verify the copies")
	page.activateControls("Verify copies")
	page.waitForText("#uploads", unsafeTitle, "not valid Unicode")
	page.waitForUnsafeVerdict(unsafeTitle, "not valid Unicode")
	page.activateControls("Dismiss Names that the folder picker may have omitted from card", "Dismiss upload")
	page.waitForText("#uploads", safeTitle, "This covers only 1 file (6 B)")
}
