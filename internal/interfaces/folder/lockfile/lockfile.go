// Package lockfile connects the lock files in a synced folder to the locks of its project. A program's lock file takes
// the lock of its project file until it is removed, and another device's lock is shown as a generated lock file.
//
// Lock files are ignored, so the engine only says where it has seen one. Each pass compares those with the locks.
package lockfile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// A pause of minPause, or of pauseFactor times the duration of a pass, lets the claims of a burst share the next one.
	minPause    = 50 * time.Millisecond
	pauseFactor = 10
	// pollInterval applies while there are lock files, because a revocation ends locks without a claim of the project.
	pollInterval = 2 * time.Second
	// handoverTimeout bounds the wait for the last save under a lock, which handoverPollInterval checks for.
	handoverTimeout      = time.Minute
	handoverPollInterval = 200 * time.Millisecond
	// confirmationInterval is the time between two attempts to confirm a lock that was taken offline.
	confirmationInterval = 10 * time.Second
)

// Options holds the dependencies of a Syncer.
type Options struct {
	Peer    *peer.Peer
	Project claim.ProjectID
	// GetRemotePath returns the folder's directory in the project. All other paths are relative to the folder.
	GetRemotePath func() string
	OpenRoot      func() (localfs.Directory, error)
	// IsIgnored is false for a lock file that the rules sync as an ordinary file, and before they are known.
	IsIgnored func(path string) bool
	// StatePath is the file that remembers which locks the lock files have taken.
	StatePath string
}

// Syncer serves one folder. NotePath and ListProblems are safe for concurrent use.
type Syncer struct {
	options Options
	wake    workqueue.Signal
	taken   takenLocks
	// confirmationTimes has the time of this process's last request for each of taken.
	confirmationTimes map[blob.Ref]time.Time
	// handoverTimes has, by the path of a project file, when its lock or lock file began to wait for its last save.
	handoverTimes map[string]time.Time

	mutex sync.Mutex
	// paths has the paths at which there may be a lock file, each with the number of its notes.
	paths    map[string]int
	problems map[string]string
}

// New reads Options.StatePath.
func New(options Options) (*Syncer, error) {
	s := &Syncer{options: options, wake: workqueue.NewSignal(), paths: map[string]int{}, confirmationTimes: map[blob.Ref]time.Time{}}
	var err error
	s.taken, err = readTakenLocks(options.StatePath)
	for _, lock := range s.taken {
		s.paths[lock.LockPath] = 1
	}
	return s, err
}

// NotePath takes the path of an entry that may have been created or removed, as the disk spells it.
func (s *Syncer) NotePath(localPath string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.paths[localPath]++
	s.wake.Notify()
}

// ListProblems maps the path of each lock file that lacks its lock, or cannot be written, to the reason. The result is read-only.
func (s *Syncer) ListProblems() map[string]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.problems
}

// Run returns when ctx ends.
func (s *Syncer) Run(ctx context.Context) {
	claims := s.options.Peer.Bus().Subscribe(event.Filter{Project: s.options.Project, Types: []event.Type{event.Applied}}, 1)
	defer claims.Close()
	for {
		claims.TakeEvents()
		var poll <-chan time.Time
		p, err := s.runPass(ctx, false)
		if len(s.handoverTimes) > 0 {
			poll = time.After(handoverPollInterval)
		} else if err != nil || p.hasLocks {
			poll = time.After(pollInterval)
		}
		if timing.Sleep(ctx, max(minPause, pauseFactor*p.queryDuration)) != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		case <-claims.Ready():
		case <-poll:
		}
	}
}

// ReleaseAll ends the locks that lock files have taken, and removes the generated lock files. Run must have returned.
func (s *Syncer) ReleaseAll(ctx context.Context) error {
	_, err := s.runPass(ctx, true)
	return err
}

// pass is one comparison.
type pass struct {
	*Syncer
	ctx      context.Context
	root     localfs.Directory
	isFinal  bool
	hasLocks bool
	// holderNames has, by the path of its lock file, the name of each other device that holds a lock.
	holderNames   map[string]string
	queryDuration time.Duration
	// isInUse has the project files that have a program's lock file.
	isInUse           map[blob.Ref]bool
	nextProblems      map[string]string
	nextHandoverTimes map[string]time.Time
}

func (s *Syncer) runPass(ctx context.Context, isFinal bool) (p *pass, err error) {
	p = &pass{
		Syncer: s, ctx: ctx, isFinal: isFinal, holderNames: map[string]string{}, isInUse: map[blob.Ref]bool{},
		nextProblems: map[string]string{}, nextHandoverTimes: map[string]time.Time{},
	}
	if err := p.listForeignLocks(); err != nil {
		return p, err
	}
	s.mutex.Lock()
	noteCounts := maps.Clone(s.paths)
	s.mutex.Unlock()
	paths := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(noteCounts)), maps.Keys(p.holderNames)))))
	var absentPaths []string
	if p.hasLocks = len(paths)+len(s.taken) > 0; p.hasLocks {
		if p.root, err = s.options.OpenRoot(); err != nil {
			return p, err
		}
		defer p.root.Close()
		for _, path := range paths {
			if isPresent, err := p.syncLockFile(path); err != nil {
				p.nextProblems[path] = err.Error()
			} else if !isPresent {
				absentPaths = append(absentPaths, path)
			}
		}
		err = p.releaseUnused()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, path := range absentPaths {
		if s.paths[path] == noteCounts[path] {
			delete(s.paths, path)
		}
	}
	s.problems, s.handoverTimes = p.nextProblems, p.nextHandoverTimes
	return p, err
}

func (p *pass) listForeignLocks() error {
	startTime, remotePath := time.Now(), p.options.GetRemotePath()
	entries, err := p.options.Peer.Namespace().ListLocks(p.ctx, p.options.Project, remotePath)
	p.queryDuration = time.Since(startTime)
	for _, entry := range entries {
		lockPath := saverule.GetLockFilePath(strings.TrimPrefix(entry.Path[len(remotePath):], "/"))
		if lockPath != "" && entry.Lock.Holder != p.options.Peer.DeviceID() {
			p.holderNames[lockPath] = p.getDeviceName(entry.Lock.Holder)
		}
	}
	return err
}

func (p *pass) getDeviceName(id claim.DeviceID) string {
	device, _ := p.options.Peer.Catalog().GetDevice(id)
	return device.MemberName + " on " + device.Name
}

// syncLockFile reports whether there is a lock file at path afterwards.
func (p *pass) syncLockFile(path string) (isPresent bool, err error) {
	isReached := false
	err = localfs.UseParent(p.root, path, func(parent localfs.Directory, name string) error {
		isReached = true
		isPresent, err = p.syncInDirectory(parent, name, path)
		return err
	})
	if !isReached && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, localfs.ErrChanged)) {
		return false, nil
	}
	return isPresent, err
}

func (p *pass) syncInDirectory(parent localfs.Directory, name, path string) (isPresent bool, err error) {
	actual, err := readLockFile(parent, name)
	switch isIgnored := p.options.IsIgnored(path); {
	case err != nil:
		return false, err
	case actual.isGenerated():
		return p.updateGenerated(parent, path, actual)
	case actual.isPresent && (p.isFinal || !isIgnored):
		p.keepTakenLock(path)
		return true, nil
	case actual.isPresent:
		return true, p.takeLock(path, actual.signature.ModTime)
	case p.isFinal || !isIgnored || p.holderNames[path] == "":
		return false, nil
	}
	// The engine writes a project file that has yet to arrive, or ignores it.
	if _, err := parent.Stat(saverule.GetLockedPath(name)); err != nil {
		return false, nil //nolint:nilerr // The next pass tries again.
	}
	p.NotePath(path)
	return true, createLockFile(parent, name, saverule.GenerateLockFile(path, p.holderNames[path]))
}

// updateGenerated removes a generated lock file that does not name the present holder. The next pass writes another.
func (p *pass) updateGenerated(parent localfs.Directory, path string, actual lockFile) (isPresent bool, err error) {
	holderName := p.holderNames[norm.NFC.String(path)]
	switch {
	case p.isFinal:
	case holderName != "" && actual.data == saverule.GenerateLockFile(path, holderName):
		return true, nil
	case holderName == "" && p.awaitsLastSave(saverule.GetLockedPath(path), true):
		return true, nil
	}
	_, name := slashpath.Split(path)
	return false, localfs.RemoveUnchanged(parent, name, actual.signature)
}

// awaitsLastSave reports whether the project file at path differs between the disk and the project, for at most
// handoverTimeout. The next editor then opens the last save under the lock. acceptsAbsence is for a file that has left either.
func (p *pass) awaitsLastSave(path string, acceptsAbsence bool) bool {
	entry, entryErr := p.getEntry(path)
	info, err := statPath(p.root, path)
	isEqual := err == nil && entryErr == nil && info.Size == entry.Content.Root.Size && plan.HasModTime(info.StatSignature, entry.Content.ModTime)
	if isEqual || (acceptsAbsence && (err != nil || entryErr != nil)) {
		return false
	}
	startTime, isWaiting := p.handoverTimes[path]
	if !isWaiting {
		startTime = time.Now()
	}
	p.nextHandoverTimes[path] = startTime
	return time.Since(startTime) < handoverTimeout
}

func (p *pass) getRemoteFilePath(path string) string {
	return slashpath.Join(p.options.GetRemotePath(), norm.NFC.String(path))
}

func (p *pass) getEntry(path string) (namespace.Entry, error) {
	return p.options.Peer.Namespace().GetEntry(p.ctx, p.options.Project, p.getRemoteFilePath(path))
}

// keepTakenLock leaves the lock of the lock file at path as it is.
func (p *pass) keepTakenLock(path string) {
	for permanode, lock := range p.taken {
		p.isInUse[permanode] = p.isInUse[permanode] || lock.LockPath == path
	}
}

// takeLock takes a program's lock file. One that has had the lock takes it again only once it is rewritten,
// so that "unlock --force" lasts.
func (p *pass) takeLock(path string, modTime int64) error {
	entry, err := p.getEntry(saverule.GetLockedPath(path))
	if err != nil {
		if p.keepTakenLock(path); errors.Is(err, errcode.NotFound) {
			return nil // The project file is not published yet, or the lock file is another program's.
		}
		return err
	}
	previous, isRecorded := p.taken[entry.Permanode]
	isHeld := entry.Lock != nil && entry.Lock.Holder == p.options.Peer.DeviceID()
	switch p.isInUse[entry.Permanode] = true; {
	case entry.Lock != nil && !isHeld:
		return fmt.Errorf("%s holds the lock, so saves of its project file become conflict copies", p.getDeviceName(entry.Lock.Holder))
	case !isHeld && isRecorded && previous.ModTime == modTime && p.hasClaimedSince(entry.Permanode, previous.RequestTime):
		return errors.New("its lock has ended; close the project file and open it again")
	case isHeld && !isRecorded:
		return nil // The lock command has taken it, and the unlock command ends it.
	case isHeld && (entry.Lock.IsConfirmed || time.Since(p.confirmationTimes[entry.Permanode]) < confirmationInterval):
		return p.recordLock(entry.Permanode, takenLock{LockPath: path, ModTime: modTime, RequestTime: previous.RequestTime})
	case !isHeld:
		if err := p.recordLock(entry.Permanode, takenLock{LockPath: path, ModTime: modTime, RequestTime: time.Now().UnixNano()}); err != nil {
			return err
		}
	}
	p.confirmationTimes[entry.Permanode] = time.Now()
	_, err = p.options.Peer.Locking().Lock(p.ctx, p.options.Project, entry.Path)
	return err
}

func (p *pass) hasClaimedSince(permanode blob.Ref, writeTime int64) (hasClaimed bool) {
	// After an error the lock is requested again.
	_ = p.options.Peer.Fold().Read(p.options.Project, func(view *fold.View) error {
		for head := range view.ScanHistory(permanode, claim.KeyLock) {
			hasClaimed = hasClaimed || (head.Author == p.options.Peer.DeviceID() && head.Value != nil && head.WriteTime >= writeTime)
		}
		return nil
	})
	return hasClaimed
}

func (p *pass) recordLock(permanode blob.Ref, lock takenLock) error {
	if previous, isRecorded := p.taken[permanode]; isRecorded && previous == lock {
		return nil
	}
	taken := maps.Clone(p.taken)
	taken[permanode] = lock
	err := taken.write(p.options.StatePath)
	if err == nil {
		p.taken = taken
	}
	return err
}

// releaseUnused ends the locks whose lock files are gone.
func (p *pass) releaseUnused() error {
	for permanode, lock := range p.taken {
		if !p.isFinal && (p.isInUse[permanode] || p.nextProblems[lock.LockPath] != "") {
			continue
		}
		isReleased, err := p.releaseLock(permanode)
		if err != nil {
			return err
		}
		if !isReleased {
			continue
		}
		delete(p.taken, permanode)
		delete(p.confirmationTimes, permanode)
		if err := p.taken.write(p.options.StatePath); err != nil {
			return err
		}
	}
	return nil
}

// releaseLock also waits while the disk lacks the project file, which may be moving together with its lock file.
func (p *pass) releaseLock(permanode blob.Ref) (isReleased bool, err error) {
	remotePath, isListed, err := p.options.Peer.Fold().GetPath(p.options.Project, permanode)
	if err != nil || !isListed {
		return true, err
	}
	if folderPath := p.options.GetRemotePath(); !p.isFinal && slashpath.Contains(folderPath, remotePath) {
		if path := strings.TrimPrefix(remotePath[len(folderPath):], "/"); p.awaitsLastSave(path, false) {
			return false, nil
		}
	}
	_, err = p.options.Peer.Locking().Unlock(p.ctx, p.options.Project, remotePath, false)
	if errors.Is(err, errcode.Locked) {
		return true, nil
	}
	return err == nil, err
}
