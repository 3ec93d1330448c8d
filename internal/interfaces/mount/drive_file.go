//go:build linux || darwin

package mount

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/adapter"
)

// maxWriteSize is the size of the largest request of Linux.
const maxWriteSize = 1 << 20

// driveFile is a file or a symlink of the writable mount. Its bytes change only through this inode.
type driveFile struct {
	fs.Inode
	system *fileSystem
	// writeCount rises before each change of the bytes.
	writeCount atomic.Uint64

	mutex     sync.Mutex
	openCount int
	// isUncached is set from a creation for writing only until no handle is left.
	isUncached bool
	// The kernel's cache has only bytes of the tree cachedRef while writeCount is cachedWriteCount.
	cachedRef        string
	cachedWriteCount uint64
	// lastChange is nil until the first Setattr.
	lastChange atomic.Pointer[changeResult]
}

// changeResult has the attributes that the peer returned for a request at requestTime. changeCount includes that request.
type changeResult struct {
	attributes  drive.Attributes
	requestTime time.Time
	changeCount uint64
}

var _ interface {
	fs.NodeGetattrer
	fs.NodeSetattrer
	fs.NodeStatfser
	fs.NodeOpener
	fs.NodeReadlinker
} = (*driveFile)(nil)

// lockTarget returns the file's target, whose path is empty if it has no name. That stays valid until unlock is called.
func (f *driveFile) lockTarget() (target drive.Target, unlock func()) {
	target.FileID, unlock = f.StableAttr().Gen, func() {}
	if name, parent := f.Parent(); parent != nil {
		target.Path, unlock = parent.Operations().(*driveDirectory).lockPath(name)
	}
	return target, unlock
}

func fillReply(attributes drive.Attributes, errno syscall.Errno, out *fuse.AttrOut) syscall.Errno {
	fillDriveAttributes(&out.Attr, attributes)
	out.SetTimeout(driveTimeout)
	return errno
}

// Getattr implements fs.NodeGetattrer.
func (f *driveFile) Getattr(request context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	target, unlock := f.lockTarget()
	defer unlock()
	attributes, errno := f.system.drive.Stat(request, target)
	return fillReply(attributes, errno, out)
}

// Setattr implements fs.NodeSetattrer. Of the mode it keeps the owner's executable bit.
func (f *driveFile) Setattr(request context.Context, _ fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	out.Ino = f.StableAttr().Ino // go-fuse fills it in every reply but this one.
	if errno := checkOwner(in); errno != 0 {
		return errno
	}
	target, unlock := f.lockTarget()
	defer unlock()
	size, setsSize := in.GetSize()
	mode, setsMode := in.GetMode()
	change := drive.ChangeRequest{Target: target, SetsSize: setsSize, Size: int64(size), SetsExecutable: setsMode, IsExecutable: mode&0o100 != 0}
	if modTime, isSet := in.GetMTime(); isSet && (!setsSize || in.Valid&fuse.FATTR_MTIME_NOW == 0) {
		change.SetsModTime, change.ModTime = true, int64(modTime.Sub(time.Unix(0, 0))) // The difference saturates.
	}
	if last := f.findUnchangedResult(change); last != nil {
		fillDriveAttributes(&out.Attr, last.attributes)
		out.SetTimeout(max(0, driveTimeout-time.Since(last.requestTime)))
		return 0
	}
	if setsSize {
		f.writeCount.Add(1)
	}
	requestTime, changeCount := time.Now(), f.system.drive.ChangeCount()
	attributes, errno := f.system.drive.Change(request, change)
	if errno == 0 {
		f.lastChange.Store(&changeResult{attributes: attributes, requestTime: requestTime, changeCount: changeCount + 1})
	}
	return fillReply(attributes, errno, out)
}

// findUnchangedResult returns the result of the last Setattr if that is still valid and change would not alter it, or nil.
// Archivers set the mtime, the owner and the mode of each file in separate calls.
func (f *driveFile) findUnchangedResult(change drive.ChangeRequest) *changeResult {
	last := f.lastChange.Load()
	if last == nil || last.changeCount != f.system.drive.ChangeCount() || time.Since(last.requestTime) >= driveTimeout {
		return nil
	}
	if change.SetsSize || change.SetsModTime || (change.SetsExecutable && change.IsExecutable != last.attributes.IsExecutable) {
		return nil
	}
	return last
}

// Statfs implements fs.NodeStatfser.
func (f *driveFile) Statfs(request context.Context, out *fuse.StatfsOut) syscall.Errno {
	return f.system.fillUsage(request, out)
}

// Readlink implements fs.NodeReadlinker.
func (f *driveFile) Readlink(request context.Context) ([]byte, syscall.Errno) {
	target, unlock := f.lockTarget()
	defer unlock()
	destination, errno := f.system.drive.ReadSymlink(request, target)
	return []byte(destination), errno
}

func newOpenRequest(request context.Context, target drive.Target, flags uint32) drive.OpenRequest {
	open := drive.OpenRequest{Target: target, IsWriter: flags&syscall.O_ACCMODE != syscall.O_RDONLY, Truncates: flags&syscall.O_TRUNC != 0}
	if caller, _ := fuse.FromContext(request); flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		open.Program = getProgramName(caller.Pid)
	}
	return open
}

// Open implements fs.NodeOpener.
func (f *driveFile) Open(request context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	system := f.system
	target, unlock := f.lockTarget()
	open, key := newOpenRequest(request, target, flags), newOpenKey(request, target.Path)
	// After ESTALE the kernel resolves the name again, but only once.
	open.AcceptsReplaced = system.staleOpens.Remove(key) || !isStaleOpenRetried
	opened, errno := system.drive.Open(request, open, flags&syscall.O_ACCMODE != syscall.O_WRONLY)
	if unlock(); errno == syscall.ESTALE && !open.AcceptsReplaced {
		system.staleOpens.Add(key, struct{}{})
	}
	if errno != 0 {
		return nil, 0, errno
	}
	handle, openFlags := f.newHandle(request, opened, open.IsWriter)
	return handle, openFlags, 0
}

// newHandle drops the kernel's cache unless that has the file's bytes. It also drops it if a writer may load a
// published version, because the peer has to see that read.
func (f *driveFile) newHandle(request context.Context, opened *adapter.Handle, isWriter bool) (_ *driveHandle, openFlags uint32) {
	caller, _ := fuse.FromContext(request)
	if !isWriter || !canReportClose(caller.Pid) {
		openFlags = fuse.FOPEN_NOFLUSH
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	ref, writeCount := opened.Content.Ref, f.writeCount.Load()
	isCached := ref != "" && ref == f.cachedRef && writeCount == f.cachedWriteCount && !isWriter
	if isCached || (ref == "" && f.openCount > 0) {
		openFlags |= fuse.FOPEN_KEEP_CACHE
	}
	if f.isUncached {
		openFlags |= fuse.FOPEN_DIRECT_IO
	}
	f.cachedRef, f.cachedWriteCount, f.openCount = ref, writeCount, f.openCount+1
	return &driveHandle{file: f, opened: opened, openerID: caller.Pid}, openFlags
}

// driveHandle is an open file of the writable mount.
type driveHandle struct {
	file   *driveFile
	opened *adapter.Handle
	// openerID is the thread that has opened the file.
	openerID   uint32
	hasWritten atomic.Bool
}

var _ interface {
	fs.FileReader
	fs.FileWriter
	fs.FileFsyncer
	fs.FileFlusher
	fs.FileReleaser
} = (*driveHandle)(nil)

// Read implements fs.FileReader.
func (h *driveHandle) Read(_ context.Context, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	length, errno := h.opened.ReadAt(buffer, offset)
	return fuse.ReadResultData(buffer[:length]), errno
}

// Write implements fs.FileWriter.
func (h *driveHandle) Write(_ context.Context, data []byte, offset int64) (uint32, syscall.Errno) {
	h.file.writeCount.Add(1)
	h.hasWritten.Store(true)
	return uint32(len(data)), h.opened.WriteAt(data, offset)
}

// Fsync implements fs.FileFsyncer.
func (h *driveHandle) Fsync(context.Context, uint32) syscall.Errno { return h.opened.Sync() }

// Flush implements fs.FileFlusher. Each close of a descriptor waits for it, whereas Release follows in the background.
// A shell's close before the first write, and the close of a child process, do not end a save.
func (h *driveHandle) Flush(request context.Context) syscall.Errno {
	if caller, _ := fuse.FromContext(request); !h.hasWritten.Load() || !isSameProcess(caller.Pid, h.openerID) || !canReportClose(caller.Pid) {
		return 0
	}
	return h.opened.ReportClose()
}

// Release implements fs.FileReleaser. It follows the last close of the descriptor and the end of its mappings.
func (h *driveHandle) Release(context.Context) syscall.Errno {
	h.opened.Release()
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.file.openCount--
	h.file.isUncached = h.file.isUncached && h.file.openCount > 0
	return 0
}
