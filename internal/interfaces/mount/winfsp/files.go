//go:build windows || cgofuse

package winfsp

import (
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/winfsp/cgofuse/fuse"

	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/adapter"
)

// A writer waits for up to busyTimeout while other handles, such as a virus scanner's, keep a replaced version at its name.
const busyTimeout, busyRetryDelay = time.Second, 10 * time.Millisecond

// openName is a name and the file that it keeps. Its path is empty once the file has lost the name.
type openName struct {
	drive.Target
	handleCount int
}

// openFile is one handle. Windows opens a file for each query of its attributes, so a handle without write access
// counts as a reader of the version, and fetches it, only from its first read.
type openFile struct {
	name      *openName
	opened    *adapter.Handle
	isWriter  bool
	processID uint32

	readerMutex sync.Mutex
	reader      *adapter.Handle
}

// isExecutable is false on Windows, where WinFsp derives the bit from the access that a new file inherits.
func isExecutable(mode uint32) bool { return runtime.GOOS != "windows" && mode&0o100 != 0 }

// findTarget returns the file of handle, or else the one that path keeps, or else path.
func (s *fileSystem) findTarget(path string, handle uint64) drive.Target {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file := s.files[handle]; file != nil {
		return file.name.Target
	}
	if name := s.names[toRemotePath(path)]; name != nil {
		return name.Target
	}
	return drive.Target{Path: toRemotePath(path)}
}

func (s *fileSystem) findFile(handle uint64) *openFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.files[handle]
}

func (s *fileSystem) removeNameLocked(remotePath string) {
	if name := s.names[remotePath]; name != nil {
		delete(s.names, remotePath)
		name.Path = ""
	}
}

func (s *fileSystem) Create(path string, flags int, mode uint32) (code int, handle uint64) {
	request := drive.OpenRequest{Target: drive.Target{Path: toRemotePath(path)}, Creates: true, IsExclusive: true, IsExecutable: isExecutable(mode)}
	handle, errno := s.openFile(request, flags)
	if errno == syscall.EEXIST && flags&fuse.O_EXCL == 0 {
		return s.Open(path, flags) // It has arrived since the lookup.
	}
	return convertErrno(errno), handle
}

func (s *fileSystem) Open(path string, flags int) (code int, handle uint64) {
	for startTime := time.Now(); ; time.Sleep(busyRetryDelay) {
		handle, errno := s.openFile(drive.OpenRequest{Target: s.findTarget(path, noHandle), AcceptsReplaced: true}, flags)
		if errno != syscall.ESTALE || time.Since(startTime) > busyTimeout {
			return convertErrno(errno), handle
		}
	}
}

// openFile returns ESTALE if a concurrent open has given the name another file.
func (s *fileSystem) openFile(request drive.OpenRequest, flags int) (handle uint64, errno syscall.Errno) {
	_, _, processID := fuse.Getcontext()
	request.IsWriter, request.Truncates = flags&fuse.O_ACCMODE != fuse.O_RDONLY, flags&fuse.O_TRUNC != 0
	request.IsProbe = !request.IsWriter
	opened, errno := s.drive.Open(s.ctx, request, false)
	if errno != 0 {
		return noHandle, errno
	}
	s.mutex.Lock()
	if request.Creates {
		s.removeNameLocked(request.Path)
	}
	name := s.names[request.Path]
	if name == nil {
		name = &openName{Target: drive.Target{Path: request.Path, FileID: opened.FileID}}
		s.names[request.Path] = name
	}
	if name.FileID != opened.FileID {
		s.mutex.Unlock()
		opened.Release()
		return noHandle, syscall.ESTALE
	}
	defer s.mutex.Unlock()
	name.handleCount, s.lastHandle = name.handleCount+1, s.lastHandle+1
	s.files[s.lastHandle] = &openFile{name: name, opened: opened, isWriter: request.IsWriter, processID: uint32(processID)}
	return s.lastHandle, 0
}

func (s *fileSystem) openReader(handle uint64) (reader *adapter.Handle, errno syscall.Errno) {
	file := s.findFile(handle)
	if file.isWriter {
		return file.opened, 0
	}
	file.readerMutex.Lock()
	defer file.readerMutex.Unlock()
	if file.reader == nil {
		request := drive.OpenRequest{Target: s.findTarget("", handle), AcceptsReplaced: true, Program: s.getProgramName(file.processID)}
		file.reader, errno = s.drive.Open(s.ctx, request, true)
	}
	return file.reader, errno
}

// Read returns the number of bytes, or an error number.
func (s *fileSystem) Read(_ string, buffer []byte, offset int64, handle uint64) (length int) {
	reader, errno := s.openReader(handle)
	if errno == 0 {
		length, errno = reader.ReadAt(buffer, offset)
	}
	if errno != 0 {
		return convertErrno(errno)
	}
	return length
}

// Write returns the number of bytes, or an error number.
func (s *fileSystem) Write(_ string, data []byte, offset int64, handle uint64) (length int) {
	if errno := s.findFile(handle).opened.WriteAt(data, offset); errno != 0 {
		return convertErrno(errno)
	}
	return len(data)
}

func (s *fileSystem) Fsync(_ string, _ bool, handle uint64) int {
	return convertErrno(s.findFile(handle).opened.Sync())
}

func (s *fileSystem) Release(_ string, handle uint64) int {
	s.mutex.Lock()
	file := s.files[handle]
	delete(s.files, handle)
	if file.name.handleCount--; file.name.handleCount == 0 {
		s.removeNameLocked(file.name.Path)
	}
	s.mutex.Unlock()
	if file.reader != nil {
		file.reader.Release()
	}
	file.opened.Release()
	return 0
}
