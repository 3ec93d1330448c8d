package nfs

import (
	"cmp"
	"encoding/binary"
	"path"
	"regexp"
	"slices"
	"syscall"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
)

const (
	// maxSnapshotCount bounds the listings in progress. One that has been dropped continues at its position in a new one.
	maxSnapshotCount = 32
	// firstCookie follows the values that the protocol reserves.
	firstCookie = 3
)

// hiddenNamePattern matches the names to which a client renames a file that is removed while it is open.
var hiddenNamePattern = regexp.MustCompile(`^\.nfs[0-9a-f.]{12,}$`)

func (c *compound) findRemovedFile(name string) *node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current.removedFiles[name]
}

func (c *compound) lookUpChild(name string) status {
	c.pathMutex.RLock()
	defer c.pathMutex.RUnlock()
	remotePath, code := c.getChildPath(c.current, name)
	if code != statusOK {
		return code
	}
	if removed := c.findRemovedFile(name); removed != nil {
		c.current = removed
		return statusOK
	}
	attributes, errno := c.drive.Stat(c.ctx, drive.Target{Path: remotePath})
	if errno == 0 {
		c.current = c.recordChild(c.current, name, attributes)
	}
	return convertErrno(errno)
}

func (c *compound) lookUpParent() status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current.parent == nil {
		return nfsv4.NFS4ERR_NOENT
	}
	c.current = c.current.parent
	return statusOK
}

func (c *compound) readSymlink() nfsv4.Readlink4res {
	c.pathMutex.RLock()
	defer c.pathMutex.RUnlock()
	destination, errno := c.drive.ReadSymlink(c.ctx, c.getTarget(c.current))
	if errno != 0 {
		return &nfsv4.Readlink4res_default{Status: convertErrno(errno)}
	}
	return &nfsv4.Readlink4res_NFS4_OK{Resok4: nfsv4.Readlink4resok{Link: []byte(destination)}}
}

func (c *compound) createEntry(arguments *nfsv4.Create4args) nfsv4.Create4res {
	c.pathMutex.RLock()
	defer c.pathMutex.RUnlock()
	parent := c.current
	remotePath, code := c.getChildPath(parent, arguments.Objname)
	if code != statusOK {
		return &nfsv4.Create4res_default{Status: code}
	}
	attributes, errno := drive.Attributes{}, syscall.EPERM
	switch kind := arguments.Objtype.(type) {
	case *nfsv4.Createtype4_NF4DIR:
		attributes, errno = c.drive.MakeDirectory(c.ctx, remotePath)
	case *nfsv4.Createtype4_NF4LNK:
		attributes, errno = c.drive.MakeSymlink(c.ctx, drive.SymlinkRequest{Path: remotePath, Destination: string(kind.Linkdata)})
	}
	if errno = c.syncNames(errno); errno != 0 {
		return &nfsv4.Create4res_default{Status: convertErrno(errno)}
	}
	c.mutex.Lock()
	c.forgetDirectoryLocked(parent, arguments.Objname) // It was removed elsewhere, if there is one.
	c.mutex.Unlock()
	c.current = c.recordChild(parent, arguments.Objname, attributes)
	return &nfsv4.Create4res_NFS4_OK{Resok4: nfsv4.Create4resok{Cinfo: c.recordChange(parent), Attrset: arguments.Createattrs.Attrmask}}
}

// syncNames follows a change of a name that has returned errno. A client sends nothing for an fsync of a directory,
// because the protocol makes each such change durable.
func (c *compound) syncNames(errno syscall.Errno) syscall.Errno {
	if errno != 0 {
		return errno
	}
	return c.drive.SyncNames()
}

func (c *compound) removeEntry(name string) nfsv4.Remove4res {
	c.pathMutex.RLock()
	defer c.pathMutex.RUnlock()
	remotePath, code := c.getChildPath(c.current, name)
	if code == statusOK && c.findRemovedFile(name) == nil {
		errno := c.drive.Remove(c.ctx, drive.RemoveRequest{Path: remotePath})
		if errno == syscall.EISDIR {
			errno = c.drive.Remove(c.ctx, drive.RemoveRequest{Path: remotePath, IsDirectory: true})
		}
		code = convertErrno(c.syncNames(errno))
	}
	if code != statusOK {
		return &nfsv4.Remove4res_default{Status: code}
	}
	c.mutex.Lock()
	c.forgetDirectoryLocked(c.current, name)
	delete(c.current.removedFiles, name)
	c.mutex.Unlock()
	return &nfsv4.Remove4res_NFS4_OK{Resok4: nfsv4.Remove4resok{Cinfo: c.recordChange(c.current)}}
}

// renameEntry moves from c.saved to c.current.
func (c *compound) renameEntry(sourceName, destinationName string) nfsv4.Rename4res {
	pathLock := c.pathMutex.RLocker()
	c.mutex.Lock()
	if c.saved != nil && c.saved.subdirectories[sourceName] != nil {
		pathLock = &c.pathMutex
	}
	c.mutex.Unlock()
	pathLock.Lock()
	defer pathLock.Unlock()
	source, sourceCode := c.getChildPath(c.saved, sourceName)
	destination, code := c.getChildPath(c.current, destinationName)
	if code = cmp.Or(sourceCode, code); code == statusOK {
		code = convertErrno(c.moveEntry(source, destination))
	}
	if code != statusOK {
		return &nfsv4.Rename4res_default{Status: code}
	}
	sourceChange := c.recordChange(c.saved)
	destinationChange := sourceChange
	if c.saved != c.current {
		destinationChange = c.recordChange(c.current)
	}
	return &nfsv4.Rename4res_NFS4_OK{Resok4: nfsv4.Rename4resok{SourceCinfo: sourceChange, TargetCinfo: destinationChange}}
}

// moveEntry removes a file that the client hides, so that other devices never see the hidden name.
func (c *compound) moveEntry(source, destination string) syscall.Errno {
	attributes, errno := c.drive.Stat(c.ctx, drive.Target{Path: source})
	if errno != 0 || source == destination {
		return errno
	}
	moved, name := c.recordChild(c.saved, path.Base(source), attributes), path.Base(destination)
	isHidden := attributes.Type != apitype.TypeDirectory && c.saved == c.current && hiddenNamePattern.MatchString(name)
	c.mutex.Lock()
	isHidden = isHidden && len(moved.opens) > 0
	c.mutex.Unlock()
	if isHidden {
		errno = c.drive.Remove(c.ctx, drive.RemoveRequest{Path: source})
	} else {
		errno = c.drive.Rename(c.ctx, drive.RenameRequest{Source: source, Destination: destination})
	}
	if errno != 0 {
		return errno
	}
	c.mutex.Lock()
	if c.forgetDirectoryLocked(c.current, name); moved.isDirectory {
		delete(c.saved.subdirectories, moved.name)
		c.current.subdirectories[name] = moved
	}
	if moved.parent, moved.name, moved.isRemoved = c.current, name, isHidden; isHidden {
		c.current.removedFiles[name] = moved
	}
	c.mutex.Unlock()
	if isHidden {
		return 0 // The rename that replaces the file follows, and a pause would make that a delete and a new file.
	}
	return c.drive.SyncNames()
}

// snapshot has the entries of a directory at the start of a listing, when the drive had changeCount.
type snapshot struct {
	directory   *node
	entries     []drive.Attributes
	changeCount uint64
}

// loadSnapshot returns the snapshot that the verifier of arguments names, or a new one.
func (c *compound) loadSnapshot(arguments *nfsv4.Readdir4args, remotePath string) (listed *snapshot, id uint64, errno syscall.Errno) {
	id = binary.BigEndian.Uint64(arguments.Cookieverf[:])
	c.mutex.Lock()
	listed, _ = c.snapshots.Get(id)
	c.mutex.Unlock()
	if listed != nil && listed.directory == c.current && arguments.Cookie != 0 {
		return listed, id, 0
	}
	listed = &snapshot{directory: c.current, changeCount: c.drive.ChangeCount()}
	if listed.entries, errno = c.drive.ListAll(c.ctx, remotePath); errno != 0 {
		return nil, 0, errno
	}
	listed.entries = slices.DeleteFunc(listed.entries, func(entry drive.Attributes) bool { return len(entry.Name) > maxNameLength })
	slices.SortFunc(listed.entries, func(left, right drive.Attributes) int { return cmp.Compare(left.Name, right.Name) })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id = c.createIDLocked()
	c.snapshots.Add(id, listed)
	return listed, id, 0
}

func (c *compound) readDirectory(arguments *nfsv4.Readdir4args) nfsv4.Readdir4res {
	if !c.current.isDirectory {
		return &nfsv4.Readdir4res_default{Status: nfsv4.NFS4ERR_NOTDIR}
	}
	c.pathMutex.RLock()
	defer c.pathMutex.RUnlock()
	remotePath := c.getTarget(c.current).Path
	listed, id, errno := c.loadSnapshot(arguments, remotePath)
	if errno != 0 {
		return &nfsv4.Readdir4res_default{Status: convertErrno(errno)}
	}
	result := &nfsv4.Readdir4res_NFS4_OK{}
	binary.BigEndian.PutUint64(result.Resok4.Cookieverf[:], id)
	size, next, bits := result.GetEncodedSizeBytes(), &result.Resok4.Reply.Entries, listBits(arguments.AttrRequest)
	for index := max(arguments.Cookie, firstCookie-1) - (firstCookie - 1); index < uint64(len(listed.entries)); index++ {
		attributes, name := listed.entries[index], listed.entries[index].Name
		// The client would take outdated attributes for new ones.
		if c.drive.ChangeCount() != listed.changeCount {
			if attributes, errno = c.drive.Stat(c.ctx, drive.Target{Path: path.Join(remotePath, name)}); errno == syscall.ENOENT {
				continue
			} else if errno != 0 {
				return &nfsv4.Readdir4res_default{Status: convertErrno(errno)}
			}
		}
		entry := &nfsv4.Entry4{Cookie: index + firstCookie, Name: name, Attrs: c.describeNode(c.recordChild(c.current, name, attributes)).encodeAttributes(bits)}
		if size += entry.GetEncodedSizeBytes(); size > int(arguments.Maxcount) {
			if result.Resok4.Reply.Entries == nil {
				return &nfsv4.Readdir4res_default{Status: nfsv4.NFS4ERR_TOOSMALL}
			}
			return result
		}
		*next, next = entry, &entry.Nextentry
	}
	result.Resok4.Reply.Eof = true
	return result
}
