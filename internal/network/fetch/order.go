package fetch

import (
	"math/bits"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
)

// priority orders the downloads of all projects, their requests to each source, and the replies to them.
// A lower value goes first.
type priority uint8

const (
	// priorityLiveEdit is urgent: it needs neither a slot in its pool nor room in a source's window.
	priorityLiveEdit priority = iota
	priorityReader
	// prioritySmallFile is for up to content.SmallFileSize bytes of remaining work, and for deltas. Each of the
	// following priorities is for four times as much.
	prioritySmallFile
	priorityLargestFile = prioritySmallFile + 8
	priorityOldVersion  = priorityLargestFile + 1
)

// rankBySize returns the priority of a current version of which byteCount bytes are missing.
func rankBySize(byteCount int64) priority {
	sizeClass := (bits.Len64(uint64(max(byteCount-1, 0)/content.SmallFileSize)) + 1) / 2
	return min(prioritySmallFile+priority(sizeClass), priorityLargestFile)
}

// rankMissing is rankBySize, except that a live edit precedes new files of a similar size, because members wait for it.
func (d *download) rankMissing(byteCount int64) priority {
	const editDivisor = 64
	if d.wasLiveEdit {
		byteCount /= editDivisor
	}
	return rankBySize(byteCount)
}

func (p priority) isRankedBySize() bool { return p >= prioritySmallFile && p <= priorityLargestFile }

// priorityCounts holds a number of downloads for each priority.
type priorityCounts [priorityOldVersion + 1]int

// countUpTo returns the number of downloads that limit does not precede.
func (c *priorityCounts) countUpTo(limit priority) (total int) {
	for _, count := range c[:limit+1] {
		total += count
	}
	return total
}

func (c *priorityCounts) countAll() int { return c.countUpTo(priorityOldVersion) }

// agingPeriod is the number of turns in which one goes to the current version that has waited longest,
// whatever its size. So no stream of smaller files starves footage.
const agingPeriod = 8

func isAgingTurn(turnCount int) bool { return turnCount%agingPeriod == agingPeriod-1 }

// agingQueue is a priority queue with aging. The zero value is empty.
type agingQueue[Item any] struct {
	lists                       [priorityOldVersion + 1][]queuedItem[Item]
	length, pushCount, popCount int
}

type queuedItem[Item any] struct {
	item     Item
	sequence int
}

func (q *agingQueue[Item]) push(priority priority, item Item) {
	q.lists[priority] = append(q.lists[priority], queuedItem[Item]{item, q.pushCount})
	q.length, q.pushCount = q.length+1, q.pushCount+1
}

// getFirstPriority returns the lowest priority value of the items. The queue must not be empty.
func (q *agingQueue[Item]) getFirstPriority() (first priority) {
	for len(q.lists[first]) == 0 {
		first++
	}
	return first
}

// pop removes the next item. The queue must not be empty.
func (q *agingQueue[Item]) pop() Item {
	selected := q.getFirstPriority()
	for other := selected; isAgingTurn(q.popCount) && other.isRankedBySize(); other++ {
		if len(q.lists[other]) > 0 && q.lists[other][0].sequence < q.lists[selected][0].sequence {
			selected = other
		}
	}
	q.popCount++
	return q.popFrom(selected)
}

func (q *agingQueue[Item]) popFrom(priority priority) Item {
	list := q.lists[priority]
	item := list[0].item
	list[0], q.lists[priority], q.length = queuedItem[Item]{}, list[1:], q.length-1
	return item
}

const (
	// maxUrgentSize bounds a new file or a delta that takes the urgent path.
	maxUrgentSize = 256 << 10
	// maxStripedTreeSize replaces that bound for a whole file on a slow link, where the bulk class would take many seconds.
	maxStripedTreeSize = 1 << 20
	// One author's new files above content.SmallFileSize are urgent up to urgentRate bytes a second, after
	// a burst of urgentBurstDuration at that rate. More is an import.
	urgentRate          = 128 << 10
	urgentBurstDuration = 8 * time.Second
)

// urgentBudget is a leaky bucket for each device and size class. It holds the times at which they are empty.
type urgentBudget map[budgetKey]time.Time

// budgetKey separates the files above maxUrgentSize, so that a series of photos leaves the budget of documents alone.
type budgetKey struct {
	device  claim.DeviceID
	isLarge bool
}

// reserveBytes reports whether a file of byteCount bytes is within the budget of author. A refused file
// counts too, so that no file of a long import is urgent.
func (b urgentBudget) reserveBytes(author claim.DeviceID, byteCount int64, now time.Time) bool {
	key := budgetKey{author, byteCount > maxUrgentSize}
	level := min(max(b[key].Sub(now), 0)+time.Duration(byteCount)*time.Second/urgentRate, urgentBurstDuration*3/2)
	b[key] = now.Add(level)
	return level <= urgentBurstDuration
}
