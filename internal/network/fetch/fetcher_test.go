package fetch_test

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestUntrackedTreesAreFetchedWhenTheirHolderReturns(t *testing.T) {
	t.Parallel()
	const fileCount = 5000
	mesh := peertest.NewMesh(t, 2)
	holder, keeper, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
	holder.Stop()
	var bodies []claim.Body
	var chunks []store.Record
	for index := range fileCount {
		data := testutil.GenerateBytes(index, 100)
		root := tree.ComputeChunkRoot(data)
		bodies = append(bodies, wiretest.BuildFileBody(project, fmt.Sprint(index), root))
		chunks = append(chunks, store.Record{Kind: store.KindContent, Ref: root.Ref, Data: data})
	}
	_, err := keeper.Replica().CommitLocal(t.Context(), bodies...)
	testutil.RequireNoError(t, err)
	keeper.Stop()
	holder.Start()
	testutil.RequireNoError(t, holder.Store().Write(t.Context(), store.WriteRequest{Records: chunks}))
	holder.Stop()

	keeper.Start()
	triedRoots := map[tree.Root]bool{}
	testutil.WaitUntil(t, func() error {
		transfers := keeper.Replication().ListTransfers()
		for _, transfer := range transfers {
			triedRoots[transfer.Root] = true
		}
		if len(triedRoots) < fileCount || len(transfers) == fileCount {
			return fmt.Errorf("%d of %d trees were tried, and %d are tracked", len(triedRoots), fileCount, len(transfers))
		}
		return nil
	})
	holder.Start()
	for index, chunk := range chunks {
		keeper.WaitForFile(project, fmt.Sprint(index), chunk.Data)
	}
}
