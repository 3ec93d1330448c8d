package purge_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// addDisk returns a function that takes the new disk away, and one that brings it back.
func (d *device) addDisk() (path string, unplug, plug func()) {
	path = filepath.Join(d.t.TempDir(), "disk")
	testutil.RequireNoError(d.t, os.Mkdir(path, 0o700))
	_, err := d.AddDisk(d.t.Context(), path)
	testutil.RequireNoError(d.t, err)
	moveWhileStopped := func(source, destination string) {
		d.Stop()
		testutil.RequireNoError(d.t, os.Rename(source, destination))
		d.restart()
	}
	return path, func() { moveWhileStopped(path, path+".away") }, func() { moveWhileStopped(path+".away", path) }
}

func TestPurgeWaitsForAnOfflineDiskAndThenErasesIt(t *testing.T) {
	_, devices := startMesh(t, 1)
	d := devices[0]
	path, unplug, plug := d.addDisk()
	d.WriteFile("film/purged", generateClip(1))
	d.WriteFile("film/kept", generateClip(2))
	isOnDisk := func(content string) (isFound bool) {
		packs, err := filepath.Glob(filepath.Join(path, "*", "*.pack"))
		for _, pack := range packs {
			data, readErr := os.ReadFile(pack)
			isFound, err = isFound || bytes.Contains(data, []byte(content[:64])), errors.Join(err, readErr)
		}
		testutil.RequireNoError(t, err)
		return isFound
	}
	testutil.RequireEqual(t, true, isOnDisk(generateClip(1)))
	unplug()
	id := d.purgePath("film/purged").ID
	d.endDelay()
	d.waitForState(id, apitype.PurgeWaiting, "offline")
	plug()
	d.waitForState(id, apitype.PurgeDeleted, "")
	testutil.RequireEqual(t, [2]bool{false, true}, [2]bool{isOnDisk(generateClip(1)), isOnDisk(generateClip(2))})
	d.waitForFile("film/kept", generateClip(2))
}

func TestContentOfAnOfflineDiskIsFetchedAgainAfterRepairAfter(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	d := devices[0]
	_, unplug, _ := d.addDisk()
	root := d.Node.PutFile(mesh.project, "clip", []byte(generateClip(1))).Content.Root
	syncAll(devices...)
	testutil.RequireNoError(t, config.Update(d.Node.Options.Directory, func(settings *config.Config) { settings.RepairAfter = 2 * time.Second }))
	unplug()
	testutil.WaitUntil(t, func() error { return d.Node.Content().GetTrees(mesh.project).VerifyTree(t.Context(), root) })
	status := d.Node.Store().ListDisks()[0]
	testutil.RequireEqual(t, true, !status.IsOnline && time.Now().After(status.RepairTime))
}

func TestNothingIsFreedThatAVersionOnAnOfflineDiskMayShare(t *testing.T) {
	mesh, devices := startMesh(t, 3)
	d := devices[0]
	freed := d.Node.PutFile(mesh.project, "freed", []byte(generateClip(1)))
	syncAll(devices...)
	_, unplug, plug := d.addDisk()
	mesh.CreateProject("archive", d.Node)
	d.WriteFile("archive/only copy", generateClip(1)+generateClip(2))
	unplug()
	_, err := d.Node.Retention().EvictPath(t.Context(), mesh.project, "freed")
	testutil.RequireErrorIs(t, store.ErrDiskOffline, err)
	versions := []completeness.Version{{Root: freed.Content.Root, Permanode: freed.Permanode, Claim: freed.Claim}}
	testutil.RequireErrorIs(t, store.ErrDiskOffline, d.Node.Retention().FreeCached(t.Context(), mesh.project, versions))
	plug()
	testutil.RequireEqual(t, generateClip(1)+generateClip(2), d.ReadFile("archive/only copy"))
}
