package scrub_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestOnlyCopyIsRepairedFromAnotherFileWithTheSameChunks(t *testing.T) {
	for name, size := range map[string]int{"small": 40_000, "large": 500_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh := peertest.NewMesh(t, 2)
			keeper, follower, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
			_, err := follower.Subscribe(t.Context(), []string{"film"}, catalog.ModeFollow)
			testutil.RequireNoError(t, err)
			original := testutil.GenerateBytes(1, size)
			follower.PutFile(project, "original", original)
			keeper.WaitForFile(project, "original", original)
			// The excerpt shares no tree node with the original.
			excerpt := slices.Concat(original[:20_000], testutil.GenerateBytes(2, size))
			keeper.PutFile(project, "excerpt", excerpt)
			keeper.Stop()
			testutil.RequireNoError(t, config.Update(keeper.Options.Directory, func(settings *config.Config) { settings.MinCopies = 1 }))
			keeper.Start()
			testutil.WaitUntil(t, func() error {
				_, err := keeper.Retention().EvictPath(t.Context(), project, "original")
				return err
			})
			keeper.FlipStoredBit(original[:16], 0)
			keeper.FlipStoredBit(original[7_000:][:16], 0)

			expectReport(t, keeper, 30*time.Second, "film/excerpt damaged true")
			keeper.WaitForFile(project, "excerpt", excerpt)
			testutil.RequireEqual(t, 0, keeper.Content().CountMissing(project))
		})
	}
}

func TestFailedRepairLeavesOnlyTheDownloadOfTheFile(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	node, project, clip := mesh.Nodes[0], mesh.CreateProject("film"), testutil.GenerateBytes(1, 20_000)
	node.PutFile(project, "clip", clip)
	node.FlipStoredBit(clip[:16], 0)
	expectReport(t, node, 6*time.Second, "film/clip damaged false")
	testutil.WaitUntil(t, func() error {
		if actual := node.Replication().ListTransfers(); len(actual) != 1 {
			return fmt.Errorf("expected 1 download, actual %v", actual)
		}
		return nil
	})
}
