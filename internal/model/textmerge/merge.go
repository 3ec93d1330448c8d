package textmerge

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"
)

// ErrConflict is the class of every error of Merge.
var ErrConflict = errors.New("the versions do not merge")

// Merge returns a document with the changes that first and second each made to base. It may share memory with an argument.
func Merge(format Format, base, first, second []byte) ([]byte, error) {
	merged, err := mergeDocuments(format, base, first, second)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrConflict, err)
	}
	return merged, nil
}

func mergeDocuments(format Format, base, first, second []byte) ([]byte, error) {
	lines := lineTable{}
	var documents [3]*document
	for index, data := range [][]byte{base, first, second} {
		var err error
		if documents[index], err = lines.parseDocument(format, data, maxMergedLineCount); err != nil {
			return nil, err
		}
	}
	switch {
	case bytes.Equal(base, first):
		return second, nil
	case bytes.Equal(base, second), bytes.Equal(first, second):
		return first, nil
	}
	m := merger{format: format, base: documents[0], first: documents[1], second: documents[2]}
	if !haveSameEncoding(m.first, m.second) {
		return nil, errors.New("their encodings differ")
	}
	m.lineEnding = chooseChanged(m.base.lineEnding, cmp.Or(m.first.lineEnding, m.base.lineEnding), cmp.Or(m.second.lineEnding, m.base.lineEnding))
	baseCounts := countIDs(m.base.ids, len(lines))
	firstAlignment, secondAlignment := newAlignment(m.base, m.first, baseCounts), newAlignment(m.base, m.second, baseCounts)
	if err := m.applyEdits(firstAlignment.edits, secondAlignment.edits); err != nil {
		return nil, err
	}
	if m.last.text == "" || !chooseChanged(m.base.lacksFinalEnding(), m.first.lacksFinalEnding(), m.second.lacksFinalEnding()) {
		m.output = append(m.output, m.last.ending...)
	}
	merged, err := encodeText(m.output, chooseChanged(m.base.mark, m.first.mark, m.second.mark))
	if err != nil {
		return nil, err
	}
	// The checks read the result as a program will, so they also see lines that only break in combination.
	result, err := lines.parseDocument(format, merged, maxMergedLineCount)
	if err != nil {
		return nil, err
	}
	return merged, m.checkResult(result, firstAlignment, secondAlignment, len(lines))
}

// chooseChanged merges one value: it returns that of the side that changed it, and first if both did.
func chooseChanged[Value comparable](base, first, second Value) Value {
	if first == base {
		return second
	}
	return first
}

// merger writes the result of a merge.
type merger struct {
	format              Format
	base, first, second *document
	// lineEnding is that of the result. With mixedEndings, each line keeps its own.
	lineEnding string
	// output lacks the ending of last, the line that was written last.
	output    []byte
	last      line
	lineCount int
	// baseIndex is the first base line that is neither written nor replaced. Adding an offset gives its index in a side.
	baseIndex, firstOffset, secondOffset int
}

func (m *merger) applyEdits(firstEdits, secondEdits []edit) error {
	if err := m.checkEdits(firstEdits, secondEdits); err != nil {
		return err
	}
	m.output = make([]byte, 0, max(len(m.first.text), len(m.second.text)))
	for len(firstEdits) > 0 || len(secondEdits) > 0 {
		order := len(secondEdits) - len(firstEdits)
		if len(firstEdits) > 0 && len(secondEdits) > 0 {
			order = compareEdits(firstEdits[0], secondEdits[0])
		}
		var first, second edit
		if order <= 0 {
			first, firstEdits = firstEdits[0], firstEdits[1:]
			m.firstOffset = m.skipReplaced(first)
		}
		if order >= 0 {
			second, secondEdits = secondEdits[0], secondEdits[1:]
			m.secondOffset = m.skipReplaced(second)
		}
		m.writeNewLines(first, second)
	}
	m.writeUnchanged(len(m.base.ids))
	return nil
}

// checkEdits returns an error for the first pair of edits that cannot both apply.
func (m *merger) checkEdits(firstEdits, secondEdits []edit) error {
	for _, first := range firstEdits {
		for len(secondEdits) > 0 && secondEdits[0].extent.end < first.extent.start {
			secondEdits = secondEdits[1:]
		}
		for _, second := range secondEdits {
			if second.extent.start > first.extent.end {
				break
			}
			areAddedRows := m.format != FormatLines && first.isInsertion() && second.isInsertion()
			if !areAddedRows && !first.equals(second) && first.conflictsWith(second) {
				return fmt.Errorf("both change line %d of their common version", max(first.from.start, second.from.start)+1)
			}
		}
	}
	return nil
}

// skipReplaced writes the base lines before e, passes those that it replaces, and returns the offset of its side after it.
func (m *merger) skipReplaced(e edit) int {
	m.writeUnchanged(e.from.start)
	m.baseIndex = e.from.end
	return e.to.end - m.baseIndex
}

// writeNewLines writes the new lines of two edits at one index, of which one may be empty, and a line that both have once.
//
// It always takes the lesser of the two next lines. Appended rows then get one order however the merges of three or more
// sides are grouped. If the order followed the sides, two partial merges could disagree, which looks like moved rows.
func (m *merger) writeNewLines(first, second edit) {
	// surplus counts how much more often a line was taken from first than from second.
	surplus, isPair := map[lineID]int{}, first.side != nil && second.side != nil
	for first.to.length() > 0 || second.to.length() > 0 {
		next, sign := &first, 1
		if first.to.length() == 0 || (second.to.length() > 0 && compareRows(second.side.getLine(second.to.start).text, first.side.getLine(first.to.start).text) < 0) {
			next, sign = &second, -1
		}
		id := next.side.ids[next.to.start]
		if sign*surplus[id] >= 0 {
			m.writeLine(next.side.getLine(next.to.start))
		}
		if next.to.start++; isPair {
			surplus[id] += sign
		}
	}
}

// compareRows orders rows by their text without quotes, and a shorter leading number first.
func compareRows(first, second string) int {
	countDigits := func(text string) int { return len(text) - len(strings.TrimLeft(text, "0123456789")) }
	first, second = strings.ReplaceAll(first[:min(len(first), maxComparedLength)], `"`, ""), strings.ReplaceAll(second[:min(len(second), maxComparedLength)], `"`, "")
	return cmp.Or(cmp.Compare(countDigits(first), countDigits(second)), cmp.Compare(first, second))
}

// writeUnchanged writes the base lines before end, each with the quoting and ending of a side that rewrote those.
func (m *merger) writeUnchanged(end int) {
	for ; m.baseIndex < end; m.baseIndex++ {
		base, first, second := m.base.getLine(m.baseIndex), m.first.getLine(m.baseIndex+m.firstOffset), m.second.getLine(m.baseIndex+m.secondOffset)
		m.writeLine(line{chooseChanged(base.text, first.text, second.text), chooseChanged(base.ending, first.ending, second.ending)})
	}
}

func (m *merger) writeLine(next line) {
	if m.lineEnding != mixedEndings {
		next.ending = m.lineEnding
	}
	next.ending = cmp.Or(next.ending, m.last.ending, "\n")
	m.output = append(append(m.output, m.last.ending...), next.text...)
	m.last = next
	m.lineCount++
}
