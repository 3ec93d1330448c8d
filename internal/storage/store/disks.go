package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/disk"
	"github.com/permanode-mesh/pmesh/internal/storage/store/timedfs"
)

// Bulk packs can lie on added disks. journal/several-disks.md has the reasons for the design.
//
// Invariants:
//   - The index keeps the locations on an offline disk. Lookups for callers hide them, and updates see them.
//   - Each change between online and offline raises the removal and loss epochs, in the batch that records it.
//   - A disk is online only while the index covers its packs. Otherwise the store reopens, and replays them.
//   - The name of a disk's directory has its id, so no path leads to an empty mount point or to another disk.

// packDisk is a directory of packs with its write queues: the one in the peer directory, or one period in which an added
// disk is online.
type packDisk struct {
	directory     *packDirectory
	space         spacePolicy
	reserveShares reserveShares
	lanes         [laneCount]*lane
	// backlogCount is the number of unfinished bulk requests without WriteRequest.IsEdit.
	backlogCount   atomic.Int64
	saltOffset     uint64 // random; a compaction adds it to the salt of its source
	tables         erasedTables
	canShareBlocks bool

	// The remaining fields are zero for the peer directory.
	added     *addedDisk
	timed     *timedfs.FS
	mountPath string
	medium    disk.Medium
	// queuedBytes is positive while a request is routed to the disk.
	queuedBytes atomic.Int64
	// writeErr is the last failure of a write, until a probe succeeds.
	writeErr atomic.Pointer[error]
}

// A disk has a lane at the index of each pack class, and a second one for bulk packs at editLaneIndex. That takes the
// edits while the first has a backlog, because one group of an import takes up to a second.
const (
	editLaneIndex = packClassCount
	laneCount     = editLaneIndex + 1
)

// lane is a sequence of packs of one class on one disk.
type lane struct {
	packClass PackClass
	disk      *packDisk
	queue     *commitQueue
	writer    *packWriter // owned by the goroutine that runs queue
}

func (s *Store) newPackDisk(directory *packDirectory) *packDisk {
	created := &packDisk{directory: directory, space: newSpacePolicy(directory, s.disks.options.ReserveBytes), saltOffset: generateSalt()}
	created.tables.isErased = map[packName]bool{}
	if directory.isSystem() && !directory.isReadOnly {
		created.canShareBlocks, _ = callOnDisk(directory.fs, func() (bool, error) { return canShareBlocks(directory.path), nil })
	}
	if size := s.disks.options.packSize; size > 0 {
		created.space.packSize = size
	}
	for index, packClass := range [laneCount]PackClass{PackClassSmall, PackClassBulk, editLaneIndex: PackClassBulk} {
		target := &lane{packClass: packClass, disk: created}
		target.queue = newCommitQueue(min(maxGroupBytes, created.space.packSize), func() bool { return s.index.isBehind() }, func(writes []*pendingWrite) groupTimes {
			return s.commitGroup(target, writes)
		})
		created.lanes[index] = target
	}
	return created
}

func (d *packDisk) isOffline() bool { return d.timed != nil && d.timed.Cause() != nil }

// addedDisk is an entry of the list of disks.
type addedDisk struct {
	id diskID
	// path is where the disk was added. diskSet.mutex guards its changes.
	path       atomic.Pointer[string]
	current    atomic.Pointer[packDisk]
	isRemoving atomic.Bool
	// isUnlisted is set once the list on the disk omits the entry.
	isUnlisted atomic.Bool
	// offlineTime is the value of its row in tableOfflineDisks, or 0.
	offlineTime atomic.Int64
	// needsReplay is set if Open has left work for a start at which the disk is online.
	needsReplay bool
	drainErr    atomic.Pointer[error]
	// attachMutex serializes the attempts to take the disk online, and guards attempts, which has the last one for each path.
	attachMutex sync.Mutex
	attempts    map[string]*timedfs.FS
	drainMutex  sync.Mutex
}

// diskSet holds the added disks.
type diskSet struct {
	options Options
	// mutex serializes the changes of the list and of tableOfflineDisks. No holder waits for an added disk.
	mutex sync.Mutex
	added atomic.Pointer[[]*addedDisk]
	// commandMutex serializes AddDisk and RemoveDisk.
	commandMutex sync.Mutex
	// changeCount counts the recorded changes between online and offline.
	changeCount atomic.Uint64

	packsMutex sync.RWMutex
	byPack     map[packName]*addedDisk

	lifetime context.Context //nolint:containedctx // It ends the tasks at Close.
	stop     context.CancelFunc
	tasks    sync.WaitGroup
}

func (d *diskSet) listAdded() []*addedDisk {
	if added := d.added.Load(); added != nil {
		return *added
	}
	return nil
}

// findAdded returns nil for a pack in the peer directory.
func (d *diskSet) findAdded(pack packName) *addedDisk {
	d.packsMutex.RLock()
	defer d.packsMutex.RUnlock()
	return d.byPack[pack]
}

// assignPack records that pack lies on added, or in the peer directory if that is nil.
func (d *diskSet) assignPack(pack packName, added *addedDisk) {
	d.packsMutex.Lock()
	defer d.packsMutex.Unlock()
	if added == nil {
		delete(d.byPack, pack)
	} else {
		d.byPack[pack] = added
	}
}

func (d *diskSet) findOffline() *addedDisk {
	for _, added := range d.listAdded() {
		if added.current.Load().isOffline() {
			return added
		}
	}
	return nil
}

// getDisk returns the disk of a pack.
func (s *Store) getDisk(pack packName) *packDisk {
	if added := s.disks.findAdded(pack); added != nil {
		return added.current.Load()
	}
	return s.home
}

func (s *Store) getDirectory(pack packName) *packDirectory { return s.getDisk(pack).directory }

// listOnlineDisks returns the peer directory and the added disks that are online.
func (s *Store) listOnlineDisks() []*packDisk {
	online := []*packDisk{s.home}
	for _, added := range s.disks.listAdded() {
		if current := added.current.Load(); !current.isOffline() {
			online = append(online, current)
		}
	}
	return online
}

// listPacksOn returns the pack rows of an added disk, or of the peer directory for nil.
func (s *Store) listPacksOn(added *addedDisk) []packRow {
	return slices.DeleteFunc(s.locations.listPacks(), func(row packRow) bool { return s.disks.findAdded(row.name) != added })
}

// sumPacksOn counts the packs of an added disk, and the bytes of their blobs.
func (s *Store) sumPacksOn(added *addedDisk) (packCount, storedBytes int64) {
	s.disks.packsMutex.RLock()
	defer s.disks.packsMutex.RUnlock()
	for pack, holder := range s.disks.byPack {
		if holder != added {
			continue
		}
		if row, _ := s.locations.getPack(pack.id); row.name == pack {
			packCount, storedBytes = packCount+1, storedBytes+row.blobBytes
		}
	}
	return packCount, storedBytes
}

// findOfflineDisk returns the disk of a location if that is offline, or else nil.
func (s *Store) findOfflineDisk(stored location) *addedDisk {
	if !stored.isPresent() || s.disks.findOffline() == nil {
		return nil
	}
	row, _ := s.locations.getPack(stored.pack)
	if holder := s.getDisk(row.name); holder.isOffline() {
		return holder.added
	}
	return nil
}

// hideOffline returns an absent location in place of one on an offline disk.
func (s *Store) hideOffline(stored location) location {
	if added := s.findOfflineDisk(stored); added != nil {
		return location{isAwaited: s.isAwaited(added)}
	}
	return stored
}

// isAwaited reports whether a disk is offline, and has been so for less than Options.RepairDelay.
func (s *Store) isAwaited(added *addedDisk) bool {
	offlineTime := added.offlineTime.Load()
	isRecent := offlineTime == 0 || time.Since(time.Unix(0, offlineTime)) < s.disks.options.RepairDelay
	return added.current.Load().isOffline() && !added.isUnlisted.Load() && isRecent
}

// AwaitsDisk reports whether LocatedBlob.IsAwaited can be true.
func (s *Store) AwaitsDisk() bool { return slices.ContainsFunc(s.disks.listAdded(), s.isAwaited) }

// ErrDiskOffline is the class of the errors that an offline disk causes.
var ErrDiskOffline = timedfs.ErrOffline

func isOffline(err error) bool { return errors.Is(err, ErrDiskOffline) }

// WatchDisks returns a function that fails with ErrDiskOffline if any disk has been offline since this call. Work that
// must see every stored blob calls it before it starts and before it relies on what it saw.
func (s *Store) WatchDisks() (check func() error) {
	changeCount := s.disks.changeCount.Load()
	return func() error {
		if added := s.disks.findOffline(); added != nil {
			return errcode.Incomplete.Errorf("%w: %s; reconnect it, or give it up with `pmesh disk remove --lost`", ErrDiskOffline, *added.path.Load())
		}
		if s.disks.changeCount.Load() != changeCount {
			return errcode.Incomplete.Errorf("%w: a disk has left or returned meanwhile", ErrDiskOffline)
		}
		return nil
	}
}

// ListDiskIdentities returns the physical disks under each added disk that is online.
func (s *Store) ListDiskIdentities() (identities []disk.Identity) {
	for _, online := range s.listOnlineDisks()[1:] {
		identities = append(identities, online.medium.Identity)
	}
	return identities
}
