package localfs

import (
	"container/list"
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

const (
	readEventMask = unix.IN_OPEN | unix.IN_ACCESS | unix.IN_MODIFY | unix.IN_CLOSE | unix.IN_DONT_FOLLOW
	// The read watches take at most maxReadWatchCount, and one in readWatchShare, of the user's inotify watches.
	maxReadWatchCount = 1 << 16
	readWatchShare    = 4
	// minUserWatchCount is the least default of fs.inotify.max_user_watches.
	minUserWatchCount = 8192
)

// readLog has the inotify watches of single files. An event does not name its process, so the log doubts those
// that a file raises while this process has it open. That makes it one for the process.
type readLog struct {
	// events is the inotify instance, and descriptor its number.
	events        *os.File
	descriptor    int
	maxWatchCount int

	mutex        sync.Mutex
	buffer       [16 << 10]byte
	byDescriptor map[int]*inotifyReadWatch
	byFile       map[fileKey]*inotifyReadWatch
	// watches has the oldest first.
	watches list.List
}

// readWatchCount saves the process's own opens a lookup while it is zero.
var readWatchCount atomic.Int64

// getReadLog returns nil if the system refuses another inotify instance.
var getReadLog = sync.OnceValue(func() *readLog {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil
	}
	text, _ := os.ReadFile("/proc/sys/fs/inotify/max_user_watches") // minUserWatchCount stands in.
	userWatchCount, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	log := &readLog{
		events: os.NewFile(uintptr(descriptor), "inotify"), descriptor: descriptor,
		maxWatchCount: min(max(userWatchCount, minUserWatchCount)/readWatchShare, maxReadWatchCount),
		byDescriptor:  map[int]*inotifyReadWatch{}, byFile: map[fileKey]*inotifyReadWatch{},
	}
	go log.drainContinuously()
	return log
})

type inotifyReadWatch struct {
	log        *readLog
	descriptor int
	key        fileKey
	// markedPath is empty unless a read of the file would remove its unread mark.
	markedPath string

	// The log's mutex guards the rest. element is nil once the watch has ended.
	element *list.Element
	usage   saverule.Usage
	// isWritten holds from the first write on, and isReadAfterWrite reports a read since.
	isWritten, isReadAfterWrite bool
	// openCount is the number of other processes' open descriptors and mappings, and ownOpenCount that of this one's.
	openCount, ownOpenCount int
	// ownFiles are this process's descriptors, which show the access time also after the file has lost its name.
	ownFiles []*os.File
}

func (d *osDirectory) recordsAccessTimes() bool {
	var volume unix.Statfs_t
	return !d.isOnNetworkDrive && unix.Fstatfs(d.getDescriptor(), &volume) == nil && volume.Flags&unix.ST_NOATIME == 0
}

// WatchReads polls on a network drive, whose other clients raise no events.
func (d *osDirectory) WatchReads(name, finalName string) ReadWatch {
	info, err := d.Stat(name)
	if err != nil || d.isOnNetworkDrive || getReadLog() == nil {
		return d.pollAccessTime(name, finalName)
	}
	w := &inotifyReadWatch{log: getReadLog(), key: fileKey{device: info.Device, inode: info.FileID}}
	if !IsTemporaryName(name) && d.GetUsage(name) == saverule.UsageLoaded {
		w.usage = saverule.UsageLoaded // No event can change that.
		return w
	}
	w.log.mutex.Lock()
	defer w.log.mutex.Unlock()
	if w.log.byFile[w.key] != nil {
		return d.pollAccessTime(name, finalName)
	}
	if w.descriptor, err = unix.InotifyAddWatch(w.log.descriptor, fmt.Sprintf("/proc/self/fd/%d/%s", d.getDescriptor(), name), readEventMask); err != nil {
		return d.pollAccessTime(name, finalName)
	}
	if w.usage = d.GetUsage(name); w.usage == saverule.UsageNone {
		w.markedPath = filepath.Join(d.root.Name(), finalName)
	} else if IsTemporaryName(name) {
		w.usage = saverule.UsageNone
	}
	w.log.addWatchLocked(w)
	return w
}

func (l *readLog) addWatchLocked(w *inotifyReadWatch) {
	if l.watches.Len() >= l.maxWatchCount {
		oldest := l.watches.Front().Value.(*inotifyReadWatch)
		oldest.doubtLocked()
		oldest.endLocked()
	}
	l.byDescriptor[w.descriptor], l.byFile[w.key], w.element = w, w, l.watches.PushBack(w)
	readWatchCount.Add(1)
}

// drainContinuously keeps the queue short, and looks at each access time while the file still has its name.
func (l *readLog) drainContinuously() {
	connection, _ := l.events.SyscallConn() // It fails only for a nil file.
	_ = connection.Read(func(uintptr) (isDone bool) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.drainLocked()
		return false
	})
}

// drainLocked applies the events of all system calls that have returned.
func (l *readLog) drainLocked() {
	for {
		size, err := unix.Read(l.descriptor, l.buffer[:])
		if err != nil || size == 0 {
			return
		}
		// The event of a file has no name, only four 32-bit fields, of which the first are the watch descriptor and the mask.
		for events := l.buffer[:size]; len(events) > 0; events = events[unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:]):] {
			mask := binary.NativeEndian.Uint32(events[4:])
			if w := l.byDescriptor[int(int32(binary.NativeEndian.Uint32(events)))]; w != nil {
				w.applyEventLocked(mask)
			} else if mask&unix.IN_Q_OVERFLOW != 0 {
				for _, w := range l.byDescriptor {
					w.doubtLocked()
				}
			}
		}
	}
}

func (w *inotifyReadWatch) applyEventLocked(mask uint32) {
	switch {
	case mask&unix.IN_IGNORED != 0:
		w.endLocked()
	case mask&unix.IN_UNMOUNT != 0:
		w.doubtLocked()
	case mask&unix.IN_MODIFY != 0:
		w.isWritten = true
	case mask&unix.IN_CLOSE != 0 && w.ownOpenCount == 0:
		w.openCount = max(w.openCount-1, 0)
	case mask&unix.IN_OPEN != 0 && w.ownOpenCount == 0:
		w.openCount++
	}
	if mask&(unix.IN_ACCESS|unix.IN_CLOSE_NOWRITE) != 0 {
		// While this process has the file open, only the access time can show that the event is another's.
		if isMarked, isKnown := w.checkMark(); !isMarked && (isKnown || w.ownOpenCount == 0) {
			w.noteReadLocked()
		}
	}
}

// checkMark tells an editor's read from one with O_NOATIME, by which indexers and backup programs ask not to count.
// isKnown is false if the file is neither open in this process nor at its path.
func (w *inotifyReadWatch) checkMark() (isMarked, isKnown bool) {
	if w.markedPath == "" {
		return false, false
	}
	for _, file := range w.ownFiles {
		if info, err := file.Stat(); err == nil && w.key.inode == info.Sys().(*syscall.Stat_t).Ino {
			return hasUnreadMark(getAccessTime(info)), true
		}
	}
	info, err := statEntry(unix.AT_FDCWD, w.markedPath, true)
	isKnown = err == nil && w.key == fileKey{device: info.Device, inode: info.FileID}
	return isKnown && hasUnreadMark(info.AccessTime), isKnown
}

func (w *inotifyReadWatch) noteReadLocked() {
	if w.isReadAfterWrite = w.isWritten; !w.isWritten {
		w.usage = saverule.UsageLoaded
		w.endLocked()
	}
}

func (w *inotifyReadWatch) doubtLocked() {
	if w.usage == saverule.UsageNone && !w.isWritten {
		w.usage = saverule.UsageUnknown
	}
}

func (w *inotifyReadWatch) endLocked() {
	if w.element == nil {
		return
	}
	w.log.watches.Remove(w.element)
	delete(w.log.byDescriptor, w.descriptor)
	delete(w.log.byFile, w.key)
	w.element = nil
	readWatchCount.Add(-1)
	_, _ = unix.InotifyRmWatch(w.log.descriptor, uint32(w.descriptor)) // A removed file has already lost its watch.
}

// updateWatch calls update once the events so far have been applied.
func (w *inotifyReadWatch) updateWatch(update func()) {
	w.log.mutex.Lock()
	defer w.log.mutex.Unlock()
	w.log.drainLocked()
	update()
}

func (w *inotifyReadWatch) GetUsage() (usage saverule.Usage) {
	w.updateWatch(func() {
		// A memory map raises no access event, and no close event while it lasts.
		if usage = w.usage; w.openCount > 0 && !w.isWritten {
			if isMarked, _ := w.checkMark(); !isMarked {
				usage = saverule.UsageLoaded
			}
		}
	})
	return usage
}

func (w *inotifyReadWatch) IgnoreWrites() {
	w.updateWatch(func() {
		if w.isWritten = false; w.isReadAfterWrite {
			w.noteReadLocked()
		}
	})
}

func (w *inotifyReadWatch) Close() { w.updateWatch(w.endLocked) }

// openUnobserved opens name for reading, which no ReadWatch counts.
func (d *osDirectory) openUnobserved(name string) (osFile, error) {
	w := d.findWatch(name)
	if w == nil {
		return d.openUnwatched(name)
	}
	w.updateWatch(func() { w.ownOpenCount++ })
	endAccess := func() { w.updateWatch(func() { w.ownOpenCount-- }) }
	file, err := d.openUnwatched(name)
	if err != nil {
		endAccess()
		return file, err
	}
	w.updateWatch(func() { w.ownFiles = append(w.ownFiles, file.File) })
	file.closeWatched = sync.OnceValue(func() error {
		defer endAccess()
		w.updateWatch(func() {
			w.ownFiles = slices.DeleteFunc(w.ownFiles, func(own *os.File) bool { return own == file.File })
		})
		return file.File.Close()
	})
	return file, nil
}

func (d *osDirectory) findWatch(name string) *inotifyReadWatch {
	if readWatchCount.Load() == 0 {
		return nil
	}
	info, _ := d.Stat(name) // The open reports the error.
	log := getReadLog()
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.byFile[fileKey{device: info.Device, inode: info.FileID}]
}

func getAccessTime(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Atim.Nano() }
