package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

// errNoHoles means that the file system cannot free a part of a file, like exFAT.
var errNoHoles = errors.New("cannot punch a hole")

// punchedPack records the holes in a pack, until its compaction or a restart.
type punchedPack struct {
	liveBytes int64 // of the pack when the holes were punched
	holeBytes int64
}

// makeRoomForCopies frees space without needing any, if the copies of rows may not fit. It returns the freed bytes.
//
// It releases the ballast, and punches holes in place of the content that the index does not refer to. The record
// headers stay, so a scan takes each hole for one damaged blob that nothing needs.
func (s *Store) makeRoomForCopies(ctx context.Context, rows []packRow) (freedBytes int64, err error) {
	neededBytes := s.space.editFloor + metadataBytes
	if len(rows) > 0 {
		neededBytes += rows[len(rows)-1].getLiveBytes()
	}
	if (len(rows) == 0 && s.replacement == nil) || s.directory.getFreeBytes() >= neededBytes {
		return 0, nil
	}
	s.space.ballast.release(neededBytes)
	// Without the flush a crash would bring dropped blobs back, and the first read would find them damaged.
	if err := s.index.flush(); err != nil && !platform.IsDiskFull(err) {
		return 0, err
	}
	for _, row := range rows {
		previous, isPunched := s.punchedPacks[row.name]
		if s.directory.getFreeBytes() >= neededBytes {
			break
		} else if isPunched && previous.liveBytes == row.getLiveBytes() {
			continue
		}
		holeBytes, err := s.punchUnusedPayloads(ctx, row)
		switch {
		case errors.Is(err, errNoHoles):
			s.logger.Debug("compaction needs free space", "pack", row.name, "error", err)
			return freedBytes, nil
		case isDamage(err) || platform.IsMediumError(err):
			continue // The copy drops what is lost.
		case err != nil:
			return freedBytes, fmt.Errorf("free the unused records of pack %s: %w", row.name, err)
		}
		freedBytes += holeBytes - previous.holeBytes
		s.punchedPacks[row.name] = punchedPack{row.getLiveBytes(), holeBytes}
	}
	return freedBytes, nil
}

func (s *Store) punchUnusedPayloads(ctx context.Context, row packRow) (holeBytes int64, err error) {
	var entries []entry
	err = s.openWindow(row.name, row.cursor).scanSpans(packHeaderSize, func(current *span) error {
		if header := current.header; !current.isGap && header.kind == KindContent && !header.isOpaque() && header.size >= sectorSize {
			entries = append(entries, entry{Record: Record{Ref: header.ref}, location: current.getLocation(row.name.id)})
		}
		return ctx.Err()
	})
	if err == nil {
		err = findPreviousLocations(s.locations, entries)
	}
	if err != nil {
		return 0, err
	}
	file, err := s.openForAppending(row.name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	for _, scanned := range entries {
		start := (scanned.location.offset + recordHeaderSize + sectorSize - 1) / sectorSize * sectorSize
		end := scanned.location.getEnd() / sectorSize * sectorSize
		if scanned.previous.position == scanned.location.position || end <= start {
			continue
		}
		if err := punchHole(file, start, end-start); err != nil {
			return 0, fmt.Errorf("%w: %w", errNoHoles, err)
		}
		holeBytes += end - start
	}
	return holeBytes, file.Sync()
}
