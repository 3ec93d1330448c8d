package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"syscall"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

// maxCheckedBulkPacks bounds the indexed bulk packs whose size Open reads, newest first, so that the
// start time does not grow with the archive. Reads and Scrub find the truncation of an older one.
const maxCheckedBulkPacks = 1024

// recoveryPlan is what Open has found and Recover has to do.
type recoveryPlan struct {
	report         RecoveryReport
	sizes          map[packName]int64 // the file sizes of the packs that can have records beyond their cursor
	statErrors     map[packName]error // of the packs whose size is unreadable
	superseded     []packName         // left by an interrupted compaction
	recordedOwners []IndexOwner       // as the index had them
	staleOwners    []IndexOwner       // whose tables are cleared
	readers        map[packName]*salvageReader
	// isIncomplete is set if a pack of the small pack class was unreadable, so that no owner has all claims and decisions.
	isIncomplete bool
}

// planRecovery opens the index and compares it and the manifest with the packs.
//
// A pack that is missing, or shorter than the index says, leaves the index with its blobs, and what remains
// of it is replayed. The removal epoch tells the owners about lost content. After a change in the small pack class
// their tables are rebuilt, because they were derived from other claims and decisions than the packs now have.
func (s *Store) planRecovery(indexPath string) error {
	packs, err := s.directory.listPacks()
	if err != nil {
		return err
	}
	isListed := make(map[packName]bool, len(packs))
	for _, pack := range packs {
		isListed[pack] = true
		s.directory.lastSequence.Store(pack.id.sequence)
	}
	s.recovery.readers = map[packName]*salvageReader{}
	resetCause := retryAfterMediumError(func() error { return s.loadIndex(indexPath) })
	if isEnvironmentError(resetCause) {
		return resetCause
	}
	if err := s.readPackSizes(packs); err != nil {
		return err
	}
	lostPacks, hasLostSmallPack := s.findLostPacks(isListed)
	s.checkManifest(isListed)
	report, rowCount := &s.recovery.report, len(s.locations.packs)
	if s.manifest.wasLost && rowCount == 0 && slices.ContainsFunc(packs, s.hasRecords) {
		report.MayLackClaims = true // nothing is left that would show a missing pack
	}
	if report.MayLackClaims {
		if err := s.reportClaimLoss(); err != nil {
			return err
		}
	}
	if resetCause == nil && rowCount > 0 && len(lostPacks) == rowCount {
		resetCause = errors.New("every indexed pack is missing or truncated")
	}
	if resetCause != nil {
		if err := s.resetIndex(indexPath, resetCause); err != nil {
			return err
		}
		lostPacks = nil
	}
	// The owners are cleared first, because the removal of the packs ends the evidence.
	if err := s.clearStaleOwners(hasLostSmallPack || s.hasReturnedSmallPack(packs)); err != nil {
		return err
	}
	if len(lostPacks) > 0 {
		err = s.locations.removePacks(lostPacks)
	}
	if err == nil && (resetCause != nil || len(lostPacks) > 0) {
		err = s.readPackSizes(packs)
	}
	if err != nil {
		return err
	}
	report.IsRebuilt = len(s.locations.packs) == 0 && slices.ContainsFunc(packs, s.hasRecords)
	return s.registerPacks(packs)
}

// isEnvironmentError reports whether the index failed to open for a cause that says nothing about its
// contents, such as a full disk, a permission or a lack of file descriptors.
func isEnvironmentError(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && !errors.Is(err, fs.ErrNotExist) && !platform.IsMediumError(err)
}

// findLostPacks returns the indexed packs that are missing or lack indexed records.
func (s *Store) findLostPacks(isListed map[packName]bool) (lostPacks map[packID]bool, hasSmallPack bool) {
	lostPacks = map[packID]bool{}
	for _, row := range s.locations.listPacks() {
		// A missing pack may return, so its sequence is not used again.
		s.directory.lastSequence.Store(max(s.directory.lastSequence.Load(), row.name.id.sequence))
		if isListed[row.name] && !s.isShorterThan(row.name, row.cursor) && !s.hasIndexedPadding(row) {
			continue
		}
		s.logger.Warn("pack is missing or shorter than its indexed length", "pack", row.name, "length", row.cursor)
		if lostPacks[row.name.id] = true; row.name.packClass == PackClassSmall {
			hasSmallPack = true
			s.recovery.report.MayLackClaims = s.recovery.report.MayLackClaims || !s.manifest.wasCompacted(row.name)
		}
	}
	return lostPacks, hasSmallPack
}

// hasReturnedSmallPack reports whether the index lacks a pack of the small pack class that precedes an indexed
// one. A replay alone would pass its decisions to the owners out of order.
func (s *Store) hasReturnedSmallPack(packs []packName) bool {
	isIndexed, lastSequence := map[uint32]bool{}, uint32(0)
	for id, row := range s.locations.packs {
		if row.name.packClass == PackClassSmall {
			isIndexed[id.sequence], lastSequence = true, max(lastSequence, id.sequence)
		}
	}
	return slices.ContainsFunc(packs, func(pack packName) bool {
		listed := s.manifest.getEntry(pack)
		return pack.packClass == PackClassSmall && pack.id.sequence < lastSequence && !isIndexed[pack.id.sequence] &&
			s.hasRecords(pack) && (!listed.isClosed || listed.closedLength > packHeaderSize)
	})
}

func (s *Store) hasRecords(pack packName) bool { return s.recovery.sizes[pack] > packHeaderSize }

func (s *Store) isShorterThan(pack packName, length int64) bool {
	size, isKnown := s.recovery.sizes[pack]
	return isKnown && size < length
}

// loadIndex leaves s.locations without packs if it cannot read their rows. Those of another version
// still show which packs are missing.
func (s *Store) loadIndex(path string) (err error) {
	s.locations = &locationTable{}
	s.discardIndex()
	if s.index, err = openIndex(s.directory.fs, path, s.logger); err != nil {
		return err
	}
	table, err := loadLocationTable(s.index)
	if err = errors.Join(err, s.index.getFailure()); err != nil {
		return err
	}
	s.locations = table
	if err := s.index.checkVersion(); err != nil {
		return err
	}
	s.recovery.recordedOwners, err = table.readOwnerRows()
	return err
}

func (s *Store) discardIndex() {
	if s.index != nil {
		_ = s.index.close() // it has no changes that must be kept
		s.index = nil
	}
}

func (s *Store) resetIndex(path string, cause error) error {
	level := slog.LevelWarn
	if errors.Is(cause, errIndexVersion) {
		level = slog.LevelInfo
	}
	s.logger.Log(context.Background(), level, "rebuilding the index from the packs", "reason", cause)
	s.discardIndex()
	if err := removeIndex(s.directory.fs, path); err != nil {
		return fmt.Errorf("remove index: %w", err)
	}
	return s.loadIndex(path)
}

func (s *Store) readPackSizes(packs []packName) error {
	s.recovery.sizes, s.recovery.statErrors = map[packName]int64{}, map[packName]error{}
	indexedBulkCount := 0
	for _, pack := range slices.Backward(packs) {
		if _, isIndexed := s.locations.getPack(pack.id); isIndexed && pack.packClass == PackClassBulk {
			if indexedBulkCount++; indexedBulkCount > maxCheckedBulkPacks {
				continue
			}
		}
		var size int64
		err := retryAfterMediumError(func() (err error) {
			size, err = s.directory.getPackSize(pack)
			return err
		})
		if err = classifyPackError(err); err == nil {
			s.recovery.sizes[pack] = size
		} else if isUnreadable(err) {
			s.recovery.statErrors[pack] = err
		} else {
			return err
		}
	}
	return nil
}

// checkManifest notes the listed packs that are missing or truncated, and adjusts their entries in memory.
func (s *Store) checkManifest(isListed map[packName]bool) {
	for pack, entry := range s.manifest.entries {
		s.directory.lastSequence.Store(max(s.directory.lastSequence.Load(), pack.id.sequence))
		switch size := s.recovery.sizes[pack]; {
		case !isListed[pack]:
			s.manifest.removeEntry(pack)
		case s.isShorterThan(pack, max(entry.intactLength, entry.closedLength)):
			s.manifest.setEntry(pack, manifestEntry{intactLength: min(entry.intactLength, size), isClosed: true, closedLength: size})
		default:
			continue
		}
		s.logger.Warn("pack is missing or truncated", "pack", pack)
		s.recovery.report.MayLackClaims = s.recovery.report.MayLackClaims || pack.packClass == PackClassSmall
	}
}

// registerPacks selects one generation of each sequence: the indexed one, or else the oldest, which is
// complete and has all records of the newer ones.
func (s *Store) registerPacks(packs []packName) error {
	selected := make(map[uint32]packName, len(packs))
	for id, row := range s.locations.packs {
		selected[id.sequence] = row.name
	}
	for _, pack := range packs {
		switch other, isSelected := selected[pack.id.sequence]; {
		case !isSelected:
			selected[pack.id.sequence] = pack
			s.locations.registerPack(pack)
		case other == pack:
		case other.id == pack.id || other.packClass != pack.packClass:
			return fmt.Errorf("packs %s and %s have the same sequence number; one belongs to another store", other, pack)
		default:
			s.recovery.superseded = append(s.recovery.superseded, pack)
			s.manifest.removeEntry(pack)
		}
	}
	return nil
}
