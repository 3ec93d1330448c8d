package web_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestSecondCardWithOtherFileNamesIsNotMergedUnasked(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.WriteFile("film/card/first.mov", "first")
	page := openPage(t, server, "film")
	page.chooseDirectory(writeNamedCard(t, "second.mov"))
	page.waitForText("dialog", "1 name is already in use")
	page.activateControls("Keep both")
	page.waitForText("#uploads", "1 file saved")
	testutil.RequireEqual(t, []string{"first.mov"}, listNames(t, server, "film/card"))
	testutil.RequireEqual(t, []string{"second.mov"}, listNames(t, server, "film/card (2)"))
}

func TestInterruptedUploadWithASuffixCanBeContinued(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.WriteFile("film/card/index.xml", "first card")
	card, files := writeCard(t, 2, 1)
	page, gate := openGatedPage(t, server, "film")
	gate.holdRequests(isLargeUpload)
	page.chooseDirectory(card)
	page.activateControls("Keep both")
	page.waitForText("#uploads", "1 of 2 files")

	page = openPage(t, server, "film")
	page.chooseDirectory(card)
	page.activateControls("Continue upload")
	page.waitForText("#uploads", "2 files saved")
	page.waitForEntries("card", "card (2)")
	requireFiles(t, server, "film/card (2)", files)
	testutil.RequireEqual(t, "first card", server.ReadFile("film/card/index.xml"))
}

func TestPickerKeepsABackslashAndAnMtimeOfZero(t *testing.T) {
	skipWithoutArbitraryNames(t)
	const name = `back\slash.txt`
	server, card, epoch := startPeers(t, 1)[0], writeNamedCard(t, name), time.Unix(0, 0).UTC()
	testutil.RequireNoError(t, os.Chtimes(filepath.Join(card, name), epoch, epoch))
	page := openPage(t, server, "film")
	page.chooseDirectory(card)
	page.waitForText("#uploads", "1 file saved")
	testutil.RequireEqual(t, []string{name}, listNames(t, server, "film/card"))
	testutil.RequireEqual(t, epoch, getEntry(t, server, "film/card/"+name).ModTime)
}

func TestSlowVerdictsLeaveAConnectionForOtherRequests(t *testing.T) {
	server := startPeers(t, 1)[0]
	page, gate := openGatedPage(t, server, "film")
	gate.holdRequests(func(request *http.Request) bool { return request.Method == http.MethodPut })
	for index := range 7 {
		count := strconv.Itoa(index + 1)
		page.chooseDirectory(filepath.Dir(writeLocalFile(t, t.TempDir(), count+"/clip.mov", count)))
		page.waitForText("#uploads", "Uploading "+count+" file")
	}
	var openRequests []*http.Request
	var hasUsedAllConnections atomic.Bool
	gate.holdRequests(func(request *http.Request) bool {
		if request.Method != http.MethodGet || !strings.HasPrefix(request.URL.Path, "/v1/uploads/") {
			return false
		}
		openRequests = append(slices.DeleteFunc(openRequests, func(open *http.Request) bool { return open.Context().Err() != nil }), request)
		hasUsedAllConnections.CompareAndSwap(false, len(openRequests) >= 6)
		return true
	})
	page.waitForText("#uploads", "7 files saved")
	server.WriteFile("film/later.txt", "later")
	page.waitForText("#view", "later.txt")
	page.waitForText("#header", "No device connected")
	testutil.RequireEqual(t, false, hasUsedAllConnections.Load())
}
