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

func (d *device) dropProject() {
	d.t.Helper()
	testutil.WaitUntil(d.t, func() error {
		_, err := d.Node.Retention().DropProject(d.t.Context(), d.getProjectID())
		return err
	})
}

func TestPurgeReachesADroppedProjectWhosePacksReturn(t *testing.T) {
	for name, expectedMode := range map[string]catalog.Mode{"ConfirmedByOthers": catalog.ModeNone, "ErasedOnOthers": catalog.ModeFollow} {
		t.Run(name, func(t *testing.T) {
			mesh, devices := startMesh(t, 3)
			d := devices[2]
			devices[0].WriteFile("film/secret", generateClip(1))
			devices[0].WriteFile("film/other", generateClip(2))
			syncAll(devices...)
			restoreRemoved := d.backUpPacks()
			d.dropProject()
			restoreRemoved()
			id := devices[0].purgePath("film/secret").ID
			d.waitForState(id, apitype.PurgeNotSubscribed, "")
			syncAll(devices[:2]...)
			if expectedMode == catalog.ModeFollow {
				mesh.addDevice(apitype.ModeFollow, false) // A keeper must sync with a subscriber other than the author.
				finishPurge(id, devices[:2]...)
			}
			requireStored(generateClip(1), d)
			testutil.RequireNoError(t, d.Node.Purges().EndDelay(id))
			testutil.WaitUntil(t, func() error { return d.checkErased(generateClip(1)) })
			testutil.RequireEqual(t, expectedMode, d.Node.Catalog().GetMode(d.Node.DeviceID(), mesh.project))
			if expectedMode == catalog.ModeFollow {
				requireStored(generateClip(2), d)
			}
		})
	}
}

func TestPurgeOfADroppedProjectErasesChunksWithoutClaimsAfterItsDelay(t *testing.T) {
	mesh, devices := startMesh(t, 3)
	d := devices[2]
	d.dropProject()
	d.abortWrite(generateClip(1))
	devices[0].WriteFile("film/secret", generateClip(1))
	d.waitForState(devices[0].purgePath("film/secret").ID, apitype.PurgeNotSubscribed, "")
	requireStored(generateClip(1), d)
	d.endDelay()
	testutil.WaitUntil(t, func() error { return d.checkErased(generateClip(1)) })
	testutil.RequireEqual(t, catalog.ModeNone, d.Node.Catalog().GetMode(d.Node.DeviceID(), mesh.project))
}
