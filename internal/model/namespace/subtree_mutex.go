package namespace

import (
	"context"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// maxLockedPaths bounds the cost of comparing two locks. A larger set locks its common ancestor.
const maxLockedPaths = 16

// lockTable orders the local commands whose subtrees overlap, first come, first served. A lock lasts
// until the command's claim is visible, so the next command plans on top of it. Commands on disjoint
// subtrees commit concurrently and share fsyncs. The zero value is ready to use.
type lockTable struct {
	mutex sync.Mutex
	// locks has the held and the waiting locks of each project.
	locks map[claim.ProjectID][]*subtreeLock
}

type subtreeLock struct {
	paths    []string
	released chan struct{}
}

func (l *subtreeLock) coversPaths(paths []string) bool {
	return !slices.ContainsFunc(paths, func(path string) bool { return !l.coversPath(getDependencyKey(path)) })
}

func (l *subtreeLock) coversPath(path string) bool {
	return slices.ContainsFunc(l.paths, func(locked string) bool { return slashpath.Contains(locked, path) })
}

func (l *subtreeLock) overlapsLock(other *subtreeLock) bool {
	return slices.ContainsFunc(other.paths, l.coversPath) || slices.ContainsFunc(l.paths, other.coversPath)
}

// newSubtreeLock locks a conflict copy under its real name, because a change to either can write the registers of both.
func newSubtreeLock(paths []string) *subtreeLock {
	paths = slices.Clone(paths)
	for index, path := range paths {
		paths[index] = getDependencyKey(path)
	}
	if len(paths) > maxLockedPaths {
		ancestor := paths[0]
		for _, path := range paths {
			for !slashpath.Contains(ancestor, path) {
				ancestor = slashpath.GetParent(ancestor)
			}
		}
		paths = []string{ancestor}
	}
	return &subtreeLock{paths: paths, released: make(chan struct{})}
}

// enqueueLock adds a waiting lock on paths. If fallbackPaths is not nil and an earlier lock covers
// paths, the new lock is on fallbackPaths instead.
func (t *lockTable) enqueueLock(project claim.ProjectID, paths, fallbackPaths []string) *subtreeLock {
	lock := newSubtreeLock(paths)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if fallbackPaths != nil && slices.ContainsFunc(t.locks[project], func(earlier *subtreeLock) bool { return earlier.coversPaths(lock.paths) }) {
		lock = newSubtreeLock(fallbackPaths)
	}
	if t.locks == nil {
		t.locks = map[claim.ProjectID][]*subtreeLock{}
	}
	t.locks[project] = append(t.locks[project], lock)
	return lock
}

// waitForLock returns nil once lock is held. It releases lock if ctx ends first.
func (t *lockTable) waitForLock(ctx context.Context, project claim.ProjectID, lock *subtreeLock) error {
	for blocker := t.findBlocker(project, lock); blocker != nil; blocker = t.findBlocker(project, lock) {
		select {
		case <-blocker.released:
		case <-ctx.Done():
			t.releaseLock(project, lock)
			return ctx.Err()
		}
	}
	return nil
}

// findBlocker returns the nearest earlier lock that overlaps, so a release wakes one waiter of a queue.
func (t *lockTable) findBlocker(project claim.ProjectID, lock *subtreeLock) *subtreeLock {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	locks := t.locks[project]
	for _, earlier := range slices.Backward(locks[:slices.Index(locks, lock)]) {
		if earlier.overlapsLock(lock) {
			return earlier
		}
	}
	return nil
}

// narrowLock replaces a held lock by one on paths, which it covers.
func (t *lockTable) narrowLock(project claim.ProjectID, lock *subtreeLock, paths []string) *subtreeLock {
	narrowed := newSubtreeLock(paths)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.locks[project][slices.Index(t.locks[project], lock)] = narrowed
	close(lock.released)
	return narrowed
}

func (t *lockTable) releaseLock(project claim.ProjectID, lock *subtreeLock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.Index(t.locks[project], lock)
	if t.locks[project] = slices.Delete(t.locks[project], index, index+1); len(t.locks[project]) == 0 {
		delete(t.locks, project)
	}
	close(lock.released)
}
