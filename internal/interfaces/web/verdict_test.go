package web_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	safeTitle   = "Safe to erase the original"
	unsafeTitle = "Do not erase the original yet"
)

// writeCard writes a local directory "card" with a small index and clipCount large clips. It returns its path and their content.
func writeCard(t *testing.T, seed byte, clipCount int) (path string, files map[string]string) {
	path, files = filepath.Join(t.TempDir(), "card"), map[string]string{"index.xml": fmt.Sprint("index of card ", seed)}
	for index := range clipCount {
		files[fmt.Sprintf("clips/%d.bin", index)] = apitest.GenerateContent(10*seed+byte(index), 1_100_000)
	}
	for name, content := range files {
		writeLocalFile(t, path, name, content)
	}
	return path, files
}

// chooseDirectory uses the picker of a system whose file names are all valid Unicode.
func (p *tab) chooseDirectory(path string) {
	p.t.Helper()
	p.chooseDirectoryOnPlatform(path, "MacIntel")
}

func (p *tab) chooseDirectoryOnPlatform(path, platform string) {
	p.t.Helper()
	p.evaluateScript(`(value) => Object.defineProperty(navigator, 'platform', { value, configurable: true })`, platform)
	p.runActions(chromedp.SetUploadFiles(chromedp.CSS("input[webkitdirectory]"), []string{path}))
}

// waitForUnsafeVerdict waits until the details have all of expected, and nothing on the page says that erasing is safe.
func (p *tab) waitForUnsafeVerdict(expected ...string) {
	p.t.Helper()
	p.waitForText("#details", expected...)
	p.waitForResult("false", `(title) => document.body.innerText.includes(title)`, safeTitle)
}

func requireFiles(t *testing.T, server *apitest.Server, directory string, expected map[string]string) {
	t.Helper()
	for name, content := range expected {
		if server.ReadFile(directory+"/"+name) != content {
			t.Fatalf("file %s/%s has other content than the card", directory, name)
		}
	}
}

func TestPartlyUploadedCardIsUnsafeInEveryTabAndFollowsItsRename(t *testing.T) {
	servers := startPeers(t, 3)
	card, files := writeCard(t, 1, 5)
	page, gate := openGatedPage(t, servers[0], "film")
	gate.holdRequests(isLargeUpload)
	page.chooseDirectory(card)
	page.waitForText("#uploads", "1 of 6 files")
	page.activateControls("Details of card", "Rename")
	page.submitText("dialog input", "A001")
	page.waitForText("#details h2", "A001")
	page.waitForUnsafeVerdict(unsafeTitle, "1 of 6 files saved", "3 copies of 1 file")
	page.checkView("upload-unfinished")
	openPage(t, servers[0], "film", "A001", "index.xml").waitForUnsafeVerdict(unsafeTitle, "1 of 6 files saved")
	otherDevice := openPage(t, servers[1], "film", "Details of A001", "Verify copies")
	otherDevice.waitForText("#toasts", "3 copies of 1 file")
	otherDevice.waitForUnsafeVerdict("Only the device that a card was uploaded to")

	gate.releaseRequests()
	page.waitForText("#uploads", "6 files saved")
	requireFiles(t, servers[0], "film/A001", files)
	testutil.RequireEqual(t, []string{"A001"}, listNames(t, servers[0], "film"))
	page.waitForText("#uploads", "not verified yet")
	page.activateControls("Verify copies")
	page.waitForText("#uploads", safeTitle, "“card”, 6 files (5.5 MB)")
	page.checkView("upload-safe")
}

func TestCanceledUploadStaysUnsafeAfterAReloadUntilItIsContinued(t *testing.T) {
	servers := startPeers(t, 3)
	card, files := writeCard(t, 1, 2)
	page, gate := openGatedPage(t, servers[0], "film", "Check copies")
	gate.holdRequests(isLargeUpload)
	page.chooseDirectory(card)
	page.waitForText("#uploads", "1 of 3 files")
	page.activateControls("Cancel upload")
	page.waitForText("#uploads", "2 files not uploaded")
	page.runActions(chromedp.Reload())
	page.waitForUnsafeVerdict(unsafeTitle, "1 of 3 files saved", "card/clips/0.bin")

	page = openPage(t, servers[0], "film", "Check copies")
	page.chooseDirectory(card)
	page.waitForText("dialog", "3 names are already in use")
	page.checkView("upload-collision")
	page.activateControls("Continue upload")
	page.waitForText("#details", "not verified yet")
	page.activateControls("Verify copies")
	page.waitForText("#details", safeTitle, "3 files")
	requireFiles(t, servers[2], "film/card", files)
}

func TestSafeVerdictEndsWithAChangeAFailedCheckOrAFrozenOrStoppedPeer(t *testing.T) {
	servers, directory := startPeers(t, 3), t.TempDir()
	writeLocalFile(t, directory, "card/clip.bin", "first take")
	page, gate := openGatedPage(t, servers[0], "film")
	page.chooseDirectory(filepath.Join(directory, "card"))
	page.activateControls("Close", "card", "Check copies")
	page.waitForText("#details", "3 copies confirmed, but not verified yet", "peer1", "peer2")
	page.activateControls("Verify copies")
	page.waitForText("#details", safeTitle, "1 file (10 B)")
	page.checkView("copies")

	gate.holdRequests(func(request *http.Request) bool { return strings.HasPrefix(request.URL.Path, "/v1/verdicts") })
	page.waitForUnsafeVerdict("Checking again")
	gate.releaseRequests()
	page.waitForText("#details", safeTitle)
	gate.holdRequests(isAnyRequest)
	page.waitForUnsafeVerdict("cannot be checked")
	page.waitForText("#header", "pmesh is not answering", "Not answering")
	gate.releaseRequests()
	page.waitForText("#details", safeTitle)

	servers[0].WriteFile("film/card/clip.bin", "other take") // The file count and the size stay equal.
	page.waitForUnsafeVerdict(unsafeTitle, "1 of 1 file replaced")
	servers[0].WriteFile("film/card/clip.bin", "first take")
	page.waitForText("#details", safeTitle)
	servers[2].Stop()
	page.waitForUnsafeVerdict(unsafeTitle, "2 of 3 copies")
	page.checkView("copies-missing")
	servers[2] = servers[2].Restart()
	page.waitForText("#details", safeTitle)

	for _, server := range servers {
		server.Node.FlipStoredBit([]byte("first take"), 0)
	}
	page.activateControls("Verify copies")
	page.waitForUnsafeVerdict(unsafeTitle, "0 of 3 copies")
}

func TestSafeVerdictEndsWhenItsOwnPeerStops(t *testing.T) {
	servers := startPeers(t, 3)
	card, _ := writeCard(t, 1, 0)
	page := openPage(t, servers[0], "film")
	page.chooseDirectory(card)
	page.activateControls("Close", "Details of card")
	page.waitForText("#details", "not verified yet")
	page.activateControls("Verify copies")
	page.waitForText("#details", safeTitle)
	servers[0].Stop()
	page.waitForText("#header", "pmesh is not answering")
	page.waitForUnsafeVerdict()
}

func TestSecondCardWithTheNamesOfAQueuedOneIsKeptApart(t *testing.T) {
	server := startPeers(t, 1)[0]
	firstCard, firstFiles := writeCard(t, 1, 1)
	secondCard, secondFiles := writeCard(t, 2, 1)
	page, gate := openGatedPage(t, server, "film")
	gate.holdRequests(func(request *http.Request) bool { return request.Method == http.MethodPut })
	page.chooseDirectory(firstCard)
	page.waitForText("#uploads", "Uploading 2 files")
	page.chooseDirectory(secondCard)
	page.waitForText("dialog", "already in use", "An upload that has not finished")
	page.activateControls("Keep both")
	page.waitForText("#uploads", "Uploading 4 files")
	gate.releaseRequests()
	page.waitForText("#uploads", "4 files saved")
	requireFiles(t, server, "film/card", firstFiles)
	requireFiles(t, server, "film/card (2)", secondFiles)
}

func TestRetryAsksBeforeItReplacesAFileThatArrivedMeanwhile(t *testing.T) {
	server := startPeers(t, 1)[0]
	card, files := writeCard(t, 1, 1)
	page, gate := openGatedPage(t, server, "film")
	gate.holdRequests(isLargeUpload)
	page.chooseDirectory(card)
	page.waitForText("#uploads", "1 of 2 files")
	page.activateControls("Cancel upload")
	page.waitForText("#uploads", "canceled")
	server.WriteFile("film/card/clips/0.bin", "another card")
	gate.releaseRequests()
	page.activateControls("Try again")
	page.waitForText("#uploads", "arrived meanwhile")
	testutil.RequireEqual(t, "another card", server.ReadFile("film/card/clips/0.bin"))
	page.activateControls("Try again")
	page.waitForText("dialog", "Replace 1 file that arrived meanwhile?", "card/clips/0.bin")
	page.activateControls("Replace")
	page.waitForText("#uploads", "2 files saved")
	requireFiles(t, server, "film/card", files)
}

func TestUploadIntoADeletedDirectoryFailsAndCanBeDismissed(t *testing.T) {
	server := startPeers(t, 1)[0]
	card, _ := writeCard(t, 1, 1)
	page, gate := openGatedPage(t, server, "film", "Check copies")
	gate.holdRequests(isLargeUpload)
	page.chooseDirectory(card)
	page.waitForText("#uploads", "1 of 2 files")
	_, err := server.Delete(t.Context(), "film/card", client.DeleteOptions{Recursive: true})
	testutil.RequireNoError(t, err)
	gate.releaseRequests()
	page.waitForText("#uploads", "1 file not uploaded", "Its folder was deleted")
	_, err = server.GetEntry(t.Context(), "film/card", client.ListOptions{})
	testutil.RequireErrorIs(t, errcode.NotFound, err)
	page.waitForText("#details", "1 of 2 files saved") // The list may still have shown the placeholder of the upload.
	page.activateControls("Close", "Dismiss card", "Dismiss upload")
	page.waitForUnsafeVerdict("has no such upload")
}

func TestCanceledSecondCardDoesNotGetTheVerdictOfTheFirst(t *testing.T) {
	servers := startPeers(t, 3)
	firstCard, _ := writeCard(t, 1, 1)
	secondCard, _ := writeCard(t, 2, 1)
	page := openPage(t, servers[0], "film", "Check copies")
	page.chooseDirectory(firstCard)
	page.waitForText("#details", "not verified yet")
	page.activateControls("Verify copies")
	page.waitForText("#uploads", safeTitle)

	page.chooseDirectory(secondCard)
	page.waitForText("dialog", "2 names are already in use")
	page.activateControls("Cancel")
	page.waitForUnsafeVerdict(unsafeTitle, "was canceled")
	page.runActions(chromedp.Reload())
	page.waitForUnsafeVerdict(unsafeTitle, "was canceled")
	page.activateControls("Dismiss card", "Dismiss upload")
	page.waitForText("#details", safeTitle)

	page.chooseDirectory(secondCard)
	page.activateControls("Keep both")
	page.waitForText("#details", "not verified yet")
	page.activateControls("Verify copies")
	page.waitForText("#details", safeTitle, "the 2 uploads below")
}

func TestWaitForASilentDeviceDoesNotDelayTheNextVerdict(t *testing.T) {
	servers := startPeers(t, 3)
	card, _ := writeCard(t, 1, 0)
	page := openPage(t, servers[0], "film")
	servers[2].Stop()
	page.chooseDirectory(card)
	page.waitForText("#uploads", "peer2 is out of reach")
	// On the page's replaced clock each verdict takes the 5 s of a silent device, and the clock stops 15 s later.
	page.evaluateScript(`() => {
		const getRealTime = performance.now.bind(performance);
		const sendRequest = fetch;
		let hasResponse = false;
		window.fetch = async (url, options) => {
			if (!String(url).includes('/v1/uploads/')) return sendRequest(url, options);
			window.hasReloaded = hasResponse;
			const startTime = performance.now();
			const response = await sendRequest(url, options);
			const body = await response.text();
			const endTime = getRealTime();
			performance.now = () => startTime + 5000 + Math.min(getRealTime() - endTime, 15000);
			hasResponse = true;
			return new Response(body, response);
		};
	}`)
	page.waitForResult("true", `() => window.hasReloaded`)
}
