package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"syscall"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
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
	newNames       map[packName]packName // of the packs that Open has renamed
	// isIncomplete is set if a pack of the small pack class was unreadable, so that no owner has all claims and decisions.
	isIncomplete bool
	// hasChangedPack is set if another program has removed or replaced a pack, as a restore does.
	hasChangedPack bool
	// clearsLostEffects is set if the owners' tables had rows of lost claims, and are rebuilt.
	clearsLostEffects bool
	// earlierLostClaims and earlierLostRanges are the losses that were recorded before Open.
	earlierLostClaims map[blob.Ref]ClaimScope
	earlierLostRanges map[uint64]byteRange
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
	packsByDisk, err := s.openDisks()
	if err != nil {
		return err
	}
	s.recovery.readers, s.recovery.newNames = map[packName]*salvageReader{}, map[packName]packName{}
	s.recovery.earlierLostClaims, s.recovery.earlierLostRanges = maps.Clone(s.lost.scopes), maps.Clone(s.lost.ranges)
	resetCause := retryAfterMediumError(func() error { return s.loadIndex(indexPath) })
	if isEnvironmentError(resetCause) {
		return resetCause
	}
	packs, err = s.assignPacks(packs, packsByDisk)
	resetCause = cmp.Or(resetCause, err)
	for _, pack := range packs {
		s.directory.lastSequence.Store(max(s.directory.lastSequence.Load(), pack.id.sequence))
	}
	if err := s.readPackSizes(packs); err != nil {
		return err
	}
	if selected := s.selectPacks(slices.Clone(packs)); !slices.Equal(selected, packs) {
		packs = selected
		if err := s.readPackSizes(packs); err != nil {
			return err
		}
	}
	lostPacks, hasLostSmallPack, err := s.findLostPacks(packs)
	if err != nil {
		return err
	}
	report, rowCount := &s.recovery.report, len(s.locations.packs)
	if s.manifest.wasLost && rowCount == 0 && slices.ContainsFunc(packs, s.hasRecords) {
		report.MayLackClaims = true // nothing is left that would show a missing pack
	}
	if report.MayLackClaims {
		if err := errors.Join(s.reportClaimLoss(), s.lost.save()); err != nil {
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
	if err := s.clearOwners(hasLostSmallPack || s.hasReturnedSmallPack(packs) || s.hasReturnedBulkPack(packs)); err != nil {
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
	for _, pack := range packs {
		if _, isIndexed := s.locations.getPack(pack.id); !isIndexed {
			s.locations.registerPack(pack)
		}
	}
	return s.recordMovedPacks()
}

// clearOwners is clearStaleOwners. Tables that have rows of lost claims are rebuilt together, and that counts as a
// further loss, because only then do the effects of those claims disappear.
func (s *Store) clearOwners(clearsAll bool) error {
	s.recovery.report.AcceptedScopes = s.lost.rebuildScopes
	clearsAll = clearsAll || len(s.lost.rebuildScopes) > 0
	if s.lost.hasIndexedEffects && (clearsAll || slices.ContainsFunc(s.owners, s.isOwnerStale)) {
		clearsAll, s.recovery.clearsLostEffects, s.recovery.report.MayLackClaims = true, true, true
		if err := s.reportClaimLoss(); err != nil {
			return err
		}
	}
	return s.clearStaleOwners(clearsAll)
}

// isEnvironmentError reports whether the index failed to open for a cause that says nothing about its
// contents, such as a full disk, a permission or a lack of file descriptors.
func isEnvironmentError(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && !errors.Is(err, fs.ErrNotExist) && !platform.IsMediumError(err)
}

// hasReturnedSmallPack reports whether the index lacks a pack of the small pack class that precedes an indexed
// one. A replay alone would pass its decisions to the owners out of order.
func (s *Store) hasReturnedSmallPack(packs []packName) bool {
	hasUnindexed := false
	for _, pack := range packs {
		if pack.packClass != PackClassSmall {
			continue
		}
		_, isIndexed := s.locations.getPack(pack.id)
		if isIndexed && hasUnindexed {
			return true
		}
		hasUnindexed = hasUnindexed || (!isIndexed && s.getReplayEnd(pack) > packHeaderSize)
	}
	return false
}

// getReplayEnd returns the size of pack without the bytes of a failed write.
func (s *Store) getReplayEnd(pack packName) int64 {
	if listed := s.manifest.getEntry(pack); listed.isClosed {
		return min(s.recovery.sizes[pack], listed.closedLength)
	}
	return s.recovery.sizes[pack]
}

func (s *Store) hasRecords(pack packName) bool { return s.recovery.sizes[pack] > packHeaderSize }

func (s *Store) isShorterThan(pack packName, length int64) bool {
	size, isKnown := s.recovery.sizes[pack]
	return isKnown && size < length
}

// loadIndex leaves s.locations without packs if it cannot read their rows. Those of another version, or of a mixed index,
// still show which packs are missing.
func (s *Store) loadIndex(path string) (err error) {
	s.locations, s.recovery.recordedOwners = &locationTable{}, nil
	s.discardIndex()
	if s.index, err = openIndex(s.space, path, s.logger); err != nil {
		return err
	}
	table, err := loadLocationTable(s.index, s.lost, &s.disks)
	if err = errors.Join(err, s.index.getFailure()); err != nil {
		return err
	}
	if s.locations = table; s.index.fs.isMixed {
		return errMixedIndex
	}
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
	if err := clearIndex(s.directory.fs, path); err != nil {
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
			size, err = s.getDirectory(pack).getPackSize(pack)
			return err
		})
		if err = classifyPackError(err); err == nil {
			s.recovery.sizes[pack] = size
		} else if isUnreadable(err) {
			s.recovery.statErrors[pack] = err
		} else if !isOffline(err) {
			return err
		}
	}
	return nil
}
