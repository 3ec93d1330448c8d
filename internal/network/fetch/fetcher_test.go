package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestUntrackedTreesAreFetchedWhenTheirHolderReturns(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		const fileCount = 5000
		holder, keeper, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		holder.SetOffline(true)
		var bodies []claim.Body
		var chunks []store.Record
		for index := range fileCount {
			data := testutil.GenerateBytes(index, 100)
			root := tree.ComputeChunkRoot(data)
			bodies = append(bodies, wiretest.BuildFileBody(project, fmt.Sprint(index), root))
			chunks = append(chunks, store.Record{Kind: store.KindContent, Ref: root.Ref, Data: data})
		}
		keeper.CommitClaims(bodies...)
		testutil.RequireNoError(t, holder.Store.Write(t.Context(), store.WriteRequest{Records: chunks}))
		keeper.Restart()
		triedRoots := map[tree.Root]bool{}
		mesh.WaitUntil(time.Minute, "each tree was tried, and some were dropped", func() bool {
			transfers := keeper.Engine.ListTransfers()
			for _, transfer := range transfers {
				triedRoots[transfer.Root] = true
			}
			return len(triedRoots) == fileCount && len(transfers) < fileCount
		})
		holder.SetOffline(false)
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		for index, chunk := range chunks {
			keeper.WaitForFile(0, project, fmt.Sprint(index), chunk.Data)
		}
	})
}
