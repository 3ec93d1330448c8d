package push

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// A relayed link can join the project after the direct one that replaces it, or outlast it.
func TestChildGetsPushesWhicheverOfItsTwoLinksRemains(t *testing.T) {
	for name, removedIndex := range map[string]int{"newer remains": 0, "older remains": 1} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, fixedTopology{localDevice, ratePerChild}, func(t *testing.T, f *fixture) {
				links := []recordingLink{f.link, {remoteDevice, make(chan []byte, 16)}}
				edges := []*Edge{f.edge, NewEdge(links[1])}
				f.RemoveEdge(testProject, edges[0])
				f.AddEdge(testProject, edges[1])
				f.AddEdge(testProject, edges[0])
				f.RemoveEdge(testProject, edges[removedIndex])
				testutil.RequireNoError(t, f.HandleMessage(edges[1-removedIndex], subscription{testProject, true}.encode()))
				f.PushBody(createKey(1), []byte("text"))
				testutil.RequireEqual(t, 1, len(links[1-removedIndex].takeMessages()))
				testutil.RequireEqual(t, 0, len(links[removedIndex].takeMessages()))
			})
		})
	}
}

// congestedLink is a recordingLink whose downlink can be full.
type congestedLink struct {
	recordingLink
	isFull *atomic.Bool
}

func (l congestedLink) IsDownlinkFull() bool { return l.isFull.Load() }

func TestLateBlocksAreBlamedOnADownlinkThatWasRecentlyFull(t *testing.T) {
	for idleDuration, expectedNoticeCount := range map[time.Duration]int{time.Second: 1, fullDownlinkMemory: 0} {
		runFixture(t, fixedTopology{localDevice, ratePerChild}, func(t *testing.T, f *fixture) {
			link := congestedLink{f.link, new(atomic.Bool)}
			edge := NewEdge(link)
			f.AddEdge(testProject, edge)
			testutil.RequireNoError(t, f.HandleMessage(edge, subscription{testProject, true}.encode()))
			link.isFull.Store(true)
			for index, delay := range []time.Duration{idleDuration, minLateDuration, 0} { // All blocks were queued at once.
				testutil.RequireNoError(t, f.HandleMessage(edge, block{key: createKey(1 + index), bodySize: 1, data: []byte{0}}.encode()))
				link.isFull.Store(false)
				time.Sleep(delay)
			}
			testutil.RequireEqual(t, expectedNoticeCount, len(link.takeMessages()))
		})
	}
}
