package fold

import (
	"bytes"
	"encoding/binary"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Head is one operation on a register: a current value or, in a history, any operation.
type Head struct {
	Claim  blob.Ref
	Author claim.DeviceID
	// Timestamp orders the operations of a register. WriteTime is what the author's clock said.
	Timestamp, WriteTime int64
	// Rank is that of the claim, unless the operation repeats an earlier version.
	Rank claim.Rank
	// LockLevel is that of a content value, and 0 for any other.
	LockLevel claim.LockLevel
	// Value is nil for a tombstone, which occurs only in a history.
	Value []byte
	// IsRepeat reports that the operation repeats earlier ones.
	IsRepeat bool
	// Inputs has the content heads that a merge record stands for, in ascending order. It is nil for other operations.
	Inputs []blob.Ref
	// ancestry is nil if the operation names no claim, and empty if tableAncestry has it. Child rows omit it.
	ancestry []byte
}

// Precedence returns the part of the order of heads that a repeat keeps.
func (h *Head) Precedence() Precedence { return Precedence{LockLevel: h.LockLevel, Rank: h.Rank} }

// Compare orders heads by precedence, then by claim. The greatest head of a register is its primary.
func (h *Head) Compare(other *Head) int {
	if order := h.Precedence().Compare(other.Precedence()); order != 0 {
		return order
	}
	return h.Claim.Compare(other.Claim)
}

// IsMerge reports whether the operation is a merge record.
func (h *Head) IsMerge() bool { return h.Inputs != nil }

// IsMergeResult reports whether the operation is a merge record or repeats one, which may not have arrived.
func (h *Head) IsMergeResult() bool {
	return h.IsMerge() || (h.IsRepeat && claim.IsMarkedMerged(h.Value))
}

// IsRerankedRepeat reports whether the operation repeats a value with the rank of its own claim.
func (h *Head) IsRerankedRepeat() bool { return h.Value != nil && h.IsRepeat && h.Rank.Ref == h.Claim }

// Content returns the value of a content register, or the zero value for a tombstone.
func (h *Head) Content() claim.Content {
	if h.Value == nil {
		return claim.Content{}
	}
	content, _ := claim.DecodeContent(h.Value) // The result has IsUnsupported set after an error.
	return content
}

const (
	headHasRank = 1 << iota
	headHasValue
	headHasWriteTime
	headHasAncestry
	headHasInputs
	headIsRepeat
	headHasLockLevel
)

const minHeadSize = 1 + 2*blob.RefSize + 8

func selectFlag(flag byte, isSet bool) byte {
	if isSet {
		return flag
	}
	return 0
}

func appendHead(buffer []byte, head *Head) []byte {
	return appendHeadBody(append(buffer, head.Claim[:]...), head)
}

// appendHeadBody omits the claim, for a row whose key has it.
func appendHeadBody(buffer []byte, head *Head) []byte {
	hasRank := head.Rank != claim.Rank{Timestamp: head.Timestamp, Ref: head.Claim}
	buffer = append(buffer, selectFlag(headHasRank, hasRank)|selectFlag(headHasValue, head.Value != nil)|
		selectFlag(headHasWriteTime, head.WriteTime != head.Timestamp)|selectFlag(headHasAncestry, head.ancestry != nil)|
		selectFlag(headHasInputs, head.IsMerge())|selectFlag(headIsRepeat, head.IsRepeat)|selectFlag(headHasLockLevel, head.LockLevel != 0))
	buffer = append(buffer, head.Author[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(head.Timestamp))
	if head.WriteTime != head.Timestamp {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(head.WriteTime))
	}
	if hasRank {
		buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(head.Rank.Timestamp)), head.Rank.Ref[:]...)
	}
	if head.Value != nil {
		buffer = codec.AppendBytes(buffer, head.Value)
	}
	if head.ancestry != nil {
		buffer = codec.AppendBytes(buffer, head.ancestry)
	}
	if head.IsMerge() {
		buffer = appendRefs(binary.AppendUvarint(buffer, uint64(len(head.Inputs))), head.Inputs)
	}
	return buffer
}

// readHead returns a head whose Value aliases the decoder's input.
func readHead(decoder *codec.Decoder) Head { return readHeadBody(decoder, decoder.ReadRef()) }

func readHeadBody(decoder *codec.Decoder, claimRef blob.Ref) Head {
	flags := decoder.ReadUint8()
	head := Head{Claim: claimRef, Author: claim.DeviceID(decoder.ReadRef()), Timestamp: int64(decoder.ReadUint64()), IsRepeat: flags&headIsRepeat != 0}
	head.WriteTime, head.Rank = head.Timestamp, claim.Rank{Timestamp: head.Timestamp, Ref: head.Claim}
	if flags&headHasWriteTime != 0 {
		head.WriteTime = int64(decoder.ReadUint64())
	}
	if flags&headHasRank != 0 {
		head.Rank = claim.Rank{Timestamp: int64(decoder.ReadUint64()), Ref: decoder.ReadRef()}
	}
	if flags&headHasValue != 0 {
		head.Value = decoder.ReadBytes()
	}
	if flags&headHasLockLevel != 0 {
		head.LockLevel = claim.GetLockLevel(head.Value)
	}
	if flags&headHasAncestry != 0 {
		head.ancestry = decoder.ReadBytes()
	}
	if flags&headHasInputs != 0 {
		head.Inputs = decodeRefs(decoder.ReadFixed(blob.RefSize * decoder.ReadCount(blob.RefSize)))
	}
	return head
}

// decodeHeadBody returns a head that shares no memory with encoded.
func (r *reader) decodeHeadBody(claimRef blob.Ref, encoded []byte) Head {
	decoder := codec.NewDecoder(encoded)
	head := readHeadBody(decoder, claimRef)
	head.Value, head.ancestry = bytes.Clone(head.Value), bytes.Clone(head.ancestry)
	r.recordError(decoder.Finish())
	return head
}
