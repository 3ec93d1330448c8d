package namespace

import (
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// This file has the operations that repeat a version instead of creating one. A delete supersedes only what
// its author saw, so it cannot remove a concurrent repeat. Every removal of one side of a conflict therefore
// repeats another side, and concurrent removals leave at least one version.

// maxRepeatedCount bounds the equal or merged heads that an operation names as repeated.
const maxRepeatedCount = claim.MaxMergeInputCount

// repeatHeads returns an operation with the value and the rank of the first of kept, which have equal contents.
func repeatHeads(permanode blob.Ref, key claim.Key, kept, superseded []fold.Head) claim.Operation {
	operation := newOperation(permanode, key, kept[0].Value, superseded)
	repeated := fold.ListClaims(kept...)
	operation.Rank, operation.Repeats = new(kept[0].Rank), repeated[:min(len(repeated), maxRepeatedCount)]
	return operation
}

// removeVersions removes versions, which may share permanodes, with one operation for each register.
func (p *plan) removeVersions(versions ...*version) {
	versionsByPermanode := map[blob.Ref][]*version{}
	for _, v := range versions {
		for _, member := range v.members {
			versionsByPermanode[member.Permanode] = append(versionsByPermanode[member.Permanode], v)
		}
	}
	for _, v := range versions {
		// removeFromPermanode repeats a survivor that shares its permanode with a removed version.
		if survivor := p.findSurvivor(v.siblings, versions...); survivor != nil && versionsByPermanode[survivor.owner.Permanode] == nil {
			p.repeatSurvivor(survivor)
			versionsByPermanode[survivor.owner.Permanode] = []*version{}
		}
	}
	for _, permanode := range slices.SortedFunc(maps.Keys(versionsByPermanode), blob.Ref.Compare) {
		if removed := versionsByPermanode[permanode]; len(removed) > 0 {
			p.removeFromPermanode(permanode, removed...)
		}
	}
}

// findSurvivor returns the greatest version of files, which share a name, that is not among removed, or nil.
func (r *resolver) findSurvivor(files []fold.Child, removed ...*version) (survivor *revision) {
	if len(files) == 0 {
		return nil
	}
	removed = slices.DeleteFunc(slices.Clone(removed), func(v *version) bool { return len(v.siblings) == 0 || v.siblings[0].Permanode != files[0].Permanode })
	for _, file := range files {
		if _, others := partitionHeads(r.view.ListVersions(file.Permanode), removed...); len(others) > 0 && (survivor == nil || others[0].Compare(&survivor.Head) > 0) {
			survivor = &revision{Head: others[0], owner: file}
		}
	}
	return survivor
}

// repeatSurvivor repeats a listed version, and supersedes it and discarded.
func (p *plan) repeatSurvivor(survivor *revision, discarded ...fold.Head) {
	kept, _ := partitionHeads(p.view.ListVersions(survivor.owner.Permanode), &version{head: survivor.Head})
	superseded := slices.Concat(kept, discarded)
	p.addOperations(repeatHeads(survivor.owner.Permanode, claim.KeyContent, kept, superseded))
	p.exceedHeads(superseded...)
}

func (p *plan) removeFromPermanode(permanode blob.Ref, versions ...*version) {
	switch included, others := partitionHeads(p.view.ListVersions(permanode), versions...); {
	case len(included) == 0:
		// A stale base. This is the claim that the author would have written before it was superseded.
		tombstones := []claim.Operation{newOperation(permanode, claim.KeyContent, nil, []fold.Head{versions[0].head})}
		if moves := p.listOutdatedMoves(permanode, versions[0].head); len(moves) > 0 {
			tombstones = append(tombstones, newOperation(permanode, claim.KeyMovedContent, nil, moves))
		}
		p.addOperations(tombstones...)
		p.exceedHeads(versions[0].head)
	case len(others) == 0:
		p.removeFile(permanode)
	default:
		p.repeatSurvivor(&revision{Head: others[0], owner: fold.Child{Permanode: permanode}}, included...)
	}
}

// listOutdatedMoves returns the heads of moved_content that repeat only versions which base has replaced.
func (r *resolver) listOutdatedMoves(permanode blob.Ref, base fold.Head) []fold.Head {
	operations := r.indexOperations(permanode, claim.KeyContent)
	var parents []blob.Ref
	for _, claimRef := range fold.ListClaims(base) {
		parents = append(parents, operations[claimRef].Supersedes...)
	}
	replaced := fold.ComputeClosure(parents, func(claimRef blob.Ref) []blob.Ref { return operations[claimRef].Supersedes })
	moves := r.indexOperations(permanode, claim.KeyMovedContent)
	return slices.DeleteFunc(slices.Clone(r.view.ListHeads(permanode, claim.KeyMovedContent)), func(move fold.Head) bool {
		return slices.ContainsFunc(moves[move.Claim].Repeats, func(claimRef blob.Ref) bool { return !replaced.Contains(claimRef) })
	})
}

// keepCopy gives a conflict copy its real name in place of primary. The permanodes of both get the
// repeat, so the entry keeps the tags and the history of both.
func (p *plan) keepCopy(conflictCopy, primary *item) *Entry {
	both := version{members: slices.Clone(primary.members)}
	var kept []fold.Head
	for _, member := range conflictCopy.members {
		included, _ := partitionHeads(p.view.ListVersions(member.Permanode), &conflictCopy.version)
		kept = append(kept, included...)
		both.addMember(member)
	}
	for _, member := range both.members {
		superseded, _ := partitionHeads(p.view.ListContentVersions(member.Permanode), &conflictCopy.version, &primary.version)
		operation := repeatHeads(member.Permanode, claim.KeyContent, kept, superseded)
		// The rank of the claim itself makes the version primary.
		operation.Value, operation.Rank = conflictCopy.head.Value, nil
		p.addOperations(operation)
		p.exceedHeads(primary.head, conflictCopy.head)
	}
	both.head = conflictCopy.head
	return p.trackVersion(p.describeItem(&item{version: both, path: primary.path, realName: primary.realName, isProvisional: primary.isProvisional}), both.head.Value)
}

// recordSeenVersion returns the operation that lists the version again if a concurrent delete removes
// every content head of permanode. It does not conflict with a concurrent edit. An upload's confirmation of the
// version outranks it and stays a head, because a purge of the version covers this operation.
func (r *resolver) recordSeenVersion(permanode blob.Ref, seen []fold.Head) claim.Operation {
	superseded := excludeHeads(r.view.ListHeads(permanode, claim.KeyMovedContent), func(move fold.Head) bool {
		return move.Rank.Compare(seen[0].Rank) > 0 && getContentID(&move) == getContentID(&seen[0])
	})
	return repeatHeads(permanode, claim.KeyMovedContent, seen, superseded)
}

// isListedByMove reports whether recordSeenVersion on member replaces the listed head of source.
func (r *resolver) isListedByMove(source *item, member fold.Child) bool {
	return member.Primary.Claim == source.head.Claim && len(r.view.ListHeads(member.Permanode, claim.KeyContent)) == 0
}

// confirmItem makes a listed entry survive every delete that has not seen this claim. It adds no version.
func (p *plan) confirmItem(current *item) *Entry {
	return p.addConfirmations(current, func(permanode blob.Ref, seen []fold.Head) { p.addOperations(p.recordSeenVersion(permanode, seen)) })
}

// confirmUpload is confirmItem with the rank of its own claim, which makes it this device's save for purges and reverts.
func (p *plan) confirmUpload(current *item) *Entry {
	return p.addConfirmations(current, func(permanode blob.Ref, seen []fold.Head) {
		moves := p.view.ListHeads(permanode, claim.KeyMovedContent)
		confirmation := repeatHeads(permanode, claim.KeyMovedContent, seen, moves)
		confirmation.Rank = nil
		p.addOperations(confirmation)
		p.exceedHeads(slices.Concat(seen, moves)...)
	})
}

// addConfirmations calls confirmMember for each member of a file, with the heads that current lists.
func (p *plan) addConfirmations(current *item, confirmMember func(permanode blob.Ref, seen []fold.Head)) *Entry {
	entry := p.describeItem(current)
	if current.isDirectory() {
		if current.path != "" {
			p.addOperations(p.replaceHeads(entry.Permanode, claim.KeyDirectory, []byte{}))
		}
		return &entry
	}
	result := &entry
	for _, member := range current.members {
		seen := []fold.Head{member.Primary}
		if member.HasOtherVersions() {
			seen, _ = partitionHeads(p.view.ListVersions(member.Permanode), &current.version)
		}
		if confirmMember(member.Permanode, seen); p.isListedByMove(current, member) {
			result = p.trackVersion(entry, current.head.Value)
		}
	}
	return result
}
