package fold

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The search index is an append-only sequence of small rows, one for each change of a listed node's
// name or primary version. A row is valid while its node's searchRow points at it. Full blocks are
// one Pebble value each, apart from their permanodes, which only a match reads, and their summary. The open
// block is a chain of segments, one for each transaction, whose keys the next block reuses.
const (
	searchBlockRowCount = 256
	// maxSearchNameSize bounds a block.
	maxSearchNameSize = 2048
	// AuthorPrefixSize is the number of bytes of a device id that a search row holds.
	AuthorPrefixSize = 4
)

const (
	searchIsFile = 1 << iota
	searchIsSymlink
	// searchIsInexact marks a row that does not describe all of its node, and matches every filter.
	searchIsInexact
	searchIsBundle
)

// SearchRow summarizes a listed permanode. Its slices are valid only during the call that receives it.
type SearchRow struct {
	// LowerName is the result of NormalizeSearchText for the name.
	LowerName []byte
	// IsFile is also set for a symlink and a bundle.
	IsFile, IsSymlink, IsBundle bool
	// Size, ModTime and AuthorPrefix are set for a file.
	Size, ModTime int64
	AuthorPrefix  []byte
	isInexact     bool
}

func appendSearchRow(buffer []byte, n *node, name string) []byte {
	primary := n.getPrimaryVersion()
	if len(name) > maxSearchNameSize || n.hasSeveralVersions() {
		return codec.AppendBytes(append(buffer, searchIsInexact), "")
	}
	if primary == nil {
		return codec.AppendBytes(append(buffer, 0), NormalizeSearchText(name))
	}
	content := primary.Content()
	flags := searchIsFile | selectFlag(searchIsSymlink, content.IsSymlink) | selectFlag(searchIsBundle, content.IsBundle())
	buffer = codec.AppendBytes(append(buffer, flags), NormalizeSearchText(name))
	buffer = binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, uint64(content.GetSize())), uint64(content.ModTime))
	return append(buffer, primary.Author[:AuthorPrefixSize]...)
}

func readSearchRow(decoder *codec.Decoder, row *SearchRow) {
	flags := decoder.ReadUint8()
	row.IsFile, row.IsSymlink, row.isInexact = flags&searchIsFile != 0, flags&searchIsSymlink != 0, flags&searchIsInexact != 0
	row.IsBundle, row.LowerName = flags&searchIsBundle != 0, decoder.ReadBytes()
	if row.IsFile {
		row.Size, row.ModTime = int64(decoder.ReadUvarint()), int64(decoder.ReadUint64())
		row.AuthorPrefix = decoder.ReadFixed(AuthorPrefixSize)
	}
}

// searchSegment is a run of consecutive rows and their permanodes.
type searchSegment struct {
	rows, refs []byte
}

func (s *searchSegment) countRows() uint64 { return uint64(len(s.refs) / blob.RefSize) }

func (r *reader) readSearchRowCount() uint64 {
	rowCount, _ := binary.Uvarint(r.readRow(r.startKey(tableProjects)))
	return rowCount
}

// readSearchTail returns the first rowCount rows of the open block.
func (r *reader) readSearchTail(rowCount uint64) (tail searchSegment) {
	for key, value := range r.scanRows(r.startKey(tableSearchTail), nil) {
		// Segments at other offsets are left over from earlier blocks.
		if offset := tail.countRows(); offset < rowCount && binary.BigEndian.Uint64(key) == offset {
			decoder := codec.NewDecoder(value)
			tail.rows = append(tail.rows, decoder.ReadBytes()...)
			tail.refs = append(tail.refs, decoder.ReadFixed(decoder.Len())...)
			r.recordError(decoder.Finish())
		}
	}
	if tail.countRows() != rowCount {
		r.recordError(fmt.Errorf("open search block has %d rows, expected %d", tail.countRows(), rowCount))
	}
	return tail
}

// searchWriter appends the search rows of one transaction.
type searchWriter struct {
	*transaction
	// rowCount includes the rows of segment. It is 0 until the first row is appended.
	rowCount uint64
	segment  searchSegment
}

func (w *searchWriter) replaceRow(n *node, state *rowState) {
	if state.table != tableChildren {
		n.searchRow = 0
		return
	}
	if w.rowCount == 0 {
		w.rowCount = w.readSearchRowCount()
	}
	w.segment.rows = appendSearchRow(w.segment.rows, n, state.location.Name)
	w.segment.refs = append(w.segment.refs, n.ref[:]...)
	w.rowCount++
	n.searchRow = w.rowCount
	if w.rowCount%searchBlockRowCount == 0 {
		w.writeBlock()
	}
}

func (w *searchWriter) writeBlock() {
	block := w.segment
	if storedCount := searchBlockRowCount - block.countRows(); storedCount > 0 {
		block = w.readSearchTail(storedCount)
		block.rows, block.refs = append(block.rows, w.segment.rows...), append(block.refs, w.segment.refs...)
	}
	number := w.rowCount/searchBlockRowCount - 1
	w.setRow(w.buildNumberKey(tableSearchRows, number), block.rows)
	w.setRow(w.buildNumberKey(tableSearchRefs, number), block.refs)
	w.setRow(w.buildNumberKey(tableSearchSummaries, number), summarizeBlock(block.rows))
	w.segment = searchSegment{rows: w.segment.rows[:0], refs: w.segment.refs[:0]}
}

func (w *searchWriter) writeTail() {
	if w.rowCount == 0 {
		return
	}
	w.setRow(w.startKey(tableProjects), binary.AppendUvarint(w.valueBuffer[:0], w.rowCount))
	if count := w.segment.countRows(); count > 0 {
		value := append(codec.AppendBytes(w.valueBuffer[:0], w.segment.rows), w.segment.refs...)
		w.setRow(w.buildNumberKey(tableSearchTail, (w.rowCount-count)%searchBlockRowCount), value)
	}
}

// Search yields each listed permanode whose row is accepted, once, and also some whose row is inexact.
func (v *View) Search(bounds SearchBounds, accept func(*SearchRow) bool) iter.Seq[blob.Ref] {
	return func(yield func(blob.Ref) bool) {
		for number, block := range v.scanSearchBlocks(bounds) {
			if !v.searchBlock(number, block, accept, yield) {
				return
			}
		}
	}
}

// scanSearchBlocks yields the blocks that may have a row within bounds, by number. Only the open block has its refs.
func (v *View) scanSearchBlocks(bounds SearchBounds) iter.Seq2[uint64, searchSegment] {
	return func(yield func(uint64, searchSegment) bool) {
		for key, summary := range v.scanRows(v.startKey(tableSearchSummaries), nil) {
			if !bounds.mayMatchSummary(summary) {
				continue
			}
			number := binary.BigEndian.Uint64(key)
			// Unlike readRow, a scan reuses its iterator and copies nothing.
			for _, rows := range v.scanRows(v.buildNumberKey(tableSearchRows, number), nil) {
				mayMatch := len(summary) == 0 || bytes.Contains(rows, bounds.NamePart)
				if mayMatch && !yield(number, searchSegment{rows: rows}) {
					return
				}
			}
		}
		rowCount := v.readSearchRowCount()
		yield(rowCount/searchBlockRowCount, v.readSearchTail(rowCount%searchBlockRowCount))
	}
}

func (v *View) searchBlock(number uint64, block searchSegment, accept func(*SearchRow) bool, yield func(blob.Ref) bool) bool {
	decoder := codec.NewDecoder(block.rows)
	var row SearchRow
	for index := uint64(0); decoder.Len() > 0; index++ {
		if readSearchRow(decoder, &row); !row.isInexact && !accept(&row) {
			continue
		}
		if block.refs == nil {
			block.refs = v.readRow(v.buildNumberKey(tableSearchRefs, number))
		}
		if permanode, isValid := v.resolveSearchRow(number, block, index); isValid && !yield(permanode) {
			return false
		}
	}
	v.recordError(decoder.Finish())
	return true
}

// resolveSearchRow returns the permanode of a row. isValid is false if a later row has superseded it.
func (v *View) resolveSearchRow(number uint64, block searchSegment, index uint64) (permanode blob.Ref, isValid bool) {
	if index >= block.countRows() {
		v.recordError(fmt.Errorf("row %d of search block %d has no permanode", index, number))
		return permanode, false
	}
	permanode = blob.Ref(block.refs[index*blob.RefSize:])
	return permanode, v.loadNode(permanode).searchRow == number*searchBlockRowCount+index+1
}
