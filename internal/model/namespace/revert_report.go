package namespace

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// hasDerivedVersion reports whether one of the versions that stay descends from a reverted one. It can then have that
// device's bytes, as the untouched members of a bundle do. A restore of earlier bytes does not count.
func (r *reversion) hasDerivedVersion(id registerID, staying []fold.Head, isReverted map[blob.Ref]bool) bool {
	history, successors := r.indexContentHistory(id), map[blob.Ref][]blob.Ref{}
	var reverted []blob.Ref
	for claimRef, operation := range history {
		for _, parent := range operation.ListParents() {
			successors[parent] = append(successors[parent], claimRef)
		}
		if isReverted[claimRef] && operation.Value != nil && r.isCovered(&operation.Head) {
			reverted = append(reverted, claimRef)
		}
	}
	derived := fold.ComputeClosure(reverted, func(claimRef blob.Ref) []blob.Ref { return successors[claimRef] })
	isIndependent := map[contentID]bool{}
	for claimRef, operation := range history {
		if !derived.Contains(claimRef) && operation.Value != nil {
			isIndependent[getContentID(&operation.Head)] = true
		}
	}
	return slices.ContainsFunc(staying, func(head fold.Head) bool { return derived.Contains(head.Claim) && !isIndependent[getContentID(&head)] })
}

// listDerivedPaths returns the sorted paths of the listed files among derivedFiles.
func (r *reversion) listDerivedPaths() (paths []string) {
	for _, file := range r.derivedFiles {
		if path, isListed := r.view.GetPath(file); isListed {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
