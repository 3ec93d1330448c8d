package textmerge

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A title with as many values as the header is taken for the header. The rows after it are therefore tested for names too.

const (
	// maxWideTitleCount bounds such titles.
	maxWideTitleCount = 4
	// A value is frequent if its count is at least that of all values of its column, divided by frequentValueDivisor.
	frequentValueDivisor = 3
)

// fieldChange is a field of a base, and that field in one side's version of its row.
type fieldChange struct{ oldValue, newValue string }

func (c fieldChange) isOverwritten() bool { return c.oldValue != c.newValue }

// hasReplacedColumnBelowTitle is hasReplacedColumn for the names in the first rows after base.header.
func hasReplacedColumnBelowTitle(changed, other *alignment, base tableShape, getNewRows func() map[int][]string) bool {
	type possibleName struct {
		index  int
		titles []string
	}
	// columns has the non-empty fields of each column from its first possible name on.
	columns, names := map[int][]fieldChange{}, map[int][]possibleName{}
	var leadingRows [][]string
	for index, fields := range changed.base.listRows() {
		if index <= base.headerIndex {
			continue
		}
		id, isLeading, newFields := changed.base.ids[index], len(leadingRows) < maxWideTitleCount, fields
		if !isLeading && len(columns) == 0 {
			return false
		}
		if changed.counts[id] == 0 && getNewRows()[index] != nil {
			newFields = getNewRows()[index]
		}
		mayBeHeader := isLeading && other.counts[id] > 0 && !hasDigit(fields[0]) && !slices.ContainsFunc(fields, isNumber)
		for column, value := range fields {
			change := fieldChange{value, getField(newFields, column)}
			if mayBeHeader && change.isOverwritten() && hasLetter(change.oldValue) && hasLetter(change.newValue) {
				if len(names) == 0 {
					// The renamed column must not pair the rows below it.
					newRows := pairRows(changed, fields, newFields)
					getNewRows = func() map[int][]string { return newRows }
				}
				name := possibleName{index: len(columns[column])}
				for _, row := range leadingRows {
					name.titles = append(name.titles, getField(row, column))
				}
				names[column] = append(names[column], name)
			}
			if names[column] != nil && change != (fieldChange{}) {
				columns[column] = append(columns[column], change)
			}
		}
		if isLeading {
			leadingRows = append(leadingRows, slices.Clone(fields))
		}
	}
	for column, changes := range columns {
		for _, name := range names[column] {
			if isReplacedColumn(name.titles, changes[name.index], changes[name.index+1:]) {
				return true
			}
		}
	}
	return false
}

// isReplacedColumn reports whether titles and name are unlike the values below them, and those are overwritten. Two columns of marks,
// or of a few repeated values, can agree in most rows by chance, so one overwritten value suffices there.
func isReplacedColumn(titles []string, name fieldChange, values []fieldChange) bool {
	counts := map[string]int{}
	var valueCount, maxCount, overwrittenCount int
	areNumbers := true
	for _, change := range values {
		if change.isOverwritten() {
			overwrittenCount++
		}
		for _, value := range slices.Compact([]string{change.oldValue, change.newValue}) {
			if value != "" {
				counts[value]++
				valueCount, maxCount, areNumbers = valueCount+1, max(maxCount, counts[value]), areNumbers && !hasLetter(value)
			}
		}
	}
	isValue := func(text string) bool { return counts[text] > 0 && hasLetter(text) }
	isData := func(title string) bool { return isValue(title) || title == name.oldValue || title == name.newValue }
	if overwrittenCount == 0 || isValue(name.oldValue) || isValue(name.newValue) || slices.ContainsFunc(titles, isData) {
		return false
	}
	isRepeated := func(change fieldChange) bool { return max(counts[change.oldValue], counts[change.newValue]) > 1 }
	isUniqueAndUnchanged := func(change fieldChange) bool {
		return !change.isOverwritten() && !isRepeated(change) && !isMark(change.oldValue)
	}
	hasFrequentValue := maxCount >= max(2, valueCount/frequentValueDivisor)
	switch {
	case overwrittenCount > max(1, len(values)/2):
		return true
	case areNumbers:
		return hasFrequentValue || !slices.ContainsFunc(values, isUniqueAndUnchanged)
	}
	return slices.ContainsFunc(values, func(change fieldChange) bool {
		return change.isOverwritten() && (hasFrequentValue && isRepeated(change) || isMark(change.oldValue+change.newValue))
	})
}

// isMark reports whether text is one character, which two columns easily have by chance.
func isMark(text string) bool { return utf8.RuneCountInString(text) == 1 }

func isNumber(text string) bool { return hasDigit(text) && !hasLetter(text) }

func hasLetter(text string) bool { return strings.ContainsFunc(text, unicode.IsLetter) }
