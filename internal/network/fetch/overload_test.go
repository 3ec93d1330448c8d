package fetch_test

import (
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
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

func TestOverloadedLinkCarriesEachEditOnceAndRecovers(t *testing.T) {
	const (
		slowRate, editSize, editCount = homeRate / 8, 100_000, 250
		// The edits need four times the rate of the slow link, which leaves a backlog of a minute.
		editInterval = editSize * time.Second / (4 * slowRate)
		linkTime     = editCount * editSize * time.Second / slowRate
	)
	for name, test := range map[string]struct {
		authorIndexes []int
		countBytes    func(*simtest.Household) int64
	}{
		"downlink": {[]int{3, 4, 5, 6, 7, 8}, (*simtest.Household).ReceivedBytes},
		"uplink":   {[]int{0, 1, 2}, (*simtest.Household).SentBytes},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunWithChunkSize(t, 9, tree.DefaultMeanChunkSize, func(t *testing.T, mesh *simtest.Mesh) {
				slowHousehold := mesh.CreateHousehold(slowRate, mesh.Nodes[:3]...)
				for node := range slices.Chunk(mesh.Nodes[3:], 1) {
					mesh.CreateHousehold(fiberRate, node...)
				}
				project := mesh.CreateProject("film")
				activateProject(mesh, project, mesh.Nodes[0])
				startTime := time.Now()
				for index := range editCount {
					author := mesh.Nodes[test.authorIndexes[index%len(test.authorIndexes)]]
					author.PutFile(project, strconv.Itoa(index), testutil.GenerateBytes(index, editSize))
					mesh.Advance(editInterval)
				}
				mesh.WaitUntilSynced(project, mesh.Nodes...)
				requireAtMost(t, "bytes on the slow link for each saved one", 1.05, float64(test.countBytes(slowHousehold))/(editCount*editSize))
				requireAtMost(t, "time until all keepers have all edits", linkTime*11/10, time.Since(startTime))
			})
		})
	}
}

func TestOverloadedKeeperBypassesAParentThatSendsNoContent(t *testing.T) {
	const editCount, editInterval = 20, 200 * time.Millisecond
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		keeper, parent, author := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2]
		mesh.CreateHousehold(homeRate, keeper)
		mesh.CreateHousehold(fiberRate, parent)
		mesh.CreateHousehold(homeRate, author)
		project := mesh.CreateProject("film")
		activateProject(mesh, project, author)
		var isAuthorBlocked atomic.Bool
		isAuthorBlocked.Store(true)
		mesh.SetConditions(parent, keeper, filterReplies(func([]byte) []byte { return nil }))
		mesh.SetConditions(author, keeper, filterReplies(func(reply []byte) []byte {
			if isAuthorBlocked.Load() {
				return nil
			}
			return reply
		}))
		for index := range editCount {
			author.PutFile(project, strconv.Itoa(index), testutil.GenerateBytes(index, 20_000))
			mesh.Advance(editInterval)
		}
		isAuthorBlocked.Store(false)
		startTime := time.Now()
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		requireAtMost(t, "time until the keeper has all edits", 30*time.Second, time.Since(startTime))
	})
}
