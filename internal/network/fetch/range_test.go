package fetch_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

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
