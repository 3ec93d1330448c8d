package store

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// mediumReadAheadSize is larger than readAheadSize because the system does not read ahead of uncached reads.
const mediumReadAheadSize = 2 << 20

// mediumHasherCount bounds the reads of a verification that are hashed at the same time.
const mediumHasherCount = 4

// openMediumWindow is openWindow past the page cache. The caller closes the pack's uncached handle before
// each verification, because a handle is only as fresh as its opening.
func (s *Store) openMediumWindow(pack packName, end int64) *packWindow {
	return &packWindow{codec: s.Codec(), file: packReader{s.mediumHandles, pack}, salt: pack.salt, end: end, readAheadSize: mediumReadAheadSize}
}

// VerifyBlobs reads refs from the storage medium, past the page cache, and returns those that are absent or
// damaged. It reads in pack order and hashes a repeated ref once, so pass many refs in one call. Like Scrub,
// it drops and reports a blob that is wrong or on an unreadable sector.
func (s *Store) VerifyBlobs(ctx context.Context, refs []blob.Ref) (failed []blob.Ref, err error) {
	if err := s.operations.begin(); err != nil {
		return nil, err
	}
	defer s.operations.end()
	refs = slices.Compact(slices.SortedFunc(slices.Values(refs), blob.Ref.Compare))
	// Each repetition follows the drop of a blob or its move by a compaction or a repair.
	for len(refs) > 0 {
		found, err := s.findLocations(refs)
		if err != nil {
			return nil, err
		}
		for i, stored := range found {
			if !stored.isPresent() {
				failed = append(failed, refs[i])
			}
		}
		if refs, err = s.verifyLocations(ctx, refs, found); err != nil {
			return nil, err
		}
	}
	return failed, nil
}

// verifyLocations returns the present refs that are not intact at their locations in found.
func (s *Store) verifyLocations(ctx context.Context, refs []blob.Ref, found []location) (changed []blob.Ref, err error) {
	entriesByPack := map[packID][]*entry{}
	for _, i := range sortByPosition(found) {
		stored := found[i]
		entriesByPack[stored.pack] = append(entriesByPack[stored.pack], &entry{Record: Record{Ref: refs[i], Scope: stored.scope}, location: stored})
	}
	for _, pack := range slices.SortedFunc(maps.Keys(entriesByPack), packID.compare) {
		failed, err := s.verifyPackEntries(ctx, pack, entriesByPack[pack])
		if err != nil {
			return nil, err
		}
		changed = append(changed, failed...)
	}
	return changed, nil
}

// verifyPackEntries is verifyLocations for one pack. entries is in pack order.
func (s *Store) verifyPackEntries(ctx context.Context, pack packID, entries []*entry) (changed []blob.Ref, err error) {
	row, _ := s.locations.getPack(pack)
	s.mediumHandles.closePack(row.name)
	defer s.mediumHandles.closePack(row.name)
	isIntact := s.hashFromMedium(ctx, row.name, entries)
	for i, suspect := range entries {
		if err = ctx.Err(); err == nil && !isIntact[i] {
			isIntact[i], err = (&scrubPass{store: s}).repairBlob(suspect.Ref, suspect.location)
		}
		if err != nil {
			return nil, fmt.Errorf("verify blob %s: %w", suspect.Ref, err)
		}
		if !isIntact[i] {
			changed = append(changed, suspect.Ref)
		}
	}
	return changed, nil
}

// hashFromMedium reports which of entries, which are in pack order, one read shows to be intact. It has one read in
// flight, which a rotational disk needs, and hashes the earlier ones meanwhile.
func (s *Store) hashFromMedium(ctx context.Context, pack packName, entries []*entry) (isIntact []bool) {
	isIntact = make([]bool, len(entries))
	var hashers errgroup.Group
	hashers.SetLimit(mediumHasherCount)
	for start := 0; start < len(entries) && ctx.Err() == nil; {
		end := start + countEntriesOfOneRead(entries[start:])
		part, results := entries[start:end], isIntact[start:end]
		start = end
		offset, window := part[0].location.offset, s.openMediumWindow(pack, part[len(part)-1].location.getEnd())
		if _, err := window.peek(offset, window.end-offset); err != nil {
			continue
		}
		hashers.Go(func() error {
			defer window.release()
			for next := 0; next < len(part); next++ { // The increment skips a damaged record.
				intactCount, _ := window.verifyBufferedEntries(part[next:])
				for range intactCount {
					results[next], next = true, next+1
				}
			}
			return nil
		})
	}
	_ = hashers.Wait() // No hasher returns an error.
	return isIntact
}

// countEntriesOfOneRead returns the length of the longest prefix of nearby entries that fits one read-ahead, or 1.
func countEntriesOfOneRead(entries []*entry) int {
	for count := 1; count < len(entries); count++ {
		next := entries[count].location
		if !entries[count-1].location.isNear(next) || next.getEnd()-entries[0].location.offset > mediumReadAheadSize {
			return count
		}
	}
	return len(entries)
}
