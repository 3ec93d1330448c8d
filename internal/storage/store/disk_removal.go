package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/crashpoint"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

// drainRetryFactor is the time between a failed attempt to empty a disk and the next, in timeouts of the disk.
const drainRetryFactor = 2

var errDiskRemoved = errors.New("it has been removed")

// measureRoomWithout returns the bytes that fit above the reserves of the disks that would take the packs of added.
func (s *Store) measureRoomWithout(added *addedDisk) (roomBytes int64) {
	others := slices.DeleteFunc(s.listBulkDisks(), func(other *packDisk) bool { return other.added == added })
	if len(others) == 0 {
		others = []*packDisk{s.home}
	}
	for _, other := range others {
		roomBytes += min(max(0, other.space.getFreeBytes()-other.space.reserve), math.MaxInt64/maxDiskCount)
	}
	return roomBytes
}

// drainDisk moves the packs of a disk that is being removed, and then unlists it. It does nothing while another call runs.
func (s *Store) drainDisk(ctx context.Context, added *addedDisk) {
	if !added.drainMutex.TryLock() {
		return
	}
	defer added.drainMutex.Unlock()
	current := added.current.Load()
	if current.isOffline() {
		return
	}
	err := s.movePacks(ctx, current)
	if err == nil || ctx.Err() != nil || current.isOffline() {
		return
	}
	s.logger.Error("cannot empty a disk", "path", current.mountPath, "error", err)
	added.drainErr.Store(&err)
	// RemoveDisk clears the error to request another attempt.
	retryCtx, cancel := context.WithTimeout(ctx, drainRetryFactor*s.getDiskTimeout())
	defer cancel()
	_ = timing.PollUntil(retryCtx, s.getProbeInterval()/10, s.getProbeInterval(), func() bool { return added.drainErr.Load() == nil })
	added.drainErr.Store(nil)
}

// movePacks compacts each pack with another disk as the target. It keeps one target while that has room, and goes on
// after a pack that it cannot read.
func (s *Store) movePacks(ctx context.Context, source *packDisk) (err error) {
	var target *packDisk
	for err == nil && source.added.isRemoving.Load() {
		isIdle := source.queuedBytes.Load() == 0
		rows := s.listPacksOn(source.added)
		if len(rows) == 0 && isIdle {
			return s.unlistEmptyDisk(source)
		} else if len(rows) == 0 {
			err = timing.Sleep(ctx, capacityPollInterval)
		}
		for _, row := range rows {
			if !source.added.isRemoving.Load() {
				return nil
			}
			target = s.selectBulkDisk(target, row.getLiveBytes(), nil)
			if moveErr := s.movePack(ctx, row.name, target); isUnreadable(moveErr) || errors.Is(moveErr, errPackNeeded) {
				err = fmt.Errorf("pack %s cannot be read whole, and only `pmesh disk remove --lost` gives it up: %w", row.name, moveErr)
			} else if moveErr != nil {
				return fmt.Errorf("move pack %s: %w", row.name, classifyError(moveErr))
			}
		}
	}
	return err
}

func (s *Store) movePack(ctx context.Context, pack packName, target *packDisk) error {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	if err := errors.Join(ctx.Err(), s.removeReplacedPack()); err != nil {
		return err
	}
	row, isPresent := s.locations.getPack(pack.id)
	switch freeBytes := target.space.getFreeBytes(); {
	case !isPresent:
		return nil
	case s.unreadablePacks[pack]:
		return errUnreadablePack
	case row.getLiveBytes() > 0 && freeBytes-row.getLiveBytes() < target.space.bulkFloor:
		return errcode.DiskFull.Errorf("the other disks are full: the pack has %d bytes and %d are free", row.getLiveBytes(), freeBytes)
	}
	defer target.directory.getFreeBytes()
	_, err := s.compactPack(ctx, pack, target)
	delete(s.punchedPacks, pack)
	return err
}

// unlistEmptyDisk deletes the entry before the directory, so that a crash leaves no listed disk without its marker.
func (s *Store) unlistEmptyDisk(source *packDisk) error {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	err := s.removeReplacedPack()
	if err == nil {
		err = s.index.flush() // No crash may bring the rows of its packs back.
	}
	if err != nil {
		return err
	}
	crashpoint.Reach()
	isStillEmpty := func() bool {
		return source.added.isRemoving.Load() && source.queuedBytes.Load() == 0 && len(s.listPacksOn(source.added)) == 0
	}
	if isUnlisted, err := s.unlistDisk(source.added, isStillEmpty); !isUnlisted {
		return err
	}
	crashpoint.Reach()
	// A pack that another program has put there stays, and so does the directory.
	if packs, err := source.directory.listPacks(); len(packs) == 0 && err == nil {
		_ = source.timed.RemoveAll(source.directory.path)
	}
	source.timed.Fail(errDiskRemoved)
	s.waitForRelease(source.timed)
	s.forgetDisk(source.added)
	s.logger.Info("removed a disk", "path", source.mountPath)
	return nil
}

// unlistDisk durably deletes the entry of added, if isDue still returns true under the lock of the list.
func (s *Store) unlistDisk(added *addedDisk, isDue func() bool) (isUnlisted bool, err error) {
	s.disks.mutex.Lock()
	defer s.disks.mutex.Unlock()
	if added.isUnlisted.Load() || !isDue() {
		return false, nil
	}
	if err := s.saveDiskListLocked(diskEntry{id: added.id}); err != nil {
		return false, err
	}
	added.isUnlisted.Store(true)
	return true, nil
}

func (s *Store) forgetDisk(added *addedDisk) {
	s.disks.mutex.Lock()
	defer s.disks.mutex.Unlock()
	s.disks.added.Store(new(slices.DeleteFunc(slices.Clone(s.disks.listAdded()), func(other *addedDisk) bool { return other == added })))
}

// giveUpDisk deletes the entry and then the locations. After a crash in between, Open finds the packs missing.
func (s *Store) giveUpDisk(added *addedDisk) error {
	added.attachMutex.Lock()
	defer added.attachMutex.Unlock()
	if isUnlisted, err := s.unlistDisk(added, func() bool { return true }); !isUnlisted {
		return err
	}
	current := added.current.Load()
	current.timed.Fail(errDiskRemoved)
	s.disks.changeCount.Add(1)
	epochErr := s.locations.commitUpdate(nil, func(update *locationUpdate) error {
		return errors.Join(raiseEpochs(update), update.batch.Delete(encodeOfflineDiskKey(added.id), nil))
	})
	crashpoint.Reach()
	for current.queuedBytes.Load() > 0 { // A group that was durable before the failure is still being indexed.
		_ = timing.Sleep(context.Background(), capacityPollInterval)
	}
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	rows, packs := s.listPacksOn(added), map[packID]bool{}
	for _, row := range rows {
		packs[row.name.id] = true
		s.manifest.removeEntry(row.name)
	}
	// If the disk is added again, its packs count as returned ones.
	err := errors.Join(s.locations.raiseKnownSequence(s.index.db, s.directory.lastSequence.Load()), s.locations.removePacks(packs), s.manifest.save())
	if err = errors.Join(epochErr, err); err != nil {
		s.requestReopening(fmt.Errorf("remove the packs of a lost disk from the index: %w", err))
		return err
	}
	for _, row := range rows {
		s.closeHandles(row.name)
		s.disks.assignPack(row.name, nil)
	}
	s.waitForRelease(current.timed)
	s.forgetDisk(added)
	s.notifyRestoreHandler()
	s.logger.Warn("gave up a disk", "path", *added.path.Load(), "pack_count", len(rows))
	return nil
}
