package claim

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// magic starts every claim, and is followed by the format version. docs/claims.md has the layout.
const (
	magic    = "PMC"
	version1 = 1
	version2 = 2
)

// The flag byte of an operation: an index into keyPrefixes, and three flags.
const (
	keyPrefixMask  = 0x07
	flagHasValue   = 0x08
	flagHasRank    = 0x10
	flagHasRepeats = 0x20
)

const minOperationSize = 4

// keyPrefixes abbreviates keys. A key is encoded with the last prefix that it matches.
var keyPrefixes = [...]Key{"", KeyLocation, KeyContent, KeyMovedContent, KeyDirectory, KeyPrefixTag, KeyPrefixAttribute}

// EstimateSize returns an upper bound of the bytes that operation adds to a claim, including the
// nonce of its permanode if the claim creates it.
func EstimateSize(operation Operation) int {
	const refCost = blob.RefSize + 3
	size := 13 + len(operation.Key) + len(operation.Value) + refCost*(1+len(operation.Supersedes)+len(operation.Repeats))
	if operation.Rank != nil {
		size += 8 + refCost
	}
	return size
}

// Sign encodes body and signs it with key. The result shares no memory with body.
func Sign(body Body, key ed25519.PrivateKey) (*Claim, error) {
	data := encodeBody(body, GetDeviceID(key))
	return Decode(append(data, ed25519.Sign(key, data)...))
}

// SignBodies signs each body, with a random nonce if it has none.
func SignBodies(key ed25519.PrivateKey, bodies ...Body) (claims []*Claim, err error) {
	claims = make([]*Claim, len(bodies))
	for index, body := range bodies {
		if body.Nonce == (Nonce{}) {
			body.Nonce = NewNonce()
		}
		if claims[index], err = Sign(body, key); err != nil {
			return nil, err
		}
	}
	return claims, nil
}

func encodeBody(body Body, author DeviceID) []byte {
	table := refTableEncoder{indexes: make(map[blob.Ref]int, len(body.Operations))}
	for index, nonce := range body.Permanodes {
		table.indexes[ComputePermanodeRef(nonce)] = index
	}
	operations := binary.AppendUvarint(nil, uint64(len(body.Operations)))
	for _, operation := range body.Operations {
		operations = table.appendOperation(operations, operation)
	}
	data := make([]byte, 0, 192+len(Nonce{})*len(body.Permanodes)+len(table.refs)+len(operations))
	data = append(append(append(append(data, magic...), version2), body.Project[:]...), author[:]...)
	data = append(binary.BigEndian.AppendUint64(data, uint64(body.Timestamp)), body.Nonce[:]...)
	if body.IsVersion1 {
		data[len(magic)] = version1
	} else {
		data = binary.AppendUvarint(data, body.TimestampOffset)
	}
	data = binary.AppendUvarint(data, uint64(len(body.Permanodes)))
	for _, nonce := range body.Permanodes {
		data = append(data, nonce[:]...)
	}
	data = binary.AppendUvarint(data, uint64(len(table.refs)/blob.RefSize))
	return append(append(data, table.refs...), operations...)
}

// refTableEncoder numbers the created permanodes first, then the other refs in order of first use.
type refTableEncoder struct {
	indexes map[blob.Ref]int
	refs    []byte
}

func (t *refTableEncoder) appendIndex(buffer []byte, ref blob.Ref) []byte {
	index, ok := t.indexes[ref]
	if !ok {
		index = len(t.indexes)
		t.indexes[ref] = index
		t.refs = append(t.refs, ref[:]...)
	}
	return binary.AppendUvarint(buffer, uint64(index))
}

func (t *refTableEncoder) appendOperation(buffer []byte, operation Operation) []byte {
	flags := findKeyPrefix(operation.Key)
	keySuffix := operation.Key[len(keyPrefixes[flags]):]
	if operation.Value != nil {
		flags |= flagHasValue
	}
	if operation.Rank != nil {
		flags |= flagHasRank
	}
	if len(operation.Repeats) > 0 {
		flags |= flagHasRepeats
	}
	buffer = codec.AppendBytes(t.appendIndex(append(buffer, flags), operation.Permanode), keySuffix)
	if operation.Value != nil {
		buffer = codec.AppendBytes(buffer, operation.Value)
	}
	if operation.Rank != nil {
		buffer = t.appendIndex(binary.BigEndian.AppendUint64(buffer, uint64(operation.Rank.Timestamp)), operation.Rank.Ref)
	}
	if len(operation.Repeats) > 0 {
		buffer = t.appendIndexes(buffer, operation.Repeats)
	}
	return t.appendIndexes(buffer, operation.Supersedes)
}

func (t *refTableEncoder) appendIndexes(buffer []byte, refs []blob.Ref) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(refs)))
	for _, ref := range refs {
		buffer = t.appendIndex(buffer, ref)
	}
	return buffer
}

func findKeyPrefix(key Key) uint8 {
	index := len(keyPrefixes) - 1
	for !strings.HasPrefix(string(key), string(keyPrefixes[index])) {
		index--
	}
	return uint8(index)
}

// Decode decodes a claim and rejects every encoding but the canonical one. It does not verify the
// signature. The result aliases data.
func Decode(data []byte) (*Claim, error) { return DecodeWithRef(data, blob.ComputeRef(data)) }

// DecodeWithRef is Decode for a caller that has already computed the ref of data.
func DecodeWithRef(data []byte, ref blob.Ref) (*Claim, error) {
	if len(data) > MaxSize {
		return nil, errcode.TooLarge.Errorf("claim of %d bytes exceeds the limit of %d bytes", len(data), MaxSize)
	}
	decoder := codec.NewDecoder(data)
	claim := &Claim{Ref: ref, Data: data}
	readHeader(decoder, claim)
	copy(claim.Nonce[:], decoder.ReadFixed(len(Nonce{})))
	table := refTableDecoder{decoder: decoder, maxFlags: keyPrefixMask | flagHasValue | flagHasRank, remainingWork: math.MaxInt}
	if !claim.IsVersion1 {
		table.maxFlags, table.remainingWork = table.maxFlags|flagHasRepeats, MaxWork
		if claim.TimestampOffset = decoder.ReadUvarint(); claim.WriteTime() > claim.Timestamp {
			decoder.Fail("timestamp offset is out of range")
		}
	}
	claim.Permanodes = table.readTable()
	claim.Operations = make([]Operation, table.readWorkCount(minOperationSize))
	for index := range claim.Operations {
		claim.Operations[index] = table.readOperation()
	}
	if table.usedCount != len(table.refs) {
		decoder.Fail("unused ref in the ref table")
	}
	decoder.ReadFixed(ed25519.SignatureSize)
	if err := decoder.Finish(); err != nil {
		return nil, errcode.Invalid.Errorf("decode claim %s: %w", ref, err)
	}
	return claim, nil
}

// PeekRank returns the project and the rank of an encoded claim of any format version.
func PeekRank(data []byte) (ProjectID, Rank, error) {
	decoder := codec.NewDecoder(data)
	var header Claim
	readEnvelope(decoder, &header)
	return header.Project, Rank{Timestamp: header.Timestamp, Ref: blob.ComputeRef(data)}, decoder.Err()
}

func readHeader(decoder *codec.Decoder, claim *Claim) {
	if version := readEnvelope(decoder, claim); version > version2 {
		decoder.Fail("not a claim of format version 1 or 2")
	}
}

// readEnvelope reads the fields that every format version starts with.
func readEnvelope(decoder *codec.Decoder, claim *Claim) (version uint8) {
	prefix, version := decoder.ReadFixed(len(magic)), decoder.ReadUint8()
	if claim.IsVersion1 = version == version1; string(prefix) != magic || version < version1 {
		decoder.Fail("not a claim")
	}
	claim.Project, claim.Author, claim.Timestamp = ProjectID(decoder.ReadRef()), DeviceID(decoder.ReadRef()), int64(decoder.ReadUint64())
	return version
}

type refTableDecoder struct {
	decoder *codec.Decoder
	refs    []blob.Ref
	// usedCount is the length of the table prefix that has been used; it enforces first-use order.
	usedCount int
	// maxFlags and remainingWork depend on the format version.
	maxFlags      int64
	remainingWork int
}

// readWorkCount reads a count that Body.CountWork includes, and enforces MaxWork before the caller allocates.
func (t *refTableDecoder) readWorkCount(minElementSize int) int {
	count := t.decoder.ReadCount(minElementSize)
	if t.remainingWork -= count; t.remainingWork < 0 {
		t.decoder.Fail(fmt.Sprintf("permanodes, operations, and superseded and repeated claims exceed the limit of %d", MaxWork))
		return 0
	}
	return count
}

func (t *refTableDecoder) readTable() (permanodes []Nonce) {
	for encoded := range slices.Chunk(t.decoder.ReadFixed(len(Nonce{})*t.readWorkCount(len(Nonce{}))), len(Nonce{})) {
		permanodes = append(permanodes, Nonce(encoded))
	}
	refCount := t.decoder.ReadCount(blob.RefSize)
	t.refs, t.usedCount = make([]blob.Ref, 0, len(permanodes)+refCount), len(permanodes)
	for _, nonce := range permanodes {
		t.refs = append(t.refs, ComputePermanodeRef(nonce))
	}
	for range refCount {
		t.refs = append(t.refs, t.decoder.ReadRef())
	}
	sorted := append(make([]blob.Ref, 0, 8), t.refs...)
	slices.SortFunc(sorted, blob.Ref.Compare)
	if len(slices.Compact(sorted)) != len(t.refs) {
		t.decoder.Fail("duplicate ref in the ref table")
	}
	return permanodes
}

func (t *refTableDecoder) readRef() blob.Ref {
	index := int(t.decoder.ReadBounded(int64(min(t.usedCount, len(t.refs)-1))))
	if t.decoder.Err() != nil {
		return blob.Ref{}
	}
	t.usedCount = max(t.usedCount, index+1)
	return t.refs[index]
}

func (t *refTableDecoder) readOperation() Operation {
	flags := uint8(t.decoder.ReadBounded(t.maxFlags))
	prefixIndex := min(flags&keyPrefixMask, uint8(len(keyPrefixes)-1))
	operation := Operation{Permanode: t.readRef(), Key: keyPrefixes[prefixIndex] + Key(t.decoder.ReadBytes())}
	if findKeyPrefix(operation.Key) != flags&keyPrefixMask {
		t.decoder.Fail("non-canonical key prefix")
	}
	if flags&flagHasValue != 0 {
		operation.Value = t.decoder.ReadBytes()
	}
	if flags&flagHasRank != 0 {
		operation.Rank = &Rank{Timestamp: int64(t.decoder.ReadUint64()), Ref: t.readRef()}
	}
	if flags&flagHasRepeats != 0 {
		if operation.Repeats = t.readRefs(); operation.Repeats == nil {
			t.decoder.Fail("empty list of repeated claims")
		}
	}
	operation.Supersedes = t.readRefs()
	return operation
}

func (t *refTableDecoder) readRefs() (refs []blob.Ref) {
	if count := t.readWorkCount(1); count > 0 {
		refs = make([]blob.Ref, count)
		for index := range refs {
			refs[index] = t.readRef()
		}
	}
	return refs
}
