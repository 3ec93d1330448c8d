package namespace

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// ContentHistory has the operations on the content of one file, by claim.
type ContentHistory map[blob.Ref]fold.Operation

// NewContentHistory indexes operations.
func NewContentHistory(operations []fold.Operation) ContentHistory {
	history := make(ContentHistory, len(operations))
	for _, operation := range operations {
		history[operation.Claim] = operation
	}
	return history
}

// HasEqualBytes reports whether two contents differ at most in their mtime and executable bit.
func HasEqualBytes(a, b claim.Content) bool {
	a.ModTime, a.IsExecutable = b.ModTime, b.IsExecutable
	return a == b
}

// ListMetadataOrigins returns the versions that claimRef supersedes, if it is a folder's change of only their
// mtime or executable bit. Such a version has bytes that its author did not save.
func (h ContentHistory) ListMetadataOrigins(claimRef blob.Ref, readClaim func(blob.Ref) (*claim.Claim, error)) []blob.Ref {
	operation := h[claimRef]
	hasOtherBytes := func(replaced blob.Ref) bool { return !HasEqualBytes(new(h[replaced]).Content(), operation.Content()) }
	if operation.IsRepeat || operation.Value == nil || len(operation.Supersedes) == 0 || slices.ContainsFunc(operation.Supersedes, hasOtherBytes) {
		return nil
	}
	if written, err := readClaim(claimRef); err != nil || GetFolderMark(written) == nil {
		return nil
	}
	return operation.Supersedes
}
