package purge_test

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (d *device) revertPeer1() apitype.ChangeSummary {
	d.t.Helper()
	summary, err := d.RevertDevice(d.t.Context(), apitype.RevertRequest{Device: "peer1", Since: "1h"})
	testutil.RequireNoError(d.t, err)
	return summary
}

func (d *device) listChildNames(path string) (names []string) {
	d.t.Helper()
	for entry, err := range d.ListEntries(d.t.Context(), path, client.ListOptions{}) {
		testutil.RequireNoError(d.t, err)
		names = append(names, entry.Name)
	}
	return names
}

func (d *device) listConflictKinds() (kinds []apitype.ConflictKind) {
	d.t.Helper()
	for conflict, err := range d.ListConflicts(d.t.Context(), "") {
		testutil.RequireNoError(d.t, err)
		kinds = append(kinds, conflict.Kind)
	}
	return kinds
}

func TestRevertKeepsABundleWhosePlainFilesArePruned(t *testing.T) {
	_, devices := startMesh(t, 2)
	d, path := devices[0], "film/cut.fcpbundle/media/clip"
	d.WriteFile(path, generateClip(1))
	syncAll(devices...)
	devices[1].ImportBundle("film/cut.fcpbundle", "media/clip", generateClip(1), "timeline", "second")
	devices[1].WriteFile("film/junk", "junk")
	syncAll(devices...)
	id := d.pruneAll().ID
	for _, expectedCount := range []int{1, 0} {
		testutil.RequireEqual(t, expectedCount, min(1, d.revertPeer1().ChangedCount))
		testutil.RequireEqual(t, generateClip(1), d.ReadFile(path))
		testutil.RequireEqual(t, []string{"cut.fcpbundle"}, d.listChildNames("film"))
		testutil.RequireEqual(t, nil, d.listConflictKinds())
	}

	d.cancelPurge(id)
	testutil.RequireEqual(t, 0, d.revertPeer1().PurgedCount)
	testutil.RequireEqual(t, []string{"cut.fcpbundle"}, d.listChildNames("film"))
	testutil.RequireEqual(t, []string{"media"}, d.listChildNames("film/cut.fcpbundle"))
	testutil.RequireEqual(t, generateClip(1), d.ReadFile(path))
}

func TestRevertKeepsAMovedFileWhoseSourcesArePruned(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	d, mover := devices[0], devices[1]
	mesh.CreateProject("archive")
	mesh.CreateProject("trailer")
	d.WriteFile("film/day1/clip", generateClip(1))
	_, err := d.UpdateMetadata(t.Context(), "film/day1/clip", apitype.MetadataUpdate{AddTags: []string{"best"}})
	testutil.RequireNoError(t, err)
	syncAll(devices...)
	mover.movePath("film/day1", "trailer/day1")
	mover.movePath("trailer/day1", "archive/day1")
	syncAll(devices...)
	testutil.RequireEqual(t, 1, d.pruneAll().VersionCount)
	plan, err := d.Prune(t.Context(), apitype.PruneRequest{PurgeRequest: apitype.PurgeRequest{Path: "trailer", Confirm: true}, KeepWithin: "0s"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 1, plan.VersionCount)
	for range 2 {
		d.revertPeer1()
		testutil.RequireEqual(t, generateClip(1), d.ReadFile("archive/day1/clip"))
		entry, err := d.GetEntry(t.Context(), "archive/day1/clip", client.ListOptions{})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, []string{"best"}, entry.Tags)
		testutil.RequireEqual(t, nil, d.listConflictKinds())
	}
}

func TestRevertOfAMoveOntoAFileKeepsBothIfTheSourceIsPruned(t *testing.T) {
	_, devices := startMesh(t, 2)
	d := devices[0]
	d.WriteFile("film/source", generateClip(1))
	d.WriteFile("film/day1/target", generateClip(2))
	syncAll(devices...)
	devices[1].movePath("film/source", "film/day1/target")
	syncAll(devices...)
	plan, err := d.Prune(t.Context(), apitype.PruneRequest{PurgeRequest: apitype.PurgeRequest{Path: "film/source", Confirm: true}, KeepWithin: "0s"})
	testutil.RequireNoError(t, err)
	for range 2 {
		testutil.RequireEqual(t, 1, d.revertPeer1().PurgedCount)
		names := d.listChildNames("film/day1")
		testutil.RequireEqual(t, 2, len(names))
		testutil.RequireEqual(t, []string{generateClip(1), generateClip(2)}, []string{d.ReadFile("film/day1/" + names[0]), d.ReadFile("film/day1/" + names[1])})
	}

	d.cancelPurge(plan.ID)
	d.revertPeer1()
	testutil.RequireEqual(t, []string{"target"}, d.listChildNames("film/day1"))
	testutil.RequireEqual(t, []string{generateClip(1), generateClip(2)}, []string{d.ReadFile("film/source"), d.ReadFile("film/day1/target")})
}

func TestRevertDoesNotListAPrunedVersionThroughItsRename(t *testing.T) {
	_, devices := startMesh(t, 2)
	d := devices[0]
	d.WriteFile("film/first", generateClip(1))
	d.movePath("film/first", "film/second")
	syncAll(devices...)
	_, err := devices[1].Delete(t.Context(), "film/second", client.DeleteOptions{})
	testutil.RequireNoError(t, err)
	syncAll(devices...)
	finishPurge(d.pruneAll().ID, devices...)
	testutil.RequireEqual(t, 1, d.revertPeer1().PurgedCount)
	testutil.RequireEqual(t, nil, d.listChildNames("film"))
}

func TestRestoreKeepsARenamedBundleWhosePlainFilesArePruned(t *testing.T) {
	_, devices := startMesh(t, 1)
	d := devices[0]
	d.WriteFile("film/cut.fcpbundle/clip", generateClip(1))
	restoredTime := d.Node.Now().Format(time.RFC3339Nano)
	d.ImportBundle("film/cut.fcpbundle", "clip", generateClip(1), "timeline", "second")
	d.movePath("film/cut.fcpbundle", "film/best.fcpbundle")
	d.WriteFile("film/newer", "newer")
	d.pruneAll()
	summary, err := d.Restore(t.Context(), apitype.RestoreRequest{Path: "film", At: restoredTime, DeleteNewer: true})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 1, summary.PurgedCount)
	testutil.RequireEqual(t, []string{"best.fcpbundle", "cut.fcpbundle"}, d.listChildNames("film"))
	testutil.RequireEqual(t, generateClip(1), d.ReadFile("film/best.fcpbundle/clip"))
}
