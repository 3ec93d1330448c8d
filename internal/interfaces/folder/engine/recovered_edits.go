package engine

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// During a recovery, an unpublished edit keeps its recorded base only if the disk cannot have had another version.
// Any other becomes a new file, because a merge against a wrong base can drop a change.

// doubtReplacedFiles follows the first scan. A changed file whose recorded version may have been moved to another path
// must not supersede it, because the recovery can remove the moved file as an old copy. Its record loses the ctime.
func (e *Engine) doubtReplacedFiles() {
	if e.state.Header.RecordAge == state.RecordAgeUnknown {
		return
	}
	changed := slices.DeleteFunc(e.trees.ListNodes(), func(node *plan.Node) bool {
		return node.IsDirectory || node.Local == nil || (node.Synced != nil && plan.HasRecordedVersion(node))
	})
	sizeCounts := map[int64]int{}
	for _, node := range changed {
		sizeCounts[node.Local.Size]++
	}
	for _, node := range changed {
		if node.Synced == nil || node.Synced.Doubt != state.DoubtContent {
			continue
		}
		if size := node.Synced.StatSignature.Size; sizeCounts[size] > 1 || (sizeCounts[size] == 1 && node.Local.Size != size) {
			record := *node.Synced
			record.StatSignature.ChangeTime = 0
			e.setSynced(node, &record)
		}
	}
}

// IsEditOfRecord is false after a later version of this device, or of the folder that this one is a clone of, which may have been made from the edit.
func (v *storeView) IsEditOfRecord(node *plan.Node) bool {
	e, synced := v.engine, node.Synced
	occupants := append(e.listOccupants(node, e.loadMoves()), synced.Permanode)
	isOlder := e.state.Header.RecordAge == state.RecordAgeOlder
	if !v.HasClaim(synced.Version) || (isOlder && slices.ContainsFunc(occupants, func(permanode blob.Ref) bool { return permanode != synced.Permanode })) {
		return false
	}
	isPublished := e.newPublicationTest()
	if slices.ContainsFunc(e.remote.mirror.ListVersions(occupants), func(version namespace.Version) bool {
		return version.Timestamp > synced.Timestamp && (isOlder || version.Author == e.options.Project.DeviceID() || isPublished(version.Claim))
	}) {
		return false
	}
	copied, isPurged := e.findCopiedVersion(node, occupants, copySearch{
		acceptsClaim: func(namespace.Version) bool { return true }, acceptsModTime: func(localfs.StatSignature, int64) bool { return true },
	})
	return copied == nil && !isPurged
}
