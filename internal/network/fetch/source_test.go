package fetch

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

type distantLink struct {
	Link
	roundTrip time.Duration
}

func (l distantLink) RoundTrip() time.Duration { return l.roundTrip }

func (l distantLink) IsSlow() bool { return true }

func TestNextChunkIsRequestedEarlyOnlyIfTheSourceWouldIdleLong(t *testing.T) {
	const chunkSize = 3 << 20
	for name, test := range map[string]struct {
		roundTrip, chunkDuration time.Duration
		expected                 bool
	}{
		"distant":       {150 * time.Millisecond, 1300 * time.Millisecond, true},
		"very distant":  {600 * time.Millisecond, 1300 * time.Millisecond, true},
		"near and slow": {40 * time.Millisecond, 10 * time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, sendTime := (&Downloader{}).newSource(distantLink{roundTrip: test.roundTrip}), time.Now()
			time.Sleep(test.chunkDuration)
			s.recordDeliveryLocked(chunkSize, sendTime)
			s.requestedBytes[priorityCurrent] = chunkSize
			if actual := s.hasRoomLocked(priorityCurrent); actual != test.expected {
				t.Errorf("%s: expected room %v beside one open chunk, actual %v", name, test.expected, actual)
			}
			if !s.hasRoomLocked(priorityRead) {
				t.Errorf("%s: expected room for a read, which overtakes that chunk", name)
			}
		})
	}
}

func TestReadsOvertakeBulkRequestsButKeepAWindow(t *testing.T) {
	s := (&Downloader{}).newSource(distantLink{})
	for _, expectedWindow := range []int{2 * partSize, 4 * partSize} {
		s.requestedBytes[priorityCurrent] = maxWindowSize
		for requestedBytes, expected := range map[int]bool{expectedWindow * 9 / 10: true, expectedWindow: false} {
			if s.requestedBytes[priorityRead] = requestedBytes; s.hasRoomLocked(priorityRead) != expected {
				t.Errorf("expected room %v beside reads of %d bytes", expected, requestedBytes)
			}
		}
		s.recordDeliveryLocked(8*partSize, time.Now().Add(-time.Second))
	}
}

// activeLink has just received bytes in every class.
type activeLink struct{ distantLink }

func (activeLink) Remote() claim.DeviceID                 { return claim.DeviceID{1} }
func (activeLink) IsThrottled() bool                      { return false }
func (activeLink) IsSlow() bool                           { return false }
func (activeLink) LastReceived(transport.Class) time.Time { return time.Now() }
func (activeLink) LastBacklogProgress() time.Time         { return time.Time{} }

type recordingTopology struct {
	Topology
	retainCount atomic.Int64
}

func (r *recordingTopology) RetainHolder(claim.ProjectID, claim.DeviceID) { r.retainCount.Add(1) }

func TestLinkIsRetainedOnlyWhileAReplyIsAwaited(t *testing.T) {
	for state, expectedCount := range map[callState]int64{callSent: 1, callCanceled: 0} {
		topology := &recordingTopology{}
		q := newDownloader(&environment{Options: Options{Topology: topology}, group: workqueue.NewGroup()}, nil, nil)
		s, d := q.newSource(activeLink{}), &download{downloader: q, startTime: time.Now()}
		s.holders[1] = &holder{download: d, source: s, hasRoot: true}
		s.calls[2] = &call{source: s, state: state, sendTime: time.Now(), units: []*unit{{download: d}}}
		s.checkCallsLocked()
		q.group.Close()
		testutil.RequireEqual(t, expectedCount, topology.retainCount.Load())
	}
}
