package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/disk"
	"github.com/permanode-mesh/pmesh/internal/storage/store/timedfs"
)

const maxDiskCount = 64

// DiskStatus describes an added disk.
type DiskStatus struct {
	ID string
	// Path is where the disk is now, or, while it is offline, where it was added.
	Path string
	// Directory is below Path, and has the packs.
	Directory                          string
	IsOnline, IsRemoving, IsRotational bool
	// Problem is why the disk is offline, takes no packs or cannot be emptied, or else nil.
	Problem error
	// OfflineTime is zero while the disk is online. RepairTime is when its content is fetched again.
	OfflineTime, RepairTime time.Time
	PackCount, StoredBytes  int64
	// FreeBytes includes the reserve. It and TotalBytes are 0 while the disk is offline.
	FreeBytes, TotalBytes int64
}

// ListDisks describes the added disks, in the order of their addition. It waits for none.
func (s *Store) ListDisks() (statuses []DiskStatus) {
	for _, added := range s.disks.listAdded() {
		if !added.isUnlisted.Load() {
			statuses = append(statuses, s.describeDisk(added))
		}
	}
	return statuses
}

// ProbeDisks reads from each added disk, so that ListDisks shows those that have failed while they were idle. It waits
// only briefly for a slow one.
func (s *Store) ProbeDisks(ctx context.Context) {
	if len(s.disks.listAdded()) == 0 {
		return
	}
	probeCtx, finish := context.WithTimeout(ctx, s.getProbeInterval()/2)
	defer finish()
	s.startDiskTask(func(context.Context) {
		defer finish()
		s.probeMedia()
	})
	<-probeCtx.Done()
}

func (s *Store) describeDisk(added *addedDisk) DiskStatus {
	current := added.current.Load()
	status := DiskStatus{ID: added.id.String(), Path: *added.path.Load(), IsRemoving: added.isRemoving.Load(), Problem: current.timed.Cause()}
	status.Directory = s.directory.fs.PathJoin(status.Path, added.id.getDirectoryName())
	status.PackCount, status.StoredBytes = s.sumPacksOn(added)
	if status.Problem != nil {
		if status.OfflineTime = time.Now(); added.offlineTime.Load() != 0 {
			status.OfflineTime = time.Unix(0, added.offlineTime.Load())
		}
		status.RepairTime = status.OfflineTime.Add(s.disks.options.RepairDelay)
		return status
	}
	status.Path, status.Directory, status.IsOnline, status.IsRotational = current.mountPath, current.directory.path, true, current.medium.IsRotational
	status.FreeBytes, status.TotalBytes = current.directory.lastFreeBytes.Load(), current.space.totalBytes
	switch writeErr, drainErr := current.writeErr.Load(), added.drainErr.Load(); {
	case s.isStalled(current) && !status.IsRemoving:
		status.Problem = fmt.Errorf("it has not responded for %s", current.timed.GetStallTime().Round(time.Second))
	case drainErr != nil && status.IsRemoving:
		status.Problem = *drainErr
	case writeErr != nil && !status.IsRemoving:
		status.Problem = fmt.Errorf("it refuses writes: %w", *writeErr)
	}
	return status
}

func (s *Store) beginDiskCommand() (end func(), err error) {
	if err := s.CheckWritable(); err != nil {
		return nil, err
	}
	if err := s.writes.begin(); err != nil {
		return nil, err
	}
	s.disks.commandMutex.Lock()
	return func() {
		s.disks.commandMutex.Unlock()
		s.writes.end()
	}, nil
}

// AddDisk makes bulk packs go to a new directory below the absolute path. If path already has a directory of this store,
// it uses that: a listed disk gets the new path and this owner, and stops being removed, and any other is indexed, for which the store reopens.
func (s *Store) AddDisk(path string) (DiskStatus, error) {
	end, err := s.beginDiskCommand()
	if err != nil {
		return DiskStatus{}, err
	}
	defer end()
	if len(path) > maxDiskPathSize {
		return DiskStatus{}, errcode.Invalid.Errorf("the path has %d bytes, and the maximum is %d", len(path), maxDiskPathSize)
	}
	timed := timedfs.New(s.directory.fs, s.getDiskTimeout(), func() error { return nil })
	defer timed.Fail(ErrClosed)
	id, err := s.findOwnDirectory(timed, path)
	if err != nil {
		return DiskStatus{}, err
	}
	listed := s.disks.listAdded()
	if index := slices.IndexFunc(listed, func(added *addedDisk) bool { return added.id == id }); index >= 0 {
		return s.relistDisk(listed[index], path)
	}
	if len(listed) == maxDiskCount {
		return DiskStatus{}, errcode.Invalid.Errorf("a peer can have at most %d disks", maxDiskCount)
	}
	if err := s.checkFileSystemUnused(&packDirectory{fs: timed, path: path}); err != nil {
		return DiskStatus{}, err
	}
	if id == 0 {
		if id, err = s.createDiskDirectory(timed, path); err != nil {
			return DiskStatus{}, classifyError(fmt.Errorf("prepare %s: %w", path, err))
		}
	}
	return s.listNewDisk(s.newAddedDisk(diskEntry{id: id, path: path}))
}

// findOwnDirectory returns the id of a directory of this store in path, preferably a listed one, or 0.
func (s *Store) findOwnDirectory(timed *timedfs.FS, path string) (found diskID, err error) {
	if info, err := timed.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return 0, errcode.NotFound.Errorf("directory %s does not exist; mount the disk first", path)
	} else if err == nil && !info.IsDir() {
		return 0, errcode.Invalid.Errorf("%s is not a directory", path)
	}
	names, err := timed.List(path)
	slices.Sort(names)
	for _, name := range names {
		id, isValid := parseDiskDirectoryName(name)
		if isValid && slices.ContainsFunc(s.disks.listAdded(), func(added *addedDisk) bool { return added.id == id }) {
			return id, nil
		}
		if !isValid {
			continue
		}
		if owner, isKnown := readOwner(&packDirectory{fs: timed, path: timed.PathJoin(path, name)}, id); isKnown && bytes.Equal(owner, s.disks.options.Owner) {
			found = id
		}
	}
	return found, err
}

// checkFileSystemUnused also refuses a mount point on which nothing is mounted, if the peer directory is on the root file system.
func (s *Store) checkFileSystemUnused(candidate *packDirectory) error {
	medium, err := candidate.describeMedium()
	if err != nil || medium.FileSystem == "" || s.disks.options.SharesFileSystems {
		return err
	}
	for _, online := range s.listOnlineDisks()[1:] {
		if online.medium.FileSystem == medium.FileSystem {
			return errcode.Conflict.Errorf("%s is on the same file system as the disk %s", candidate.path, online.mountPath)
		}
	}
	peerDirectory := s.disks.options.Directory
	home, err := disk.Describe(s.directory.path)
	if err == nil && home.FileSystem == medium.FileSystem && candidate.path != peerDirectory {
		const format = "%s is on the file system of the peer directory; mount the disk first, or add %s itself to use that file system too"
		return errcode.Conflict.Errorf(format, candidate.path, peerDirectory)
	}
	return err
}

func (s *Store) createDiskDirectory(timed *timedfs.FS, path string) (diskID, error) {
	id := diskID(generateSalt() | 1)
	directory := timed.PathJoin(path, id.getDirectoryName())
	err := createDirectory(timed, directory)
	if err == nil {
		err = replaceFile(timed, timed.PathJoin(directory, markerFileName), encodeMarker(s.disks.options.Owner, id))
	}
	if err != nil {
		_ = timed.RemoveAll(directory) // It has no pack.
	}
	return id, err
}

func (s *Store) relistDisk(added *addedDisk, path string) (DiskStatus, error) {
	if current := added.current.Load(); !current.isOffline() {
		path = current.mountPath
	} else if err := s.takeOverDisk(added, path); err != nil {
		return DiskStatus{}, err
	}
	if err := s.updateDiskEntry(added, path, false); err != nil {
		return DiskStatus{}, err
	}
	_ = s.attachDisk(added) // The status has the outcome.
	return s.describeDisk(added), nil
}

// listNewDisk finds the disk before it saves the entry, so that a disk without packs never counts as offline.
func (s *Store) listNewDisk(added *addedDisk) (DiskStatus, error) {
	found, packs, err := s.openDisk(added, *added.path.Load())
	if err != nil {
		return DiskStatus{}, fmt.Errorf("open disk %s: %w", *added.path.Load(), err)
	}
	if len(packs) > 0 {
		found.timed.Fail(errors.New("its packs are being indexed"))
		s.waitForRelease(found.timed)
	}
	added.current.Store(found)
	s.disks.mutex.Lock()
	if err = s.saveDiskListLocked(added.getEntry()); err == nil {
		s.disks.added.Store(new(append(slices.Clone(s.disks.listAdded()), added)))
	}
	s.disks.mutex.Unlock()
	switch {
	case err != nil:
		found.timed.Fail(err)
	case len(packs) > 0:
		s.recordDiskStates()
		err = s.reopenForPacks(added, packs)
	default:
		s.startDiskTask(func(ctx context.Context) { s.monitorDisk(ctx, added) })
	}
	return s.describeDisk(added), err
}

// selectDisk returns the disk with the given id or path. Of an online and an offline one at that path, isLost selects the second.
func (s *Store) selectDisk(name string, isLost bool) (*addedDisk, error) {
	var matches, preferred []*addedDisk
	for _, added := range s.disks.listAdded() {
		if status := s.describeDisk(added); !added.isUnlisted.Load() && (status.ID == name || status.Path == name) {
			if matches = append(matches, added); status.IsOnline != isLost {
				preferred = append(preferred, added)
			}
		}
	}
	switch {
	case len(matches) == 0:
		return nil, errcode.NotFound.Errorf("%s is not a disk of this peer; `pmesh disk list` shows them", name)
	case len(matches) == 1:
		return matches[0], nil
	case len(preferred) == 1:
		return preferred[0], nil
	}
	return nil, errcode.Invalid.Errorf("%d disks have the path %s; name one by its id", len(matches), name)
}

// RemoveDisk starts to move the packs of the disk with the given id or path to the others. That continues after a
// restart, and ListDisks omits the disk once it is empty. With isLost, it gives the packs up at once and leaves their files.
func (s *Store) RemoveDisk(name string, isLost bool) (DiskStatus, error) {
	end, err := s.beginDiskCommand()
	if err != nil {
		return DiskStatus{}, err
	}
	defer end()
	added, err := s.selectDisk(name, isLost)
	if err != nil {
		return DiskStatus{}, err
	}
	status := s.describeDisk(added)
	if isLost {
		return status, s.giveUpDisk(added)
	}
	if !status.IsOnline {
		return status, errcode.Conflict.Errorf("disk %s is offline, because %s; reconnect it, or give its content up with --lost", status.Path, status.Problem)
	}
	if roomBytes := s.measureRoomWithout(added); status.StoredBytes > roomBytes {
		return status, errcode.DiskFull.Errorf("disk %s holds %d bytes, and the others have room for %d", status.Path, status.StoredBytes, roomBytes)
	}
	added.drainErr.Store(nil)
	if err := s.updateDiskEntry(added, *added.path.Load(), true); err != nil {
		return status, err
	}
	s.startDiskTask(func(ctx context.Context) { s.drainDisk(ctx, added) })
	return s.describeDisk(added), nil
}
