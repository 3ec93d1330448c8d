package purge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestFolderOfAFollowerRegainsAFileThatItsDeviceHadErased(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	administrator, editor, directory := devices[0], mesh.addDevice(apitype.ModeFollow, false), t.TempDir()
	administrator.Node.PutFile(mesh.project, "a.mov", []byte(generateClip(1)))
	_, err := editor.AddFolder(t.Context(), "film", directory)
	testutil.RequireNoError(t, err)
	waitForLocalNames(t, directory, "a.mov")
	id := administrator.purgePath("film/a.mov").ID
	finishPurge(id, editor)
	waitForLocalNames(t, directory)
	administrator.cancelPurge(id)
	waitForLocalNames(t, directory, "a.mov")
}

func TestPurgeThatArrivedWhileTheClockWasBehindIsNotTrusted(t *testing.T) {
	_, devices := startMesh(t, 2)
	thief, d := devices[0], devices[1]
	d.Stop()
	d.Node.Options.ClockOffset = -30 * 24 * time.Hour
	d.restart()
	thief.WriteFile("film/a", "footage")
	plan := thief.purgePath("film/a")
	testutil.WaitUntil(t, func() error {
		if purges := d.Node.Purges().ListUnfinishedPurges(); len(purges) == 0 || purges[0].RemainingSeconds == plan.DelaySeconds {
			thief.WriteFile("film/b", time.Now().String()) // Each claim makes the device count its delays.
			return fmt.Errorf("the delay of purge %s has not begun", plan.ID)
		}
		return nil
	})
	d.Stop()
	d.Node.Options.ClockOffset = 0
	d.restart()
	testutil.RequireEqual(t, 0, len(d.Node.Purges().ListTrustedPurges(thief.Node.DeviceID(), time.Now().Add(-time.Hour))))
}
