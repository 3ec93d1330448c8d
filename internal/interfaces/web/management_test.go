package web_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startAdministratorAndMember returns two keepers of "film". The second is the device peer1 of the member markup.
func startAdministratorAndMember(t *testing.T) (administrator, member *apitest.Server) {
	testutil.FindProgram(t, "chromium")
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{MemberName: markup})
	mesh.CreateProject(apitest.Project)
	return apitest.StartServer(t, mesh.Nodes[0]), apitest.StartServer(t, mesh.Nodes[1])
}

func TestProjectIsMadePrivateAndAccessIsGivenAndEnded(t *testing.T) {
	administrator, member := startAdministratorAndMember(t)
	page, memberPage := openPage(t, administrator, "Settings of film", "Make private"), openPage(t, member)
	page.waitForText("dialog", "peer1 ("+markup+")")
	page.activateControls("Make it private")
	page.waitForText("#view", "Private project", "No access")
	memberPage.waitForText("#view", "Private", "You have no access")

	page.activateControls("Give access")
	page.setValue("dialog [name=member]", markup)
	page.setValue("dialog [name=role]", "read")
	page.setValue("dialog [name=until]", "2099-01-01")
	page.activateControls("Save")
	page.waitForText("#view", "Can only read", "Until Jan 1, 2099")
	page.checkView("access")
	memberPage.waitForText("#view", "You can only read it")
	memberPage.activateControls("film", "New folder")
	memberPage.submitText("dialog input", "mine")
	memberPage.waitForText("dialog", "has no write access", "in the project’s settings")

	page.activateControls("End the access of "+markup, "End their access")
	page.waitForText("#view", "No access")
	page.activateControls("Open to all members", "Open to all")
	page.waitForText("#view", "Open project")
}

func TestInviteIsCanceledAndAMemberIsRemovedAfterAWarning(t *testing.T) {
	administrator, member := startAdministratorAndMember(t)
	_, err := member.CreateProjects(t.Context(), "own")
	testutil.RequireNoError(t, err)
	member.WriteFile("own/only-copy.mov", "footage")
	page := openPage(t, administrator)
	page.waitForText("#view", "own")
	page.createInvite("colourist", "guest")
	page.waitForText("#view", "Open invites", "Guest")
	page.activateControls("Cancel the invite for colourist")
	page.waitForText("#toasts", "Canceled the invite")
	invites, err := administrator.ListInvites(t.Context())
	testutil.RequireEqual(t, true, err == nil && len(invites) == 0)

	page.setValue("#view input", "PEER1")
	page.waitForResult("1", `() => document.querySelectorAll('#view tbody tr').length`)
	page.activateControls("Check peer1", "Remove the member")
	page.waitForText("dialog", "Only these devices may hold", "own/only-copy.mov")
	page.activateControls("Remove for good")
	page.waitForText("#view", "Revoked")
}

func TestDeviceThatIsOffIsShownAndRevoked(t *testing.T) {
	administrator, member := startAdministratorAndMember(t)
	member.Stop()
	page := openPage(t, administrator, "Devices", "Check peer1")
	page.waitForText("dialog", "does not answer", "Unknown")
	page.activateControls("Revoke this device", "Revoke for good")
	page.waitForText("#view", "Revoked")
}

func TestSpaceIsFreedOnlyWithEnoughCopies(t *testing.T) {
	servers := startPeers(t, 3)
	servers[0].WriteFile("film/clip.mov", apitest.GenerateContent(1, 300_000))
	servers[1].SyncProjects()
	servers[2].SyncProjects()
	page := openPage(t, servers[0], "film", "clip.mov", "Free space here", "Free space")
	page.waitForText("#toasts", "Freed")
	testutil.RequireEqual(t, apitype.AvailabilityEvicted, getEntry(t, servers[0], "film/clip.mov").Availability)

	other := openPage(t, servers[1], "Settings of film", "Remove film from this device", "Remove from this device")
	other.waitForText("dialog [role=alert]", "clip.mov")
	testutil.RequireEqual(t, true, getEntry(t, servers[1], "film/clip.mov").Complete)
	page.activateControls("Projects", "Settings of film", "Remove film from this device", "Remove from this device", "Projects")
	page.waitForText("#view", "Not on this device")
}

func TestDiskIsChosenAtSetupAndRemovedLater(t *testing.T) {
	testutil.FindProgram(t, "chromium")
	t.Parallel()
	disk := testutil.MountDisk(t, 64<<20, "")
	page, _ := openSetup(t)
	page.activateControls("Create a new mesh")
	page.setValue("[name=member_name]", "archivist")
	page.submitText("[name=device_name]", "archive")
	page.activateControls("Later", "Use another disk")
	page.setValue("[name=local]", disk.Directory)
	page.startPeer(true)
	page.activateControls("Space")
	page.waitForText("#view", disk.Directory, "In use")
	page.checkView("disks")
	page.activateControls("Remove "+disk.Directory, "Empty the disk")
	page.waitForResult("0", `() => document.querySelectorAll('#view .list li').length`)
	page.activateControls("Add a disk")
	page.submitText("dialog [name=local]", disk.Directory)
	page.waitForText("#view", disk.Directory, "In use")
}
