package store

import (
	"context"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// UpdateIndex commits a change of the owners' tables that no record causes. update runs like an Indexer: never
// concurrently with one, and its finish function, which may be nil, gets the outcome of the commit. A crash
// can undo the change, together with all later ones.
func (s *Store) UpdateIndex(update func(*pebble.Batch) (finish func(error), err error)) (err error) {
	if err := s.operations.begin(); err != nil {
		return err
	}
	defer s.operations.end()
	batch := s.index.db.NewBatch()
	defer batch.Close()
	s.indexerMutex.Lock()
	defer s.indexerMutex.Unlock()
	finish, err := update(batch)
	if err == nil {
		err = s.locations.commitUpdate(batch, func(*locationUpdate) error { return nil })
	}
	if finish != nil {
		finish(err)
	}
	return err
}

// CompactAll is Compact for every pack with an unused byte, however little that frees. Once it has returned nil, no
// pack holds a blob that was dropped before the call.
func (s *Store) CompactAll(ctx context.Context) (CompactReport, error) {
	checkDisks := s.WatchDisks()
	report, err := s.compactPacks(ctx, math.MaxInt64)
	if err == nil {
		err = checkDisks()
	}
	if err == nil && report.SkippedCount > 0 {
		err = fmt.Errorf("%d packs were not rewritten, because they are unreadable or their copies do not fit the disk", report.SkippedCount)
	} else if err == nil && report.restoredCount > 0 {
		err = fmt.Errorf("%d blobs became readable again after the unused blobs were selected", report.restoredCount)
	}
	return report, err
}
