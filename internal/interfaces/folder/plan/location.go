package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localname"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

// An entry that needs a name waits for the entry that is about to leave it. Those waits can form a cycle, as
// in a swap, so a move or a directory takes a substitute name after a timeout, and the real name later.
const (
	localNameTimeout = 300 * time.Millisecond
	// remoteNameTimeout is longer, because other devices see the substitute.
	remoteNameTimeout = 3 * saverule.AbsenceDelay
)

// planLocalMove handles a recorded entry that is elsewhere on the disk.
func (p *Planner) planLocalMove(node *Node) Operation {
	local, remote := node.Local, node.Remote
	if node.contains(local.Parent, getSyncedParent) {
		return waitForNode(findMovedAncestor(node, local.Parent, getSyncedParent))
	}
	record := newRecord(node.BuildMovedRecord(local.Location, local.LocalName))
	overwritten := p.Trees.FindInGroup(local.Location, func(other *Node) bool {
		return other.IsMissing() && !other.IsAbsenceFinal && !other.IsDirectory && other.GetSyncedLocation() == local.Location
	})
	replaced, replacement := p.findSaveWithBackup(local.Location)
	original, _ := p.findSaveWithBackup(node.GetSyncedLocation())
	switch _, isListed := node.GetRemotePath(); {
	case replacement == node:
		return waitForNode(replaced)
	case original == node:
		return Operation{Kind: KindRebind, Other: overwritten} // The backup becomes another file, so this one counts as overwritten.
	case overwritten != nil && !node.IsDirectory:
		return waitForNode(overwritten) // The review of its absence decides whether the move is a save of it.
	case local.Location == node.GetSyncedLocation() || (remote != nil && remote.Location == local.Location):
		return record
	case !node.IsDirectory && getRemainingDelay(p.Now, local.StatSignature, saverule.MinDelay) > 0:
		// A program that renames a file to a backup name is about to write the original name again.
		return p.waitForProgram(getRemainingDelay(p.Now, local.StatSignature, saverule.MinDelay))
	case remote == nil && node.IsDirectory && p.isMovedDuringDelete(node):
		return p.CheckPublishable(node, Operation{Kind: KindPublishMove})
	case (remote == nil || p.isRemoteReplaced(node)) && (node.IsDirectory || p.Store.IsHidden(node.Synced.Version)):
		return record // A move does not save a purged file.
	case remote == nil && node.Absence == AbsenceRenamed && local.Inode != 0 && !local.EqualsAfterRename(node.Synced.StatSignature):
		return Operation{Kind: KindRebind} // A delete then supersedes the edited version, which is now a conflict copy.
	case remote == nil || p.isRemoteReplaced(node):
		return p.planAddition(node) // A move survives a concurrent delete.
	case !isListed:
		return waitForNode(remote.Parent)
	case node.ContainsRemotely(local.Parent):
		if moved := findMovedAncestor(node, local.Parent, getRemoteParent); moved != node {
			return waitForNode(moved)
		}
		return record // The move would close a cycle with a remote one, which wins.
	}
	return p.takeRemoteName(node, KindPublishMove)
}

// HasRemoteMove reports whether the project lists a recorded node at another location. It is false if only its
// directory has merged with another.
func HasRemoteMove(node *Node) bool {
	remote, parent := node.Remote, node.SyncedParent
	if remote == nil || remote.Parent.Remote == nil {
		return false
	}
	return remote.Name != node.Synced.Name || (remote.Parent != parent && (parent.IsRoot() || !remote.Parent.Remote.HasMember(parent.Synced.Permanode)))
}

// isMovedDuringDelete reports whether a directory was moved on the disk before the delete of its children was applied there.
func (p *Planner) isMovedDuringDelete(directory *Node) bool {
	_, isParentListed := directory.Local.Parent.GetRemotePath()
	return isParentListed && directory.Absence == AbsenceRemoved && !p.isRetained(directory) &&
		slices.ContainsFunc(p.Trees.ListChildren(directory), func(child *Node) bool { return child.SyncedParent == directory && !child.IsIgnored() })
}

// isRemoteReplaced reports whether the remote side of a recorded file is another file, or may be another side of its conflict.
func (p *Planner) isRemoteReplaced(node *Node) bool {
	synced, remote := node.Synced, node.Remote
	return !node.IsDirectory && remote.Claim != synced.Claim && (!remote.HasMember(synced.Permanode) || len(p.Trees.ListOtherVersions(node)) > 0)
}

// findMovedAncestor returns the directory between descendant and node in one tree that a local move takes out of node, or else node.
func findMovedAncestor(node, descendant *Node, getParent getParent) *Node {
	for ; descendant != node; descendant = getParent(descendant) {
		if descendant.Synced != nil && descendant.Local != nil && descendant.HasLocalChange() &&
			descendant.Local.Parent != getParent(descendant) && !node.ContainsLocally(descendant) {
			break
		}
	}
	return descendant
}

// planAddition publishes the local entry as a new one.
func (p *Planner) planAddition(node *Node) Operation {
	if node.IsDirectory {
		return p.takeRemoteName(node, KindPublishEntry)
	}
	if operation := p.requireStableContent(node); operation.Kind != KindNone {
		return operation
	}
	operation := p.takeRemoteName(node, KindPublishEntry)
	operation.Content = getLocalContent(node)
	return operation
}

// takeRemoteName returns an operation of kind once the local location of node exists in the project and no entry is about to leave it.
func (p *Planner) takeRemoteName(node *Node, kind Kind) Operation {
	if operation := p.CheckPublishable(node, Operation{}); operation.Kind != KindNone {
		return operation
	}
	location := node.Local.Location
	if _, isListed := location.Parent.GetRemotePath(); !isListed {
		return p.planRevival(location.Parent)
	}
	occupant := p.Trees.FindInGroup(location, func(other *Node) bool {
		return other != node && other.Remote != nil && other.Remote.Location == location && other.Synced != nil &&
			(other.Local == nil || other.Local.Location != other.GetSyncedLocation())
	})
	switch deadline := node.ChangeTime.Add(remoteNameTimeout); {
	case occupant == nil:
		return Operation{Kind: kind}
	case p.awaitsRecordOf(occupant, node):
		return newRecord(node.BuildRecord(occupant.Remote.Version))
	case occupant.IsMissing() && !node.ContainsLocally(FindUnverifiedAncestor(occupant)) && (!occupant.IsAbsenceFinal || occupant.IsAbsenceDoubted() || !occupant.IsDirectory):
		return waitForNode(occupant)
	case kind == KindPublishEntry && !node.IsDirectory && node.Synced == nil, node.Remote != nil && node.Remote.Parent == location.Parent && localname.IsSubstitute(node.Remote.Name, location.Name):
		return waitForNode(occupant)
	case !p.IsScanComplete:
		return waitForScan()
	case p.Now.Before(deadline):
		return newWait(Wait{Cause: CauseIncomplete, Blocker: occupant, Deadline: deadline})
	}
	return Operation{Kind: kind, UsesSubstitute: true}
}

// awaitsRecordOf reports whether the record of a missing directory is about to be forgotten, but for a child that is now below
// the unrecorded directory successor.
func (p *Planner) awaitsRecordOf(missing, successor *Node) bool {
	return missing.IsDirectory && missing.IsAbsenceFinal && missing.IsAbsenceDoubted() && successor.IsDirectory && successor.Synced == nil &&
		slices.ContainsFunc(p.Trees.ListChildren(missing), func(child *Node) bool { return child.SyncedParent == missing && successor.ContainsLocally(child) })
}

// planRevival publishes a directory again that the project has removed, because a local change needs it.
func (p *Planner) planRevival(directory *Node) Operation {
	// A move is recorded first, because only planLocalMove keeps it from closing a cycle in the synced tree.
	if directory.Remote != nil || directory.Failure != nil || directory.HasLocalChange() {
		return waitForNode(directory)
	}
	operation := p.takeRemoteName(directory, KindPublishEntry)
	if operation.Kind == KindPublishEntry && operation.Node == nil {
		operation.Node, operation.KeepsSubstitute = directory, nil != p.Trees.FindInGroup(directory.Local.Location, func(other *Node) bool {
			return other != directory && other.IsDirectory && other.Remote != nil && other.Local != nil && other.Local.Location == directory.Local.Location &&
				(directory.Local.HasSubstitute() || !other.Local.HasSubstitute())
		})
		operation.UsesSubstitute = operation.UsesSubstitute || operation.KeepsSubstitute
	}
	return operation
}

// planRemoteMove handles a recorded entry that is elsewhere in the project.
func (p *Planner) planRemoteMove(node *Node) Operation {
	parent := node.Remote.Parent
	if node.UnreachableLocation == node.Remote.Location {
		return newWait(Wait{Cause: CauseBusy, Reason: "being moved to another drive", Deadline: p.Now.Add(saverule.AbsenceDelay)})
	}
	if node.Local.IsMountPoint && parent != node.Local.Parent {
		remotePath, _ := node.GetRemotePath()
		return newWait(Wait{Cause: CauseFault, Reason: fmt.Sprintf("not moved to %q: a drive is mounted here; move it back in the project", remotePath)})
	}
	if parent.Local == nil && parent.Synced == nil && parent.Remote != nil && parent.Remote.IsProvisional {
		return newWait(Wait{Cause: CauseIncomplete, Reason: orphanReason, Blocker: parent})
	}
	if blocker := FindUnverifiedAncestor(&Node{Remote: node.Remote}); blocker != nil {
		return waitForNode(blocker)
	}
	for _, getParent := range []getParent{getLocalParent, getSyncedParent} {
		if !node.contains(parent, getParent) {
			continue
		}
		// The directory that leaves this one goes first.
		for getParent(parent) != node && getRemoteParent(parent) == getParent(parent) {
			parent = getParent(parent)
		}
		return waitForNode(parent)
	}
	// The path of an unrecorded entry is what relates it to the project's history.
	if node.IsDirectory && p.Header.Recovery != state.RecoveryNone {
		if !p.IsScanComplete {
			return waitForScan()
		}
		if unidentified := p.findUnidentified(node); unidentified != nil {
			return waitForNode(unidentified)
		}
	}
	return p.takeLocalName(node, KindRename)
}

// findUnidentified returns a local descendant of directory that may yet turn out to be a copy of a version, or nil.
func (p *Planner) findUnidentified(directory *Node) *Node {
	for _, child := range p.Trees.ListChildren(directory) {
		if getLocalParent(child) != directory || child.Failure != nil || child.Obstacle != nil || child.Local.IsSpecial() {
			continue
		}
		if (child.Synced == nil && !child.IsIdentified && !child.IsLive) || (child.Synced != nil && child.Synced.Doubt == state.DoubtContent) {
			return child
		}
		if !child.IsDirectory {
			continue
		}
		if unidentified := p.findUnidentified(child); unidentified != nil {
			return unidentified
		}
	}
	return nil
}

// takeLocalName returns an operation of kind once no other local entry is at the remote location of node.
func (p *Planner) takeLocalName(node *Node, kind Kind) Operation {
	if p.IsStarting && p.IsRollbackSuspected {
		return waitForScan() // A new name would overwrite the mtime of a directory before the hold is saved.
	}
	location := node.Remote.Location
	occupant := p.Trees.FindInGroup(location, func(other *Node) bool { return other != node && other.Local != nil && other.Local.Location == location })
	// After a crash, the entry would be taken for a save of the one that a user has removed from there.
	// Nor is a version written again whose conflict copy a user has removed.
	if missing := p.Trees.FindInGroup(location, func(other *Node) bool {
		return other.IsMissing() && (other.GetSyncedLocation() == location || isPromotionOf(node, other))
	}); missing != nil {
		return waitForNode(missing)
	}
	switch deadline := node.ChangeTime.Add(localNameTimeout); {
	case occupant == nil:
		return Operation{Kind: kind}
	case occupant.Local.Kind == localfs.KindSpecial:
		return newWait(Wait{Cause: CauseFault, Reason: "not written: a socket, a pipe or a device has its name", Blocker: occupant})
	case occupant.Obstacle != nil && occupant.Obstacle.Cause == CauseNotice:
		return newWait(Wait{Cause: CauseFault, Reason: "not written: a directory that is not synced has its name", Blocker: occupant})
	case node.IsDirectory && occupant.GetSyncedLocation() == location && occupant.IsDirectory && p.isRetained(occupant):
		// The occupant becomes the project's directory, so the children of node move into it.
		return Operation{Kind: KindRecord, Node: occupant, Record: occupant.BuildRecord(node.Remote.Version)}
	case occupant.KeptName != "", occupant.Synced == nil && p.selectOperation(occupant).Wait.Cause >= CauseFault:
	case occupant.GetSyncedLocation() != location || occupant.Synced.Doubt != state.DoubtNone || kind == KindInstall:
		// An entry that a user has put there is published first, and the fold decides which one has the name.
		return waitForNode(occupant)
	case p.Now.Before(deadline):
		return newWait(Wait{Cause: CauseIncomplete, Blocker: occupant, Deadline: deadline})
	}
	return Operation{Kind: kind, UsesSubstitute: true}
}

// isRetained reports whether an entry that the project does not list will stay on the disk, because it is or
// contains a lost version or an ignored entry.
func (p *Planner) isRetained(node *Node) bool {
	switch {
	case node.Remote != nil || node.Synced == nil || node.Local == nil || node.Synced.Doubt != state.DoubtNone || isReplacedDirectory(node):
		return false
	case !node.IsDirectory:
		return !p.Store.HasClaim(node.Synced.Version)
	}
	return node.KeptName != "" || slices.ContainsFunc(p.Trees.ListChildren(node), func(child *Node) bool { return getLocalParent(child) == node && p.isRetained(child) })
}
