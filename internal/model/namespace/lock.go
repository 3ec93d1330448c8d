package namespace

import (
	"cmp"
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// LockClaim is one device's claim to the lock of a file.
type LockClaim struct {
	Rank      claim.Rank
	Holder    claim.DeviceID
	WriteTime int64
	// IsConfirmed records that other devices agreed to it.
	IsConfirmed bool
}

// Lock is the lock of a file or a bundle.
type Lock struct {
	LockClaim
	// Losers are the other devices that claimed it concurrently.
	Losers []claim.DeviceID
}

// SelectLock returns the lock that concurrent claims give, or nil for none. A confirmed claim outranks the
// others, and then the later one wins.
func SelectLock(claims []LockClaim) *Lock {
	if len(claims) == 0 {
		return nil
	}
	lock := &Lock{LockClaim: claims[0]}
	for _, next := range claims[1:] {
		isLater := next.IsConfirmed == lock.IsConfirmed && next.Rank.Compare(lock.Rank) > 0
		if isLater || (next.IsConfirmed && !lock.IsConfirmed) {
			lock.LockClaim = next
		}
	}
	for _, next := range claims {
		if next.Holder != lock.Holder && !slices.Contains(lock.Losers, next.Holder) {
			lock.Losers = append(lock.Losers, next.Holder)
		}
	}
	return lock
}

// listLockClaims omits the claims of devices that are revoked or lack write access, and so cannot end them.
func (r *resolver) listLockClaims(permanodes ...blob.Ref) (claims []LockClaim) {
	mayWrite := r.namespace.options.MayWrite
	for _, permanode := range permanodes {
		for _, head := range r.view.ListLockHeads(permanode) {
			if !r.namespace.isRevoked(head.Author) && (mayWrite == nil || mayWrite(head.Author, r.project)) {
				claims = append(claims, LockClaim{
					Rank: head.Rank, Holder: head.Author, WriteTime: head.WriteTime, IsConfirmed: claim.IsLockConfirmed(head.Value),
				})
			}
		}
	}
	return claims
}

// findLock returns the lock of the file that has members, or nil. That of a deleted file has no effect.
func (r *resolver) findLock(members ...fold.Child) *Lock {
	var claims []LockClaim
	for index := range members {
		if member := &members[index]; !member.IsDeleted() {
			claims = append(claims, r.listLockClaims(member.Permanode)...)
		}
	}
	return SelectLock(claims)
}

// CheckUnlocked returns errcode.Locked if another device holds the lock of entry.
func (n *Namespace) CheckUnlocked(entry Entry) error {
	if entry.Lock != nil && entry.Lock.Holder != n.options.Self {
		return n.NewLockedError(cmp.Or(entry.BundlePath, entry.Path), entry.Lock)
	}
	return nil
}

// NewLockedError returns the errcode.Locked error for the file at path.
func (n *Namespace) NewLockedError(path string, lock *Lock) error {
	return errcode.Locked.Errorf(`%.200q is locked by %s; ask them to run "pmesh unlock", or end the lock with "pmesh unlock --force"`,
		path, n.options.DescribeDevice(lock.Holder))
}

// LockTarget is a listed file or bundle.
type LockTarget struct {
	Project claim.ProjectID
	Path    string
	// Permanodes is in ascending order.
	Permanodes []blob.Ref
}

// FindLockTarget returns the file at path, or the bundle that contains path. A conflict copy stands for its real name.
func (n *Namespace) FindLockTarget(ctx context.Context, project claim.ProjectID, path string) (target LockTarget, err error) {
	err = n.runQuery(ctx, project, path, func(r *resolver, path string) error {
		found := r.findItem(path)
		if parent := r.findAncestor(slashpath.GetParent(r.findFirstAbsent(path))); found == nil && parent.head.Content().IsBundle() {
			found = parent
		}
		if found != nil && found.isConflict {
			found = r.findItem(found.getRealPath())
		}
		switch {
		case found == nil:
			return newNotFoundError(path)
		case found.isDirectory():
			return errcode.Conflict.Errorf("path %.200q is a directory; only a file or a bundle can be locked", path)
		}
		target = LockTarget{Project: project, Path: found.path, Permanodes: listPermanodes(found.listLockOwners())}
		return nil
	})
	return target, err
}

// LockState is what one device knows of the lock of a file.
type LockState struct {
	Claims []LockClaim
	// Stored has those of the queried claims that the device has, whether or not they have ended.
	Stored []blob.Ref
}

// ReadLockState returns the current claims to the lock of permanodes, and which of the queried claims have arrived.
func (n *Namespace) ReadLockState(ctx context.Context, project claim.ProjectID, permanodes, queried []blob.Ref) (state LockState, err error) {
	err = n.runQuery(ctx, project, "", func(r *resolver, _ string) error {
		state.Claims = r.listLockClaims(permanodes...)
		for _, claimRef := range queried {
			if slices.ContainsFunc(permanodes, func(permanode blob.Ref) bool {
				_, isStored := r.view.GetOperation(permanode, claim.KeyLock, claimRef)
				return isStored
			}) {
				state.Stored = append(state.Stored, claimRef)
			}
		}
		return nil
	})
	return state, err
}

// SaveLock writes this device's claim to the lock of target, and returns its ref. It fails with errcode.Locked if
// another device has a claim that is not among ended, which are those that other devices know to have ended.
func (n *Namespace) SaveLock(ctx context.Context, target LockTarget, isConfirmed bool, ended []blob.Ref) (blob.Ref, error) {
	summary, err := n.runCommand(ctx, target.Project, []string{target.Path}, func(p *plan) error {
		current := SelectLock(slices.DeleteFunc(p.listLockClaims(target.Permanodes...), func(other LockClaim) bool {
			return slices.Contains(ended, other.Rank.Ref)
		}))
		if current != nil && current.Holder != n.options.Self {
			return n.NewLockedError(target.Path, current)
		}
		for _, permanode := range target.Permanodes {
			p.addOperations(p.replaceHeads(permanode, claim.KeyLock, claim.EncodeLock(isConfirmed)))
		}
		return nil
	})
	return summary.Claim, err
}

// UnlockMode selects the claims that EndLock ends.
type UnlockMode uint8

const (
	// UnlockOwn ends the lock if this device holds it, and otherwise the claim with which it lost.
	UnlockOwn UnlockMode = iota
	// UnlockForced ends the lock, whoever holds it.
	UnlockForced
	// UnlockWithdrawn ends only the claims of this device, even if they have won.
	UnlockWithdrawn
)

// EndLock returns the ref of the claim that it writes, which is zero if target has no lock. It fails with
// errcode.Locked if another device holds the lock, and mode ends no claim.
func (n *Namespace) EndLock(ctx context.Context, target LockTarget, mode UnlockMode) (blob.Ref, error) {
	self := n.options.Self
	summary, err := n.runCommand(ctx, target.Project, []string{target.Path}, func(p *plan) error {
		lock := SelectLock(p.listLockClaims(target.Permanodes...))
		if lock == nil {
			return nil
		}
		isHolder := lock.Holder == self
		if mode == UnlockOwn && !isHolder && !slices.Contains(lock.Losers, self) {
			return n.NewLockedError(target.Path, lock)
		}
		endsAll := mode == UnlockForced || (mode == UnlockOwn && isHolder)
		for _, permanode := range target.Permanodes {
			ended := excludeHeads(p.view.ListLockHeads(permanode), func(head fold.Head) bool { return !endsAll && head.Author != self })
			if len(ended) == 0 {
				continue
			}
			operations := []claim.Operation{newOperation(permanode, claim.KeyLock, nil, ended)}
			if endsAll && !isHolder {
				operations = append(operations, newOperation(permanode, claim.KeyForcedUnlock, lock.Holder[:], nil))
			}
			p.addOperations(operations...)
		}
		return nil
	})
	return summary.Claim, err
}

// ListLocks returns the locked files and bundles at or below path, ordered by path.
func (n *Namespace) ListLocks(ctx context.Context, project claim.ProjectID, path string) (entries []Entry, err error) {
	err = n.runQuery(ctx, project, path, func(r *resolver, path string) error {
		if _, err := r.requireItem(path); err != nil {
			return err
		}
		for _, locked := range r.listLockedItems(path) {
			entry, err := r.buildEntry(locked)
			if err != nil {
				return err
			}
			entries = append(entries, entry)
		}
		return nil
	})
	return entries, err
}

func (r *resolver) listLockedItems(top string) (items []*item) {
	var paths []string
	for permanode := range r.view.ScanLocked() {
		if path, isListed := r.view.GetPath(permanode); isListed && slashpath.Contains(top, path) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		if found := r.findItem(path); found != nil && r.findItemLock(found) != nil {
			items = append(items, found)
		}
	}
	return items
}

// findItemLock returns nil for a directory and for a conflict copy, whose changes leave the locked version as it is.
func (r *resolver) findItemLock(source *item) *Lock {
	if source == nil || source.isDirectory() || source.isConflict {
		return nil
	}
	return r.findLock(source.listLockOwners()...)
}

// listLockOwners returns all files that share the name of i, so that a concurrent add under that name hides no lock.
func (i *item) listLockOwners() []fold.Child {
	if len(i.siblings) > 0 {
		return i.siblings
	}
	return i.members
}
