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
	if s.isClaim == nil || size < recordHeaderSize || size > recordHeaderSize+blob.MaxSize {
		return record, false
	}
	data := make([]byte, size)
	if readFull(s.getSalvageReader(pack), data, gap.start) != nil {
		return record, false
	}
	storedRef, payload := blob.Ref(data[recordFieldsSize-blob.RefSize:]), data[recordHeaderSize:]
	for _, candidate := range []encoding{encodingPlain, encodingZstd} {
		ref := s.Codec().ComputeRefs(nil, candidate.wrapPayload(payload))[0]
		if ref.IsZero() || countMatchingBytes(ref, storedRef) < minMatchingRefBytes {
			continue
		}
		if candidate == encodingPlain && s.isClaim(payload) {
			return Damage{ref, KindClaim}, true
		}
		return Damage{ref, KindContent}, true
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
