package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	maxCopyBatchBytes = 16 << 20
	maxCopyBatchCount = 16384
)

// CompactReport counts the packs that Compact rewrote or removed and the bytes that this freed.
type CompactReport struct {
	// SkippedCount counts the packs that are unreadable, or whose copy did not fit.
	SkippedCount int
	PackCount    int
	FreedBytes   int64
	// restoredCount counts the quarantined blobs that were indexed again.
	restoredCount int
}

// maxCopiedPerFreedByte keeps Compact from rewriting a large pack for one small file.
const maxCopiedPerFreedByte = 4096

// ScanContent visits a snapshot of the blobs of KindContent in each scope, in ref order, until visit returns an error.
func (s *Store) ScanContent(ctx context.Context, visit func(ref blob.Ref, size int) error) error {
	if err := s.operations.begin(); err != nil {
		return err
	}
	defer s.operations.end()
	for _, scope := range s.ListScopes() {
		err := s.locations.scanLocationRows(ctx, appendScopePrefix(nil, scope), func(ref blob.Ref, stored location) error {
			if stored.kind != KindContent {
				return nil
			}
			return visit(ref, stored.getPlainSize())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// DropBlobs removes from each scope of the view the blobs of the given kind among those that selectRefs returns, in one
// batch with the rows that selectRefs writes. It raises the removal epoch by one unless selectRefs returns none.
//
// No Indexer and no deduplication lookup runs between selectRefs and the removal, so a writer that pins a
// ref before Write either keeps the blob or stores it again. Until Compact has run, a crash or an index
// rebuild can bring a dropped blob back.
func (s *Store) DropBlobs(kind Kind, selectRefs func(*pebble.Batch) ([]blob.Ref, error)) error {
	if err := s.operations.begin(); err != nil {
		return err
	}
	defer s.operations.end()
	if err := s.CheckWritable(); err != nil {
		return err
	}
	batch := s.index.db.NewBatch()
	defer batch.Close()
	s.indexerMutex.Lock()
	defer s.indexerMutex.Unlock()
	s.deduplicationMutex.Lock()
	defer s.deduplicationMutex.Unlock()
	refs, err := selectRefs(batch)
	if err != nil {
		return err
	}
	refs = slices.Compact(slices.SortedFunc(slices.Values(refs), blob.Ref.Compare))
	return s.locations.commitUpdate(batch, func(update *locationUpdate) error {
		update.hasRemoval, update.isDrop = len(refs) > 0, true
		for _, scope := range s.ListScopes() {
			found, err := s.locations.findLocations(buildKeys(scope, refs))
			for i, stored := range found {
				if stored.isPresent() && stored.kind == kind {
					update.setLocation(refs[i], stored, location{})
				}
			}
			if err := errors.Join(err, update.freeQuarantined(kind, scope, refs)); err != nil {
				return err
			}
		}
		return nil
	})
}

// Compact frees the space of the records that the index does not refer to. It handles one pack at a
// time, those with the least to copy first. Among equals the largest is first, because it must make room
// for the flush of the index. If a copy may not fit, makeRoomForCopies first frees space in place.
//
// For each pack it (1) copies the live records, in order, to the next generation of the pack, (2) moves
// their locations in one batch and flushes the index, (3) updates the manifest and (4) removes the old
// file. After a crash Open keeps whichever generation the index refers to.
//
// A pack with unreadable records that nothing has freed stays. Its unused content is erased in place.
func (s *Store) Compact(ctx context.Context) (CompactReport, error) {
	return s.compactPacks(ctx, maxCopiedPerFreedByte)
}

// compactPacks leaves a pack whose copy would have maxCopyRatio or more bytes for each byte that it frees.
func (s *Store) compactPacks(ctx context.Context, maxCopyRatio int64) (report CompactReport, err error) {
	if err := s.operations.begin(); err != nil {
		return report, err
	}
	defer s.operations.end()
	if err := s.CheckWritable(); err != nil {
		return report, err
	}
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	defer s.space.ballast.restore()
	defer s.measureFreeSpace()
	report.SkippedCount = len(s.unreadablePacks)
	if report.restoredCount, err = s.reviewQuarantine(ctx, nil); err != nil && !platform.IsDiskFull(err) {
		return report, err
	}
	rows := s.listPacksToCompact(maxCopyRatio)
	if len(rows) > 0 || s.replacement != nil {
		s.space.ballast.releaseForFiles()
	}
	if report.FreedBytes, err = s.makeRoomForCopies(ctx, rows); err == nil {
		err = s.removeReplacedPack()
	}
	if err != nil {
		return report, classifyError(err)
	}
	for i, row := range rows {
		_, isPunched := s.punchedPacks[row.name]
		holder := s.getDisk(row.name)
		if isPunched && row.getLiveBytes() > 0 && row.getLiveBytes() > holder.directory.getFreeBytes()-holder.space.editFloor-metadataBytes {
			report.SkippedCount++
			continue // Its holes have freed the space, and a later call copies it.
		}
		freedBytes, err := s.compactPack(ctx, row.name, holder)
		if platform.IsDiskFull(err) { // The free space has not shown this limit.
			s.space.ballast.release(metadataBytes)
			s.space.ballast.releaseForFiles()
			punchedBytes, _ := s.punchPacks(ctx, rows[i:], math.MaxInt64) // The next step reports a lasting failure.
			if report.FreedBytes += punchedBytes; s.replacement != nil {
				err = s.removeReplacedPack()
			} else {
				freedBytes, err = s.compactPack(ctx, row.name, holder)
			}
		}
		if errors.Is(err, errPackNeeded) {
			freedBytes, err = s.eraseInPlace(ctx, row.name)
			if report.FreedBytes += freedBytes; err == nil {
				continue
			}
		}
		if isUnreadable(err) || (err != nil && holder != s.home && s.replacement == nil && ctx.Err() == nil) {
			s.logger.Warn("compaction skipped a pack", "pack", row.name, "error", err)
			report.SkippedCount++
			continue
		} else if err != nil {
			return report, fmt.Errorf("compact pack %s: %w", row.name, classifyError(err))
		}
		report.PackCount++
		report.FreedBytes += freedBytes - s.punchedPacks[row.name].holeBytes
		delete(s.punchedPacks, row.name)
	}
	return report, nil
}

// measureFreeSpace brings FreeBytes up to date with the added disks.
func (s *Store) measureFreeSpace() {
	for _, online := range s.listOnlineDisks()[1:] {
		online.directory.getFreeBytes()
	}
}

func (s *Store) listPacksToCompact(maxCopyRatio int64) []packRow {
	rows := slices.DeleteFunc(s.locations.listPacks(), func(row packRow) bool {
		return s.unreadablePacks[row.name] || s.getDisk(row.name).isOffline() || (row.getUnusedBytes() <= row.getLiveBytes()/maxCopyRatio && !s.manifest.getEntry(row.name).isClosed)
	})
	slices.SortStableFunc(rows, func(left, right packRow) int {
		return cmp.Or(cmp.Compare(left.getLiveBytes(), right.getLiveBytes()), cmp.Compare(right.cursor, left.cursor))
	})
	return rows
}

// errPackNeeded means that a pack may have the only copy of a record that cannot be copied now.
var errPackNeeded = errors.New("the pack has records that are unreadable or not indexed")

func (s *Store) eraseInPlace(ctx context.Context, pack packName) (freedBytes int64, err error) {
	row, _ := s.locations.getPack(pack.id)
	if freedBytes, err = s.clearUnusedPayloads(ctx, row, erasePayload); errors.Is(err, fs.ErrNotExist) {
		return 0, nil // The row stays, so the pack is compacted if it returns.
	} else if err == nil {
		err = s.eraseUnusedGaps(ctx, pack)
	}
	return freedBytes, classifyPackError(err)
}

// packCopy is the replacement of a pack.
type packCopy struct {
	source        packName
	sourceSize    int64
	target        *packDisk
	writer        *packWriter // nil if there is nothing to copy
	keys          []blobKey
	offsets       []int64 // parallel to keys, in the new pack
	decisionBytes int64
	tableOffset   int64
	keepsSharing  bool
}

// compactPack puts the copy of pack on target.
func (s *Store) compactPack(ctx context.Context, pack packName, target *packDisk) (freedBytes int64, err error) {
	if err := s.closeOpenPack(ctx, pack); err != nil {
		return 0, err
	}
	row, _ := s.locations.getPack(pack.id)
	if freeBytes := target.directory.getFreeBytes(); row.getLiveBytes() > freeBytes {
		return 0, errcode.DiskFull.Errorf("disk is full: the copy needs %d bytes and %d are free", row.getLiveBytes(), freeBytes)
	}
	s.closeHandles(pack)
	if freedBytes, err = s.getDirectory(pack).getPackSize(pack); err != nil && !isDamage(err) {
		return 0, classifyPackError(err)
	} else if err != nil && row.decisionBytes > 0 && pack.packClass == PackClassSmall {
		return 0, errPackNeeded
	}
	if err := s.checkAllRecordsIndexed(ctx, row); err != nil {
		return 0, err
	}
	replacement := &packCopy{source: pack, sourceSize: freedBytes, target: target}
	replacement.keepsSharing = pack.packClass == PackClassBulk && target.canShareBlocks && target == s.getDisk(pack)
	if err = s.copyLiveRecords(ctx, replacement, row); err == nil {
		err = s.sealCopy(replacement)
	}
	if err == nil {
		err = s.switchToCopy(ctx, replacement)
	}
	if writer := replacement.writer; writer != nil {
		_ = writer.file.Close() // its records are durable, or it is being discarded
		freedBytes -= writer.length
		if err != nil {
			s.locations.unregisterPack(writer.pack.id)
			s.disks.assignPack(writer.pack, nil)
			err = errors.Join(err, target.directory.removePack(writer.pack))
		}
	}
	if err != nil {
		return 0, err
	}
	s.replacement = &packCopy{source: pack, writer: replacement.writer}
	return freedBytes, s.removeReplacedPack()
}

// checkAllRecordsIndexed returns errPackNeeded if a pack may have a record that is neither indexed, freed nor damaged.
func (s *Store) checkAllRecordsIndexed(ctx context.Context, row packRow) error {
	if row.quarantinedCount > 0 {
		if _, err := s.reviewQuarantine(ctx, &row.name.id); err != nil {
			return err
		}
	}
	if current, _ := s.locations.getPack(row.name.id); current.quarantinedCount > 0 {
		return errPackNeeded
	}
	unindexed := row.skippedRanges
	size, err := s.getDirectory(row.name).getPackSize(row.name)
	if isOffline(err) {
		return err
	}
	if listed := s.manifest.getEntry(row.name); (!listed.isClosed || listed.isClosedByReplay) && size > row.cursor {
		// Another program may have replaced the pack by a longer copy.
		unindexed = append(slices.Clone(unindexed), byteRange{max(row.cursor, packHeaderSize), size})
	}
	for _, scanned := range unindexed {
		window := s.openWindow(row.name, min(scanned.end, size))
		err := window.scanSpans(scanned.start, func(current *span) error {
			if !current.header.isLayout() && current.isIntact() {
				return errPackNeeded
			}
			return nil
		})
		if platform.IsMediumError(err) {
			return errPackNeeded
		} else if err != nil {
			return classifyPackError(err)
		}
	}
	return nil
}

func (s *Store) copyLiveRecords(ctx context.Context, replacement *packCopy, row packRow) error {
	if current, _ := s.locations.getPack(row.name.id); current.getLiveBytes() == 0 || (current.blobCount == 0 && replacement.keepsSharing) {
		return nil
	}
	var entries []entry
	var byteCount int64
	window, reader := s.openSalvageWindow(row.name, min(row.cursor, replacement.sourceSize))
	err := window.scanSpans(packHeaderSize, func(current *span) error {
		if current.header.isLayout() || !current.isIntact() {
			return nil
		}
		entries = append(entries, entry{Record: current.cloneRecord(), location: current.getLocation(replacement.source.id), needsReadBack: current.isVerifiable()})
		if byteCount += current.header.size; byteCount < maxCopyBatchBytes && len(entries) < maxCopyBatchCount {
			return ctx.Err()
		}
		err := s.copyBatch(replacement, entries)
		entries, byteCount = nil, 0
		return err
	})
	if err = cmp.Or(err, reader.checkReadable()); err == nil {
		err = s.copyBatch(replacement, entries)
	}
	if err == nil && len(reader.badSectors) > 0 && replacement.decisionBytes < row.decisionBytes && row.name.packClass == PackClassSmall {
		return errPackNeeded
	}
	return err
}

// copyBatch appends the decisions and opaque records among entries, and the blobs that the index refers to, to the new pack.
func (s *Store) copyBatch(replacement *packCopy, entries []entry) (err error) {
	if err := findPreviousLocations(s.locations, entries); err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(e entry) bool { return e.isBlob() && e.previous.position != e.location.position })
	isIndexed := make([]bool, len(entries))
	for i := range entries {
		isIndexed[i] = entries[i].previous.position == entries[i].location.position
	}
	if len(entries) == 0 {
		return nil
	}
	if source := replacement.source; replacement.writer == nil {
		// The name is the same until a restart, so a later attempt overwrites what a failed one left.
		target := source
		target.id.generation++
		target.salt += replacement.target.saltOffset
		if replacement.writer, err = s.createPackOn(replacement.target, target); err != nil {
			return err
		}
	}
	if replacement.keepsSharing {
		err = s.appendKeepingSharing(replacement, entries)
	} else {
		err = replacement.writer.appendDurably(entries)
	}
	if err != nil {
		return err
	}
	for i, copied := range entries {
		if !isIndexed[i] {
			replacement.decisionBytes += getEncodedSize(copied.Record)
			continue
		}
		replacement.keys = append(replacement.keys, copied.getKey())
		replacement.offsets = append(replacement.offsets, copied.location.offset)
	}
	return nil
}

// switchToCopy makes the index refer to the new pack. Live blobs that were not copied because they are
// damaged are first repaired or dropped.
func (s *Store) switchToCopy(ctx context.Context, replacement *packCopy) error {
	err := s.locations.commitUpdate(nil, replacement.moveLocations)
	if errors.Is(err, errDamaged) {
		pass := scrubPass{store: s}
		if err = pass.verifyByIndex(ctx, replacement.source.id); err == nil {
			_, err = s.reviewQuarantine(ctx, &replacement.source.id)
		}
		if err == nil {
			err = s.locations.commitUpdate(nil, replacement.moveLocations)
		}
	}
	return err
}

func (c *packCopy) moveLocations(update *locationUpdate) error {
	found, err := update.table.findLocations(c.keys)
	if err != nil {
		return err
	}
	for i, current := range found {
		if current.pack == c.source.id { // otherwise it was dropped or rewritten during the copy
			moved := current
			moved.position = position{c.writer.pack.id, c.offsets[i]}
			update.setLocation(c.keys[i].ref, current, moved)
		}
	}
	if c.writer != nil {
		row := update.editRow(c.writer.pack.id)
		row.cursor, row.decisionBytes, row.tableOffset = c.writer.durableLength, c.decisionBytes, c.tableOffset
	}
	row := update.editRow(c.source.id)
	if row.blobCount != 0 {
		return fmt.Errorf("%d live blobs were not copied: %w", row.blobCount, errDamaged)
	}
	if row.quarantinedCount > 0 {
		return errPackNeeded
	}
	row.isDeleted = true
	if c.source.packClass == PackClassBulk {
		if err := update.table.raiseKnownSequence(update.batch, c.source.id.sequence); err != nil {
			return err
		}
	}
	return update.batch.Set([]byte{tableReplacedPack}, appendIntegers(appendPackName(nil, c.source), c.sourceSize), nil)
}

// removeReplacedPack removes the pack that the index has stopped referring to, if there is one.
func (s *Store) removeReplacedPack() error {
	if s.replacement == nil {
		return nil
	}
	source, writer := s.replacement.source, s.replacement.writer
	if err := s.flushReplacement(source); err != nil {
		return err
	}
	s.removeHoleMarkers()
	if writer != nil {
		s.manifest.setEntry(writer.pack, manifestEntry{intactLength: writer.durableLength})
	}
	s.manifest.removeEntry(source)
	if err := s.saveMetadata(); err != nil {
		return err
	}
	// A pack that stays on an offline disk makes the store reopen when that returns.
	if err := s.removePack(source); err != nil && !isOffline(err) {
		return err
	}
	s.replacement = nil
	return s.index.db.Delete([]byte{tableReplacedPack}, pebble.NoSync)
}

// flushReplacement makes the replacement of source durable in the index. If that needs more space than
// is free, it removes a bulk pack early, which is safe: a crash before the flush costs an index rebuild,
// which finds the copy.
func (s *Store) flushReplacement(source packName) error {
	if source.packClass != PackClassBulk || s.getDisk(source) != s.home {
		if err := s.index.flush(); !platform.IsDiskFull(err) {
			return err
		}
		return s.index.flush() // The failed attempt may have begun before space was freed.
	}
	if s.directory.getFreeBytes() >= s.space.editFloor {
		if err := s.index.flush(); !platform.IsDiskFull(err) {
			return err
		}
	}
	if err := s.removePack(source); err != nil {
		return err
	}
	if err := s.index.flush(); !platform.IsDiskFull(err) {
		return err
	}
	return s.index.flush() // The failed attempt may have begun before the removal.
}
