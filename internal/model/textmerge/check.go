package textmerge

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
)

// checkResult returns an error if edits that do not overlap contradict each other in result.
func (m *merger) checkResult(result *document, first, second *alignment, idCount int) error {
	if m.first.dialect != m.second.dialect {
		return errors.New("their field delimiters differ")
	}
	if len(result.ids) != m.lineCount {
		return errors.New("an unclosed quote or a carriage return would join lines of both")
	}
	counts := countIDs(result.ids, idCount)
	if err := checkMovedLines(first, second, counts); err != nil {
		return err
	}
	if m.format != FormatLines {
		if err := checkTable(m.format, first, second, result); err != nil {
			return err
		}
	}
	for _, pair := range [][2]*alignment{{first, second}, {second, first}} {
		if err := checkAddedLines(m.format, pair[0], pair[1], counts); err != nil {
			return err
		}
	}
	return checkAlignments(m.format, first, second)
}

// checkMovedLines finds a line that one side moved, and that the other deleted or moved elsewhere. A diff shows both
// as the same deletion, so the line would return or appear twice.
func checkMovedLines(first, second *alignment, resultCounts []int32) error {
	for index, id := range first.base.ids {
		if first.isDistinct(index) && second.isDistinct(index) && resultCounts[id] != min(first.counts[id], second.counts[id]) {
			return fmt.Errorf("one moves line %d of their common version, and the other moves or removes it", index+1)
		}
	}
	return nil
}

// checkAddedLines finds a line that both sides added at different indexes, and that would appear twice. In a text, two
// different lines may be changed to the same one.
func checkAddedLines(format Format, own, other *alignment, resultCounts []int32) error {
	for _, current := range own.edits {
		for index := current.to.start; index < current.to.end; index++ {
			id := own.side.ids[index]
			isAddition := format != FormatLines || own.baseCounts[id] == 0 && current.to.length() > current.from.length()
			if isAddition && resultCounts[id] > max(own.counts[id], other.counts[id]) && strings.ContainsFunc(own.side.getLine(index).text, isAlphanumeric) {
				return fmt.Errorf("both add one line, at line %d of their common version and at another", current.from.start+1)
			}
		}
	}
	return nil
}

func isAlphanumeric(character rune) bool { return unicode.In(character, unicode.Letter, unicode.Digit) }
