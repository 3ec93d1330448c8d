package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEditReachesAKeeperWhoseNeighborsAllSleep(t *testing.T) {
	simtest.Run(t, 16, func(_ *testing.T, mesh *simtest.Mesh) {
		keeper, project := mesh.Nodes[0], mesh.CreateProject("film")
		mesh.Advance(2 * time.Minute) // The links of the setup close.
		awake := slices.DeleteFunc(slices.Clone(mesh.Nodes[1:]), func(node *simtest.Node) bool {
			isNeighbor := mesh.AreRingNeighbors(keeper, node)
			if isNeighbor {
				node.FallAsleep()
			}
			return isNeighbor
		})
		mesh.Advance(time.Second)
		awake[0].PutFile(project, "note", newText)
		keeper.WaitForFile(500*time.Millisecond, project, "note", newText)
	})
}

func TestEditOnQuietLinksOpensNoLink(t *testing.T) {
	simtest.Run(t, 16, func(t *testing.T, mesh *simtest.Mesh) {
		project := mesh.CreateProject("film")
		countLinks := func() (count int64) {
			for _, node := range mesh.Nodes {
				count += node.LinkCount()
			}
			return count
		}
		mesh.Nodes[0].PutFile(project, "first", oldText) // The keepers link to their parents in the push tree.
		mesh.Advance(2 * time.Minute)
		expected := countLinks()
		mesh.Nodes[0].PutFile(project, "note", newText)
		mesh.Advance(5 * time.Second)
		testutil.RequireEqual(t, expected, countLinks())
	})
}
