package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The rings are busy delivering the content. On a machine that is short of CPU time, the handshakes of further links only slow them.
func TestConcurrentEditsOfManyAuthorsNeedNoFurtherLinks(t *testing.T) {
	simtest.Run(t, 32, func(t *testing.T, mesh *simtest.Mesh) {
		project := mesh.CreateProject("film")
		countLinks := func() (count int64) {
			for _, node := range mesh.Nodes {
				count += node.LinkCount()
			}
			return count
		}
		mesh.Advance(2 * time.Minute)
		for _, node := range mesh.Nodes {
			for _, other := range mesh.Nodes {
				mesh.SetConditions(node, other, slowestPath)
			}
		}
		initialCount := countLinks()
		for index, node := range mesh.Nodes {
			node.PutFile(project, "table.csv", testutil.GenerateBytes(index, 70_000))
		}
		mesh.Advance(20 * time.Second)
		var violation error
		if actual := (countLinks() - initialCount) / 2; actual > 0 {
			violation = fmt.Errorf("expected no further link, actual %d", actual)
		}
		testutil.ExpectFailure(t, violation)
	})
}
