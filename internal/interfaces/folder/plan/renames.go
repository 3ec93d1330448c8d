package plan

import (
	"path"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
)

// MayBeBackup reports whether a program that saves the recorded node may have renamed the previous file to local.
// That has a new name in the same directory, or one that is derived from the node's. Any other is a move.
func (t *Trees) MayBeBackup(node *Node, local *Local) bool {
	if IsBackupName(local.Name, node.Synced.Name) {
		return true
	}
	return local.Parent == node.SyncedParent && nil == t.FindInGroup(local.Location, func(other *Node) bool { return other.GetSyncedLocation() == local.Location })
}

// IsBackupName accepts "x.bak", "x.blend1" and "Backup of x.wbk" for "x.blend", but not "take10.mov" for "take1.mov".
func IsBackupName(name, originalName string) bool {
	_, suffix, hasStem := strings.Cut(name, strings.TrimSuffix(originalName, path.Ext(originalName)))
	return hasStem && name != originalName && strings.TrimLeft(suffix, "0123456789") == suffix
}

// HasModTimeInAnyZone is HasModTime for a disk that may store local times, and may have been mounted in another zone.
func HasModTimeInAnyZone(signature localfs.StatSignature, modTime int64) bool {
	if shift := time.Duration(signature.ModTime - modTime); getTimeStep(signature) != 0 && shift.Abs() <= maxTimeZoneShift {
		modTime += int64(shift.Round(timeZoneStep))
	}
	return HasModTime(signature, modTime)
}
