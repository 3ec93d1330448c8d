// Package watch collects the file system events of a tree of directories.
package watch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/fsnotify/fsnotify"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
)

const (
	defaultMaxEvents = 1 << 16
	// maxKqueueWatches leaves file descriptors for the store and the links.
	maxKqueueWatches = 4096
)

// Limits bounds the resources of a Watcher. Zero selects a default.
type Limits struct {
	// MaxWatches defaults to what the operating system allows.
	MaxWatches int
	// MaxEvents is the number of distinct events that are buffered.
	MaxEvents int
	// countsEntries is set for kqueue, where fsnotify opens each entry of a watched directory.
	countsEntries bool
}

// Event reports that an entry may have changed.
type Event struct {
	// Directory is the label that was passed to Add.
	Directory string
	// Name is the entry's name on the disk. If it is empty, the directory has lost its watch.
	Name string
	// IsWrite reports that bytes were written. A rename or a change of attributes does not set it.
	IsWrite bool
}

type identity struct{ device, inode uint64 }

type watchedDirectory struct {
	label      string
	identity   identity
	watchCount int
}

// Watcher watches directories. Err is safe for concurrent use; the other methods are for one goroutine.
type Watcher struct {
	limits Limits
	notify func()
	// source is nil if the operating system refused to create it.
	source *source
	reader sync.WaitGroup
	// sourceClosed ends the reading goroutine, also if that of fsnotify is blocked and never closes its channels.
	sourceClosed chan struct{}
	mounts       *mountTable
	// paths finds the previous path of a renamed directory, under which fsnotify would report its events.
	paths      map[identity]string
	watchCount int

	mutex         sync.Mutex
	directories   map[string]watchedDirectory
	events        map[Event]struct{}
	hasOverflowed bool
	err           error
	// uncountedWatches bounds the descriptors that fsnotify holds beyond watchCount if limits.countsEntries
	// is set. It opens each new entry, and never closes the entries of a renamed directory.
	uncountedWatches int
}

// New returns a watcher that calls notify, which must not block, when TakeEvents has a result.
func New(limits Limits, notify func()) *Watcher {
	if limits.MaxEvents == 0 {
		limits.MaxEvents = defaultMaxEvents
	}
	limits.countsEntries = limits.countsEntries || runtime.GOOS == "darwin"
	if limits.MaxWatches == 0 && limits.countsEntries {
		limits.MaxWatches = maxKqueueWatches
	}
	w := &Watcher{limits: limits, notify: notify, mounts: openMountTable(), events: map[Event]struct{}{}}
	w.openSource()
	return w
}

// openSource starts without watches. No reading goroutine is running.
func (w *Watcher) openSource() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.paths, w.directories, w.watchCount, w.uncountedWatches = map[identity]string{}, map[string]watchedDirectory{}, 0, 0
	w.hasOverflowed = false // The previous source can report errors while it closes.
	if w.source, w.err = newSource(); w.err == nil {
		w.sourceClosed = make(chan struct{})
		w.reader.Go(w.readEvents)
	}
}

// Close releases all watches.
func (w *Watcher) Close() {
	w.closeSource()
	w.mounts.close()
}

func (w *Watcher) closeSource() {
	if w.source != nil {
		_ = w.source.Close() // Nothing was written.
		close(w.sourceClosed)
	}
	w.reader.Wait()
	w.source = nil
}

// Err returns the reason why some directory is not watched, or nil.
func (w *Watcher) Err() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.err
}

// IsWatched reports whether path still has its watch. An unmount removes watches without an event.
func (w *Watcher) IsWatched(path string) bool {
	return w.source != nil && slices.Contains(w.source.WatchList(), path)
}

// Add watches the directory at path, which info describes. Err reports a failure.
func (w *Watcher) Add(path, label string, info localfs.Info) {
	if w.source == nil {
		return
	}
	added := watchedDirectory{label: label, identity: identity{info.Device, info.FileID}, watchCount: 1}
	if previousPath := w.paths[added.identity]; previousPath != path {
		w.removeWatch(previousPath)
		w.removeWatch(path)
	}
	if err := w.addWatch(path, added); err != nil {
		w.removeWatch(path)
		// The caller retries a directory that is absent or unreadable.
		if !errors.Is(err, os.ErrNotExist) && !errors.Is(err, os.ErrPermission) && !errors.Is(err, syscall.ENOTDIR) {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.err = err
		}
	}
}

func (w *Watcher) addWatch(path string, added watchedDirectory) error {
	if w.limits.countsEntries {
		entryCount, err := checkEntries(path)
		if added.watchCount += entryCount; err != nil {
			return err
		}
	}
	w.mutex.Lock()
	w.watchCount += added.watchCount - w.directories[path].watchCount
	w.directories[path], w.paths[added.identity] = added, path
	w.mutex.Unlock()
	if w.limits.MaxWatches > 0 && w.watchCount > w.limits.MaxWatches {
		return fmt.Errorf("the limit of %d watches is reached", w.limits.MaxWatches)
	}
	err := w.source.Add(path)
	// With kqueue, the removal of an entry during the call fails it as if the directory were absent.
	if w.limits.countsEntries && errors.Is(err, os.ErrNotExist) {
		w.mutex.Lock()
		w.hasOverflowed = true
		w.mutex.Unlock()
		w.notify()
	}
	if errors.Is(err, syscall.ENOSPC) {
		return errors.New("the limit fs.inotify.max_user_watches is reached")
	}
	return err
}

// RemoveStale releases the watches of the directories whose labels isStale selects.
func (w *Watcher) RemoveStale(isStale func(label string) bool) {
	for path, directory := range w.directories { // Only this goroutine writes the map.
		if isStale(directory.label) {
			w.removeWatch(path)
		}
	}
}

func (w *Watcher) removeWatch(path string) {
	w.mutex.Lock()
	removed, isWatched := w.directories[path]
	delete(w.directories, path)
	w.mutex.Unlock()
	if isWatched {
		w.watchCount -= removed.watchCount
		delete(w.paths, removed.identity)
		_ = w.source.Remove(path) // A deleted or renamed directory has already lost its watch.
	}
}

// TakeEvents empties the buffer. hasOverflowed reports that events were lost since the last call,
// or watches, so the caller scans and adds all directories again.
func (w *Watcher) TakeEvents() (events map[Event]struct{}, hasOverflowed bool) {
	w.bufferMountEvents()
	w.mutex.Lock()
	events, hasOverflowed = w.events, w.hasOverflowed
	w.events, w.hasOverflowed = map[Event]struct{}{}, false
	needsRestart := w.limits.countsEntries && w.uncountedWatches > w.limits.MaxWatches/4
	w.mutex.Unlock()
	if needsRestart {
		w.closeSource()
		w.openSource()
	}
	return events, hasOverflowed || needsRestart
}

// bufferMountEvents reports each watched directory that a mount has covered, or an unmount has taken away, as a new one.
func (w *Watcher) bufferMountEvents() {
	names := w.mounts.takeChangedNames()
	if len(names) == 0 {
		return
	}
	slices.Sort(names)
	for path, directory := range w.directories { // Only this goroutine writes the map.
		if _, isMountName := slices.BinarySearch(names, filepath.Base(path)); isMountName && (getIdentity(path) != directory.identity || !w.IsWatched(path)) {
			w.bufferEvent(fsnotify.Event{Name: path, Op: fsnotify.Create})
		}
	}
}

func (w *Watcher) readEvents() {
	for {
		select {
		case <-w.sourceClosed:
			return
		case event, isOpen := <-w.source.Events:
			if !isOpen {
				return
			}
			if w.limits.countsEntries && event.Has(fsnotify.Create) && checkNewEntry(event.Name) != nil {
				w.requestRestart()
			} else if strings.HasPrefix(filepath.Base(event.Name), localfs.ReservedPrefix) {
				continue
			}
			w.bufferEvent(event)
		case err := <-w.source.Errors:
			w.mutex.Lock()
			w.hasOverflowed = w.hasOverflowed || err != nil
			w.mutex.Unlock()
		}
		w.notify()
	}
}

// AddEvent buffers a change that the caller has found. It is safe for concurrent use.
func (w *Watcher) AddEvent(event Event) {
	w.mutex.Lock()
	w.events[event] = struct{}{}
	w.mutex.Unlock()
	w.notify()
}

// requestRestart makes TakeEvents replace the source, whose goroutine may be blocked.
func (w *Watcher) requestRestart() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.uncountedWatches += w.limits.MaxWatches
}

func (w *Watcher) bufferEvent(event fsnotify.Event) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, isWatched := w.directories[event.Name]; isWatched && event.Has(fsnotify.Rename) {
		w.uncountedWatches += w.limits.MaxWatches // Their stale paths would also hide new entries at those paths.
	} else if event.Has(fsnotify.Create) {
		w.uncountedWatches++
	}
	if len(w.events) >= w.limits.MaxEvents {
		w.hasOverflowed = true
		return
	}
	if parent, isWatched := w.directories[filepath.Dir(event.Name)]; isWatched {
		w.events[Event{Directory: parent.label, Name: filepath.Base(event.Name), IsWrite: event.Has(fsnotify.Write)}] = struct{}{}
	}
	if directory, isWatched := w.directories[event.Name]; isWatched && event.Has(fsnotify.Create|fsnotify.Rename|fsnotify.Remove) {
		w.events[Event{Directory: directory.label}] = struct{}{}
	}
}
