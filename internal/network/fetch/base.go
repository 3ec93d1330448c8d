package fetch

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

func listSuperseded(source *claim.Claim, permanode blob.Ref) []blob.Ref {
	for _, operation := range source.Operations {
		if operation.Permanode == permanode && operation.Key == claim.KeyContent {
			return operation.Supersedes
		}
	}
	return nil
}

// The search for a base reads at most maxScannedVersionCount versions, and checks the completeness of maxBaseCandidateCount.
const maxScannedVersionCount, maxBaseCandidateCount = 1024, 64

// findSupersededBase is findBase for a reference of a claim. It prefers a version that the claim supersedes, so
// that all peers choose the same one. isUnchanged is set if the claim brings no new content.
func (q *Downloader) findSupersededBase(source *claim.Claim, reference claim.Reference) (base tree.Root, isUnchanged bool) {
	key, superseded := treeKey{source.Project, reference.Root}, listSuperseded(source, reference.Permanode)
	if len(superseded) == 0 || isSmall(key.root.Size) {
		return base, false
	}
	base = q.selectBase(key, func(view *fold.View) (versions []fold.Head) {
		for _, ref := range superseded[:min(len(superseded), maxBaseCandidateCount)] {
			if version, ok := view.GetOperation(reference.Permanode, claim.KeyContent, ref); ok {
				versions, isUnchanged = append(versions, version), isUnchanged || version.Content().Root == key.root
			}
		}
		return versions
	})
	if isUnchanged {
		return tree.Root{}, true
	} else if base.Size == 0 {
		return q.findBase(key, reference.Permanode, true), false
	}
	return base, false
}

// findBase returns a complete version of permanode against which to request the tree of key, or the zero root.
// For a current tree that is the latest one, and for an old tree a current one.
func (q *Downloader) findBase(key treeKey, permanode blob.Ref, isCurrent bool) tree.Root {
	if isSmall(key.root.Size) {
		return tree.Root{}
	}
	return q.selectBase(key, func(view *fold.View) []fold.Head {
		if !isCurrent {
			return view.ListGreatestVersions(permanode, 1)
		}
		var versions []fold.Head
		for version := range view.ScanHistory(permanode, claim.KeyContent) {
			if versions = append(versions, version); len(versions) == maxScannedVersionCount {
				break
			}
		}
		slices.SortFunc(versions, func(left, right fold.Head) int { return right.Compare(&left) })
		return versions
	})
}

// selectBase returns the first complete tree among the versions, other than that of key.
func (q *Downloader) selectBase(key treeKey, listVersions func(*fold.View) []fold.Head) tree.Root {
	var candidates []tree.Root
	_ = q.Fold.Read(key.project, func(view *fold.View) error { // Without a base, the tree is fetched whole.
		for _, version := range listVersions(view) {
			if root := version.Content().Root; root != key.root && root.Size > 0 && len(candidates) < maxBaseCandidateCount {
				candidates = append(candidates, root)
			}
		}
		return nil
	})
	for _, candidate := range candidates {
		if q.blobs.isComplete(treeKey{key.project, candidate}) {
			return candidate
		}
	}
	return tree.Root{}
}
