package store

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

const (
	// An operation that fails with an I/O error is attempted this often.
	maxAttemptCount = 3
	attemptInterval = 20 * time.Millisecond

	sectorSize = 4 << 10
	// maxBadSectorCount is the number of unreadable sectors above which the pack or its drive has failed as a
	// whole, possibly for a short time. It also bounds the start, because a drive takes seconds for each.
	maxBadSectorCount = 64
	// badSectorByte replaces unreadable bytes. Zeros could pass for padding.
	badSectorByte = 0xff
)

var errUnreadablePack = errors.New("pack is unreadable")

func isUnreadable(err error) bool { return errors.Is(err, errUnreadablePack) }

func isPackError(err error) bool {
	return platform.IsMediumError(err) || errors.Is(err, fs.ErrPermission)
}

// classifyPackError wraps an error of opening or reading one pack in errUnreadablePack, unless its cause, such
// as a lack of file descriptors, is not specific to that pack.
func classifyPackError(err error) error {
	if isPackError(err) {
		return fmt.Errorf("%w: %w", errUnreadablePack, err)
	}
	return err
}

// retryAfterMediumError calls operation until it returns anything but an I/O error, at most maxAttemptCount times.
func retryAfterMediumError(operation func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		if err := operation(); !platform.IsMediumError(err) || attemptCount == maxAttemptCount {
			return err
		}
		time.Sleep(attemptInterval)
	}
}

// staysUnreadable reports whether each further attempt to read a payload fails while the drive responds.
func (s *Store) staysUnreadable(stored location) bool {
	payload := make([]byte, stored.size)
	err := retryAfterMediumError(func() error { return s.readUnverifiedPayload(s.handles, payload, stored) })
	row, _ := s.locations.getPack(stored.pack)
	return isPackError(err) && s.probeDrive(row.name)
}

// salvageReader reads a pack for a replay or a compaction. It replaces unreadable sectors by bytes that fail every
// checksum, so that they cost only the records that they overlap.
type salvageReader struct {
	file packReader
	// badSectors holds the offsets of the replaced sectors.
	badSectors   map[int64]bool
	hasReadBytes bool
}

// getSalvageReader reads past the page cache. After a failed fsync, that has pages which
// count as clean and will never reach the medium.
func (s *Store) getSalvageReader(pack packName) *salvageReader {
	if s.recovery.readers[pack] == nil {
		s.recovery.readers[pack] = &salvageReader{file: packReader{s.mediumHandles, pack}}
	}
	return s.recovery.readers[pack]
}

func (s *Store) openSalvageWindow(pack packName, end int64) (*packWindow, *salvageReader) {
	reader := &salvageReader{file: packReader{s.handles, pack}}
	return &packWindow{codec: s.Codec(), file: reader, salt: pack.salt, end: end}, reader
}

func (r *salvageReader) hasBadSector(scanned byteRange) bool {
	for offset := range r.badSectors {
		if offset < scanned.end && scanned.start < offset+sectorSize {
			return true
		}
	}
	return false
}

func (s *Store) openReplayWindow(pack packName, end int64) *packWindow {
	return &packWindow{codec: s.Codec(), file: s.getSalvageReader(pack), salt: pack.salt, end: end, readAheadSize: mediumReadAheadSize}
}

// checkReadable fails if every read has failed, which shows a fault of the file or the drive and not of sectors.
func (r *salvageReader) checkReadable() error {
	if len(r.badSectors) > 0 && !r.hasReadBytes {
		return fmt.Errorf("%w: each read of %d sectors failed", errUnreadablePack, len(r.badSectors))
	}
	return nil
}

func (r *salvageReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if count, err = r.file.ReadAt(buffer, offset); !platform.IsMediumError(err) {
		r.hasReadBytes = r.hasReadBytes || count > 0
		return count, classifyPackError(err)
	}
	for count = 0; count < len(buffer); {
		position := offset + int64(count)
		part := buffer[count:min(len(buffer), count+int(sectorSize-position%sectorSize))]
		if err := r.readSector(part, position); err != nil {
			return count, err
		}
		count += len(part)
	}
	return count, nil
}

// readSector fills part, which lies within one sector.
func (r *salvageReader) readSector(part []byte, offset int64) error {
	if sector := offset - offset%sectorSize; !r.badSectors[sector] {
		var isOpen bool
		err := retryAfterMediumError(func() error {
			handle, err := r.file.cache.acquire(r.file.pack)
			if isOpen = err == nil; !isOpen {
				return err
			}
			defer r.file.cache.release(handle)
			return readFull(handle.file, part, offset)
		})
		if !platform.IsMediumError(err) || !isOpen || len(r.badSectors) == maxBadSectorCount {
			r.hasReadBytes = r.hasReadBytes || err == nil
			return classifyPackError(err)
		}
		if r.badSectors == nil {
			r.badSectors = map[int64]bool{}
		}
		r.badSectors[sector] = true
	}
	for i := range part {
		part[i] = badSectorByte
	}
	return nil
}

// skipUnreadablePack lets the store start without the records of pack that the index does not cover. The pack is
// neither appended to nor compacted, and the next start reads it again.
func (s *Store) skipUnreadablePack(pack packName, cause error) error {
	if s.unreadablePacks[pack] {
		return nil
	}
	s.unreadablePacks[pack] = true
	s.logger.Error("skipped a pack until the next start", "pack", pack, "error", cause)
	if pack.packClass != PackClassSmall {
		return nil
	}
	// The next start must pass this pack's decisions to the owners before those of later packs.
	s.recovery.isIncomplete, s.recovery.report.MayLackClaims = true, true
	row, _ := s.locations.getPack(pack.id)
	s.lost.addRange(pack, byteRange{start: max(row.cursor, packHeaderSize)})
	return errors.Join(s.recordOwnerVersions(s.owners, false), s.reportClaimLoss(), s.lost.save())
}
