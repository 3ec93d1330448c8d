package fetch

import (
	"container/list"
	"time"
)

// minStallDuration is how long a stalled download stays in memory at least, so that offers can arrive.
const minStallDuration = 2 * time.Second

// reserveDivisor gives the share of a pool's limits that each priority may use although later ones have filled the pool.
const reserveDivisor = 8

// pool bounds and schedules either the small or the large downloads.
type pool struct {
	maxTrackedCount, maxSlotCount int
	// tracked counts all downloads, and slots the running ones that have something to request or to receive.
	tracked, slots priorityCounts
	queue          agingQueue[*download]
	// stalled lists *download by ascending stallTime.
	stalled list.List
}

func (f *Fetcher) getPool(isSmallPool bool) *pool {
	if isSmallPool {
		return &f.smallPool
	}
	return &f.largePool
}

func (p *pool) hasRoom(priority priority) bool {
	switch {
	case priority <= priorityReader:
		return p.tracked.countUpTo(priority) < 2*p.maxTrackedCount
	case priority == priorityOldVersion:
		return p.tracked[priorityOldVersion] < p.maxSlotCount/2
	}
	return p.tracked.countAll() < p.maxTrackedCount || p.tracked.countUpTo(priority) < p.maxTrackedCount/reserveDivisor
}

func (p *pool) hasSlot(priority priority) bool {
	switch priority {
	case priorityLiveEdit:
		return true
	case priorityReader:
		return p.slots[priorityReader] < p.maxSlotCount
	}
	return p.slots.countAll() < p.maxSlotCount || p.slots.countUpTo(priority) < p.maxSlotCount/reserveDivisor
}

// mayDisplace reports whether a stalled download is dropped to make room for one of priority p.
func (p priority) mayDisplace(stalled *download) bool {
	switch {
	case stalled.hasReader():
		return false
	case p <= priorityReader:
		return stalled.priority <= priorityReader
	}
	return p != priorityOldVersion || stalled.priority == priorityOldVersion
}

// makeRoomLocked reports whether pool has room for a download, after dropping those that have been
// stalled the longest if necessary. An old version also waits while many downloads are not stalled.
func (f *Fetcher) makeRoomLocked(pool *pool, priority priority) bool {
	if priority == priorityOldVersion && pool.tracked.countAll()-pool.stalled.Len() >= pool.maxSlotCount/2 {
		return false
	}
	for element := pool.stalled.Front(); element != nil && !pool.hasRoom(priority); {
		oldest := element.Value.(*download)
		if time.Since(oldest.stallTime) < minStallDuration || oldest.hasUnsentWatch() {
			break
		}
		element = element.Next()
		if priority.mayDisplace(oldest) {
			f.dropDownloadLocked(oldest)
		}
	}
	return pool.hasRoom(priority)
}

// admitJobLocked tracks job unless its pool is full.
func (f *Fetcher) admitJobLocked(job downloadJob) bool {
	if f.downloads[job.key] == nil && !f.makeRoomLocked(f.getPool(isSmall(job.key.root)), job.priority) {
		return false
	}
	f.trackJobLocked(job)
	return true
}

// setPriorityLocked changes the priority of a tracked download.
func (f *Fetcher) setPriorityLocked(download *download, priority priority) {
	pool, previous := f.getPool(isSmall(download.key.root)), download.priority
	if download.priority = priority; priority == previous || download.state == stateFinished {
		return
	}
	pool.tracked[previous]--
	pool.tracked[priority]++
	if download.hasSlot {
		pool.slots[previous]--
		pool.slots[priority]++
	}
	if priority < previous && (download.state == stateQueued || download.state == stateBatched) {
		f.queueDownloadLocked(download)
	}
}

// setSlotLocked counts a running download against its pool's slots, even beyond their limit, or frees its slot.
func (f *Fetcher) setSlotLocked(download *download, hasSlot bool) {
	pool := f.getPool(isSmall(download.key.root))
	switch {
	case download.hasSlot == hasSlot:
	case hasSlot:
		download.hasSlot = true
		pool.slots[download.priority]++
	default:
		download.hasSlot = false
		pool.slots[download.priority]--
		f.startQueuedLocked(pool)
	}
}

func (f *Fetcher) queueDownloadLocked(download *download) {
	pool := f.getPool(isSmall(download.key.root))
	if download.isPromoted {
		f.startDownloadLocked(pool, download)
		return
	}
	download.state = stateQueued
	pool.queue.push(download.priority, download)
	f.startQueuedLocked(pool)
}

func (f *Fetcher) startQueuedLocked(pool *pool) {
	for pool.queue.length > 0 && pool.hasSlot(pool.queue.getFirstPriority()) {
		var next *download
		if pool.slots.countAll() < pool.maxSlotCount {
			next = pool.queue.pop()
		} else {
			next = pool.queue.popFrom(pool.queue.getFirstPriority()) // It takes a slot that is reserved for its priority.
		}
		// A download whose priority was raised has a stale entry.
		if next.state == stateQueued {
			f.startDownloadLocked(pool, next)
		}
	}
}
