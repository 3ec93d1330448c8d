package store

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxGroupBytes and maxGroupRecordCount are the sizes after which a group takes no further request.
	maxGroupBytes       = 32 << 20
	maxGroupRecordCount = 64 << 10
	// A local request shares its group with at most maxSharedRecordCount earlier records that could yield to it.
	// Indexing more takes longer than a second fsync.
	maxSharedRecordCount = 32
)

type pendingWrite struct {
	WriteRequest
	byteCount int64
	done      func(error)
	err       error // the result, set by commitQueue.commit
}

// commitQueue forms the groups of one pack class. At most one goroutine, the leader, commits at a time;
// requests that arrive meanwhile form the next group. An empty queue has no goroutine and no timer.
type commitQueue struct {
	maxGroupBytes int64
	commit        func([]*pendingWrite)

	mutex     sync.Mutex
	writes    []*pendingWrite
	deadline  time.Time // when the earliest queued request must start; valid if writes is not empty
	timer     *time.Timer
	hasLeader bool
	isClosing bool
	// hasYielded is set if the last group overtook requests. The next one then takes them, so they never starve.
	hasYielded bool
}

// enqueue adds write and reports whether the caller became the leader, which must call commitAll or commitOnce.
func (q *commitQueue) enqueue(write *pendingWrite) (isLeader bool) {
	var deadline time.Time
	if write.MaxDelay > 0 {
		deadline = time.Now().Add(write.MaxDelay)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.writes) == 0 || deadline.Before(q.deadline) {
		q.deadline = deadline
	}
	q.writes = append(q.writes, write)
	return q.electLeaderLocked()
}

// electLeaderLocked makes the caller the leader if there is none and a group is due. If the group is
// due later, it sets the timer.
func (q *commitQueue) electLeaderLocked() bool {
	if q.hasLeader || len(q.writes) == 0 {
		return false
	}
	if delay := time.Until(q.deadline); delay > 0 && !q.isClosing {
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
	q.commit(group)
	for _, write := range group {
		write.done(write.err)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasLeader = false
	return q.electLeaderLocked()
}

func (q *commitQueue) takeGroup() []*pendingWrite {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, recordCount, maxCount := 0, 0, q.promoteLocalWritesLocked()
	for byteCount := int64(0); count < maxCount && byteCount < q.maxGroupBytes && recordCount < maxGroupRecordCount; count++ {
		recordCount += len(q.writes[count].Records)
		byteCount += q.writes[count].byteCount
	}
	group := q.writes[:count]
	q.writes = append([]*pendingWrite(nil), q.writes[count:]...) // a copy, so that the queue does not retain the group
	return group
}

// promoteLocalWritesLocked moves local requests before the requests that yield to them, if those are long. It
// returns the number of leading requests that may form the next group.
func (q *commitQueue) promoteLocalWritesLocked() int {
	var local, yielding []*pendingWrite
	recordCount := 0
	for _, write := range q.writes {
		if write.YieldsToLocal {
			yielding, recordCount = append(yielding, write), recordCount+len(write.Records)
			continue
		}
		if !write.IsLocal || slices.ContainsFunc(write.Records, func(record Record) bool { return record.Kind == KindDecision }) {
			break // The meaning of a decision depends on the records before it.
		}
		local = append(local, write)
	}
	if q.hasYielded = !q.hasYielded && len(local) > 0 && recordCount > maxSharedRecordCount; !q.hasYielded {
		return len(q.writes)
	}
	copy(q.writes, slices.Concat(local, yielding))
	return len(local)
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
