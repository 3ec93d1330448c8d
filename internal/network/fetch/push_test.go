package fetch_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const typeWatch, typePush = 0x14, 0x1b

// slowAllPaths passes each message through filter, which gets the sending node.
func slowAllPaths(mesh *simtest.Mesh, filter func(source *simtest.Node, message []byte) []byte) {
	for _, source := range mesh.Nodes {
		conditions := slowPath
		conditions.Filter = func(message []byte) []byte { return filter(source, message) }
		for _, destination := range mesh.Nodes {
			mesh.SetConditions(source, destination, conditions)
		}
	}
}

const homeRate, fiberRate = 2_500_000, 62_500_000

// createHouseholds puts the nodes into households of deviceCount each. The last has a fast uplink.
func createHouseholds(mesh *simtest.Mesh, deviceCount int) (households []*simtest.Household) {
	for nodes := range slices.Chunk(mesh.Nodes, deviceCount) {
		rate := homeRate
		if len(households) == len(mesh.Nodes)/deviceCount-1 {
			rate = fiberRate
		}
		households = append(households, mesh.CreateHousehold(rate, nodes...))
	}
	return households
}

// activateProject saves a first edit, and waits while the keepers rank each other, dial their parents and settle.
func activateProject(mesh *simtest.Mesh, project claim.ProjectID, author *simtest.Node) {
	author.PutFile(project, "first", []byte("first"))
	mesh.Advance(20 * time.Second)
}

// requireEditWithin saves a file, and does not read it before timeout, since a read would pull it.
func requireEditWithin(mesh *simtest.Mesh, project claim.ProjectID, author *simtest.Node, data []byte, timeout time.Duration, keepers []*simtest.Node) {
	author.PutFile(project, "note", data)
	mesh.Advance(timeout)
	for _, keeper := range keepers {
		keeper.WaitForFile(0, project, "note", data)
	}
}

func TestEditLeavesASlowHouseholdOnceAndEntersEachOnce(t *testing.T) {
	simtest.Run(t, 16, func(t *testing.T, mesh *simtest.Mesh) {
		households := createHouseholds(mesh, 2)
		keepers, follower := mesh.Nodes[1:], mesh.Nodes[0]
		project := mesh.CreateProject("film", keepers...)
		follower.Subscribe("film", catalog.ModeFollow)
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		activateProject(mesh, project, follower)
		for index, size := range []int{100_000, 50_000, 300_000, 2_500_000} {
			countBytes := func() (authorBytes, totalBytes int64) {
				for _, household := range households {
					totalBytes += household.SentBytes()
				}
				return households[index/2].SentBytes(), totalBytes
			}
			initialAuthorBytes, initialTotalBytes := countBytes()
			timeout := time.Duration(size)*time.Second/homeRate + 80*time.Millisecond
			requireEditWithin(mesh, project, mesh.Nodes[index], testutil.GenerateBytes(index, size), timeout, keepers)
			mesh.Advance(15 * time.Second)
			authorBytes, totalBytes := countBytes()
			requireAtMost(t, "bytes of the author's household", int64(size)*11/10, authorBytes-initialAuthorBytes)
			requireAtMost(t, "bytes of all households", int64(size*(len(households)-1))*11/10, totalBytes-initialTotalBytes)
		}
	})
}

// Each of two sites has two fast and six slow households.
func TestEditsWithinASiteTakeNoDetour(t *testing.T) {
	simtest.Run(t, 16, func(_ *testing.T, mesh *simtest.Mesh) {
		const siteCount, farDelay = 2, 75 * time.Millisecond
		for sourceIndex, source := range mesh.Nodes {
			rate := homeRate
			if sourceIndex < 2*siteCount {
				rate = fiberRate
			}
			mesh.CreateHousehold(rate, source)
			for destinationIndex, destination := range mesh.Nodes {
				if sourceIndex%siteCount != destinationIndex%siteCount {
					mesh.SetConditions(source, destination, simtest.Conditions{Delay: farDelay})
				}
			}
		}
		project := mesh.CreateProject("film")
		activateProject(mesh, project, mesh.Nodes[0])
		mesh.Advance(10 * time.Second)
		for site := range siteCount {
			var keepers []*simtest.Node
			for index := site; index < len(mesh.Nodes); index += siteCount {
				keepers = append(keepers, mesh.Nodes[index])
			}
			requireEditWithin(mesh, project, keepers[len(keepers)-1], testutil.GenerateBytes(site, 10_000), farDelay, keepers)
			mesh.Advance(time.Second)
		}
	})
}

func TestEditsBypassASleepingForwarder(t *testing.T) {
	simtest.Run(t, 10, func(_ *testing.T, mesh *simtest.Mesh) {
		createHouseholds(mesh, 1)
		project, keepers := mesh.CreateProject("film"), mesh.Nodes[:9]
		activateProject(mesh, project, keepers[0])
		mesh.Nodes[9].FallAsleep()
		requireEditWithin(mesh, project, keepers[0], testutil.GenerateBytes(1, 100_000), 900*time.Millisecond, keepers)
		requireEditWithin(mesh, project, keepers[1], testutil.GenerateBytes(2, 100_000), 900*time.Millisecond, keepers)
		mesh.Advance(3 * time.Second)
		requireEditWithin(mesh, project, keepers[2], testutil.GenerateBytes(3, 100_000), 250*time.Millisecond, keepers)
	})
}

func TestDeviceWithoutAccessGetsNoContent(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		author, keeper, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		var isRefused atomic.Bool
		author.CheckAccess = func(_ claim.DeviceID, checked claim.ProjectID) error {
			if checked == project && isRefused.Load() {
				return errors.ErrUnsupported
			}
			return nil
		}
		author.Restart()
		mesh.SetConditions(author, keeper, slowPath)
		clip := testutil.GenerateBytes(1, 16*slowRate)
		author.PutFile(project, "clip", clip)
		mesh.Advance(3 * time.Second)
		isRefused.Store(true)
		mesh.Advance(2 * time.Second) // The replies that the link already has are sent.
		sentBytes := author.Engine.FetchStats().SentBytes
		author.PutFile(project, "note", testutil.GenerateBytes(2, 100_000))
		mesh.Advance(time.Minute)
		testutil.RequireEqual(t, sentBytes, author.Engine.FetchStats().SentBytes)
		testutil.RequireEqual(t, true, sentBytes > slowRate && keeper.Content.CountMissing(project) > 0)
	})
}

func TestFileArrivesAlthoughANeighborDropsOrCorruptsBlocks(t *testing.T) {
	for name, filter := range map[string]func([]byte) []byte{
		"drops":    func([]byte) []byte { return nil },
		"corrupts": func(stripe []byte) []byte { stripe[len(stripe)-1]++; return stripe },
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, 7, func(t *testing.T, mesh *simtest.Mesh) {
				project, data := mesh.CreateProject("film"), testutil.GenerateBytes(1, 60_000)
				var faulty atomic.Pointer[simtest.Node]
				slowAllPaths(mesh, func(source *simtest.Node, message []byte) []byte {
					if message[0] == typePush && source != mesh.Nodes[0] && (faulty.CompareAndSwap(nil, source) || faulty.Load() == source) {
						return filter(message)
					}
					return message
				})
				mesh.Nodes[0].PutFile(project, "note", data)
				mesh.Advance(time.Second)
				for _, node := range mesh.Nodes {
					node.WaitForFile(0, project, "note", data)
				}
				testutil.RequireEqual(t, true, faulty.Load() != nil)
			})
		})
	}
}

func TestManyTreesThatNobodyHasCauseLittleTraffic(t *testing.T) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		author, project := mesh.Nodes[0], mesh.CreateProject("film")
		var watchCount atomic.Int64
		slowAllPaths(mesh, func(_ *simtest.Node, message []byte) []byte {
			if message[0] == typeWatch {
				watchCount.Add(1)
			}
			return message
		})
		for _, node := range mesh.Nodes[1:] {
			mesh.SetConditions(author, node, filterReplies(func([]byte) []byte { return nil }))
		}
		for index := range 500 {
			author.PutFile(project, fmt.Sprint(index), testutil.GenerateBytes(index, 5<<10))
		}
		mesh.Advance(5 * time.Second)
		author.Stop()
		mesh.Advance(time.Minute)
		watchCount.Store(0)
		mesh.Advance(2 * time.Minute)
		requireAtMost(t, "watches in two minutes", 1000, watchCount.Load())
		slowAllPaths(mesh, func(_ *simtest.Node, message []byte) []byte { return message })
		author.Start()
		mesh.WaitUntilSynced(project, mesh.Nodes...)
	})
}

func TestBacklogIsWatchedGradually(t *testing.T) {
	const fileCount, fileSize = 400, 70 << 10
	simtest.Run(t, 4, func(t *testing.T, mesh *simtest.Mesh) {
		author, project := mesh.Nodes[0], mesh.CreateProject("film")
		for _, node := range mesh.Nodes[1:] {
			node.SetOffline(true)
		}
		for index := range fileCount {
			author.PutFile(project, fmt.Sprint(index), testutil.GenerateBytes(index, fileSize))
		}
		var mutex sync.Mutex
		watchCounts, maxWatchCount := map[time.Time]int64{}, int64(0)
		slowAllPaths(mesh, func(source *simtest.Node, message []byte) []byte {
			mutex.Lock()
			defer mutex.Unlock()
			if now := time.Now(); source == mesh.Nodes[1] && message[0] == typeWatch {
				watchCounts[now]++
				maxWatchCount = max(maxWatchCount, watchCounts[now])
			}
			return message
		})
		for _, node := range mesh.Nodes[1:] {
			node.SetOffline(false)
		}
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		mutex.Lock()
		defer mutex.Unlock()
		requireAtMost(t, "watches at once on three links", 3*32, maxWatchCount)
	})
}
