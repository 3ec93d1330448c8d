package textmerge

import "strings"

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
// A title can be as wide as the header, and a row with digits can be data, so a name in such a row needs most values replaced.
func hasReplacedColumn(changed, other *alignment, headerIndex int) bool {
	names, totals := map[int]map[string]columnName{}, []columnCounts{}
	byFirstField, bySecondField := rowMatcher{changed: changed, keyColumn: 0}, rowMatcher{changed: changed, keyColumn: 1}
	for index, fields := range changed.base.listRows() {
		id := changed.base.ids[index]
		isRemoved := changed.counts[id] == 0
		hasDigit := strings.ContainsAny(changed.base.getLine(index).text, "0123456789")
		mayHaveNames := isRemoved && other.counts[id] > 0 && (index == headerIndex || !hasDigit && index <= maxHeaderIndex)
		totals = append(totals, make([]columnCounts, max(0, len(fields)-len(totals)))...)
		var newFields []string
		if isRemoved && len(names) > 0 {
			if newFields = byFirstField.takeRow(fields); newFields == nil && bySecondField.takeRow(fields) != nil {
				totals[0].overwritten++
			}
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
			names[column][value] = columnName{isInHeader: index == headerIndex && !hasDigit, preceding: *total}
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
	return false
}

// rowMatcher pairs the rows that a side has removed with those that it has added, by the field in keyColumn and then in order.
type rowMatcher struct {
	changed      *alignment
	keyColumn    int
	addedIndexes map[string][]int
}

// takeRow returns the fields of the next added row with the key of oldFields, or nil.
func (m *rowMatcher) takeRow(oldFields []string) []string {
	side := m.changed.side
	if m.addedIndexes == nil {
		m.addedIndexes = map[string][]int{}
		for index, fields := range side.listRows() {
			if key := getField(fields, m.keyColumn); m.changed.baseCounts[side.ids[index]] == 0 {
				m.addedIndexes[key] = append(m.addedIndexes[key], index)
			}
		}
	}
	key := getField(oldFields, m.keyColumn)
	indexes := m.addedIndexes[key]
	if len(indexes) == 0 {
		return nil
	}
	m.addedIndexes[key] = indexes[1:]
	return side.dialect.appendFields(nil, side.getLine(indexes[0]).text)
}
