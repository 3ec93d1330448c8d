//go:build linux || darwin

package mount

import (
	"cmp"
	"context"
	"path"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/adapter"
)

const (
	// driveTimeout is how long the kernel may use a name or attributes of the writable mount without asking the peer.
	driveTimeout = 250 * time.Millisecond
	// renameNoReplace is RENAME_NOREPLACE of Linux.
	renameNoReplace = 1
)

// driveDirectory is a directory of the writable mount. It stands for its path, which follows the renames on this mount.
type driveDirectory struct {
	fs.Inode
	system *fileSystem
	// system.pathMutex guards parent and name. parent is nil for the root.
	parent *driveDirectory
	name   string

	mutex sync.Mutex
	times adapter.Observation
}

var _ interface {
	fs.NodeGetattrer
	fs.NodeSetattrer
	fs.NodeStatfser
	fs.NodeLookuper
	fs.NodeOpendirHandler
	fs.NodeCreater
	fs.NodeMkdirer
	fs.NodeSymlinker
	fs.NodeUnlinker
	fs.NodeRmdirer
	fs.NodeRenamer
	fs.NodeLinker
	fs.NodeMknoder
	fs.NodeFsyncer
} = (*driveDirectory)(nil)

// getPathLocked returns the remote path of the child called name, or of d for "". It needs system.pathMutex.
func (d *driveDirectory) getPathLocked(name string) string {
	if d.parent == nil {
		return name
	}
	return path.Join(d.parent.getPathLocked(d.name), name)
}

// lockPath returns getPathLocked, which stays valid until unlock is called.
func (d *driveDirectory) lockPath(name string) (remotePath string, unlock func()) {
	d.system.pathMutex.RLock()
	return d.getPathLocked(name), d.system.pathMutex.RUnlock
}

func fillDriveAttributes(out *fuse.Attr, attributes drive.Attributes) {
	fillAttributes(out, adapter.ConvertAttributes(attributes))
	out.Mode, out.Blksize = out.Mode&syscall.S_IFMT|uint32(attributes.GetPermissions()), maxWriteSize
}

// newChild returns the inode of an entry that was requested from the peer at requestTime.
func (d *driveDirectory) newChild(request context.Context, name string, attributes drive.Attributes, requestTime time.Time, out *fuse.EntryOut) *fs.Inode {
	timeout := max(0, driveTimeout-time.Since(requestTime))
	fillDriveAttributes(&out.Attr, attributes)
	out.SetEntryTimeout(timeout)
	identity := fs.StableAttr{Mode: out.Mode & syscall.S_IFMT, Ino: attributes.InodeNumber, Gen: attributes.FileID}
	if attributes.Type != apitype.TypeDirectory {
		out.SetAttrTimeout(timeout)
		// Only the node that go-fuse already has for identity knows the file's open handles, and it takes precedence.
		return d.NewInode(request, &driveFile{system: d.system}, identity)
	}
	// The attributes expire at once, so that only a stat of the directory pays for the listing that its mtime needs.
	if known := d.GetChild(name); known != nil && known.IsDir() {
		return known
	}
	identity.Gen = d.system.directoryCount.Add(1)
	return d.NewInode(request, &driveDirectory{system: d.system, parent: d, name: name}, identity)
}

// Lookup implements fs.NodeLookuper.
func (d *driveDirectory) Lookup(request context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	remotePath, unlock := d.lockPath(name)
	defer unlock()
	if len(name) > maxNameLength {
		return nil, syscall.ENAMETOOLONG
	}
	requestTime := time.Now()
	attributes, errno := d.system.drive.Stat(request, drive.Target{Path: remotePath})
	if errno != 0 {
		return nil, errno
	}
	return d.newChild(request, name, attributes, requestTime, out), 0
}

// Getattr implements fs.NodeGetattrer. The mtime is the time at which the mount first saw the current listing.
func (d *driveDirectory) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	remotePath, unlock := d.lockPath("")
	defer unlock()
	d.times = d.system.drive.ObserveDirectory(remotePath, d.times)
	modTime := cmp.Or(d.times.ModTime, d.system.startTime)
	fillAttributes(&out.Attr, apitype.Entry{Type: apitype.TypeDirectory, ModTime: modTime})
	out.SetTimeout(driveTimeout)
	return 0
}

// checkOwner refuses to give an entry to another user or group.
func checkOwner(in *fuse.SetAttrIn) syscall.Errno {
	user, setsUser := in.GetUID()
	group, setsGroup := in.GetGID()
	if (setsUser && int(user) != syscall.Getuid()) || (setsGroup && int(group) != syscall.Getgid()) {
		return syscall.EPERM
	}
	return 0
}

// Setattr implements fs.NodeSetattrer. An mtime lasts until the listing changes or the kernel forgets the directory.
func (d *driveDirectory) Setattr(request context.Context, _ fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	out.Ino = d.StableAttr().Ino // go-fuse fills it in every reply but this one.
	if errno := checkOwner(in); errno != 0 {
		return errno
	}
	errno := d.Getattr(request, nil, out)
	if modTime, isSet := in.GetMTime(); isSet {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.times.ModTime = modTime
		out.SetTimes(&modTime, &modTime, &modTime)
	}
	return errno
}

// Statfs implements fs.NodeStatfser.
func (d *driveDirectory) Statfs(request context.Context, out *fuse.StatfsOut) syscall.Errno {
	return d.system.fillUsage(request, out)
}

func (s *fileSystem) fillUsage(request context.Context, out *fuse.StatfsOut) syscall.Errno {
	const unit = 4096
	usage, errno := s.drive.GetUsage(request)
	free := uint64(usage.FreeBytes) / unit
	*out = fuse.StatfsOut{Bsize: unit, Frsize: unit, NameLen: maxNameLength, Blocks: free + uint64(usage.UsedBytes)/unit, Bfree: free, Bavail: free}
	return errno
}

// Create implements fs.NodeCreater.
func (d *driveDirectory) Create(request context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	remotePath, unlock := d.lockPath(name)
	defer unlock()
	// If a file has arrived since the kernel's lookup, ESTALE makes it open that one.
	open := newOpenRequest(request, drive.Target{Path: remotePath}, flags)
	open.Creates, open.IsExclusive, open.IsExecutable = true, true, mode&0o100 != 0
	requestTime := time.Now()
	opened, errno := d.system.drive.Open(request, open, false)
	if errno == syscall.EEXIST && flags&syscall.O_EXCL == 0 {
		errno = syscall.ESTALE
	}
	if errno != 0 {
		return nil, nil, 0, errno
	}
	child := d.newChild(request, name, opened.Attributes, requestTime, out)
	file := child.Operations().(*driveFile)
	// The peer's data file caches the bytes already. The kernel's second copy took a third of the time of a write.
	file.isUncached = flags&syscall.O_ACCMODE == syscall.O_WRONLY && d.system.mapsUncachedFiles.Load()
	handle, openFlags := file.newHandle(request, opened, open.IsWriter)
	return child, handle, openFlags, 0
}

// Mkdir implements fs.NodeMkdirer.
func (d *driveDirectory) Mkdir(request context.Context, name string, _ uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	remotePath, unlock := d.lockPath(name)
	defer unlock()
	d.RmChild(name) // It is a directory that was removed elsewhere, if there is one.
	requestTime := time.Now()
	attributes, errno := d.system.drive.MakeDirectory(request, remotePath)
	if errno != 0 {
		return nil, errno
	}
	return d.newChild(request, name, attributes, requestTime, out), 0
}

// Symlink implements fs.NodeSymlinker.
func (d *driveDirectory) Symlink(request context.Context, destination, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	remotePath, unlock := d.lockPath(name)
	defer unlock()
	requestTime := time.Now()
	attributes, errno := d.system.drive.MakeSymlink(request, drive.SymlinkRequest{Path: remotePath, Destination: destination})
	if errno != 0 {
		return nil, errno
	}
	return d.newChild(request, name, attributes, requestTime, out), 0
}

// Unlink implements fs.NodeUnlinker.
func (d *driveDirectory) Unlink(request context.Context, name string) syscall.Errno {
	return d.removeEntry(request, name, false)
}

// Rmdir implements fs.NodeRmdirer.
func (d *driveDirectory) Rmdir(request context.Context, name string) syscall.Errno {
	return d.removeEntry(request, name, true)
}

func (d *driveDirectory) removeEntry(request context.Context, name string, isDirectory bool) syscall.Errno {
	remotePath, unlock := d.lockPath(name)
	defer unlock()
	return d.system.drive.Remove(request, drive.RemoveRequest{Path: remotePath, IsDirectory: isDirectory})
}

// Rename implements fs.NodeRenamer.
func (d *driveDirectory) Rename(request context.Context, name string, newParent fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	if flags&^renameNoReplace != 0 {
		return syscall.EINVAL
	}
	destination := newParent.(*driveDirectory)
	var moved *driveDirectory
	if child := d.GetChild(name); child != nil {
		moved, _ = child.Operations().(*driveDirectory)
	}
	pathLock := d.system.pathMutex.RLocker()
	if moved != nil {
		pathLock = &d.system.pathMutex
	}
	pathLock.Lock()
	defer pathLock.Unlock()
	rename := drive.RenameRequest{Source: d.getPathLocked(name), Destination: destination.getPathLocked(newName), IsExclusive: flags != 0}
	errno := d.system.drive.Rename(request, rename)
	if errno == 0 && moved != nil {
		moved.parent, moved.name = destination, newName
	}
	return errno
}

// Link implements fs.NodeLinker. EPERM is what other file systems without hard links return.
func (*driveDirectory) Link(context.Context, fs.InodeEmbedder, string, *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return nil, syscall.EPERM
}

// Mknod implements fs.NodeMknoder.
func (*driveDirectory) Mknod(context.Context, string, uint32, uint32, *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return nil, syscall.EPERM
}

// Fsync implements fs.NodeFsyncer.
func (d *driveDirectory) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	return d.system.drive.SyncNames()
}

// OpendirHandle implements fs.NodeOpendirHandler.
func (d *driveDirectory) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return newListing(&d.Inode, d.newPages()), 0, 0
}

// drivePages implements pageSource.
type drivePages struct {
	directory *driveDirectory
	listing   adapter.Listing
	// entries has the last page, which was requested at requestTime and changeCount.
	entries     map[string]drive.Attributes
	requestTime time.Time
	changeCount uint64
}

func (d *driveDirectory) newPages() pageSource {
	return &drivePages{directory: d}
}

func (p *drivePages) restart(bool) pageSource { return p.directory.newPages() }

func (p *drivePages) readNextPage(request context.Context) (entries []fuse.DirEntry, isLast bool, errno syscall.Errno) {
	system := p.directory.system
	remotePath, unlock := p.directory.lockPath("")
	defer unlock()
	p.requestTime, p.changeCount = time.Now(), system.drive.ChangeCount()
	page, isLast, errno := p.listing.ReadNextPage(request, system.drive, remotePath)
	p.entries = make(map[string]drive.Attributes, len(page))
	for _, entry := range page {
		if system.isListable(entry.Name, path.Join(remotePath, entry.Name)) {
			p.entries[entry.Name] = entry
			entries = append(entries, fuse.DirEntry{Name: entry.Name, Mode: computeMode(adapter.ConvertAttributes(entry)) & syscall.S_IFMT, Ino: entry.InodeNumber})
		}
	}
	return entries, isLast, errno
}

// Lookup implements fs.FileLookuper. The page serves it unless a program has changed something since.
func (p *drivePages) Lookup(request context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	if entry, isListed := p.entries[name]; isListed && p.changeCount == p.directory.system.drive.ChangeCount() {
		return p.directory.newChild(request, name, entry, p.requestTime, out), 0
	}
	return p.directory.Lookup(request, name, out)
}
