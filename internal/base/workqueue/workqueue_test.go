package workqueue

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestQueueRunsByPriorityThenSubmissionOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, release := NewGroup().NewQueue(), NewSignal()
		queue.Submit(0, func() { <-release })
		var actual []int
		for index, priority := range []int{2, 0, 2, 1} {
			queue.Submit(priority, func() { actual = append(actual, index) })
		}
		release.Notify()
		synctest.Wait()
		if expected := []int{1, 3, 0, 2}; !slices.Equal(expected, actual) {
			t.Fatalf("expected %v, actual %v", expected, actual)
		}
	})
}

func TestCloseWaitsForTasksAndDropsTimers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, hasFinished := NewGroup(), false
		group.Go(func() {
			<-group.Context().Done()
			time.Sleep(time.Minute)
			hasFinished = true
		})
		group.RunAfter(time.Second, func() { t.Error("a timer ran after Close") })
		group.Close()
		if !hasFinished || group.Go(func() {}) {
			t.Fatal("Close returned early or left the group open")
		}
	})
}
