package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
)

const (
	formatVersion = 4
	// oldestFormatVersion is readable as it is: format 2 only gives a meaning to bits that were zero.
	oldestFormatVersion = 1
	checksumSize        = 8

	packMagic      = "PMESHPK"
	packHeaderSize = int64(len(packMagic) + 1 + checksumSize)

	recordMagic      = "\xb1\x0b\xe5"
	recordFieldsSize = len(recordMagic) + 1 + 4 + 4 + blob.RefSize
	// recordHeaderSize is that of the open scope. In any other, the scope precedes the checksum and the kind has scopedFlag.
	recordHeaderSize    = int64(recordFieldsSize + checksumSize)
	maxRecordHeaderSize = recordHeaderSize + ScopeSize
	scopedFlag          = 1 << 7
)

var errUnsupportedVersion = errors.New("unsupported storage format")

// packID identifies a pack within a store. Packs are ordered by sequence. Compaction replaces a pack
// by the next generation of the same sequence, so records keep their order.
type packID struct{ sequence, generation uint32 }

func (id packID) compare(other packID) int {
	return cmp.Or(cmp.Compare(id.sequence, other.sequence), cmp.Compare(id.generation, other.generation))
}

func appendPackID(buffer []byte, id packID) []byte {
	return appendIntegers(buffer, int64(id.sequence), int64(id.generation))
}

func readPackID(decoder *codec.Decoder) packID {
	return packID{sequence: uint32(decoder.ReadBounded(1<<32 - 1)), generation: uint32(decoder.ReadBounded(1<<32 - 1))}
}

// packName is everything that the file name of a pack encodes. The random salt is part of each record
// checksum. It is in the name so that no damage inside the file can invalidate all records.
type packName struct {
	id        packID
	packClass PackClass
	salt      uint64
}

func comparePackNames(left, right packName) int { return left.id.compare(right.id) }

func (l PackClass) String() string {
	if l == PackClassSmall {
		return "small"
	}
	return "bulk"
}

func (n packName) String() string {
	return fmt.Sprintf("%08d-%d-%s-%016x.pack", n.id.sequence, n.id.generation, n.packClass, n.salt)
}

func parsePackName(text string) (name packName, isValid bool) {
	fields := strings.Split(strings.TrimSuffix(text, ".pack"), "-")
	if len(fields) != 4 {
		return name, false
	}
	// A field that does not parse fails the comparison with the formatted name.
	sequence, _ := strconv.ParseUint(fields[0], 10, 32)
	generation, _ := strconv.ParseUint(fields[1], 10, 32)
	name.id = packID{sequence: uint32(sequence), generation: uint32(generation)}
	name.salt, _ = strconv.ParseUint(fields[3], 16, 64)
	if fields[2] == PackClassBulk.String() {
		name.packClass = PackClassBulk
	}
	return name, name.String() == text
}

func appendPackName(buffer []byte, name packName) []byte {
	return binary.BigEndian.AppendUint64(append(appendPackID(buffer, name.id), byte(name.packClass)), name.salt)
}

func readPackName(decoder *codec.Decoder) packName {
	return packName{id: readPackID(decoder), packClass: PackClass(decoder.ReadBounded(int64(PackClassBulk))), salt: decoder.ReadUint64()}
}

func appendIntegers(buffer []byte, values ...int64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
}

func readInteger(decoder *codec.Decoder) int64 { return decoder.ReadBounded(1 << 60) }

// encodeEnvelope frames a pack header or a manifest: magic, version, body and checksum.
func encodeEnvelope(magic string, body []byte) []byte {
	data := append(append([]byte(magic), formatVersion), body...)
	return binary.BigEndian.AppendUint64(data, xxhash.Sum64(data))
}

// decodeEnvelope returns the body, codec.ErrMalformed for damage, or errUnsupportedVersion.
func decodeEnvelope(magic string, data []byte) ([]byte, error) {
	end := len(data) - checksumSize
	if end <= len(magic) || string(data[:len(magic)]) != magic || binary.BigEndian.Uint64(data[end:]) != xxhash.Sum64(data[:end]) {
		return nil, fmt.Errorf("%w: wrong magic or checksum", codec.ErrMalformed)
	}
	if version := data[len(magic)]; version < oldestFormatVersion || version > formatVersion {
		return nil, fmt.Errorf("%w: version is %d and this program reads versions %d to %d", errUnsupportedVersion, version, oldestFormatVersion, formatVersion)
	}
	return data[len(magic)+1 : end], nil
}

// encoding says how the payload of a record represents the bytes that its ref is the hash of. The payload
// of any but encodingPlain starts with their size, as 4 bytes.
type encoding uint8

const (
	encodingPlain encoding = 0
	encodingZstd  encoding = 1 // see package compression; only for KindContent
	maxEncoding   encoding = 1<<(32-sizeBitCount) - 1

	// sizeBitCount divides one 32-bit field of the record header: the encoding is above the payload size.
	sizeBitCount = 28
	// dependentFlag is the top bit of that size, which no payload reaches.
	dependentFlag = 1 << (sizeBitCount - 1)
)

// recordHeader precedes each payload. The ref is the checksum of the decoded payload.
type recordHeader struct {
	kind     Kind
	encoding encoding
	size     int64 // of the payload as it is stored
	// isDependent marks a local claim that shares its fsync with its content. See orphanDetector.
	isDependent bool
	// durableLength is the fsynced length of the pack when the record was written. It proves that
	// damage below that offset is not a torn write.
	durableLength int64
	ref           blob.Ref
	scope         Scope
}

// getHeaderSize returns the length of the header of a record in s.
func (s Scope) getHeaderSize() int64 { return recordHeaderSize + s.getEncodedSize() }

// isOpaque reports whether a later release wrote the record with a kind or an encoding that this one does
// not know. Such a record is not damage. It is not indexed, and compaction copies it as it is.
func (h recordHeader) isOpaque() bool { return h.kind > KindDecision || !h.encoding.isKnownFor(h.kind) }

func (e encoding) isKnownFor(kind Kind) bool {
	return e == encodingPlain || (e == encodingZstd && kind == KindContent)
}

// wrapPayload requires a known encoding.
func (e encoding) wrapPayload(data []byte) compression.Payload {
	return compression.Payload{Data: data, IsCompressed: e == encodingZstd}
}

// computeHeaderChecksum binds a header to its pack and offset. Pack data inside a payload, even a copy
// of the same pack, therefore never passes for a record.
func computeHeaderChecksum(fields []byte, salt uint64, offset int64) uint64 {
	var input [16 + recordFieldsSize + ScopeSize]byte
	binary.BigEndian.PutUint64(input[0:], salt)
	binary.BigEndian.PutUint64(input[8:], uint64(offset))
	return xxhash.Sum64(append(input[:16], fields...))
}

func appendRecordHeader(buffer []byte, header recordHeader, salt uint64, offset int64) []byte {
	start := len(buffer)
	buffer = append(append(buffer, recordMagic...), byte(header.kind))
	sizeField := uint32(header.encoding)<<sizeBitCount | uint32(header.size)
	if header.isDependent {
		sizeField |= dependentFlag
	}
	buffer = binary.BigEndian.AppendUint32(buffer, sizeField)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(header.durableLength))
	buffer = append(buffer, header.ref[:]...)
	if !header.scope.IsOpen() {
		buffer[start+len(recordMagic)] |= scopedFlag
		buffer = append(buffer, header.scope[:]...)
	}
	return binary.BigEndian.AppendUint64(buffer, computeHeaderChecksum(buffer[start:], salt, offset))
}

func decodeRecordHeader(data []byte, salt uint64, offset int64) (header recordHeader, isValid bool) {
	fieldsSize := recordFieldsSize
	if len(data) > len(recordMagic) && data[len(recordMagic)]&scopedFlag != 0 {
		fieldsSize += ScopeSize
	}
	if len(data) < fieldsSize+checksumSize ||
		binary.BigEndian.Uint64(data[fieldsSize:]) != computeHeaderChecksum(data[:fieldsSize], salt, offset) {
		return header, false
	}
	sizeField := binary.BigEndian.Uint32(data[4:])
	header = recordHeader{
		encoding:      encoding(sizeField >> sizeBitCount),
		kind:          Kind(data[3] &^ scopedFlag),
		size:          int64(sizeField & (dependentFlag - 1)),
		isDependent:   sizeField&dependentFlag != 0,
		durableLength: int64(binary.BigEndian.Uint32(data[8:])),
		ref:           blob.Ref(data[12:recordFieldsSize]),
	}
	copy(header.scope[:], data[recordFieldsSize:fieldsSize])
	hasCanonicalScope := header.scope.IsOpen() == (fieldsSize == recordFieldsSize)
	return header, hasCanonicalScope && header.size <= blob.MaxSize && header.durableLength <= offset
}
