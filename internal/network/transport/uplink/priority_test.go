package uplink

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// addSharedLinks returns count links with a round trip of 40 ms, from one uplink to fast receivers.
func (s *simulation) addSharedLinks(megabits float64, count int) (links []*simulatedLink) {
	from := s.addSender(newBottleneck(megabits))
	for range count {
		links = append(links, s.addLink(from, s.addReceiver(newBottleneck(1000)), 40*millisecond))
	}
	return links
}

func requireAtMost(t *testing.T, name string, limit time.Duration, values []time.Duration) {
	t.Helper()
	if actual := computeQuantile(values, 1); len(values) == 0 || actual > limit {
		t.Errorf("expected %s of at most %s, actual %s in %d samples", name, limit, actual, len(values))
	}
}

func TestSmallEditOvertakesADocument(t *testing.T) {
	for name, linkIndex := range map[string]int{"on its link": 0, "on another link": 1} {
		t.Run(name, func(t *testing.T) {
			s := runSimulation(t, 1, 0, 10*time.Second, func(s *simulation) {
				links := s.addSharedLinks(20, 2)
				links[0].sendEdit(8_000_000)
				s.runAfter(time.Second, func() { links[linkIndex].sendEdit(20_000) })
			})
			requireAtMost(t, "an edit latency", 150*millisecond, s.latencies)
			requireAtMost(t, "a document latency", 3600*millisecond, s.documentLatencies)
		})
	}
}

func TestEditsOfAnIdleFastDeviceAreNotHeldBack(t *testing.T) {
	s := runSimulation(t, 1, 0, time.Second, func(s *simulation) {
		for _, link := range s.addSharedLinks(500, 16) {
			link.sendEdit(300_000)
		}
	})
	testutil.RequireIdentical(t, "edits", 16, len(s.latencies))
	requireAtMost(t, "an edit latency", 105*millisecond, s.latencies) // The uplink needs 77 ms.
}

func TestSlowOrDeadReceiverDoesNotSlowOtherLinks(t *testing.T) {
	faults := map[string]func(*simulatedLink){
		"slow": func(link *simulatedLink) { link.downlink.bytesPerSecond = 125e3 },
		"dead": func(link *simulatedLink) { link.isCut = true },
	}
	for name, applyFault := range faults {
		t.Run(name, func(t *testing.T) {
			s := runSimulation(t, 1, 5*time.Second, 10*time.Second, func(s *simulation) {
				links := s.addSharedLinks(100, 3)
				links[0].fillWithBulk(0)
				links[1].fillWithBulk(1 << 30)
				s.runAfter(2*time.Second, func() { applyFault(links[0]) })
				s.sendEdits(links[1:], 5)
			})
			if share := float64(s.bulkBytes+s.editBytes) / (100 * 125e3 * 10); share < 0.9 {
				t.Errorf("expected a share of at least 0.9, actual %.2f", share)
			}
			requireAtMost(t, "an edit latency", 150*millisecond, s.latencies)
		})
	}
}

func TestBulkTransferWithFewerBytesGoesFirstAcrossLinks(t *testing.T) {
	var links []*simulatedLink
	runSimulation(t, 1, 0, 30*time.Second, func(s *simulation) {
		links = s.addSharedLinks(20, 2)
		links[0].fillWithBulk(1 << 30)
		links[1].fillWithBulk(1 << 20)
	})
	if large, small := links[0].messageCount, links[1].messageCount; small < 4*max(large, 1) {
		t.Errorf("expected over four chunks of the small transfer for each of the large one, actual %d and %d", small, large)
	}
}

func TestAgeingEndsTheWaitOfADocument(t *testing.T) {
	s := runSimulation(t, 1, 0, 20*time.Second, func(s *simulation) {
		links := s.addSharedLinks(20, 1)
		s.sendEdits(links, 50) // They alone exceed the uplink's rate.
		s.runAfter(time.Second, func() { links[0].sendEdit(1_000_000) })
	})
	requireAtMost(t, "a document latency", 5*time.Second, s.documentLatencies)
}

func TestReturnQueueAndClockDriftAreNotQueueDelay(t *testing.T) {
	estimator := newDelayEstimator(40 * millisecond)
	measure := func(clock, forwardQueue, returnQueue time.Duration) time.Duration {
		remoteClock := time.Hour + clock - 20*millisecond - returnQueue - clock/10_000
		ack := Ack{Clock: remoteClock, HoldTime: 5 * millisecond}
		return estimator.measureQueueDelay(ack, clock, 45*millisecond+forwardQueue+returnQueue).Round(millisecond)
	}
	for clock := time.Second; clock < time.Hour; clock += time.Second {
		testutil.RequireIdentical(t, "delay of the empty path", 0, measure(clock, 0, 0))
	}
	testutil.RequireIdentical(t, "delay beside a return queue", 30*millisecond, measure(time.Hour, 30*millisecond, 500*millisecond))
}

func TestUnfinishedMessagesStayWithinTheReceiversLimit(t *testing.T) {
	const messageCount = 20
	var link *simulatedLink
	maxCost := 0
	runSimulation(t, 1, 0, time.Minute, func(s *simulation) {
		link = s.addSharedLinks(100, 1)[0]
		for index := range messageCount { // Each outranks those before it.
			s.runAfter(time.Duration(index)*100*millisecond, func() {
				queue := link.queues[ClassBulk]
				queue.Enqueue(&Message{Data: testData, Priority: Priority{Class: ClassBulk, Size: int64(messageCount-index) << 30}})
				queue.scheduler.mutex.Lock()
				defer queue.scheduler.mutex.Unlock()
				maxCost = max(maxCost, queue.partialCost)
			})
		}
	})
	testutil.RequireIdentical(t, "peak of the unfinished bytes", MaxPartialSize, maxCost)
	testutil.RequireIdentical(t, "received messages", messageCount, link.messageCount)
}

// The scheduler may probe any link as soon as it is added, but its owner needs the queue before the first write.
func TestQueueCallsItsWriterOnlyAfterStart(t *testing.T) {
	callCount := 0
	edits, _ := NewScheduler(noLimiter{}, func(Report) {}).AddLink(Path{IsShared: true, RoundTrip: time.Second}, func() { callCount++ }, func() {})
	defer edits.Close()
	sendProbe := func() {
		edits.scheduler.mutex.Lock()
		defer edits.scheduler.mutex.Unlock()
		edits.sendProbeLocked(0, time.Now())
	}
	sendProbe()
	testutil.RequireIdentical(t, "calls before Start", 0, callCount)
	edits.Start()
	sendProbe()
	testutil.RequireIdentical(t, "calls after Start", 1, callCount)
}
