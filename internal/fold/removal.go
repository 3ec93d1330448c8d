package fold

import (
	"encoding/binary"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/blob"
	"github.com/permanode-mesh/pmesh/internal/claim"
)

// KeyDeletedWith is the register in which the delete of a file records the tags and attributes that it saw,
// as 8 bytes of HashMetadata each. It affects no listing.
const KeyDeletedWith claim.Key = "deleted_with"

const metadataHashSize = 8

// isRemoval reports whether an operation is a member's delete or untag. It is false for the tombstones of a
// revert, and in format version 1, whose deletes record no metadata.
func isRemoval(c *claim.Claim, operation *claim.Operation) bool {
	return operation.Value == nil && len(operation.Repeats) == 0 && !c.IsVersion1
}

// mayHaveLostRemoval is false if the only head names no claim, as after the restore of a deleted file.
func (r *register) mayHaveLostRemoval() bool {
	return r.hasRemovals && (r.countHeads() > 1 || (r.hasHeads() && r.inline[0].ancestry != nil))
}

func (n *node) mayHaveLostDelete() bool {
	return n.content.mayHaveLostRemoval() || (n.content.hasRemovals && !n.content.hasHeads() && n.movedContent.hasHeads())
}

func (n *node) mayHaveUnseenMetadata() bool {
	if !n.content.hasRemovals || n.metadataCount == 0 || n.isListed() || n.movedTo.hasHeads() {
		return false
	}
	difference := n.metadataDigest
	for hash := range slices.Chunk(n.deletedWith.getPrimaryValue(), metadataHashSize) {
		difference ^= binary.BigEndian.Uint64(hash)
	}
	return difference != 0
}

// EncodeMetadataHashes returns the value of KeyDeletedWith for the present tags and attributes of permanode.
func (v *View) EncodeMetadataHashes(permanode blob.Ref) []byte {
	value := []byte{}
	for key, primary := range v.ScanMetadata(permanode) {
		value = binary.BigEndian.AppendUint64(value, HashMetadata(key, primary.Value))
	}
	return value
}

// FindUnseenMetadata returns a tag or attribute of a deleted file that none of its deletes saw.
func (v *View) FindUnseenMetadata(permanode blob.Ref) (key claim.Key, head Head, isFound bool) {
	if !v.loadNode(permanode).mayHaveUnseenMetadata() {
		return key, head, false
	}
	isSeen := map[uint64]bool{}
	for _, record := range v.ListHeads(permanode, KeyDeletedWith) {
		for hash := range slices.Chunk(record.Value, metadataHashSize) {
			isSeen[binary.BigEndian.Uint64(hash)] = true
		}
	}
	for key, primary := range v.ScanMetadata(permanode) {
		// A revert repeats a value that the file had before its delete.
		if !isSeen[HashMetadata(key, primary.Value)] && !primary.IsRepeat {
			return key, primary.Head, true
		}
	}
	return key, head, false
}

// ListLostRemovals returns the tombstones on a content or tag register that a concurrent change has overridden,
// and that no resolution has superseded. Such a change replaced or moved a value that the tombstone removed, and
// a listed value descends from it.
func (v *View) ListLostRemovals(permanode blob.Ref, key claim.Key) (tombstones []Head) {
	r, isContent := v.loadRegister(registerID{permanode: permanode, key: key}), key == claim.KeyContent
	if !r.mayHaveLostRemoval() && (!isContent || !v.loadNode(permanode).mayHaveLostDelete()) {
		return nil
	}
	operations, isReplaced, isSuperseded := v.ListOperations(permanode, key), map[blob.Ref]bool{}, map[blob.Ref]bool{}
	unvisited := make(map[blob.Ref]Operation, len(operations))
	for _, operation := range operations {
		unvisited[operation.Claim] = operation
		for _, claimRef := range operation.Supersedes {
			isSuperseded[claimRef] = true
		}
	}
	pending := ListClaims(v.ListHeads(permanode, key)...)
	if len(pending) == 0 {
		pending = ListClaims(v.ListVersions(permanode)...)
		for _, move := range v.ListOperations(permanode, claim.KeyMovedContent) {
			unvisited[move.Claim] = Operation{Supersedes: move.Repeats}
		}
	}
	for index := 0; index < len(pending); index++ {
		operation := unvisited[pending[index]]
		delete(unvisited, pending[index])
		if pending = append(pending, operation.Repeats...); len(operation.Repeats) == 0 {
			for _, claimRef := range operation.Supersedes {
				isReplaced[claimRef], pending = true, append(pending, claimRef)
			}
		}
	}
	for _, operation := range operations {
		if operation.Value == nil && len(operation.Repeats) == 0 && !isSuperseded[operation.Claim] &&
			slices.ContainsFunc(operation.Supersedes, func(claimRef blob.Ref) bool { return isReplaced[claimRef] }) {
			tombstones = append(tombstones, operation.Head)
		}
	}
	slices.SortFunc(tombstones, func(a, b Head) int { return b.Compare(&a) })
	return tombstones
}
