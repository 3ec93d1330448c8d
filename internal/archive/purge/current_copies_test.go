package purge_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPruneSparesTheSourceOfATransferUntilItsDestinationHasCopies(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	mover := devices[0]
	mesh.CreateProject("trailer")
	mover.WriteFile("film/clip", generateClip(1))
	sourceKeeper := mesh.addDevice(apitype.ModeKeep, false)
	syncAll(mover, devices[1], sourceKeeper)
	devices[1].Stop()
	mover.movePath("film/clip", "trailer/clip")
	waitForEqualClaims(mover, sourceKeeper)
	testutil.RequireEqual(t, 0, mover.pruneAll().VersionCount)

	devices[1].restart()
	syncAll(mover, devices[1], sourceKeeper)
	testutil.RequireEqual(t, 1, mover.pruneAll().VersionCount)
}

func TestPruneSparesAVersionWhoseBytesAreAFileWithoutCopiesInAnotherProject(t *testing.T) {
	for name, endVersion := range map[string]func(*device){
		"Deleted":  func(d *device) { d.deletePath("film/clip") },
		"Replaced": func(d *device) { d.WriteFile("film/clip", generateClip(2)) },
	} {
		t.Run(name, func(t *testing.T) {
			mesh, devices := startMesh(t, 2)
			mover := devices[0]
			mesh.CreateProject("trailer")
			mover.WriteFile("film/clip", generateClip(1))
			sourceKeeper := mesh.addDevice(apitype.ModeKeep, false)
			syncAll(mover, devices[1], sourceKeeper)
			devices[1].Stop()
			mover.WriteFile("trailer/clip", generateClip(1))
			endVersion(mover)
			waitForEqualClaims(mover, sourceKeeper)
			sourceKeeper.SyncProjects()
			plan := mover.pruneAll()
			testutil.RequireEqual(t, [2]int64{0, 1}, [2]int64{plan.VersionCount, plan.SparedCount})

			devices[1].restart()
			syncAll(mover, devices[1], sourceKeeper)
			testutil.RequireEqual(t, 1, mover.pruneAll().VersionCount)
		})
	}
}

func TestPruneSparesTheSourceOfATransferDespiteAConcurrentDelete(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	administrator, mover := devices[0], mesh.addDevice(apitype.ModeKeep, false)
	mesh.CreateProject("trailer", mover.Node)
	administrator.WriteFile("film/clip", generateClip(1))
	syncAll(administrator, mover)
	administrator.Stop()
	mover.movePath("film/clip", "trailer/clip")
	mover.Stop()
	administrator.restart()
	administrator.deletePath("film/clip")
	mover.restart()
	syncAll(administrator, mover)
	testutil.RequireEqual(t, 0, administrator.pruneAll().VersionCount)
}

func TestPruneKeepsAFollowersCopyOfACurrentVersionWithEqualBytes(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	keeper, follower := devices[0], mesh.addDevice(apitype.ModeFollow, false)
	follower.WriteFile("film/written", generateClip(0))
	keeper.WriteFile("film/fetched", generateClip(1))
	syncAll(keeper, follower)
	_, err := follower.Node.Retention().FetchPath(t.Context(), mesh.project, "fetched")
	testutil.RequireNoError(t, err)
	for index, path := range []string{"film/written", "film/fetched"} {
		keeper.WriteFile(path, "interim")
		keeper.WriteFile(path, generateClip(byte(index)))
	}
	plan := keeper.pruneAll()
	syncAll(keeper, follower)
	finishPurge(plan.ID, follower)
	report, err := follower.Node.Copies().CountCopies(t.Context(), mesh.project, "", copies.CountOptions{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 2, report.Devices[0].FileCount) // The first device is the follower itself.
}

// countOwnFiles returns the number of listed files of which the device counts as a copy.
func (d *device) countOwnFiles() int64 {
	d.t.Helper()
	report, err := d.Node.Copies().CountCopies(d.t.Context(), d.getProjectID(), "", copies.CountOptions{})
	testutil.RequireNoError(d.t, err)
	return report.Devices[0].FileCount // The first device is the one that counts.
}

func (d *device) reclaimCache() {
	d.t.Helper()
	_, err := d.Node.Retention().ReclaimSpace(d.t.Context(), true)
	testutil.RequireNoError(d.t, err)
}

func TestPruneKeepsAFollowersCopyWhoseBytesAnotherVersionHasTakenOver(t *testing.T) {
	restore := func(keeper *device) {
		_, err := keeper.Restore(keeper.t.Context(), apitype.RestoreRequest{Path: "film/a"})
		testutil.RequireNoError(keeper.t, err)
	}
	for name, change := range map[string]func(keeper *device){
		"MovesOntoFiles": func(keeper *device) {
			keeper.WriteFile("film/b", "b")
			keeper.WriteFile("film/c", "c")
			keeper.movePath("film/a", "film/b")
			keeper.movePath("film/b", "film/c")
		},
		"Restore":  func(keeper *device) { keeper.WriteFile("film/a", "interim"); restore(keeper) },
		"Undelete": func(keeper *device) { keeper.deletePath("film/a"); restore(keeper) },
	} {
		t.Run(name, func(t *testing.T) {
			mesh, devices := startMesh(t, 1)
			keeper, follower := devices[0], mesh.addDevice(apitype.ModeFollow, false)
			follower.WriteFile("film/a", generateClip(1))
			syncAll(keeper, follower)
			change(keeper)
			requirePruneKeepsCopy(keeper, follower)
		})
	}
}

func TestPruneRequiresNoFileThatAFollowerWroteBeforeADrop(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	keeper, follower := devices[0], mesh.addDevice(apitype.ModeFollow, false)
	follower.WriteFile("film/a", generateClip(1))
	syncAll(keeper, devices[1], follower)
	keeper.WriteFile("film/a", "interim")
	keeper.WriteFile("film/a", generateClip(1))
	syncAll(keeper, devices[1], follower)
	follower.dropProject()
	_, err := follower.Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{"film"}, Mode: apitype.ModeFollow})
	testutil.RequireNoError(t, err)
	plan := keeper.pruneAll()
	syncAll(keeper, devices[1], follower)
	finishPurge(plan.ID, follower)
	report, err := follower.Node.Scrubber().Verify(t.Context(), time.Millisecond)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 0, len(report.Files))
	requireErased(generateClip(1), follower)
}

func requirePruneKeepsCopy(keeper, follower *device) {
	syncAll(keeper, follower)
	plan := keeper.pruneAll()
	syncAll(keeper, follower)
	finishPurge(plan.ID, follower)
	syncAll(keeper, follower)
	follower.reclaimCache()
	requireStored(generateClip(1), follower)
	testutil.RequireEqual(follower.t, 1, follower.countOwnFiles())
}

func TestPruneKeepsAFollowersCopyOfTheSideThatAResolutionKeeps(t *testing.T) {
	for name, isEdit := range map[string]bool{"ConcurrentEdits": true, "ConcurrentAdds": false} {
		t.Run(name, func(t *testing.T) {
			mesh, devices := startMesh(t, 1)
			keeper, follower := devices[0], mesh.addDevice(apitype.ModeFollow, false)
			if isEdit {
				keeper.WriteFile("film/a", generateClip(0))
				syncAll(keeper, follower)
			}
			keeper.Stop()
			follower.WriteFile("film/a", generateClip(1))
			follower.Stop()
			keeper.restart()
			keeper.WriteFile("film/a", generateClip(2))
			follower.restart()
			syncAll(keeper, follower)
			request := apitype.ResolveRequest{Resolution: apitype.ResolutionKeep}
			if keeper.ReadFile("film/a") == generateClip(1) {
				request.Resolution = apitype.ResolutionDiscard
			}
			for conflict, err := range keeper.ListConflicts(t.Context(), "film") {
				testutil.RequireNoError(t, err)
				request.Path = conflict.Path
			}
			_, err := keeper.ResolveConflict(t.Context(), request)
			testutil.RequireNoError(t, err)
			requirePruneKeepsCopy(keeper, follower)
		})
	}
}

func TestPruneSparesConvertedFilesWhoseBundleWasSavedAgainWithoutCopies(t *testing.T) {
	_, devices := startMesh(t, 3)
	d := devices[0]
	d.WriteFile("film/cut.fcpbundle/clip", generateClip(1))
	for _, timeline := range []string{"first", "second"} {
		d.ImportBundle("film/cut.fcpbundle", "clip", generateClip(1), "timeline", timeline)
	}
	syncAll(devices...)
	_, err := d.EvictPath(t.Context(), "film/cut.fcpbundle")
	testutil.RequireNoError(t, err)
	devices[2].Stop()
	testutil.RequireEqual(t, 0, d.pruneAll().VersionCount)

	devices[2].restart()
	syncAll(devices...)
	testutil.RequireEqual(t, true, d.pruneAll().VersionCount > 0)
}

func TestPinnedAndFetchedFilesStayHeldDuringTheDelayOfAPurge(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	keeper, follower := devices[0], mesh.addDevice(apitype.ModeFollow, false)
	for index, path := range []string{"directory/a", "pinned", "fetched", "read"} {
		keeper.WriteFile("film/"+path, generateClip(byte(index)))
	}
	syncAll(keeper, follower)
	for _, path := range []string{"film/directory", "film/pinned"} {
		_, err := follower.PinPath(t.Context(), path)
		testutil.RequireNoError(t, err)
	}
	_, err := follower.FetchPath(t.Context(), "film/fetched")
	testutil.RequireNoError(t, err)
	follower.ReadFile("film/read")
	keeper.movePath("film/pinned", "film/renamed")
	keeper.WriteFile("film/fetched", "interim")
	keeper.WriteFile("film/fetched", generateClip(2))
	syncAll(keeper, follower)
	id := keeper.purgePath("film").ID
	syncAll(keeper, follower)
	follower.requireUnlisted("film/renamed")
	follower.reclaimCache()
	for index := range 3 {
		requireStored(generateClip(byte(index)), follower)
	}
	requireErased(generateClip(3), follower)
	finishPurge(id, follower)
	requireErased(generateClip(0)+generateClip(1)+generateClip(2), follower)
}

func TestPruneSparesDeletedFilesWhileAnotherProjectIsCatchingUp(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d, other := devices[0], mesh.addDevice(apitype.ModeNone, false)
	mesh.CreateProject("trailer", other.Node)
	other.WriteFile("trailer/clip", generateClip(1))
	testutil.WaitUntil(t, func() error {
		if d.Node.Catalog().GetMode(other.Node.DeviceID(), claim.ComputeProjectID(d.Node.Catalog().MeshID(), "trailer")) == catalog.ModeNone {
			return errors.New("the other keeper is unknown")
		}
		return nil
	})
	other.Stop()
	_, err := d.Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{"trailer"}, Mode: apitype.ModeFollow})
	testutil.RequireNoError(t, err)
	d.WriteFile("film/clip", "replaced")
	d.WriteFile("film/clip", generateClip(1))
	d.deletePath("film/clip")
	plan := d.pruneAll()
	testutil.RequireEqual(t, [2]int64{1, 1}, [2]int64{plan.VersionCount, plan.SparedCount})
}

func TestEvictionKeepsOnlyThePrunedVersionsThatTheOthersHaveErased(t *testing.T) {
	for _, path := range []string{"film/footage", "film"} {
		t.Run(path, func(t *testing.T) {
			_, devices := startMesh(t, 3)
			administrator, laptop := devices[0], devices[2]
			administrator.WriteFile("film/footage/take", generateClip(1))
			administrator.movePath("film/footage/take", "film/footage/clip")
			administrator.WriteFile("film/footage/clip", generateClip(2))
			syncAll(devices...)
			finishPurge(administrator.pruneAll().ID, devices[:2]...)
			syncAll(devices...)
			result, err := laptop.EvictPath(t.Context(), path)
			testutil.RequireNoError(t, err)
			testutil.RequireContains(t, strings.Join(result.Notices, ""), "kept 1 purged or pruned file version ")
			requireErased(generateClip(2), laptop)
			requireStored(generateClip(1), laptop)
		})
	}
}

func TestPrunedVersionWithTheCurrentBytesDoesNotRefuseAnEviction(t *testing.T) {
	_, devices := startMesh(t, 3)
	administrator, laptop := devices[0], devices[2]
	administrator.WriteFile("film/footage/other", generateClip(2))
	for _, content := range []string{generateClip(1), "interim", generateClip(1)} {
		administrator.WriteFile("film/footage/clip", content)
	}
	syncAll(devices...)
	id := administrator.pruneAll().ID
	finishPurge(id, devices[:2]...)
	syncAll(devices...)
	_, err := laptop.EvictPath(t.Context(), "film/footage")
	testutil.RequireNoError(t, err)
	requireErased(generateClip(2), laptop)
	requireStored(generateClip(1), laptop)

	finishPurge(id, laptop)
	syncAll(devices...)
	_, err = laptop.EvictPath(t.Context(), "film/footage")
	testutil.RequireNoError(t, err)
	requireErased(generateClip(1), laptop)
}

func TestEvictionFreesACachedPrunedVersionThatOneDeviceConfirms(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	keeper, follower := devices[0], mesh.addDevice(apitype.ModeFollow, false)
	for seed := range byte(2) {
		keeper.WriteFile("film/clip", generateClip(seed))
		syncAll(keeper, follower)
		follower.ReadFile("film/clip")
	}
	follower.waitForState(keeper.pruneAll().ID, apitype.PurgePending, "")
	_, err := follower.EvictPath(t.Context(), "film/clip")
	testutil.RequireNoError(t, err)
	requireErased(generateClip(0)+generateClip(1), follower)
}
