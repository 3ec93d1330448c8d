package purge_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const day = 24 * time.Hour

func (d *device) setClockOffset(offset time.Duration) {
	d.Stop()
	d.Node.Options.ClockOffset = offset
	d.restart()
}

// requirePrunePlan checks the counts of a prune that keeps ten days.
func (d *device) requirePrunePlan(expectedCount, expectedSparedCount int64) {
	d.t.Helper()
	plan, err := d.Prune(d.t.Context(), apitype.PruneRequest{PurgeRequest: apitype.PurgeRequest{Path: apitest.Project}, KeepWithin: "10d"})
	testutil.RequireNoError(d.t, err)
	testutil.RequireEqual(d.t, [2]int64{expectedCount, expectedSparedCount}, [2]int64{plan.VersionCount, plan.SparedCount})
}

func TestPruneKeepsAVersionThatADeviceWithASlowClockHasJustEnded(t *testing.T) {
	for name, authorIndex := range map[string]int{"Administrator": 0, "Member": 1} {
		t.Run(name, func(t *testing.T) {
			_, devices := startMesh(t, 2)
			setClocks := func(offset time.Duration) {
				devices[0].setClockOffset(offset)
				devices[1].setClockOffset(offset)
				syncAll(devices...)
			}
			devices[0].WriteFile("film/deleted", generateClip(1))
			devices[0].WriteFile("film/replaced", generateClip(2))
			syncAll(devices...)
			setClocks(100 * day)
			author := devices[authorIndex]
			author.setClockOffset(50 * day)
			author.deletePath("film/deleted")
			author.setClockOffset(-50 * day)
			author.WriteFile("film/replaced", "")
			syncAll(devices...)
			setClocks(101 * day)
			devices[0].requirePrunePlan(0, 2)
			setClocks(111 * day)
			devices[0].requirePrunePlan(2, 0)
		})
	}
}

func TestNewDevicePrunesByTheArrivalTimesOfItsNeighbors(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	devices[0].WriteFile("film/a", generateClip(1))
	devices[0].deletePath("film/a")
	syncAll(devices...)
	for _, d := range devices {
		d.setClockOffset(11 * day)
	}
	added := mesh.addDevice(apitype.ModeNone, true)
	added.setClockOffset(11 * day)
	_, err := added.Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{apitest.Project}, Mode: apitype.ModeFollow})
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, func() error {
		plan, err := added.Prune(t.Context(), apitype.PruneRequest{PurgeRequest: apitype.PurgeRequest{Path: apitest.Project}, KeepWithin: "10d"})
		if plan.VersionCount != 1 {
			return errors.Join(err, fmt.Errorf("expected 1 version, actual %+v", plan))
		}
		return nil
	})
}

// startMeshWithLateMove returns a keeper that has deleted film/a, and a stopped follower that has moved it to film/b.
func startMeshWithLateMove(t *testing.T) (keeper, follower *device) {
	mesh, devices := startMesh(t, 1)
	keeper, follower = devices[0], mesh.addDevice(apitype.ModeFollow, false)
	keeper.WriteFile("film/a", generateClip(1))
	syncAll(keeper, follower)
	keeper.Stop()
	follower.movePath("film/a", "film/b")
	follower.Stop()
	keeper.restart()
	keeper.deletePath("film/a")
	return keeper, follower
}

func TestAgeOfAVersionThatAMoveListedCountsFromTheLastDelete(t *testing.T) {
	keeper, follower := startMeshWithLateMove(t)
	keeper.WriteFile("film/c", generateClip(2))
	keeper.movePath("film/c", "film/d")
	keeper.WriteFile("film/d", generateClip(3))
	follower.restart()
	syncAll(keeper, follower)
	follower.Stop()
	keeper.setClockOffset(11 * day)
	keeper.deletePath("film/b")
	keeper.deletePath("film/d")
	keeper.requirePrunePlan(1, 0) // The first version of film/d ended with its overwrite.
	keeper.setClockOffset(22 * day)
	keeper.requirePrunePlan(3, 0)
}

func TestPruneStartsANewDelayForAVersionThatWasListedMeanwhile(t *testing.T) {
	keeper, follower := startMeshWithLateMove(t)
	id := keeper.pruneAll().ID
	keeper.waitForState(id, apitype.PurgePending, "")
	testutil.RequireNoError(t, keeper.Node.Purges().EndDelay(id))
	keeper.waitForState(id, apitype.PurgeWaiting, "it must first sync")
	keeper.Stop()
	follower.restart()
	follower.WriteFile("film/b", "overwritten by mistake")
	keeper.restart()
	keeper.waitForState(id, apitype.PurgePending, "")
	requireStored(generateClip(1), keeper)
}

func TestPruneSparesTheSourceOfAMoveWhoseDestinationLacksItsCopies(t *testing.T) {
	_, devices := startMesh(t, 3)
	d := devices[0]
	d.WriteFile("film/take", generateClip(1))
	d.WriteFile("film/final", "")
	d.movePath("film/take", "film/final")
	syncAll(devices...)
	_, err := d.EvictPath(t.Context(), "film/final")
	testutil.RequireNoError(t, err)
	devices[2].Stop()
	testutil.RequireEqual(t, 0, d.pruneAll().VersionCount)
}
