package web_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestSpaceShowsOldVersionsAndAPendingPurgeThatCanBeCanceled(t *testing.T) {
	_, founder, _ := startMembers(t)
	for seed := range byte(2) {
		founder.WriteFile("film/takes/"+markup, apitest.GenerateContent(seed, 2000))
	}
	page := openPage(t, founder, "Space")
	page.waitForText("#view", "This device stores 4 kB for 1 current file (2 kB) and 1 old version (2 kB).")
	page.runActions(chromedp.Click("#view td a"))
	page.waitForText("#view", "Up one level", "takes")

	_, err := founder.Purge(t.Context(), apitype.PurgeRequest{Path: "film/takes/" + markup, Confirm: true})
	testutil.RequireNoError(t, err)
	page.waitForText("#header", "peer0 has purged 2 versions (4 kB) of “film/takes/"+markup, "once it has run for 7 days more")
	page.waitForText("#view", "Pending purges")
	page.checkView("space")
	page.activateControls("Keep the versions", "Keep on all devices")
	page.waitForText("body", "1 device holds all of the versions")
	testutil.RequireEqual(t, apitest.GenerateContent(1, 2000), founder.ReadFile("film/takes/"+markup))
}

func TestDeviceWithoutASubscriptionShowsAndCancelsAPendingPurge(t *testing.T) {
	_, founder, observer := startMembers(t)
	founder.WriteFile("film/clip", "clip")
	page := openPage(t, observer)
	_, err := founder.Purge(t.Context(), apitype.PurgeRequest{Path: "film/clip", Confirm: true})
	testutil.RequireNoError(t, err)
	page.waitForText("#header", "has purged 1 version", "1 other device has not confirmed")
	page.activateControls("Review", "Keep the versions", "Keep on all devices")
	page.waitForText("#toasts", "Canceled")
	page.waitForResult("false", `() => document.body.innerText.includes('has purged')`)
	openPage(t, founder, "film").waitForEntries("clip")
}

func TestEndedPurgeIsNotOfferedForACancel(t *testing.T) {
	servers := startPeers(t, 2)
	shortenPurgeDelay := func(index int) {
		testutil.RequireNoError(t, config.Update(servers[index].Node.Options.Directory, func(settings *config.Config) { settings.PurgeDelay = time.Second }))
		servers[index] = servers[index].Restart()
	}
	shortenPurgeDelay(0)
	servers[0].WriteFile("film/clip", "clip")
	servers[1].SyncProjects()
	_, err := servers[0].Purge(t.Context(), apitype.PurgeRequest{Path: "film/clip", Confirm: true})
	testutil.RequireNoError(t, err)
	page := openPage(t, servers[0], "Space")
	page.waitForText("#header", "1 other device has not confirmed")
	page.activateControls("Keep the versions")
	servers[1].Stop()
	page.waitForResult("false", `() => document.querySelector('#header').innerText.includes('has not confirmed')`)
	shortenPurgeDelay(1)
	page.waitForResult("false", `() => document.querySelector('#view').innerText.includes('Pending purges')`)
	page.activateControls("Keep on all devices")
	page.waitForText("dialog", "no bytes are left to keep")
}

func TestCancelNamesAnotherPurgeThatCoversThePath(t *testing.T) {
	server := startPeers(t, 2)[0]
	server.WriteFile("film/takes/clip", "first")
	server.WriteFile("film/takes/clip", "second")
	page := openPage(t, server, "Health")
	page.waitForText("#view", "2 of 2 copies")
	request := apitype.PurgeRequest{Path: "film/takes", Confirm: true}
	_, err := server.Prune(t.Context(), apitype.PruneRequest{PurgeRequest: request, KeepLast: 1})
	testutil.RequireNoError(t, err)
	_, err = server.Purge(t.Context(), request)
	testutil.RequireNoError(t, err)
	page.activateControls("Space")
	page.waitForText("#view", "has pruned", "has purged")
	page.evaluateScript(`() => [...document.querySelectorAll('#view li')].find((item) => item.innerText.includes('has pruned')).querySelector('button').click()`)
	const warning = "The purge of “film/takes” is still in force"
	page.waitForText("dialog", warning)
	page.activateControls("Keep on all devices")
	page.waitForText("#toasts", "Canceled", warning)
}
