package purge_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestOfflineMoveOfAPrunedVersionListsNoUnavailableFile(t *testing.T) {
	mesh, keepers := startMesh(t, 3)
	d, follower := keepers[0], mesh.addDevice(apitype.ModeFollow, false)
	root := d.Node.PutFile(mesh.project, "a", []byte(generateClip(1))).Content.Root
	syncAll(append(keepers, follower)...)
	for _, keeper := range keepers {
		keeper.Stop()
	}
	follower.movePath("film/a", "film/moved")
	follower.Stop()
	for _, keeper := range keepers {
		keeper.restart()
	}
	syncAll(keepers...)
	d.deletePath("film/a")
	syncAll(keepers...) // A prune spares the version until other keepers have its delete.
	finishPurge(d.pruneAll().ID, keepers...)
	follower.restart()
	waitForEqualClaims(d, follower)

	_, err := d.Node.Namespace().GetEntry(t.Context(), mesh.project, "moved")
	var violation error
	if err == nil && !slices.ContainsFunc(keepers, func(keeper *device) bool {
		return keeper.Node.Content().GetAllTrees().VerifyTree(t.Context(), root) == nil
	}) {
		violation = errors.New("film/moved is listed, and no keeper has its content")
	}
	testutil.ExpectFailure(t, violation)
}

func TestVerificationNamesADamagedVersionOfAPendingPurge(t *testing.T) {
	_, devices := startMesh(t, 1)
	d := devices[0]
	d.WriteFile("film/a", generateClip(1))
	id := d.purgePath("film/a").ID
	d.waitForState(id, apitype.PurgePending, "")
	d.Node.FlipStoredBit([]byte(generateClip(1)[:64]), 0)
	report, err := d.Node.Scrubber().Verify(t.Context(), time.Millisecond)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 1, len(report.Files))
	testutil.RequireEqual(t, "film/a", report.Files[0].Path)

	finishPurge(id, d)
	report, err = d.Node.Scrubber().Verify(t.Context(), time.Millisecond)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 0, len(report.Files))
}

func TestPruneSparesTheFilesOfAnOpenDeletedConflict(t *testing.T) {
	_, devices := startMesh(t, 2)
	d, mover := devices[0], devices[1]
	d.WriteFile("film/x/clip", generateClip(1))
	syncAll(devices...)
	d.Stop()
	mover.movePath("film/x", "film/moved")
	mover.Stop()
	d.restart()
	d.deletePath("film/x")
	mover.restart()
	syncAll(devices...)
	var paths []string
	for conflict, err := range d.ListConflicts(t.Context(), "film") {
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, apitype.ConflictDeleted, conflict.Kind)
		paths = append(paths, conflict.Path)
	}
	testutil.RequireEqual(t, []string{"film/moved", "film/moved/clip"}, paths)
	plan := d.pruneAll()
	testutil.RequireEqual(t, [2]int64{0, 1}, [2]int64{plan.VersionCount, plan.SparedCount})

	_, err := d.ResolveConflict(t.Context(), apitype.ResolveRequest{Path: paths[0], Resolution: apitype.ResolutionDiscard})
	testutil.RequireNoError(t, err)
	syncAll(devices...)
	testutil.RequireEqual(t, 1, d.pruneAll().VersionCount)
}
