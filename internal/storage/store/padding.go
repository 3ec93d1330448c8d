package store

import (
	pool "github.com/libp2p/go-buffer-pool"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The padding is a quarter of the pack's length, within these bounds.
const (
	minPaddingSize = 4 << 10
	maxPaddingSize = 1 << 20
)

// extendPadding writes zeros beyond the next group of a small-pack class pack, if that group uses up the previous
// padding. Later groups overwrite allocated blocks, so their fsyncs write no file system metadata. Recovery
// treats zeros at the end of a pack as free space. journal/edit-latency.md has the measurements.
func (w *packWriter) extendPadding(groupSize int64, space spacePolicy) error {
	start := w.length + groupSize
	size := min(start/4, maxPaddingSize, space.packSize-start)
	// Padding that holds fewer than two such groups would double the writes and save nothing.
	if w.pack.packClass != PackClassSmall || start <= w.paddedLength || size < max(minPaddingSize, 2*groupSize) || space.getFreeBytes()-groupSize-size < space.reserve {
		return nil
	}
	zeros := pool.Get(int(size))
	defer pool.Put(zeros)
	clear(zeros)
	_, err := w.file.WriteAt(zeros, start)
	w.paddedLength = start + size
	return err
}

// hasIndexedPadding reports whether a pack has zeros in place of its last indexed record. The pack is then
// older than the index, which its file size cannot show. Read errors are left to later reads and to Scrub.
func (s *Store) hasIndexedPadding(row packRow) bool {
	if row.name.packClass != PackClassSmall || row.cursor < packHeaderSize+recordHeaderSize || s.recovery.sizes[row.name] <= row.cursor {
		return false
	}
	var lastBytes, zeros [recordHeaderSize]byte
	if readFull(packReader{s.handles, row.name}, lastBytes[:], row.cursor-recordHeaderSize) != nil || lastBytes != zeros {
		return false
	}
	// A payload can end with zeros too.
	isMissing := false
	err := s.openWindow(row.name, min(s.recovery.sizes[row.name], row.cursor+maxRunSize)).scanSpans(max(packHeaderSize, row.cursor-maxRecordHeaderSize-blob.MaxSize), func(current *span) error {
		if current.overlaps(byteRange{row.cursor - 1, row.cursor}) && (current.isGap || !current.header.isJoined()) {
			isMissing = current.end != row.cursor || !current.isIntact()
		}
		return nil
	})
	return err == nil && isMissing
}
