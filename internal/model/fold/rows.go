package fold

import (
	"bytes"
	"slices"
	"weak"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// maxArenaBlockSize bounds the unused memory of a transaction's arena, in bytes.
	maxArenaBlockSize = 2 << 20
	// rowsPerOperation is the most rows that a typical operation writes.
	rowsPerOperation = 3
)

// rowBuffers is the memory for queued rows, which consecutive transactions share.
type rowBuffers struct {
	queuedRows []queuedRow
	// queuedIndexes locates the queued rows that the transaction may read again.
	queuedIndexes map[fingerprint]int
	arena         []byte
}

func countOperations(claims []*claim.Claim) (count int) {
	for _, c := range claims {
		count += len(c.Operations)
	}
	return count
}

func (f *Fold) acquireBuffers(claims []*claim.Claim) *rowBuffers {
	claimCount, operationCount := len(claims), countOperations(claims)
	buffers := f.buffers.Value()
	if buffers == nil {
		buffers = &rowBuffers{}
		f.buffers = weak.Make(buffers)
	}
	*buffers = rowBuffers{
		queuedRows: slices.Grow(buffers.queuedRows[:0], claimCount+rowsPerOperation*operationCount), queuedIndexes: make(map[fingerprint]int, claimCount),
		arena: slices.Grow(buffers.arena[:0], min(256*operationCount, maxArenaBlockSize)),
	}
	return buffers
}

// queuedRow is a write that has not been added to the batch. A nil value is a deletion.
type queuedRow struct {
	key, value []byte
	// id is zero for a row that no transaction looks up.
	id fingerprint
	// sequence orders the writes of one key.
	sequence int
}

// copyBytes returns a copy of data, or nil for nil, that lives as long as the transaction.
func (t *transaction) copyBytes(data []byte) []byte {
	if len(data) == 0 {
		return data[:0:0]
	}
	if len(data) > cap(t.arena)-len(t.arena) {
		t.arena = make([]byte, 0, max(len(data), min(2*cap(t.arena)+512, maxArenaBlockSize)))
	}
	t.arena = append(t.arena, data...)
	return slices.Clip(t.arena[len(t.arena)-len(data):])
}

func (t *transaction) readQueuedRow(key []byte) []byte {
	id := t.hasher.computeFingerprint(key)
	if index, ok := t.queuedIndexes[id]; ok {
		return t.queuedRows[index].value
	}
	return t.lookUpRow(key, id)
}

// readStoredRow returns a row as of the start of the transaction. Only queueRow may write its table.
func (t *transaction) readStoredRow(key []byte) []byte {
	return t.lookUpRow(key, t.hasher.computeFingerprint(key))
}

func (t *transaction) lookUpRow(key []byte, id fingerprint) []byte {
	value, isKnown := t.findRowInMemory(id)
	switch {
	case isKnown:
		return value
	case t.coverage.isCovered:
		value = t.readRow(key)
	default:
		value = t.probeRow(key)
	}
	t.recordLookup(id, value)
	return value
}

func (t *transaction) findRowInMemory(id fingerprint) (value []byte, isKnown bool) {
	if t.coverage.isCovered && !t.filter.mayContainKey(id) {
		return nil, true
	}
	if value, isKnown = t.prefetched[id]; !isKnown {
		value, isKnown = t.cache.getRow(id)
	}
	return value, isKnown
}

func (t *transaction) recordLookup(id fingerprint, value []byte) {
	if t.lookupCount++; value == nil {
		t.coverage.missCount++
	} else {
		t.cache.putRow(id, value)
	}
}

func (t *transaction) appendRow(key, value []byte) {
	t.queuedRows = append(t.queuedRows, queuedRow{key: t.copyBytes(key), value: t.copyBytes(value), sequence: len(t.queuedRows)})
}

// setRow copies a row that no transaction looks up. A nil value is empty.
func (t *transaction) setRow(key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	t.appendRow(key, value)
}

func (t *transaction) deleteRow(key []byte) { t.appendRow(key, nil) }

// queueRow copies a row that later transactions look up. A nil value is a deletion.
func (t *transaction) queueRow(key, value []byte) {
	t.appendRow(key, value)
	t.queuedRows[len(t.queuedRows)-1].id = t.hasher.computeFingerprint(key)
}

// queueReadableRow is queueRow for a row that readQueuedRow must see, and that may be written again.
func (t *transaction) queueReadableRow(key, value []byte) {
	id := t.hasher.computeFingerprint(key)
	if index, ok := t.queuedIndexes[id]; ok {
		t.queuedRows[index].value = t.copyBytes(value)
		return
	}
	t.queuedIndexes[id] = len(t.queuedRows)
	t.appendRow(key, value)
	t.queuedRows[len(t.queuedRows)-1].id = id
}

// writeQueuedRows writes in key order, so that consecutive skiplist insertions share their search path.
func (t *transaction) writeQueuedRows(batch *pebble.Batch) {
	slices.SortFunc(t.queuedRows, compareRows)
	for _, row := range t.queuedRows {
		if row.id != (fingerprint{}) {
			t.cache.updateRow(row)
			if row.value != nil && t.coverage.isCovered {
				t.filter.addKey(row.id)
			}
		}
		if row.value == nil {
			t.recordError(batch.Delete(row.key, nil))
		} else {
			t.recordError(batch.Set(row.key, row.value, nil))
		}
	}
}

func compareRows(a, b queuedRow) int {
	if order := bytes.Compare(a.key, b.key); order != 0 {
		return order
	}
	return a.sequence - b.sequence
}
