package plan

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localname"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

// MayBeBackup reports whether a program that saves the recorded node may have renamed the previous file to local.
// That has a new name in the same directory, or one that is derived from the node's. Any other is a move.
func (t *Trees) MayBeBackup(node *Node, local *Local) bool {
	if saverule.MayBeBackupName(local.Name, node.Synced.Name) {
		return true
	}
	return local.Parent == node.SyncedParent && nil == t.FindInGroup(local.Location, func(other *Node) bool { return other.GetSyncedLocation() == local.Location })
}

// findSaveWithBackup returns the recorded file that has left location for a backup name, and the temporary file that has
// been renamed to location after it was published. It returns nil for any other pair of moves, such as a swap or a rotation.
func (p *Planner) findSaveWithBackup(location Location) (original, replacement *Node) {
	isMovedFile := func(node *Node) bool {
		return node.Synced != nil && node.Local != nil && !node.IsDirectory && node.Local.Inode != 0 && !IsAtRecordedLocation(node) &&
			node.Synced.Doubt == state.DoubtNone && !node.Synced.IsConflict && node.Failure == nil && node.Obstacle == nil
	}
	original = p.Trees.FindInGroup(location, func(node *Node) bool {
		return isMovedFile(node) && node.GetSyncedLocation() == location && node.Local.Parent == location.Parent &&
			saverule.IsBackupName(node.Local.Name, location.Name)
	})
	if original == nil {
		return nil, nil
	}
	replacement = p.Trees.FindInGroup(location, func(node *Node) bool {
		return isMovedFile(node) && node.Local.Location == location && node.GetSyncedLocation() != original.Local.Location && mayBeTemporary(node)
	})
	if replacement == nil {
		return nil, nil
	}
	return original, replacement
}

// mayBeTemporary reports whether a moved file without tags was written on this disk shortly before, and has not become a backup itself.
// An edited one also needs a temporary name, and a recent base of its edits. One that is recorded under a substitute is in the middle of a swap.
func mayBeTemporary(node *Node) bool {
	record, local := node.Synced, node.Local
	hasTemporaryName := saverule.IsTemporaryNameOf(record.Name, local.Name)
	isNew := record.Ancestry.Base.IsZero() || (hasTemporaryName && time.Duration(local.ChangeTime-record.Ancestry.Timestamp) < saverule.MaxTemporaryAge)
	return record.IsOwn && isNew && record.Seen == "" && time.Duration(local.ChangeTime-record.StatSignature.ModTime) < saverule.MaxTemporaryAge &&
		!localname.IsSubstitute(record.Name, local.Name) && (len(local.Name) < len(record.Name) || hasTemporaryName || !saverule.MayBeBackupName(local.Name, record.Name))
}

// HasModTimeInAnyZone is HasModTime for a disk that may store local times, and may have been mounted in another zone.
func HasModTimeInAnyZone(signature localfs.StatSignature, modTime int64) bool {
	if shift := time.Duration(signature.ModTime - modTime); getTimeStep(signature) != 0 && shift.Abs() <= maxTimeZoneShift {
		modTime += int64(shift.Round(timeZoneStep))
	}
	return HasModTime(signature, modTime)
}
