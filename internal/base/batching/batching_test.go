package batching

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

var testPolicy = Policy{FreeLoad: 0.01, CostFactor: 100, MaxInterval: time.Second}

// recorder is the function of a queue whose items are their arrival times.
type recorder struct {
	cost    time.Duration
	items   []time.Time
	batches int
	maxWait time.Duration
}

func (r *recorder) processBatch(batch []time.Time) {
	r.items, r.batches, r.maxWait = append(r.items, batch...), r.batches+1, max(r.maxWait, time.Since(batch[0]))
	time.Sleep(r.cost)
}

func newTestQueue(r *recorder) *Queue[time.Time] {
	return NewQueue(QueueOptions{
		Policy: testPolicy, HiddenCost: 100 * time.Microsecond, FullSize: 1000, Group: workqueue.NewGroup(), Probe: NewProcessorProbe(),
	}, r.processBatch)
}

func addItems(queue *Queue[time.Time], count int, interval time.Duration, arrival Arrival) {
	for range count {
		if queue.Add([]time.Time{time.Now()}, arrival) {
			go queue.Run()
		}
		time.Sleep(interval)
	}
	time.Sleep(2 * time.Second)
	synctest.Wait()
}

func TestBatchesFollowTheCostOfTheFlow(t *testing.T) {
	for _, test := range []struct {
		name                         string
		interval, cost               time.Duration
		minBatchCount, maxBatchCount int
	}{
		{"cheap items", 20 * time.Millisecond, 10 * time.Microsecond, 1000, 1000},
		{"the same rate of costly items", 20 * time.Millisecond, 2 * time.Millisecond, 100, 250},
		{"rare costly items", time.Second, 2 * time.Millisecond, 1000, 1000},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := &recorder{cost: test.cost}
			addItems(newTestQueue(r), 1000, test.interval, Arrival{})
			if r.batches < test.minBatchCount || r.batches > test.maxBatchCount {
				t.Errorf("%s: expected %d to %d batches, actual %d", test.name, test.minBatchCount, test.maxBatchCount, r.batches)
			}
			if len(r.items) != 1000 || !slices.IsSortedFunc(r.items, time.Time.Compare) {
				t.Errorf("%s: expected 1000 items in order, actual %d", test.name, len(r.items))
			}
		})
	}
}

func TestItemAfterAnOverloadDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &recorder{cost: 50 * time.Millisecond}
		queue := newTestQueue(r)
		if addItems(queue, 20_000, time.Millisecond, Arrival{}); r.maxWait > testPolicy.MaxInterval {
			t.Errorf("expected waits of at most %v, actual %v", testPolicy.MaxInterval, r.maxWait)
		}
		r.maxWait = 0
		if addItems(queue, 1, 0, Arrival{}); r.maxWait != 0 {
			t.Errorf("expected no wait, actual %v", r.maxWait)
		}
	})
}

func TestFullOrLastBatchEndsTheDelay(t *testing.T) {
	for arrival, expected := range map[Arrival]time.Duration{{}: time.Second, {Size: 1000}: time.Millisecond, {IsLast: true}: time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			r := &recorder{}
			queue := newTestQueue(r)
			queue.Add([]time.Time{time.Now()}, Arrival{MinDelay: time.Second})
			time.Sleep(time.Millisecond)
			if addItems(queue, 1, 0, arrival); r.maxWait != expected || r.batches != 1 {
				t.Errorf("%+v: expected one batch after %v, actual %d after %v", arrival, expected, r.batches, r.maxWait)
			}
		})
	}
}

func TestMedianIgnoresOutliersAndFollowsAChange(t *testing.T) {
	median := NewMedian(time.Millisecond)
	for index := range 100 {
		if median.Record([]time.Duration{time.Millisecond, time.Millisecond, time.Hour}[index%3]); median.Value() > 2*time.Millisecond {
			t.Fatalf("sample %d: expected at most 2ms, actual %v", index, median.Value())
		}
	}
	for range 20 {
		median.Record(50 * time.Millisecond)
	}
	if median.Value() != 50*time.Millisecond {
		t.Fatalf("expected 50ms, actual %v", median.Value())
	}
}

func TestQueuePausesOnlyWhileItsFlowIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newTestQueue(&recorder{cost: 2 * time.Millisecond})
		testutil.RequireEqual(t, false, queue.IsPausing())
		done := make(chan struct{})
		go func() {
			defer close(done)
			addItems(queue, 1000, 2*time.Millisecond, Arrival{})
		}()
		pausingCount := 0
		for range 100 {
			if time.Sleep(15 * time.Millisecond); queue.IsPausing() {
				pausingCount++
			}
		}
		if <-done; pausingCount < 80 || queue.IsPausing() {
			t.Fatalf("expected a pause at 80 of 100 samples and none at the end, actual %d and %t", pausingCount, queue.IsPausing())
		}
	})
}
