package purge_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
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
