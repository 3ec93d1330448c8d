// Package reconcile stores ordered sets of fixed-size keys in Pebble and finds the difference between
// two peers' sets at a cost that grows with the difference. It opens no sockets and reads no clock.
// docs/reconciliation.md specifies the algorithm and the formats.
package reconcile

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Each kind of set has three consecutive tables: members, trie nodes and the change log.
const (
	claimTables   = 0x10
	contentTables = 0x14

	nodeTableOffset = 1
	logTableOffset  = 2
)

// Sets holds the sets of one database. A database must have only one Sets in use at a time.
type Sets struct {
	db    *pebble.DB
	mutex sync.Mutex
	sets  map[setID]*Set
}

type setID struct {
	project    claim.ProjectID
	firstTable byte
}

// NewSets returns the sets stored in db.
func NewSets(db *pebble.DB) *Sets { return &Sets{db: db, sets: map[setID]*Set{}} }

// GetClaimSet returns the project's claim set, whose keys are encoded by claim.AppendRank.
func (s *Sets) GetClaimSet(project claim.ProjectID) *Set {
	return s.getSet(setID{project, claimTables}, claim.RankSize)
}

// GetContentSet returns the project's content set, whose keys are refs.
func (s *Sets) GetContentSet(project claim.ProjectID) *Set {
	return s.getSet(setID{project, contentTables}, blob.RefSize)
}

func (s *Sets) getSet(id setID, keySize int) *Set {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	set := s.sets[id]
	if set == nil {
		set = &Set{
			db:      s.db,
			keySize: keySize,
			members: id.project.AppendIndexPrefix(nil, id.firstTable),
			nodes:   id.project.AppendIndexPrefix(nil, id.firstTable+nodeTableOffset),
			log: changeLog{
				db:         s.db,
				table:      id.project.AppendIndexPrefix(nil, id.firstTable+logTableOffset),
				prefixSize: keySize - blob.RefSize + loggedRefSize,
			},
		}
		s.sets[id] = set
	}
	return set
}

// Set is an ordered set of fixed-size keys. It is safe for concurrent use.
type Set struct {
	db      *pebble.DB
	keySize int
	members table
	nodes   table
	log     changeLog

	// refreshMutex serializes refreshes, and guards the fields below and the reading side of log.
	refreshMutex sync.Mutex
	root         subtree
	isRootLoaded bool
}

// Summary is a function of a set's keys only. The empty set has the zero Summary.
type Summary struct {
	Count       int64
	Fingerprint blob.Ref
}

// Insert adds key to the set when the caller commits batch. It is idempotent, and batches may commit
// in any order. Discarding batch is safe, but adds a seek to later refreshes until the next restart.
func (s *Set) Insert(batch *pebble.Batch, key []byte) error {
	if err := s.checkKeySize(key); err != nil {
		return err
	}
	return s.InsertAll(batch, [][]byte{key})
}

// InsertAll is Insert for many keys, which may have suffixes; see suffixLimit. The commit is fastest if
// they ascend, because Pebble starts each insertion where the last one ended.
func (s *Set) InsertAll(batch *pebble.Batch, keys [][]byte) error {
	for part := range slices.Chunk(keys, maxEntriesPerRow) {
		if err := s.logChanges(batch, part...); err != nil {
			return err
		}
	}
	for _, key := range keys {
		if err := s.members.setRow(batch, key, nil); err != nil {
			return err
		}
	}
	return nil
}

// Remove is the inverse of Insert, with the same rules. It removes only the row with the suffix of key.
func (s *Set) Remove(batch *pebble.Batch, key []byte) error {
	if err := s.logChanges(batch, key); err != nil {
		return err
	}
	return batch.Delete(s.members.encodeKey(key), nil)
}

func (s *Set) checkKeySize(key []byte) error {
	if len(key) != s.keySize {
		return errcode.Invalid.Errorf("set key has %d bytes, expected %d", len(key), s.keySize)
	}
	return nil
}

func (s *Set) logChanges(batch *pebble.Batch, rows ...[]byte) error {
	keyPrefixes := make([]byte, 0, len(rows)*s.log.prefixSize)
	for _, row := range rows {
		if err := s.checkKeySize(s.trimSuffix(row)); err != nil {
			return err
		}
		keyPrefixes = append(keyPrefixes, row[:s.log.prefixSize]...)
	}
	return s.log.appendRow(batch, keyPrefixes)
}

// Contains reports whether key is in the set.
func (s *Set) Contains(key []byte) (bool, error) {
	return s.members.readRow(s.db, key, func([]byte) error { return nil })
}

// VisitContained calls visit with each of keys that is in the set. It is fastest for ascending keys.
func (s *Set) VisitContained(keys iter.Seq[[]byte], visit func(key []byte)) error {
	lower, upper := s.members.encodeBounds(interval{})
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	row := slices.Clone(s.members)
	for key := range keys {
		if row = append(row[:len(s.members)], key...); iterator.SeekGE(row) && bytes.Equal(iterator.Key(), row) {
			visit(key)
		} else if iterator.Error() != nil {
			break
		}
	}
	return iterator.Close()
}

// Scan calls visit for each key greater than after, in order, until visit returns false. A nil after
// starts at the first key. The key is valid only during the call.
func (s *Set) Scan(after []byte, visit func(key []byte) bool) error {
	var lower []byte
	if after != nil {
		lower = append(slices.Clip(after), suffixLimit)
	}
	cursor := memberCursor{set: s, reader: s.db}
	err := cursor.scanKeys(interval{lower: lower}, visit)
	return errors.Join(err, cursor.Close())
}

// Summarize returns the summary of the committed keys, after recomputing the ranges that changed.
func (s *Set) Summarize() (Summary, error) {
	s.refreshMutex.Lock()
	defer s.refreshMutex.Unlock()
	if err := s.refreshIfStaleLocked(context.Background()); err != nil {
		return Summary{}, err
	}
	return Summary{Count: s.root.count, Fingerprint: s.root.hash}, nil
}

// Refresh does ahead of time the work that the next Summarize or exchange would wait for.
func (s *Set) Refresh(ctx context.Context) error {
	s.refreshMutex.Lock()
	defer s.refreshMutex.Unlock()
	return s.refreshIfStaleLocked(ctx)
}

// CountStaleKeys estimates, without reading, the number of changes since the last refresh.
func (s *Set) CountStaleKeys() int64 { return max(0, int64(s.log.next.Load()-s.log.watermark.Load())) }

func (s *Set) refreshIfStaleLocked(ctx context.Context) error {
	if s.isRootLoaded && !s.log.mayHaveEntries() {
		return nil
	}
	snapshot := s.db.NewSnapshot()
	return errors.Join(s.refreshLocked(ctx, snapshot), snapshot.Close())
}
