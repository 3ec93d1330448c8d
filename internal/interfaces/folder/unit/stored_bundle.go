package unit

import (
	"context"
	"io"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// CountFiles returns the number of members of a bundle that are not directories, or 0 if the store lacks its manifest.
func (h *Handler) CountFiles(value claim.Content) (fileCount int) {
	manifest, _ := h.options.Bundles.ReadManifest(value.Bundle)
	for _, member := range manifest {
		if !member.IsDirectory {
			fileCount++
		}
	}
	return fileCount
}

// CountRemovedFiles compares two versions of the bundle at path. Both counts are zero unless current differs from
// previous only in lacking members. They are also zero for a repository that has a pack and lacks only objects, as after "git gc".
func (h *Handler) CountRemovedFiles(path string, previous, current claim.Content) (removedCount, keptCount int) {
	if !previous.IsBundle() || !current.IsBundle() || current.Bundle.Size >= previous.Bundle.Size || current.ModTime > previous.ModTime {
		return 0, 0
	}
	before, previousErr := h.options.Bundles.ReadManifest(previous.Bundle)
	after, currentErr := h.options.Bundles.ReadManifest(current.Bundle)
	if previousErr != nil || currentErr != nil {
		return 0, 0
	}
	isPruning, hasPack := getBundleName(path) == bundle.GitDirectoryName, false
	for _, member := range before {
		isKept := len(after) > 0 && after[0] == member
		if isKept {
			after = after[1:]
		}
		switch {
		case member.IsDirectory:
		case isKept:
			keptCount++
			hasPack = hasPack || strings.HasSuffix(member.Path, ".pack")
		default:
			removedCount++
			isPruning = isPruning && strings.Contains("/"+member.Path, "/objects/")
		}
	}
	if len(after) > 0 || (isPruning && hasPack) {
		return 0, 0
	}
	return removedCount, keptCount
}

// IsBundleCopy reports whether local, which was just read at path, has the paths and bytes of a stored version.
// A copy need not keep mtimes or executable bits. It is false if that version's manifest cannot be fetched.
func (h *Handler) IsBundleCopy(ctx context.Context, path string, local claim.Content, stored namespace.Version) bool {
	if !stored.Content.IsBundle() || stored.Content.Bundle.Size != local.Bundle.Size {
		return false
	}
	actual, err := h.options.Bundles.ReadManifest(local.Bundle)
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
	reader := h.options.Store.OpenPartialTree(root)
	defer reader.Close()
	data, err := io.ReadAll(reader)
	if err != nil {
		return nil
	}
	return data
}
