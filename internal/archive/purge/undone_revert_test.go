package purge_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestUndoOfARevertRestoresTheVersionsThatAPurgeHidFromIt(t *testing.T) {
	mesh, devices := startMesh(t, 3)
	owner, editor, reverter, purger := devices[0], devices[1], devices[2], mesh.addDevice(apitype.ModeKeep, true)
	devices = append(devices, purger)
	revertDevice := func(author, reverted *device) {
		syncAll(devices...)
		_, err := author.RevertDevice(t.Context(), apitype.RevertRequest{Device: reverted.Node.DeviceName(), Since: "1h"})
		testutil.RequireNoError(t, err)
	}
	owner.WriteFile("film/day1/edited", "first")
	syncAll(devices...)
	editor.WriteFile("film/day1/edited", "second")
	editor.WriteFile("film/day1/added", "added")
	syncAll(devices...)
	purger.purgePath("film/day1")
	revertDevice(reverter, editor)
	revertDevice(owner, purger)
	testutil.RequireEqual(t, []string{"edited"}, owner.listChildNames("film/day1"))
	for range 2 {
		revertDevice(owner, reverter)
		testutil.RequireEqual(t, []string{"added", "edited"}, owner.listChildNames("film/day1"))
		testutil.RequireEqual(t, []string{"added", "second"}, []string{owner.ReadFile("film/day1/added"), owner.ReadFile("film/day1/edited")})
	}
}
