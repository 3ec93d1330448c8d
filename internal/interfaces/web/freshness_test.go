package web_test

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// advanceClocks makes ten minutes pass on the page's monotonic and wall clocks. Timers are not affected.
func (p *tab) advanceClocks() {
	p.t.Helper()
	p.evaluateScript(`() => {
		for (const clock of [performance, Date]) {
			const getTime = clock.now.bind(clock);
			clock.now = () => getTime() + 600_000;
		}
	}`)
}

// holdUntilRequested is holdRequests, and returns once a request whose path starts with prefix has arrived.
func (g *gate) holdUntilRequested(t *testing.T, prefix string, isHeld func(*http.Request) bool) {
	t.Helper()
	var hasArrived atomic.Bool
	g.holdRequests(func(request *http.Request) bool {
		hasArrived.CompareAndSwap(false, strings.HasPrefix(request.URL.Path, prefix))
		return isHeld(request)
	})
	testutil.WaitUntil(t, func() error {
		if !hasArrived.Load() {
			return fmt.Errorf("expected a request for %s", prefix)
		}
		return nil
	})
}

func TestHealthWithdrawsACountThatItCannotRepeat(t *testing.T) {
	servers := startPeers(t, 2)
	servers[0].WriteFile("film/clip", "clip")
	servers[1].SyncProjects()
	page, gate := openGatedPage(t, servers[0], "Health")
	page.waitForText("#view", "2 of 2 copies")
	gate.holdUntilRequested(t, "/v1/health", func(request *http.Request) bool { return request.URL.Path == "/v1/health" })
	page.advanceClocks()
	servers[1].Stop()
	page.waitForText("#view", "Counting the copies again")
	page.waitForResult("0", `() => document.querySelectorAll('#view .success').length`)
	gate.releaseRequests()
	page.waitForText("#view", "1 of 2 copies", "peer1", "did not answer")
	page.activateControls("Projects")
	page.waitForText("#view", "Kept by 2 devices", "1 of 2 copies", "peer1", "did not answer")
}

func TestShortProjectIsMarkedWithoutASubscriptionAndInTheSidebar(t *testing.T) {
	mesh, founder, observer := startMembers(t)
	keeper := apitest.StartServer(t, mesh.AddNode(founder.Node, peer.InviteOptions{}))
	mesh.CreateProject(apitest.Project, keeper.Node)
	founder.WriteFile("film/clip", apitest.GenerateContent(1, 300_000))
	keeper.SyncProjects()
	page := openPage(t, observer)
	page.waitForText("#view", "Kept by 2 devices")
	keeper.Stop()
	page.activateControls("Search", "Projects")
	page.waitForText("#view", "Not on this device", "1 of 2 copies")
	page.activateControls("Follow film", "Search")
	page.waitForResult("1 of 2 copies", `() => document.querySelector('#sidebar .dot.danger')?.ariaLabel`)
}

func TestListingIsCurrentAfterAHangOfThePeer(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.WriteFile("film/a", "a")
	page, gate := openGatedPage(t, server, "film")
	page.waitForEntries("a")
	// The hang starts with a load of the listing.
	hasStarted := false
	gate.holdUntilRequested(t, "/v1/listing", func(request *http.Request) bool {
		hasStarted = hasStarted || strings.HasPrefix(request.URL.Path, "/v1/listing")
		return hasStarted
	})
	page.waitForText("#header", "Not answering")
	page.advanceClocks()
	server.WriteFile("film/b", "b")
	gate.releaseRequests()
	page.waitForEntries("a", "b")
	server.WriteFile("film/c", "c")
	page.waitForEntries("a", "b", "c")
}

func TestSpaceAndDevicesAreCurrentOrHidden(t *testing.T) {
	server := startPeers(t, 1)[0]
	spacePage, devicesPage := openPage(t, server, "Space"), openPage(t, server, "Devices")
	spacePage.waitForText("#view", "0 current files")
	for index, expected := range []string{"1 current file", "2 current files"} {
		server.WriteFile(fmt.Sprint("film/", index), "clip")
		spacePage.waitForText("#view", expected)
	}
	devicesPage.waitForText("#view", "Just now")
	server.Stop()
	for _, page := range []*tab{spacePage, devicesPage} {
		page.waitForText("#view", "unknown while pmesh is not answering")
		page.waitForResult("null", `() => document.querySelector('#view table')`)
	}
}

func TestPinnedDirectoryShowsItsMissingFiles(t *testing.T) {
	servers := startPeers(t, 2)
	followProject(t, servers[0])
	servers[1].WriteFile("film/selects/clip.bin", apitest.GenerateContent(1, 300_000))
	servers[0].SyncProjects()
	setPaused(t, servers[0], true)
	page := openPage(t, servers[0], "film", "Details of selects", "Pin")
	page.waitForText("#view", "Pinned", "1 file not here")
	page.waitForText("#details", "1 file not here")
	page.checkView("pinned-missing")
	setPaused(t, servers[0], false)
	page.waitForResult("false", `() => document.body.innerText.includes('not here')`)
}

func TestProgressOmitsATransferThatEndedUnobserved(t *testing.T) {
	servers := startPeers(t, 2)
	disk := offerFiles(t, servers, 1, 5_000_000, 0)
	page := openPage(t, servers[0], "Activity")
	page.waitForText("#view", "of 5 MB · 1 file to go")
	page.activateControls("Search")
	disk.setQuota(math.MaxInt64)
	servers[0].SyncProjects()
	setPaused(t, servers[1], true)
	servers[1].WriteFile("film/later.bin", apitest.GenerateContent(9, 2_000_000))
	disk.setQuota(0)
	setPaused(t, servers[1], false)
	page.activateControls("film")
	page.waitForEntries("clip 0.bin", "later.bin")
	page.advanceClocks()
	page.activateControls("Activity")
	page.waitForText("#view", "of 2 MB · 1 file to go")
}
