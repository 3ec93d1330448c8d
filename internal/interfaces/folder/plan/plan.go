// Package plan decides how a synced folder gets from its three trees to three equal ones.
//
// The local tree is the disk, the remote tree is the project, and the synced tree is what the two last
// had in common. A node has a location and a value in each. A local difference from the synced tree is
// published with the synced version as its base, so the fold does all merging. A remote difference is
// applied only to a local entry that equals the synced one.
//
// Planner.PlanNode is a pure function: it changes nothing, and reads neither the disk nor a clock.
package plan

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// OrphanTimeoutFactor makes an orphan wait longer than a conflict copy, because local files are moved into it.
	OrphanTimeoutFactor = 15

	restoredReason = "this device was restored and waits for a connection to learn which version is newer"
)

// Store is the planner's read-only view of this peer's claims and content.
type Store interface {
	IsComplete(root tree.Root) bool
	HasClaim(version state.Version) bool
	// NeedsRepair reports whether the store has lost content that it is meant to hold.
	NeedsRepair(version state.Version) bool
	// IsErased reports whether this device has given up the bytes of version because of a purge.
	IsErased(version state.Version) bool
	// IsHidden reports whether a purge, and not only a prune, covers version.
	IsHidden(version state.Version) bool
	// HadLocation reports whether a claim has put the recorded permanode of node where its local entry is.
	HadLocation(node *Node) bool
	// IsEditOfRecord reports whether the doubted file of node is no copy of a version, and can only have been made from the recorded one.
	IsEditOfRecord(node *Node) bool
	// FindRepeatedVersion returns a stored version whose bytes the lost, recorded version of node has only repeated, or nil.
	FindRepeatedVersion(node *Node) *state.Version
}

// Planner is the input of PlanNode.
type Planner struct {
	Trees  *Trees
	Store  Store
	Header state.Header
	Now    time.Time
	// IsScanComplete reports that every known change has been observed. IsStarting holds until it first does.
	IsScanComplete, IsStarting bool
	// HasUnreviewedDirectory reports a missing directory whose files do not count as missing yet.
	HasUnreviewedDirectory bool
	// IsRollbackSuspected holds while it is undecided whether the offline changes come from a restored backup.
	IsRollbackSuspected bool
	// IsReconciled reports that this peer has compared claims with one that has caught up, or that there is no other.
	IsReconciled bool
	// ClaimTimeout is how long a conflict copy waits for an absent claim that may remove it.
	ClaimTimeout time.Duration
	// OrphanDeadline is the latest time until which an orphan waits.
	OrphanDeadline time.Time
}

// PlanNode returns the next operation of node.
func (p *Planner) PlanNode(node *Node) Operation {
	operation := p.selectOperation(node)
	if first := p.findPrecedingVersion(node, operation); first != nil {
		operation = p.waitForVersion(first)
	}
	if operation.Node == nil {
		operation.Node = node
	}
	return operation
}

func (p *Planner) selectOperation(node *Node) Operation {
	switch {
	case node.IsRoot() || node.IsIgnored() || (node.Synced == nil && node.Local == nil && node.Remote == nil):
		return Operation{}
	case node.Obstacle != nil:
		return newWait(*node.Obstacle)
	case node.Failure != nil:
		return newWait(*node.Failure)
	case p.IsSynced(node):
		return Operation{}
	case node.IsSuspect && node.IsOnDisk() && node.Local.Content == nil:
		return p.planRead(node) // An unrecorded ancestor waits for the result.
	}
	if blocker := FindUnverifiedAncestor(node); blocker != nil {
		if blocker.Obstacle != nil && blocker.Obstacle.Cause == CauseNotice {
			return newWait(Wait{Cause: CauseNotice, Blocker: blocker})
		}
		return waitForNode(blocker)
	}
	switch {
	case node.Synced == nil && node.Local == nil:
		return p.planIncoming(node)
	case node.Synced == nil:
		return p.planUnrecorded(node)
	case node.Local == nil:
		return p.planMissing(node)
	case node.Synced.Doubt != state.DoubtNone || isReplacedDirectory(node):
		return p.planDoubted(node)
	case node.Local.Location != node.GetSyncedLocation() || node.Local.LocalName != node.Synced.LocalName:
		return p.planLocalMove(node)
	}
	operation := p.planLocalName(node)
	if operation.Kind == KindRename {
		return operation
	}
	// An edit is published even while the entry cannot follow a remote move.
	next := p.planValue(node)
	if next.Kind == KindNone {
		return operation
	}
	// A lost claim or lost content may never arrive, so the end of the move's wait also ends that one.
	if next.Kind == KindFetch || next.Wait.Cause == CauseLostVersion {
		next.Wait.Blocker, next.Wait.Deadline, next.Wait.Condition = operation.Wait.Blocker, operation.Wait.Deadline, operation.Wait.Condition
	}
	return next
}

// IsSynced reports whether a node has three equal sides, and nothing about it is reported.
func (p *Planner) IsSynced(node *Node) bool {
	synced, local, remote := node.Synced, node.Local, node.Remote
	if synced == nil || local == nil || remote == nil || synced.Doubt != state.DoubtNone || node.HasLocalChange() {
		return false
	}
	if remote.Location != local.Location || !hasRemoteVersion(node) || local.LocalName != synced.LocalName || !hasPlainName(local) {
		return false
	}
	if node.IsDirectory {
		return !isReplacedDirectory(node)
	}
	return HasEqualBytes(*local.Content, synced.Content) && !local.IsOutdated && (node.IsStored || !p.Store.NeedsRepair(synced.Version))
}

// hasRemoteVersion reports whether the record of node describes its remote entry. A directory keeps its own
// permanode while that is merged with others, so that it follows that permanode if they separate.
func hasRemoteVersion(node *Node) bool {
	return node.Remote.Version == node.Synced.Version || (node.IsDirectory && slices.Contains(node.Remote.Members, node.Synced.Permanode))
}

func hasPlainName(local *Local) bool {
	return local.LocalName == local.Name || norm.NFC.String(local.LocalName) == local.Name
}

// isReplacedDirectory reports whether a recorded directory was matched by its name only. Its identity may yet turn up elsewhere.
func isReplacedDirectory(node *Node) bool {
	synced, local := node.Synced, node.Local
	return node.IsDirectory && (local.Inode != synced.StatSignature.Inode || local.IsMountPoint != synced.IsMountPoint || local.Volume != synced.Volume)
}

// FindUnverifiedAncestor returns the directory whose own state must be become stable before that of node, or nil.
func FindUnverifiedAncestor(node *Node) *Node {
	parent := node.GetLocation().Parent
	if node.IsMissing() {
		for parent = node.SyncedParent; !parent.IsOnDisk(); {
			parent = parent.SyncedParent
		}
	}
	for ; !parent.IsRoot(); parent = parent.Local.Parent {
		if !parent.IsListed || parent.HasDeferredChildren || parent.Local == nil || parent.Obstacle != nil || parent.Synced == nil || parent.Synced.Doubt != state.DoubtNone || isReplacedDirectory(parent) {
			return parent
		}
	}
	if !parent.IsListed {
		return parent
	}
	return nil
}

// planIncoming handles a node that only the project has.
func (p *Planner) planIncoming(node *Node) Operation {
	if node.Remote.IsConflict && node.Remote.IsMergePending {
		return newWait(Wait{Cause: CauseIncomplete})
	}
	if node.Remote.IsProvisional {
		timeout, reason := p.ClaimTimeout, "not written: a claim that has not arrived may end this conflict"
		if !node.Remote.IsConflict {
			timeout, reason = OrphanTimeoutFactor*timeout, "not written: the claim with its location has not arrived"
		}
		if deadline := node.ChangeTime.Add(timeout); p.Now.Before(deadline) {
			return newWait(Wait{Cause: CauseIncomplete, Reason: reason, Deadline: deadline})
		}
	}
	if node.IsDirectory {
		return p.takeLocalName(node, KindCreateDirectory)
	}
	if !p.Store.IsComplete(node.Remote.Content.Root) {
		return Operation{Kind: KindFetch}
	}
	return p.takeLocalName(node, KindInstall)
}

// planUnrecorded handles a local entry without a record.
func (p *Planner) planUnrecorded(node *Node) Operation {
	local, remote := node.Local, node.Remote
	switch {
	case local.Kind == localfs.KindSpecial:
		return newNotice("not synced: it is a socket, a pipe or a device")
	case node.IsDirectory && !node.IsListed:
		return waitForNode(node)
	case local.HasOnlyIgnoredFiles && remote == nil:
		return newNotice("not synced: all files of the bundle are ignored")
	case local.HasOnlyIgnoredFiles && remote.Content.IsBundle() && !p.Store.IsComplete(remote.Content.Root):
		return Operation{Kind: KindFetch}
	case local.HasOnlyIgnoredFiles && remote.Content.IsBundle():
		return Operation{Kind: KindInstall}
	case !node.IsDirectory && local.Content == nil:
		return p.planRead(node)
	case remote != nil && (node.IsDirectory || HasEqualBytes(*local.Content, remote.Content)) && !p.isRenamedConflictCopy(node):
		return newRecord(AdoptMode(node.BuildRecord(remote.Version)))
	}
	// Without inode numbers, bytes decide what was renamed.
	if local.Inode == 0 && !node.IsDirectory && !node.HasNoRenameSource {
		if !p.IsScanComplete {
			return waitForScan()
		}
		if source := p.findRenameSource(node); source != nil {
			return Operation{Kind: KindRebind, Other: source}
		}
		if p.HasUnreviewedDirectory {
			return newWait(Wait{Cause: CauseBusy, Deadline: p.Now.Add(saverule.AbsenceDelay)})
		}
	}
	recovery := node.GetRecovery(p.Header)
	if recovery == state.RecoveryRestored && !p.IsReconciled {
		return waitForReconciliation(restoredReason)
	}
	if recovery != state.RecoveryNone && !node.IsIdentified && !node.IsLive {
		return Operation{Kind: KindIdentify}
	}
	if node.IsIdentified && node.IsPurgedCopy {
		return newWait(Wait{Cause: CauseFault, Reason: "not sent: it is a copy of a purged or pruned version; delete it, or rename it to publish it again"})
	}
	return p.planAddition(node)
}

// isRenamedConflictCopy reports whether node has the bytes of a missing conflict copy, whose delete would otherwise remove them.
func (p *Planner) isRenamedConflictCopy(node *Node) bool {
	if node.IsDirectory || node.Local.Inode != 0 {
		return false
	}
	source := p.findRenameSource(node)
	return source != nil && source.Synced.IsConflict
}

// findRenameSource returns a missing file with the bytes and the mtime of node, or nil.
func (p *Planner) findRenameSource(node *Node) (source *Node) {
	for _, candidate := range p.Trees.missing[node.Local.Content.Root] {
		if HasEqualBytes(candidate.Synced.Content, *node.Local.Content) && candidate.Synced.StatSignature.ModTime == node.Local.ModTime && (source == nil || candidate.ID < source.ID) {
			source = candidate
		}
	}
	return source
}

// planMissing handles a record without a local entry.
func (p *Planner) planMissing(node *Node) Operation {
	if !node.IsAbsenceFinal {
		return newWait(Wait{Cause: CauseIncomplete})
	}
	_, isDeleted := node.GetRemotePath()
	if !node.IsDirectory {
		_, hasParent := node.SyncedParent.GetRemotePath()
		if primary := p.findSavedPrimary(node); primary != nil {
			return p.waitForVersion(primary)
		}
		isDeleted = isDeleted || (hasParent && node.Remote == nil && (node.Absence == AbsenceRenamed || p.keepsOtherVersion(node) || p.isPromoted(node)))
	}
	if node.IsDirectory {
		for _, child := range p.Trees.ListChildren(node) {
			if child.SyncedParent == node && !child.IsIgnored() {
				return waitForNode(child)
			}
			// Whatever the project has received meanwhile stays, and is written to the disk afterwards.
			isDeleted = isDeleted && getRemoteParent(child) != node
		}
	}
	if !isDeleted || node.IsAbsenceDoubted() || p.isKeptUnderRealName(node) {
		return Operation{Kind: KindForget}
	}
	return p.CheckPublishable(node, Operation{Kind: KindPublishDelete})
}

// planDoubted decides what a local entry is whose record may be older or newer than the disk.
func (p *Planner) planDoubted(node *Node) Operation {
	synced, local := node.Synced, node.Local
	if (node.IsDirectory || local.StatSignature != synced.StatSignature) && !p.IsScanComplete {
		return waitForScan()
	}
	record := *synced
	record.Doubt, record.Intended = state.DoubtNone, nil
	switch {
	case node.IsDirectory:
		if deadline := node.ChangeTime.Add(saverule.AbsenceDelay); isReplacedDirectory(node) && p.Now.Before(deadline) {
			return newWait(Wait{Cause: CauseBusy, Deadline: deadline})
		}
		record.StatSignature, record.IsMountPoint, record.Volume = local.StatSignature, local.IsMountPoint, local.Volume
	case synced.Doubt < state.DoubtContent:
	case local.Content == nil:
		return p.planRead(node)
	case HasEqualBytes(*local.Content, synced.Content) && !IsSavedAgain(p.Header, local.StatSignature, synced.StatSignature.ModTime):
		if record.StatSignature = local.StatSignature; local.IsExecutable != synced.StatSignature.IsExecutable {
			AdoptMode(&record)
		}
	case synced.Intended != nil && HasEqualBytes(*local.Content, synced.Intended.Content):
		record.SetVersion(*synced.Intended)
		record.StatSignature = local.StatSignature
	case p.mayBeEditOfRecord(node) && !p.IsReconciled:
		return waitForReconciliation(restoredReason)
	case p.mayBeEditOfRecord(node) && p.Store.IsEditOfRecord(node):
	default:
		// The file may be unrelated to the recorded version, so it must not supersede it.
		return Operation{Kind: KindForget}
	}
	if synced.Doubt != state.DoubtNone && local.Location != node.GetSyncedLocation() {
		if p.Header.Recovery == state.RecoveryRestored && !p.IsReconciled {
			return waitForReconciliation(restoredReason)
		}
		// Publishing the folder's own rename could revert a later move or delete.
		switch hadLocation := p.Store.HadLocation(node); {
		case hadLocation && !node.contains(local.Parent, getSyncedParent):
			record.Parent, record.Name, record.LocalName = local.Parent.ID, local.Name, local.LocalName
		case !hadLocation && !node.IsDirectory && synced.Doubt == state.DoubtContent:
			return Operation{Kind: KindForget} // The rename may have been published as a new file.
		}
	}
	return newRecord(&record)
}

// mayBeEditOfRecord reports whether a doubted file was saved after its record was made, and has been moved on neither side.
func (p *Planner) mayBeEditOfRecord(node *Node) bool {
	synced, local := node.Synced, node.Local
	isSavedLater := synced.Intended == nil && synced.StatSignature.ChangeTime != 0 && local.ModTime > synced.StatSignature.ChangeTime
	return p.Header.RecordAge != state.RecordAgeUnknown && isSavedLater && local.Kind == localfs.KindFile && !synced.IsConflict &&
		IsAtRecordedLocation(node) && node.Remote != nil && node.Remote.Location == local.Location
}

// AdoptMode makes record, whose file was found with the bytes of its version, state the executable bit that the
// file has, and returns it. Another bit in the project is then an incoming change.
func AdoptMode(record *state.Record) *state.Record {
	if signature := record.StatSignature; signature.Kind == localfs.KindFile && signature.Inode != 0 {
		record.Content.IsExecutable = signature.IsExecutable
	}
	return record
}

// IsSavedAgain reports whether a file with the bytes of a version that has modTime was written by a user
// after the last sync of a lost state.
func IsSavedAgain(header state.Header, signature localfs.StatSignature, modTime int64) bool {
	return header.SyncedUntil != 0 && signature.ModTime > header.SyncedUntil && !MayHaveCopiedModTime(signature, modTime)
}

// planLocalName returns what the local name of a recorded entry needs: a rename, a wait, a notice or nothing.
func (p *Planner) planLocalName(node *Node) Operation {
	switch local := node.Local; {
	case node.Remote != nil && node.Remote.Location != local.Location:
		return p.planRemoteMove(node)
	case hasPlainName(local):
		return Operation{}
	case local.IsMountPoint:
		return newNotice(fmt.Sprintf("is called %q here, because a mount point cannot be renamed", local.LocalName))
	case !local.HasSubstitute():
		return newNotice(fmt.Sprintf("stands for the local name %+q, which is not UTF-8 or clashes with another spelling", local.LocalName))
	case node.IsNameTaken || node.Remote == nil:
		return newNotice(fmt.Sprintf("is called %q here, because this disk cannot hold the name or it clashes with another", local.LocalName))
	}
	return Operation{Kind: KindRename}
}

// CheckPublishable returns operation, unless the change may come from a backup that was restored while the peer was stopped.
func (p *Planner) CheckPublishable(node *Node, operation Operation) Operation {
	switch {
	case !node.IsOffline:
	case p.IsStarting:
		return waitForScan()
	case p.Header.IsRollbackHeld:
		return newWait(Wait{Cause: CauseHeld, Reason: "changed while the peer was stopped", Condition: ConditionConfirmed})
	case p.IsRollbackSuspected || node.IsSuspect:
		return newWait(Wait{Cause: CauseBusy, Condition: ConditionConfirmed})
	}
	return operation
}
