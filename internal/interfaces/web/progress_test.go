package web_test

import (
	"fmt"
	"math"
	"strconv"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func followProject(t *testing.T, server *apitest.Server) {
	_, err := server.Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{"film"}, Mode: apitype.ModeFollow})
	testutil.RequireNoError(t, err)
}

// waitForProgress waits until the progress bar with this label has at least minValue, and returns its value.
func (p *tab) waitForProgress(label string, minValue int) (value int) {
	p.t.Helper()
	testutil.WaitUntil(p.t, func() error {
		text, err := p.callScript(`(label) => [...document.querySelectorAll('progress')].find((bar) => bar.ariaLabel === label)?.value`, label)
		if value, _ = strconv.Atoi(text); err == nil && value < minValue {
			return fmt.Errorf("progress bar %q: expected at least %d, actual %s", label, minValue, text)
		}
		return err
	})
	return value
}

func TestFetchOfAFollowerIsShownAsATransfer(t *testing.T) {
	servers := startPeers(t, 2)
	followProject(t, servers[0])
	disk := offerFiles(t, servers, 1, 10_000_000, 3_000_000)
	page := openPage(t, servers[0], "film", "clip 0.bin")
	// The route changes before the peer has the request.
	page.waitForResult("true", `() => {
		const findControl = (label) => [...document.querySelectorAll('a, button')].find((control) => control.innerText.startsWith(label));
		if (!findControl('Fetch now')) return document.body.innerText;
		findControl('Fetch now').click();
		findControl('Activity').click();
		return true;
	}`)
	page.waitForText("#view", "clip 0.bin", "of 10 MB from peer1", "1 file to go")
	disk.setQuota(math.MaxInt64)
	page.waitForText("#view", "Nothing is waiting")
	testutil.RequireEqual(t, true, getEntry(t, servers[0], "film/clip 0.bin").Complete)
}

func TestProgressSurvivesARestart(t *testing.T) {
	servers := startPeers(t, 2)
	offerFiles(t, servers, 1, 20_000_000, 8_000_000)
	page := openPage(t, servers[0], "Activity")
	receivedBytes := page.waitForProgress("Transfer of film/clip 0.bin", 1_000_000)
	setPaused(t, servers[0], true)
	testutil.RequireNoError(t, config.Update(servers[0].Node.Directory(), func(settings *config.Config) { settings.API = servers[0].Address() }))
	servers[0].Restart()
	page.runActions(chromedp.Reload())
	// The file loses its own bar once the paused device finds it unavailable.
	page.waitForProgress("Transfer of film", receivedBytes)
}

func TestManyClipsHaveOneProgressAndAListThatKeepsItsScrollPosition(t *testing.T) {
	servers := startPeers(t, 2)
	disk := offerFiles(t, servers, 25, 3_000_000, 0)
	page := openPage(t, servers[0], "Activity")
	page.waitForText("#view", "of 75 MB", "25 files to go")
	page.evaluateScript(`() => document.querySelector('.scroller').scrollTo(0, 200)`)
	disk.setQuota(16_000_000) // It ends within a clip, which the list then starts with.
	receivedBytes := page.waitForProgress("Transfer of film", 5_000_000)
	testutil.RequireEqual(t, "200", page.evaluateScript(`() => document.querySelector('.scroller').scrollTop`))
	page.runActions(chromedp.Reload())
	page.waitForProgress("Transfer of film", receivedBytes)
	page.waitForText("#view", "of 75 MB")
	page.waitForResult("true", `() => document.querySelector('.transfer li progress').value > 0`)
	page.checkView("activity-transfers")
}

func TestAdviceNamesAKeeperThatIsFullOrHasEvictedTheFile(t *testing.T) {
	servers := startPeers(t, 3)
	servers[0].WriteFile("film/evicted.bin", apitest.GenerateContent(1, 100_000))
	servers[1].SyncProjects()
	servers[2].SyncProjects()
	_, err := servers[1].EvictPath(t.Context(), "film/evicted.bin")
	testutil.RequireNoError(t, err)
	page := openPage(t, servers[0], "film", "evicted.bin")
	page.waitForText("#details", "2 of 3 copies", "peer1 has evicted")
	openPage(t, servers[1], "film", "evicted.bin").waitForText("body", "Evicted", "does not come back unless you fetch it")

	testutil.RequireNoError(t, config.Update(servers[2].Node.Directory(), func(settings *config.Config) { settings.ReserveBytes = 1 << 60 }))
	servers[2].Restart()
	servers[0].WriteFile("film/new.bin", apitest.GenerateContent(2, 1_000_000))
	page.activateControls("new.bin")
	page.waitForText("#details", "2 of 3 copies", "The disk of peer2 is full")
	page.checkView("copies-advice")
}

func TestFollowerPinsAndUnpinsADirectory(t *testing.T) {
	servers := startPeers(t, 2)
	followProject(t, servers[0])
	servers[1].WriteFile("film/selects/first.bin", apitest.GenerateContent(1, 300_000))
	servers[1].WriteFile("film/other.bin", apitest.GenerateContent(2, 300_000))
	page := openPage(t, servers[0], "film", "Details of selects", "Pin")
	page.waitForText("#view", "Pinned", "On other devices")
	servers[1].WriteFile("film/selects/later.txt", apitest.GenerateContent(3, 300_000))
	page.activateControls("selects", "later.txt")
	page.waitForText("#details", "Pinned through the folder “selects”", "Only the first")
	page.activateControls("film", "Details of selects")
	page.waitForText("#details", "Pinned: this device fetches")
	page.checkView("pinned")
	page.activateControls("Unpin")
	page.waitForText("#toasts", "Unpinned “selects”")
	page.selectEntries("other.bin")
	page.activateControls("Pin selected")
	page.waitForText("#toasts", "Pinned “other.bin”")
	pins, err := servers[0].ListPins(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, apitype.PinList{Pins: []apitype.Pin{{Path: "film/other.bin"}}}, pins)
}
