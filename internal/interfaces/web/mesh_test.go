package web_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestProjectIsCreatedAndAnInvitedDeviceFollowsAndKeepsIt(t *testing.T) {
	t.Parallel()
	founder := apitest.StartServer(t, peertest.NewMesh(t, 1).Nodes[0])
	page := openPage(t, founder)
	page.waitForText("#view", "No projects yet")
	page.activateControls("New project")
	page.submitText("dialog input", markup)
	page.waitForText("#view", markup, "Kept by 1 device")
	founder.WriteFile(markup+"/notes.txt", "call sheet")
	founder.WriteFile(markup+"/script.txt", "scene one")

	page.activateControls("Devices", "Invite a device")
	page.submitText("dialog [name=member]", "<i>editor")
	page.waitForText("dialog", "The invite is ready")
	page.checkView("invite")
	invite, node := page.evaluateScript(`() => document.querySelector('textarea').value`), peertest.NewNode(t, "laptop")
	_, err := peer.Join(t.Context(), peer.JoinOptions{Directory: node.Options.Directory, Invite: invite, DeviceName: "<b>laptop", Config: peertest.NewConfig()})
	testutil.RequireNoError(t, err)
	node.Start()
	page.activateControls("Close")
	page.waitForText("#view", "<b>laptop", "<i>editor")
	page.checkView("devices")

	laptop := apitest.StartServer(t, node)
	page = openPage(t, laptop)
	page.waitForText("#view", "Not on this device")
	page.activateControls("Follow "+markup, markup, "notes.txt")
	page.waitForText("#view", "On other devices")
	page.waitForText("#details", "2 more devices must keep this project")
	page.checkView("follower")
	page.activateControls("Fetch now")
	page.waitForText(".preview", "call sheet")
	testutil.RequireEqual(t, false, getEntry(t, laptop, markup+"/script.txt").Complete)
	page.activateControls("Projects", "Keep "+markup)
	page.waitForText("#view", "Kept by 2 devices")
	page.checkView("projects")
	laptop.SyncProjects()
	testutil.RequireEqual(t, true, getEntry(t, laptop, markup+"/script.txt").Complete)
	page.activateControls("Follow "+markup, "Follow only")
	page.waitForText("#view", "Kept by 1 device")
}

func TestActivityShowsLinksTrafficCopiesAndSavedSpace(t *testing.T) {
	servers, content := startPeers(t, 2), apitest.GenerateContent(3, 1_000_000)
	page := openPage(t, servers[0], "Activity")
	page.waitForText("#view", "peer1", "Local network", "0 B saved")
	for _, name := range []string{"a", "b", "c", "d"} {
		servers[1].WriteFile("film/"+name, content)
	}
	page.waitForResult("true", `() => [...document.querySelector('.plot .series-0 polyline').points].some((point) => point.y < 70)
		&& /[kM]B\/s$/.test(document.querySelector('.plot svg').ariaLabel)`)
	servers[0].SyncProjects()
	page.activateControls("Projects", "Activity")
	page.waitForText("#view", "4 MB", "saved (74%)", "Nothing is waiting", "has at least 2 copies")
	page.checkView("activity")
	servers[1].Stop()
	page.waitForText("#view", "Out of reach", "1 of 2 copies", "Offline", "peer1 (not connected)")
	page.checkView("activity-offline")
}

func TestIncompleteFileIsExplainedAndItsPreviousVersionDownloads(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.WriteFile("film/cut.edl", "first cut")
	server.WriteFile("film/cut.edl", "second cut")
	server.Node.FlipStoredBit([]byte("second cut"), 0)
	_, err := server.VerifyStore(t.Context(), apitype.VerifyRequest{Wait: "1ms"})
	testutil.RequireNoError(t, err)
	page := openPage(t, server, "film", "cut.edl")
	page.waitForText("#view", "Unavailable")
	page.waitForText("#details", "not completely on this device, and no device in reach has it")
	page.activateControls("Download")
	page.waitForText("#toasts", "no device in reach has it")
	page.checkView("incomplete")
	page.activateControls("Download last complete version")
	testutil.RequireEqual(t, "first cut", page.takeDownload(".edl"))
	page.activateControls("Activity")
	page.waitForText("#view", "cut.edl", "0 B of 10 B")
	page.checkView("activity-transfer")
}

func TestPageExplainsOfflineStoppedAndCatchingUpAndRecovers(t *testing.T) {
	servers := startPeers(t, 2)
	servers[1].WriteFile("film/notes.txt", "notes")
	page := openPage(t, servers[0], "film")
	page.waitForEntries("notes.txt")
	servers[1].Stop()
	page.waitForText("#view", "No other device with this project is in reach", "notes.txt")

	err := config.Update(servers[0].Node.Directory(), func(settings *config.Config) { settings.API = servers[0].Address() })
	testutil.RequireNoError(t, err)
	servers[0].Stop()
	page.waitForText("#header", "pmesh is not answering")
	page.checkView("stopped")
	servers[0].Node.WipeStore()
	servers[0].Restart()
	page.waitForText("#view", "still catching up")
	page.checkView("catching-up")
	page.submitText("#header input", "notes")
	page.waitForText("#view", "Still catching up, and so not included: film")
	page.activateControls("film")
	servers[1].Restart()
	page.waitForEntries("notes.txt")
}
