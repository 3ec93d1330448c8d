package engine

import (
	"bytes"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// newPublicationTest returns a namespace.Origin.IsPublished that reads each claim once.
func (e *Engine) newPublicationTest() func(blob.Ref) bool {
	results := map[blob.Ref]bool{}
	return func(ref blob.Ref) bool {
		if _, isCached := results[ref]; !isCached {
			written, err := e.options.Project.ReadClaim(ref)
			results[ref] = err == nil && bytes.HasPrefix(namespace.GetFolderMark(written), e.getMarkPrefix())
		}
		return results[ref]
	}
}

// buildOrigin describes what the disk had before the local change of the recorded node of planned.
func (r *round) buildOrigin(planned *task, isPublished func(blob.Ref) bool) *namespace.Origin {
	node := planned.Node
	origin := &namespace.Origin{
		MirroredVersion: r.describeRecordedVersion(node), Location: claim.Location{Parent: r.options.Binding.Permanode, Name: node.Synced.Name},
		HasMoved: plan.HasRemoteMove(node), IsInConflict: node.Synced.IsConflict, Device: r.options.Project.DeviceID(), IsPublished: isPublished,
	}
	if !node.SyncedParent.IsRoot() {
		origin.Location.Parent = node.SyncedParent.Synced.Permanode
	}
	if _, isListed := node.SyncedParent.GetRemotePath(); isListed {
		origin.Path = r.getRemotePath(node.GetSyncedLocation())
	}
	for _, other := range r.trees.ListOtherVersions(node) {
		// Nothing would remove the repeat of a conflict copy that both sides have removed.
		isGone := other.Synced.IsConflict && other.Remote == nil && !plan.HasRecordedVersion(other)
		if origin.IsInConflict = true; !isGone || planned.Kind == plan.KindPublishContent {
			origin.Survivors = append(origin.Survivors, r.describeRecordedVersion(other))
		}
	}
	return origin
}

func (e *Engine) describeRecordedVersion(node *plan.Node) namespace.MirroredVersion {
	record := node.Synced
	version := namespace.MirroredVersion{Permanode: record.Permanode, Claim: record.Claim, Content: record.Content, Seen: namespace.Seen(record.Seen)}
	if !e.state.Header.HasSeenHeads && node.Remote != nil {
		version.Seen += namespace.Seen(node.Remote.Seen)
	}
	return version
}
