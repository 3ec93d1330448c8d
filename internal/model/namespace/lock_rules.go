package namespace

import (
	"cmp"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// This file applies locks to the changes of files. Each operation on a content register passes applyLockRules, which
// records in it what this device knows of the lock. The fold therefore never consults the present holder.

// lockPolicy says what a plan does with a change of a file that another device has locked.
type lockPolicy uint8

const (
	// refuseAgainstLock fails the command.
	refuseAgainstLock lockPolicy = iota
	// recordAgainstLock saves the change so that it supersedes nothing, for one that has already happened on a disk.
	recordAgainstLock
	// overrideLock makes the change, for an administrator's revert.
	overrideLock
)

func (r *resolver) isForeignLock(lock *Lock) bool {
	return lock != nil && lock.Holder != r.namespace.options.Self
}

// checkUnlocked refuses a change of target, which may be nil, or of a file below it that another device has locked.
func (r *resolver) checkUnlocked(target *item) error {
	items := []*item{target}
	if target != nil && target.isDirectory() {
		items = r.listLockedItems(target.path)
	}
	for _, next := range items {
		if lock := r.findItemLock(next); r.isForeignLock(lock) {
			return r.namespace.NewLockedError(next.path, lock)
		}
	}
	return nil
}

// checkLockPolicy is checkUnlocked for a plan that refuses changes against a lock.
func (p *plan) checkLockPolicy(target *item) error {
	if p.lockPolicy != refuseAgainstLock {
		return nil
	}
	return p.checkUnlocked(target)
}

// maxLockedItemLookupCount is the number of files after which a plan reads all locked files of the project instead.
const maxLockedItemLookupCount = 8

// lockedItemIndex is the state of findLockedItem.
type lockedItemIndex struct {
	lookupCount int
	// items is nil until lookupCount exceeds maxLockedItemLookupCount.
	items map[blob.Ref]*item
}

// findLockedItem returns the item that has the real name of permanode, or nil unless that is locked.
func (r *resolver) findLockedItem(permanode blob.Ref) *item {
	index := &r.lockedItems
	if index.lookupCount++; index.lookupCount <= maxLockedItemLookupCount {
		if path, isListed := r.view.GetPath(permanode); isListed {
			if found := r.findItem(path); r.findItemLock(found) != nil {
				return found
			}
		}
		return nil
	}
	if index.items == nil {
		index.items = map[blob.Ref]*item{}
		for _, locked := range r.listLockedItems("") {
			for _, owner := range locked.listLockOwners() {
				index.items[owner.Permanode] = locked
			}
		}
	}
	return index.items[permanode]
}

// applyLockRules modifies an operation on an existing permanode, or fails the plan.
func (p *plan) applyLockRules(operation *claim.Operation) {
	isMoveTombstone := operation.Key == claim.KeyMovedContent && operation.Value == nil
	if operation.Key != claim.KeyContent && !isMoveTombstone {
		return
	}
	locked := p.findLockedItem(operation.Permanode)
	lock := p.findItemLock(locked)
	isNewVersion := operation.Value != nil && operation.Rank == nil
	isViolation := p.isForeignLock(lock) && p.lockPolicy != overrideLock && (changesVersion(operation, locked) || p.removesLockOwner(operation, locked))
	switch {
	case isViolation && p.lockPolicy == refuseAgainstLock:
		p.err = cmp.Or(p.err, p.namespace.NewLockedError(locked.path, lock))
	case isViolation && isMoveTombstone:
		operation.Supersedes = nil
	case isViolation:
		p.demoteOperation(operation, isNewVersion, locked.head.LockLevel.Lower())
	case isNewVersion:
		level := p.view.GetLockLevel(operation.Permanode, operation.Supersedes)
		if lock != nil && !p.isForeignLock(lock) {
			level = max(level, locked.head.LockLevel).Raise(lock.IsConfirmed)
		}
		operation.Value = claim.SetLockLevel(operation.Value, level)
	}
}

// changesVersion reports whether operation can give the name of listed other bytes, or none.
func changesVersion(operation *claim.Operation, listed *item) bool {
	_, isMember := listed.findMember(operation.Permanode)
	switch {
	case operation.Key == claim.KeyMovedContent:
		return isMember
	case operation.Value != nil && getContentID(&fold.Head{Value: operation.Value}) == getContentID(&listed.head):
		return false
	case operation.Value != nil && operation.Rank == nil:
		return true
	}
	listedClaims := fold.ListClaims(listed.head)
	return isMember && slices.ContainsFunc(operation.Supersedes, func(claimRef blob.Ref) bool { return slices.Contains(listedClaims, claimRef) })
}

// removesLockOwner reports whether operation deletes a conflict copy through which alone listed is locked. A
// locked file becomes such a copy if a concurrent add outranks it.
func (r *resolver) removesLockOwner(operation *claim.Operation, listed *item) bool {
	if operation.Value != nil || len(r.listLockClaims(operation.Permanode)) == 0 {
		return false
	}
	remaining := r.findLock(listed.members...)
	return remaining == nil || remaining.Holder != r.findItemLock(listed).Holder
}

// demoteOperation makes a change against a lock supersede only earlier such changes. A save becomes a conflict
// copy. A delete names the initial state, so it is reported like one that a concurrent edit has overridden.
func (p *plan) demoteOperation(operation *claim.Operation, isNewVersion bool, level claim.LockLevel) {
	operation.Rank, operation.Repeats = nil, nil
	if !isNewVersion {
		operation.Value, operation.Supersedes = nil, []blob.Ref{{}}
		return
	}
	operation.Value = claim.SetLockLevel(operation.Value, level)
	operation.Supersedes = slices.DeleteFunc(operation.Supersedes, func(claimRef blob.Ref) bool {
		version, _ := p.view.GetVersion(operation.Permanode, claimRef)
		return version.LockLevel > level
	})
}

// isLockedWithoutContentHead reports whether another device has locked current, and only a move lists it. Any
// content head would then take its place, so a save against the lock needs a permanode of its own.
func (r *resolver) isLockedWithoutContentHead(current *item) bool {
	return r.isForeignLock(r.findItemLock(current)) &&
		slices.ContainsFunc(current.members, func(member fold.Child) bool { return r.isListedByMove(current, member) })
}

// selectAddLevel returns the level of a new file under the name of current, which may be nil.
func (p *plan) selectAddLevel(current *item) claim.LockLevel {
	switch lock := p.findItemLock(current); {
	case current == nil:
		return 0
	case p.isForeignLock(lock):
		return current.head.LockLevel.Lower()
	case lock != nil:
		return current.head.LockLevel.Raise(lock.IsConfirmed)
	}
	return max(current.head.LockLevel, 0)
}

// checkMoveLock refuses the move of a file that another device has locked, unless the file takes its lock along. One that
// replaces target ends, and one side of a conflict leaves a permanode of its name behind.
func (r *resolver) checkMoveLock(source, target *item) error {
	hasConflict := len(source.siblings) > len(source.members) ||
		slices.ContainsFunc(source.members, func(member fold.Child) bool { return member.HasOtherVersions() })
	if source.isDirectory() || (target == nil && !hasConflict) {
		return nil
	}
	return r.checkUnlocked(source)
}

// carryLock moves this device's lock of source to moved, the result of its move, if a conflict copy stays behind.
func (p *plan) carryLock(source *item, moved *Entry, staying []fold.Child) {
	lock := p.findItemLock(source)
	if lock == nil || p.isForeignLock(lock) || len(staying) == 0 {
		return
	}
	p.addOperations(p.replaceHeads(moved.Permanode, claim.KeyLock, claim.EncodeLock(lock.IsConfirmed)))
	for _, owner := range staying {
		p.clearRegisters(owner.Permanode, claim.KeyLock)
	}
}
