package fetch

import (
	"container/list"
	"context"
	"time"
)

// minStallDuration is how long a stalled download stays in memory at least, so that offers can arrive.
const minStallDuration = 2 * time.Second

// There is a pool of small and one of large trees for urgent downloads, for current versions and for old ones.
// So none of those kinds can keep another out of memory.
const poolCount = 6

var maxTrackedCounts = [poolCount]int{4096, 1024, 4096, 1024, 1024, 64}

// pool bounds the downloads of one kind.
type pool struct {
	trackedCount int
	// stalled lists *download by ascending stallTime.
	stalled list.List
	// changed, if not nil, is closed when a download leaves the pool or stalls.
	changed chan struct{}
}

func (j *job) getPoolIndex() (index int) {
	if j.priority == priorityOld {
		index = 4
	} else if !j.priority.isUrgent() {
		index = 2
	}
	if !isSmall(j.key.root.Size) {
		index++
	}
	return index
}

func (d *download) getPool() *pool { return &d.downloader.pools[d.getPoolIndex()] }

func (p *pool) releaseLocked() {
	p.trackedCount--
	p.notifyLocked()
}

func (p *pool) notifyLocked() {
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// makeRoomLocked reports whether a pool has room for a download, after dropping those that have been stalled longest
// if necessary. It drops none that a reader waits for.
func (q *Downloader) makeRoomLocked(poolIndex int) bool {
	p := &q.pools[poolIndex]
	for element := p.stalled.Front(); element != nil && p.trackedCount >= maxTrackedCounts[poolIndex]; {
		oldest := element.Value.(*download)
		if time.Since(oldest.stallTime) < minStallDuration || oldest.hasUnsentWatch() {
			break
		}
		if element = element.Next(); !oldest.hasReader() {
			q.recordDropLocked(oldest.key.project)
			oldest.finishLocked(errStalled)
		}
	}
	return p.trackedCount < maxTrackedCounts[poolIndex]
}

// admitJobLocked returns the download of a job, or nil if its pool is full.
func (q *Downloader) admitJobLocked(added job) *download {
	if q.downloads[added.key] == nil && !q.makeRoomLocked(added.getPoolIndex()) {
		return nil
	}
	return q.trackJobLocked(added)
}

// waitForAdmission tracks a job once its pool has room. It returns false once ctx ends or isObsoleteLocked is true.
func (q *Downloader) waitForAdmission(ctx context.Context, added job, isObsoleteLocked func() bool) bool {
	for {
		q.mutex.Lock()
		if isObsolete := isObsoleteLocked(); isObsolete || q.admitJobLocked(added) != nil {
			q.unlock()
			return !isObsolete
		}
		p := &q.pools[added.getPoolIndex()]
		if p.changed == nil {
			p.changed = make(chan struct{})
		}
		changed, isDropPending := p.changed, p.stalled.Len() > 0
		q.unlock()
		var dropTime <-chan time.Time
		if isDropPending {
			dropTime = time.After(minStallDuration / 4)
		}
		select {
		case <-changed:
		case <-dropTime:
		case <-ctx.Done():
			return false
		case <-q.group.Context().Done():
			return false
		}
	}
}
