package fold

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// KeyDeletedWith is the register in which a delete records the tags and attributes that it saw,
// as 8 bytes of HashMetadata each. It affects no listing.
const KeyDeletedWith claim.Key = "deleted_with"

const metadataHashSize = 8

// isRemoval reports whether an operation is a member's delete or untag. It is false for the tombstones of a
// revert, and in format version 1, whose deletes record no metadata.
func isRemoval(c *claim.Claim, operation *claim.Operation) bool {
	return operation.Value == nil && len(operation.Repeats) == 0 && !c.IsVersion1
}

// mayHaveLostRemoval is false if the only head names no claim, and no removal supersedes the initial state.
func (r *register) mayHaveLostRemoval() bool {
	return r.hasRemovals && (r.countHeads() > 1 || (r.hasHeads() && (r.inline[0].ancestry != nil || r.supersedesInitialState)))
}

func (n *node) mayHaveLostDelete() bool {
	return n.content.mayHaveLostRemoval() || (n.content.hasRemovals && !n.content.hasHeads() && n.movedContent.hasHeads())
}

func (n *node) mayHaveUnseenMetadata() bool {
	// The delete of a directory records what it saw only since directory format 3.
	isRecorded := n.content.hasRemovals || (n.directory.hasRemovals && n.deletedWith.hasHeads())
	if !isRecorded || n.metadataCount == 0 || n.isListed() || n.movedTo.hasHeads() {
		return false
	}
	difference := n.metadataDigest
	for hash := range slices.Chunk(n.deletedWith.getPrimaryValue(), metadataHashSize) {
		difference ^= binary.BigEndian.Uint64(hash)
	}
	return difference != 0
}

func (n *node) isDeletedRepeatedly() bool { return n.content.hasSeveralRemovals && !n.isListed() }

// IsDeletedRepeatedly reports whether permanode is a deleted file with several deletes, which may be concurrent.
func (v *View) IsDeletedRepeatedly(permanode blob.Ref) bool {
	return v.loadNode(permanode).isDeletedRepeatedly()
}

// EncodeMetadataHashes returns the value of KeyDeletedWith for the present tags and attributes of permanode.
func (v *View) EncodeMetadataHashes(permanode blob.Ref) []byte {
	value := []byte{}
	for key, primary := range v.ScanMetadata(permanode) {
		value = binary.BigEndian.AppendUint64(value, HashMetadata(key, primary.Value))
	}
	return value
}

// FindUnseenMetadata returns a tag or attribute of a deleted entry that none of its deletes saw.
func (v *View) FindUnseenMetadata(permanode blob.Ref) (key claim.Key, head Head, isFound bool) {
	for key, head := range v.ScanUnseenMetadata(permanode) {
		return key, head, true
	}
	return key, head, false
}

// ScanUnseenMetadata yields each tag and attribute that FindUnseenMetadata can return.
func (v *View) ScanUnseenMetadata(permanode blob.Ref) iter.Seq2[claim.Key, Head] {
	return func(yield func(claim.Key, Head) bool) {
		if !v.loadNode(permanode).mayHaveUnseenMetadata() {
			return
		}
		isSeen := map[uint64]bool{}
		for _, record := range v.ListHeads(permanode, KeyDeletedWith) {
			for hash := range slices.Chunk(record.Value, metadataHashSize) {
				isSeen[binary.BigEndian.Uint64(hash)] = true
			}
		}
		for key, primary := range v.ScanMetadata(permanode) {
			// A revert repeats a value that the entry had before its delete.
			if !isSeen[HashMetadata(key, primary.Value)] && !primary.IsRepeat && !yield(key, primary.Head) {
				return
			}
		}
	}
}

// LostRemoval is a tombstone that a concurrent change has overridden.
type LostRemoval struct {
	Head
	// OverridingRepeats is empty if an edit or a move has overridden it.
	OverridingRepeats []Head
}

// ListLostRemovals returns the tombstones on a content or tag register that a concurrent change has overridden,
// and that no resolution has superseded. A listed value descends from such a change, which the tombstone's author
// had not seen, and which replaced, moved or, for a content, repeated a value that the author had seen.
//
// The zero ref stands for the initial state of the register, which a value that names no claim has replaced.
func (v *View) ListLostRemovals(permanode blob.Ref, key claim.Key) (tombstones []LostRemoval) {
	r, isContent := v.loadRegister(registerID{permanode: permanode, key: key}), key == claim.KeyContent
	if !r.mayHaveLostRemoval() && (!isContent || !v.loadNode(permanode).mayHaveLostDelete()) {
		return nil
	}
	history := v.ListOperations(permanode, key)
	superseded, operations := CollectSuperseded(history), make(map[blob.Ref]Operation, len(history))
	for _, operation := range history {
		operations[operation.Claim] = operation
	}
	listed := v.ListHeads(permanode, key)
	if len(listed) == 0 {
		listed = v.ListVersions(permanode)
		for _, move := range v.ListOperations(permanode, claim.KeyMovedContent) {
			operations[move.Claim] = Operation{Supersedes: move.Repeats}
		}
	}
	successors := map[blob.Ref][]blob.Ref{}
	for ancestor := range ComputeClosure(ListClaims(listed...), func(ref blob.Ref) []blob.Ref { return new(operations[ref]).ListParents() }) {
		parents := new(operations[ancestor]).ListParents()
		if len(parents) == 0 && operations[ancestor].Value != nil {
			parents = []blob.Ref{{}}
		}
		for _, replaced := range parents {
			if len(operations[ancestor].Repeats) == 0 || isContent {
				successors[replaced] = append(successors[replaced], ancestor)
			}
		}
	}
	for _, operation := range history {
		if operation.Value != nil || len(operation.Repeats) > 0 || superseded.Contains(operation.Claim) {
			continue
		}
		seen := ComputeClosure(operation.Supersedes, func(ref blob.Ref) []blob.Ref { return operations[ref].Supersedes })
		for claimRef := range seen {
			// A claim that has not arrived may supersede the values that name no claim.
			if _, hasArrived := operations[claimRef]; !hasArrived && !claimRef.IsZero() {
				delete(seen, blob.Ref{})
			}
		}
		overriding := map[blob.Ref]Head{}
		for claimRef := range seen {
			for _, successor := range successors[claimRef] {
				if !seen.Contains(successor) {
					overriding[successor] = operations[successor].Head
				}
			}
		}
		if changes := slices.Collect(maps.Values(overriding)); slices.ContainsFunc(changes, func(change Head) bool { return !change.IsRepeat }) {
			tombstones = append(tombstones, LostRemoval{Head: operation.Head})
		} else if len(changes) > 0 {
			tombstones = append(tombstones, LostRemoval{Head: operation.Head, OverridingRepeats: changes})
		}
	}
	slices.SortFunc(tombstones, func(a, b LostRemoval) int { return b.Compare(&a.Head) })
	return tombstones
}
