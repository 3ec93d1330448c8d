// Package claim defines signed claims, their canonical encoding and their verification.
package claim

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// MaxSize is the maximum length of an encoded claim in bytes.
	MaxSize = 1 << 20
	// MaxWork is the maximum result of Body.CountWork for a claim of format version 2. A body whose
	// operations fit in MaxSize by EstimateSize is always below it.
	MaxWork = 1 << 16
)

// Nonce is a random value that makes a claim or a permanode unique.
type Nonce [16]byte

// NewNonce returns a nonce from the operating system's random source.
func NewNonce() (nonce Nonce) {
	_, _ = rand.Read(nonce[:]) // Documented never to return an error.
	return nonce
}

// EncodePermanode returns the anchor blob of the permanode with the given nonce.
func EncodePermanode(nonce Nonce) []byte { return append([]byte("PMP\x01"), nonce[:]...) }

// ComputePermanodeRef returns the ref of the permanode with the given nonce.
func ComputePermanodeRef(nonce Nonce) blob.Ref { return blob.ComputeRef(EncodePermanode(nonce)) }

// Rank orders the concurrent values of a register, and the claims of a claim set.
type Rank struct {
	Timestamp int64
	Ref       blob.Ref
}

// RankSize is the length of an encoded rank in bytes.
const RankSize = 8 + blob.RefSize

// Compare orders ranks by timestamp, then by ref.
func (r Rank) Compare(other Rank) int {
	if r.Timestamp != other.Timestamp {
		return cmp.Compare(r.Timestamp, other.Timestamp)
	}
	return r.Ref.Compare(other.Ref)
}

// AppendRank appends RankSize bytes whose bytewise order is the order of Compare.
func AppendRank(buffer []byte, rank Rank) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(rank.Timestamp)^(1<<63)), rank.Ref[:]...)
}

// DecodeRank is the inverse of AppendRank.
func DecodeRank(encoded [RankSize]byte) Rank {
	return Rank{Timestamp: int64(binary.BigEndian.Uint64(encoded[:]) ^ (1 << 63)), Ref: blob.Ref(encoded[8:])}
}

// Operation assigns a value or a tombstone to the register (Permanode, Key).
type Operation struct {
	Permanode blob.Ref
	Key       Key
	// Value is nil for a tombstone. An empty, non-nil value is a value.
	Value []byte
	// Supersedes lists the claims whose operations on this register the author had seen.
	Supersedes []blob.Ref
	// Rank is set if Value repeats an earlier version, which keeps its rank.
	Rank *Rank
	// Repeats lists the claims whose value this operation repeats. It descends only from those, and
	// discards the other claims in Supersedes. Format version 1 has no such field; see ListRepeated.
	Repeats []blob.Ref
}

// ListRepeated returns the claims whose value the operation repeats, in either format version. It is
// empty for an edit, which descends from every claim in Supersedes.
func (o *Operation) ListRepeated() []blob.Ref {
	if len(o.Repeats) == 0 && o.Rank != nil {
		return []blob.Ref{o.Rank.Ref}
	}
	return o.Repeats
}

// Body is the part of a claim that its author chooses.
type Body struct {
	Project ProjectID
	// Timestamp ranks the claim, in nanoseconds since the Unix epoch. It is the time of writing, unless
	// the author raised it to outrank a version from a clock that was ahead.
	Timestamp int64
	// TimestampOffset is the number of nanoseconds by which Timestamp was raised.
	TimestampOffset uint64
	Nonce           Nonce
	// Permanodes holds the nonces of the permanodes that the claim creates.
	Permanodes []Nonce
	Operations []Operation
	// IsVersion1 selects format version 1, which lacks TimestampOffset and Operation.Repeats.
	IsVersion1 bool
}

// WriteTime returns the reading of the author's clock, in nanoseconds since the Unix epoch.
func (b *Body) WriteTime() int64 { return b.Timestamp - int64(b.TimestampOffset) }

// RaiseTimestamp makes Timestamp at least minimum, and leaves WriteTime unchanged.
func (b *Body) RaiseTimestamp(minimum int64) {
	if minimum > b.Timestamp {
		b.Timestamp, b.TimestampOffset = minimum, b.TimestampOffset+uint64(minimum-b.Timestamp)
	}
}

// CountWork returns the number of created permanodes, operations, and superseded and repeated claims.
// Folding a claim reads and writes a bounded number of index rows for each.
func (b *Body) CountWork() int {
	count := len(b.Permanodes) + len(b.Operations)
	for index := range b.Operations {
		count += len(b.Operations[index].Supersedes) + len(b.Operations[index].Repeats)
	}
	return count
}

// Claim is a signed body. It is immutable, and its operation values alias Data.
type Claim struct {
	Body
	Author DeviceID
	Ref    blob.Ref
	// Data is the encoded claim, including the signature.
	Data []byte
}

// Rank returns the claim's own rank, which is also its key in the project's claim set.
func (c *Claim) Rank() Rank { return Rank{Timestamp: c.Timestamp, Ref: c.Ref} }
