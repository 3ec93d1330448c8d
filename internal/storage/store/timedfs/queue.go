package timedfs

import (
	"slices"
	"sync"
)

const (
	// maxRunSize bounds the bytes of one file that pass older transfers. It takes about ten times as long as a seek.
	maxRunSize = 16 << 20
	// maxRunGap is the distance within a file that is cheaper to pass over than a seek.
	maxRunGap = 4 << 20
)

// extent is the range of one transfer.
type extent struct {
	file       *handle
	start, end int64
}

type waiter struct {
	extent
	isReady chan struct{}
}

// transferQueue runs one transfer at a time. The next is the nearest that continues the last one, or else the oldest.
type transferQueue struct {
	mutex   sync.Mutex
	isBusy  bool
	waiters []*waiter
	// run covers the transfers since the last one that was selected for its age.
	run extent
}

// waitForTurn returns false if offline is closed first. The queue is unusable after that.
func (q *transferQueue) waitForTurn(transfer extent, offline <-chan struct{}) bool {
	next := &waiter{transfer, make(chan struct{})}
	q.mutex.Lock()
	if q.waiters = append(q.waiters, next); !q.isBusy {
		q.startNextLocked()
	}
	q.mutex.Unlock()
	select {
	case <-next.isReady:
		return true
	case <-offline:
		return false
	}
}

func (q *transferQueue) endTurn() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.startNextLocked()
}

func (q *transferQueue) startNextLocked() {
	if q.isBusy = len(q.waiters) > 0; !q.isBusy {
		return
	}
	selected := -1
	for index, candidate := range q.waiters {
		if q.continuesRun(candidate.extent) && (selected < 0 || candidate.start < q.waiters[selected].start) {
			selected = index
		}
	}
	if selected >= 0 {
		q.run.end = q.waiters[selected].end
	} else {
		selected, q.run = 0, q.waiters[0].extent
	}
	close(q.waiters[selected].isReady)
	q.waiters = slices.Delete(q.waiters, selected, selected+1)
}

func (q *transferQueue) continuesRun(next extent) bool {
	isAhead := next.file == q.run.file && next.start >= q.run.end && next.end > next.start
	return isAhead && next.start-q.run.end <= maxRunGap && q.run.end-q.run.start < maxRunSize
}
