package fold

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// ChildSet selects listed children, deleted children or, as their union, both.
type ChildSet uint8

// The child sets.
const (
	Listed ChildSet = 1 << iota
	// Deleted has the permanodes that have a location and are not listed.
	Deleted
)

func (s ChildSet) listTables() []byte {
	var tables []byte
	if s&Listed != 0 {
		tables = append(tables, tableChildren)
	}
	if s&Deleted != 0 {
		tables = append(tables, tableDeletedChildren)
	}
	return tables
}

const (
	// firstRunRowCount is the number of rows that the first seek reads from a single parent.
	firstRunRowCount = 32
	// readAheadRowCount is the maximum number of rows that one seek reads from one parent.
	readAheadRowCount = 128
)

// LookUpChildren returns the children of parents that have name, ordered by permanode.
func (v *View) LookUpChildren(parents []blob.Ref, set ChildSet, name string) []Child {
	cursors := v.openCursors(parents, set, func(r *reader, cursor *childCursor) {
		for _, value := range r.scanRows(r.buildChildPrefix(cursor.table, claim.Location{Parent: cursor.parent, Name: name}), nil) {
			cursor.buffer = append(cursor.buffer, r.decodeChild(name, value))
		}
	})
	children := make([]Child, 0, len(cursors))
	for _, cursor := range cursors {
		children = append(children, cursor.buffer...)
	}
	return sortByPermanode(children)
}

// openCursors calls fill for each parent and table, and returns the cursors that then have a row.
func (v *View) openCursors(parents []blob.Ref, set ChildSet, fill func(*reader, *childCursor)) (cursors []*childCursor) {
	for _, table := range set.listTables() {
		for _, parent := range parents {
			cursors = append(cursors, &childCursor{table: table, parent: parent})
		}
	}
	readInParallel(&v.reader, cursors, func(r *reader, cursor **childCursor) { fill(r, *cursor) })
	return slices.DeleteFunc(cursors, func(cursor *childCursor) bool { return len(cursor.buffer) == 0 })
}

// HasChildWithPrefix reports whether the name of a listed child of parents starts with prefix.
func (v *View) HasChildWithPrefix(parents []blob.Ref, prefix string) bool {
	for _, parent := range parents {
		for range v.scanRows(append(v.buildNodeKey(tableChildren, parent), prefix...), nil) {
			return true
		}
	}
	return false
}

func sortByPermanode(children []Child) []Child {
	slices.SortFunc(children, func(a, b Child) int { return a.Permanode.Compare(b.Permanode) })
	return children
}

// ScanChildren yields the result of LookUpChildren for each name from firstName on, in bytewise order.
// It merges the parents' rows, and costs O(k log n) to start for k parents.
func (v *View) ScanChildren(parents []blob.Ref, set ChildSet, firstName string) iter.Seq[[]Child] {
	return func(yield func([]Child) bool) {
		cursors := v.openCursors(parents, set, func(r *reader, cursor *childCursor) {
			cursor.nextKey, cursor.rowCount = []byte(firstName), max(2, firstRunRowCount/len(parents))
			r.fillCursor(cursor)
		})
		slices.SortFunc(cursors, compareCursors)
		for len(cursors) > 0 {
			if !yield(v.takeNextName(&cursors)) {
				return
			}
		}
	}
}

// childCursor reads the rows of one parent in runs, and holds no iterator between them.
type childCursor struct {
	table  byte
	parent blob.Ref
	buffer []Child
	// nextKey is the key suffix of the first unread row, or nil if there is none.
	nextKey  []byte
	rowCount int
}

// compareCursors orders the cursor with the least name last.
func compareCursors(a, b *childCursor) int {
	return strings.Compare(b.buffer[0].Name, a.buffer[0].Name)
}

// takeNextName removes the children with the least name from the sorted cursors, and keeps them sorted.
func (v *View) takeNextName(cursors *[]*childCursor) []Child {
	var children []Child
	for last := len(*cursors) - 1; last >= 0; last = len(*cursors) - 1 {
		cursor := (*cursors)[last]
		if children != nil && cursor.buffer[0].Name != children[0].Name {
			break
		}
		if children == nil {
			children = cursor.buffer[:1:1]
		} else {
			children = append(children, cursor.buffer[0])
		}
		cursor.buffer, *cursors = cursor.buffer[1:], (*cursors)[:last]
		if len(cursor.buffer) > 0 || v.fillCursor(cursor) {
			index, _ := slices.BinarySearchFunc(*cursors, cursor, compareCursors)
			*cursors = slices.Insert(*cursors, index, cursor)
		}
	}
	return sortByPermanode(children)
}

// fillCursor reads the next run, which is twice as long as the last, and reports whether it has a row.
func (r *reader) fillCursor(cursor *childCursor) bool {
	from := cursor.nextKey
	if from == nil {
		return false
	}
	cursor.buffer, cursor.nextKey = nil, nil
	for key, value := range r.scanRows(r.buildNodeKey(cursor.table, cursor.parent), from) {
		if len(cursor.buffer) == cursor.rowCount {
			cursor.nextKey = bytes.Clone(key)
			break
		}
		if len(cursor.buffer) == 2 {
			cursor.buffer = slices.Grow(cursor.buffer, cursor.rowCount-2)
		}
		name, _, _ := bytes.Cut(key, []byte{0})
		cursor.buffer = append(cursor.buffer, r.decodeChild(string(name), value))
	}
	cursor.rowCount = min(2*cursor.rowCount, readAheadRowCount)
	return len(cursor.buffer) > 0
}
