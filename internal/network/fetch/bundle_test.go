package fetch_test

import (
	"bytes"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// putBundle saves a version of a bundle. It reports whether the root of the last member is also a node of the bundle's tree.
func putBundle(t *testing.T, author *simtest.Node, project claim.ProjectID, members ...[]byte) (sharesNode bool) {
	writer := author.Content.NewWriter(project)
	defer writer.Close()
	var manifest bundle.Manifest
	for index, data := range members {
		root, err := writer.WriteFile(t.Context(), bytes.NewReader(data))
		testutil.RequireNoError(t, err)
		manifest = append(manifest, bundle.Member{Path: strconv.Itoa(index), Content: claim.Content{Root: root}})
	}
	value, err := bundle.WriteBundle(t.Context(), writer, manifest)
	testutil.RequireNoError(t, err)
	batch, err := author.Namespace.NewBatch(t.Context(), project, namespace.BatchOptions{})
	testutil.RequireNoError(t, err)
	defer batch.Close()
	options := bundleview.GetPutOptions(value, namespace.Base{})
	testutil.RequireNoError(t, batch.AddTree(t.Context(), namespace.Destination{Path: "library.fcpbundle"}, value.Root, options))
	_, err = batch.Commit(t.Context())
	testutil.RequireNoError(t, err)
	children, err := author.Content.GetTrees(project).ReadChildren(value.Root)
	testutil.RequireNoError(t, err)
	return slices.Contains(children, manifest[len(manifest)-1].Content.Root)
}

// A member's node is a leaf of its bundle's tree. If that leaf ends a node, the next node can equal the member's.
func TestBlobThatIsBothNodeAndLeafIsSentOnce(t *testing.T) {
	for name, isLive := range map[string]bool{"pushed": true, "pulled": false} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
				author, keeper, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
				first := testutil.GenerateBytes(1, 400_000)
				putBundle(t, author, project, first)
				mesh.WaitUntilSynced(project, mesh.Nodes...)
				keeper.SetOffline(!isLive)
				testutil.RequireEqual(t, true, putBundle(t, author, project, first, testutil.GenerateBytes(90, 50_000)))
				linkCount := keeper.LinkCount()
				if !isLive {
					mesh.Advance(10 * time.Second)
					keeper.SetOffline(false)
					linkCount++
				}
				mesh.WaitUntilSynced(project, mesh.Nodes...)
				testutil.RequireEqual(t, linkCount, keeper.LinkCount())
			})
		})
	}
}

// A source that repeats a wrong delta must not be asked for it again, since it may be the only holder.
func TestTreeWithAWrongDeltaIsFetchedByItsNodes(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		author, keeper, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		data := testutil.GenerateBytes(1, 500_000)
		author.PutFile(project, "document", data)
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		keeper.SetOffline(true)
		data = insertBytes(data, 1000, []byte("edit"))
		author.PutFile(project, "document", data)
		mesh.Advance(10 * time.Second)
		mesh.SetConditions(author, keeper, filterReplies(func(reply []byte) []byte {
			const headerSize = 2
			if fetch.IsDelta(reply[headerSize:]) {
				return append(reply, 0, 0, 0, 1, 0)
			}
			return reply
		}))
		linkCount := keeper.LinkCount()
		keeper.SetOffline(false)
		keeper.WaitForFile(time.Minute, project, "document", data)
		testutil.RequireEqual(t, linkCount+2, keeper.LinkCount())
	})
}
