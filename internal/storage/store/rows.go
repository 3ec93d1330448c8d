package store

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The first key byte of each index table of the store.
const (
	tableLocations       = 0x01
	tablePacks           = 0x02
	tableScrubPosition   = 0x03
	tableRemovalEpoch    = 0x04
	tableClaimLossCount  = 0x05
	tableQuarantine      = 0x06 // ref, position, and any scope but the open one -> location
	tableReplacedPack    = 0x07 // one replacedPack
	tableScopedLocations = 0x08 // scope, ref -> location; tableLocations has the open scope
	tablePackDisks       = 0x09 // pack name -> the id of its disk, unless that is the peer directory

	tableKnownSequence = 0x0a // the highest sequence that was in use at a start, or whose bulk pack was compacted
	tableOfflineDisks  = 0x0b // disk id -> the Unix time in nanoseconds at which it went offline
	tableLossEpoch     = 0x0d
)

// position is the address of a record header.
type position struct {
	pack   packID
	offset int64
}

func (p position) compare(other position) int {
	return cmp.Or(p.pack.compare(other.pack), cmp.Compare(p.offset, other.offset))
}

func appendPosition(buffer []byte, p position) []byte {
	return appendIntegers(appendPackID(buffer, p.pack), p.offset)
}

func readPosition(decoder *codec.Decoder) position {
	return position{pack: readPackID(decoder), offset: readInteger(decoder)}
}

// byteRange is a part of a pack, without end.
type byteRange struct{ start, end int64 }

func readByteRange(decoder *codec.Decoder) byteRange {
	return byteRange{readInteger(decoder), readInteger(decoder)}
}

// shrinkToSectors returns the whole sectors within r, which may be none.
func (r byteRange) shrinkToSectors() byteRange {
	start := (r.start + sectorSize - 1) / sectorSize * sectorSize
	return byteRange{start, max(start, r.end/sectorSize*sectorSize)}
}

// location is the index row of a blob. The zero value means that the blob is absent.
type location struct {
	position
	size int64 // of the payload as it is stored
	kind Kind
	// encoding and plainSize are optional fields of the row. plainSize is 0 for encodingPlain.
	encoding  encoding
	plainSize uint32
	// scope is stored in the key of the row.
	scope Scope
	// isAwaited is set only in an absent location. See LocatedBlob.IsAwaited.
	isAwaited bool
}

func (l location) getPayloadOffset() int64 { return l.offset + l.scope.getHeaderSize() }

func (l location) getEnd() int64 { return l.getPayloadOffset() + l.size }

// getCountedSize returns the length of the record without recordHeaderSize.
func (l location) getCountedSize() int64 { return l.size + l.scope.getEncodedSize() }

// getLocation takes the plain size from payload. Without one, the result is valid only for reading.
func (h recordHeader) getLocation(start position, payload []byte) location {
	result := location{position: start, size: h.size, kind: h.kind, encoding: h.encoding, scope: h.scope}
	if h.encoding == encodingZstd {
		result.plainSize = uint32(h.encoding.wrapPayload(payload).PlainSize())
	}
	return result
}

// getPlainSize returns the size of the bytes that the ref is the hash of.
func (l location) getPlainSize() int {
	if l.encoding == encodingPlain {
		return int(l.size)
	}
	return int(l.plainSize)
}

func (l location) isPresent() bool { return l.offset != 0 }

// satisfies reports whether the stored blob makes a new record of this kind redundant. A claim serves
// as content with the same bytes, but content never serves as a claim.
func (l location) satisfies(kind Kind) bool {
	return l.isPresent() && (l.kind == kind || kind == KindContent)
}

// appendScopePrefix appends the bytes with which the keys of the locations in scope start.
func appendScopePrefix(buffer []byte, scope Scope) []byte {
	if scope.IsOpen() {
		return append(buffer, tableLocations)
	}
	return append(append(buffer, tableScopedLocations), scope[:]...)
}

func appendLocationKey(buffer []byte, key blobKey) []byte {
	return append(appendScopePrefix(buffer, key.scope), key.ref[:]...)
}

// decodeLocationKey takes a key of tableLocations, tableScopedLocations or tableQuarantine.
func decodeLocationKey(data []byte) (key blobKey, isWellFormed bool) {
	table, rest := data[0], data[1:]
	if table == tableScopedLocations {
		rest = rest[copy(key.scope[:], rest):]
	}
	if copy(key.ref[:], rest) < blob.RefSize {
		return key, false
	}
	decoder := codec.NewDecoder(rest[blob.RefSize:])
	if table == tableQuarantine {
		readPosition(decoder)
	}
	if table == tableQuarantine && decoder.Len() == ScopeSize {
		key.scope = Scope(data[len(data)-ScopeSize:])
		return key, decoder.Err() == nil
	}
	return key, decoder.Finish() == nil
}

func appendLocation(buffer []byte, l location) []byte {
	buffer = appendIntegers(appendPosition(buffer, l.position), l.size, int64(l.kind))
	if l.encoding != encodingPlain {
		buffer = appendIntegers(buffer, int64(l.encoding), int64(l.plainSize))
	}
	return buffer
}

func decodeLocation(value []byte) (location, error) {
	decoder := codec.NewDecoder(value)
	decoded := location{position: readPosition(decoder), size: decoder.ReadBounded(blob.MaxSize), kind: Kind(decoder.ReadBounded(int64(KindClaim)))}
	if decoder.Len() > 0 {
		decoded.encoding, decoded.plainSize = encoding(decoder.ReadBounded(int64(maxEncoding))), uint32(decoder.ReadBounded(blob.MaxSize))
		if decoded.encoding == encodingPlain {
			decoder.Fail("location has a plain size but no encoding")
		}
	}
	return decoded, decoder.Finish()
}

// packRow is the index row of a pack.
type packRow struct {
	name packName
	// cursor is the length of the prefix whose records the index covers.
	cursor int64
	// blobCount and blobBytes count the blobs whose location is in this pack, and their payloads and scopes.
	blobCount, blobBytes int64
	// decisionBytes is the length of the decisions and the opaque records, with their headers.
	decisionBytes int64
	// The remaining stored fields are optional.
	lastRecord recordIdentity
	// quarantinedCount counts the rows of tableQuarantine that refer to this pack.
	quarantinedCount int64
	// skippedRanges holds the durable bytes in which a replay found no intact record.
	skippedRanges []byteRange
	// tableOffset is that of the table of contents, which ends at cursor, or 0.
	tableOffset int64
	// isDeleted makes an update delete the row.
	isDeleted bool
}

// recordIdentity tells an indexed record from one that another copy of the pack has at the same offset.
type recordIdentity struct {
	offset    int64
	refPrefix uint64
}

func identifyRecord(ref blob.Ref, offset int64) recordIdentity {
	return recordIdentity{offset, binary.BigEndian.Uint64(ref[:])}
}

func (r packRow) hasOptionalFields() bool {
	return r.lastRecord != recordIdentity{} || r.quarantinedCount > 0 || len(r.skippedRanges) > 0 || r.tableOffset > 0
}

// getLiveBytes returns the length of the records that compaction would keep.
func (r packRow) getLiveBytes() int64 {
	return r.blobBytes + r.blobCount*recordHeaderSize + r.decisionBytes
}

// getUnusedBytes returns the length of the records that compaction would free.
func (r packRow) getUnusedBytes() int64 {
	return cmp.Or(r.tableOffset, r.cursor) - packHeaderSize - r.getLiveBytes()
}

func appendPackKey(buffer []byte, pack packName) []byte {
	return appendPackName(append(buffer, tablePacks), pack)
}

func appendPackRow(buffer []byte, row packRow) []byte {
	buffer = appendIntegers(buffer, row.cursor, row.blobCount, row.blobBytes, row.decisionBytes)
	if !row.hasOptionalFields() {
		return buffer
	}
	buffer = appendIntegers(binary.BigEndian.AppendUint64(buffer, row.lastRecord.refPrefix), row.lastRecord.offset, row.quarantinedCount)
	for _, skipped := range row.skippedRanges {
		buffer = appendIntegers(buffer, skipped.start, skipped.end)
	}
	if row.tableOffset > 0 {
		buffer = appendIntegers(buffer, row.tableOffset)
	}
	return buffer
}

func decodePackRow(key, value []byte) (packRow, error) {
	keyDecoder, decoder := codec.NewDecoder(key), codec.NewDecoder(value)
	keyDecoder.ReadUint8()
	row := packRow{
		name: readPackName(keyDecoder), cursor: readInteger(decoder),
		blobCount: readInteger(decoder), blobBytes: readInteger(decoder), decisionBytes: readInteger(decoder),
	}
	if decoder.Len() > 0 {
		row.lastRecord.refPrefix, row.lastRecord.offset, row.quarantinedCount = decoder.ReadUint64(), readInteger(decoder), readInteger(decoder)
		for decoder.Len() > 0 {
			if value := readInteger(decoder); decoder.Len() > 0 {
				row.skippedRanges = append(row.skippedRanges, byteRange{value, readInteger(decoder)})
			} else if row.tableOffset = value; value == 0 { // It is the one value without a pair.
				decoder.Fail("pack row has a table at offset 0")
			}
		}
		if !row.hasOptionalFields() {
			decoder.Fail("pack row has optional fields that are all zero")
		}
	}
	return row, errors.Join(keyDecoder.Finish(), decoder.Finish())
}
