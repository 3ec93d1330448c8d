package fetch_test

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestResumedDeepTreeHasTheStateOfItsSubtrees(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		const chunkSeconds = 20
		keeper, follower, project := mesh.Nodes[0], mesh.Nodes[1], createFollowedProject(mesh)
		var records []store.Record
		addRecord := func(root tree.Root, data []byte) tree.Root {
			records = append(records, store.Record{Kind: store.KindContent, Ref: root.Ref, Data: data})
			return root
		}
		var level []tree.Root
		for index := range 3 {
			data := testutil.GenerateBytes(index, chunkSeconds*lowestRate)
			level = append(level, addRecord(tree.ComputeChunkRoot(data), data))
		}
		for range 4 {
			level = []tree.Root{addRecord(tree.EncodeNode(append(level, level[0])))}
		}
		root, engine := level[0], follower.Engine
		testutil.RequireNoError(t, keeper.Store.Write(t.Context(), store.WriteRequest{Records: records}))
		testutil.RequireNoError(t, follower.Store.Write(t.Context(), store.WriteRequest{Records: records[len(records)-1:]}))
		mesh.SetConditions(keeper, follower, slowestPath)
		testutil.RequireNoError(t, engine.FetchInBackground(t.Context(), project, completeness.Version{Root: root, Author: keeper.ID}))
		for range chunkSeconds + 10 {
			mesh.Advance(time.Second)
			testutil.RequireEqual(t, fetch.DownloadActive, engine.GetDownloadState(project, root))
			testutil.RequireEqual(t, 1, len(engine.ListTransfers()[0].Sources))
		}
		keeper.SetOffline(true)
		mesh.Advance(15 * time.Second)
		testutil.RequireEqual(t, fetch.DownloadUnavailable, engine.GetDownloadState(project, root))
		keeper.SetOffline(false)
		mesh.WaitUntil(3*time.Minute, "the download ends", func() bool { return engine.GetDownloadState(project, root) == fetch.DownloadNone })
	})
}
