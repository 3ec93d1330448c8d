package fetch_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// On a path of this rate, a part takes over 100 s.
const stragglerRate = 5000

func TestLastPartsLeaveSeveralSlowSources(t *testing.T) {
	simtest.Run(t, 5, func(_ *testing.T, mesh *simtest.Mesh) {
		keeper, fast, project, data := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film"), testutil.GenerateBytes(1, 1_500_000)
		keeper.SetOffline(true)
		fast.PutFile(project, "clip", data)
		mesh.WaitUntilSynced(project, mesh.Nodes[1:]...)
		mesh.Advance(time.Minute) // A recent edit would be pushed.
		fast.SetOffline(true)
		for _, slow := range mesh.Nodes[2:] {
			mesh.SetConditions(slow, keeper, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: stragglerRate})
		}
		keeper.SetOffline(false)
		mesh.Advance(20 * time.Second)
		fast.SetOffline(false)
		mesh.WaitUntil(40*time.Second, "the keeper has the clip", func() bool { return keeper.Content.CountMissing(project) == 0 })
		keeper.WaitForFile(0, project, "clip", data)
	})
}

func TestSeededPartLeavesAFirstHopWithAFullDownlink(t *testing.T) {
	simtest.Run(t, 3, func(_ *testing.T, mesh *simtest.Mesh) {
		author, keeper, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		mesh.CreateHousehold(homeRate, author)
		mesh.CreateHousehold(cableRate, keeper)
		mesh.CreateHousehold(cableRate, mesh.Nodes[2]).SetRates(cableRate, stragglerRate)
		author.PutFile(project, "clip", testutil.GenerateBytes(1, 4<<20))
		mesh.Advance(time.Second)
		mesh.WaitUntil(9*time.Second, "the other keeper has the clip", func() bool { return keeper.Content.CountMissing(project) == 0 })
	})
}

// Every idle source announces a high rate, so each looks better than the one that is sending.
func TestRepliesStayOnEquallySlowSources(t *testing.T) {
	const typeCancel, pathRate, clipCount = 0x13, 40_000, 4
	simtest.Run(t, 9, func(t *testing.T, mesh *simtest.Mesh) {
		keeper, sources, project := mesh.Nodes[0], mesh.Nodes[1:], mesh.CreateProject("film")
		var cancelCount atomic.Int64
		for _, slow := range sources {
			mesh.SetConditions(slow, keeper, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: pathRate})
			mesh.SetConditions(keeper, slow, simtest.Conditions{Delay: simtest.DefaultDelay, Filter: func(message []byte) []byte {
				if message[0] == typeCancel {
					cancelCount.Add(1)
				}
				return message
			}})
		}
		for index := range clipCount {
			sources[0].PutFile(project, "clip", testutil.GenerateBytes(index, 4<<20))
			mesh.Advance(5 * time.Second)
			mesh.WaitUntil(5*time.Minute, "the keeper has the clip", func() bool { return keeper.Content.CountMissing(project) == 0 })
		}
		requireAtMost(t, "canceled requests", 16, cancelCount.Load())
	})
}
