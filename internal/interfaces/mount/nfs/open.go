package nfs

import (
	"encoding/binary"
	"math"
	"slices"
	"syscall"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/adapter"
)

// maxOpenAttemptCount bounds the attempts of an OPEN whose name other devices keep changing.
const maxOpenAttemptCount = 4

// stateKey is the constant part of a state id.
type stateKey = [nfsv4.NFS4_OTHER_SIZE]byte

// openState is the access of one owner to one file. A client has an owner for each user, not for each descriptor.
type openState struct {
	id     nfsv4.Stateid4
	file   *node
	owner  string
	access uint32
}

func (s *Server) createStateIDLocked() (id nfsv4.Stateid4) {
	binary.BigEndian.PutUint64(id.Other[:], s.createIDLocked())
	binary.BigEndian.PutUint32(id.Other[8:], uint32(s.instanceID))
	return id
}

// creation is how an OPEN creates its file.
type creation struct {
	isRequested, isExclusive bool
	verifier                 nfsv4.Verifier4
	attributes               nfsv4.Fattr4
}

func decodeCreation(flag nfsv4.Openflag4) creation {
	create, isRequested := flag.(*nfsv4.Openflag4_OPEN4_CREATE)
	if !isRequested {
		return creation{}
	}
	switch how := create.How.(type) {
	case *nfsv4.Createhow4_UNCHECKED4:
		return creation{isRequested: true, attributes: how.Createattrs}
	case *nfsv4.Createhow4_GUARDED4:
		return creation{isRequested: true, isExclusive: true, attributes: how.Createattrs}
	case *nfsv4.Createhow4_EXCLUSIVE4:
		return creation{isRequested: true, isExclusive: true, verifier: how.Createverf}
	}
	return creation{isRequested: true, isExclusive: true}
}

func (c *compound) openFile(arguments *nfsv4.Open4args) nfsv4.Open4res {
	byName, isByName := arguments.Claim.(*nfsv4.OpenClaim4_CLAIM_NULL)
	if !isByName {
		return &nfsv4.Open4res_default{Status: nfsv4.NFS4ERR_NO_GRACE} // No state outlasts the server.
	}
	c.pathMutex.RLock()
	defer c.pathMutex.RUnlock()
	parent, access, create := c.current, arguments.ShareAccess&nfsv4.OPEN4_SHARE_ACCESS_BOTH, decodeCreation(arguments.Openhow)
	change, code := decodeChange(create.attributes)
	if code != statusOK {
		return &nfsv4.Open4res_default{Status: code}
	}
	opened, isCreated, code := c.openName(byName.File, access, create, change)
	if code != statusOK {
		return &nfsv4.Open4res_default{Status: code}
	}
	result := nfsv4.Open4resok{Rflags: nfsv4.OPEN4_RESULT_LOCKTYPE_POSIX, Delegation: &nfsv4.OpenDelegation4_OPEN_DELEGATE_NONE{}}
	if c.current = c.findRemovedFile(byName.File); c.current == nil {
		c.current = c.recordChild(parent, byName.File, opened.Attributes)
	}
	if isCreated {
		result.Cinfo, result.Attrset = c.recordChange(parent), create.attributes.Attrmask
		if change.SetsModTime || change.Size > 0 {
			code = c.applyChange(change)
		}
	} else {
		changeCount := c.describeNode(parent).changeCount
		if result.Cinfo = (nfsv4.ChangeInfo4{Atomic: true, Before: changeCount, After: changeCount}); change.SetsSize && change.Size == 0 {
			result.Attrset = newBitmap(nfsv4.FATTR4_SIZE)
		}
	}
	if code != statusOK {
		opened.Release()
		return &nfsv4.Open4res_default{Status: code}
	}
	result.Stateid = c.addOpen(opened, string(arguments.Owner.Owner), access, create.verifier)
	return &nfsv4.Open4res_NFS4_OK{Resok4: result}
}

// openName opens the child name of c.current. Of change it applies the executable bit of a new file, and a size of 0.
func (c *compound) openName(name string, access uint32, create creation, change drive.ChangeRequest) (opened *adapter.Handle, isCreated bool, code status) {
	remotePath, code := c.getChildPath(c.current, name)
	if code != statusOK {
		return nil, false, code
	}
	isReader := access&nfsv4.OPEN4_SHARE_ACCESS_READ != 0
	request := drive.OpenRequest{Target: drive.Target{Path: remotePath}, IsWriter: access&nfsv4.OPEN4_SHARE_ACCESS_WRITE != 0, Truncates: change.SetsSize && change.Size == 0}
	if removed := c.findRemovedFile(name); removed != nil {
		request.Target, request.AcceptsReplaced, create = c.getTarget(removed), true, creation{}
	}
	for range maxOpenAttemptCount {
		var errno syscall.Errno
		if create.isRequested {
			creating := request
			creating.Creates, creating.IsExclusive, creating.IsExecutable = true, true, change.IsExecutable
			if opened, errno = c.drive.Open(c.ctx, creating, isReader); errno == 0 {
				return opened, true, statusOK
			}
			// A file that cannot be changed can be read by an open that would create it.
			isPresent := errno == syscall.EEXIST || errno == syscall.EACCES || errno == syscall.EROFS
			if !isPresent || (create.isExclusive && !c.isRepeatedCreation(remotePath, create.verifier)) {
				return nil, false, convertErrno(errno)
			}
		}
		creationErrno := errno
		switch opened, errno = c.drive.Open(c.ctx, request, isReader); {
		case errno == syscall.ESTALE:
			if attributes, _ := c.drive.Stat(c.ctx, request.Target); attributes.Type == apitype.TypeSymlink {
				return nil, false, nfsv4.NFS4ERR_SYMLINK
			}
		case errno == syscall.ENOENT && create.isRequested && creationErrno != syscall.EEXIST:
			return nil, false, convertErrno(creationErrno)
		case errno != syscall.ENOENT || !create.isRequested:
			return opened, false, convertErrno(errno)
		}
	}
	return nil, false, nfsv4.NFS4ERR_STALE
}

// isRepeatedCreation reports whether the exclusive OPEN with verifier has created the file at remotePath.
func (c *compound) isRepeatedCreation(remotePath string, verifier nfsv4.Verifier4) bool {
	attributes, _ := c.drive.Stat(c.ctx, drive.Target{Path: remotePath}) // A failure gives no FileID.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	open := c.openFiles[attributes.FileID]
	return open != nil && verifier != nfsv4.Verifier4{} && open.createVerifier == verifier
}

// addOpen takes opened, which is a handle of c.current with access.
func (c *compound) addOpen(opened *adapter.Handle, owner string, access uint32, verifier nfsv4.Verifier4) nfsv4.Stateid4 {
	n := c.current
	n.handleMutex.Lock()
	defer n.handleMutex.Unlock()
	shared := &n.reader
	if access&nfsv4.OPEN4_SHARE_ACCESS_WRITE != 0 {
		shared = &n.writer
	}
	if *shared == nil {
		*shared = opened
	} else {
		opened.Release()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(n.opens, func(state *openState) bool { return state.owner == owner })
	if index < 0 {
		added := &openState{id: c.createStateIDLocked(), file: n, owner: owner}
		index, n.opens, c.opens[added.id.Other], c.openFiles[n.id] = len(n.opens), append(n.opens, added), added, n
	}
	if verifier != (nfsv4.Verifier4{}) {
		n.createVerifier = verifier
	}
	state := n.opens[index]
	state.access, state.id.Seqid = state.access|access, state.id.Seqid+1
	return state.id
}

// restrictOpen limits a state to access, and ends it for 0. After the last writer, the drive publishes the file.
func (c *compound) restrictOpen(id nfsv4.Stateid4, access uint32) (next nfsv4.Stateid4, isKnown bool) {
	n := c.current
	n.handleMutex.Lock()
	defer n.handleMutex.Unlock()
	c.mutex.Lock()
	state := c.opens[id.Other]
	if isKnown = state != nil && state.file == n; isKnown {
		state.access, state.id.Seqid = state.access&access, state.id.Seqid+1
		if id = state.id; access == 0 {
			c.removeOpenLocked(state)
		}
	}
	var remaining uint32
	for _, other := range n.opens {
		remaining |= other.access
	}
	c.mutex.Unlock()
	if n.writer != nil && remaining&nfsv4.OPEN4_SHARE_ACCESS_WRITE == 0 {
		if remaining != 0 && n.reader == nil {
			n.reader, _ = c.reopenFile(false) // Each READ repeats it after a failure.
		}
		n.writer.Release()
		n.writer = nil
	}
	if n.reader != nil && remaining == 0 {
		n.reader.Release()
		n.reader = nil
	}
	return id, isKnown
}

func (s *Server) removeOpenLocked(state *openState) {
	n := state.file
	s.removeLockersLocked(func(holder *locker) bool { return holder.open == state })
	delete(s.opens, state.id.Other)
	if n.opens = slices.DeleteFunc(n.opens, func(other *openState) bool { return other == state }); len(n.opens) == 0 {
		delete(s.openFiles, n.id)
		s.files.Add(n.id, n)
	}
}

// reopenFile opens c.current, with or without a name.
func (c *compound) reopenFile(isWriter bool) (*adapter.Handle, syscall.Errno) {
	return c.drive.Open(c.ctx, drive.OpenRequest{Target: c.getTarget(c.current), IsWriter: isWriter, AcceptsReplaced: true}, !isWriter)
}

func (c *compound) downgradeOpen(arguments *nfsv4.OpenDowngrade4args) nfsv4.OpenDowngrade4res {
	id, isKnown := c.restrictOpen(arguments.OpenStateid, arguments.ShareAccess)
	if !isKnown {
		return &nfsv4.OpenDowngrade4res_default{Status: nfsv4.NFS4ERR_BAD_STATEID}
	}
	return &nfsv4.OpenDowngrade4res_NFS4_OK{Resok4: nfsv4.OpenDowngrade4resok{OpenStateid: id}}
}

// closeFile accepts an unknown state, which a repeated call has.
func (c *compound) closeFile(id nfsv4.Stateid4) nfsv4.Close4res {
	id, _ = c.restrictOpen(id, 0)
	return &nfsv4.Close4res_NFS4_OK{OpenStateid: id}
}

// useHandle calls use with a handle of c.current. It needs no state id: a client may send none for a mapped file.
func (c *compound) useHandle(isWriter bool, use func(*adapter.Handle) syscall.Errno) status {
	n := c.current
	n.handleMutex.RLock()
	defer n.handleMutex.RUnlock()
	switch {
	case n.reader != nil && !isWriter:
		return convertErrno(use(n.reader))
	case n.writer != nil:
		return convertErrno(use(n.writer))
	}
	opened, errno := c.reopenFile(isWriter)
	if errno == 0 {
		defer opened.Release()
		errno = use(opened)
	}
	return convertErrno(errno)
}

func (c *compound) readFile(arguments *nfsv4.Read4args) nfsv4.Read4res {
	count, length := int(min(arguments.Count, maxTransferSize)), 0
	buffer := make([]byte, count)
	if code := c.useHandle(false, func(opened *adapter.Handle) (errno syscall.Errno) {
		length, errno = opened.ReadAt(buffer, int64(min(arguments.Offset, math.MaxInt64-maxTransferSize)))
		return errno
	}); code != statusOK {
		return &nfsv4.Read4res_default{Status: code}
	}
	return &nfsv4.Read4res_NFS4_OK{Resok4: nfsv4.Read4resok{Eof: length < count, Data: buffer[:length]}}
}

// writeFile needs no new verifier after a restart of the peer, because a write that has returned survives a kill.
func (c *compound) writeFile(arguments *nfsv4.Write4args) nfsv4.Write4res {
	result := nfsv4.Write4resok{Count: uint32(len(arguments.Data)), Committed: nfsv4.UNSTABLE4, Writeverf: c.getVerifier()}
	if code := c.useHandle(true, func(opened *adapter.Handle) syscall.Errno {
		errno := opened.WriteAt(arguments.Data, int64(min(arguments.Offset, math.MaxInt64/2)))
		if errno != 0 || arguments.Stable == nfsv4.UNSTABLE4 {
			return errno
		}
		result.Committed = nfsv4.FILE_SYNC4
		return opened.Sync()
	}); code != statusOK {
		return &nfsv4.Write4res_default{Status: code}
	}
	return &nfsv4.Write4res_NFS4_OK{Resok4: result}
}

func (c *compound) commitFile() nfsv4.Commit4res {
	if code := c.useHandle(false, (*adapter.Handle).Sync); code != statusOK {
		return &nfsv4.Commit4res_default{Status: code}
	}
	return &nfsv4.Commit4res_NFS4_OK{Resok4: nfsv4.Commit4resok{Writeverf: c.getVerifier()}}
}
