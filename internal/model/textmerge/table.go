package textmerge

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// maxHeaderIndex bounds the rows, such as titles and comments, above the header of a table.
const maxHeaderIndex = 50

// checkTable returns an error if result would have a row under other columns or in another group than its author saw, or a repeated key.
func checkTable(format Format, first, second *alignment, result *document) error {
	base, merged := getShape(format, first.base), getShape(format, result)
	firstShape, secondShape := getShape(format, first.side), getShape(format, second.side)
	isHeaderEdited := !slices.Contains(first.base.ids, firstShape.headerID) || !slices.Contains(first.base.ids, secondShape.headerID)
	if !firstShape.hasFieldCountsOf(merged) && !secondShape.hasFieldCountsOf(merged) || isHeaderEdited && hasMovedColumn(firstShape.header, secondShape.header) ||
		hasRowsOfOldColumns(first, second, base, secondShape) || hasRowsOfOldColumns(second, first, base, firstShape) {
		return errors.New("their columns differ")
	}
	if err := cmp.Or(checkKeys(firstShape, secondShape, merged), checkKeysBeforeCommas(format, first.side, second.side, result)); err != nil {
		return err
	}
	if base.header != nil && hasRowsAtOneIndexAboveHeader(first, second, base.headerIndex) {
		return errors.New("both add a row above the first full row")
	}
	if format != FormatALE && hasRegroupedRow(first, second, result, base.headerIndex) {
		return errors.New("a new row would leave its group of rows")
	}
	return nil
}

func checkKeys(first, second, merged tableShape) error {
	if first.repeatedKey == "" && second.repeatedKey == "" && merged.repeatedKey != "" {
		return fmt.Errorf("two rows would have %q in the first column", merged.repeatedKey)
	}
	return nil
}

// delimitingComma matches a row whose first comma precedes its semicolons, and is neither a decimal comma nor followed by a space.
var delimitingComma = regexp.MustCompile(`(?:^|[\r\n])[^,;\r\n]*(?:[^\d,;\r\n],[^ ]|,[^\d ])`)

// checkKeysBeforeCommas is checkKeys for a table with a comma in each row, whose semicolons may be part of its values.
func checkKeysBeforeCommas(format Format, first, second, result *document) error {
	if result.dialect.delimiter != ';' || !delimitingComma.MatchString(result.text) {
		return nil
	}
	getCommaShape := func(table document) tableShape {
		table.dialect.delimiter = ','
		return getShape(format, &table)
	}
	if merged := getCommaShape(*result); merged.rowCounts[1] == 0 {
		return checkKeys(getCommaShape(*first), getCommaShape(*second), merged)
	}
	return nil
}

func (d *document) getFields(index int) []string {
	return d.dialect.appendFields(nil, d.getLine(index).text)
}

// findDataEnd returns the index after the last record that has a value.
func (d *document) findDataEnd() int {
	end := len(d.ids)
	for end > 0 && (d.isBlank(end-1) || countValues(d.getFields(end-1)) == 0) {
		end--
	}
	return end
}

// listRows yields the index and the fields of each non-blank record. The fields are valid until the next one.
func (d *document) listRows() iter.Seq2[int, []string] {
	return func(yield func(int, []string) bool) {
		var fields []string
		for index := range d.ids {
			if d.isBlank(index) {
				continue
			}
			if fields = d.dialect.appendFields(fields[:0], d.getLine(index).text); !yield(index, fields) {
				return
			}
		}
	}
}

// tableShape has the properties of a table that a merge must preserve.
type tableShape struct {
	// header is the first of the leading rows with the most values.
	header      []string
	headerIndex int
	headerID    lineID
	// rowCounts has the number of rows for each number of fields.
	rowCounts map[int]int
	// repeatedKey is a value that the first column has twice, or empty.
	repeatedKey string
}

func getShape(format Format, table *document) tableShape {
	shape := tableShape{rowCounts: map[int]int{}}
	keys := map[string]bool{}
	for index, fields := range table.listRows() {
		isWider := shape.header == nil || format != FormatALE && index <= maxHeaderIndex && countValues(fields) > countValues(shape.header)
		if isWider && (format != FormatALE || keys["Column"]) {
			shape.header, shape.headerIndex, shape.headerID = slices.Clone(fields), index, table.ids[index]
		}
		shape.rowCounts[len(fields)]++
		if keys[fields[0]] && shape.repeatedKey == "" {
			shape.repeatedKey = fields[0]
		}
		keys[fields[0]] = true
	}
	return shape
}

func countValues(fields []string) (count int) {
	for _, field := range fields {
		if field != "" {
			count++
		}
	}
	return count
}

func getField(fields []string, column int) string {
	if column >= len(fields) {
		return ""
	}
	return fields[column]
}

func (s tableShape) hasFieldCountsOf(other tableShape) bool {
	for fieldCount := range other.rowCounts {
		if s.rowCounts[fieldCount] == 0 {
			return false
		}
	}
	return true
}

// hasRowsOfOldColumns reports whether only own has written a row, while other, with otherShape, has changed the columns.
func hasRowsOfOldColumns(own, other *alignment, base, otherShape tableShape) bool {
	hasOwnRow := slices.ContainsFunc(own.side.ids, func(id lineID) bool { return own.counts[id] > max(own.baseCounts[id], other.counts[id]) })
	if !hasOwnRow || !slices.ContainsFunc(other.side.ids, func(id lineID) bool { return own.baseCounts[id]+own.counts[id] == 0 }) {
		return false
	}
	fieldCount := len(base.header)
	hasNewFieldCount := len(otherShape.header) != fieldCount && 2*otherShape.rowCounts[fieldCount] <= base.rowCounts[fieldCount] && own.counts[base.headerID] > 0
	return hasNewFieldCount || hasPermutedColumns(other, own) || hasReplacedColumn(other, own, base, otherShape)
}

// hasPermutedColumns reports whether only changed has moved values within rows, and the rows that it has left
// unchanged do not show that the columns stayed. It needs no header.
func hasPermutedColumns(changed, other *alignment) bool {
	hashValues := func(fields []string) (sum uint64) {
		for _, field := range fields {
			if field != "" {
				sum += xxhash.Sum64String(field)
			}
		}
		return sum
	}
	removedRows := map[uint64]int{}
	for index, fields := range changed.base.listRows() {
		if id := changed.base.ids[index]; changed.counts[id] == 0 && other.counts[id] > 0 {
			removedRows[hashValues(fields)] = index
		}
	}
	// The first permuted row has valueCount values, and one of them has moved from oldColumn to newColumn.
	var permutedCount, oldColumn, newColumn, valueCount int
	isExchange := false
	for index, fields := range changed.side.listRows() {
		baseIndex, exists := removedRows[hashValues(fields)]
		if !exists || changed.baseCounts[changed.side.ids[index]] > 0 {
			continue
		}
		delete(removedRows, hashValues(fields))
		oldFields := changed.base.getFields(baseIndex)
		for column, value := range oldFields {
			if value == "" || value == getField(fields, column) {
				continue
			}
			if permutedCount++; permutedCount == 1 {
				for newColumn < len(fields) && (fields[newColumn] != value || getField(oldFields, newColumn) == value) {
					newColumn++
				}
				oldColumn, valueCount, isExchange = column, countValues(fields), getField(oldFields, newColumn) != ""
			}
			break
		}
	}
	unchangedCount := 0
	for index, fields := range changed.base.listRows() {
		if changed.counts[changed.base.ids[index]] > 0 && countValues(fields) >= valueCount && getField(fields, oldColumn) != getField(fields, newColumn) {
			unchangedCount++
		}
	}
	// Moving a mark to an empty cell is an ordinary edit, unless the only unchanged row may be a title.
	return permutedCount > 0 && (unchangedCount < min(permutedCount, 2) || isExchange && permutedCount >= unchangedCount)
}

// hasMovedColumn reports whether the two headers have one name at different indexes.
func hasMovedColumn(first, second []string) bool {
	displaced := map[string]bool{}
	for index, name := range first {
		if name != "" && (index >= len(second) || second[index] != name) {
			displaced[name] = true
		}
	}
	for index, name := range second {
		if displaced[name] && (index >= len(first) || first[index] != name) {
			return true
		}
	}
	return false
}
