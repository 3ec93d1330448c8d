package push_test

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const hubCount, coreCrewSize = 4, 6

// Every path through the root takes over twice rootDelay.
func TestEditBetweenHubsSkipsTheRootAndEntersEachHouseholdOnce(t *testing.T) {
	runCrew(t, listRates(hubCount, coreCrewSize-hubCount), coreCrewSize, func(c *crew) {
		const rootDelay, size = 25 * time.Millisecond, 100_000
		for _, node := range c.Nodes[1:] {
			c.SetConditions(c.Nodes[0], node, simtest.Conditions{Delay: rootDelay})
			c.SetConditions(node, c.Nodes[0], simtest.Conditions{Delay: rootDelay})
		}
		initialBytes, data := c.sumSentBytes(), testutil.GenerateBytes(1, size)
		c.Nodes[1].PutFile(c.project, "note", data)
		c.Advance(2 * rootDelay)
		for _, hub := range c.Nodes[:hubCount] {
			hub.WaitForFile(0, c.project, "note", data)
		}
		c.WaitUntilSynced(c.project, c.Nodes...)
		requireAtMost(c.t, "bytes of all households", size*(coreCrewSize-1)*102/100, c.sumSentBytes()-initialBytes)
	})
}

func TestTreeServesAHubWhoseShortcutIsLate(t *testing.T) {
	runCrew(t, listRates(hubCount, 0), hubCount, func(c *crew) {
		const delay = 700 * time.Millisecond
		c.measureEdits(c.Nodes, 2*time.Second)
		c.SetConditions(c.Nodes[1], c.Nodes[2], simtest.Conditions{Delay: simtest.DefaultDelay, QueueDelay: delay})
		c.measureEdits(c.Nodes[1:3], 4*time.Second)
		times, _ := c.measureEdits(c.Nodes[1:3], 4*time.Second)
		requireAtMost(c.t, "p99", 100*time.Millisecond, getPercentile(times, 99))
	})
}

func TestSlowCrewForwardsThroughAFastHost(t *testing.T) {
	const keeperCount, size = 10, 2_500_000
	runCrew(t, append(listRates(0, keeperCount), fiberRate), keeperCount, func(c *crew) {
		keepers, host, all := c.Nodes[:keeperCount], c.Nodes[keeperCount], catalog.ProjectSet{IsAll: true}
		host.CommitClaims(host.Catalog.BuildHosting(catalog.Hosting{CapacityBytes: 1, Accepted: all, Served: all}, time.Now()))
		c.Advance(time.Minute)
		c.measureEdits(keepers, 5*time.Second)
		data := testutil.GenerateBytes(0, size)
		keepers[0].PutFile(c.project, "document", data)
		c.Advance(size*time.Second/homeRate + 100*time.Millisecond)
		for _, keeper := range keepers {
			keeper.WaitForFile(0, c.project, "document", data)
		}
	})
}
