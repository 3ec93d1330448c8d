package store

import (
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// minMatchingRefBytes is reached by two unrelated refs with a probability below 2^-98.
const minMatchingRefBytes = blob.RefSize / 2

// identifyGap succeeds if gap is exactly one record with an intact payload, which the remains of the ref in its header prove.
// The kind in that header is unreliable, so any record but a claim is reported as content.
func (s *Store) identifyGap(pack packName, gap byteRange) (record Damage, isIdentified bool) {
	size := gap.end - gap.start
	if s.isClaim == nil || size < recordHeaderSize || size > maxRecordHeaderSize+blob.MaxSize {
		return record, false
	}
	data := make([]byte, size)
	if readFull(s.getSalvageReader(pack), data, gap.start) != nil {
		return record, false
	}
	storedRef := blob.Ref(data[recordFieldsSize-blob.RefSize:])
	if record, isIdentified = s.identifyPayload(data[recordHeaderSize:], storedRef); isIdentified || size < maxRecordHeaderSize {
		return record, isIdentified
	}
	return s.identifyPayload(data[maxRecordHeaderSize:], storedRef)
}

// identifyPayload leaves the scope of the result open, because the damage may have changed the stored one.
func (s *Store) identifyPayload(payload []byte, storedRef blob.Ref) (record Damage, isIdentified bool) {
	for _, candidate := range []encoding{encodingPlain, encodingZstd} {
		ref := s.Codec().ComputeRefs(candidate.wrapPayload(payload))[0]
		if ref.IsZero() || countMatchingBytes(ref, storedRef) < minMatchingRefBytes {
			continue
		}
		if candidate == encodingPlain && s.isClaim(payload) {
			return Damage{Ref: ref, Kind: KindClaim}, true
		}
		return Damage{Ref: ref, Kind: KindContent}, true
	}
	return record, false
}

func countMatchingBytes(left, right blob.Ref) (count int) {
	for i := range left {
		if left[i] == right[i] {
			count++
		}
	}
	return count
}
