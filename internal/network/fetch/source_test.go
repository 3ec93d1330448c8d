package fetch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

type distantLink struct {
	Link
	roundTrip time.Duration
}

func (l distantLink) RoundTrip() time.Duration { return l.roundTrip }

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
			source := &Source{fetcher: &Fetcher{}, link: distantLink{roundTrip: test.roundTrip}, requestedBytes: chunkSize}
			sendTime := time.Now()
			time.Sleep(test.chunkDuration)
			source.recordDeliveryLocked(chunkSize, sendTime)
			if actual := source.hasCapacityLocked(priorityOldVersion); actual != test.expected {
				t.Errorf("%s: expected capacity %v beside one open chunk, actual %v", name, test.expected, actual)
			}
		})
	}
}

func TestReaderExceedsOnlyAMeasuredWindow(t *testing.T) {
	source := &Source{fetcher: &Fetcher{}, link: distantLink{}, deliveredBytes: initialRate, deliverySeconds: 1}
	for _, expected := range []bool{false, true} {
		source.requestedBytes = source.getWindowLocked()
		if actual := source.hasCapacityLocked(priorityReader); actual != expected {
			t.Errorf("expected capacity %v beyond the window, actual %v", expected, actual)
		}
		source.recordDeliveryLocked(partSize, time.Now().Add(-time.Second))
	}
}

func (distantLink) Remote() claim.DeviceID { return claim.DeviceID{1} }

type recordingTopology struct {
	Topology
	retained []claim.DeviceID
}

func (r *recordingTopology) RetainHolder(_ claim.ProjectID, device claim.DeviceID) {
	r.retained = append(r.retained, device)
}

func TestLinkIsRetainedOnlyWhileAReplyIsAwaited(t *testing.T) {
	for requestedBytes, expectedCount := range map[int]int{0: 0, partSize: 1} {
		topology, source := &recordingTopology{}, &Source{link: distantLink{}, requestedBytes: requestedBytes}
		subject := transfer{
			fetcher: &Fetcher{options: Options{Topology: topology}}, attemptCount: 1,
			download: &download{holders: []*holder{{source: source, hasRoot: true}}},
		}
		if subject.retainSources(); len(topology.retained) != expectedCount {
			t.Errorf("%d requested bytes: expected %d retained links, actual %v", requestedBytes, expectedCount, topology.retained)
		}
	}
}
