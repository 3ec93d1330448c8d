package store

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A sealed bulk pack ends with a record of kindTable, its table of contents, from which a replay indexes the pack
// without reading the other records. journal/pack-tables.md has the reasons and the measurements.
//
// Invariants:
//   - A table is written only after the records that it lists are durable.
//   - A table is erased before any of those records is, and once one of them has failed a read.
const (
	// kindTable is opaque, except that compaction writes a new table instead of copying the old one.
	kindTable Kind = KindDecision + 1
	// defaultMinSealedSize is the pack length from which a table saves more than the time of its own seek.
	defaultMinSealedSize = 2 << 20
	// tableTrailerSize is the length of the payload's last field, which is the payload's size.
	tableTrailerSize = 4
)

// packTables says which packs get tables.
type packTables struct {
	minSealedSize int64
	// lastEarlierSequence is the highest sequence at Open. This process appends no record to a bulk pack up to it.
	lastEarlierSequence uint32
}

// erasedTables serializes the writes and erasures of the tables on one disk with each other, and with the removal of packs.
type erasedTables struct {
	mutex sync.Mutex
	// isErased has the packs that must not get a table. The value is false while one may still have a table.
	isErased map[packName]bool
}

// listRecord adds a record to the table of a bulk pack. It stops once the table is too large for one record.
func (w *packWriter) listRecord(ref blob.Ref, stored location) {
	if w.pack.packClass != PackClassBulk || len(w.table) > blob.MaxSize {
		return
	}
	w.table = append(appendIntegers(w.table, int64(stored.kind), int64(stored.encoding), stored.size, int64(stored.plainSize)), ref[:]...)
	w.table = codec.AppendBytes(w.table, stored.scope[:stored.scope.getEncodedSize()])
}

// decodeTable returns the records that a payload lists, which must end exactly at tableOffset.
func decodeTable(payload []byte, pack packID, tableOffset int64) (entries []entry, err error) {
	decoder, offset := codec.NewDecoder(payload[:max(0, len(payload)-tableTrailerSize)]), packHeaderSize
	for decoder.Len() > 0 && decoder.Err() == nil {
		stored := location{
			position: position{pack, offset}, kind: Kind(decoder.ReadBounded(scopedFlag - 1)), encoding: encoding(decoder.ReadBounded(int64(maxEncoding))),
			size: decoder.ReadBounded(blob.MaxSize), plainSize: uint32(decoder.ReadBounded(blob.MaxSize)),
		}
		ref := decoder.ReadRef()
		copy(stored.scope[:], decoder.ReadBytes())
		entries, offset = append(entries, entry{Record: Record{Kind: stored.kind, Ref: ref, Scope: stored.scope}, location: stored}), stored.getEnd()
	}
	if offset != tableOffset {
		decoder.Fail("the records of a table do not end at the table")
	}
	return entries, decoder.Finish()
}

// buildTable returns the one entry that seals the pack of writer, or nil if that pack gets no table.
func (s *Store) buildTable(writer *packWriter) []entry {
	size := int64(len(writer.table) + tableTrailerSize)
	isUseful := len(writer.table) > 0 && writer.length >= s.tables.minSealedSize
	if space := s.getDisk(writer.pack).space; !isUseful || size > blob.MaxSize || space.getFreeBytes()-size < space.editFloor {
		return nil
	}
	payload := binary.BigEndian.AppendUint32(slices.Clip(writer.table), uint32(size))
	return []entry{{Record: Record{Kind: kindTable, Ref: blob.ComputeRef(payload), Data: payload}}}
}

// sealPack appends and indexes the table, if the pack gets one. A failure costs only the table, and closes the file of writer.
func (s *Store) sealPack(writer *packWriter) (isOpen bool) {
	tables := &s.getDisk(writer.pack).tables
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	_, isForbidden := tables.isErased[writer.pack]
	table := s.buildTable(writer)
	if table == nil || isForbidden || s.Err() != nil {
		return true
	}
	return s.appendAndIndex(writer, &group{entries: table}) == nil
}

// sealOpenPack precedes the end of the writer of a lane.
func (s *Store) sealOpenPack(target *lane) {
	if target.writer != nil && target.packClass == PackClassBulk && !s.sealPack(target.writer) {
		target.writer = nil
	}
}

// beginLateSeal returns a writer without a file, to which a scan adds the records of a pack that an earlier process
// left without a table. It returns nil for any other pack.
func (s *Store) beginLateSeal(row packRow) *packWriter {
	lacksTable := row.name.packClass == PackClassBulk && row.tableOffset == 0 && row.name.id.sequence <= s.tables.lastEarlierSequence
	if !lacksTable || s.IsReadOnly() {
		return nil
	}
	return &packWriter{pack: row.name, directory: s.getDirectory(row.name), codec: s.Codec(), length: row.cursor, durableLength: row.cursor}
}

// finishLateSeal follows a scan that has found every record intact. The table depends only on those records, so two
// copies of the pack stay equal.
func (s *Store) finishLateSeal(writer *packWriter) {
	if !s.compactionMutex.TryLock() {
		return
	}
	defer s.compactionMutex.Unlock()
	row, _ := s.locations.getPack(writer.pack.id)
	size, err := writer.directory.getPackSize(writer.pack)
	isUnchanged := err == nil && size == writer.length && row.cursor == writer.length
	hasDamage := row.quarantinedCount > 0 || len(row.skippedRanges) > 0 || s.manifest.getEntry(writer.pack).isClosed
	if !isUnchanged || hasDamage || s.buildTable(writer) == nil {
		return
	}
	if writer.identity, err = writer.directory.getPackIdentity(writer.pack); err == nil {
		writer.file, err = s.openForAppending(writer.pack)
	}
	if err == nil && s.sealPack(writer) {
		err = writer.file.Close()
	}
	if err != nil {
		s.logger.Debug("cannot add a table of contents to a pack", "pack", writer.pack, "error", err)
	}
}

// sealCopy appends the table to the copy that a compaction has finished.
func (s *Store) sealCopy(replacement *packCopy) error {
	if replacement.writer == nil {
		return nil
	}
	table := s.buildTable(replacement.writer)
	if table == nil {
		return nil
	}
	replacement.tableOffset = replacement.writer.length
	return replacement.writer.appendDurably(table)
}

// eraseTable makes a replay read all of a pack. If the disk refuses that, the caller continues, so that freeing and
// purges do not depend on one sector. A replay then still distrusts the table if the pack has holes.
func (s *Store) eraseTable(id packID) {
	row, _ := s.locations.getPack(id)
	tables := &s.getDisk(row.name).tables
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	row, isPresent := s.locations.getPack(id)
	if !isPresent || row.name.packClass != PackClassBulk || s.IsReadOnly() || tables.isErased[row.name] {
		return
	}
	err := s.eraseTableLocked(row)
	if tables.isErased[row.name] = err == nil; err != nil {
		s.logger.Debug("cannot erase the table of contents of a pack", "pack", row.name, "error", err)
	}
}

func (s *Store) eraseTableLocked(row packRow) error {
	if row.tableOffset == 0 {
		return nil
	}
	// The write must neither create a missing pack nor extend a truncated one.
	if size, err := s.getDirectory(row.name).getPackSize(row.name); err != nil {
		return err
	} else if size < row.cursor {
		return errDamaged
	}
	file, err := s.openForAppending(row.name)
	if err != nil {
		return err
	}
	_, err = erasePayload(file, byteRange{row.tableOffset + recordHeaderSize, row.cursor})
	return errors.Join(err, file.Sync(), file.Close())
}

// readTable returns the records of a pack of the given size, the table included, or nil unless the table is intact.
func (s *Store) readTable(pack packName, size int64) []entry {
	var trailer [tableTrailerSize]byte
	file := packReader{s.mediumHandles, pack}
	if size < s.tables.minSealedSize || readFull(file, trailer[:], size-tableTrailerSize) != nil {
		return nil
	}
	payloadSize := int64(binary.BigEndian.Uint32(trailer[:]))
	offset := size - payloadSize - recordHeaderSize
	if payloadSize > blob.MaxSize || offset < packHeaderSize {
		return nil
	}
	record := make([]byte, size-offset)
	if readFull(file, record, offset) != nil {
		return nil
	}
	header, isValid := decodeRecordHeader(record, pack.salt, offset)
	payload := record[recordHeaderSize:]
	if !isValid || header.kind != kindTable || header.size != payloadSize || blob.ComputeRef(payload) != header.ref {
		return nil
	}
	entries, err := decodeTable(payload, pack.id, offset)
	if err != nil {
		return nil
	}
	return append(entries, entry{Record: Record{Kind: kindTable, Ref: header.ref}, location: header.getLocation(position{pack.id, offset}, nil)})
}

// replayTable indexes the records from the cursor of a pack to size from its table. It reports false, and changes
// nothing, if the pack must be read instead.
func (s *Store) replayTable(row packRow, size int64) (isReplayed bool, err error) {
	if row.name.packClass != PackClassBulk || size <= row.cursor || s.manifest.getEntry(row.name).isClosed || len(row.skippedRanges) > 0 {
		return false, nil
	}
	entries := slices.DeleteFunc(s.readTable(row.name, size), func(listed entry) bool { return listed.location.offset < row.cursor })
	if len(entries) == 0 || s.getDirectory(row.name).hasHole(row.name, size) {
		return false, nil
	}
	if err := findPreviousLocations(s.locations, entries); err != nil {
		return false, err
	}
	// Of several records of one blob an intact one must win, which only reading them shows.
	isListed := make(map[blobKey]bool, len(entries))
	for _, listed := range entries {
		if listed.isBlob() && (listed.previous.isPresent() || isListed[listed.getKey()]) {
			return false, nil
		}
		isListed[listed.getKey()] = true
	}
	for part := range slices.Chunk(entries, maxReplayContentCount) {
		if err := s.index.waitForCapacity(); err != nil {
			return false, err
		}
		cursor := position{row.name.id, part[len(part)-1].location.getEnd()}
		if err := s.indexListedEntries(part, cursor); err != nil {
			return false, err
		}
	}
	return true, nil
}

// indexListedEntries is indexEntries for entries from a table, whose replay costs only their lookups.
func (s *Store) indexListedEntries(entries []entry, cursor position) error {
	err := s.locations.commitUpdate(nil, func(update *locationUpdate) error {
		update.editRow(cursor.pack).cursor = cursor.offset
		return addEntries(update, entries, false)
	})
	if err == nil {
		s.index.addReplayCost(int64(len(entries)) * recordReplayCost)
	}
	return err
}
