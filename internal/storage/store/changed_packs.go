package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// findLostPacks compares the index and the manifest with packs, and records the claims that are gone. It returns the
// indexed packs that are missing, lack indexed records, or have records that a replay has skipped.
func (s *Store) findLostPacks(packs []packName) (lostPacks map[packID]bool, hasSmallPack bool, err error) {
	lostPacks = map[packID]bool{}
	isListed, lostClaimPacks, hasLaterSmallPack := buildPackSet(packs), map[packID]bool{}, false
	rows := s.locations.listPacks()
	wasCompacted := map[packName]bool{}
	for _, row := range rows {
		if !isListed[row.name] && row.name.packClass == PackClassSmall {
			wasCompacted[row.name] = s.manifest.wasCompacted(row.name)
		}
	}
	isReopened := s.checkManifest(packs, isListed)
	for _, row := range slices.Backward(rows) {
		isSmall := row.name.packClass == PackClassSmall
		s.directory.lastSequence.Store(max(s.directory.lastSequence.Load(), row.name.id.sequence))
		unindexed := row.skippedRanges
		if isSmall && hasLaterSmallPack && s.hasRecordAt(row.name, max(row.cursor, packHeaderSize)) {
			// A replay of these bytes alone would pass their decisions to the owners out of order.
			unindexed = append(slices.Clone(unindexed), byteRange{max(row.cursor, packHeaderSize), s.getReplayEnd(row.name)})
		}
		hasLaterSmallPack = hasLaterSmallPack || isSmall
		switch {
		case !isListed[row.name] || !s.hasIndexedRecords(row):
			s.logger.Warn("pack is missing or shorter than its indexed length", "pack", row.name, "length", row.cursor)
			if !isListed[row.name] {
				s.manifest.removeEntry(row.name)
			}
			if isSmall && !wasCompacted[row.name] {
				lostClaimPacks[row.name.id], s.recovery.report.MayLackClaims = true, true
			}
		case isReopened[row.name] || s.hasIntactRecord(row.name, unindexed...):
			s.logger.Info("pack has records that it lacked at an earlier start", "pack", row.name)
		default:
			continue
		}
		lostPacks[row.name.id], hasSmallPack, s.recovery.hasChangedPack = true, hasSmallPack || isSmall, true
	}
	if len(lostClaimPacks) > 0 && slices.ContainsFunc(packs, s.hasRecords) { // An empty store has no content to protect.
		err = s.recordLostClaims(lostClaimPacks)
	}
	return lostPacks, hasSmallPack, err
}

// recordLostClaims must precede the removal of packs from the index.
func (s *Store) recordLostClaims(packs map[packID]bool) error {
	return s.locations.scanLocations(context.Background(), func(ref blob.Ref, stored location) error {
		if stored.kind == KindClaim && packs[stored.pack] {
			s.lost.addClaim(ref, false)
		}
		return nil
	})
}

// hasIndexedRecords reports whether a pack that exists appears to have the records that its row covers.
func (s *Store) hasIndexedRecords(row packRow) bool {
	return s.recovery.statErrors[row.name] == nil && !s.isShorterThan(row.name, row.cursor) && !s.hasIndexedPadding(row) && !s.hasDiverged(row)
}

// hasDiverged reports whether a small pack was continued with other records than the indexed ones, which happens to
// two copies of one directory. A bulk pack cannot diverge, because only the process that created it appends blobs to it.
func (s *Store) hasDiverged(row packRow) bool {
	last := row.lastRecord
	if row.name.packClass != PackClassSmall || last.offset == 0 {
		return false
	}
	header, err := s.readHeader(row.name, last.offset)
	if !errors.Is(err, errDamaged) {
		return err == nil && !header.isJoined() && identifyRecord(header.ref, last.offset) != last
	}
	// Damage to the header leaves a gap at its offset, and the index can still locate the payload.
	isDiverged := false
	err = s.openWindow(row.name, s.recovery.sizes[row.name]).scanSpans(packHeaderSize, func(current *span) error {
		if current.overlaps(byteRange{last.offset, last.offset + 1}) {
			isDiverged = !current.isGap && !current.header.isJoined() || current.isPadding
		}
		return nil
	})
	return err == nil && isDiverged
}

// isJoined reports whether joinRuns wrote the header. A flushed index may still name the records that it covers.
func (h recordHeader) isJoined() bool { return h.ref.IsZero() }

// readHeader returns errDamaged if no record starts at offset.
func (s *Store) readHeader(pack packName, offset int64) (recordHeader, error) {
	var data [maxRecordHeaderSize]byte
	count, err := packReader{s.handles, pack}.ReadAt(data[:], offset)
	if int64(count) < recordHeaderSize || (err != nil && !errors.Is(err, io.EOF)) {
		return recordHeader{}, cmp.Or(err, io.EOF)
	}
	header, isValid := decodeRecordHeader(data[:count], pack.salt, offset)
	if !isValid {
		return header, errDamaged
	}
	return header, nil
}

func (s *Store) hasRecordAt(pack packName, offset int64) bool {
	_, err := s.readHeader(pack, offset)
	return err == nil
}

// hasIntactRecord reports whether one of ranges has a whole record that can be read now.
func (s *Store) hasIntactRecord(pack packName, ranges ...byteRange) (isFound bool) {
	window, _ := s.openSalvageWindow(pack, 0)
	for _, scanned := range ranges {
		window.end = scanned.end
		_ = window.scanSpans(scanned.start, func(current *span) error { // After an error the next start looks again.
			isFound = isFound || current.isIntact()
			return nil
		})
	}
	return isFound
}

// checkManifest notes the listed packs that are missing or truncated, and adjusts their entries in memory. It returns
// the packs that a replay had closed and that have further records now.
func (s *Store) checkManifest(packs []packName, isListed map[packName]bool) (isReopened map[packName]bool) {
	isReopened = map[packName]bool{}
	s.moveRenamedEntries(packs, isListed)
	for pack, entry := range s.manifest.entries {
		s.directory.lastSequence.Store(max(s.directory.lastSequence.Load(), pack.id.sequence))
		size, durableLength := s.recovery.sizes[pack], max(entry.intactLength, entry.closedLength)
		switch {
		case !isListed[pack] && pack.packClass == PackClassBulk && s.disks.findOffline() != nil:
			continue // The index may have forgotten a pack of that disk.
		case !isListed[pack]:
			s.manifest.removeEntry(pack)
		case s.isShorterThan(pack, durableLength):
			s.manifest.setEntry(pack, manifestEntry{intactLength: min(entry.intactLength, size), isClosed: true, closedLength: size, isClosedByReplay: true})
		case entry.isClosedByReplay && size > entry.closedLength && s.hasRecordBeyond(pack, entry.closedLength):
			s.manifest.removeEntry(pack)
			s.manifest.setEntry(pack, manifestEntry{intactLength: max(entry.intactLength, packHeaderSize)})
			isReopened[pack], s.recovery.hasChangedPack = true, true
			continue
		default:
			continue
		}
		s.logger.Warn("pack is missing or truncated", "pack", pack)
		s.recovery.report.HasLostPack = true
		if pack.packClass != PackClassSmall {
			continue
		}
		s.recovery.report.MayLackClaims = true
		if row, _ := s.locations.getPack(pack.id); row.name != pack || row.cursor < durableLength {
			s.lost.addRange(pack, byteRange{max(size, packHeaderSize), durableLength}) // The index cannot name these claims.
		}
	}
	return isReopened
}

// moveRenamedEntries gives a pack whose generation changeGeneration has changed the entry of its former name.
func (s *Store) moveRenamedEntries(packs []packName, isListed map[packName]bool) {
	for _, pack := range packs {
		if pack.id.generation < generationSpacing {
			continue
		}
		for former, entry := range s.manifest.entries {
			if newName, isRenamed := s.recovery.newNames[former]; isRenamed && newName != pack {
				continue
			}
			if former.salt == pack.salt && former.id.sequence == pack.id.sequence && !isListed[former] {
				s.manifest.removeEntry(former)
				s.manifest.setEntry(pack, entry)
			}
		}
	}
}

// hasRecordBeyond reports whether an intact record ends after length, which may lie within that record.
func (s *Store) hasRecordBeyond(pack packName, length int64) (isFound bool) {
	start := max(packHeaderSize, length-maxRecordHeaderSize-blob.MaxSize)
	_ = s.openReplayWindow(pack, s.recovery.sizes[pack]).scanSpans(start, func(current *span) error { // The replay handles errors.
		isFound = isFound || (current.end > length && current.isIntact())
		return nil
	})
	return isFound
}
