package fetch_test

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// Under overload, offers and content are late on every link, and each further link makes them later.
func TestLateEditsOpenFewLinks(t *testing.T) {
	const nodeCount, authorCount, editCount, editInterval, typeOffer = 30, 8, 30, 400 * time.Millisecond, 0x16
	simtest.Run(t, nodeCount, func(t *testing.T, mesh *simtest.Mesh) {
		project := mesh.CreateProject("film")
		activateProject(mesh, project, mesh.Nodes[0])
		countLinks := func() (count int64) {
			for _, node := range mesh.Nodes {
				count += node.LinkCount()
			}
			return count / 2
		}
		var hasRecovered atomic.Bool
		for _, source := range mesh.Nodes {
			for _, destination := range mesh.Nodes {
				mesh.SetConditions(source, destination, simtest.Conditions{Delay: simtest.DefaultDelay, Filter: func(message []byte) []byte {
					if !hasRecovered.Load() && (message[0] == typeOffer || isContent(message)) {
						return nil
					}
					return message
				}})
			}
		}
		initialCount := countLinks()
		for index := range editCount {
			mesh.Nodes[index%authorCount].PutFile(project, strconv.Itoa(index), testutil.GenerateBytes(index, 5000))
			mesh.Advance(editInterval)
		}
		t.Logf("%d further links", countLinks()-initialCount)
		requireAtMost(t, "further links", 3*nodeCount, countLinks()-initialCount)
		hasRecovered.Store(true)
		startTime := time.Now()
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		requireAtMost(t, "time of the recovery", 20*time.Second, time.Since(startTime))
	})
}
