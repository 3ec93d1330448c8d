package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
)

// Damage identifies a blob whose stored bytes were found wrong.
type Damage struct {
	Ref   blob.Ref
	Kind  Kind
	Scope Scope
}

func (h recordHeader) describeDamage() Damage { return Damage{h.ref, h.kind, h.scope} }

// ReadCursor is the state of a sequence of calls of AppendNextPayload. The zero value starts one.
type ReadCursor struct{ last location }

// Read returns a blob, verified against ref. A damaged blob is dropped from the index and reported to
// the damage handler; it then yields errcode.NotFound like an absent one. So does a blob that stays unreadable. Either record
// stays in quarantine.
func (s *Store) Read(ref blob.Ref) ([]byte, error) { return s.AppendBlob(nil, ref) }

// AppendBlob is Read into the end of buffer. After an error it returns buffer with its original length.
func (s *Store) AppendBlob(buffer []byte, ref blob.Ref) ([]byte, error) {
	extended := buffer
	err := s.readBlob(ref, &ReadCursor{}, func(stored location) (err error) {
		if stored.encoding == encodingZstd {
			extended, err = s.appendDecompressed(buffer, ref, stored)
		} else {
			extended, err = s.appendPayload(buffer, ref, stored)
		}
		return err
	})
	if err != nil {
		return buffer, err
	}
	return extended, nil
}

// AppendNextPayload is AppendBlob for the blob as it is stored, and for blobs that were probably written in the
// order in which they are read. It needs no lookup for a blob that follows the last one of cursor in its pack. Such
// a blob is verified but may have been dropped, so a success does not show that the store retains it.
func (s *Store) AppendNextPayload(buffer []byte, ref blob.Ref, cursor *ReadCursor) (extended []byte, payload compression.Payload, err error) {
	err = s.readBlob(ref, cursor, func(stored location) (err error) {
		extended, err = s.appendPayload(buffer, ref, stored)
		return err
	})
	if err != nil {
		return buffer, payload, err
	}
	return extended, cursor.last.encoding.wrapPayload(extended[len(buffer):]), nil
}

// readBlob calls read with the location of ref until it succeeds, and leaves that location in cursor.
func (s *Store) readBlob(ref blob.Ref, cursor *ReadCursor, read func(location) error) error {
	if err := s.operations.begin(); err != nil {
		return err
	}
	defer s.operations.end()
	if cursor.last = s.findFollowingRecord(cursor.last, ref); cursor.last.isPresent() && read(cursor.last) == nil {
		return nil
	}
	// Each repetition follows a drop of the blob, its move by a compaction or a repair, or a failure of its disk.
	for {
		stored, err := s.findLocation(ref)
		if err != nil {
			return err
		}
		if !stored.isPresent() {
			return errcode.NotFound.Errorf("blob %s is not stored", ref)
		}
		if err = read(stored); err == nil {
			cursor.last = stored
			return nil
		}
		if isDamage(err) || (isPackError(err) && s.staysUnreadable(stored)) {
			_, err = s.dropDamagedBlob(ref, stored)
		} else if isOffline(err) || s.findOfflineDisk(stored) != nil {
			row, _ := s.locations.getPack(stored.pack)
			s.closeHandles(row.name)
			continue
		}
		if err != nil {
			return fmt.Errorf("read blob %s: %w", ref, err)
		}
	}
}

// findFollowingRecord returns the location of ref if it is one of the few records after previous.
func (s *Store) findFollowingRecord(previous location, ref blob.Ref) location {
	const maxDistance = 2 // A tree node may lie between two chunks.
	if !previous.isPresent() {
		return location{}
	}
	row, _ := s.locations.getPack(previous.pack)
	for range maxDistance {
		offset := previous.getEnd()
		if offset >= row.cursor {
			break
		}
		header, err := s.readHeader(row.name, offset)
		if err != nil {
			break
		}
		if previous = header.getLocation(position{previous.pack, offset}, nil); header.ref == ref && slices.Contains(s.ListScopes(), header.scope) {
			return previous
		}
	}
	return location{}
}

func (s *Store) appendPayload(buffer []byte, ref blob.Ref, stored location) ([]byte, error) {
	extended := slices.Grow(buffer, int(stored.size))[:len(buffer)+int(stored.size)]
	return extended, s.readPayload(s.handles, extended[len(buffer):], ref, stored)
}

func (s *Store) appendDecompressed(buffer []byte, ref blob.Ref, stored location) ([]byte, error) {
	payload := pool.Get(int(stored.size))
	defer pool.Put(payload)
	if err := s.readUnverifiedPayload(s.handles, payload, stored); err != nil {
		return nil, err
	}
	extended, err := s.Codec().AppendPlain(buffer, stored.encoding.wrapPayload(payload))
	if err != nil || s.Codec().ComputePlainRefs(extended[len(buffer):])[0] != ref {
		return nil, errDamaged
	}
	return extended, nil
}

// isDamage reports whether err shows that stored bytes are wrong or gone, rather than unreadable for now.
func isDamage(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist)
}

func (s *Store) readPayload(handles *handleCache, payload []byte, ref blob.Ref, stored location) error {
	err := s.readUnverifiedPayload(handles, payload, stored)
	if err == nil && s.Codec().ComputeRefs(stored.encoding.wrapPayload(payload))[0] != ref {
		return errDamaged
	}
	return err
}

func (s *Store) readUnverifiedPayload(handles *handleCache, payload []byte, stored location) error {
	row, isPresent := s.locations.getPack(stored.pack)
	if !isPresent {
		return fs.ErrNotExist
	}
	if !stored.encoding.isKnownFor(stored.kind) {
		return fmt.Errorf("%w: the blob has encoding %d, which needs a later release", errUnsupportedVersion, stored.encoding)
	}
	return readFull(packReader{handles, row.name}, payload, stored.getPayloadOffset())
}

func (s *Store) openWindow(pack packName, end int64) *packWindow {
	return &packWindow{codec: s.Codec(), file: packReader{s.handles, pack}, salt: pack.salt, end: end}
}

// verifyStoredRecord checks the header too, without which an index rebuild would not find the blob.
func (s *Store) verifyStoredRecord(ref blob.Ref, stored location) error {
	return s.verifyRecordIn(s.openWindow, ref, stored)
}

func (s *Store) verifyRecordIn(openWindow func(packName, int64) *packWindow, ref blob.Ref, stored location) error {
	row, isPresent := s.locations.getPack(stored.pack)
	if !isPresent {
		return fs.ErrNotExist
	}
	window := openWindow(row.name, stored.getEnd())
	defer window.release()
	return window.verifyRecord(ref, stored)
}

// dropDamagedBlob quarantines ref and reports it, unless its location is no longer damaged.
// It compares only positions, because a scan takes the plain size from the damaged payload.
func (s *Store) dropDamagedBlob(ref blob.Ref, damaged location) (isDropped bool, err error) {
	if current, err := s.locations.findLocation(blobKey{damaged.scope, ref}); err != nil || current.position != damaged.position {
		return false, err
	}
	if damaged.kind == KindClaim {
		if err := s.reportClaimLoss(); err != nil {
			return false, err
		}
		if s.onClaimDropped != nil {
			defer s.onClaimDropped()
		}
	}
	lostCount := 0
	err = s.locations.commitUpdate(nil, func(update *locationUpdate) error {
		current, err := s.locations.findLocation(blobKey{damaged.scope, ref})
		if isDropped = current.position == damaged.position; isDropped {
			update.beginQuarantine(ref, current)
			if update.hasClaimLoss = damaged.kind == KindClaim; update.hasClaimLoss {
				lostCount = s.lost.addClaim(ref, s.isRecovered.Load() || len(s.recovery.staleOwners) < len(s.owners))
			}
		}
		return err
	})
	if err != nil || !isDropped {
		return false, err
	}
	if lostCount > 0 && lostCount <= maxEagerlySavedClaims {
		_ = s.lost.save() // After a failure, the next compaction and Close save it.
	}
	s.eraseTable(damaged.pack)
	s.logger.Warn("dropped a damaged blob", "ref", ref, "pack", damaged.pack.sequence, "offset", damaged.offset)
	s.notifyDamageHandler(Damage{ref, damaged.kind, damaged.scope})
	return true, nil
}

func (s *Store) notifyDamageHandler(damage Damage) {
	if handler := s.damageHandler.Load(); handler != nil && *handler != nil {
		(*handler)(damage)
	}
}

// SetDamageHandler sets the function that is called after a damaged blob has been dropped, and when Scrub
// finds a damaged decision. It runs in the goroutine that found the damage.
func (s *Store) SetDamageHandler(handler func(Damage)) {
	s.damageHandler.Store(&handler)
}

// Stat looks ref up in the index without reading the blob.
func (s *Store) Stat(ref blob.Ref) (size int, isPresent bool, err error) {
	if err := s.operations.begin(); err != nil {
		return 0, false, err
	}
	defer s.operations.end()
	stored, err := s.findLocation(ref)
	return stored.getPlainSize(), err == nil && stored.isPresent(), err
}
