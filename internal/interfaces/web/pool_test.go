package web_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const listHealthBadges = `() => [...document.querySelectorAll('#view .card')].map((card) => card.querySelector('h2').textContent + ': ' + card.querySelector('.badge').textContent)`

// startMembers starts a founder that keeps the project "film", and a device of another member without subscriptions.
func startMembers(t *testing.T) (mesh *peertest.Mesh, founder, other *apitest.Server) {
	testutil.FindProgram(t, "chromium")
	t.Parallel()
	mesh = peertest.NewMesh(t, 1)
	mesh.CreateProject(apitest.Project)
	return mesh, apitest.StartServer(t, mesh.Nodes[0]), apitest.StartServer(t, mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{MemberName: "<i>editor"}))
}

func TestHealthListsUnsubscribedProjectsWorstFirstAndDevicesShowTheirStatus(t *testing.T) {
	mesh, founder, observer := startMembers(t)
	founder.Node.Options.Release = "v9.1"
	founder = founder.Restart()
	mesh.CreateProject("archive", founder.Node, observer.Node)
	founder.WriteFile("archive/reel", "reel")
	founder.WriteFile("film/"+markup, "clip")
	observer.SyncProjects()
	page := openPage(t, observer, "Devices")
	page.waitForResult("true", `() => {
		const actual = [...document.querySelectorAll('tr')].find((row) => row.innerText.includes('pmesh v9.1'))?.innerText;
		return /Just now\s+[\d.]+ [MGT]B free/.test(actual) || actual;
	}`)
	page.checkView("devices-status")
	page.activateControls("Health")
	page.waitForResult("film: 1 of 2 copies,archive: 2 of 2 copies", listHealthBadges)
	page.waitForText("#view", "Short of copies: 1 of 2 projects", "film/"+markup)
	page.checkView("health")

	founder.Stop()
	page.waitForResult("film: Copies unknown,archive: 1 of 2 copies", listHealthBadges)
	page.waitForResult("0", `() => document.querySelectorAll('#view .success').length`)
	page.checkView("health-unknown")
}

func TestDeviceBecomesAHostRepairsAndLeavesThePool(t *testing.T) {
	mesh, founder, host := startMembers(t)
	_, err := founder.SetProjectCopies(t.Context(), apitest.Project, 1)
	testutil.RequireNoError(t, err)
	founder.WriteFile("film/clip", apitest.GenerateContent(1, 2_000_000))
	page := openPage(t, host, "Pool")
	page.waitForText("#view", "No hosts yet")
	page.activateControls("Become a host")
	page.runActions(chromedp.Click("[name=acceptsAll]"))
	page.submitText("[name=capacity]", "0.001")
	page.waitForText("dialog", "Choose at least one project")
	page.checkView("pool-join")
	page.runActions(chromedp.Click("dialog [value=film]"))
	page.submitText("[name=capacity]", "0.001")
	page.waitForText("#view", "<i>editor · film", "0 B of 1 MB", "1 version is short of copies", "Left to copy\n2 MB")
	page.activateControls("Projects")
	page.waitForText("#view", "pooled on 1 host", "0 of 1 copy", "The pool is too full")

	page.activateControls("Pool", "Change capacity or projects")
	page.submitText("[name=capacity]", "4")
	page.waitForText("#view", "<i>editor · film", "2 MB of 4 MB", "50% full", "Left to copy\n0 B", "Every version in the pool has its copies")
	page.waitForResult("true", `() => [...document.querySelectorAll('.plot')[1].querySelector('polyline').points].some((point) => point.y < 70)`)
	page.checkView("pool")

	// The host's copy counts beside the keeper's, but is not enough alone.
	page.activateControls("Projects")
	page.waitForText("#view", "Kept by 1 device, pooled on 1 host")
	page.waitForResult("0", `() => document.querySelectorAll('#view .notice').length`)
	_, err = founder.Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{apitest.Project}, Mode: apitype.ModeFollow})
	testutil.RequireNoError(t, err)
	page.waitForText("#view", "Kept by 0 devices, pooled on 1 host", "Only one copy")

	page.activateControls("Pool", "Leave the pool", "Start leaving")
	page.waitForText("#view", "This device is still leaving the pool: it holds 1 version of", "Stay in the pool")
	page.waitForResult("null", `() => document.querySelector('dialog')`)
	page.checkView("pool-leaving")
	_, err = founder.JoinPool(t.Context(), apitype.PoolJoinRequest{CapacityBytes: 8_000_000})
	testutil.RequireNoError(t, err)
	// A release needs min_copies confirmations, and the new host gives only one.
	mesh.CreateProject(apitest.Project, mesh.AddNode(founder.Node, peer.InviteOptions{}))
	page.waitForText("#view", "Become a host", "2 MB of 8 MB")
	founder.Stop()
	page.waitForText("#view", "The fill is unknown", "The copies of 1 project are unknown")
	page.checkView("pool-unknown")
}

func TestHostThatStaysKeepsItsProjects(t *testing.T) {
	_, founder, host := startMembers(t)
	_, err := founder.CreateProjects(t.Context(), "empty", "other")
	testutil.RequireNoError(t, err)
	founder.WriteFile("film/clip", apitest.GenerateContent(1, 1_000_000))
	page := openPage(t, host)
	page.waitForText("#view", "empty", "film", "other")
	_, err = host.JoinPool(t.Context(), apitype.PoolJoinRequest{CapacityBytes: 4_000_000, Projects: []string{"empty", "film"}})
	testutil.RequireNoError(t, err)
	page.activateControls("Pool")
	page.waitForText("#view", "1 MB of 4 MB")
	page.activateControls("Leave the pool", "Start leaving")
	page.waitForText("#toasts", "goes on leaving")

	page = openPage(t, host.Restart(), "Pool", "Stay in the pool", "Lend space")
	page.waitForText("#view", "<i>editor · empty, film")
}
