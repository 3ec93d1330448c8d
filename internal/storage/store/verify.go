package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// mediumReadAheadSize is larger than readAheadSize because the system does not read ahead of uncached reads.
const mediumReadAheadSize = 2 << 20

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
	var pack packName
	defer func() { s.mediumHandles.closePack(pack) }()
	for order := sortByPosition(found); len(order) > 0; {
		nearby := order[:countNearbyRecords(found, order)]
		order = order[len(nearby):]
		last := found[nearby[len(nearby)-1]]
		if row, _ := s.locations.getPack(last.pack); row.name != pack {
			s.mediumHandles.closePack(pack)
			pack = row.name
			s.mediumHandles.closePack(pack)
		}
		window := s.openMediumWindow(pack, last.getEnd())
		for _, i := range nearby {
			if err = ctx.Err(); err == nil && window.verifyRecord(refs[i], found[i]) != nil {
				var isIntact bool
				if isIntact, err = (&scrubPass{store: s}).repairBlob(refs[i], found[i]); !isIntact {
					changed = append(changed, refs[i])
				}
			}
			if err != nil {
				window.release()
				return nil, fmt.Errorf("verify blob %s: %w", refs[i], err)
			}
		}
		window.release()
	}
	return changed, nil
}
