package fetch_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const typeWatch, typeStripe = 0x14, 0x19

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

func TestAuthorUploadsAnUrgentFileOnce(t *testing.T) {
	for _, keeperCount := range []int{7, 3} {
		simtest.Run(t, 7, func(t *testing.T, mesh *simtest.Mesh) {
			author, project := mesh.Nodes[0], mesh.CreateProject("film", mesh.Nodes[:keeperCount]...)
			for _, follower := range mesh.Nodes[keeperCount:] {
				follower.Subscribe("film", catalog.ModeFollow)
			}
			mesh.WaitUntilSynced(project, mesh.Nodes...)
			var authorBytes, totalBytes atomic.Int64
			slowAllPaths(mesh, func(source *simtest.Node, message []byte) []byte {
				if totalBytes.Add(int64(len(message))); source == author {
					authorBytes.Add(int64(len(message)))
				}
				return message
			})
			for index, size := range []int64{100_000, 50_000, 150_000} {
				data := testutil.GenerateBytes(index, int(size))
				author.PutFile(project, "note", data)
				mesh.Advance(250 * time.Millisecond)
				for _, keeper := range mesh.Nodes[1:keeperCount] {
					keeper.WaitForFile(0, project, "note", data)
				}
				mesh.Advance(15 * time.Second)
				requireAtMost(t, "bytes of the author", size*13/10, authorBytes.Swap(0))
				requireAtMost(t, "bytes of all peers", size*int64(keeperCount-1)*12/10, totalBytes.Swap(0))
			}
		})
	}
}

func TestFileArrivesAlthoughANeighborDropsOrCorruptsStripes(t *testing.T) {
	for name, filter := range map[string]func([]byte) []byte{
		"drops":    func([]byte) []byte { return nil },
		"corrupts": func(stripe []byte) []byte { stripe[len(stripe)-1]++; return stripe },
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, 7, func(t *testing.T, mesh *simtest.Mesh) {
				project, data := mesh.CreateProject("film"), testutil.GenerateBytes(1, 60_000)
				var faulty atomic.Pointer[simtest.Node]
				slowAllPaths(mesh, func(source *simtest.Node, message []byte) []byte {
					if message[0] == typeStripe && source != mesh.Nodes[0] && (faulty.CompareAndSwap(nil, source) || faulty.Load() == source) {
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
