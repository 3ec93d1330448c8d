package store

import (
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/batching"
)

type pendingWrite struct {
	WriteRequest
	view      view
	byteCount int64
	done      func(error)
	// disk is where the request is queued, and queuedBytes what it has added to packDisk.queuedBytes.
	disk         *packDisk
	queuedBytes  int64
	refusedDisks []*packDisk
	err          error // the result, set by commitQueue.commit
	// deadline is when MaxDelay ends. It is zero without one.
	deadline time.Time
}

// diskPolicy spaces the groups of paced requests once they would keep the disk busy for a fifth of the time. With
// fsyncs of 1 ms that is at 200 requests a second, and on a hard disk at about 15.
var diskPolicy = batching.Policy{FreeLoad: 0.2, CostFactor: 8, MaxInterval: 500 * time.Millisecond}

// groupTimes is what the commit of one group took. It is zero if the group wrote nothing.
type groupTimes struct {
	// disk is the time of the append and the fsync, and index that of the index batch.
	disk, index time.Duration
}

// commitQueue decides when the groups of one pack class start. At most one goroutine, the leader, commits at a time;
// requests that arrive meanwhile wait for the next group. An empty queue has no goroutine and no timer.
type commitQueue struct {
	commit func([]*pendingWrite) groupTimes
	// isIndexBehind reports whether flows with a backlog have to wait.
	isIndexBehind func() bool

	mutex     sync.Mutex
	writes    []*pendingWrite // in the order of submission
	selector  groupSelector
	pacer     batching.Pacer
	timer     *time.Timer
	hasLeader bool
	isClosing bool
}

func newCommitQueue(maxGroupBytes int64, isIndexBehind func() bool, commit func([]*pendingWrite) groupTimes) *commitQueue {
	return &commitQueue{commit: commit, isIndexBehind: isIndexBehind, selector: newGroupSelector(maxGroupBytes), pacer: batching.NewPacer(diskPolicy)}
}

// enqueue adds write and reports whether the caller became the leader, which must call commitAll or commitOnce.
func (q *commitQueue) enqueue(write *pendingWrite) (isLeader bool) {
	now := time.Now()
	if write.MaxDelay > 0 {
		write.deadline = now.Add(write.MaxDelay)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if write.IsPaced {
		q.pacer.RecordArrival(now)
	}
	q.writes = append(q.writes, write)
	return q.electLeaderLocked()
}

// getDelayLocked returns the time until the next group is due, which is not positive if it is due now.
func (q *commitQueue) getDelayLocked() time.Duration {
	now, pacedTime := time.Now(), q.pacer.GetDueTime(q.selector.diskTime.Value())
	var earliest time.Time
	var queued groupSize
	for index, write := range q.writes {
		dueTime := write.deadline
		if write.IsPaced && pacedTime.After(dueTime) {
			dueTime = pacedTime
		}
		if queued.add(write); !dueTime.After(now) || q.selector.isFull(queued) || q.isClosing {
			return 0
		}
		if index == 0 || dueTime.Before(earliest) {
			earliest = dueTime
		}
	}
	return earliest.Sub(now)
}

// electLeaderLocked makes the caller the leader if there is none and a group is due. If the group is
// due later, it sets the timer.
func (q *commitQueue) electLeaderLocked() bool {
	if q.hasLeader || len(q.writes) == 0 {
		return false
	}
	if delay := q.getDelayLocked(); delay > 0 {
		if q.timer == nil {
			q.timer = time.AfterFunc(delay, q.commitIfDue)
		} else {
			q.timer.Reset(delay)
		}
		return false
	}
	if q.timer != nil {
		q.timer.Stop()
	}
	q.hasLeader = true
	return true
}

func (q *commitQueue) commitIfDue() {
	q.mutex.Lock()
	isLeader := q.electLeaderLocked()
	q.mutex.Unlock()
	if isLeader {
		q.commitAll()
	}
}

func (q *commitQueue) commitAll() {
	for isLeader := true; isLeader; {
		isLeader = q.commitOnce()
	}
}

// commitOnce commits one group and reports whether the caller is still the leader.
func (q *commitQueue) commitOnce() (isLeader bool) {
	group := q.takeGroup()
	times := q.commit(group)
	q.mutex.Lock()
	q.selector.recordTimes(group, times)
	q.mutex.Unlock()
	for _, write := range group {
		write.done(write.err)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasLeader = false
	return q.electLeaderLocked()
}

// takeGroup waits while the index is behind and no request may pass. The result is empty if all were canceled.
func (q *commitQueue) takeGroup() (group []*pendingWrite) {
	for {
		isIndexBehind := q.isIndexBehind()
		q.mutex.Lock()
		q.pacer.RecordStart(time.Now())
		group, q.writes = q.selector.selectGroup(q.writes, isIndexBehind)
		isEmpty := len(q.writes) == 0
		q.mutex.Unlock()
		if len(group) > 0 || isEmpty {
			return group
		}
		time.Sleep(capacityPollInterval)
	}
}

// cancel removes write and reports whether it was still queued.
func (q *commitQueue) cancel(write *pendingWrite) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	i := slices.Index(q.writes, write)
	if i >= 0 {
		q.writes = slices.Delete(q.writes, i, i+1)
	}
	return i >= 0
}

// disableDelays makes every request due at once.
func (q *commitQueue) disableDelays() {
	q.mutex.Lock()
	q.isClosing = true
	q.mutex.Unlock()
	q.commitIfDue()
}
