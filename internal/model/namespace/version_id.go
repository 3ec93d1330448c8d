package namespace

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A version is a permanode and a claim, and its id is the hash of both. One claim can write many files, so a
// claim alone selects a version only at a path that no other of those files has had.

// computeVersionID returns the id of the version that claimRef gave to permanode.
func computeVersionID(claimRef, permanode blob.Ref) blob.Ref {
	return blob.ComputeRef(append(claimRef[:], permanode[:]...))
}

// GetVersionID returns the id of a file's version. It is zero for a directory.
func (e *Entry) GetVersionID() blob.Ref {
	if e.Claim.IsZero() {
		return blob.Ref{}
	}
	return computeVersionID(e.Claim, e.VersionOwner)
}

// selectID returns the Version.ID of next, which is in the history of path.
func (r *resolver) selectID(path string, owners []fold.Child, next *revision) blob.Ref {
	if next.owner.IsFile() && next.Value != nil && r.checkClaimSelectsEntry(path, owners, next) != nil {
		return computeVersionID(next.Claim, next.owner.Permanode)
	}
	return next.Claim
}

// findHeadOwner returns the lowest member to which the claim of v gave its content.
func (r *resolver) findHeadOwner(v *version) fold.Child {
	last := len(v.members) - 1
	for _, member := range v.members[:last] {
		if head, isFound := r.view.GetVersion(member.Permanode, v.head.Claim); isFound && getContentID(&head) == getContentID(&v.head) {
			return member
		}
	}
	return v.members[last]
}

// hasVersionID reports whether id is that of the head of v in any member.
func (v *version) hasVersionID(id blob.Ref) bool {
	return slices.ContainsFunc(v.members, func(member fold.Child) bool { return computeVersionID(v.head.Claim, member.Permanode) == id })
}

// findVersion returns the version of the owners that has id as its claim or its version id, or nil.
func (r *resolver) findVersion(owners []fold.Child, id blob.Ref) *revision {
	if found := r.findRevision(owners, id); found != nil || id.IsZero() {
		return found
	}
	for _, owner := range owners {
		for _, key := range []claim.Key{claim.KeyContent, claim.KeyMovedContent, claim.KeyMerge} {
			for head := range r.view.ScanHistory(owner.Permanode, key) {
				if head.Value != nil && computeVersionID(head.Claim, owner.Permanode) == id {
					return &revision{Head: head, owner: owner}
				}
			}
		}
	}
	return nil
}

// listAmbiguousVersions returns the versions that the claim of found gave to other files that have had path. owners
// is the result of findFileOwners.
func (r *resolver) listAmbiguousVersions(path string, owners []fold.Child, found *revision) (others []revision, err error) {
	permanodes := listPermanodes(owners)
	if r.hasMoved(found.owner.Permanode) || found.owner.IsDeleted() {
		written, err := r.namespace.ReadClaim(found.Claim)
		if err != nil {
			return nil, err
		}
		for _, reference := range written.ListReferences() {
			if !slices.Contains(permanodes, reference.Permanode) && r.hasHadPath(reference.Permanode, getDependencyKey(path)) {
				permanodes = append(permanodes, reference.Permanode)
			}
		}
	}
	for _, permanode := range permanodes {
		if permanode == found.owner.Permanode {
			continue
		}
		if head, isFound := r.view.GetVersion(permanode, found.Claim); isFound {
			others = append(others, revision{Head: head, owner: r.view.GetChild(permanode)})
		}
	}
	return others, nil
}

// hasMoved reports whether permanode or one of its ancestors has had several locations.
func (r *resolver) hasMoved(permanode blob.Ref) bool {
	for depth := 0; !permanode.IsZero(); depth++ {
		locations := r.listLocations(permanode)
		if len(locations) != 1 || depth == MaxPathComponents {
			return true
		}
		permanode = locations[0].Parent
	}
	return false
}

// hasHadPath reports whether any combination of the past locations of permanode and its ancestors gives path,
// which has no conflict markers.
func (r *resolver) hasHadPath(permanode blob.Ref, path string) bool {
	candidates := []blob.Ref{permanode}
	for path != "" && len(candidates) > 0 {
		parentPath, name := slashpath.Split(path)
		var parents []blob.Ref
		for _, candidate := range candidates {
			for _, location := range r.listLocations(candidate) {
				if trimConflictMarkers(location.Name) == name && !slices.Contains(parents, location.Parent) {
					parents = append(parents, location.Parent)
				}
			}
		}
		path, candidates = parentPath, parents
	}
	return slices.Contains(candidates, blob.Ref{})
}

// listLocations returns every location that a claim has given to permanode.
func (r *resolver) listLocations(permanode blob.Ref) (locations []claim.Location) {
	for head := range r.view.ScanHistory(permanode, claim.KeyLocation) {
		if location, err := claim.DecodeLocation(head.Value); err == nil {
			locations = append(locations, location)
		}
	}
	return locations
}

// checkClaimSelectsContent returns an error if the claim of found can stand for other bytes at path.
func (r *resolver) checkClaimSelectsContent(path string, owners []fold.Child, found *revision) error {
	others, err := r.listAmbiguousVersions(path, owners, found)
	if slices.ContainsFunc(others, func(other revision) bool { return getContentID(&other.Head) != getContentID(&found.Head) }) {
		return newAmbiguousClaimError(path, found.Claim)
	}
	return err
}

// checkClaimSelectsEntry returns an error if the claim of found can stand for a file at path that is not merged with found.
func (r *resolver) checkClaimSelectsEntry(path string, owners []fold.Child, found *revision) error {
	others, err := r.listAmbiguousVersions(path, owners, found)
	if slices.ContainsFunc(others, func(other revision) bool {
		return getContentID(&other.Head) != getContentID(&found.Head) || other.owner.IsDeleted() != found.owner.IsDeleted() ||
			!slices.Contains(listPermanodes(owners), other.owner.Permanode)
	}) {
		return newAmbiguousClaimError(path, found.Claim)
	}
	return err
}

func newAmbiguousClaimError(path string, claimRef blob.Ref) error {
	return errcode.Conflict.Errorf(`claim %s wrote several files that have had the path %.200q; give the version id that "pmesh stat" or "pmesh history" prints`, claimRef, path)
}
