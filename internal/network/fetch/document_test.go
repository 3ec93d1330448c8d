package fetch_test

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRewrittenDocumentOvertakesTheFootageOfItsAuthor(t *testing.T) {
	const size, uplinkTime = 3_000_000, 3_000_000 * time.Second / homeRate
	for name, test := range map[string]struct {
		rates    []int
		maxDelay time.Duration
	}{
		"with a fast keeper": {append(slices.Repeat([]int{homeRate}, 5), fiberRate), 500 * time.Millisecond},
		"only slow links":    {slices.Repeat([]int{homeRate}, 6), 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunWithChunkSize(t, 2*len(test.rates), tree.DefaultMeanChunkSize, func(t *testing.T, mesh *simtest.Mesh) {
				crewLoad{rates: test.rates}.createHouseholds(mesh)
				project := mesh.CreateProject("film")
				activateProject(mesh, project, mesh.Nodes[0])
				for _, index := range []int{0, 4} {
					author := mesh.Nodes[2*index]
					author.PutFile(project, "clip"+author.Name, testutil.GenerateBytes(100+index, crewClipSize))
					mesh.Advance(2 * time.Second)
					startTime := time.Now()
					root := author.PutFile(project, "document", testutil.GenerateBytes(index, size)).Content.Root
					mesh.WaitUntil(time.Minute, "all keepers have the document", func() bool {
						return !slices.ContainsFunc(mesh.Nodes, func(keeper *simtest.Node) bool {
							isComplete, err := keeper.Content.IsComplete(project, root)
							return !isComplete || err != nil
						})
					})
					requireAtMost(t, "time beyond one upload", test.maxDelay, time.Since(startTime)-uplinkTime)
					mesh.Advance(7 * time.Second)
				}
			})
		})
	}
}

func TestFollowersReadAClipThatIsStillOnItsAuthor(t *testing.T) {
	rates := append(slices.Repeat([]int{homeRate}, 5), fiberRate)
	simtest.RunWithChunkSize(t, 2*len(rates), tree.DefaultMeanChunkSize, func(t *testing.T, mesh *simtest.Mesh) {
		const clipSize, rangeSize = 60_000_000, 1000
		crewLoad{rates: rates}.createHouseholds(mesh)
		author, followers := mesh.Nodes[0], mesh.Nodes[2:8]
		project := mesh.CreateProject("film", slices.Concat(mesh.Nodes[:2], mesh.Nodes[8:])...)
		for _, follower := range followers {
			follower.Subscribe("film", catalog.ModeFollow)
		}
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		root := author.PutFile(project, "clip", testutil.GenerateBytes(1, clipSize)).Content.Root
		mesh.Advance(2 * time.Second)
		for index, follower := range followers {
			startTime := time.Now()
			request := fetch.RangeRequest{
				Project: project, Root: root, Author: author.ID, Offset: int64(index * clipSize / len(followers)), Length: rangeSize, IdleTimeout: time.Minute, SkipsRest: true,
			}
			testutil.RequireNoError(t, follower.Engine.FetchRange(t.Context(), request))
			requireAtMost(t, "time of a range", 3*time.Second, time.Since(startTime)) // One chunk takes up to 1.3 s.
		}
	})
}

func TestFollowerReadsADocumentBesideTheFootageOfItsHousehold(t *testing.T) {
	const size, downlinkTime = 2_000_000, 2_000_000 * time.Second / homeRate
	simtest.RunWithChunkSize(t, 5, tree.DefaultMeanChunkSize, func(t *testing.T, mesh *simtest.Mesh) {
		follower, keepers, author := mesh.Nodes[0], mesh.Nodes[1:], mesh.Nodes[2]
		mesh.CreateHousehold(homeRate, follower, keepers[0])
		for _, keeper := range keepers[1:] {
			mesh.CreateHousehold(fiberRate, keeper)
		}
		film, notes := mesh.CreateProject("film", keepers...), mesh.CreateProject("notes", keepers[1:]...)
		follower.Subscribe("notes", catalog.ModeFollow)
		root := author.PutFile(notes, "document", testutil.GenerateBytes(1, size)).Content.Root
		mesh.WaitUntilSynced(notes, follower, author)
		author.PutFile(film, "clip", testutil.GenerateBytes(2, 24_000_000))
		mesh.Advance(2 * time.Second)
		startTime := time.Now()
		testutil.RequireNoError(t, follower.Engine.FetchTree(t.Context(), notes, root))
		requireAtMost(t, "time beyond the downlink's", 400*time.Millisecond, time.Since(startTime)-downlinkTime)
	})
}

func TestReadersOfADocumentDoNotDelayItsPush(t *testing.T) {
	const size, uplinkTime = 3_000_000, 3_000_000 * time.Second / homeRate
	simtest.RunWithChunkSize(t, 5, tree.DefaultMeanChunkSize, func(t *testing.T, mesh *simtest.Mesh) {
		author, hub, followers := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2:]
		home := mesh.CreateHousehold(homeRate, author)
		for _, node := range mesh.Nodes[1:] {
			mesh.CreateHousehold(fiberRate, node)
		}
		project := mesh.CreateProject("film", author, hub)
		for _, follower := range followers {
			follower.Subscribe("film", catalog.ModeFollow)
		}
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		activateProject(mesh, project, author)
		startTime, root := time.Now(), author.PutFile(project, "document", testutil.GenerateBytes(1, size)).Content.Root
		mesh.Advance(200 * time.Millisecond)
		var reads errgroup.Group
		for _, follower := range followers {
			reads.Go(func() error { return follower.Engine.FetchTree(t.Context(), project, root) })
		}
		testutil.RequireNoError(t, reads.Wait())
		requireAtMost(t, "time of the reads", 2*uplinkTime, time.Since(startTime))
		requireAtMost(t, "bytes from the author", size*11/10, home.SentBytes())
	})
}

func TestFollowerReadsAPushedDocumentFromTheKeeperOnItsLAN(t *testing.T) {
	const size = 3_000_000
	simtest.RunWithChunkSize(t, 4, tree.DefaultMeanChunkSize, func(t *testing.T, mesh *simtest.Mesh) {
		author, keeper, follower := mesh.Nodes[0], mesh.Nodes[2], mesh.Nodes[3]
		mesh.CreateHousehold(fiberRate, author)
		mesh.CreateHousehold(fiberRate, mesh.Nodes[1])
		home := mesh.CreateHousehold(homeRate, keeper, follower)
		project := mesh.CreateProject("film", mesh.Nodes[:3]...)
		follower.Subscribe("film", catalog.ModeFollow)
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		activateProject(mesh, project, author)
		root := author.PutFile(project, "document", testutil.GenerateBytes(1, size)).Content.Root
		mesh.Advance(400 * time.Millisecond)
		testutil.RequireNoError(t, follower.Engine.FetchTree(t.Context(), project, root))
		mesh.WaitUntilSynced(project, author, keeper)
		requireAtMost(t, "bytes into the household", size*11/10, home.ReceivedBytes())
	})
}
