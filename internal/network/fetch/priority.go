package fetch

import (
	"cmp"
	"container/heap"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/push"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
)

const (
	// maxEditSize bounds the missing bytes of an edit. A version that lacks more is bulk.
	maxEditSize = push.MaxBodySize - bodyOverhead
	// maxWholeTreeSize bounds a tree, or a delta, that is requested with one message.
	maxWholeTreeSize = 256 << 10
	// A transfer that has waited for a second ranks as if it lacked this many fewer bytes.
	editAgingRate, bulkAgingRate = 32 << 10, 512 << 10
	// maxSlack bounds the distance of a deadline, and is less than priorityInterval.
	maxSlack         = 6 * time.Hour
	priorityInterval = 24 * time.Hour
)

func isSmall(size int64) bool { return size <= content.SmallFileSize }

// priority is the class of a download and of its requests. A lower value goes first.
type priority uint8

const (
	priorityEdit priority = iota
	priorityRead
	// priorityDocument is that of a current version that lacks at most maxEditSize bytes, such as a missed edit. No job
	// has it: getPriority derives it.
	priorityDocument
	priorityCurrent
	priorityHostCopy
	priorityOld

	priorityCount = 6
)

func (p priority) isUrgent() bool { return p <= priorityRead }

// rank orders the downloads of all projects, their requests, and the replies on the source's uplink. Within a priority
// the least remaining bytes go first. Expressing them as a deadline ages a transfer without changing its rank.
type rank struct {
	priority priority
	deadline time.Time
}

func newRank(priority priority, startTime time.Time, remainingBytes int64) rank {
	rate := float64(bulkAgingRate)
	if priority == priorityEdit {
		rate = editAgingRate
	}
	seconds := min(float64(remainingBytes)/rate, maxSlack.Seconds())
	return rank{priority, startTime.Add(time.Duration(seconds * float64(time.Second)))}
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.priority, other.priority), r.deadline.Compare(other.deadline))
}

// selectClass returns the class in which byteCount bytes of this priority travel.
func (p priority) selectClass(byteCount int) transport.Class {
	if p == priorityEdit || (p == priorityRead && byteCount <= maxWholeTreeSize) {
		return transport.ClassEdit
	}
	return transport.ClassBulk
}

// toTransport returns an equivalent order for the messages of a transfer of byteCount bytes in class. The transport
// adds the size to the start at bulkAgingRate, and pauses bulk data for that many bytes of an edit.
func (r rank) toTransport(class transport.Class, byteCount int) transport.Priority {
	start := r.deadline.Add(-time.Duration(byteCount) * (time.Second / bulkAgingRate))
	if class == transport.ClassBulk {
		start = start.Add(time.Duration(int(r.priority)-int(priorityCurrent)) * priorityInterval)
	}
	return transport.Priority{Class: class, Size: int64(byteCount), Start: start}
}

const (
	// An author's new files are edits up to a burst of newFileBurstSize bytes and then newFileRate bytes a second, and
	// its rewritten files likewise. More is an import.
	newFileBurstSize, newFileRate = 4 << 20, 256 << 10
	rewriteBurstSize, rewriteRate = 8 << 20, 1 << 20
	// That many bytes of a project's short old versions precede footage, so that the footage of other projects does not
	// delay its convergence. A longer history follows it.
	historyBurstSize, historyRate = 32 << 20, 256 << 10
)

// leakyBucket is the time at which the bucket has drained. The zero value is empty.
type leakyBucket struct{ emptyTime time.Time }

// addBytes reports whether the bucket, which drains at rate bytes a second, then holds at most burstSize. Bytes that
// exceed it count too, so that none of a long series is admitted.
func (b *leakyBucket) addBytes(byteCount, burstSize, rate int64) bool {
	limit := time.Duration(burstSize) * time.Second / time.Duration(rate)
	level := min(max(time.Until(b.emptyTime), 0)+time.Duration(byteCount)*time.Second/time.Duration(rate), limit*5/4)
	b.emptyTime = time.Now().Add(level)
	return level <= limit
}

// editBudget has a bucket for each author and kind of file. The zero value is ready, and safe for concurrent use.
type editBudget struct {
	mutex   sync.Mutex
	buckets map[budgetKey]leakyBucket
}

// budgetKey separates large and new files, so that a series of photos leaves the budget of documents alone.
type budgetKey struct {
	author             claim.DeviceID
	isLarge, isRewrite bool
}

// reserveBytes reports whether a version that lacks byteCount bytes is an edit.
func (b *editBudget) reserveBytes(author claim.DeviceID, byteCount int64, isRewrite bool) bool {
	if byteCount > maxEditSize {
		return false
	}
	burstSize, rate := int64(newFileBurstSize), int64(newFileRate)
	if isRewrite {
		burstSize, rate = rewriteBurstSize, rewriteRate
	}
	key := budgetKey{author, byteCount > maxWholeTreeSize, isRewrite}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.buckets == nil {
		b.buckets = map[budgetKey]leakyBucket{}
	}
	bucket := b.buckets[key]
	isEdit := bucket.addBytes(byteCount, burstSize, rate)
	b.buckets[key] = bucket
	return isEdit
}

// ranked is the part of an item that rankHeap manages.
type ranked struct {
	rank rank
	// position is the item's index in the heap plus one, or 0 while it is in none.
	position int
}

func (r *ranked) getRanked() *ranked { return r }

// rankHeap implements heap.Interface, with the lowest rank at index 0.
type rankHeap[Item interface{ getRanked() *ranked }] []Item

func (h rankHeap[Item]) Len() int { return len(h) }

func (h rankHeap[Item]) Less(i, j int) bool {
	return h[i].getRanked().rank.compare(h[j].getRanked().rank) < 0
}

func (h rankHeap[Item]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].getRanked().position, h[j].getRanked().position = i+1, j+1
}

func (h *rankHeap[Item]) Push(item any) {
	*h = append(*h, item.(Item))
	item.(Item).getRanked().position = len(*h)
}

func (h *rankHeap[Item]) Pop() any {
	var zero Item
	last := (*h)[len(*h)-1]
	(*h)[len(*h)-1], *h, last.getRanked().position = zero, (*h)[:len(*h)-1], 0
	return last
}

// putItem adds item with the given rank, or moves it there.
func (h *rankHeap[Item]) putItem(item Item, itemRank rank) {
	entry := item.getRanked()
	if entry.rank = itemRank; entry.position == 0 {
		heap.Push(h, item)
	} else {
		heap.Fix(h, entry.position-1)
	}
}

// removeItem does nothing if item is in no heap.
func (h *rankHeap[Item]) removeItem(item Item) {
	if position := item.getRanked().position; position > 0 {
		heap.Remove(h, position-1)
	}
}
