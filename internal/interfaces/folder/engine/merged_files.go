package engine

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
)

// guardMergedFile keeps the result of a merge on the disk while one of its inputs is a conflict copy again and lacks its content.
// The file may then be the only one with the changes of that input.
func (r *round) guardMergedFile(operation plan.Operation) plan.Operation {
	node := operation.Node
	if operation.Kind != plan.KindInstall || node.Synced == nil {
		return operation
	}
	input := r.trees.FindInGroup(node.Remote.Location, func(other *plan.Node) bool {
		if other.Local != nil || other.Remote == nil || !other.Remote.HasMember(node.Synced.Permanode) {
			return false
		}
		recorded, _ := r.remote.mirror.View().GetVersion(node.Synced.Permanode, node.Synced.Claim)
		return slices.Contains(recorded.Inputs, other.Remote.Claim) && !r.store.IsComplete(other.Remote.Content.Root)
	})
	if input == nil {
		return operation
	}
	reason := "kept until the content of its conflict copy arrives, because it has that copy's changes"
	return plan.Operation{Kind: plan.KindWait, Node: node, Wait: plan.Wait{Cause: plan.CauseIncomplete, Reason: reason, Blocker: input}}
}
