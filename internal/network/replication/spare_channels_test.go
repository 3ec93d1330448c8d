package replication_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// runLargeProject calls test with enough keepers for spare rings, and a push tree that has been built.
func runLargeProject(t *testing.T, test func(t *testing.T, mesh *simtest.Mesh, project claim.ProjectID)) {
	simtest.Run(t, 34, func(t *testing.T, mesh *simtest.Mesh) {
		project := mesh.CreateProject("film")
		mesh.Nodes[0].PutFile(project, "first", oldText)
		mesh.Advance(30 * time.Second) // The links of the setup close.
		test(t, mesh, project)
	})
}

func setAllConditions(mesh *simtest.Mesh, conditions simtest.Conditions) {
	for _, source := range mesh.Nodes {
		for _, destination := range mesh.Nodes {
			mesh.SetConditions(source, destination, conditions)
		}
	}
}

func TestLargeProjectFloodsOnlyOnSlowLinks(t *testing.T) {
	runLargeProject(t, func(t *testing.T, mesh *simtest.Mesh, project claim.ProjectID) {
		countCopies := func(name string, bytesPerSecond int) int {
			var copyCount atomic.Int64
			setAllConditions(mesh, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: bytesPerSecond, Filter: func(message []byte) []byte {
				if message[0] == typeClaims {
					copyCount.Add(1)
				}
				return message
			}})
			mesh.Nodes[0].PutFile(project, name, []byte(name))
			mesh.Advance(300 * time.Millisecond)
			for _, node := range mesh.Nodes {
				node.WaitForFile(0, project, name, []byte(name))
			}
			return int(copyCount.Load())
		}
		maxCount := 3 * len(mesh.Nodes) // One on the first ring, and at most two on an edge of the tree.
		if sparseCount, floodCount := countCopies("near", 0), countCopies("far", 10<<20); sparseCount > maxCount || floodCount <= maxCount {
			t.Fatalf("expected at most %d copies on fast links and more on slow ones, actual %d and %d", maxCount, sparseCount, floodCount)
		}
	})
}

func TestSpareChannelsRepairLostPushes(t *testing.T) {
	runLargeProject(t, func(_ *testing.T, mesh *simtest.Mesh, project claim.ProjectID) {
		author := mesh.Nodes[0]
		keeperIndex := slices.IndexFunc(mesh.Nodes, func(node *simtest.Node) bool { return node != author && !mesh.AreRingNeighbors(author, node) })
		keeper := mesh.Nodes[keeperIndex]
		for _, source := range mesh.Nodes {
			mesh.SetConditions(source, keeper, simtest.Conditions{Delay: simtest.DefaultDelay, Filter: func(message []byte) []byte {
				if isPush := message[0] == typeClaims && message[1] == 1; isPush {
					return nil
				}
				return message
			}})
		}
		author.PutFile(project, "note", []byte("text"))
		keeper.WaitForFile(1500*time.Millisecond, project, "note", []byte("text"))
	})
}

func TestEditReachesALargeProjectOfWhichHalfSleeps(t *testing.T) {
	runLargeProject(t, func(t *testing.T, mesh *simtest.Mesh, project claim.ProjectID) {
		awake, asleep := mesh.Nodes[:len(mesh.Nodes)/2], mesh.Nodes[len(mesh.Nodes)/2:]
		for _, node := range asleep {
			node.FallAsleep()
		}
		mesh.Advance(time.Second)
		awake[0].PutFile(project, "note", []byte("text"))
		var elapsed time.Duration
		for _, node := range awake {
			elapsed += node.WaitForFile(time.Second, project, "note", []byte("text"))
		}
		testutil.RequireEqual(t, true, elapsed < time.Second)
	})
}
