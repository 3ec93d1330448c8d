package replication_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRestartedDevicesFindEachOtherInASilentMesh(t *testing.T) {
	simtest.Run(t, 3, func(_ *testing.T, mesh *simtest.Mesh) {
		running, catalogID := mesh.Nodes, mesh.Nodes[0].Catalog.ProjectID()
		for range 200 {
			mesh.AddStoppedNode()
		}
		mesh.WaitUntilSynced(catalogID, running...)
		running[1].Stop()
		running[2].Stop()
		mesh.Advance(time.Minute)
		running[1].Start()
		running[2].Start()
		project := running[1].Subscribe("film", catalog.ModeKeep)
		mesh.WaitUntil(2*time.Second, "the project is listed on the other device", func() bool {
			_, isListed := running[2].Catalog.GetProject(project)
			return isListed
		})
	})
}

func TestSaveDialsAnAbsentNeighborAtOnce(t *testing.T) {
	simtest.Run(t, 2, func(_ *testing.T, mesh *simtest.Mesh) {
		project := mesh.CreateProject("film")
		for round := range 5 {
			mesh.Nodes[1].SetOffline(true)
			mesh.Advance(10 * time.Minute)
			mesh.Nodes[1].SetOffline(false)
			mesh.Nodes[0].PutFile(project, fmt.Sprint(round), newText)
			// A dial that had started may take 5 s to fail, and the next one follows after 5 s.
			mesh.Nodes[1].WaitForFile(10500*time.Millisecond, project, fmt.Sprint(round), newText)
		}
	})
}

func TestNewProjectDoesNotWaitForTheRingsOfOthers(t *testing.T) {
	simtest.Run(t, 12, func(t *testing.T, mesh *simtest.Mesh) {
		var names []string
		for index := range 300 {
			names = append(names, fmt.Sprint("film", index))
		}
		for _, node := range mesh.Nodes {
			node.CommitClaims(node.Catalog.BuildSubscriptions(names, catalog.ModeKeep, time.Now())...)
		}
		mesh.Advance(10 * time.Second)
		for _, name := range []string{"first", "second"} {
			start := time.Now()
			mesh.CreateProject(name, mesh.Nodes[:2]...)
			if elapsed := time.Since(start); elapsed > 400*time.Millisecond {
				t.Errorf("expected project %s to be synced within 400 ms, actual %v", name, elapsed)
			}
		}
	})
}

func TestSubscriberWithAReadyNeighborSeeksNoOthers(t *testing.T) {
	simtest.Run(t, 30, func(t *testing.T, mesh *simtest.Mesh) {
		subscriber, keepers := mesh.Nodes[29], mesh.Nodes[:29]
		project := mesh.CreateProject("film", keepers...)
		mesh.Advance(time.Minute)
		var keeperIDs []claim.DeviceID
		for _, keeper := range keepers {
			keeperIDs = append(keeperIDs, keeper.ID)
		}
		// All but one of the neighbors are too slow for their exchanges to count as progressing.
		fastNeighbor := overlay.SelectSuccessors(subscriber.ID, keeperIDs)[0]
		for _, keeper := range keepers {
			if keeper.ID != fastNeighbor {
				mesh.SetConditions(keeper, subscriber, simtest.Conditions{Delay: 8 * time.Second})
			}
		}
		linkCount := subscriber.LinkCount()
		subscriber.Subscribe("film", catalog.ModeKeep)
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		if actual := subscriber.LinkCount() - linkCount; actual > 0 {
			t.Errorf("expected no further link, actual %d", actual)
		}
	})
}

func TestSimultaneousSubscribersWaitForTheirRingsBeforeSearching(t *testing.T) {
	simtest.Run(t, 40, func(t *testing.T, mesh *simtest.Mesh) {
		creator, subscribers := mesh.Nodes[0], mesh.Nodes[1:]
		project := mesh.CreateProject("film", creator)
		mesh.Advance(time.Minute)
		creator.Stop()
		mesh.Advance(time.Minute)
		countLinks := func() (count int64) {
			for _, node := range subscribers {
				count += node.LinkCount()
			}
			return count
		}
		for _, node := range subscribers {
			node.Subscribe("film", catalog.ModeKeep)
		}
		mesh.Advance(3 * time.Second)
		expected := countLinks()
		mesh.Advance(7 * time.Second)
		if actual := countLinks(); actual > expected {
			t.Errorf("expected no more than %d links, actual %d", expected, actual)
		}
		creator.Start()
		mesh.WaitUntilSynced(project, mesh.Nodes...)
	})
}

func TestClaimsBypassNeighborsWithFullDisks(t *testing.T) {
	simtest.Run(t, 9, func(_ *testing.T, mesh *simtest.Mesh) {
		laptop, project := mesh.Nodes[0], mesh.CreateProject("film")
		mesh.Advance(time.Minute)
		var server *simtest.Node
		for _, node := range mesh.Nodes[1:] {
			if mesh.AreRingNeighbors(laptop, node) {
				node.Disk.SetInjector(func(operation faultfs.Operation) error {
					if operation.Kind == faultfs.OperationWrite && strings.HasSuffix(operation.Path, ".pack") {
						return syscall.ENOSPC
					}
					return nil
				})
			} else {
				server = node
			}
		}
		laptop.PutFile(project, "forwarded", newText) // Its neighbors pass it on before they fail to store it.
		mesh.Advance(time.Second)
		for _, conditions := range []simtest.Conditions{dropMessages(typeClaims), {Delay: simtest.DefaultDelay}} {
			for _, node := range mesh.Nodes {
				mesh.SetConditions(laptop, node, conditions)
			}
			if conditions.Filter != nil {
				laptop.PutFile(project, "not pushed", newText)
			}
		}
		server.WaitForFile(45*time.Second, project, "not pushed", newText)
	})
}

func TestClaimsBypassNeighborsThatAnswerNoExchange(t *testing.T) {
	simtest.Run(t, 9, func(_ *testing.T, mesh *simtest.Mesh) {
		laptop, project := mesh.Nodes[0], mesh.CreateProject("film")
		mesh.Advance(time.Minute)
		laptop.SetOffline(true)
		laptop.PutFile(project, "script", newText)
		// A device whose disk hangs opens links and selects projects, but sends nothing that it has to read.
		hanging := simtest.Conditions{Delay: simtest.DefaultDelay, Filter: func(message []byte) []byte {
			if message[0] != typeSelect {
				return nil
			}
			return message
		}}
		var server *simtest.Node
		for _, node := range mesh.Nodes[1:] {
			if !mesh.AreRingNeighbors(laptop, node) {
				server = node
				mesh.SetConditions(node, laptop, simtest.Conditions{Delay: time.Second})
				continue
			}
			for _, destination := range mesh.Nodes {
				mesh.SetConditions(node, destination, hanging)
			}
		}
		laptop.SetOffline(false)
		server.WaitForFile(5*time.Minute, project, "script", newText)
	})
}

func TestFollowerOffersContentThatItFetchedWhileNoKeeperWasInReach(t *testing.T) {
	simtest.Run(t, 20, func(t *testing.T, mesh *simtest.Mesh) {
		keeper, data := mesh.Nodes[0], testutil.GenerateBytes(1, 100<<10)
		project := mesh.CreateProject("film", keeper)
		var distant []*simtest.Node
		for _, follower := range mesh.Nodes[1:] {
			if follower.Subscribe("film", catalog.ModeFollow); !mesh.AreRingNeighbors(keeper, follower) {
				distant = append(distant, follower)
			}
		}
		author, reader := distant[0], distant[1]
		mesh.Advance(6 * time.Minute)
		keeper.SetOffline(true)
		root := author.PutFile(project, "clip", data).Content.Root
		mesh.WaitUntilSynced(project, mesh.Nodes[1:]...)
		author.SetOffline(true)
		keeper.SetOffline(false)
		mesh.Advance(2 * time.Minute) // The keeper asks every follower in vain.
		keeper.SetOffline(true)
		author.SetOffline(false)
		testutil.RequireNoError(t, reader.Engine.FetchTree(t.Context(), project, root))
		author.SetOffline(true)
		mesh.Advance(5*time.Minute + 10*time.Second)
		keeper.SetOffline(false)
		keeper.WaitForFile(90*time.Second, project, "clip", data)
	})
}

func TestSyncOfTheCatalogAwaitsTheFirstDials(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		founder, added := mesh.Nodes[0], mesh.Nodes[1]
		project := mesh.CreateProject("film", founder)
		mesh.WaitUntilSynced(founder.Catalog.ProjectID(), mesh.Nodes...)
		founder.Stop()
		added.Subscribe("film", catalog.ModeKeep)
		founder.Start()
		testutil.RequireNoError(t, founder.Engine.SyncProject(t.Context(), founder.Catalog.ProjectID()))
		testutil.RequireEqual(t, catalog.ModeKeep, founder.Catalog.GetMode(added.ID, project))
	})
}

// The keepers neither hold nor seek the trees, as after an eviction.
func TestReaderThatSeeksAloneAmongManyKeepersFindsAllHolders(t *testing.T) {
	simtest.Run(t, 64, func(t *testing.T, mesh *simtest.Mesh) {
		reader, project := mesh.Nodes[0], mesh.CreateProject("film")
		var roots []tree.Root
		for index, holder := range mesh.Nodes[1:25] {
			private := holder.Subscribe(fmt.Sprint(index), catalog.ModeKeep)
			roots = append(roots, holder.PutFile(private, "clip", testutil.GenerateBytes(index, 1000)).Content.Root)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 60*time.Second)
		defer cancel()
		var reads errgroup.Group
		for _, root := range roots {
			reads.Go(func() error { return reader.Engine.FetchTree(ctx, project, root) })
		}
		testutil.RequireNoError(t, reads.Wait())
	})
}

// The holder stores the tree without a download of its own, so, like a host, it does not link to the keeper.
func TestKeeperFindsAHolderThatItHasAskedBefore(t *testing.T) {
	for _, isInPool := range []bool{true, false} {
		t.Run(fmt.Sprint("pool=", isInPool), func(t *testing.T) {
			simtest.Run(t, 20, func(_ *testing.T, mesh *simtest.Mesh) {
				keeper, data := mesh.Nodes[0], testutil.GenerateBytes(1, 100<<10)
				project := mesh.CreateProject("film", keeper)
				var distant []*simtest.Node
				for _, follower := range mesh.Nodes[1:] {
					if follower.Subscribe("film", catalog.ModeFollow); !mesh.AreRingNeighbors(keeper, follower) {
						distant = append(distant, follower)
					}
				}
				author, holder := distant[0], distant[1]
				mesh.Advance(6 * time.Minute)
				keeper.SetOffline(true)
				root := author.PutFile(project, "clip", data).Content.Root
				mesh.WaitUntilSynced(project, mesh.Nodes[1:]...)
				author.SetOffline(true)
				keeper.SetOffline(false)
				mesh.Advance(2 * time.Minute)
				holder.PutFile(holder.Subscribe("private", catalog.ModeKeep), "clip", data)
				if isInPool {
					keeper.Engine.SetHolderFinder(func(_ claim.ProjectID, sought tree.Root, _ bool) {
						if sought == root {
							keeper.Engine.LinkSources(project, holder.ID)
						}
					})
				} else {
					keeper.ReportNetworkChange()
				}
				mesh.WaitUntil(time.Minute, "the keeper has the clip", func() bool {
					isComplete, err := keeper.Content.IsComplete(project, root)
					return isComplete && err == nil
				})
			})
		})
	}
}

func TestSyncAfterAResumeAwaitsTheDialsOfAllNeighbors(t *testing.T) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		server, desktop, laptop, project := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2], mesh.CreateProject("film")
		for _, paused := range []*simtest.Node{desktop, laptop} {
			paused.SetOffline(true)
			mesh.SetConditions(paused, server, simtest.Conditions{Delay: 200 * time.Millisecond})
			mesh.SetConditions(server, paused, simtest.Conditions{Delay: 200 * time.Millisecond})
		}
		server.PutFile(project, "script", newText)
		for _, resumed := range []*simtest.Node{desktop, laptop} {
			resumed.SetOffline(false)
			resumed.ReportNetworkChange()
		}
		mesh.Advance(300 * time.Millisecond)
		testutil.RequireNoError(t, laptop.Engine.SyncProject(t.Context(), project))
		_, err := laptop.ReadFile(project, "script")
		testutil.RequireEqual(t, false, errors.Is(err, errcode.NotFound))
	})
}
