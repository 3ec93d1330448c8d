//go:build linux || darwin

package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// pageSource reads the pages of one directory in order.
type pageSource interface {
	fs.FileLookuper
	readNextPage(request context.Context) (entries []fuse.DirEntry, isLast bool, errno syscall.Errno)
	// restart returns a source at the first page. With isSameDirectory, that fails if the directory has been replaced.
	restart(isSameDirectory bool) pageSource
}

// listing is an open directory. It holds one page of children. go-fuse serializes its calls.
type listing struct {
	pageSource
	directory *fs.Inode
	// pending is the unread part of the page.
	pending    []fuse.DirEntry
	isLastPage bool
	// isReplyStarted is set while go-fuse has an entry for its current or next reply.
	isReplyStarted bool
	deferredErrno  syscall.Errno
}

var _ interface {
	fs.FileReaddirenter
	fs.FileLookuper
	fs.FileSeekdirer
} = (*listing)(nil)

func newListing(directory *fs.Inode, source pageSource) *listing {
	_, parent := directory.Parent()
	if parent == nil {
		parent = directory
	}
	return &listing{pageSource: source, directory: directory, pending: []fuse.DirEntry{
		{Name: ".", Mode: syscall.S_IFDIR, Ino: directory.StableAttr().Ino},
		{Name: "..", Mode: syscall.S_IFDIR, Ino: parent.StableAttr().Ino},
	}}
}

// Readdirent implements fs.FileReaddirenter. It returns an error only at the start of a reply. go-fuse
// v2.12 never clears a later one, and returns it in place of each entry that overflows a reply.
func (l *listing) Readdirent(request context.Context) (entry *fuse.DirEntry, errno syscall.Errno) {
	if errno, l.deferredErrno = l.deferredErrno, 0; errno != 0 {
		return nil, errno
	}
	if entry, errno = l.readEntry(request); l.isReplyStarted {
		errno, l.deferredErrno = 0, errno // A nil entry ends the reply, and only an empty reply ends the listing.
	}
	l.isReplyStarted = entry != nil
	return entry, errno
}

func (l *listing) readEntry(request context.Context) (_ *fuse.DirEntry, errno syscall.Errno) {
	for len(l.pending) == 0 {
		if l.isLastPage {
			return nil, 0
		}
		if l.pending, l.isLastPage, errno = l.readNextPage(request); errno != 0 {
			return nil, errno
		}
	}
	next := &l.pending[0]
	l.pending = l.pending[1:]
	return next, 0
}

// Seekdir implements fs.FileSeekdirer. offset is the number of entries to skip.
func (l *listing) Seekdir(request context.Context, offset uint64) syscall.Errno {
	restarted := newListing(l.directory, l.restart(offset > 0))
	for range offset {
		if entry, errno := restarted.readEntry(request); errno != 0 {
			return errno
		} else if entry == nil {
			break
		}
	}
	*l = *restarted
	return 0
}

// isListable reports whether the kernel accepts the name of the entry at remotePath.
func (s *fileSystem) isListable(name, remotePath string) bool {
	if len(name) > maxNameLength {
		s.options.Logger.Warn("omitting a name that is too long for the kernel", "path", remotePath, "limit", maxNameLength)
	}
	return len(name) <= maxNameLength
}
