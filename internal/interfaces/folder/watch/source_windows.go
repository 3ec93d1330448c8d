package watch

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/fsnotify/fsnotify"
	"golang.org/x/sys/windows"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

const (
	// changeBufferSize is the most that a network drive accepts.
	changeBufferSize = 64 << 10
	// ejectPause keeps a new watch from making an ejection fail. Scans find the changes meanwhile.
	ejectPause   = 30 * time.Second
	changeFilter = windows.FILE_NOTIFY_CHANGE_FILE_NAME | windows.FILE_NOTIFY_CHANGE_DIR_NAME |
		windows.FILE_NOTIFY_CHANGE_SIZE | windows.FILE_NOTIFY_CHANGE_LAST_WRITE
)

// source replaces fsnotify.Watcher, which keeps a handle of each directory. Windows cannot rename a
// directory with an open descendant, so source has one recursive watch, on the first path added.
// Its methods are for one goroutine.
type source struct {
	Events chan fsnotify.Event
	Errors chan error

	rootPath string
	reader   sync.WaitGroup
	// The kernel writes to overlapped and buffer while a request is pending.
	overlapped windows.Overlapped
	buffer     []byte

	mutex sync.Mutex
	// root is 0 without a watch. Only the reading goroutine closes it.
	root windows.Handle
	// ejectTime is when Windows last asked for root to be closed.
	ejectTime time.Time
}

func newSource() (*source, error) {
	event, err := windows.CreateEvent(nil, 1, 0, nil)
	if err != nil {
		return nil, os.NewSyscallError("CreateEvent", err)
	}
	return &source{
		Events: make(chan fsnotify.Event), Errors: make(chan error),
		overlapped: windows.Overlapped{HEvent: event}, buffer: make([]byte, changeBufferSize),
	}, nil
}

// Add starts the watch of the root, unless it is running.
func (s *source) Add(path string) error {
	if s.rootPath = cmp.Or(s.rootPath, path); len(s.WatchList()) > 0 || s.isEjecting() {
		return nil
	}
	s.reader.Wait()
	encodedPath, err := windows.UTF16PtrFromString(s.rootPath)
	if err != nil {
		return err
	}
	root, err := windows.CreateFile(encodedPath, windows.FILE_LIST_DIRECTORY, windows.FILE_SHARE_READ|windows.FILE_SHARE_WRITE|windows.FILE_SHARE_DELETE,
		nil, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS|windows.FILE_FLAG_OVERLAPPED, 0)
	if err != nil {
		return err
	}
	s.root = root
	if err := s.requestChanges(); err != nil {
		s.root = 0
		return cmp.Or(err, windows.CloseHandle(root))
	}
	closed := make(chan struct{})
	unregister := registerEjectHandler(root, func() {
		s.mutex.Lock()
		s.ejectTime = time.Now()
		s.mutex.Unlock()
		s.cancelRequests()
		<-closed
	})
	s.reader.Go(func() {
		s.readChanges(root)
		close(closed)
		unregister()
	})
	return nil
}

func (s *source) isEjecting() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.ejectTime) < ejectPause
}

// Remove ends the watch if path is the root.
func (s *source) Remove(path string) error {
	if path == s.rootPath {
		s.cancelRequests()
		s.reader.Wait()
	}
	return nil
}

// WatchList returns the root while it is watched.
func (s *source) WatchList() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.root == 0 {
		return nil
	}
	return []string{s.rootPath}
}

// Close ends the watch and closes Events.
func (s *source) Close() error {
	defer close(s.Events)
	return cmp.Or(s.Remove(s.rootPath), windows.CloseHandle(s.overlapped.HEvent))
}

// requestChanges fails after cancelRequests, because the handle is then 0.
func (s *source) requestChanges() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return windows.ReadDirectoryChanges(s.root, &s.buffer[0], changeBufferSize, true, changeFilter, nil, &s.overlapped, 0)
}

func (s *source) cancelRequests() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = windows.CancelIoEx(s.root, nil) // No request may be pending.
	s.root = 0
}

func (s *source) readChanges(root windows.Handle) {
	for err := error(nil); err == nil; err = s.requestChanges() {
		var byteCount uint32
		if err = windows.GetOverlappedResult(root, &s.overlapped, &byteCount, true); err != nil && !errors.Is(err, windows.ERROR_NOTIFY_ENUM_DIR) {
			break
		}
		if err != nil || byteCount == 0 {
			s.Errors <- fsnotify.ErrEventOverflow
		} else {
			s.sendEvents()
		}
	}
	s.cancelRequests()
	_ = windows.CloseHandle(root) // Nothing was written.
}

func (s *source) sendEvents() {
	for offset := uint32(0); ; {
		change := (*windows.FileNotifyInformation)(unsafe.Pointer(&s.buffer[offset]))
		relativePath := windows.UTF16ToString(unsafe.Slice(&change.FileName, change.FileNameLength/2))
		event := fsnotify.Event{Name: filepath.Join(s.rootPath, relativePath), Op: fsnotify.Write}
		switch change.Action {
		case windows.FILE_ACTION_ADDED, windows.FILE_ACTION_RENAMED_NEW_NAME:
			event.Op = fsnotify.Create
		case windows.FILE_ACTION_RENAMED_OLD_NAME:
			event.Op = fsnotify.Rename
		case windows.FILE_ACTION_REMOVED:
			event.Op = fsnotify.Remove
		}
		// Windows may report an 8.3 alias, which the folder would take for a new name of the entry.
		if slices.ContainsFunc(strings.Split(relativePath, `\`), platform.HasShortNameForm) {
			s.Errors <- fsnotify.ErrEventOverflow
		} else {
			s.Events <- event
		}
		if offset += change.NextEntryOffset; change.NextEntryOffset == 0 {
			return
		}
	}
}

// isUnreadable is false, because source opens no entry.
func isUnreadable(string) bool { return false }
