package store

import (
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// AppendBlobs appends a prefix of refs to buffer, verified, and returns the sizes of those blobs. It is
// faster than AppendBlob for many small blobs, because it shares one index iterator and reads adjacent
// records with one system call. It stops at the first blob that it cannot read so, or for which
// buffer has no capacity; AppendBlob then decompresses it, follows a move or reports the cause.
// See journal/mount.md.
func (s *Store) AppendBlobs(buffer []byte, refs []blob.Ref) (extended []byte, sizes []int) {
	if s.operations.begin() != nil {
		return buffer, nil
	}
	defer s.operations.end()
	found, err := s.findLocations(refs)
	if err != nil {
		return buffer, nil
	}
	sizes = make([]int, 0, len(refs))
	for len(sizes) < len(refs) {
		adjacent, records := s.readAdjacentRecords(buffer[len(buffer):cap(buffer)], found[len(sizes):])
		if len(adjacent) == 0 {
			break
		}
		payloads := make([][]byte, len(adjacent))
		for index, stored := range adjacent {
			payloads[index] = records[stored.offset-adjacent[0].offset:][:stored.size]
		}
		intactCount := blob.CountMatching(s.Codec().ComputePlainRefs(payloads...), refs[len(sizes):])
		for _, payload := range payloads[:intactCount] {
			buffer, sizes = append(buffer, payload...), append(sizes, len(payload)) // Moves it over the record headers.
		}
		if intactCount < len(payloads) {
			break
		}
	}
	return buffer, sizes
}

// readAdjacentRecords reads the longest prefix of found that is contiguous in one pack and fits in
// space. records starts at the first payload. After an error adjacent is empty.
func (s *Store) readAdjacentRecords(space []byte, found []location) (adjacent []location, records []byte) {
	first := found[0]
	for index, stored := range found {
		start := stored.offset - first.offset
		isAdjacent := index == 0 || (stored.pack == first.pack && start == int64(len(records))+stored.scope.getHeaderSize())
		if !stored.isPresent() || stored.encoding != encodingPlain || !isAdjacent || start+stored.size > int64(len(space)) {
			break
		}
		adjacent, records = found[:index+1], space[:start+stored.size]
	}
	row, isPresent := s.locations.getPack(first.pack)
	if len(adjacent) == 0 || !isPresent || readFull(packReader{s.handles, row.name}, records, first.getPayloadOffset()) != nil {
		return nil, nil
	}
	return adjacent, records
}
