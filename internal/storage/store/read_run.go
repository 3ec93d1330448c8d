package store

import (
	pool "github.com/libp2p/go-buffer-pool"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
)

// ReadRun calls visit with each payload of a prefix of refs, verified, and returns their number. The
// prefix consists of small blobs that were stored in this order, and costs one lookup and one system
// call. After 0, Read gives the first blob or the cause. As with AppendNextPayload, a visited blob may have
// been dropped. The data is valid only during the call.
func (s *Store) ReadRun(refs []blob.Ref, visit func(compression.Payload)) int {
	if len(refs) < 2 || s.operations.begin() != nil {
		return 0
	}
	defer s.operations.end()
	first, err := s.findLocation(refs[0])
	row, hasPack := s.locations.getPack(first.pack)
	if err != nil || !first.isPresent() || !hasPack || first.getPlainSize() >= minUnbufferedSize {
		return 0
	}
	// Chunks differ in size by a factor of at most two.
	records := pool.Get(int(max(0, min(2*int64(len(refs))*(first.getEnd()-first.offset), readAheadSize, row.cursor-first.offset))))
	defer pool.Put(records)
	if readFull(packReader{s.handles, row.name}, records, first.offset) != nil {
		return 0
	}
	payloads := matchRecords(records, row.name.salt, first.offset, first.scope, refs)
	payloads = payloads[:blob.CountMatching(s.Codec().ComputeRefs(payloads...), refs)]
	for _, payload := range payloads {
		visit(payload)
	}
	return len(payloads)
}

// matchRecords returns the unverified payloads of a prefix of refs from records, the bytes of a pack from
// offset on. It skips other records, such as tree nodes.
func matchRecords(records []byte, salt uint64, offset int64, scope Scope, refs []blob.Ref) (payloads []compression.Payload) {
	for len(payloads) < len(refs) {
		header, isValid := decodeRecordHeader(records, salt, offset)
		size := header.scope.getHeaderSize() + header.size
		if !isValid || size > int64(len(records)) {
			break
		}
		if header.getKey() == (blobKey{scope, refs[len(payloads)]}) && !header.isOpaque() {
			payloads = append(payloads, header.encoding.wrapPayload(records[size-header.size:size]))
		}
		records, offset = records[size:], offset+size
	}
	return payloads
}
