package drive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

// A lock file that a program creates takes the lock of its project file, until it is removed and the last save is
// published. Another device's lock is shown as a generated lock file.

const (
	lockPollInterval = 200 * time.Millisecond
	// handoverTimeout bounds the wait for the last save under a lock.
	handoverTimeout = time.Minute
)

// fillGeneratedLockLocked gives the absent name n a generated lock file if another device holds the lock of locked.
func (d *Drive) fillGeneratedLockLocked(n *node, locked namespace.Entry) {
	if n.lockErr = d.peer.Namespace().CheckUnlocked(locked); n.lockErr == nil {
		return
	}
	holder, _ := d.peer.Catalog().GetDevice(locked.Lock.Holder)
	text := saverule.GenerateLockFile(n.name, holder.MemberName+" on "+holder.Name)
	id := xxhash.Sum64String(n.remotePath+text) | 1
	if n.file = d.files[id]; n.file == nil {
		state := fileState{identity: identity{ID: id, InodeNumber: toInodeNumber(id)}, Project: n.project, Size: int64(len(text)), ModTime: locked.Lock.WriteTime}
		n.file = &file{fileState: state, generated: text}
	}
}

// findGeneratedLockLocked is fillGeneratedLockLocked for any absent name n outside bundles.
func (d *Drive) findGeneratedLockLocked(ctx context.Context, n *node) error {
	lockedPath := saverule.GetLockedPath(n.path)
	if lockedPath == "" {
		return nil
	}
	locked, err := d.getEntryLocked(ctx, n.project, lockedPath, saverule.GetLockedPath(n.remotePath))
	d.fillGeneratedLockLocked(n, locked)
	return err
}

// takeLock takes the lock for the lock file at remotePath, which exists or is about to be created. isPending is set if
// the project file has yet to be published.
func (d *Drive) takeLock(ctx context.Context, remotePath string) (isPending bool, err error) {
	var locked namespace.Entry
	var key loadedKey
	err = d.runLocked(ctx, func() error {
		n, err := d.resolvePathLocked(ctx, saverule.GetLockedPath(remotePath))
		if n == nil || n.parent == nil || n.bundle != nil || err != nil {
			return err
		}
		locked, err = d.getEntryLocked(ctx, n.project, n.path, n.remotePath)
		isPending, key = locked.Claim.IsZero(), loadedKey{n.project, locked.Permanode}
		// A lock that the lock command has taken is ended by the unlock command. The record precedes the lock, which a
		// crash would otherwise leave for good.
		if !isPending && locked.Lock == nil {
			d.setTakenLocked(key, true)
		}
		return err
	})
	if locked.Claim.IsZero() || err != nil {
		return isPending, err
	}
	_, err = d.peer.Locking().Lock(ctx, key.Project, locked.Path)
	return false, err
}

func (d *Drive) setTakenLocked(key loadedKey, isTaken bool) {
	if delete(d.takenLocks, key); isTaken {
		d.takenLocks[key] = time.Time{}
	}
	d.changes.locks = append(d.changes.locks, lockState{key, isTaken})
}

// createLockFile calls create, which creates the lock file at remotePath, once this device has the lock.
func (d *Drive) createLockFile(ctx context.Context, remotePath string, create func() error) error {
	d.lockFileMutex.Lock()
	defer d.lockFileMutex.Unlock()
	defer d.lockFileChanged.Notify()
	isPending, err := d.takeLock(ctx, remotePath)
	if err == nil {
		err = create()
	}
	if isPending && err == nil {
		d.pendingLockFiles[remotePath] = struct{}{}
	}
	return err
}

// syncLockFiles takes the locks of project files that are published after their lock files, and ends the unused ones.
func (d *Drive) syncLockFiles(ctx context.Context) {
	for {
		var poll <-chan time.Time
		if d.runLockFilePass(ctx) {
			poll = time.After(lockPollInterval)
		}
		select {
		case <-d.lockFileChanged:
		case <-poll:
		case <-ctx.Done():
			return
		}
	}
}

func (d *Drive) runLockFilePass(ctx context.Context) (hasLockFiles bool) {
	d.lockFileMutex.Lock()
	defer d.lockFileMutex.Unlock()
	for remotePath := range d.pendingLockFiles {
		err := d.runLocked(ctx, func() (err error) {
			_, err = d.requireEntryLocked(ctx, remotePath)
			return err
		})
		isPending := false
		if err == nil {
			isPending, err = d.takeLock(ctx, remotePath)
		}
		if errors.Is(err, errcode.Locked) {
			d.options.Logger.Warn("a lock file on the drive cannot take its lock", "path", remotePath, "error", err)
		}
		if !isPending {
			delete(d.pendingLockFiles, remotePath)
		}
	}
	d.mutex.Lock()
	keys := slices.Collect(maps.Keys(d.takenLocks))
	d.mutex.Unlock()
	for _, key := range keys {
		if err := d.releaseLockIfUnused(ctx, key); err != nil && ctx.Err() == nil {
			d.options.Logger.Debug("cannot end the lock of a removed lock file yet", "error", err)
		}
	}
	return len(keys)+len(d.pendingLockFiles) > 0
}

func (d *Drive) releaseLockIfUnused(ctx context.Context, key loadedKey) error {
	path, isListed, err := d.peer.Fold().GetPath(key.Project, key.Permanode)
	isUnused := !isListed
	if isListed && err == nil {
		d.mutex.Lock()
		removalTime := cmp.Or(d.takenLocks[key], time.Now())
		d.mutex.Unlock()
		isSaved := d.DescribeAwaited(key.Project, path, removalTime) == ""
		err = d.runLocked(ctx, func() error {
			parentPath, name := slashpath.Split(path)
			parent, err := d.requireEntryLocked(ctx, d.getRemotePath(key.Project, parentPath))
			if err != nil {
				return err
			}
			if slots := d.findSlotsLocked(parent); slots != nil && slots.slots[saverule.GetLockFilePath(name)] != nil {
				d.takenLocks[key] = time.Time{}
				return nil
			}
			d.takenLocks[key] = removalTime
			isUnused = isSaved || time.Since(d.takenLocks[key]) > handoverTimeout
			return nil
		})
	}
	if !isUnused || err != nil {
		return err
	}
	if isListed {
		if _, err := d.peer.Locking().Unlock(ctx, key.Project, path, false); err != nil && !errors.Is(err, errcode.Locked) {
			return err
		}
	}
	return d.runLocked(ctx, func() error {
		d.setTakenLocked(key, false)
		return nil
	})
}
