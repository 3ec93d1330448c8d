package purge_test

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// backUpPacks returns a function that restarts the device with those of its present packs that are gone by then.
func (d *device) backUpPacks() (restoreRemoved func()) {
	d.Stop()
	packs := map[string][]byte{}
	for _, path := range d.Node.ListPacks() {
		data, err := os.ReadFile(path)
		testutil.RequireNoError(d.t, err)
		packs[path] = data
	}
	d.restart()
	return func() {
		d.Stop()
		for path, data := range packs {
			if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
				testutil.RequireNoError(d.t, os.WriteFile(path, data, 0o600))
			}
		}
		requireStored(generateClip(1), d)
		d.restart()
	}
}

func TestPurgeIsRepeatedAfterPacksReturnFromABackup(t *testing.T) {
	for name, otherContent := range map[string]string{"CompactedPack": generateClip(2), "RemovedPack": ""} {
		t.Run(name, func(t *testing.T) {
			_, devices := startMesh(t, 1)
			d := devices[0]
			d.WriteFile("film/secret", generateClip(1))
			d.WriteFile("film/other", otherContent)
			restoreRemoved := d.backUpPacks()
			id := d.purgePath("film/secret").ID
			finishPurge(id, d)
			restoreRemoved()
			d.waitForState(id, apitype.PurgeDeleted, "")
			requireErased(generateClip(1), d)
			d.waitForFile("film/other", otherContent)
		})
	}
}

func TestDroppedProjectIsFollowedAfterItsPacksReturn(t *testing.T) {
	mesh, devices := startMesh(t, 3)
	d := devices[2]
	devices[0].WriteFile("film/secret", generateClip(1))
	syncAll(devices...)
	restoreRemoved := d.backUpPacks()
	testutil.WaitUntil(t, func() error {
		_, err := d.Node.Retention().DropProject(t.Context(), mesh.project)
		return err
	})
	restoreRemoved()
	testutil.RequireNoError(t, d.Node.Retention().FollowUnconfirmedDrops(t.Context()))
	var violation error
	if d.Node.Catalog().GetMode(d.Node.DeviceID(), mesh.project) == catalog.ModeNone {
		violation = d.checkErased(generateClip(1)) // No purge reaches a device without a subscription.
	}
	testutil.ExpectFailure(t, violation)
}
