package store

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store/timedfs"
)

// On a file system that can share blocks, a large plain chunk lies in its pack as it does in its file, relative to the
// blocks. The kernel can then replace the pack's blocks by the file's. It first compares them, and copies a shared block
// before any write, so nothing that happens to the file changes the pack. journal/shared-blocks.md has the measurements.
const (
	// kindFiller is an opaque record of zeros that aligns the next one. Compaction writes new ones.
	kindFiller Kind = kindTable + 1
	// MinSharedSize is the size of a chunk from which a filler costs under 1% on average.
	MinSharedSize = 256 << 10
)

// isLayout reports whether a record belongs to the layout of its pack, and has nothing that a copy needs.
func (h recordHeader) isLayout() bool { return h.kind == kindTable || h.kind == kindFiller }

// CanShareBlocks reports whether Record.FileOffset has any effect.
func (s *Store) CanShareBlocks() bool {
	return slices.ContainsFunc(s.listOnlineDisks(), func(online *packDisk) bool { return online.canShareBlocks })
}

// insertFillers returns entries with a filler before each one that needs it, if they are appended next.
func (w *packWriter) insertFillers(entries []entry) []entry {
	aligned, offset := make([]entry, 0, 2*len(entries)), w.length
	for _, next := range entries {
		isShareable := next.HasFileOffset && !next.IsCompressed && next.location.encoding == encodingPlain && len(next.Data) >= MinSharedSize
		if distance := next.FileOffset - offset - next.Scope.getHeaderSize(); isShareable && distance%sectorSize != 0 {
			zeros := make([]byte, ((distance-recordHeaderSize)%sectorSize+sectorSize)%sectorSize)
			aligned = append(aligned, entry{Record: Record{Kind: kindFiller, Ref: blob.ComputeRef(zeros), Data: zeros}, bypassesCache: next.bypassesCache})
			offset += recordHeaderSize + int64(len(zeros))
		}
		aligned, offset = append(aligned, next), offset+getEncodedSize(next.Record)
	}
	return aligned
}

// ShareBlocks lets the stored blob ref share its blocks with the equal bytes of file at fileOffset, if it is aligned
// for that and shares none yet. It returns the bytes that this has freed.
func (s *Store) ShareBlocks(ref blob.Ref, file syscall.RawConn, fileOffset int64) (freedBytes int64, err error) {
	if err := s.operations.begin(); err != nil {
		return 0, err
	}
	defer s.operations.end()
	stored, err := s.findLocation(ref)
	row, hasPack := s.locations.getPack(stored.pack)
	isAligned := stored.encoding == encodingPlain && (stored.getPayloadOffset()-fileOffset)%sectorSize == 0
	if err != nil || !stored.isPresent() || !hasPack || !isAligned || !s.getDisk(row.name).canShareBlocks {
		return 0, err
	}
	directory := s.getDirectory(row.name)
	pack, err := directory.fs.Open(directory.getPackPath(row.name))
	if err != nil {
		return 0, err
	}
	defer pack.Close()
	blocks := stored.getPayloadRange().shrinkToSectors()
	sourceOffset, result := fileOffset+blocks.start-stored.getPayloadOffset(), make(chan int64, 1)
	err = timedfs.UseDescriptor(pack, nil, blocks.start, func(pack vfs.File, _ []byte) (err error) {
		var sharedBytes int64
		var shareErr error
		if !hasSharedBlocks(pack, blocks) {
			err = file.Control(func(source uintptr) { sharedBytes, shareErr = deduplicateRange(source, sourceOffset, pack, blocks) })
		}
		if result <- sharedBytes; err == nil {
			err = shareErr
		}
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("share the blocks of blob %s: %w", ref, err)
	}
	return <-result, nil
}

func (l location) getPayloadRange() byteRange { return byteRange{l.getPayloadOffset(), l.getEnd()} }

// appendKeepingSharing is appendDurably for the entries that a compaction has read from its source, on the same disk.
// Each copy shares the blocks that its original does. It sets the locations of entries.
func (s *Store) appendKeepingSharing(replacement *packCopy, entries []entry) error {
	writer, directory := replacement.writer, s.getDirectory(replacement.source)
	originals := make([]location, len(entries))
	for i := range entries {
		originals[i] = entries[i].location
		entries[i].FileOffset, entries[i].HasFileOffset = originals[i].getPayloadOffset(), true
	}
	aligned := writer.insertFillers(entries)
	if err := writer.appendDurably(aligned); err != nil {
		return err
	}
	for _, written := range aligned {
		if written.Kind == kindFiller {
			replacement.decisionBytes += getEncodedSize(written.Record)
		}
	}
	copy(entries, slices.DeleteFunc(aligned, func(written entry) bool { return written.Kind == kindFiller }))
	source, err := directory.fs.Open(directory.getPackPath(replacement.source))
	if err != nil {
		return classifyPackError(err)
	}
	defer source.Close()
	for i, original := range originals {
		from, to := original.getPayloadRange().shrinkToSectors(), entries[i].location.getPayloadRange().shrinkToSectors()
		if original.encoding != encodingPlain || original.size < MinSharedSize {
			continue
		}
		// A failure costs only the sharing.
		_ = timedfs.UseDescriptor(writer.file, nil, to.start, func(copied vfs.File, _ []byte) (err error) {
			if original := timedfs.Unwrap(source); hasSharedBlocks(original, from) {
				_, err = deduplicateRange(original.Fd(), from.start, copied, to)
			}
			return err
		})
	}
	return nil
}
