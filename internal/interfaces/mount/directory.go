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
	errno = d.system.RunRequest(request, d.remotePath, func(ctx context.Context, api *client.Client) (err error) {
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
		entry.ModTime = cmp.Or(last.ModTime, d.system.startTime)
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
	return newListing(&d.Inode, &publishedPages{directory: d}), 0, 0
}

// publishedPages implements pageSource.
type publishedPages struct {
	directory *directoryNode
	// firstPage is the entry of the directory that is being listed. Its Type is empty until a page is loaded.
	firstPage   apitype.Entry
	entries     map[string]apitype.Entry
	requestTime time.Time
	nextCursor  string
}

func (p *publishedPages) restart(isSameDirectory bool) pageSource {
	if isSameDirectory {
		return &publishedPages{directory: p.directory, firstPage: p.firstPage}
	}
	return &publishedPages{directory: p.directory}
}

func (p *publishedPages) readNextPage(request context.Context) (entries []fuse.DirEntry, isLast bool, errno syscall.Errno) {
	requestTime := time.Now()
	page, errno := p.directory.readPage(request, p.nextCursor)
	if errno != 0 && errno != syscall.ENOENT {
		return nil, false, errno
	}
	// The C library would take ENOENT for the end of the listing.
	if page.Type != apitype.TypeDirectory || (p.firstPage.Type != "" && !page.IsSameDirectory(p.firstPage)) {
		return nil, false, syscall.ESTALE
	}
	p.firstPage, p.requestTime, p.nextCursor = trimEntry(page), requestTime, page.NextCursor
	p.entries = make(map[string]apitype.Entry, len(page.Entries))
	for _, entry := range page.Entries {
		remotePath := path.Join(p.directory.remotePath, entry.Name)
		if !p.directory.system.isListable(entry.Name, remotePath) {
			continue
		}
		identity := computeIdentity(remotePath, entry)
		p.entries[entry.Name] = trimEntry(entry)
		p.directory.system.listed.entries.Add(remotePath, listedEntry{trimEntry(entry), requestTime})
		entries = append(entries, fuse.DirEntry{Name: entry.Name, Mode: identity.Mode, Ino: identity.Ino})
	}
	return entries, page.NextCursor == "", 0
}

// Lookup implements fs.FileLookuper, so that a listing with attributes takes one request for each page.
func (p *publishedPages) Lookup(request context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	if entry, isListed := p.entries[name]; isListed {
		return p.directory.newChild(request, entry, p.requestTime, out), 0
	}
	return p.directory.Lookup(request, name, out)
}
