package plan

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

// A delete or a move of one side of a conflict keeps the other sides that the disk has, so no incoming change replaces
// those before it is published. The other side then gets the real name, after which a delete of its conflict name is
// dropped. If one user changes both sides, the change of the copy therefore goes first.

// maxBlockerCount bounds the search for what a conflict copy waits for.
const maxBlockerCount = 32

// ListOtherVersions returns the recorded files that were in conflict with the recorded node.
func (t *Trees) ListOtherVersions(node *Node) []*Node {
	if node.IsDirectory {
		return nil
	}
	return slices.DeleteFunc(t.ListGroup(node.GetSyncedLocation().GetSlot()), func(other *Node) bool {
		return other.SyncedParent != node.SyncedParent || other.IsDirectory || other.IsIgnored() || HasEqualBytes(other.Synced.Content, node.Synced.Content) ||
			(!other.Synced.IsConflict && !node.Synced.IsConflict) || (other.Synced.Permanode != node.Synced.Permanode && getRealName(other.Synced) != getRealName(node.Synced))
	})
}

func getRealName(record *state.Record) string {
	if source, isDerived := fold.ParseConflictName(record.Name); isDerived && record.IsConflict {
		return source
	}
	return record.Name
}

// IsAtRecordedLocation reports whether a recorded node has been neither moved nor deleted on the disk.
func IsAtRecordedLocation(node *Node) bool {
	return node.Local != nil && node.Local.Location == node.GetSyncedLocation()
}

// HasRecordedVersion reports whether the disk has kept the version of a recorded leaf, as far as that is known.
func HasRecordedVersion(node *Node) bool {
	switch local, record := node.Local, node.Synced; {
	case !IsAtRecordedLocation(node):
		return false
	case local.Content == nil:
		return local.Size == record.StatSignature.Size && local.ModTime == record.StatSignature.ModTime
	default:
		return HasEqualBytes(*local.Content, record.Content)
	}
}

// keepsOtherVersion reports whether the delete of node resolves a conflict.
func (p *Planner) keepsOtherVersion(node *Node) bool {
	return slices.ContainsFunc(p.Trees.ListOtherVersions(node), HasRecordedVersion)
}

// isPromoted reports whether the project has given the version of a recorded conflict copy its real name, which no recorded file has.
func (p *Planner) isPromoted(conflictCopy *Node) bool {
	return nil != p.Trees.FindInGroup(conflictCopy.GetSyncedLocation(), func(other *Node) bool { return isPromotionOf(other, conflictCopy) })
}

// isPromotionOf reports whether the unrecorded node incoming is the version of the recorded conflictCopy under its real name.
func isPromotionOf(incoming, conflictCopy *Node) bool {
	remote, record := incoming.Remote, conflictCopy.Synced
	return record.IsConflict && incoming.Synced == nil && incoming.Local == nil && remote != nil && !remote.IsConflict &&
		remote.Claim == record.Claim && remote.HasMember(record.Permanode)
}

// isKeptUnderRealName reports whether the real name of a recorded conflict copy has its version too, which a delete of the copy would remove.
func (p *Planner) isKeptUnderRealName(node *Node) bool {
	location := Location{Parent: node.SyncedParent, Name: getRealName(node.Synced)}
	return node.Synced.IsConflict && nil != p.Trees.FindInGroup(location, func(other *Node) bool {
		return other.GetSyncedLocation() == location && HasEqualBytes(other.Synced.Content, node.Synced.Content) && HasRecordedVersion(other)
	})
}

// waitForVersion has a deadline, because what other waits for can change without a change of other.
func (p *Planner) waitForVersion(other *Node) Operation {
	return newWait(Wait{Cause: CauseBusy, Blocker: other, Deadline: p.Now.Add(saverule.AbsenceDelay)})
}

// findPrecedingVersion returns another side of the conflict of node whose local change is published before operation, or nil.
func (p *Planner) findPrecedingVersion(node *Node, operation Operation) *Node {
	switch {
	case node.Synced == nil || operation.Kind < KindInstall || operation.Node != nil:
		return nil
	case operation.Kind >= KindPublishContent:
		return p.findChangedCopy(node)
	case node.Synced.IsConflict && node.HasLocalChange():
		return nil // The others wait for it.
	}
	return FindNode(p.Trees.ListOtherVersions(node), func(other *Node) bool {
		return (!IsAtRecordedLocation(other) || mayBeSavedWithBytesOf(other, node)) && p.canProceedWithout(other, node)
	})
}

// findSavedPrimary returns the file over which the missing conflictCopy may have been renamed or copied, or nil.
// That save resolves the conflict in favor of the copy, whereas a delete before it would discard the copy.
func (p *Planner) findSavedPrimary(conflictCopy *Node) *Node {
	return FindNode(p.Trees.ListOtherVersions(conflictCopy), func(other *Node) bool { return mayBeSavedWithBytesOf(other, conflictCopy) })
}

func mayBeSavedWithBytesOf(primary, conflictCopy *Node) bool {
	if primary.Synced.IsConflict || !IsAtRecordedLocation(primary) || primary.Remote == nil || primary.Failure != nil || primary.Obstacle != nil {
		return false
	}
	return primary.Local.Content == nil || HasEqualBytes(*primary.Local.Content, conflictCopy.Synced.Content)
}

// findChangedCopy returns a conflict copy of the recorded node whose local change is about to be published, or nil.
// A missing directory stands for its copies until the review of its absence makes them missing too.
func (p *Planner) findChangedCopy(node *Node) *Node {
	if node.Synced.IsConflict {
		return nil
	}
	changed := p.Trees.FindInGroup(node.GetSyncedLocation(), func(other *Node) bool {
		isCopy := other.Synced != nil && other.Synced.IsConflict && other.Remote != nil
		return isCopy && (other.HasLocalChange() || !other.IsOnDisk()) && p.canProceedWithout(other, node)
	})
	if changed != nil && !changed.HasLocalChange() {
		for changed.Local != nil {
			changed = changed.Local.Parent
		}
	}
	return changed
}

// canProceedWithout reports whether node waits neither for excluded nor for the end of a fault, directly or not.
func (p *Planner) canProceedWithout(node, excluded *Node) bool {
	for count := 0; node != excluded && count < maxBlockerCount; count++ {
		wait := p.selectOperation(node).Wait
		if wait.Blocker == nil || wait.Blocker == node {
			return wait.Cause < CauseFault
		}
		node = wait.Blocker
	}
	return false
}
