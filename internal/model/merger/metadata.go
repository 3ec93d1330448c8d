package merger

import (
	"slices"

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

// contentHistory has the operations on the content of one file, by claim.
type contentHistory map[blob.Ref]fold.Operation

func hasEqualBytes(a, b claim.Content) bool {
	a.ModTime, a.IsExecutable = b.ModTime, b.IsExecutable
	return a == b
}

// findMetadataMerge returns nil unless a record of the result would be listed.
func (s *selector) findMetadataMerge(permanode blob.Ref) *metadataMerge {
	heads, history := s.view.ListHeads(permanode, claim.KeyContent), contentHistory{}
	for _, operation := range s.view.ListOperations(permanode, claim.KeyContent) {
		history[operation.Claim] = operation
	}
	// origins has, for each head that has changed only metadata, the earlier versions with its bytes.
	origins := map[blob.Ref]fold.ClaimSet{}
	listOrigins := func(claimRef blob.Ref) []blob.Ref { return s.listMetadataOrigins(history, claimRef) }
	for _, head := range heads {
		if replaced := listOrigins(head.Claim); len(replaced) > 0 {
			origins[head.Claim] = fold.ComputeClosure(replaced, listOrigins)
		}
	}
	for index := 0; index < len(heads) && len(origins) > 0; index++ {
		if merge := history.mergeMetadata(heads[index], heads, origins); len(merge.inputs) > 1 && s.view.WouldApplyMerge(permanode, merge.inputs) {
			return &merge
		}
	}
	return nil
}

// listMetadataOrigins returns the versions that claimRef supersedes, if it is a folder's change of only their metadata.
func (s *selector) listMetadataOrigins(history contentHistory, claimRef blob.Ref) []blob.Ref {
	operation := history[claimRef]
	if operation.IsRepeat || len(operation.Supersedes) == 0 || slices.ContainsFunc(operation.Supersedes, func(replaced blob.Ref) bool {
		return !hasEqualBytes(new(history[replaced]).Content(), operation.Content())
	}) {
		return nil
	}
	if written, err := s.readClaim(claimRef); err != nil || namespace.GetFolderMark(written) == nil {
		return nil
	}
	return operation.Supersedes
}

func (h contentHistory) mergeMetadata(edit fold.Head, heads []fold.Head, origins map[blob.Ref]fold.ClaimSet) metadataMerge {
	merge := metadataMerge{value: edit.Content()}
	ancestors := fold.ComputeClosure([]blob.Ref{edit.Claim}, func(claimRef blob.Ref) []blob.Ref { return new(h[claimRef]).ListParents() })
	for _, head := range heads {
		var base *fold.Head
		for claimRef := range origins[head.Claim] {
			if candidate := new(h[claimRef].Head); ancestors.Contains(claimRef) && (base == nil || candidate.Compare(base) > 0) {
				base = candidate
			}
		}
		isMerged := base != nil && !hasEqualBytes(head.Content(), merge.value)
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
