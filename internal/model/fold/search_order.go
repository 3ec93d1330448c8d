package fold

import (
	"bytes"
	"cmp"
	"container/heap"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const searchWorkerCount = 4

// SearchKeyEncoder appends the sort key of row to buffer, or rejects the row. An accepted key is not empty.
// It runs on several goroutines at once.
type SearchKeyEncoder func(buffer []byte, row *SearchRow) (key []byte, isAccepted bool)

// blockCursor is the next row of one block, in the order of keys and then of indexes.
type blockCursor struct {
	number uint64
	// key is empty for an inexact row.
	key   []byte
	index int
}

// advance selects the first of rows after the cursor's row.
func (c *blockCursor) advance(encodedRows []byte, encodeKey SearchKeyEncoder) error {
	rows := codec.NewDecoder(encodedRows)
	next := blockCursor{number: c.number, index: -1}
	var row SearchRow
	var key []byte
	for index := 0; rows.Len() > 0; index++ {
		readSearchRow(rows, &row)
		isAccepted := true
		if key = key[:0]; !row.isInexact {
			key, isAccepted = encodeKey(key, &row)
		}
		isEarliest := isAccepted && (next.index < 0 || bytes.Compare(key, next.key) < 0)
		if isEarliest && cmp.Or(bytes.Compare(key, c.key), index-c.index) > 0 {
			next.key, next.index = append(next.key[:0], key...), index
		}
	}
	*c = next
	return rows.Finish()
}

func (c *blockCursor) isExhausted() bool { return c.index < 0 }

type cursorHeap []*blockCursor

func (h *cursorHeap) Len() int           { return len(*h) }
func (h *cursorHeap) Less(i, j int) bool { return bytes.Compare((*h)[i].key, (*h)[j].key) < 0 }
func (h *cursorHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *cursorHeap) Push(cursor any)    { *h = append(*h, cursor.(*blockCursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// SearchInOrder is Search in the order of keys, which it yields too. The permanodes of inexact rows come first, with an
// empty key. It reads all rows once, and then one block for each result, and keeps one key for each block in memory.
func (v *View) SearchInOrder(bounds SearchBounds, encodeKey SearchKeyEncoder) iter.Seq2[blob.Ref, []byte] {
	return func(yield func(blob.Ref, []byte) bool) {
		cursors := v.startCursors(bounds, encodeKey)
		var previous *blockCursor
		var block searchSegment
		for heap.Init(&cursors); len(cursors) > 0; {
			cursor := cursors[0]
			if cursor != previous {
				block, previous = v.readSearchBlock(cursor.number), cursor
			}
			if permanode, isValid := v.resolveSearchRow(cursor.number, block, uint64(cursor.index)); isValid && !yield(permanode, cursor.key) {
				return
			}
			if v.recordError(cursor.advance(block.rows, encodeKey)); cursor.isExhausted() {
				heap.Pop(&cursors)
			} else {
				heap.Fix(&cursors, 0)
			}
		}
	}
}

// startCursors returns a cursor at the first row of each block that has an accepted one.
func (v *View) startCursors(bounds SearchBounds, encodeKey SearchKeyEncoder) (cursors cursorHeap) {
	var group errgroup.Group
	group.SetLimit(searchWorkerCount)
	for number, block := range v.scanSearchBlocks(bounds) {
		cursor, rows := &blockCursor{number: number, index: -1}, bytes.Clone(block.rows)
		cursors = append(cursors, cursor)
		group.Go(func() error { return cursor.advance(rows, encodeKey) })
	}
	v.recordError(group.Wait())
	return slices.DeleteFunc(cursors, (*blockCursor).isExhausted)
}

func (v *View) readSearchBlock(number uint64) searchSegment {
	if rowCount := v.readSearchRowCount(); number == rowCount/searchBlockRowCount {
		return v.readSearchTail(rowCount % searchBlockRowCount)
	}
	rows := v.readRow(v.buildNumberKey(tableSearchRows, number))
	return searchSegment{rows: rows, refs: v.readRow(v.buildNumberKey(tableSearchRefs, number))}
}
