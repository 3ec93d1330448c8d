package store

import (
	"bytes"
	"errors"
	"io"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
)

const readAheadSize = 256 << 10

var errDamaged = errors.New("stored bytes do not match their checksum")

// packWindow reads a pack at mostly increasing offsets through a pooled buffer.
type packWindow struct {
	file   io.ReaderAt
	salt   uint64
	end    int64 // nothing is read from this offset on
	start  int64 // the offset of buffer
	buffer []byte
	codec  *compression.Codec
	// readAheadSize, if larger than the constant of that name, replaces it.
	readAheadSize int64
}

// peek returns at least size bytes at offset, which are valid until the next call. offset+size must not exceed w.end.
func (w *packWindow) peek(offset, size int64) ([]byte, error) {
	if offset < w.start || offset+size > w.start+int64(len(w.buffer)) {
		buffer, keptSize := pool.Get(int(min(max(size, readAheadSize, w.readAheadSize), w.end-offset))), 0
		if offset >= w.start && offset < w.start+int64(len(w.buffer)) {
			keptSize = copy(buffer, w.buffer[offset-w.start:])
		}
		w.release()
		w.start, w.buffer = offset, buffer
		if err := readFull(w.file, buffer[keptSize:], offset+int64(keptSize)); err != nil {
			w.release()
			return nil, err
		}
	}
	return w.buffer[offset-w.start:], nil
}

func (w *packWindow) release() {
	pool.Put(w.buffer)
	w.buffer = nil
}

// readFull fills buffer from offset, or returns io.EOF if the file is too short.
func readFull(file io.ReaderAt, buffer []byte, offset int64) error {
	count, err := file.ReadAt(buffer, offset)
	if count == len(buffer) {
		return nil
	} else if err == nil {
		return io.EOF
	}
	return err
}

// verifyRecord checks the header and the payload of a record. It returns errDamaged or a read error.
func (w *packWindow) verifyRecord(ref blob.Ref, stored location) error {
	_, err := w.verifyBufferedEntries([]*entry{{Record: Record{Ref: ref, Scope: stored.scope}, location: stored}})
	return err
}

// verifyBufferedEntries is verifyRecord for the first of entries, which are in pack order, and for those
// that the same read covers. It returns the number of entries before any error.
func (w *packWindow) verifyBufferedEntries(entries []*entry) (int, error) {
	first := entries[0].location
	data, err := w.peek(first.offset, first.getEnd()-first.offset)
	var payloads []compression.Payload
	var refs []blob.Ref
	for _, entry := range entries {
		start := entry.location.offset - first.offset
		end := entry.location.getEnd() - first.offset
		if end > int64(len(data)) {
			break
		}
		if header, isValid := decodeRecordHeader(data[start:], w.salt, entry.location.offset); !isValid || header.getKey() != entry.getKey() {
			err = errDamaged
			break
		}
		payloads, refs = append(payloads, entry.location.encoding.wrapPayload(data[end-entry.location.size:end])), append(refs, entry.Ref)
	}
	if count := blob.CountMatching(w.codec.ComputeRefs(payloads...), refs); count < len(payloads) {
		return count, errDamaged
	}
	return len(payloads), err
}

// span is a record with a valid header, or a gap: the bytes up to the next valid header.
type span struct {
	start, end int64
	isGap      bool
	isPadding  bool // a gap of zeros that reaches the end of the pack
	header     recordHeader
	payload    []byte // not verified; valid until the next span is read
	codec      *compression.Codec
}

// isIntact trusts a payload in an unknown encoding, which cannot be verified.
func (s *span) isIntact() bool {
	return !s.isGap && (!s.isVerifiable() || s.codec.ComputeRefs(s.header.encoding.wrapPayload(s.payload))[0] == s.header.ref)
}

func (s *span) overlaps(other byteRange) bool { return s.start < other.end && other.start < s.end }

func (s *span) isVerifiable() bool { return s.header.encoding.isKnownFor(s.header.kind) }

func (s *span) cloneRecord() Record {
	return Record{Kind: s.header.kind, Ref: s.header.ref, Data: bytes.Clone(s.payload), Scope: s.header.scope, IsCompressed: s.header.encoding == encodingZstd}
}

func (s *span) getLocation(pack packID) location {
	return s.header.getLocation(position{pack, s.start}, s.payload)
}

// scanSpans visits the spans from offset, which is the start of one, to w.end.
func (w *packWindow) scanSpans(offset int64, visit func(*span) error) (err error) {
	defer w.release()
	var current span
	for ; offset < w.end; offset = current.end {
		if current, err = w.readSpan(offset); err != nil {
			return err
		}
		if err := visit(&current); err != nil {
			return err
		}
	}
	return nil
}

func (w *packWindow) readSpan(offset int64) (span, error) {
	data, err := w.peek(offset, min(maxRecordHeaderSize, w.end-offset))
	if err != nil {
		return span{}, err
	}
	header, isValid := decodeRecordHeader(data, w.salt, offset)
	if !isValid {
		return w.readGap(offset)
	}
	end := offset + header.scope.getHeaderSize() + header.size
	if end > w.end {
		return span{start: offset, end: w.end, isGap: true}, nil
	}
	if data, err = w.peek(end-header.size, header.size); err != nil {
		return span{}, err
	}
	return span{start: offset, end: end, header: header, payload: data[:header.size], codec: w.codec}, nil
}

// readGap searches for the first valid header after start.
func (w *packWindow) readGap(start int64) (span, error) {
	isZero := true
	for offset := start; offset < w.end; {
		data, err := w.peek(offset, min(maxRecordHeaderSize, w.end-offset))
		if err != nil {
			return span{}, err
		}
		if _, isValid := decodeRecordHeader(data, w.salt, offset); isValid {
			return span{start: start, end: offset, isGap: true}, nil
		}
		if i := bytes.IndexByte(data[1:], recordMagic[0]); i >= 0 {
			data = data[:1+i]
		}
		isZero = isZero && bytes.Count(data, []byte{0}) == len(data)
		offset += int64(len(data))
	}
	return span{start: start, end: w.end, isGap: true, isPadding: isZero}, nil
}
