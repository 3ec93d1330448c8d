//go:build windows || cgofuse

package winfsp

import (
	"context"
	"os"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"
	"unicode/utf16"

	"github.com/winfsp/cgofuse/fuse"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/adapter"
)

const (
	// maxNameLength counts UTF-16 code units.
	maxNameLength = 255
	// noHandle is the handle of a request that has only a path.
	noHandle = ^uint64(0)
)

// fileSystem implements fuse.FileSystemInterface. Each method returns 0 or a negative error number of cgofuse.
type fileSystem struct {
	fuse.FileSystemBase
	// ctx never ends, because the interface has no interrupts.
	ctx            context.Context
	drive          *adapter.Drive
	getProgramName func(processID uint32) string
	onMounted      func()
	// startTime is the mtime of every directory.
	startTime time.Time

	mutex sync.Mutex
	// names has the open files by their remote paths, and files by their handles.
	names      map[string]*openName
	files      map[uint64]*openFile
	lastHandle uint64
}

var codes = map[syscall.Errno]int{
	0: 0, syscall.ENOENT: -fuse.ENOENT, syscall.EEXIST: -fuse.EEXIST, syscall.ENOTDIR: -fuse.ENOTDIR, syscall.EISDIR: -fuse.EISDIR,
	syscall.ENOTEMPTY: -fuse.ENOTEMPTY, syscall.EXDEV: -fuse.EXDEV, syscall.EPERM: -fuse.EPERM, syscall.EINVAL: -fuse.EINVAL,
	syscall.ENAMETOOLONG: -fuse.ENAMETOOLONG, syscall.EFBIG: -fuse.EFBIG, syscall.ENOSPC: -fuse.ENOSPC, syscall.EACCES: -fuse.EACCES,
	syscall.EROFS: -fuse.EROFS, syscall.ESTALE: -fuse.EBUSY,
}

func convertErrno(errno syscall.Errno) int {
	if code, isKnown := codes[errno]; isKnown {
		return code
	}
	return -fuse.EIO
}

func toRemotePath(path string) string { return strings.TrimPrefix(path, "/") }

// Init is called once the mount exists.
func (s *fileSystem) Init() { s.onMounted() }

func (s *fileSystem) Statfs(_ string, out *fuse.Statfs_t) int {
	const unit = 4096
	usage, errno := s.drive.GetUsage(s.ctx)
	free := uint64(usage.FreeBytes) / unit
	*out = fuse.Statfs_t{Bsize: unit, Frsize: unit, Namemax: maxNameLength, Blocks: free + uint64(usage.UsedBytes)/unit, Bfree: free, Bavail: free}
	return convertErrno(errno)
}

func (s *fileSystem) convertAttributes(attributes drive.Attributes) fuse.Stat_t {
	const sectorSize = 512
	kind, modTime := uint32(fuse.S_IFREG), fuse.NewTimespec(time.Unix(0, attributes.ModTime))
	switch attributes.Type {
	case apitype.TypeDirectory:
		kind, modTime = fuse.S_IFDIR, fuse.NewTimespec(s.startTime)
	case apitype.TypeSymlink:
		kind = fuse.S_IFLNK
	}
	return fuse.Stat_t{
		Ino: attributes.InodeNumber, Mode: kind | uint32(attributes.GetPermissions()), Nlink: 1, Uid: uint32(os.Getuid()), Gid: uint32(os.Getgid()),
		Size: attributes.Size, Blocks: (attributes.Size + sectorSize - 1) / sectorSize, Atim: modTime, Mtim: modTime, Ctim: modTime, Birthtim: modTime,
	}
}

func (s *fileSystem) Getattr(path string, out *fuse.Stat_t, handle uint64) int {
	attributes, errno := drive.Attributes{Type: apitype.TypeDirectory, InodeNumber: 1}, syscall.Errno(0)
	if path != "/" {
		target := s.findTarget(path, handle)
		// The file may have been closed since.
		if attributes, errno = s.drive.Stat(s.ctx, target); errno == syscall.ESTALE && handle == noHandle {
			attributes, errno = s.drive.Stat(s.ctx, drive.Target{Path: target.Path})
		}
	}
	*out = s.convertAttributes(attributes)
	return convertErrno(errno)
}

func (s *fileSystem) Opendir(string) (code int, handle uint64) { return 0, noHandle }

func (s *fileSystem) Readdir(path string, fill func(name string, attributes *fuse.Stat_t, offset int64) bool, _ int64, _ uint64) int {
	entries, errno := s.drive.ListAll(s.ctx, toRemotePath(path))
	if errno != 0 {
		return convertErrno(errno)
	}
	fill(".", nil, 0)
	fill("..", nil, 0)
	for _, entry := range entries {
		if len(utf16.Encode([]rune(entry.Name))) <= maxNameLength && !fill(entry.Name, new(s.convertAttributes(entry)), 0) {
			break
		}
	}
	return 0
}

func (s *fileSystem) Fsyncdir(string, bool, uint64) int { return convertErrno(s.drive.SyncNames()) }

func (s *fileSystem) Mkdir(path string, _ uint32) int {
	_, errno := s.drive.MakeDirectory(s.ctx, toRemotePath(path))
	return convertErrno(errno)
}

func (s *fileSystem) Symlink(destination, path string) int {
	_, errno := s.drive.MakeSymlink(s.ctx, drive.SymlinkRequest{Path: toRemotePath(path), Destination: destination})
	return convertErrno(errno)
}

func (s *fileSystem) Readlink(path string) (code int, destination string) {
	if path == "/" {
		return -fuse.EINVAL, "" // WinFsp enables symlinks unless this is ENOSYS.
	}
	destination, errno := s.drive.ReadSymlink(s.ctx, drive.Target{Path: toRemotePath(path)})
	return convertErrno(errno), destination
}

func (*fileSystem) Link(string, string) int          { return -fuse.EPERM }
func (*fileSystem) Mknod(string, uint32, uint64) int { return -fuse.EPERM }

func (s *fileSystem) Rmdir(path string) int {
	return convertErrno(s.drive.Remove(s.ctx, drive.RemoveRequest{Path: toRemotePath(path), IsDirectory: true}))
}

func (s *fileSystem) Unlink(path string) int {
	errno := s.drive.Remove(s.ctx, drive.RemoveRequest{Path: toRemotePath(path)})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errno == 0 {
		s.removeNameLocked(toRemotePath(path))
	}
	return convertErrno(errno)
}

func (s *fileSystem) Rename(sourcePath, destinationPath string) int {
	source, destination := toRemotePath(sourcePath), toRemotePath(destinationPath)
	if errno := s.drive.Rename(s.ctx, drive.RenameRequest{Source: source, Destination: destination}); errno != 0 || source == destination {
		return convertErrno(errno)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeNameLocked(destination)
	var moved []*openName
	for _, name := range s.names {
		if slashpath.Contains(source, name.Path) {
			moved = append(moved, name)
		}
	}
	for _, name := range moved {
		delete(s.names, name.Path)
		name.Path = destination + name.Path[len(source):]
		s.names[name.Path] = name
	}
	return 0
}

func (s *fileSystem) applyChange(path string, handle uint64, change drive.ChangeRequest) int {
	if path == "/" {
		return 0
	}
	change.Target = s.findTarget(path, handle)
	_, errno := s.drive.Change(s.ctx, change)
	return convertErrno(errno)
}

func (s *fileSystem) Truncate(path string, size int64, handle uint64) int {
	return s.applyChange(path, handle, drive.ChangeRequest{SetsSize: true, Size: size})
}

// Chmod keeps the owner's executable bit.
func (s *fileSystem) Chmod(path string, mode uint32) int {
	return s.applyChange(path, noHandle, drive.ChangeRequest{SetsExecutable: true, IsExecutable: isExecutable(mode)})
}

// Chown changes nothing. Windows calls it for each copy of a security descriptor, and has no id to compare with.
func (*fileSystem) Chown(_ string, user, _ uint32) int {
	if isUnchanged := user == ^uint32(0) || int(user) == os.Getuid(); !isUnchanged && runtime.GOOS != "windows" {
		return -fuse.EPERM
	}
	return 0
}

func (s *fileSystem) Utimens(path string, times []fuse.Timespec) int {
	modTime := times[1].Time()
	switch times[1].Nsec {
	case fuse.UTIME_OMIT:
		return 0
	case fuse.UTIME_NOW:
		modTime = time.Now()
	}
	return s.applyChange(path, noHandle, drive.ChangeRequest{SetsModTime: true, ModTime: int64(modTime.Sub(time.Unix(0, 0)))}) // The difference saturates.
}
