package unit

import (
	"context"
	"io"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// CountFiles returns the number of members of a bundle that are not directories, or 0 if the store lacks its manifest.
func (h *Handler) CountFiles(value claim.Content) int {
	manifest, _ := h.options.Bundles.ReadManifest(h.options.Project, value.Bundle)
	return countFiles(manifest)
}

func countFiles(manifest bundle.Manifest) (fileCount int) {
	for _, member := range manifest {
		if !member.IsDirectory {
			fileCount++
		}
	}
	return fileCount
}

// IsBundleCopy reports whether local, which was just read at path, has the paths and bytes of a stored version.
// A copy need not keep mtimes or executable bits. It is false if that version's manifest cannot be fetched.
func (h *Handler) IsBundleCopy(ctx context.Context, path string, local claim.Content, stored namespace.Version) bool {
	if !stored.Content.IsBundle() || stored.Content.Bundle.Size != local.Bundle.Size {
		return false
	}
	actual, err := h.options.Bundles.ReadManifest(h.options.Project, local.Bundle)
	if err != nil {
		return false
	}
	expected, err := h.options.Bundles.FetchManifest(ctx, h.options.Project, stored)
	bundleName := getBundleName(path)
	return err == nil && slices.EqualFunc(expected, actual, func(left, right bundle.Member) bool {
		return left.Path == right.Path && left.IsDirectory == right.IsDirectory && left.Content.IsSymlink == right.Content.IsSymlink &&
			(left.Content.Root == right.Content.Root || (bundle.MayBeGitIndex(bundleName, left.Path) &&
				bundle.AreGitIndexesEquivalent(h.readGitIndex(left.Content.Root), h.readGitIndex(right.Content.Root))))
	})
}

// readGitIndex returns nothing if the tree is incomplete or too large for an index.
func (h *Handler) readGitIndex(root tree.Root) []byte {
	if root.Size > bundle.MaxGitIndexSize {
		return nil
	}
	reader := h.trees.OpenPartialTree(root)
	defer reader.Close()
	data, err := io.ReadAll(reader)
	if err != nil {
		return nil
	}
	return data
}
