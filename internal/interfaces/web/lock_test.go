package web_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPageTakesShowsAndForcesALock(t *testing.T) {
	servers := startPeers(t, 2)
	servers[0].WriteFile("film/cut.blend", "cut")
	servers[1].SyncProjects()
	holder := openPage(t, servers[0], "film", "cut.blend", "Lock")
	holder.waitForText("#details", "Locked by this device")
	holder.waitForText("#view", "Locked by you")

	other := openPage(t, servers[1], "film", "cut.blend")
	other.waitForText("#details", "("+servers[0].Node.DeviceName()+")")
	other.checkView("lock")
	other.activateControls("Delete", "Delete")
	other.waitForText("dialog", "is locked by")
	other.activateControls("Cancel", "End their lock", "End lock")
	holder.waitForText("#details", "Lock it while you edit")
	testutil.RequireEqual(t, true, getEntry(t, servers[0], "film/cut.blend").Lock == nil)
}
