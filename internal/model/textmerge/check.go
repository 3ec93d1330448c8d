package textmerge

import (
	"errors"
	"fmt"
	"slices"
)

// checkResult returns an error if edits that do not overlap contradict each other in result.
func (m *merger) checkResult(result *document, idCount int) error {
	if m.first.dialect != m.second.dialect {
		return errors.New("their field delimiters differ")
	}
	if len(result.ids) != m.lineCount {
		return errors.New("an unclosed quote or a carriage return would join lines of both")
	}
	if err := m.checkMovedLines(result, idCount); err != nil || m.format == FormatLines {
		return err
	}
	first, second, merged := getShape(m.format, m.first), getShape(m.format, m.second), getShape(m.format, result)
	isHeaderEdited := !slices.Contains(m.base.ids, first.headerID) || !slices.Contains(m.base.ids, second.headerID)
	if !first.hasFieldCountsOf(merged) && !second.hasFieldCountsOf(merged) || isHeaderEdited && hasMovedColumn(first.header, second.header) {
		return errors.New("their columns differ")
	}
	if first.repeatedKey == "" && second.repeatedKey == "" && merged.repeatedKey != "" {
		return fmt.Errorf("two rows would have %q in the first column", merged.repeatedKey)
	}
	return nil
}

// checkMovedLines finds a line that one side moved, and that the other deleted or moved elsewhere. A diff shows both
// as the same deletion, so the line would return or appear twice.
func (m *merger) checkMovedLines(result *document, idCount int) error {
	base, merged := countIDs(m.base.ids, idCount), countIDs(result.ids, idCount)
	first, second := countIDs(m.first.ids, idCount), countIDs(m.second.ids, idCount)
	for index, id := range m.base.ids {
		if max(base[id], first[id], second[id]) == 1 && merged[id] != min(first[id], second[id]) && !m.base.isBlank(index) {
			return fmt.Errorf("one moves line %d of their common version, and the other moves or removes it", index+1)
		}
	}
	return nil
}

// tableShape has the properties of a table that a merge must preserve.
type tableShape struct {
	header      []string
	headerID    lineID
	fieldCounts map[int]bool
	// repeatedKey is a value that the first column has twice, or empty.
	repeatedKey string
}

func getShape(format Format, table *document) tableShape {
	shape := tableShape{fieldCounts: map[int]bool{}}
	keys := make(map[string]bool, len(table.ids))
	var fields []string
	for index, id := range table.ids {
		if table.isBlank(index) {
			continue
		}
		fields = table.dialect.appendFields(fields[:0], table.getLine(index).text)
		if shape.header == nil && (format != FormatALE || keys["Column"]) {
			shape.header, shape.headerID = slices.Clone(fields), id
		}
		shape.fieldCounts[len(fields)] = true
		if keys[fields[0]] && shape.repeatedKey == "" {
			shape.repeatedKey = fields[0]
		}
		keys[fields[0]] = true
	}
	return shape
}

func (s tableShape) hasFieldCountsOf(other tableShape) bool {
	for count := range other.fieldCounts {
		if !s.fieldCounts[count] {
			return false
		}
	}
	return true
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
