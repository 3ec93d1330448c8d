package fetch_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The range watches the root for its node, and the watch of the whole tree replaces that one at the source.
func TestRangeFinishesBesideADownloadOfItsTree(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		follower, project, result := mesh.Nodes[1], createFollowedProject(mesh), make(chan error, 1)
		root := mesh.Nodes[0].PutFile(project, "clip", testutil.GenerateBytes(1, 1<<20)).Content.Root
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		request := fetch.RangeRequest{Project: project, Root: root, Length: 1, IdleTimeout: 30 * time.Second, SkipsRest: true}
		go func() { result <- follower.Engine.FetchRange(t.Context(), request) }()
		mesh.Advance(0)
		testutil.RequireNoError(t, errors.Join(follower.Engine.FetchTree(t.Context(), project, root), <-result))
	})
}

func TestRangeOfAShortFileOvertakesReadsOfWholeFiles(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		const fileSize, rangeCount = 400_000, 5
		keeper, follower, project := mesh.Nodes[0], mesh.Nodes[1], createFollowedProject(mesh)
		roots := make([]tree.Root, 50)
		for index := range roots {
			roots[index] = keeper.PutFile(project, fmt.Sprint(index), testutil.GenerateBytes(index, fileSize)).Content.Root
		}
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		mesh.SetConditions(keeper, follower, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: fileSize})
		var reads errgroup.Group
		for _, root := range roots[rangeCount:] {
			reads.Go(func() error { return follower.Engine.FetchTree(t.Context(), project, root) })
		}
		mesh.Advance(2 * time.Second)
		for _, root := range roots[:rangeCount] {
			startTime := time.Now()
			testutil.RequireNoError(t, follower.Engine.FetchRange(t.Context(), fetch.RangeRequest{Project: project, Root: root, Length: 1, IdleTimeout: time.Minute}))
			if actual := time.Since(startTime); actual > 12*time.Second {
				t.Errorf("expected the range within 12s, actual %v", actual)
			}
		}
		testutil.RequireNoError(t, reads.Wait())
	})
}

func TestSeekSavesRoundTripsAndOutlastsAKeeperThatDoesNotAnswer(t *testing.T) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		const delay = 100 * time.Millisecond
		keeper, other, follower := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2]
		project := mesh.CreateProject("film", keeper, other)
		follower.Subscribe("film", catalog.ModeFollow)
		var roots []tree.Root
		for index := range 4 {
			roots = append(roots, keeper.PutFile(project, fmt.Sprint(index), testutil.GenerateBytes(index, 1<<20)).Content.Root)
		}
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		measureRange := func(root tree.Root, isSeek bool) time.Duration {
			startTime := time.Now()
			request := fetch.RangeRequest{Project: project, Root: root, Length: 1, IdleTimeout: time.Minute, SkipsRest: true, IsSeek: isSeek}
			testutil.RequireNoError(t, follower.Engine.FetchRange(t.Context(), request))
			return time.Since(startTime)
		}
		for _, node := range mesh.Nodes[:2] {
			mesh.SetConditions(node, follower, simtest.Conditions{Delay: delay})
		}
		if watched, actual := measureRange(roots[0], false), measureRange(roots[1], true); actual > watched-2*delay {
			t.Errorf("expected a round trip less than %v, actual %v", watched, actual)
		}
		for index, silent := range mesh.Nodes[:2] {
			mesh.SetConditions(silent, follower, simtest.Conditions{Delay: 4 * time.Second})
			if actual := measureRange(roots[2+index], true); actual > 4*time.Second {
				t.Errorf("expected the range from the other keeper, actual %v", actual)
			}
			mesh.SetConditions(silent, follower, simtest.Conditions{Delay: delay})
			mesh.Advance(20 * time.Second)
		}
	})
}
