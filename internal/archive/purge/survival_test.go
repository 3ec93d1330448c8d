package purge_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDirectoryRestoreWithoutTheBytesNeedsAHolderAndFetchesNothing(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	keeper, follower := devices[0], mesh.addDevice(apitype.ModeFollow, false)
	keeper.WriteFile("film/x/purged", generateClip(1))
	last := keeper.WriteFile("film/x/kept", generateClip(2))
	_, err := keeper.Node.Namespace().Delete(t.Context(), mesh.project, "x", namespace.DeleteOptions{IsRecursive: true})
	testutil.RequireNoError(t, err)
	syncAll(keeper, follower)
	follower.Stop()
	keeper.purgePath("film/x/purged")
	keeper.Stop()
	follower.restart()
	for _, version := range []string{"", last.Claim} {
		_, err = follower.Restore(t.Context(), apitype.RestoreRequest{Path: "film/x", Version: version, Wait: "1ms"})
		testutil.RequireErrorIs(t, errcode.Incomplete, err)
		follower.requireUnlisted("film/x/kept")
	}

	keeper.restart()
	_, err = follower.Restore(t.Context(), apitype.RestoreRequest{Path: "film/x", Wait: "2min"})
	testutil.RequireNoError(t, err)
	keeper.waitForFile("film/x/kept", generateClip(2))
	follower.requireUnlisted("film/x/purged")
	requireErased(generateClip(2), follower)
}

func TestFinishedPruneDoesNotFreeAListedVersionDuringTheDelayOfItsPurge(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	keeper, follower := devices[0], mesh.addDevice(apitype.ModeFollow, false)
	keeper.WriteFile("film/a", generateClip(1))
	syncAll(keeper, follower)
	keeper.Stop()
	_, moveErr := follower.Node.Namespace().Move(t.Context(), mesh.project, "a", mesh.project, "b", namespace.MoveOptions{})
	follower.Stop()
	keeper.restart()
	_, err := keeper.Node.Namespace().Delete(t.Context(), mesh.project, "a", namespace.DeleteOptions{})
	testutil.RequireNoError(t, errors.Join(moveErr, err))
	pruneID := keeper.pruneAll().ID
	follower.restart()
	syncAll(keeper, follower)
	finishPurge(pruneID, keeper)

	keeper.restartWithDelay(time.Hour)
	purgeID := keeper.purgePath("film/b").ID
	// An index rebuild repeats the prune.
	keeper.Stop()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(keeper.Node.Options.Directory, "index")))
	keeper.restart()
	testutil.RequireNoError(t, keeper.Node.Purges().EndDelay(pruneID))
	keeper.waitForState(pruneID, apitype.PurgeDeleted, "")
	requireStored(generateClip(1), keeper)
	keeper.cancelPurge(purgeID)
	keeper.waitForFile("film/b", generateClip(1))

	finishPurge(keeper.purgePath("film/b").ID, keeper)
	requireErased(generateClip(1), keeper)
}

func TestDirectoryRestoreAcceptsAFollowerOnlyIfItHoldsTheBytes(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	writer, reader := mesh.addDevice(apitype.ModeFollow, false), mesh.addDevice(apitype.ModeFollow, false)
	for name, d := range map[string]*device{"absent": devices[0], "held": writer} {
		d.WriteFile("film/"+name+"/a", generateClip(name[0]))
		_, err := d.Node.Namespace().Delete(t.Context(), mesh.project, name, namespace.DeleteOptions{IsRecursive: true})
		testutil.RequireNoError(t, err)
	}
	syncAll(devices[0], writer, reader)
	devices[0].Stop()
	_, err := reader.Restore(t.Context(), apitype.RestoreRequest{Path: "film/held", Wait: "2min"})
	testutil.RequireNoError(t, err)
	_, err = reader.Restore(t.Context(), apitype.RestoreRequest{Path: "film/absent", Wait: "1ms"})
	testutil.RequireErrorIs(t, errcode.Incomplete, err)
}

func TestErasureKeepsTheStoredBytesOfAnEvictedEqualFile(t *testing.T) {
	_, devices := startMesh(t, 3)
	d, contents := devices[0], []string{generateClip(1), "a file of one chunk"}
	for index, content := range contents {
		d.WriteFile(fmt.Sprint("film/inbox/", index), content)
		d.WriteFile(fmt.Sprint("film/footage/", index), content)
	}
	syncAll(devices...)
	_, err := d.EvictPath(t.Context(), "film/footage")
	testutil.RequireNoError(t, err)
	finishPurge(d.purgePath("film/inbox").ID, d)
	devices[1].Stop()
	devices[2].Stop()
	for index, expected := range contents {
		testutil.RequireEqual(t, expected, d.ReadFile(fmt.Sprint("film/footage/", index)))
	}
}

func TestListNamesConcurrentSavesThatArriveAfterTheDeletion(t *testing.T) {
	_, devices := startMesh(t, 3)
	d, laptop := devices[0], devices[2]
	d.WriteFile("film/x/edited", generateClip(1))
	syncAll(devices...)
	d.Stop()
	devices[1].Stop()
	laptop.WriteFile("film/x/added", generateClip(2))
	laptop.WriteFile("film/x/edited", generateClip(3))
	laptop.deletePath("film/x/edited")
	laptop.Stop()
	d.restart()
	devices[1].restart()
	finishPurge(d.purgePath("film/x").ID, d)
	laptop.restart()
	syncAll(devices...)
	testutil.RequireEqual(t, []string{"film/x/added", "film/x/edited"}, d.getLastPurge().Survivors)
}

func TestEvictedFileThatAMoveListsIsEvicted(t *testing.T) {
	keeper, other := startMeshWithLateMove(t)
	other.restart()
	_, err := other.Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{apitest.Project}, Mode: apitype.ModeKeep})
	testutil.RequireNoError(t, err)
	syncAll(keeper, other)
	testutil.RequireNoError(t, config.Update(keeper.Node.Options.Directory, func(settings *config.Config) { settings.MinCopies = 1 }))
	keeper.restart()
	keeper.SyncProjects()
	_, evictErr := keeper.EvictPath(t.Context(), "film/b")
	entry, err := keeper.GetEntry(t.Context(), "film/b", client.ListOptions{})
	testutil.RequireNoError(t, errors.Join(evictErr, err))
	testutil.RequireEqual(t, apitype.AvailabilityEvicted, entry.Availability)
}

func TestPurgedBytesAreNotReadableThroughAConcurrentMove(t *testing.T) {
	keeper, follower := startMeshWithLateMove(t)
	keeper.purgePath("film/a")
	keeper.Stop()
	follower.restart()
	moved, err := follower.Node.Namespace().GetEntry(t.Context(), follower.getProjectID(), "b")
	testutil.RequireNoError(t, err)
	moveRef, err := follower.Node.Namespace().Move(t.Context(), follower.getProjectID(), "b", follower.getProjectID(), "c", namespace.MoveOptions{})
	testutil.RequireNoError(t, err)
	keeper.restart()
	syncAll(keeper, follower)
	testutil.RequireErrorIs(t, errcode.NotFound, keeper.Node.Purges().CheckReadable(t.Context(), keeper.getProjectID(), moveRef, moved.Content.Root))
}
