package nfs

import (
	"math"
	"slices"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
)

// Byte-range locks apply within the mount, as those of FUSE do. A client polls for one that it was denied.

// locker is the state of one lock owner in one file.
type locker struct {
	id    nfsv4.Stateid4
	open  *openState
	owner string
}

// rangeLock covers the bytes from start to end, exclusive. The locks of one owner do not overlap.
type rangeLock struct {
	owner       string
	start, end  uint64
	isExclusive bool
}

func newRangeLock(owner string, kind nfsv4.NfsLockType4, offset, length uint64) rangeLock {
	isExclusive := kind == nfsv4.WRITE_LT || kind == nfsv4.WRITEW_LT
	return rangeLock{owner: owner, start: offset, end: offset + min(length, math.MaxUint64-offset), isExclusive: isExclusive}
}

func (l rangeLock) overlaps(other rangeLock) bool { return l.start < other.end && other.start < l.end }

// findConflictLocked returns a lock of another owner that excludes requested, or nil.
func (c *compound) findConflictLocked(requested rangeLock) *nfsv4.Lock4denied {
	for _, held := range c.current.locks {
		if held.owner == requested.owner || !held.overlaps(requested) || (!held.isExclusive && !requested.isExclusive) {
			continue
		}
		denied := &nfsv4.Lock4denied{Offset: held.start, Length: held.end - held.start, Locktype: nfsv4.READ_LT, Owner: nfsv4.StateOwner4{Clientid: c.instanceID, Owner: []byte(held.owner)}}
		if held.end == math.MaxUint64 {
			denied.Length = math.MaxUint64
		}
		if held.isExclusive {
			denied.Locktype = nfsv4.WRITE_LT
		}
		return denied
	}
	return nil
}

// removeRangeLocked ends the locks of the owner of removed within it.
func (n *node) removeRangeLocked(removed rangeLock) {
	var kept []rangeLock
	for _, held := range n.locks {
		if held.owner != removed.owner || !held.overlaps(removed) {
			kept = append(kept, held)
			continue
		}
		before, after := held, held
		before.end, after.start = removed.start, removed.end
		kept = append(kept, slices.DeleteFunc([]rangeLock{before, after}, func(part rangeLock) bool { return part.start >= part.end })...)
	}
	n.locks = kept
}

// findLockerLocked returns nil for an unknown state. A new locker is not in s.lockers yet.
func (s *Server) findLockerLocked(reference nfsv4.Locker4) *locker {
	first, isFirst := reference.(*nfsv4.Locker4_TRUE)
	if !isFirst {
		return s.lockers[reference.(*nfsv4.Locker4_FALSE).LockOwner.LockStateid.Other]
	}
	open, owner := s.opens[first.OpenOwner.OpenStateid.Other], string(first.OpenOwner.LockOwner.Owner)
	if open == nil {
		return nil
	}
	return &locker{id: s.createStateIDLocked(), open: open, owner: owner}
}

func (c *compound) lockRange(arguments *nfsv4.Lock4args) nfsv4.Lock4res {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	holder := c.findLockerLocked(arguments.Locker)
	if holder == nil || holder.open.file != c.current {
		return &nfsv4.Lock4res_default{Status: nfsv4.NFS4ERR_BAD_STATEID}
	}
	requested := newRangeLock(holder.owner, arguments.Locktype, arguments.Offset, arguments.Length)
	if denied := c.findConflictLocked(requested); denied != nil {
		return &nfsv4.Lock4res_NFS4ERR_DENIED{Denied: *denied}
	}
	c.current.removeRangeLocked(requested)
	c.current.locks, c.lockers[holder.id.Other] = append(c.current.locks, requested), holder
	holder.id.Seqid++
	return &nfsv4.Lock4res_NFS4_OK{Resok4: nfsv4.Lock4resok{LockStateid: holder.id}}
}

func (c *compound) testLock(arguments *nfsv4.Lockt4args) nfsv4.Lockt4res {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if denied := c.findConflictLocked(newRangeLock(string(arguments.Owner.Owner), arguments.Locktype, arguments.Offset, arguments.Length)); denied != nil {
		return &nfsv4.Lockt4res_NFS4ERR_DENIED{Denied: *denied}
	}
	return &nfsv4.Lockt4res_NFS4_OK{}
}

// unlockRange accepts an unknown state, whose locks have ended with its open.
func (c *compound) unlockRange(arguments *nfsv4.Locku4args) nfsv4.Locku4res {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	holder := c.lockers[arguments.LockStateid.Other]
	if holder == nil {
		return &nfsv4.Locku4res_NFS4_OK{LockStateid: arguments.LockStateid}
	}
	holder.open.file.removeRangeLocked(newRangeLock(holder.owner, arguments.Locktype, arguments.Offset, arguments.Length))
	holder.id.Seqid++
	return &nfsv4.Locku4res_NFS4_OK{LockStateid: holder.id}
}

// releaseLockOwner forgets the states of owner that have no lock.
func (s *Server) releaseLockOwner(owner string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeLockersLocked(func(holder *locker) bool {
		return holder.owner == owner && !slices.ContainsFunc(holder.open.file.locks, func(held rangeLock) bool { return held.owner == owner })
	})
}

func (s *Server) removeLockersLocked(isSelected func(*locker) bool) {
	for key, holder := range s.lockers {
		if isSelected(holder) {
			holder.open.file.removeRangeLocked(rangeLock{owner: holder.owner, end: math.MaxUint64})
			delete(s.lockers, key)
		}
	}
}
