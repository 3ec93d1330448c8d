package fetch_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// putVersions saves more versions of one file than a peer downloads at once. All start with prefix.
func putVersions(author *simtest.Node, project claim.ProjectID, prefix []byte, suffixSize int) {
	for index := range 100 {
		author.PutFile(project, "edit", slices.Concat(prefix, testutil.GenerateBytes(index, suffixSize)))
	}
}

// uploadVersions lets editor send a backlog of old versions to keeper for over a minute.
func uploadVersions(mesh *simtest.Mesh, project claim.ProjectID, editor, keeper *simtest.Node) {
	editor.SetOffline(true)
	putVersions(editor, project, nil, 70_000)
	mesh.Advance(10 * time.Second) // A claim that is still pushed would count as an edit, and not as an old version.
	mesh.SetConditions(editor, keeper, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: 100_000})
	editor.SetOffline(false)
}

func TestOldVersionsDoNotDisplaceAStalledCurrentFile(t *testing.T) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		keeper, editor, laptop, project := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2], createFollowedProject(mesh)
		keeper.Stop()
		clip := laptop.PutFile(project, "clip", testutil.GenerateBytes(1, 1<<20)).Content.Root
		mesh.WaitUntilSynced(project, editor, laptop)
		laptop.Stop()
		keeper.Start()
		mesh.Advance(time.Minute)
		uploadVersions(mesh, project, editor, keeper)
		mesh.Advance(2 * time.Minute)
		testutil.RequireEqual(t, 1, keeper.Content.CountMissing(project))
		testutil.RequireEqual(t, []fetch.Transfer{{Project: project, Root: clip}}, keeper.Engine.ListTransfers())
	})
}

func TestDamagedHistoryIsRepairedWhenItsHolderReturns(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		laptop, server, project, prefix := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film"), testutil.GenerateBytes(200, 70_000)
		putVersions(laptop, project, prefix, 100)
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		server.Stop()
		laptop.DamageStoredBytes(prefix[:16])
		_, err := laptop.ReadFile(project, "edit")
		testutil.RequireErrorIs(t, errcode.Incomplete, err)
		mesh.Advance(15 * time.Second)
		testutil.RequireEqual(t, 100, laptop.Content.CountMissing(project))
		server.Start()
		mesh.WaitUntil(15*time.Second, "no version is missing", func() bool { return laptop.Content.CountMissing(project) == 0 })
	})
}

func TestAbandonedReadsCloseNoLinkAndAreDropped(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		keeper, follower, project, data := mesh.Nodes[0], mesh.Nodes[1], createFollowedProject(mesh), testutil.GenerateBytes(1, 1<<20)
		keeper.PutFile(project, "clip", data)
		keeper.Stop()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		for index := range 33_000 { // More than the watches that a link may have.
			testutil.RequireErrorIs(t, context.Canceled, follower.Engine.FetchTree(ctx, project, tree.ComputeChunkRoot(fmt.Append(nil, index))))
		}
		mesh.Advance(time.Millisecond)
		linkCount := follower.LinkCount()
		keeper.Start()
		mesh.Advance(5 * time.Second)
		testutil.RequireEqual(t, linkCount+1, follower.LinkCount())
		follower.WaitForFile(time.Second, project, "clip", data)
		requireAtMost(t, "tracked downloads", 10_000, int64(len(follower.Engine.ListTransfers())))
	})
}

func TestSourceThatFindsDamageWithdrawsItsOffer(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		server, laptop, project, data := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film", mesh.Nodes[0]), testutil.GenerateBytes(1, 1<<20)
		root := server.PutFile(project, "clip", data).Content.Root
		server.PutFile(project, "clip", nil)
		server.DamageStoredBytes(data[:16])
		laptop.Subscribe("film", catalog.ModeKeep)
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		testutil.RequireEqual(t, fetch.DownloadUnavailable, laptop.Engine.GetDownloadState(project, root))
	})
}

func TestWaitingReadEndsOnlyWithTheSubscription(t *testing.T) {
	for mode, expected := range map[catalog.Mode]error{catalog.ModeFollow: nil, catalog.ModeNone: errcode.Incomplete} {
		simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
			server, laptop, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
			mesh.SetConditions(server, laptop, slowPath)
			root, result := server.PutFile(project, "clip", testutil.GenerateBytes(1, 2*slowRate)).Content.Root, make(chan error)
			go func() { result <- laptop.Engine.FetchTree(t.Context(), project, root) }()
			mesh.Advance(time.Second)
			laptop.Subscribe("film", mode)
			testutil.RequireErrorIs(t, expected, <-result)
		})
	}
}

func TestHoldersOfDroppedTreesAreSought(t *testing.T) {
	simtest.Run(t, 20, func(t *testing.T, mesh *simtest.Mesh) {
		keeper, project := mesh.Nodes[0], createFollowedProject(mesh)
		laptop := mesh.Nodes[slices.IndexFunc(mesh.Nodes[1:], func(node *simtest.Node) bool { return !mesh.AreRingNeighbors(keeper, node) })+1]
		editor := mesh.Nodes[slices.IndexFunc(mesh.Nodes, func(node *simtest.Node) bool { return mesh.AreRingNeighbors(keeper, node) })]
		keeper.Stop()
		laptop.PutFile(project, "clip", testutil.GenerateBytes(200, 1<<20))
		laptop.PutFile(project, "clip", nil)
		mesh.WaitUntilSynced(project, mesh.Nodes[1:]...)
		laptop.SetOffline(true)
		keeper.Start()
		mesh.Advance(time.Minute)
		uploadVersions(mesh, project, editor, keeper)
		mesh.Advance(6 * time.Minute) // The laptop no longer links to keepers.
		testutil.RequireEqual(t, 0, len(keeper.Engine.ListTransfers()))
		laptop.SetOffline(false)
		mesh.WaitUntil(90*time.Second, "no version is missing", func() bool { return keeper.Content.CountMissing(project) == 0 })
	})
}
