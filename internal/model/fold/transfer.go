package fold

import (
	"encoding/binary"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// KeyMovedTo is the register in which a move to another project records a Transfer. It affects no listing.
const KeyMovedTo claim.Key = "moved_to"

// Transfer says where a permanode was copied to before it was deleted, and what the copy included.
type Transfer struct {
	Project   claim.ProjectID
	Permanode blob.Ref
	// Claim wrote the copy of a file. It is zero for a directory.
	Claim blob.Ref
	// MetadataHashes has the result of HashMetadata for each tag and attribute that was copied.
	MetadataHashes []uint64
}

// HashMetadata identifies a tag, or an attribute with its value. It is 0 for a nil value.
func HashMetadata(key claim.Key, value []byte) uint64 {
	if value == nil {
		return 0
	}
	var buffer [128]byte
	digest := blob.ComputeRef(append(codec.AppendBytes(buffer[:0], key), value...))
	return binary.BigEndian.Uint64(digest[:])
}

// Encode returns the register value.
func (t Transfer) Encode() []byte {
	value := slices.Concat(t.Project[:], t.Permanode[:], t.Claim[:])
	for _, hash := range t.MetadataHashes {
		value = binary.BigEndian.AppendUint64(value, hash)
	}
	return value
}

// DecodeTransfer decodes a register value.
func DecodeTransfer(value []byte) (Transfer, error) {
	decoder := codec.NewDecoder(value)
	transfer := Transfer{Project: claim.ProjectID(decoder.ReadRef()), Permanode: decoder.ReadRef(), Claim: decoder.ReadRef()}
	for decoder.Len() > 0 {
		transfer.MetadataHashes = append(transfer.MetadataHashes, decoder.ReadUint64())
	}
	return transfer, decoder.Finish()
}

func (n *node) getTransfer() (transfer Transfer, isTransferred bool) {
	if isTransferred = n.movedTo.hasHeads(); isTransferred {
		transfer, _ = DecodeTransfer(n.movedTo.getPrimaryValue()) // The fold stores only valid values.
	}
	return transfer, isTransferred
}

// isChangedDuringTransfer reports whether the node was moved to another project, and is still listed,
// has other tags or attributes than were copied, has an attribute with several heads, or was deleted more than once.
func (n *node) isChangedDuringTransfer() bool {
	transfer, isTransferred := n.getTransfer()
	difference := n.metadataDigest
	for _, hash := range transfer.MetadataHashes {
		difference ^= hash
	}
	return isTransferred && (n.isListed() || difference != 0 || n.contestedMetadataCount > 0 || n.content.hasSeveralRemovals)
}

// GetTransfer returns the record of the move of permanode to another project, if there is one.
func (v *View) GetTransfer(permanode blob.Ref) (transfer Transfer, isTransferred bool) {
	return v.loadNode(permanode).getTransfer()
}

// IsChangedDuringTransfer reports whether permanode may have a change that its move to another project did not see.
// The false positives are an attribute whose heads all have the copied value, a tag that was removed and set again,
// and a file whose other deletes were undone or resolved.
func (v *View) IsChangedDuringTransfer(permanode blob.Ref) bool {
	return v.loadNode(permanode).isChangedDuringTransfer()
}
