package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store/timedfs"
)

// holeMarkerSuffix follows the name of a pack in the name of an empty file. That file says that the flushed index
// may still locate blobs in the holes of the pack.
const holeMarkerSuffix = ".punched"

// maxRunSize bounds the records that are joined for one hole.
const maxRunSize = 1 << 20

// errNoHoles means that the file system cannot free a part of a file, like exFAT.
var errNoHoles = errors.New("cannot punch a hole")

// punchedPack records the holes in a pack, until its compaction or a restart.
type punchedPack struct {
	liveBytes int64 // of the pack when the holes were punched
	holeBytes int64
}

// makeRoomForCopies frees space without needing any, if the copies of rows may not fit. It returns the freed bytes.
//
// It releases the ballast, and punches holes in place of the content that the index does not refer to. One record
// header precedes each hole, so a scan takes each hole for one damaged blob that nothing needs.
func (s *Store) makeRoomForCopies(ctx context.Context, rows []packRow) (freedBytes int64, err error) {
	for _, online := range s.listOnlineDisks() {
		own := slices.DeleteFunc(slices.Clone(rows), func(row packRow) bool { return s.getDisk(row.name) != online })
		neededBytes := online.space.editFloor + metadataBytes
		if len(own) > 0 {
			neededBytes += own[len(own)-1].getLiveBytes()
		}
		if (len(own) == 0 && s.replacement == nil) || online.directory.getFreeBytes() >= neededBytes {
			continue
		}
		online.space.ballast.release(neededBytes)
		punchedBytes, err := s.punchPacks(ctx, own, neededBytes)
		if freedBytes += punchedBytes; err != nil {
			return freedBytes, err
		}
	}
	return freedBytes, nil
}

// PunchUnused frees the space of dropped content in place, and returns the freed bytes. Unlike Compact, it takes
// no space for a copy or for the index. It frees nothing on a file system without holes.
func (s *Store) PunchUnused(ctx context.Context) (freedBytes int64, err error) {
	if err := s.operations.begin(); err != nil {
		return 0, err
	}
	defer s.operations.end()
	if err := s.CheckWritable(); err != nil {
		return 0, err
	}
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	defer s.measureFreeSpace()
	freedBytes, err = s.punchPacks(ctx, s.listPacksToCompact(maxCopiedPerFreedByte), math.MaxInt64)
	return freedBytes, classifyError(err)
}

// punchPacks punches holes into rows until neededBytes are free on their disks.
func (s *Store) punchPacks(ctx context.Context, rows []packRow, neededBytes int64) (freedBytes int64, err error) {
	isFinished := map[*packDisk]bool{}
	for _, row := range rows {
		holder := s.getDisk(row.name)
		previous, isPunched := s.punchedPacks[row.name]
		_, isIndexed := s.locations.getPack(row.name.id) // A crash may return the index to a replaced pack.
		isFinished[holder] = isFinished[holder] || holder.directory.getFreeBytes() >= neededBytes
		if isFinished[holder] || !isIndexed || (isPunched && previous.liveBytes == row.getLiveBytes()) {
			continue
		}
		holeBytes, err := s.clearUnusedPayloads(ctx, row, punchPayload)
		switch freedBytes += holeBytes; {
		case errors.Is(err, errNoHoles):
			s.logger.Debug("compaction needs free space", "pack", row.name, "error", err)
			isFinished[holder] = true
		case err != nil && holder != s.home && ctx.Err() == nil:
			s.logger.Warn("cannot free the unused records of a pack", "pack", row.name, "error", err)
		case err != nil && !isDamage(err) && !isPackError(err):
			return freedBytes, fmt.Errorf("free the unused records of pack %s: %w", row.name, err)
		}
	}
	return freedBytes, nil
}

// clearUnusedPayloads calls clearPayload for the content records of a pack that are neither indexed nor possibly
// needed, once no crash can make the index refer to them again. It returns the bytes that this has freed.
func (s *Store) clearUnusedPayloads(ctx context.Context, row packRow, clearPayload func(vfs.File, byteRange) (holeBytes int64, err error)) (freedBytes int64, err error) {
	runs, err := s.listUnusedRuns(ctx, row)
	if err != nil {
		return 0, err
	}
	var holeBytes int64
	if len(runs) > 0 {
		if err := s.recordHoles(row.name); err != nil {
			return 0, err
		}
		file, err := s.openForAppending(row.name)
		if err != nil {
			return 0, err
		}
		defer file.Close()
		if err := joinRuns(file, row.name, runs); platform.IsDiskFull(err) { // A copy-on-write file system needs space for that.
			runs = slices.DeleteFunc(runs, func(run unusedRun) bool { return run.recordCount > 1 })
		} else if err != nil {
			return 0, err
		}
		for _, run := range runs {
			payload := byteRange{run.firstPayloadOffset, run.end}
			if run.recordCount > 1 {
				payload.start = run.start + recordHeaderSize
				_, _ = erasePayload(file, payload) // An index from a backup must not find a record that no scan finds.
			}
			byteCount, err := clearPayload(file, payload)
			if err != nil {
				return 0, err
			}
			holeBytes += byteCount
		}
		if err := file.Sync(); err != nil {
			return 0, err
		}
	}
	freedBytes = holeBytes - s.punchedPacks[row.name].holeBytes
	s.punchedPacks[row.name] = punchedPack{row.getLiveBytes(), holeBytes}
	return freedBytes, nil
}

// unusedRun is a sequence of adjacent unused records.
type unusedRun struct {
	byteRange
	recordCount        int
	firstPayloadOffset int64
}

// appendToRuns keeps the last record apart, whose header Open compares with the index.
func appendToRuns(runs []unusedRun, unused location, row packRow) []unusedRun {
	const atomicWriteSize = 512
	if len(runs) > 0 && unused.offset != row.lastRecord.offset {
		last := &runs[len(runs)-1]
		isHeaderAtomic := last.start%atomicWriteSize+recordHeaderSize <= atomicWriteSize
		if isHeaderAtomic && last.end == unused.offset && unused.size < minUnbufferedSize && unused.getEnd()-last.start <= maxRunSize {
			last.end, last.recordCount = unused.getEnd(), last.recordCount+1
			return runs
		}
	}
	return append(runs, unusedRun{byteRange{unused.offset, unused.getEnd()}, 1, unused.getPayloadOffset()})
}

// joinRuns durably turns each run into one record, because the payload of a small record contains no whole sector.
func joinRuns(file vfs.File, pack packName, runs []unusedRun) error {
	for _, run := range runs {
		if run.recordCount > 1 {
			header := recordHeader{kind: KindContent, size: run.end - run.start - recordHeaderSize}
			if _, err := file.WriteAt(appendRecordHeader(nil, header, pack.salt, run.start), run.start); err != nil {
				return err
			}
		}
	}
	return file.SyncData()
}

func (s *Store) listUnusedRuns(ctx context.Context, row packRow) (runs []unusedRun, err error) {
	var entries []entry
	window, _ := s.openSalvageWindow(row.name, row.cursor)
	err = window.scanSpans(packHeaderSize, func(current *span) error {
		isSkipped := slices.ContainsFunc(row.skippedRanges, current.overlaps)
		if header := current.header; !current.isGap && header.kind == KindContent && !header.isOpaque() && !isSkipped {
			entries = append(entries, entry{Record: Record{Ref: header.ref, Scope: header.scope}, location: current.getLocation(row.name.id)})
		}
		return ctx.Err()
	})
	// The lock keeps a record from moving between the two tables.
	for part := range slices.Chunk(entries, maxCopyBatchCount) {
		err = errors.Join(err, s.locations.commitUpdate(nil, func(*locationUpdate) error {
			err := findPreviousLocations(s.locations, part)
			for _, scanned := range part {
				isQuarantined, lookupErr := s.locations.isQuarantined(scanned.Ref, scanned.location)
				if err = errors.Join(err, lookupErr); !isQuarantined && scanned.previous.position != scanned.location.position {
					runs = appendToRuns(runs, scanned.location, row)
				}
			}
			return err
		}))
	}
	return runs, err
}

// punchPayload frees the whole sectors within payload.
func punchPayload(file vfs.File, payload byteRange) (holeBytes int64, err error) {
	hole := payload.shrinkToSectors()
	if hole.end == hole.start {
		return 0, nil
	}
	punch := func(file vfs.File, _ []byte) error { return punchHole(file, hole.start, hole.end-hole.start) }
	if err := timedfs.UseDescriptor(file, nil, hole.start, punch); err != nil {
		return 0, fmt.Errorf("%w: %w", errNoHoles, err)
	}
	return hole.end - hole.start, nil
}

// erasePayload overwrites what punchPayload leaves with zeros.
func erasePayload(file vfs.File, payload byteRange) (holeBytes int64, err error) {
	hole := byteRange{payload.end, payload.end}
	if holeBytes, _ = punchPayload(file, payload); holeBytes > 0 {
		hole = payload.shrinkToSectors()
	}
	_, startErr := file.WriteAt(make([]byte, hole.start-payload.start), payload.start)
	_, endErr := file.WriteAt(make([]byte, payload.end-hole.end), hole.end)
	return holeBytes, errors.Join(startErr, endErr)
}

// recordHoles erases the table of pack, and makes the drops of its blobs durable. If the flush may not fit, it creates the
// marker, which needs no block.
func (s *Store) recordHoles(pack packName) error {
	s.eraseTable(pack.id)
	if s.space.getFreeBytes() > s.space.editFloor {
		if err := s.index.flush(); !platform.IsDiskFull(err) {
			return err
		}
	}
	if s.holeMarkers[pack] {
		return nil
	}
	file, err := s.directory.fs.Create(s.directory.joinPath(pack.String()+holeMarkerSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = errors.Join(file.Sync(), file.Close(), s.directory.sync())
	s.holeMarkers[pack] = err == nil
	return err
}

// removeHoleMarkers must follow a successful flush of the index.
func (s *Store) removeHoleMarkers() {
	for pack := range s.holeMarkers {
		_ = s.directory.fs.Remove(s.directory.joinPath(pack.String() + holeMarkerSuffix)) // A stale marker costs one scan.
	}
	clear(s.holeMarkers)
}

// dropPunchedBlobs repeats the drops that the index has lost, for the packs that have a marker.
func (s *Store) dropPunchedBlobs() error {
	fileNames, err := s.directory.fs.List(s.directory.path)
	if err != nil {
		return err
	}
	joinedRuns := map[packID][]byteRange{}
	for _, fileName := range fileNames {
		packFileName, isMarker := strings.CutSuffix(fileName, holeMarkerSuffix)
		if !isMarker {
			continue
		}
		if pack, isValid := parsePackName(packFileName); isValid && s.getDisk(pack).isOffline() {
			s.getDisk(pack).added.needsReplay = true
		} else if isValid {
			s.holeMarkers[pack], joinedRuns[pack.id] = true, s.listJoinedRuns(pack)
		}
	}
	if len(joinedRuns) == 0 {
		return nil
	}
	return s.locations.scanLocations(context.Background(), func(ref blob.Ref, stored location) error {
		runs, isMarked := joinedRuns[stored.pack]
		isJoined := slices.ContainsFunc(runs, func(run byteRange) bool { return run.start <= stored.offset && stored.offset < run.end })
		if !isMarked || stored.kind != KindContent || (!isJoined && s.verifyStoredRecord(ref, stored) == nil) {
			return nil
		}
		return s.locations.commitUpdate(nil, func(update *locationUpdate) error {
			if isJoined {
				update.setLocation(ref, stored, location{})
			} else {
				update.beginQuarantine(ref, stored) // The failure may have another cause than a hole.
			}
			return nil
		})
	})
}

func (s *Store) listJoinedRuns(pack packName) (runs []byteRange) {
	// After an error the blobs of the pack fail their verification.
	size, _ := s.getDirectory(pack).getPackSize(pack)
	_ = s.openReplayWindow(pack, size).scanSpans(packHeaderSize, func(current *span) error {
		if !current.isGap && current.header.ref.IsZero() {
			runs = append(runs, byteRange{current.start, current.end})
		}
		return nil
	})
	return runs
}
