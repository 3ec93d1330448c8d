package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestQueuedDownloadsHaveProgressWhileTheirHolderSendsOthers(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		keeper, follower, project := mesh.Nodes[0], mesh.Nodes[1], createFollowedProject(mesh)
		samples := map[tree.Root]fetch.Progress{}
		for index := range 140 { // More than the slots of the pool.
			samples[keeper.PutFile(project, fmt.Sprint(index), testutil.GenerateBytes(index, 300_000)).Content.Root] = fetch.Progress{}
		}
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		mesh.SetConditions(keeper, follower, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: 200_000})
		var reads errgroup.Group
		for root := range samples {
			reads.Go(func() error { return follower.Engine.FetchTree(t.Context(), project, root) })
		}
		var idleCount, unfinishedCount int
		for round := range 4 {
			mesh.Advance(5 * time.Second)
			for root, previous := range samples {
				progress, isUnfinished := follower.Engine.GetProgress(project, root)
				if samples[root] = progress; isUnfinished && round > 0 {
					if unfinishedCount++; !progress.Exceeds(previous) {
						idleCount++
					}
				}
			}
		}
		testutil.RequireNoError(t, reads.Wait())
		testutil.RequireEqual(t, true, unfinishedCount > 300)
		testutil.RequireEqual(t, 0, idleCount)
	})
}

func TestRangeThatWaitsForASlotIsNotIdleWhileOtherContentArrives(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		keeper, follower, project := mesh.Nodes[0], mesh.Nodes[1], createFollowedProject(mesh)
		var roots []tree.Root
		for index := range 140 { // More than the slots of the pool.
			roots = append(roots, keeper.PutFile(project, fmt.Sprint(index), testutil.GenerateBytes(index, 300_000)).Content.Root)
		}
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		mesh.SetConditions(keeper, follower, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: 200_000})
		var reads errgroup.Group
		for _, root := range roots[1:] {
			reads.Go(func() error { return follower.Engine.FetchTree(t.Context(), project, root) })
		}
		mesh.Advance(time.Second)
		rangeErr := follower.Engine.FetchRange(t.Context(), fetch.RangeRequest{Project: project, Root: roots[0], Length: roots[0].Size, IdleTimeout: 5 * time.Second})
		testutil.RequireNoError(t, reads.Wait())
		testutil.RequireNoError(t, rangeErr)
	})
}
