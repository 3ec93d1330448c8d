package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestKeeperWithABacklogFetchesWhatItsNeighborReceives(t *testing.T) {
	const fileCount, fileSize = 300, 70 << 10
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		author, reader, keeper, project := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2], mesh.CreateProject("film")
		slowAllPaths(mesh, func(_ *simtest.Node, message []byte) []byte { return message })
		for _, node := range mesh.Nodes[1:] {
			mesh.SetConditions(author, node, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: 2 * fileSize})
		}
		for index := range fileCount {
			author.PutFile(project, fmt.Sprint(index), testutil.GenerateBytes(index, fileSize))
		}
		mesh.Advance(3 * time.Second)
		expected := testutil.GenerateBytes(fileCount, 1100<<10)
		root := author.PutFile(project, "last", expected).Content.Root
		mesh.Advance(time.Second)
		testutil.RequireNoError(t, reader.Engine.FetchTree(t.Context(), project, root))
		mesh.Advance(10 * time.Second) // A read would start the download.
		keeper.WaitForFile(0, project, "last", expected)
	})
}
