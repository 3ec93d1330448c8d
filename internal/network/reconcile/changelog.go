package reconcile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// loggedRefSize is the number of bytes of a key's ref that a log entry keeps.
	loggedRefSize = 4
	// truncationInterval bounds the log to twice this many entries. In a set of 70 million keys,
	// updating the trie for a full log costs about as much as rebuilding it.
	truncationInterval = 1 << 19
	// maxEntriesPerRow bounds the size of a row.
	maxEntriesPerRow = 256
	// maxGapCount bounds the number of seeks that reading an unchanged log takes.
	maxGapCount = 16
	// minRangeDeletion is the shortest run of rows that is deleted with a range tombstone. Each
	// range tombstone slows all reads of the shared memtable, so short runs use point tombstones.
	minRangeDeletion = 4096
)

// changeLog records which ranges of a set the cached trie does not yet reflect.
//
// Each change writes an entry in its own batch, under a sequence number that no other change of this
// process uses. A refresh deletes only entries that its snapshot contained, so it cannot lose a
// concurrent commit. It reads only the numbers that it has not yet seen, so it does not step over the
// tombstones of earlier refreshes. An entry is a prefix of the changed key. A row has consecutive
// entries under the number of the first. An empty row is one entry that invalidates the whole trie.
type changeLog struct {
	db         *pebble.DB
	table      table
	prefixSize int

	loadMutex sync.Mutex
	isLoaded  atomic.Bool
	// firstIssued is the first number of this process. No lower number can still be committed.
	firstIssued uint64
	// next is the next number to issue.
	next atomic.Uint64
	// Every number below watermark is either applied to the trie or in gaps.
	watermark atomic.Uint64
	// gaps holds, in ascending order, the numbers whose batches were uncommitted at the last refresh.
	gaps []sequenceRange
}

// sequenceRange is the sequence numbers from start up to but excluding end.
type sequenceRange struct{ start, end uint64 }

// changedKey is a logged key prefix, padded with zeros.
type changedKey [maxKeySize - blob.RefSize + loggedRefSize]byte

// changeList is the content of the log in one snapshot.
type changeList struct {
	keys         []changedKey // ascending
	isAllChanged bool
	present      []sequenceRange
	rows         []uint64 // ascending
	gaps         []sequenceRange
	watermark    uint64
}

// loadBounds finds the entries of earlier processes. Only its first successful call reads.
func (l *changeLog) loadBounds() error {
	if l.isLoaded.Load() {
		return nil
	}
	l.loadMutex.Lock()
	defer l.loadMutex.Unlock()
	if l.isLoaded.Load() {
		return nil
	}
	lower, upper := l.table.encodeBounds(interval{})
	iterator, err := l.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	if iterator.First() {
		l.watermark.Store(l.decodeSequence(iterator.Key()))
		if iterator.Last() {
			l.firstIssued = l.decodeSequence(iterator.Key()) + l.countEntries(iterator.Value())
		}
	}
	l.next.Store(l.firstIssued)
	err = iterator.Close()
	l.isLoaded.Store(err == nil)
	return err
}

func (l *changeLog) encodeSequence(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(l.table), sequence)
}

func (l *changeLog) decodeSequence(key []byte) uint64 {
	return binary.BigEndian.Uint64(key[len(l.table):])
}

func (l *changeLog) countEntries(row []byte) uint64 { return uint64(max(1, len(row)/l.prefixSize)) }

// appendRow adds the concatenated keyPrefixes to batch. An overlong log is deleted in the same batch,
// and an empty row then replaces the first of keyPrefixes.
func (l *changeLog) appendRow(batch *pebble.Batch, keyPrefixes []byte) error {
	if err := l.loadBounds(); err != nil {
		return err
	}
	end := l.next.Add(l.countEntries(keyPrefixes))
	sequence, lastMultiple := end-l.countEntries(keyPrefixes), (end-1)/truncationInterval*truncationInterval
	if lastMultiple >= sequence && lastMultiple >= l.watermark.Load()+truncationInterval {
		err := errors.Join(batch.DeleteRange(l.encodeSequence(0), l.encodeSequence(sequence), nil), l.setRow(batch, sequence, nil))
		if sequence++; err != nil || sequence == end {
			return err
		}
		keyPrefixes = keyPrefixes[l.prefixSize:]
	}
	return l.setRow(batch, sequence, keyPrefixes)
}

func (l *changeLog) setRow(batch *pebble.Batch, sequence uint64, keyPrefixes []byte) error {
	var key [8]byte
	binary.BigEndian.PutUint64(key[:], sequence)
	return l.table.setRow(batch, key[:], keyPrefixes)
}

// mayHaveEntries reports, without reading, whether any issued number is not yet applied.
func (l *changeLog) mayHaveEntries() bool {
	return !l.isLoaded.Load() || len(l.gaps) > 0 || l.next.Load() != l.watermark.Load()
}

// readChanges returns the entries in snapshot.
func (l *changeLog) readChanges(snapshot *pebble.Snapshot) (*changeList, error) {
	if err := l.loadBounds(); err != nil {
		return nil, err
	}
	// The snapshot is older than this load, so all of its entries are below the new watermark.
	changes := &changeList{watermark: l.next.Load()}
	unread := appendRange(slices.Clone(l.gaps), l.watermark.Load(), changes.watermark)
	if len(unread) == 0 {
		return changes, nil
	}
	iterator, err := snapshot.NewIter(nil)
	if err != nil {
		return nil, err
	}
	for _, numbers := range unread {
		if l.readRange(iterator, numbers, changes); iterator.Error() != nil {
			break
		}
	}
	slices.SortFunc(changes.keys, func(a, b changedKey) int { return bytes.Compare(a[:], b[:]) })
	return changes, iterator.Close()
}

func (l *changeLog) readRange(iterator *pebble.Iterator, numbers sequenceRange, changes *changeList) {
	iterator.SetBounds(l.encodeSequence(numbers.start), l.encodeSequence(numbers.end))
	gapStart := max(numbers.start, l.firstIssued)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		sequence, row := l.decodeSequence(iterator.Key()), iterator.Value()
		end := sequence + l.countEntries(row)
		changes.present, changes.rows = appendRange(changes.present, sequence, end), append(changes.rows, sequence)
		changes.gaps = appendRange(changes.gaps, gapStart, sequence)
		gapStart = max(gapStart, end)
		if len(row) == 0 || changes.isAllChanged {
			changes.keys, changes.isAllChanged = nil, true
			continue
		}
		for keyPrefix := range slices.Chunk(row, l.prefixSize) {
			var key changedKey
			copy(key[:], keyPrefix)
			changes.keys = append(changes.keys, key)
		}
	}
	changes.gaps = appendRange(changes.gaps, gapStart, numbers.end)
}

// appendRange appends the numbers from start to end, if there are any, and joins adjacent ranges.
func appendRange(ranges []sequenceRange, start, end uint64) []sequenceRange {
	if start >= end {
		return ranges
	}
	if last := len(ranges) - 1; last >= 0 && ranges[last].end == start {
		ranges[last].end = end
		return ranges
	}
	return append(ranges, sequenceRange{start, end})
}

// deleteEntries deletes the entries of changes, and no others.
func (l *changeLog) deleteEntries(writer *batchWriter, changes *changeList) error {
	rows := changes.rows
	for _, numbers := range changes.present {
		rowCount, _ := slices.BinarySearch(rows, numbers.end)
		if err := l.deleteRange(writer.batch, numbers, rows[:rowCount]); err != nil {
			return err
		}
		rows = rows[rowCount:]
		if err := writer.commitIfFull(); err != nil {
			return err
		}
	}
	return nil
}

func (l *changeLog) deleteRange(batch *pebble.Batch, numbers sequenceRange, rows []uint64) error {
	if len(rows) >= minRangeDeletion {
		return batch.DeleteRange(l.encodeSequence(numbers.start), l.encodeSequence(numbers.end), nil)
	}
	for _, sequence := range rows {
		// A row is never overwritten, so a single delete is valid and a flush drops both records.
		if err := batch.SingleDelete(l.encodeSequence(sequence), nil); err != nil {
			return err
		}
	}
	return nil
}

// markApplied records that the entries of changes are applied and deleted.
func (l *changeLog) markApplied(changes *changeList) {
	l.gaps = changes.gaps
	if excess := len(l.gaps) - maxGapCount; excess > 0 {
		l.gaps[excess].start = l.gaps[0].start
		l.gaps = slices.Clone(l.gaps[excess:])
	}
	l.watermark.Store(changes.watermark)
}
