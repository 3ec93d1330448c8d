package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

const (
	maxReplayContentCount = 8192
	maxReplayClaimCount   = 1024
	maxReplayClaimBytes   = 1 << 20
	// maxReportedDamage bounds the lists of damaged blobs in reports.
	maxReportedDamage = 100_000
)

// RecoveryReport describes what Open and Recover found.
type RecoveryReport struct {
	// IsEmpty is true if the store has no blob.
	IsEmpty bool
	// MayLackClaims is true if durable data of the small pack class is missing or damaged. A write that a
	// crash interrupted never sets it.
	MayLackClaims bool
	// HasLostPack is true if a pack of the manifest was missing or truncated.
	HasLostPack bool
	// IsRebuilt is true if the index covered no pack, so that all were replayed.
	IsRebuilt bool
	// Damaged lists the durable records that were skipped because their payload is damaged.
	Damaged []Damage
	// ReplayedBytes is the length of the pack data that neither the index nor a table of contents covered.
	ReplayedBytes int64
	// RebuiltOwners names the owners that received the indexed claims and decisions again.
	RebuiltOwners []string
	// AcceptedScopes lists the scopes whose AcceptLostClaims requested this start. It reports their loss once more.
	// The list is empty if this start has found a further loss.
	AcceptedScopes []ClaimScope
}

func (r *RecoveryReport) addDamage(damage Damage) {
	if len(r.Damaged) < maxReportedDamage {
		r.Damaged = append(r.Damaged, damage)
	}
}

// Recover indexes the records that the index does not cover, all content before any claim or decision, rebuilds
// the tables that Open has cleared, and installs indexer, which may be nil. Call it once, before the first write.
func (s *Store) Recover(indexer Indexer) (RecoveryReport, error) {
	if err := s.writes.begin(); err != nil {
		return RecoveryReport{}, err
	}
	defer s.writes.end()
	if s.recovery.sizes == nil {
		return RecoveryReport{}, errors.New("store is recovered twice")
	}
	s.indexer = indexer
	err := s.replayPacks()
	report := s.recovery.report
	s.recovery = recoveryPlan{}
	s.mediumHandles.closeAll()
	if err != nil {
		return report, fmt.Errorf("recover store: %w", classifyError(err))
	}
	s.isRecovered.Store(true)
	return report, s.startDiskMonitors()
}

func (s *Store) replayPacks() error {
	if err := s.dropPunchedBlobs(); err != nil {
		return err
	}
	rows := s.locations.listPacks()
	ends, accepted := make([]int64, len(rows)), readAcceptedDamage(s.directory)
	for i, row := range rows {
		var err error
		ends[i], err = s.replayContent(row, accepted[row.name.salt])
		if isOffline(err) {
			continue // Its return reopens the store.
		} else if isUnreadable(err) || (isPackError(err) && s.getDisk(row.name) != s.home) {
			ends[i], err = 0, s.skipUnreadablePack(row.name, err)
		}
		if err != nil {
			return fmt.Errorf("pack %s: %w", row.name, err)
		}
	}
	if !s.recovery.report.IsRebuilt && s.Stats().BlobCount > 0 {
		for _, owner := range s.recovery.staleOwners {
			s.logger.Info("rebuilding index tables from the claims", "owner", owner.Name, "version", owner.Version)
			s.recovery.report.RebuiltOwners = append(s.recovery.report.RebuiltOwners, owner.Name)
		}
	}
	var lastSmallRow *packRow
	for i := range rows {
		row := &rows[i]
		if row.name.packClass == PackClassSmall {
			if err := s.replaySmallPack(*row, ends[i]); err != nil {
				return fmt.Errorf("pack %s: %w", row.name, err)
			}
			row.cursor, lastSmallRow = ends[i], row
		}
	}
	if err := s.locations.raiseKnownSequence(s.index.db, s.directory.lastSequence.Load()); err != nil {
		return err
	}
	if err := s.recordOwnerVersions(s.recovery.staleOwners, !s.recovery.isIncomplete); err != nil {
		return err
	}
	if len(s.recovery.report.RebuiltOwners) > 0 {
		s.index.startFlush() // so that a crash does not repeat the rebuild
	}
	if s.recovery.report.IsEmpty = s.Stats().BlobCount == 0; s.recovery.report.IsEmpty {
		if err := s.reportClaimLoss(); err != nil {
			return err
		}
	}
	if err := s.updateLostClaims(); err != nil {
		return err
	}
	return s.resumeWriting(lastSmallRow)
}

// updateLostClaims follows the replay.
func (s *Store) updateLostClaims() error {
	if s.recovery.clearsLostEffects {
		if err := s.index.flush(); err != nil { // Otherwise a crash would bring the cleared rows back.
			return err
		}
		s.lost.hasIndexedEffects, s.lost.rebuildScopes, s.lost.isDirty = false, nil, true
	}
	err := s.lost.removeIndexed(s.locations)
	if s.hasNewLoss() {
		s.recovery.report.AcceptedScopes = nil
	}
	return err
}

// hasNewLoss reports whether Open or Recover has recorded a loss that still stands.
func (s *Store) hasNewLoss() bool {
	for ref := range s.lost.scopes {
		if _, wasLost := s.recovery.earlierLostClaims[ref]; !wasLost {
			return true
		}
	}
	for salt, lost := range s.lost.ranges {
		if lost != s.recovery.earlierLostRanges[salt] {
			return true
		}
	}
	return false
}

// replaySmallPack passes the claims and decisions of a pack, up to end, to the owners that lack them.
func (s *Store) replaySmallPack(row packRow, end int64) error {
	if len(s.recovery.staleOwners) > 0 {
		if err := s.rebuildOwners(row); err != nil {
			return err
		}
	}
	if s.unreadablePacks[row.name] {
		return nil
	}
	err := s.replayClaims(row, end)
	if isUnreadable(err) {
		return s.skipUnreadablePack(row.name, err)
	}
	return err
}

// resumeWriting prepares the small pack class for writes, and removes the superseded packs. lastRow may be nil.
func (s *Store) resumeWriting(lastRow *packRow) error {
	if s.IsReadOnly() {
		return nil
	}
	defer s.space.ballast.restore()
	// After a process crash, the directory entry of a pack or of the manifest may not be durable yet.
	if err := s.directory.sync(); err != nil {
		return err
	}
	// Another copy of a restored pack may have been continued with other records.
	if lastRow != nil && !s.recovery.hasChangedPack && !s.unreadablePacks[lastRow.name] && !s.manifest.getEntry(lastRow.name).isClosed {
		if err := s.reopenWriter(*lastRow); err != nil && !isUnreadable(err) {
			return err
		}
	}
	// Creating a pack takes four fsyncs, which the first edit should not wait for.
	if _, err := s.getWriter(s.home.lanes[PackClassSmall]); err != nil && !platform.IsDiskFull(err) {
		return err
	}
	if err := s.saveMetadata(); err != nil || len(s.recovery.superseded) == 0 {
		return err
	}
	for _, pack := range s.recovery.superseded {
		if s.isSequenceUnreadable(pack.id.sequence) {
			s.unreadablePacks[pack] = true // This generation may have the only readable copies.
		} else if err := s.removePack(pack); err != nil && s.getDisk(pack) == s.home {
			return err
		} else if err != nil && !isOffline(err) {
			s.unreadablePacks[pack] = true // It keeps purges waiting.
		}
	}
	return s.index.db.Delete([]byte{tableReplacedPack}, pebble.NoSync)
}

func (s *Store) reopenWriter(row packRow) error {
	file, err := s.openForAppending(row.name)
	if err != nil {
		return err
	}
	writer := &packWriter{pack: row.name, directory: s.directory, file: file, codec: s.Codec(), length: row.cursor, durableLength: row.cursor}
	replayed, _ := s.locations.getPack(row.name.id)
	writer.recordCount = replayed.blobCount
	s.home.lanes[row.name.packClass].writer = writer
	writer.identity, err = s.directory.getPackIdentity(row.name)
	return err
}

func (s *Store) isSequenceUnreadable(sequence uint32) bool {
	for pack := range s.unreadablePacks {
		if pack.id.sequence == sequence {
			return true
		}
	}
	return false
}

func (s *Store) openForAppending(pack packName) (file vfs.File, err error) {
	directory := s.getDirectory(pack)
	err = retryAfterMediumError(func() (err error) {
		file, err = directory.fs.OpenReadWrite(directory.getPackPath(pack), vfs.WriteCategoryUnspecified)
		return err
	})
	return file, classifyPackError(err)
}

// replayContent verifies and fsyncs the records beyond the cursor of a pack, indexes the content among
// them, and returns the cursor for the end of the replay. Any loss is reported, and any torn write recorded
// in the manifest, before a cursor moves past it.
func (s *Store) replayContent(row packRow, acceptedRanges []byteRange) (end int64, err error) {
	if _, isKnown := s.recovery.sizes[row.name]; !isKnown {
		return row.cursor, s.recovery.statErrors[row.name]
	}
	listed, size := s.manifest.getEntry(row.name), s.getReplayEnd(row.name)
	start := max(row.cursor, packHeaderSize)
	if size > row.cursor {
		if err := s.prepareReplay(row.name); err != nil {
			return 0, err
		}
	}
	if isReplayed, err := s.replayTable(row, size); isReplayed || err != nil {
		return size, err
	}
	tail := newTailAnalysis(start, listed.intactLength)
	tail.acceptedRanges = acceptedRanges
	batch := replayBatch{store: s, cursor: position{row.name.id, row.cursor}, maxCount: maxReplayContentCount}
	err = s.openReplayWindow(row.name, size).scanSpans(start, func(current *span) error {
		if !tail.addSpan(current) || !isReplayedAsContent(current.header, row.name.packClass) {
			return nil
		}
		if row.name.packClass == PackClassBulk && !tail.hasDamage() {
			batch.cursor.offset = current.start
		}
		return batch.add(current, nil)
	})
	if err != nil {
		return 0, err
	}
	reader := s.getSalvageReader(row.name)
	if err := reader.checkReadable(); err != nil {
		return 0, err
	}
	for offset := range reader.badSectors {
		// A crash leaves no unreadable sector, so this is damage wherever it lies.
		tail.durableLength = max(tail.durableLength, min(offset+sectorSize, size))
	}
	s.recovery.report.ReplayedBytes += tail.end - start
	if err := s.recordTail(row, tail, size); err != nil {
		return 0, err
	}
	end = max(tail.end, s.manifest.getEntry(row.name).closedLength) // covers reported damage, so that it is reported once
	if row.name.packClass == PackClassBulk && end > start {
		batch.cursor.offset = end
	}
	return end, batch.commit()
}

// isReplayedAsContent selects the pass that replays a record. An opaque record is counted by the pass that
// moves the cursor of its pack class.
func isReplayedAsContent(header recordHeader, packClass PackClass) bool {
	if header.isOpaque() {
		return packClass == PackClassBulk
	}
	return header.kind == KindContent
}

// prepareReplay checks the format version of a pack and fsyncs it: after a process crash its last
// records may be only in the page cache.
func (s *Store) prepareReplay(pack packName) error {
	header := make([]byte, packHeaderSize)
	if err := readFull(s.getSalvageReader(pack), header, 0); err != nil && !isDamage(err) {
		return err
	}
	// The records do not depend on the pack header, so a damaged one is ignored.
	if _, err := decodeEnvelope(packMagic, header); errors.Is(err, errUnsupportedVersion) {
		return err
	}
	if s.IsReadOnly() {
		return nil
	}
	file, err := s.openForAppending(pack)
	// Unix can fsync a file that another user owns.
	if directory := s.getDirectory(pack); errors.Is(err, fs.ErrPermission) || (platform.IsReadOnlyDisk(err) && directory != s.directory) {
		file, err = directory.fs.Open(directory.getPackPath(pack))
	}
	if err != nil {
		return classifyPackError(err)
	}
	return errors.Join(file.SyncData(), file.Close())
}

// recordTail reports the damage in a replayed pack of the given size, and closes the pack if it has any.
func (s *Store) recordTail(row packRow, tail *tailAnalysis, size int64) error {
	report := &s.recovery.report
	for _, damage := range tail.listDurableDamage() {
		s.logger.Warn("skipped a damaged record", "pack", row.name, "ref", damage.Ref)
		report.addDamage(damage)
	}
	if row.name.packClass == PackClassSmall && tail.mayLackClaims() {
		s.logger.Warn("pack has a damaged claim or record header", "pack", row.name)
		report.MayLackClaims = true
		if err := errors.Join(s.reportClaimLoss(), s.recordSkippedClaims(row.name, tail)); err != nil {
			return err
		}
	}
	if len(tail.gaps) == 0 || tail.gaps[0].start >= tail.durableLength {
		s.lost.removeRange(row.name, byteRange{max(row.cursor, packHeaderSize), tail.end})
	}
	if skipped := tail.listSkippedRanges(s.getSalvageReader(row.name)); len(skipped) > 0 {
		err := s.locations.commitUpdate(nil, func(update *locationUpdate) error {
			earlier := slices.DeleteFunc(slices.Clone(row.skippedRanges), func(other byteRange) bool { return other.start >= row.cursor })
			update.editRow(row.name.id).skippedRanges = slices.Concat(earlier, skipped)
			return nil
		})
		if err != nil {
			return err
		}
	}
	listed := s.manifest.getEntry(row.name)
	switch {
	case listed.isClosed:
	case tail.hasDamage() || size < packHeaderSize:
		s.manifest.setEntry(row.name, manifestEntry{intactLength: min(size, tail.getIntactLength()), isClosed: true, closedLength: min(size, tail.getClosedLength()), isClosedByReplay: true})
		if err := s.getDirectory(row.name).sync(); err != nil { // the manifest lists only packs whose names are durable
			return err
		}
		return s.manifest.save()
	case listed == manifestEntry{}:
		s.manifest.setEntry(row.name, manifestEntry{intactLength: packHeaderSize})
	}
	return nil
}

// recordSkippedClaims also lists a claim that has an intact copy elsewhere, until updateLostClaims.
func (s *Store) recordSkippedClaims(pack packName, tail *tailAnalysis) error {
	for _, skipped := range tail.badClaims {
		if skipped.offset < tail.durableLength {
			s.lost.addClaim(skipped.Ref, false)
		}
	}
	for _, gap := range tail.gaps {
		if gap.start >= tail.durableLength {
			break
		}
		record, isIdentified := s.identifyGap(pack, byteRange{gap.start, min(gap.end, tail.durableLength)})
		if !isIdentified {
			s.lost.addRange(pack, byteRange{gap.start, max(tail.end, gap.start+1)})
			break
		}
		if record.Kind == KindClaim {
			s.lost.addClaim(record.Ref, false)
		}
	}
	return s.lost.save()
}

// replayClaims indexes the claims and decisions from the cursor of a pack to end.
func (s *Store) replayClaims(row packRow, end int64) error {
	start := max(row.cursor, packHeaderSize)
	if end <= start {
		return nil
	}
	batch := replayBatch{store: s, cursor: position{row.name.id, start}, maxCount: maxReplayClaimCount}
	orphans := orphanDetector{store: s, pack: row.name, listed: s.manifest.getEntry(row.name), isIntact: map[blobKey]bool{}}
	err := s.openReplayWindow(row.name, end).scanSpans(start, func(current *span) error {
		if isReplayedAsContent(current.header, PackClassSmall) || !current.isIntact() {
			return nil
		}
		if isOrphan, err := orphans.isOrphan(current); isOrphan || err != nil {
			return err
		}
		batch.cursor.offset = current.start
		return batch.add(current, bytes.Clone(current.payload))
	})
	if err != nil {
		return err
	}
	batch.cursor.offset = end
	return batch.commit()
}

// replayBatch indexes replayed records in batches of bounded size.
type replayBatch struct {
	store     *Store
	cursor    position // covers no record that has not been added
	maxCount  int
	entries   []entry
	keys      map[blobKey]bool
	byteCount int
}

// add queues a record, after committing the earlier ones if the batch is full or has the same key.
func (b *replayBatch) add(record *span, data []byte) error {
	if len(b.entries) >= b.maxCount || b.byteCount >= maxReplayClaimBytes || b.keys[record.header.getKey()] {
		if err := b.commit(); err != nil {
			return err
		}
	}
	if b.keys == nil {
		b.keys = map[blobKey]bool{}
	}
	b.keys[record.header.getKey()] = !record.header.isLayout()
	b.byteCount += len(data)
	b.entries = append(b.entries, entry{Record: Record{Kind: record.header.kind, Ref: record.header.ref, Data: data, Scope: record.header.scope}, location: record.getLocation(b.cursor.pack)})
	return nil
}

func (b *replayBatch) commit() error {
	if row, _ := b.store.locations.getPack(b.cursor.pack); len(b.entries) == 0 && row.cursor == b.cursor.offset {
		return nil
	}
	if err := b.store.index.waitForCapacity(); err != nil {
		return err
	}
	if err := findPreviousLocations(b.store.locations, b.entries); err != nil {
		return err
	}
	b.handleClaimsOfLaterPacks()
	// Only a Read by the Indexer can change a location during recovery.
	err := b.store.indexEntries(b.entries, b.cursor, func() bool { return b.byteCount > 0 })
	b.entries, b.byteCount = b.entries[:0], 0
	clear(b.keys)
	return err
}

// handleClaimsOfLaterPacks handles the claims that were stored again while the replayed pack lacked them. ownerRebuild
// skips a claim whose location has moved, so the replay passes it to the owners. If some owners have it already, it
// keeps the later location instead.
func (b *replayBatch) handleClaimsOfLaterPacks() {
	isInLaterPack := func(e entry) bool {
		return e.Kind == KindClaim && e.isBlob() && e.previous.satisfies(KindClaim) && e.previous.pack.compare(b.cursor.pack) > 0
	}
	switch len(b.store.recovery.staleOwners) {
	case 0:
	case len(b.store.owners):
		for i := range b.entries {
			b.entries[i].isNewToOwners = isInLaterPack(b.entries[i])
		}
	default:
		b.entries = slices.DeleteFunc(b.entries, isInLaterPack)
	}
}

// MayIndexClaimAgain reports whether the Indexer may have had one of its present claims before: in a recovery, or after a loss.
func (s *Store) MayIndexClaimAgain() bool { return !s.isRecovered.Load() || s.ClaimLossCount() > 0 }
