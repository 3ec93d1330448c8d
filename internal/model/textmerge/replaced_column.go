package textmerge

import (
	"strings"
	"sync"
)

// columnCounts counts the rows of a base by what one side has done to their field in one column.
type columnCounts struct {
	// unchanged and removed count the values in rows that the side has, and has not.
	unchanged, removed int
	// overwritten counts the fields that differ in the side's version of their row.
	overwritten int
}

// columnName is a removed value that may have named its column.
type columnName struct {
	isInHeader bool
	// preceding covers the rows up to that of the name.
	preceding columnCounts
}

func (n columnName) hasReplacedValues(total columnCounts) bool {
	unchanged, removed, overwritten := total.unchanged-n.preceding.unchanged, total.removed-n.preceding.removed, total.overwritten-n.preceding.overwritten
	if n.isInHeader {
		return unchanged == 0 || overwritten > 0
	}
	return unchanged == 0 && removed >= 2 || overwritten > max(unchanged, 1)
}

// hasReplacedColumn reports whether only changed has replaced the name of a column, and a value or every row below it.
// A title can be as wide as the header, and a first row whose first field has a digit can be data, so a name in such a row needs most values replaced.
func hasReplacedColumn(changed, other *alignment, base, changedShape tableShape) bool {
	names, totals := map[int]map[string]columnName{}, []columnCounts{}
	getNewRows := sync.OnceValue(func() map[int][]string { return pairRows(changed, base.header, changedShape.header) })
	var newRows map[int][]string
	for index, fields := range changed.base.listRows() {
		id := changed.base.ids[index]
		isRemoved := changed.counts[id] == 0
		mayHaveNames := isRemoved && other.counts[id] > 0 && (index == base.headerIndex || index <= maxHeaderIndex && !hasDigit(changed.base.getLine(index).text))
		totals = append(totals, make([]columnCounts, max(0, len(fields)-len(totals)))...)
		if newRows == nil && len(names) > 0 {
			newRows = getNewRows()
		}
		newFields := newRows[index]
		if newFields != nil && newFields[0] != fields[0] {
			// The second field alone is weak evidence, so it counts only for the column that cannot be its own key.
			totals[0].overwritten++
			newFields = nil
		}
		for column, value := range fields {
			total := &totals[column]
			if newFields != nil && getField(newFields, column) != value {
				total.overwritten++
			}
			switch {
			case value == "":
				continue
			case isRemoved:
				total.removed++
			default:
				total.unchanged++
			}
			if !mayHaveNames {
				continue
			}
			if names[column] == nil {
				names[column] = map[string]columnName{}
			}
			names[column][value] = columnName{isInHeader: index == base.headerIndex && !hasDigit(fields[0]), preceding: *total}
		}
	}
	for _, fields := range changed.side.listRows() {
		for column, value := range fields {
			delete(names[column], value)
		}
	}
	for column, candidates := range names {
		for _, name := range candidates {
			if name.hasReplacedValues(totals[column]) {
				return true
			}
		}
	}
	return hasReplacedColumnBelowTitle(changed, other, base, getNewRows)
}

// pairRows maps the index of each row that changed has removed to the fields of the added row that is its new version.
// Rows are paired by their leading fields, the longest key first, or else by their second field. Rows with one key are paired in order.
// A column whose name differs in oldHeader and newHeader extends no key, since its values may have been replaced.
func pairRows(changed *alignment, oldHeader, newHeader []string) map[int][]string {
	newRows, isPaired := map[int][]string{}, map[int]bool{}
	for _, keyColumns := range [][]int{{0, 1, 2}, {0, 1}, {0}, {1}} {
		getKey := func(fields []string) (key [3]string) {
			for _, column := range keyColumns {
				if column == keyColumns[0] || getField(oldHeader, column) == getField(newHeader, column) {
					key[column] = getField(fields, column)
				}
			}
			return key
		}
		addedIndexes := map[[3]string][]int{}
		for index, fields := range changed.side.listRows() {
			if key := getKey(fields); changed.baseCounts[changed.side.ids[index]] == 0 && !isPaired[index] {
				addedIndexes[key] = append(addedIndexes[key], index)
			}
		}
		for index, fields := range changed.base.listRows() {
			key := getKey(fields)
			if indexes := addedIndexes[key]; len(indexes) > 0 && changed.counts[changed.base.ids[index]] == 0 && newRows[index] == nil {
				addedIndexes[key], isPaired[indexes[0]] = indexes[1:], true
				newRows[index] = changed.side.getFields(indexes[0])
			}
		}
	}
	return newRows
}

const digits = "0123456789"

func hasDigit(text string) bool {
	return strings.ContainsAny(text, digits)
}
