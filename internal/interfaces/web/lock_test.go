package web_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPageNamesTheHolderAndEndsAndTakesTheLock(t *testing.T) {
	servers := startPeers(t, 2)
	servers[0].WriteFile("film/cut.blend", "\x00cut")
	lock, err := servers[0].LockFile(t.Context(), "film/cut.blend")
	testutil.RequireNoError(t, err)
	page := openPage(t, servers[1], "film")
	page.waitForText("#view", "Locked by "+lock.Member)
	page.activateControls("cut.blend")
	page.waitForText("#details", "Locked by "+lock.Member+" ("+lock.Device+")")
	page.activateControls("End their lock", "End lock", "Lock")
	page.waitForText("#view", "Locked by you")
	_, err = servers[0].LockFile(t.Context(), "film/cut.blend")
	testutil.RequireErrorText(t, servers[1].Node.DeviceName(), err)
}
