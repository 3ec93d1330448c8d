package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// eraseUnusedGaps overwrites the readable rest of the freed records that no scan finds, because their headers are bad.
func (s *Store) eraseUnusedGaps(ctx context.Context, pack packName) error {
	row, _ := s.locations.getPack(pack.id)
	unused, err := s.listErasableGaps(ctx, row)
	if len(unused) == 0 || err != nil {
		return err
	}
	needed, err := s.listNeededRecords(ctx, pack.id)
	if unused = subtractRanges(unused, needed); len(unused) == 0 || err != nil {
		return err
	}
	if err := s.recordHoles(pack); err != nil {
		return err
	}
	file, err := s.openForAppending(pack)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, part := range unused {
		if _, err := erasePayload(file, part); err != nil {
			return err
		}
	}
	return file.Sync()
}

// listErasableGaps returns the readable bytes of the gaps of a pack that belong to blobs which the index has or had.
func (s *Store) listErasableGaps(ctx context.Context, row packRow) (gaps []byteRange, err error) {
	var decisionBytes int64
	window, reader := s.openSalvageWindow(row.name, cmp.Or(row.tableOffset, row.cursor))
	err = window.scanSpans(packHeaderSize, func(current *span) error {
		payloadStart := current.start + recordHeaderSize
		if !current.isGap {
			if current.header.kind == KindDecision || current.header.isOpaque() {
				decisionBytes += current.end - current.start
			}
		} else if row.name.packClass == PackClassBulk || reader.hasBadSector(byteRange{current.start, payloadStart}) {
			// In any other gap, identifyGap needs the payload to rule out the loss of a claim.
			gaps = append(gaps, byteRange{payloadStart, current.end})
		}
		return ctx.Err()
	})
	if (decisionBytes < row.decisionBytes && row.name.packClass == PackClassSmall) || err != nil {
		return nil, err // The index does not say where the missing decisions are.
	}
	kept := slices.Clone(row.skippedRanges)
	for offset := range reader.badSectors {
		kept = append(kept, byteRange{offset, offset + sectorSize})
	}
	return subtractRanges(gaps, kept), nil
}

// listNeededRecords returns the indexed and the quarantined records of a closed pack. It scans the whole location table.
func (s *Store) listNeededRecords(ctx context.Context, pack packID) ([]byteRange, error) {
	row, _ := s.locations.getPack(pack)
	records := map[byteRange]bool{}
	addRecord := func(_ blob.Ref, stored location) error {
		if stored.pack == pack {
			records[byteRange{stored.offset, stored.getEnd()}] = true
		}
		return nil
	}
	if err := errors.Join(s.locations.scanQuarantine(ctx, nil, addRecord), s.locations.scanLocations(ctx, addRecord)); err != nil {
		return nil, err
	}
	// Both scans can miss a record that moves between their tables.
	if expectedCount := row.blobCount + row.quarantinedCount; int64(len(records)) != expectedCount {
		return nil, fmt.Errorf("%w in part, and a scan of the index found %d of its %d records", errUnreadablePack, len(records), expectedCount)
	}
	return slices.Collect(maps.Keys(records)), nil
}

// subtractRanges returns the parts of ranges that are outside of removed, which it sorts.
func subtractRanges(ranges, removed []byteRange) (remaining []byteRange) {
	slices.SortFunc(removed, func(left, right byteRange) int { return cmp.Compare(left.start, right.start) })
	for _, rest := range ranges {
		for _, other := range removed {
			if end := min(other.start, rest.end); rest.start < end {
				remaining = append(remaining, byteRange{rest.start, end})
			}
			rest.start = max(rest.start, other.end)
		}
		if rest.start < rest.end {
			remaining = append(remaining, rest)
		}
	}
	return remaining
}
