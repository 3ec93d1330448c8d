package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/disk"
	"github.com/permanode-mesh/pmesh/internal/storage/store/timedfs"
)

// attachTimeoutDivisor shortens the timeout for the first calls, which a start waits for.
const attachTimeoutDivisor = 3

var (
	errDiskAbsent  = errors.New("it is not mounted, or its directory is gone")
	errForeignDisk = errors.New("it belongs to another device, as after `pmesh device renew`; if that is out of use, `pmesh disk add` takes the disk over")
)

func (s *Store) getDiskTimeout() time.Duration {
	return cmp.Or(s.disks.options.DiskTimeout, driveOutageTimeout)
}

// newAddedDisk returns an entry that is offline.
func (s *Store) newAddedDisk(entry diskEntry) *addedDisk {
	added := &addedDisk{id: entry.id, attempts: map[string]*timedfs.FS{}}
	added.path.Store(&entry.path)
	added.isRemoving.Store(entry.isRemoving)
	added.current.Store(s.newOfflineDisk(added, errDiskAbsent))
	return added
}

func (s *Store) newOfflineDisk(added *addedDisk, cause error) *packDisk {
	directory, timed := s.newTimedDirectory(added.id, *added.path.Load())
	timed.Fail(cause)
	offline := s.newPackDisk(directory)
	offline.added, offline.timed = added, timed
	return offline
}

func (s *Store) newTimedDirectory(id diskID, mountPath string) (*packDirectory, *timedfs.FS) {
	inner := s.directory.fs
	direct := &packDirectory{fs: inner, path: inner.PathJoin(mountPath, id.getDirectoryName())}
	timed := timedfs.New(inner, s.getDiskTimeout(), direct.readMarkerFromMedium)
	return &packDirectory{codec: s.Codec(), fs: timed, path: direct.path, isReadOnly: s.IsReadOnly(), fileNames: map[packName]packName{}}, timed
}

// readMarkerFromMedium does not compare the bytes, because the name of the directory identifies the disk.
func (d *packDirectory) readMarkerFromMedium() error {
	err := retryAfterMediumError(func() error {
		file, err := d.openUncached(d.joinPath(markerFileName))
		if err != nil {
			return err
		}
		defer file.Close()
		return readFull(file, make([]byte, 1), 0)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return errDiskAbsent
	}
	return err
}

// findDisk looks for the directory of added at its own path, and then at those of the other disks. It returns the disk
// with its packs, without taking it online. The caller holds attachMutex.
func (s *Store) findDisk(added *addedDisk) (found *packDisk, packs []packName, err error) {
	paths := []string{*added.path.Load()}
	for _, other := range s.disks.listAdded() {
		if path := *other.path.Load(); !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	for _, path := range paths {
		var pathErr error
		if found, packs, pathErr = s.openDisk(added, path); pathErr == nil {
			return found, packs, nil
		}
		err = cmp.Or(err, pathErr)
	}
	return nil, nil, err
}

func isReleased(timed *timedfs.FS) bool {
	select {
	case <-timed.Released():
		return true
	default:
		return false
	}
}

func (s *Store) openDisk(added *addedDisk, mountPath string) (opened *packDisk, packs []packName, err error) {
	if previous := added.attempts[mountPath]; previous != nil && previous.GetStallTime() > 0 && !isReleased(previous) {
		return nil, nil, previous.Cause()
	}
	directory, timed := s.newTimedDirectory(added.id, mountPath)
	added.attempts[mountPath] = timed
	timeout := s.getDiskTimeout() / attachTimeoutDivisor
	timer := time.AfterFunc(timeout, func() { timed.Fail(fmt.Errorf("it has not responded for %s", timeout)) })
	medium, err := inspectDisk(directory)
	// Another device must not even hold the lock briefly, and the owner can change until it is taken.
	if err == nil {
		err = s.checkOwner(directory, added.id)
	}
	if err == nil && !s.IsReadOnly() {
		err = cmp.Or(lockMarker(directory, timed), s.checkOwner(directory, added.id))
	}
	if timer.Stop(); err == nil {
		packs, err = directory.listPacks()
	}
	if err != nil {
		timed.Fail(err)
		return nil, nil, timed.Cause()
	}
	if medium.IsRotational {
		timed.SerializeTransfers()
	}
	opened = s.newPackDisk(directory)
	opened.added, opened.timed, opened.mountPath, opened.medium = added, timed, mountPath, medium
	directory.getFreeBytes()
	return opened, slices.DeleteFunc(packs, func(pack packName) bool { return pack.packClass != PackClassBulk }), nil
}

// lockMarker holds until the disk is offline. It writes nothing, and vfs.FS.Lock would block the locks of all other
// disks while this one hangs. On Windows a lock would prevent reads of the marker, so the peer's own lock must suffice.
func lockMarker(directory *packDirectory, timed *timedfs.FS) error {
	if !directory.isSystem() || runtime.GOOS == "windows" {
		return nil
	}
	lock := flock.New(directory.joinPath(markerFileName), flock.SetFlag(os.O_RDONLY))
	return timed.HoldUntilOffline(func() (io.Closer, error) {
		isLocked, err := lock.TryLock()
		if err == nil && !isLocked {
			err = errors.New("another process, such as a copy of this peer, is using it")
		}
		return lock, err
	})
}

func inspectDisk(directory *packDirectory) (disk.Medium, error) {
	if err := directory.readMarkerFromMedium(); err != nil {
		return disk.Medium{}, err
	}
	return directory.describeMedium()
}

// describeMedium returns the zero value for a simulated file system.
func (d *packDirectory) describeMedium() (disk.Medium, error) {
	if !d.isSystem() {
		return disk.Medium{}, nil
	}
	return callOnDisk(d.fs, func() (disk.Medium, error) { return disk.Describe(d.path) })
}

// callOnDisk runs an operation that bypasses fileSystem within its timeout, if it has one.
func callOnDisk[Result any](fileSystem vfs.FS, operation func() (Result, error)) (Result, error) {
	if timed, isTimed := fileSystem.(*timedfs.FS); isTimed {
		return timedfs.Call(timed, operation)
	}
	return operation()
}

// openDisks reads the list of disks, and returns the packs of those that it finds.
func (s *Store) openDisks() (map[*addedDisk][]packName, error) {
	entries, isIntact, err := s.readDiskList()
	added := make([]*addedDisk, len(entries))
	for index, entry := range entries {
		added[index] = s.newAddedDisk(entry)
	}
	s.disks.added.Store(&added)
	if !isIntact && err == nil && !s.IsReadOnly() {
		_ = s.saveDiskListLocked(diskEntry{}) // The next start tries again.
	}
	listings := make([][]packName, len(added))
	var searches sync.WaitGroup
	for index, entry := range added {
		searches.Go(func() {
			found, packs, err := s.findDisk(entry)
			if listings[index] = packs; err != nil {
				found = s.newOfflineDisk(entry, err)
			}
			entry.current.Store(found)
		})
	}
	searches.Wait()
	packsByDisk := map[*addedDisk][]packName{}
	for index, entry := range added {
		packsByDisk[entry] = listings[index]
	}
	return packsByDisk, err
}

// assignPacks returns all packs in order: those of the peer directory and of the online disks, and the indexed ones of
// the offline disks. Of several files with one name it selects the one on the disk that the index records.
func (s *Store) assignPacks(homePacks []packName, packsByDisk map[*addedDisk][]packName) ([]packName, error) {
	recorded, err := s.locations.readPackDisks()
	packs, isAssigned := slices.Clone(homePacks), buildPackSet(homePacks)
	assign := func(pack packName, added *addedDisk) {
		if !isAssigned[pack] {
			packs, isAssigned[pack] = append(packs, pack), true
		}
		s.disks.assignPack(pack, added)
	}
	for _, added := range s.disks.listAdded() {
		for _, pack := range packsByDisk[added] {
			if !isAssigned[pack] || recorded[pack] == added.id {
				assign(pack, added)
			}
		}
	}
	for _, added := range s.disks.listAdded() {
		for pack, id := range recorded {
			if id == added.id && !isAssigned[pack] && added.current.Load().isOffline() {
				assign(pack, added)
			}
		}
	}
	slices.SortFunc(packs, comparePackNames)
	return packs, err
}

func encodePackDiskKey(pack packName) []byte { return appendPackName([]byte{tablePackDisks}, pack) }

// readPackDisks returns the disks of the indexed packs that are not in the peer directory.
func (t *locationTable) readPackDisks() (map[packName]diskID, error) {
	recorded := map[packName]diskID{}
	if len(t.packs) == 0 {
		return recorded, nil
	}
	return recorded, t.scanRows(context.Background(), tablePackDisks, func(key, value []byte) error {
		keyDecoder, decoder := codec.NewDecoder(key[1:]), codec.NewDecoder(value)
		recorded[readPackName(keyDecoder)] = diskID(decoder.ReadUint64())
		return errors.Join(keyDecoder.Finish(), decoder.Finish())
	})
}

// recordPackDisk keeps tablePackDisks in step with a pack row.
func (u *locationUpdate) recordPackDisk(row packRow) error {
	switch added := u.table.disks.findAdded(row.name); {
	case added != nil && !row.isDeleted:
		return u.batch.Set(encodePackDiskKey(row.name), binary.BigEndian.AppendUint64(nil, uint64(added.id)), nil)
	case row.isDeleted && row.name.packClass == PackClassBulk:
		return u.batch.Delete(encodePackDiskKey(row.name), nil)
	}
	return nil
}

// recordMovedPacks corrects tablePackDisks for the packs that another program has moved between the disks.
func (s *Store) recordMovedPacks() error {
	recorded, err := s.locations.readPackDisks()
	return errors.Join(err, s.locations.commitUpdate(nil, func(update *locationUpdate) (err error) {
		for _, row := range s.locations.listPacks() {
			added := s.disks.findAdded(row.name)
			if added == nil && recorded[row.name] != 0 {
				err = errors.Join(err, update.batch.Delete(encodePackDiskKey(row.name), nil))
			} else if added != nil && row.cursor > 0 && recorded[row.name] != added.id {
				err = errors.Join(err, update.recordPackDisk(row))
			}
		}
		return err
	}))
}

// attachDisk takes an offline disk online if it can be found. If the index does not cover its packs, the store reopens instead.
func (s *Store) attachDisk(added *addedDisk) error {
	added.attachMutex.Lock()
	defer added.attachMutex.Unlock()
	previous := added.current.Load()
	if !previous.isOffline() || added.isUnlisted.Load() || !isReleased(previous.timed) { // An abandoned write can still take effect.
		return previous.timed.Cause()
	}
	found, packs, err := s.findDisk(added)
	if errors.Is(err, errForeignDisk) && !errors.Is(previous.timed.Cause(), errForeignDisk) {
		added.current.Store(s.newOfflineDisk(added, err))
	}
	if err != nil {
		return err
	}
	isCovered, err := s.coversPacks(found, packs)
	if err != nil || !isCovered {
		found.timed.Fail(cmp.Or(err, errors.New("its packs are being indexed")))
		if err == nil {
			s.waitForRelease(found.timed)
			err = s.reopenForPacks(added, packs)
		}
		return err
	}
	// The return hides no change from WatchDisks, and no handle of the earlier period stays cached.
	s.recordDiskStates()
	for _, pack := range packs {
		s.closeHandles(pack)
	}
	added.current.Store(found)
	s.recordDiskStates()
	return nil
}

func (s *Store) waitForRelease(closed *timedfs.FS) {
	if closed.GetStallTime() < s.getDiskTimeout() {
		select {
		case <-closed.Released():
		case <-time.After(s.getDiskTimeout() / attachTimeoutDivisor):
		}
	}
}

// coversPacks reports whether the files on a disk are exactly what the index knows of it. It deletes the packs
// whose creation was interrupted.
func (s *Store) coversPacks(found *packDisk, packs []packName) (bool, error) {
	cursors := map[packName]int64{}
	for _, row := range s.listPacksOn(found.added) {
		cursors[row.name] = max(row.cursor, packHeaderSize)
	}
	for _, pack := range packs {
		size, err := found.directory.getPackSize(pack)
		if err != nil {
			return false, err
		}
		if listed := s.manifest.getEntry(pack); listed.isClosed {
			size = min(size, listed.closedLength)
		}
		cursor, isIndexed := cursors[pack]
		if delete(cursors, pack); !isIndexed && size <= packHeaderSize {
			_ = found.directory.removePack(pack) // It has no record.
		} else if size != cursor {
			return false, nil
		}
	}
	return len(cursors) == 0 && !found.added.needsReplay, nil
}

// reopenForPacks makes the next Open treat packs as returned ones, which may have blobs that were erased meanwhile.
func (s *Store) reopenForPacks(added *addedDisk, packs []packName) (err error) {
	if len(packs) > 0 {
		err = s.locations.raiseKnownSequence(s.index.db, packs[len(packs)-1].id.sequence)
	}
	s.requestReopening(fmt.Errorf("%w: disk %s has packs that the index does not cover", ErrRebuildRequested, *added.path.Load()))
	return err
}

// readOwner returns the owner in the marker of a disk, unless that is unreadable or damaged.
func readOwner(directory *packDirectory, id diskID) (owner []byte, isKnown bool) {
	data, err := directory.readFile(markerFileName)
	if err == nil {
		data, err = decodeEnvelope(markerMagic, data)
	}
	owner, hasID := bytes.CutPrefix(data, binary.BigEndian.AppendUint64(nil, uint64(id)))
	return owner, hasID && err == nil
}

// checkOwner accepts a damaged marker, which must not cost the disk.
func (s *Store) checkOwner(directory *packDirectory, id diskID) error {
	if owner, isKnown := readOwner(directory, id); isKnown && !bytes.Equal(owner, s.disks.options.Owner) {
		return errForeignDisk
	}
	return nil
}

// takeOverDisk makes this store the owner of a listed disk at mountPath, unless its present owner is using it.
func (s *Store) takeOverDisk(added *addedDisk, mountPath string) error {
	added.attachMutex.Lock()
	defer added.attachMutex.Unlock()
	directory, timed := s.newTimedDirectory(added.id, mountPath)
	defer s.waitForRelease(timed)
	defer timed.Fail(ErrClosed)
	if s.checkOwner(directory, added.id) == nil {
		return nil
	}
	if err := lockMarker(directory, timed); err != nil {
		return errcode.Conflict.Errorf("cannot take disk %s over: %w", mountPath, err)
	}
	return replaceFile(timed, directory.joinPath(markerFileName), encodeMarker(s.disks.options.Owner, added.id))
}

// closeDisks ends the use of the added disks, so that they can be unmounted.
func (s *Store) closeDisks() {
	for _, online := range s.disks.listAdded() {
		closed := online.current.Load()
		closed.timed.Fail(ErrClosed)
		s.waitForRelease(closed.timed)
	}
}
