package push_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const typeWatch = 0x14

// The root still answers its heartbeats and announces a fast link.
func TestChildrenLeaveASlowForwarder(t *testing.T) {
	for name, rates := range map[string][2]int{"uplink": {homeRate, fiberRate}, "downlink": {fiberRate, homeRate / 10}} {
		t.Run(name, func(t *testing.T) {
			runCrew(t, listRates(2, 10), 12, func(c *crew) {
				c.households[0].SetRates(rates[0], rates[1])
				times, _ := c.measureEdits(c.Nodes[1:], 5*time.Second)
				requireAtMost(c.t, "slowest edit during the move", 4*time.Second, slices.Max(times))
				times, _ = c.measureEdits(c.Nodes[1:], 5*time.Second)
				requireAtMost(c.t, "p99 after the move", 400*time.Millisecond, getPercentile(times, 99))
			})
		})
	}
}

func TestChildrenLeaveTheOnlyFastKeeperOnlyIfItStaysSlow(t *testing.T) {
	runCrew(t, listRates(1, 4), 5, func(c *crew) {
		const typeSubscribe = 0x1a
		subscriptionCount := c.countMessages(typeSubscribe)
		c.households[0].SetRates(homeRate/5, fiberRate)
		c.measureEdits(c.Nodes[1:], time.Second)
		testutil.RequireEqual(c.t, 0, subscriptionCount.Load())
		c.measureEdits(c.Nodes[1:], 8*time.Second)
		times, _ := c.measureEdits(c.Nodes[1:], 4*time.Second)
		requireAtMost(c.t, "p99 after the move", time.Second, getPercentile(times, 99))
	})
}

func TestDeviceWithASlowDownlinkKeepsItsParent(t *testing.T) {
	runCrew(t, listRates(4, 1), 5, func(c *crew) {
		const typeSubscribe, slowIndex = 0x1a, 4
		c.measureEdits(c.Nodes, 2*time.Second)
		c.Advance(10 * time.Second)
		subscriptionCount := c.countMessages(typeSubscribe)
		c.households[slowIndex].SetRates(homeRate, homeRate/8)
		c.measureEdits(c.Nodes[:slowIndex], 10*time.Second)
		requireAtMost(c.t, "changes of a parent", 0, subscriptionCount.Load()/2)
	})
}

// Watches are dropped, so that no keeper can pull the edit.
func TestNewParentGetsTheEditThatASleepingForwarderSwallowed(t *testing.T) {
	runCrew(t, listRates(2, 8), 10, func(c *crew) {
		c.filterMessages(func(message []byte) bool { return message[0] != typeWatch })
		keepers, data := c.Nodes[1:], testutil.GenerateBytes(1, 300_000)
		c.Nodes[0].FallAsleep()
		c.Nodes[9].PutFile(c.project, "note", data)
		c.Advance(1500 * time.Millisecond)
		for _, keeper := range keepers {
			keeper.WaitForFile(0, c.project, "note", data)
		}
	})
}

// The root's household has two keepers, and loses its link while it forwards an edit.
func TestEditCrossesTheTreeAfterItsRootHouseholdIsLost(t *testing.T) {
	runCrew(t, listRates(3, 5), 8, func(c *crew) {
		c.CreateHousehold(fiberRate, c.Nodes[:2]...)
		c.measureEdits(c.Nodes, 2*time.Second)
		c.Advance(10 * time.Second)
		c.filterMessages(func(message []byte) bool { return message[0] != typeWatch })
		keepers, data := c.Nodes[2:], testutil.GenerateBytes(0, 300_000)
		c.Nodes[7].PutFile(c.project, "note", data)
		c.Advance(80 * time.Millisecond)
		c.Nodes[0].FallAsleep()
		c.Nodes[1].FallAsleep()
		c.Advance(1200 * time.Millisecond)
		for _, keeper := range keepers {
			keeper.WaitForFile(0, c.project, "note", data)
		}
	})
}

// The root loses the edit's later blocks, and its children keep getting other edits from it.
func TestChildrenStopWaitingForAPushThatTheirParentHasPulled(t *testing.T) {
	runCrew(t, listRates(1, 4), 5, func(c *crew) {
		const typeBlock = 0x1b
		author, data := c.Nodes[4], testutil.GenerateBytes(0, 300_000)
		c.SetConditions(author, c.Nodes[0], simtest.Conditions{Delay: simtest.DefaultDelay, Filter: func(message []byte) []byte {
			if message[0] == typeBlock && len(message) > 1000 {
				return nil
			}
			return message
		}})
		author.PutFile(c.project, "note", data)
		for index := range 10 {
			c.Nodes[0].PutFile(c.project, fmt.Sprint("other", index), testutil.GenerateBytes(1+index, 10_000))
			c.Advance(200 * time.Millisecond)
		}
		for _, keeper := range c.Nodes {
			keeper.WaitForFile(0, c.project, "note", data)
		}
	})
}

func TestKeepersDeclineContentThatTheyHave(t *testing.T) {
	runCrew(t, listRates(1, 4), 5, func(c *crew) {
		const size = 2_000_000
		author, data := c.Nodes[4], testutil.GenerateBytes(1, size)
		author.PutFile(c.project, "original", data)
		c.Advance(time.Minute)
		initialBytes := c.sumSentBytes()
		author.PutFile(c.project, "copy", data)
		c.Advance(time.Minute)
		for _, keeper := range c.Nodes {
			keeper.WaitForFile(0, c.project, "copy", data)
		}
		requireAtMost(c.t, "bytes of all households", size/2, c.sumSentBytes()-initialBytes)
	})
}

func (c *crew) filterMessages(isDelivered func(message []byte) bool) {
	conditions := simtest.Conditions{Delay: simtest.DefaultDelay, Filter: func(message []byte) []byte {
		if isDelivered(message) {
			return message
		}
		return nil
	}}
	for _, source := range c.Nodes {
		for _, destination := range c.Nodes {
			c.SetConditions(source, destination, conditions)
		}
	}
}

func (c *crew) countMessages(messageType byte) *atomic.Int64 {
	var count atomic.Int64
	c.filterMessages(func(message []byte) bool {
		if message[0] == messageType {
			count.Add(1)
		}
		return true
	})
	return &count
}
