package textmerge

import (
	"slices"
	"strings"
)

// A row can get its meaning from an earlier one: from a heading, which has one value, or, if its first field is empty,
// from the last row that has one. That is how a spreadsheet exports merged cells.

// minGroupedValueCount is the number of values that a row needs to show that the row with one value above it is a heading.
const minGroupedValueCount = 3

// groupedRow is a row with the values that it inherits.
type groupedRow struct {
	id                  lineID
	heading, firstField string
}

// hasRegroupedRow reports whether result lacks a row that own has inserted, in the group that own has it in.
// A heading or a first field that other has edited in place still names the same group.
func hasRegroupedRow(own, other *alignment, result *document, hasHeadings bool) bool {
	insertions := slices.DeleteFunc(slices.Clone(own.edits), func(e edit) bool { return e.to.length() <= e.from.length() })
	if len(insertions) == 0 {
		return false
	}
	originals := map[lineID][]string{}
	for _, e := range other.edits {
		if e.isLineEdit() && own.counts[e.getNewIDs()[0]] == 0 {
			originals[e.getNewIDs()[0]] = other.base.getFields(e.from.start)
		}
	}
	ownRows := listGroupedRows(own.side, nil, hasHeadings)
	// surplus has the count of each inserted row in own, minus those in the base and the result.
	surplus := map[groupedRow]int{}
	for _, e := range insertions {
		for _, row := range ownRows[e.to.start:e.to.end] {
			surplus[row] = 0
		}
	}
	addCounts := func(rows []groupedRow, step int) {
		for _, row := range rows {
			if _, isInserted := surplus[row]; isInserted {
				surplus[row] += step
			}
		}
	}
	addCounts(ownRows, 1)
	addCounts(listGroupedRows(own.base, nil, hasHeadings), -1)
	addCounts(listGroupedRows(result, originals, hasHeadings), -1)
	for row, missingCount := range surplus {
		if missingCount > 0 && row != (groupedRow{}) {
			return true
		}
	}
	return false
}

// listGroupedRows returns an element for each line of table, which is zero for a blank one. originals replaces the fields of some rows.
func listGroupedRows(table *document, originals map[lineID][]string, hasHeadings bool) []groupedRow {
	rows := make([]groupedRow, len(table.ids))
	var heading, firstField string
	for index, fields := range table.listRows() {
		id := table.ids[index]
		if original := originals[id]; original != nil {
			fields = original
		}
		switch {
		case countValues(fields) == 0:
		case hasHeadings && mayBeHeading(fields):
			heading, firstField = strings.Join(fields, ""), ""
		case fields[0] != "":
			rows[index], firstField = groupedRow{id: id, heading: heading}, fields[0]
		default:
			rows[index] = groupedRow{id, heading, firstField}
		}
	}
	return rows
}

// mayBeHeading is false for a lone integer, which is a row that nobody has filled in yet.
func mayBeHeading(fields []string) bool {
	return countValues(fields) == 1 && strings.Trim(strings.Join(fields, ""), "0123456789") != ""
}

// hasRowsAtOneIndexAboveHeader reports whether both sides have inserted different rows at one index up to headerIndex,
// of which one may be a header or a title. Their order decides which row names the columns.
func hasRowsAtOneIndexAboveHeader(first, second *alignment, headerIndex int) bool {
	for _, own := range first.edits {
		if own.from.start > headerIndex {
			break
		}
		if slices.ContainsFunc(second.edits, func(other edit) bool {
			return own.isInsertion() && other.from == own.from && own.getNewIDs()[0] != other.getNewIDs()[0] &&
				(!hasDigit(own.side.getFields(own.to.start)[0]) || !hasDigit(other.side.getFields(other.to.start)[0]))
		}) {
			return true
		}
	}
	return false
}
