package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
)

// diskProbesPerTimeout gives a probe every two seconds.
const diskProbesPerTimeout = 15

func encodeOfflineDiskKey(id diskID) []byte {
	return binary.BigEndian.AppendUint64([]byte{tableOfflineDisks}, uint64(id))
}

// startDiskMonitors ends Recover.
func (s *Store) startDiskMonitors() error {
	for _, added := range s.disks.listAdded() {
		value, _, err := indexrow.Read(s.index.db, encodeOfflineDiskKey(added.id))
		if err != nil {
			return err
		}
		added.offlineTime.Store(int64(codec.NewDecoder(value).ReadUint64()))
	}
	s.recordDiskStates()
	for _, added := range s.disks.listAdded() {
		s.startDiskTask(func(ctx context.Context) { s.monitorDisk(ctx, added) })
	}
	return nil
}

// startDiskTask does nothing once Close has begun.
func (s *Store) startDiskTask(task func(context.Context)) {
	s.disks.mutex.Lock()
	defer s.disks.mutex.Unlock()
	if s.disks.lifetime.Err() == nil {
		s.disks.tasks.Go(func() { task(s.disks.lifetime) })
	}
}

// stopDiskTasks does not wait for a disk that is already slow to respond.
func (s *Store) stopDiskTasks() {
	s.disks.mutex.Lock()
	s.disks.stop()
	s.disks.mutex.Unlock()
	for _, online := range s.listOnlineDisks()[1:] {
		if s.isStalled(online) {
			online.timed.Fail(ErrClosed)
		}
	}
	s.disks.tasks.Wait()
}

func (s *Store) getProbeInterval() time.Duration {
	return cmp.Or(s.disks.options.probeInterval, s.getDiskTimeout()/diskProbesPerTimeout)
}

func (s *Store) isStalled(online *packDisk) bool {
	return online.timed.GetStallTime() > s.getDiskTimeout()/attachTimeoutDivisor
}

// monitorDisk notices an unmounted disk and a returned one. Only CheckPacks and ProbeDisks read from the medium.
func (s *Store) monitorDisk(ctx context.Context, added *addedDisk) {
	ticker := time.NewTicker(s.getProbeInterval())
	defer ticker.Stop()
	for wasAwaited := s.isAwaited(added); !added.isUnlisted.Load() && s.Err() == nil; {
		current := added.current.Load()
		var offline <-chan struct{}
		if !current.isOffline() {
			offline = current.timed.Offline()
			current.probeMetadata()
		} else if s.recordDiskStates(); s.attachDisk(added) == nil {
			continue
		}
		if added.isRemoving.Load() {
			s.startDiskTask(func(ctx context.Context) { s.drainDisk(ctx, added) })
		}
		isAwaited := s.isAwaited(added)
		if wasAwaited && !isAwaited && added.current.Load().isOffline() {
			s.logger.Warn("fetching the content of an offline disk again", "path", *added.path.Load())
			_ = s.locations.commitUpdate(nil, raiseEpochs) // A failure of the index reopens the store.
			s.notifyRestoreHandler()
		}
		wasAwaited = isAwaited
		select {
		case <-ctx.Done():
			return
		case <-offline:
		case <-ticker.C:
		}
	}
}

// raiseEpochs makes the owners check their blobs again.
func raiseEpochs(update *locationUpdate) error {
	update.hasRemoval = true
	return nil
}

// probeMetadata takes an unmounted disk offline, measures the free space, and ends a failure of writes that has passed.
func (d *packDisk) probeMetadata() {
	_, _ = d.timed.Stat(d.directory.joinPath(markerFileName))
	if d.directory.getFreeBytes(); d.writeErr.Load() == nil || d.directory.isReadOnly {
		return
	}
	path := d.directory.joinPath("probe")
	if replaceFile(d.timed, path, []byte{0}) == nil && d.timed.Remove(path) == nil {
		d.writeErr.Store(nil)
	}
}

// probeMedia reads from each online disk, past the caches, and records those that have failed.
func (s *Store) probeMedia() {
	var probes sync.WaitGroup
	for _, online := range s.listOnlineDisks()[1:] {
		probes.Go(func() { _ = online.directory.readMarkerFromMedium() }) // A failure takes the disk offline.
	}
	probes.Wait()
	s.recordDiskStates()
}

// recordDiskStates brings tableOfflineDisks and the epochs up to date.
func (s *Store) recordDiskStates() {
	hasChanged := func(added *addedDisk) bool {
		return added.current.Load().isOffline() != (added.offlineTime.Load() != 0)
	}
	if !slices.ContainsFunc(s.disks.listAdded(), hasChanged) {
		return
	}
	s.disks.mutex.Lock()
	defer s.disks.mutex.Unlock()
	for _, added := range s.disks.listAdded() {
		if !hasChanged(added) || added.isUnlisted.Load() || s.disks.lifetime.Err() != nil {
			continue
		}
		if err := s.recordDiskStateLocked(added); err != nil {
			s.index.setFailure(errors.Join(errors.New("cannot record the state of a disk"), err))
		}
	}
}

// recordDiskStateLocked deletes the row of a disk that has returned only after the handler has run, so a crash repeats that.
func (s *Store) recordDiskStateLocked(added *addedDisk) error {
	key, current, offlineTime := encodeOfflineDiskKey(added.id), added.current.Load(), int64(0)
	if added.offlineTime.Load() == 0 {
		offlineTime = time.Now().UnixNano()
		s.logger.Error("a disk is offline", "path", *added.path.Load(), "reason", current.timed.Cause())
	} else {
		s.logger.Info("a disk has returned", "path", current.mountPath)
	}
	s.disks.changeCount.Add(1)
	err := s.locations.commitUpdate(nil, func(update *locationUpdate) error {
		update.hasRemoval = true
		return update.batch.Set(key, binary.BigEndian.AppendUint64(nil, uint64(cmp.Or(offlineTime, added.offlineTime.Load()))), nil)
	})
	if err != nil {
		return err
	}
	added.offlineTime.Store(offlineTime)
	defer s.index.startFlush()
	if s.notifyRestoreHandler(); offlineTime != 0 {
		return nil
	}
	return s.locations.commitUpdate(nil, func(update *locationUpdate) error { return update.batch.Delete(key, nil) })
}
