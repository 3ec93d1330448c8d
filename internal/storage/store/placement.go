package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// Placement keeps the bulk requests that share it on one disk, while that has room. The zero value is ready for use.
type Placement struct {
	mutex    sync.Mutex
	selected *packDisk
	// written has the added disks that have stored a request.
	written []*packDisk
}

// Err fails if a disk that has stored one of the requests has been offline since.
func (p *Placement) Err() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, written := range p.written {
		if written.isOffline() {
			return fmt.Errorf("%w: %s failed during the write: %w", ErrDiskOffline, written.mountPath, written.timed.Cause())
		}
	}
	return nil
}

func (p *Placement) recordWrite(written *packDisk) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !slices.Contains(p.written, written) {
		p.written = append(p.written, written)
	}
}

// listBulkDisks returns the added disks that take new packs.
func (s *Store) listBulkDisks() (disks []*packDisk) {
	for _, added := range s.disks.listAdded() {
		if current := added.current.Load(); !current.isOffline() && !added.isRemoving.Load() && current.writeErr.Load() == nil {
			disks = append(disks, current)
		}
	}
	return disks
}

// estimateFreeBytes does not wait for an added disk.
func (d *packDisk) estimateFreeBytes() int64 {
	if d.added == nil {
		return d.space.getFreeBytes()
	}
	return max(0, d.directory.lastFreeBytes.Load()-d.queuedBytes.Load())
}

// selectBulkDisk returns preferred, which may be nil, if byteCount bytes fit above its reserve, and otherwise the disk
// with the most room. It returns the peer directory if no added disk takes packs, and nil if all that do are in excluded.
func (s *Store) selectBulkDisk(preferred *packDisk, byteCount int64, excluded []*packDisk) (selected *packDisk) {
	candidates := s.listBulkDisks()
	if len(candidates) == 0 {
		candidates = []*packDisk{s.home}
	}
	selectedRoom := int64(math.MinInt64)
	for _, candidate := range candidates {
		room := candidate.estimateFreeBytes() - candidate.space.reserve - byteCount
		switch {
		case slices.Contains(excluded, candidate):
			continue
		case candidate == preferred && room >= 0:
			return candidate
		case room >= 0 && candidate.timed != nil && candidate.timed.GetStallTime() > s.getDiskTimeout()/diskProbesPerTimeout:
			room = 0
		}
		if room > selectedRoom {
			selected, selectedRoom = candidate, room
		}
	}
	return selected
}

// routeWrite sets write.disk, and reports false if every disk has refused write.
func (s *Store) routeWrite(write *pendingWrite) bool {
	if write.PackClass == PackClassSmall || (len(s.disks.listAdded()) == 0 && len(write.refusedDisks) == 0) {
		write.disk = s.home
		return true
	}
	placement := write.Placement
	if placement == nil {
		placement = &Placement{selected: s.findDiskOfRoot(write)}
	}
	placement.mutex.Lock()
	defer placement.mutex.Unlock()
	for {
		selected := s.selectBulkDisk(placement.selected, write.byteCount, write.refusedDisks)
		if write.disk, placement.selected = selected, selected; selected == nil || selected.added == nil {
			return selected != nil
		}
		// A removal sets isRemoving, and then waits until queuedBytes is zero.
		if write.queuedBytes = write.byteCount + 1; selected.queuedBytes.Add(write.queuedBytes) > 0 && !selected.added.isRemoving.Load() {
			return true
		}
		selected.queuedBytes.Add(-write.queuedBytes)
		write.queuedBytes = 0
	}
}

func (s *Store) findDiskOfRoot(write *pendingWrite) *packDisk {
	stored, _ := s.findLocation(write.Root) // After an error any disk will do.
	if row, _ := s.locations.getPack(stored.pack); stored.isPresent() {
		return s.getDisk(row.name)
	}
	return nil
}

// finishOnDisk follows each attempt of write. It reports whether another disk has taken over a request that failed.
func (s *Store) finishOnDisk(write *pendingWrite, err error) (isRerouted bool) {
	if write.isBacklog() {
		write.disk.backlogCount.Add(-1)
	}
	if write.queuedBytes == 0 {
		return false
	}
	write.disk.queuedBytes.Add(-write.queuedBytes)
	if write.queuedBytes = 0; err == nil && write.Placement != nil {
		write.Placement.recordWrite(write.disk)
	}
	isDiskFault := errors.Is(err, errcode.DiskFull) || write.disk.isOffline() || write.disk.writeErr.Load() != nil
	if write.err == nil || !isDiskFault {
		return false
	}
	if write.refusedDisks = append(write.refusedDisks, write.disk); !s.routeWrite(write) {
		return false
	}
	write.err = nil
	if queue := write.selectQueue(); queue.enqueue(write) {
		go queue.commitAll()
	}
	return true
}

// selectQueue returns the queue of one attempt on w.disk, which finishOnDisk must follow.
func (w *pendingWrite) selectQueue() *commitQueue {
	if w.isBacklog() {
		w.disk.backlogCount.Add(1)
	} else if w.PackClass == PackClassBulk && (w.packToClose != packName{} || w.disk.backlogCount.Load() > 0) {
		return w.disk.lanes[editLaneIndex].queue
	}
	return w.disk.lanes[w.PackClass].queue
}

func (w *pendingWrite) isBacklog() bool { return w.PackClass == PackClassBulk && !w.IsEdit }

// getBulkFreeBytes counts the reserve once, and the room above it once for each file system. It is no more than the
// free space of the peer directory once that is within its reserve, because all content needs room in the index.
func (s *Store) getBulkFreeBytes() int64 {
	homeBytes, disks := s.space.getFreeBytes(), s.listBulkDisks()
	if len(disks) == 0 || homeBytes < s.space.reserve {
		return homeBytes
	}
	var largestBytes, roomBytes int64
	isCounted := map[string]bool{}
	for _, bulk := range disks {
		freeBytes, name := min(bulk.directory.lastFreeBytes.Load(), math.MaxInt64/(2*maxDiskCount)), bulk.medium.FileSystem
		if largestBytes = max(largestBytes, freeBytes); name == "" || !isCounted[name] {
			roomBytes, isCounted[name] = roomBytes+max(0, freeBytes-s.space.reserve), true
		}
	}
	return min(largestBytes, s.space.reserve) + roomBytes
}
