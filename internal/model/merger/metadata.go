package merger

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A folder publishes a new mtime or executable bit as a version with the bytes that it supersedes. For a file of any
// type and size, that merges with a concurrent edit of those bytes, without a read of any content.

// metadataMerge is an edit with the concurrent changes of metadata applied. inputs is sorted like the heads.
type metadataMerge struct {
	inputs []fold.Head
	value  claim.Content
}

// findMetadataMerge returns nil unless a record of the result would be listed.
func (s *selector) findMetadataMerge(permanode blob.Ref) *metadataMerge {
	heads := s.view.ListHeads(permanode, claim.KeyContent)
	history := namespace.NewContentHistory(s.view.ListOperations(permanode, claim.KeyContent))
	// origins has, for each head that has changed only metadata, the earlier versions with its bytes.
	origins := map[blob.Ref]fold.ClaimSet{}
	listOrigins := func(claimRef blob.Ref) []blob.Ref { return history.ListMetadataOrigins(claimRef, s.readClaim) }
	for _, head := range heads {
		if replaced := listOrigins(head.Claim); len(replaced) > 0 {
			origins[head.Claim] = fold.ComputeClosure(replaced, listOrigins)
		}
	}
	for index := 0; index < len(heads) && len(origins) > 0; index++ {
		if merge := mergeMetadata(history, heads[index], heads, origins); len(merge.inputs) > 1 && s.view.WouldApplyMerge(permanode, merge.inputs) {
			return &merge
		}
	}
	return nil
}

func mergeMetadata(h namespace.ContentHistory, edit fold.Head, heads []fold.Head, origins map[blob.Ref]fold.ClaimSet) metadataMerge {
	merge := metadataMerge{value: edit.Content()}
	ancestors := fold.ComputeClosure([]blob.Ref{edit.Claim}, func(claimRef blob.Ref) []blob.Ref { return new(h[claimRef]).ListParents() })
	for _, head := range heads {
		var base *fold.Head
		for claimRef := range origins[head.Claim] {
			if candidate := new(h[claimRef].Head); ancestors.Contains(claimRef) && (base == nil || candidate.Compare(base) > 0) {
				base = candidate
			}
		}
		isMerged := base != nil && !namespace.HasEqualBytes(head.Content(), merge.value)
		if isMerged && head.Content().IsExecutable != base.Content().IsExecutable && !merge.value.IsSymlink && !merge.value.IsBundle() {
			merge.value.IsExecutable = head.Content().IsExecutable
		}
		if isMerged || head.Claim == edit.Claim {
			merge.inputs = append(merge.inputs, head)
		}
	}
	return merge
}

// recordMetadataMerge is run for a file with such a merge.
func (a *attempt) recordMetadataMerge() error {
	if a.isMergeable = true; !a.isOwnTurn {
		return nil
	}
	return a.options.Namespace.RecordMergedValue(a.ctx, a.id.project, a.id.permanode, a.metadataMerge.inputs, a.metadataMerge.value)
}
