package fold

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// derivedVersions summarizes the listed versions of a file whose listing differs from its content heads.
type derivedVersions struct {
	// primary is meaningful only if count is positive.
	primary Head
	count   int
}

// ApplyMerges returns the versions that content heads and merge records give, primary first. heads is sorted
// likewise, and is returned itself if no record applies.
//
// A record applies if all of its inputs are among heads and it has the precedence of the greatest. Applicable
// records are taken in the order of CompareMerges, and one that shares an input with a taken one is skipped.
func ApplyMerges(heads, records []Head) []Head {
	if len(records) == 0 {
		return heads
	}
	unmerged := make(map[blob.Ref]Precedence, len(heads))
	for index := range heads {
		unmerged[heads[index].Claim] = heads[index].Precedence()
	}
	var versions []Head
	for _, record := range slices.SortedFunc(slices.Values(records), CompareMerges) {
		if isApplicable(&record, unmerged) {
			versions = append(versions, record)
			for _, input := range record.Inputs {
				delete(unmerged, input)
			}
		}
	}
	if versions == nil {
		return heads
	}
	for _, head := range heads {
		if _, isUnmerged := unmerged[head.Claim]; isUnmerged {
			versions = append(versions, head)
		}
	}
	slices.SortFunc(versions, func(a, b Head) int { return b.Compare(&a) })
	return versions
}

// CompareMerges orders merge records by precedence: most inputs first, then by ascending claim.
func CompareMerges(a, b Head) int {
	return cmp.Or(len(b.Inputs)-len(a.Inputs), a.Claim.Compare(b.Claim))
}

// ListClaims returns the claims that an operation names to supersede or repeat heads. A merge record stands for its inputs.
func ListClaims(heads ...Head) (claims []blob.Ref) {
	hasMerge := false
	for index := range heads {
		if head := &heads[index]; head.IsMerge() {
			claims, hasMerge = append(claims, head.Inputs...), true
		} else {
			claims = append(claims, head.Claim)
		}
	}
	if hasMerge {
		slices.SortFunc(claims, blob.Ref.Compare)
		return slices.Compact(claims)
	}
	return claims
}

func isApplicable(record *Head, heads map[blob.Ref]Precedence) (hasEqualPrecedence bool) {
	for _, input := range record.Inputs {
		precedence, isHead := heads[input]
		if !isHead || precedence.Compare(record.Precedence()) > 0 {
			return false
		}
		hasEqualPrecedence = hasEqualPrecedence || precedence == record.Precedence()
	}
	return hasEqualPrecedence
}

// listHeadsFrom returns the heads of a register whose precedence is at least minimum, primary first. changes
// holds a transaction's unwritten changes of the overflow heads, and may be nil.
func (r *reader) listHeadsFrom(id registerID, source *register, changes *overflowChanges, minimum Precedence) []Head {
	heads := slices.Clone(source.inline)
	isBelow := func(head Head) bool { return head.Precedence().Compare(minimum) < 0 }
	var removed map[blob.Ref]struct{}
	if changes != nil {
		removed = changes.removed
		for head := range changes.added.Ascend(btreemap.Min[*Head](), btreemap.Max[*Head]()) {
			heads = append(heads, *head)
		}
	}
	if len(heads) < source.countHeads() {
		for key, value := range r.scanRows(r.buildRegisterPrefix(tableOverflow, id), nil) {
			head := r.decodeHeadBody(r.decodeOrderedClaim(key), value)
			if _, isRemoved := removed[head.Claim]; !isRemoved {
				heads = append(heads, head)
			}
			if isBelow(head) || len(heads) == source.countHeads() {
				break
			}
		}
	}
	slices.SortFunc(heads, func(a, b Head) int { return b.Compare(&a) })
	return slices.DeleteFunc(heads, isBelow)
}

// listContentVersions returns the content heads of n with its merge records applied. overflows is nil in a view.
func (r *reader) listContentVersions(n *node, overflows map[registerID]*overflowChanges) []Head {
	contentID, mergeID := registerID{permanode: n.ref, key: claim.KeyContent}, registerID{permanode: n.ref, key: claim.KeyMerge}
	heads := r.listHeadsFrom(contentID, &n.content, overflows[contentID], GetLowestPrecedence())
	if len(heads) == 0 || !n.merge.hasHeads() {
		return heads
	}
	// An applicable record has the precedence of a head, so the records of earlier merges are not read.
	return ApplyMerges(heads, r.listHeadsFrom(mergeID, &n.merge, overflows[mergeID], heads[len(heads)-1].Precedence()))
}

// deriveVersions updates node.derived once for each node whose versions the transaction has changed.
func (t *transaction) deriveVersions() {
	for _, n := range t.dirtyNodes {
		if n.content.countHeads() > 1 {
			t.contended.add(n.ref)
		}
		if !n.hasVersionChange {
			continue
		}
		wasListed := n.isListed()
		if n.derived = nil; n.merge.hasHeads() && n.content.hasHeads() {
			if versions := t.listContentVersions(n, t.overflows); slices.ContainsFunc(versions, func(version Head) bool { return version.IsMerge() }) {
				n.derived = &derivedVersions{primary: versions[0], count: len(versions)}
			}
		}
		if n.isListed() != wasListed {
			t.countListedChild(n.parent, !wasListed)
		}
	}
}

// ListVersions returns a file's listed versions, primary first: the result of ListContentVersions or, if a
// delete has removed all content heads, what a concurrent move saw.
func (v *View) ListVersions(permanode blob.Ref) []Head {
	return v.ListGreatestVersions(permanode, math.MaxInt)
}

// ListContentVersions returns a file's content heads, with each applied merge record instead of its inputs.
func (v *View) ListContentVersions(permanode blob.Ref) []Head {
	if !v.loadNode(permanode).content.hasHeads() {
		return nil
	}
	return v.ListVersions(permanode)
}

// ListGreatestVersions returns the first limit results of ListVersions.
func (v *View) ListGreatestVersions(permanode blob.Ref, limit int) []Head {
	switch n := v.loadNode(permanode); {
	case n.derived != nil && n.derived.count <= 1:
		return []Head{n.derived.primary}[:n.derived.count]
	case n.derived != nil:
		versions := v.listContentVersions(n, nil)
		return slices.Clip(versions[:min(limit, len(versions))])
	case !n.content.hasHeads() && n.movedContent.hasHeads():
		return n.movedContent.inline[:1:1]
	}
	return v.ListGreatestHeads(permanode, claim.KeyContent, limit)
}

// GetVersion returns the present or past version that a claim gave to permanode, by a put, a move or a merge.
func (v *View) GetVersion(permanode, claimRef blob.Ref) (Head, bool) {
	for _, key := range []claim.Key{claim.KeyContent, claim.KeyMovedContent, claim.KeyMerge} {
		if head, _ := v.GetOperation(permanode, key, claimRef); head.Value != nil {
			return head, true
		}
	}
	return Head{}, false
}

// FindMerge returns the first merge record of permanode, in the order of CompareMerges, that has value. It may be void.
func (v *View) FindMerge(permanode blob.Ref, value []byte) (first Head, isFound bool) {
	for record := range v.ScanHistory(permanode, claim.KeyMerge) {
		if record.IsMerge() && bytes.Equal(record.Value, value) && (!isFound || CompareMerges(record, first) < 0) {
			first, isFound = record, true
		}
	}
	return first, isFound
}

// WouldApplyMerge reports whether a new merge record of inputs, primary first, would be listed even if it
// lost every tie with the present records.
func (v *View) WouldApplyMerge(permanode blob.Ref, inputs []Head) bool {
	record := Head{Rank: inputs[0].Rank, LockLevel: inputs[0].LockLevel}
	invertBytes(record.Claim[:])
	for index := range inputs {
		record.Inputs = append(record.Inputs, inputs[index].Claim)
	}
	versions := ApplyMerges(v.ListHeads(permanode, claim.KeyContent), append(slices.Clip(v.ListHeads(permanode, claim.KeyMerge)), record))
	return slices.ContainsFunc(versions, func(version Head) bool { return version.Claim == record.Claim })
}

// ListUploadConfirmations returns the present and past operations by which uploads saved an unchanged version of permanode
// again. They are the repeats in moved_content that have the rank of their own claim.
func (v *View) ListUploadConfirmations(permanode blob.Ref) []Operation {
	return slices.DeleteFunc(v.ListOperations(permanode, claim.KeyMovedContent), func(move Operation) bool { return !move.IsRerankedRepeat() })
}
