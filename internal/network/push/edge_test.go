package push

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// A relayed link can join the project after the direct one that replaces it, or outlast it.
func TestChildGetsPushesWhicheverOfItsTwoLinksRemains(t *testing.T) {
	for name, removedIndex := range map[string]int{"newer remains": 0, "older remains": 1} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, fixedTopology{localDevice, ratePerChild}, func(t *testing.T, f *fixture) {
				links := []recordingLink{f.link, {remoteDevice, make(chan []byte, 16)}}
				edges := []*Edge{f.edge, f.NewEdge(links[1])}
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
			edge := f.NewEdge(link)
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

// silentLink is a congestedLink on which nothing arrives after heardTime.
type silentLink struct {
	congestedLink
	heardTime time.Time
}

func (l silentLink) LastHeard() time.Time                   { return l.heardTime }
func (l silentLink) LastReceived(transport.Class) time.Time { return l.heardTime }

func TestSilentParentIsAwaitedLongerBehindACongestedDownlink(t *testing.T) {
	for _, isCongested := range []bool{false, true} {
		runFixture(t, fixedTopology{remoteDevice, minForwarderRate}, func(t *testing.T, f *fixture) {
			const blockCount, blockInterval = 3, 500 * time.Millisecond
			link := silentLink{congestedLink{f.link, new(atomic.Bool)}, time.Now().Add(blockCount * blockInterval)}
			link.isFull.Store(true)
			if isCongested {
				f.mutex.Lock()
				f.downlink.recordLateSender(claim.DeviceID{9})
				f.mutex.Unlock()
			}
			edge, key := f.NewEdge(link), createKey(1)
			f.AddEdge(testProject, edge)
			for range minFetchedEditCount {
				f.RecordRemoteEdit(testProject, link)
			}
			for index := range blockCount {
				time.Sleep(blockInterval)
				received := block{key: key, bodySize: 2 * blockCount * blockSize, index: index, data: make([]byte, blockSize)}
				testutil.RequireNoError(t, f.HandleMessage(edge, received.encode()))
			}
			for _, isAwaited := range []bool{isCongested, false} {
				time.Sleep(congestedSilenceTimeout * 3 / 4)
				_, timeout := f.GetProgress(key)
				testutil.RequireEqual(t, isAwaited, timeout > 0)
			}
		})
	}
}
