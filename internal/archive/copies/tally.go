package copies

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/disk"
)

// tally counts the copies for each status of a query, such that no two counted copies of a version share a disk.
type tally struct {
	counts []int
	disks  map[disk.ID]*diskTally
}

// diskTally records the counted copies on one disk.
type diskTally struct {
	// holder is the first device with such a copy.
	holder    *holder
	isCounted []bool // parallel to tally.counts
}

func newTally(q query) *tally {
	return &tally{counts: make([]int, q.countStatuses()), disks: map[disk.ID]*diskTally{}}
}

func (t *tally) getLeastCount() int { return slices.Min(t.counts) }

// findSharer returns a device that shares a disk with device, if that disk has a counted copy of the version at index.
func (t *tally) findSharer(device *holder, index int) *holder {
	for _, id := range device.disks.Disks {
		if counted := t.disks[id]; counted != nil && counted.isCounted[index] {
			return counted.holder
		}
	}
	return nil
}

// addCopy requires that findSharer returns nil.
func (t *tally) addCopy(device *holder, index int) {
	t.counts[index]++
	for _, id := range device.disks.Disks {
		if t.disks[id] == nil {
			t.disks[id] = &diskTally{holder: device, isCounted: make([]bool, len(t.counts))}
		}
		t.disks[id].isCounted[index] = true
	}
}

// countPossibleCopies returns apitype.Copies.MaxCopyCount for a project with poolCopyCount copies in the pool. A device
// that has not answered is taken to have a disk of its own.
func countPossibleCopies(self *holder, others []*holder, poolCopyCount int) int {
	distinct, hostCount := newTally(query{kind: queryProject}), 0
	distinct.addCopy(self, 0)
	for _, device := range others {
		isOnlyHost := device.isHost && !device.isKeeper
		if (!isOnlyHost && !device.isRelevant()) || distinct.findSharer(device, 0) != nil {
			continue
		}
		if distinct.addCopy(device, 0); isOnlyHost {
			hostCount++
		}
	}
	return distinct.counts[0] - hostCount + min(hostCount, poolCopyCount)
}
