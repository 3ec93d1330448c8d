package textmerge

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A row can get its meaning from earlier ones: from a heading or, for its leading empty fields, from the last row that has
// them, which is how a spreadsheet exports merged cells. A new row belongs to the group of the nearest preceding row that
// neither side has inserted, moved or deleted, so only the rows after that one can change its group.

// minCenteredValueCount is the number of values in a full row from which a heading can have an empty first field.
const minCenteredValueCount = 3

// keyForm classifies a first field.
type keyForm uint8

const (
	formWords       keyForm = iota // Camera
	formNumber                     // 12A
	formDate                       // 2027-05-04
	formCode                       // A001
	formNamedNumber                // Day 2
)

func getKeyForm(field string) keyForm {
	switch index := strings.IndexAny(field, digits); {
	case index < 0:
		return formWords
	case index == 0 && strings.ContainsAny(field, "-/"):
		return formDate
	case index == 0:
		return formNumber
	case field[index-1] == ' ':
		return formNamedNumber
	}
	return formCode
}

// grouping finds the groups of rows in each version of one merge.
type grouping struct {
	first, second *alignment
	// isRelocated has the rows that a side has inserted, moved or deleted.
	isRelocated map[lineID]bool
	// dataForm and dataValueCount describe the last of the result's rows with the most values.
	dataForm       keyForm
	dataValueCount int
	// hasLoneHeadings reports that a row with one value is a heading, even if its first field is like those of the full rows.
	hasLoneHeadings bool
	// mayBeHeading has the result of findHeadingShapes.
	mayBeHeading map[rowShape]bool
}

// groupedRow is a row with hashes of its relocated headings, and of the values that it inherits from relocated rows.
type groupedRow struct {
	id                       lineID
	headingsHash, valuesHash uint64
}

// hasRegroupedRow reports whether result lacks a row that a side has inserted, in the group that this side has it in.
func hasRegroupedRow(first, second *alignment, result *document, headerIndex int) bool {
	g := grouping{first: first, second: second, isRelocated: map[lineID]bool{}}
	for _, e := range slices.Concat(first.edits, second.edits) {
		if !e.isLineEdit() {
			for _, id := range slices.Concat(first.base.ids[e.from.start:e.from.end], e.getNewIDs()) {
				g.isRelocated[id] = true
			}
		}
	}
	if len(g.isRelocated) == 0 {
		return false
	}
	g.hasLoneHeadings = hasLoneHeadings(first.base, headerIndex) || haveBothInsertedGroups(first, second)
	g.mayBeHeading = findHeadingShapes(headerIndex, first.base, first.side, second.side)
	for _, fields := range result.listRows() {
		if valueCount := countValues(fields); valueCount >= g.dataValueCount {
			g.dataForm, g.dataValueCount = getKeyForm(fields[0]), valueCount
		}
	}
	resultRows := g.countRows(result)
	for _, own := range []*alignment{first, second} {
		for row, count := range g.countRows(own.side) {
			deletedCount := max(0, own.baseCounts[row.id]-min(first.counts[row.id], second.counts[row.id]))
			if own.counts[row.id] > own.baseCounts[row.id] && count > int(deletedCount)+resultRows[row] {
				return true
			}
		}
	}
	return false
}

// hasLoneHeadings reports whether the first row below the header has one value, and a fuller row follows each such row.
func hasLoneHeadings(table *document, headerIndex int) (hasHeading bool) {
	followsHeading := false
	for index, fields := range table.listRows() {
		valueCount := countValues(fields)
		if index <= headerIndex || valueCount == 0 {
			continue
		}
		if valueCount == 1 && followsHeading || valueCount > 1 && !hasHeading {
			return false
		}
		hasHeading, followsHeading = true, valueCount == 1
	}
	return hasHeading && !followsHeading
}

// rowShape is the form of a row's first field, and a hash of the columns that it fills.
type rowShape struct {
	form        keyForm
	columnsHash uint64
}

func getRowShape(fields []string) rowShape {
	shape := rowShape{form: getKeyForm(fields[0])}
	for column, value := range fields {
		if value != "" {
			shape.columnsHash = bits.RotateLeft64(shape.columnsHash, 7) ^ uint64(column+1)
		}
	}
	return shape
}

// findHeadingShapes maps to true each shape whose rows, unless they end a table, are always followed by a fuller
// row with another form of first field. Nothing then shows that they are data, so a merge keeps rows from moving below one.
func findHeadingShapes(headerIndex int, tables ...*document) map[rowShape]bool {
	mayBeHeading := map[rowShape]bool{}
	for _, table := range tables {
		var previous rowShape
		previousCount := 0
		for index, fields := range table.listRows() {
			valueCount := countValues(fields)
			if index <= headerIndex || valueCount == 0 {
				continue
			}
			if wasCandidate, isSeen := mayBeHeading[previous]; previousCount > 0 && (wasCandidate || !isSeen) {
				mayBeHeading[previous] = valueCount > previousCount && getKeyForm(fields[0]) != previous.form
			}
			if previous, previousCount = getRowShape(fields), valueCount; fields[0] == "" {
				previousCount = 0 // It inherits its leading fields.
			}
		}
	}
	return mayBeHeading
}

// haveBothInsertedGroups reports whether each side has inserted, at one index, a row with one value and a fuller row after it.
func haveBothInsertedGroups(first, second *alignment) bool {
	insertsGroup := func(e edit) bool {
		for index := e.to.start + 1; e.isInsertion() && index < e.to.end; index++ {
			if countValues(e.side.getFields(index-1)) == 1 && countValues(e.side.getFields(index)) > 1 {
				return true
			}
		}
		return false
	}
	return slices.ContainsFunc(first.edits, func(own edit) bool {
		index, exists := slices.BinarySearchFunc(second.edits, own, compareEdits)
		return exists && insertsGroup(own) && insertsGroup(second.edits[index])
	})
}

// isHeading tells a heading from a row that is not filled in, whose first field is like those of the full rows.
func (g *grouping) isHeading(fields []string) bool {
	valueCount, form := countValues(fields), getKeyForm(fields[0])
	switch {
	case valueCount >= g.dataValueCount:
		return false
	case g.mayBeHeading[getRowShape(fields)]:
		return true
	case fields[0] == "":
		return valueCount == 1 && g.hasLoneHeadings && g.dataValueCount >= minCenteredValueCount
	case form == g.dataForm:
		return valueCount == 1 && g.hasLoneHeadings && (form == formWords || form == formNamedNumber)
	}
	// Scenes such as 12 and A12 share a column.
	mayBeKey := g.dataForm == formWords || g.dataForm == formNamedNumber || form == formNumber || form == formCode
	return valueCount == 1 || valueCount <= max(2, g.dataValueCount/2) && !mayBeKey
}

// countRows counts the relocated rows of table that are no headings.
func (g *grouping) countRows(table *document) map[groupedRow]int {
	counts, headings := map[groupedRow]int{}, xxhash.New()
	var previous []uint64
	for index, fields := range table.listRows() {
		switch id := table.ids[index]; {
		case countValues(fields) == 0:
		case !g.isRelocated[id]:
			headings.Reset()
			previous = nil
		case g.isHeading(fields):
			_, _ = headings.WriteString(strings.Join(fields, "\x00")) // A Digest never fails.
			previous = nil
		default:
			previous = g.inheritValues(id, fields, previous)
			row := groupedRow{id: id, headingsHash: headings.Sum64()}
			for _, hash := range previous {
				row.valuesHash = bits.RotateLeft64(row.valuesHash, 1) + hash
			}
			counts[row]++
		}
	}
	return counts
}

// inheritValues returns the hash of each of fields, and takes those of the leading empty ones from previous. A row that
// both sides have added appears once in the result, so it inherits each empty field before its last value.
func (g *grouping) inheritValues(id lineID, fields []string, previous []uint64) []uint64 {
	isShared := min(g.first.counts[id], g.second.counts[id]) > g.first.baseCounts[id]
	hashes, valueCount, seenCount := make([]uint64, len(fields)), countValues(fields), 0
	for column, value := range fields {
		if value != "" {
			hashes[column], seenCount = xxhash.Sum64String(value), seenCount+1
		} else if column < len(previous) && (seenCount == 0 || isShared && seenCount < valueCount) {
			hashes[column] = previous[column]
		}
	}
	return hashes
}

// hasRowsAtOneIndexAboveHeader reports whether both sides have inserted different rows at one index above the header and
// the first row with several values, of which one may be a header or a title. Their order decides which row names the columns.
func hasRowsAtOneIndexAboveHeader(first, second *alignment, headerIndex int) bool {
	for index, fields := range first.base.listRows() {
		if index >= headerIndex || countValues(fields) > 1 {
			headerIndex = index
			break
		}
	}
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
