//go:build linux || darwin

package mount

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

// directoryNode is the directory at a remote path, or the root, whose children are the projects.
type directoryNode struct{ node }

var _ interface {
	fs.NodeGetattrer
	fs.NodeLookuper
	fs.NodeOpendirHandler
} = (*directoryNode)(nil)

// Lookup implements fs.NodeLookuper.
func (d *directoryNode) Lookup(request context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	requestTime := time.Now()
	entry, errno := d.findChild(request, name)
	if errno != 0 {
		return nil, errno
	}
	return d.newChild(request, entry, requestTime, out), 0
}

func (d *directoryNode) findChild(request context.Context, name string) (apitype.Entry, syscall.Errno) {
	if !d.IsRoot() {
		// The cache lags by the delivery of an event. An open notices that, but not after it has followed a symlink, and not in its retry.
		remotePath := d.remotePath + "/" + name
		entry, isCurrent := d.system.listed.findEntry(remotePath)
		if isCurrent && entry.Type != apitype.TypeSymlink && !d.system.staleOpens.Contains(newOpenKey(request, remotePath)) {
			return entry, 0
		}
		entry, errno := d.system.getEntry(request, remotePath)
		if errno == syscall.ENOENT {
			errno = cmp.Or(d.rejectStaleDirectory(request), errno)
		}
		return entry, errno
	}
	// Unlike its root entry, the list of projects is available while a project is catching up.
	page, errno := d.readPage(request, "")
	if errno != 0 {
		return apitype.Entry{}, errno
	}
	name = norm.NFC.String(name)
	if index := slices.IndexFunc(page.Entries, func(entry apitype.Entry) bool { return entry.Name == name }); index >= 0 {
		return page.Entries[index], 0
	}
	return apitype.Entry{}, syscall.ENOENT
}

// rejectStaleDirectory returns ESTALE if the kernel resolved a path from its cache that is no longer that of a directory.
// Linux then resolves it again.
func (d *directoryNode) rejectStaleDirectory(request context.Context) syscall.Errno {
	if !isStaleOpenRetried || !strings.Contains(d.remotePath, "/") {
		return 0
	}
	current, errno := d.system.getEntry(request, d.remotePath)
	if errno != syscall.ENOENT && (errno != 0 || current.Type == apitype.TypeDirectory) {
		return errno
	}
	for ancestor := path.Dir(d.remotePath); ancestor != "."; ancestor = path.Dir(ancestor) {
		d.system.listed.entries.Remove(ancestor)
	}
	return syscall.ESTALE
}

func (d *directoryNode) readPage(request context.Context, cursor string) (page apitype.Entry, errno syscall.Errno) {
	errno = d.system.runRequest(request, d.remotePath, func(ctx context.Context, api *client.Client) (err error) {
		page, err = d.requestPage(ctx, api, cursor)
		return err
	})
	return page, errno
}

func (d *directoryNode) requestPage(ctx context.Context, api *client.Client, cursor string) (page apitype.Entry, err error) {
	if !d.IsRoot() {
		return api.GetEntry(ctx, d.remotePath, client.ListOptions{Cursor: cursor})
	}
	page.Type = apitype.TypeDirectory
	projects, err := api.ListProjects(ctx)
	for _, project := range projects {
		if project.Mode != apitype.ModeNone {
			page.Entries = append(page.Entries, apitype.Entry{Name: project.Name, Type: apitype.TypeDirectory})
		}
	}
	return page, err
}

// newChild returns the inode of an entry that was requested from the peer at requestTime. The entry
// timeout counts from then, so a slow listing cannot bring an old version back. Only a directory has one, because the
// kernel follows a cached symlink, and refuses a path below a cached file, without a request.
func (d *directoryNode) newChild(request context.Context, entry apitype.Entry, requestTime time.Time, out *fuse.EntryOut) *fs.Inode {
	remotePath := path.Join(d.remotePath, entry.Name)
	var child fs.InodeEmbedder = &fileNode{node{system: d.system, remotePath: remotePath, entry: entry}}
	if entry.Type == apitype.TypeDirectory {
		child = &directoryNode{node{system: d.system, remotePath: remotePath, entry: entry}}
		// The current mtime needs a listing. The attributes expire at once, so that only a stat of the directory pays for it.
		last, _ := d.system.directoryTimes.observations.Peek(remotePath)
		entry.ModTime = cmp.Or(last.modTime, d.system.startTime)
		out.SetEntryTimeout(max(0, entryTimeout-time.Since(requestTime)))
	} else {
		out.SetAttrTimeout(attributeTimeout)
	}
	fillAttributes(&out.Attr, entry)
	return d.NewInode(request, child, computeIdentity(remotePath, entry))
}

// OpendirHandle implements fs.NodeOpendirHandler.
func (d *directoryNode) OpendirHandle(request context.Context, _ uint32) (fs.FileHandle, uint32, syscall.Errno) {
	if errno := d.rejectStaleDirectory(request); errno != 0 {
		return nil, 0, errno
	}
	return newListing(d), 0, 0
}

// listing is an open directory. It holds one page of children. go-fuse serializes its calls.
type listing struct {
	directory *directoryNode
	// firstPage is the entry of the directory that is being listed. Its Type is empty until a page is loaded.
	firstPage apitype.Entry
	// pending is the unread part of the page.
	pending     []fuse.DirEntry
	entries     map[string]apitype.Entry
	requestTime time.Time
	nextCursor  string
	isLastPage  bool
	// isReplyStarted is set while go-fuse has an entry for its current or next reply.
	isReplyStarted bool
	deferredErrno  syscall.Errno
}

var _ interface {
	fs.FileReaddirenter
	fs.FileLookuper
	fs.FileSeekdirer
} = (*listing)(nil)

func newListing(directory *directoryNode) *listing {
	_, parent := directory.Parent()
	if parent == nil {
		parent = &directory.Inode
	}
	return &listing{directory: directory, pending: []fuse.DirEntry{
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

func (l *listing) readEntry(request context.Context) (*fuse.DirEntry, syscall.Errno) {
	for len(l.pending) == 0 {
		if l.isLastPage {
			return nil, 0
		}
		if errno := l.loadPage(request); errno != 0 {
			return nil, errno
		}
	}
	next := &l.pending[0]
	l.pending = l.pending[1:]
	return next, 0
}

func (l *listing) loadPage(request context.Context) syscall.Errno {
	requestTime := time.Now()
	page, errno := l.directory.readPage(request, l.nextCursor)
	if errno != 0 && errno != syscall.ENOENT {
		return errno
	}
	// The C library would take ENOENT for the end of the listing.
	if page.Type != apitype.TypeDirectory || (l.firstPage.Type != "" && !page.IsSameDirectory(l.firstPage)) {
		return syscall.ESTALE
	}
	l.firstPage = trimEntry(page)
	l.requestTime, l.nextCursor, l.isLastPage = requestTime, page.NextCursor, page.NextCursor == ""
	l.entries = make(map[string]apitype.Entry, len(page.Entries))
	for _, entry := range page.Entries {
		remotePath := path.Join(l.directory.remotePath, entry.Name)
		if len(entry.Name) > maxNameLength {
			l.directory.system.options.Logger.Warn("omitting a name that is too long for the kernel", "path", remotePath, "limit", maxNameLength)
			continue
		}
		identity := computeIdentity(remotePath, entry)
		l.entries[entry.Name] = trimEntry(entry)
		l.directory.system.listed.entries.Add(remotePath, listedEntry{trimEntry(entry), requestTime})
		l.pending = append(l.pending, fuse.DirEntry{Name: entry.Name, Mode: identity.Mode, Ino: identity.Ino})
	}
	return 0
}

// Lookup implements fs.FileLookuper, so that a listing with attributes takes one request for each page.
func (l *listing) Lookup(request context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	if entry, isListed := l.entries[name]; isListed {
		return l.directory.newChild(request, entry, l.requestTime, out), 0
	}
	return l.directory.Lookup(request, name, out)
}

// Seekdir implements fs.FileSeekdirer. offset is the number of entries to skip.
func (l *listing) Seekdir(request context.Context, offset uint64) syscall.Errno {
	restarted := newListing(l.directory)
	if offset > 0 {
		restarted.firstPage = l.firstPage
	}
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
