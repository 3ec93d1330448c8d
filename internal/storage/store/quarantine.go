package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
)

// A record that fails a read is quarantined: its location moves to tableQuarantine, so that the blob counts as
// absent and is fetched again, while compaction keeps the record. The quarantine ends when the record reads
// intact, another copy is indexed, DropBlobs frees the blob, or a compaction reads wrong bytes again.

func encodeQuarantineKey(ref blob.Ref, stored location) []byte {
	key := appendPosition(append([]byte{tableQuarantine}, ref[:]...), stored.position)
	return append(key, stored.scope[:stored.scope.getEncodedSize()]...)
}

func (u *locationUpdate) beginQuarantine(ref blob.Ref, stored location) {
	u.setLocation(ref, stored, location{})
	u.editRow(stored.pack).quarantinedCount++
	u.err = errors.Join(u.err, u.batch.Set(encodeQuarantineKey(ref, stored), appendLocation(nil, stored), nil))
}

// endQuarantine reports whether the record was still quarantined.
func (u *locationUpdate) endQuarantine(ref blob.Ref, stored location) bool {
	wasQuarantined, err := u.table.isQuarantined(ref, stored)
	if wasQuarantined {
		u.editRow(stored.pack).quarantinedCount--
		err = u.batch.Delete(encodeQuarantineKey(ref, stored), nil)
	}
	u.err = errors.Join(u.err, err)
	return wasQuarantined
}

func (t *locationTable) isQuarantined(ref blob.Ref, stored location) (bool, error) {
	if !t.hasQuarantinedRecords() {
		return false, nil
	}
	return indexrow.Exists(t.index.db, encodeQuarantineKey(ref, stored))
}

// freeQuarantined ends the quarantine of the records of the given kind among refs.
func (u *locationUpdate) freeQuarantined(kind Kind, scope Scope, refs []blob.Ref) (err error) {
	if !u.table.hasQuarantinedRecords() {
		return nil
	}
	for _, ref := range refs {
		err = errors.Join(err, u.table.scanQuarantine(context.Background(), ref[:], func(_ blob.Ref, stored location) error {
			if stored.kind == kind && stored.scope == scope {
				u.endQuarantine(ref, stored)
			}
			return nil
		}))
	}
	return err
}

func (t *locationTable) hasQuarantinedRecords() bool {
	t.packsMutex.RLock()
	defer t.packsMutex.RUnlock()
	return t.quarantinedCount > 0
}

// scanQuarantine visits a snapshot of the quarantined records whose refs start with refPrefix.
func (t *locationTable) scanQuarantine(ctx context.Context, refPrefix []byte, visit func(blob.Ref, location) error) error {
	if !t.hasQuarantinedRecords() {
		return nil
	}
	return t.scanLocationRows(ctx, append([]byte{tableQuarantine}, refPrefix...), visit)
}

// SetRestoreHandler sets the function that is called after blobs have appeared or disappeared without a write or damage:
// quarantined ones were indexed again, a disk has left or returned, or its blobs are no longer awaited.
func (s *Store) SetRestoreHandler(handler func()) { s.restoreHandler.Store(&handler) }

// RestoreQuarantined reads the records that were dropped as damaged or unreadable again, past the page cache, and
// indexes the intact ones. It reports whether any record stays quarantined.
func (s *Store) RestoreQuarantined(ctx context.Context) (hasRemaining bool, err error) {
	if err := s.operations.begin(); err != nil {
		return false, err
	}
	defer s.operations.end()
	_, err = s.reviewQuarantine(ctx, nil)
	return s.locations.hasQuarantinedRecords(), err
}

// reviewQuarantine restores the quarantined records that are intact. If compacted is not nil, it reads only the
// records of that pack, and gives up those whose bytes are wrong.
func (s *Store) reviewQuarantine(ctx context.Context, compacted *packID) (restoredCount int, err error) {
	isReopened, hasClaim := map[packID]bool{}, false
	err = s.locations.scanQuarantine(ctx, nil, func(ref blob.Ref, stored location) error {
		if compacted != nil && stored.pack != *compacted {
			return nil
		}
		if row, _ := s.locations.getPack(stored.pack); !isReopened[stored.pack] {
			isReopened[stored.pack] = true
			s.closeHandles(row.name)
		}
		isRestored, err := s.reviewRecord(ref, stored, compacted != nil)
		if isRestored {
			restoredCount, hasClaim = restoredCount+1, hasClaim || stored.kind == KindClaim
		}
		return err
	})
	if restoredCount == 0 {
		return 0, err
	}
	s.logger.Info("indexed blobs again that had failed a read", "blob_count", restoredCount)
	if hasClaim && s.onClaimDropped != nil {
		s.onClaimDropped()
	}
	s.notifyRestoreHandler()
	return restoredCount, err
}

func (s *Store) notifyRestoreHandler() {
	if handler := s.restoreHandler.Load(); handler != nil {
		(*handler)()
	}
}

var errNotQuarantined = errors.New("the blob was stored again or freed")

func (s *Store) reviewRecord(ref blob.Ref, stored location, discardsDamaged bool) (isRestored bool, err error) {
	current, err := s.locations.findLocation(blobKey{stored.scope, ref})
	if err = errors.Join(err, s.index.waitForCapacity()); err != nil {
		return false, err
	}
	if !current.isPresent() {
		payload := make([]byte, stored.size)
		switch readErr := s.readPayload(s.mediumHandles, payload, ref, stored); {
		case readErr == nil:
			if err := s.restoreRecord(Record{Kind: stored.kind, Ref: ref, Data: payload, Scope: stored.scope}, stored); !errors.Is(err, errNotQuarantined) {
				return err == nil, err
			}
		case !discardsDamaged || !isDamage(readErr) || errors.Is(readErr, fs.ErrNotExist):
			return false, nil
		}
	}
	return false, s.locations.commitUpdate(nil, func(update *locationUpdate) error {
		update.endQuarantine(ref, stored)
		return nil
	})
}

func (s *Store) restoreRecord(record Record, stored location) error {
	s.locations.registerScope(record.Scope)
	var claims []Record
	if record.Kind == KindClaim {
		claims = []Record{record}
	}
	return s.commitIndexed(claims, nil, func(update *locationUpdate) error {
		current, err := s.locations.findLocation(record.getKey())
		if err != nil {
			return fmt.Errorf("restore blob %s: %w", record.Ref, err)
		}
		if current.isPresent() || !update.endQuarantine(record.Ref, stored) {
			return errNotQuarantined
		}
		update.setLocation(record.Ref, current, stored)
		// A collection that is running has not marked what this blob refers to.
		update.hasRemoval = true
		return nil
	})
}
