package textmerge

// contextLineCount is the number of unchanged lines that a hunk has on each side of a change.
const contextLineCount = 3

// LineKind says which of two compared documents have a line.
type LineKind int

// The kinds of lines.
const (
	LineUnchanged LineKind = iota
	LineRemoved
	LineAdded
)

// HunkLine is a line without its ending.
type HunkLine struct {
	Kind LineKind
	Text string
}

// Hunk is a group of nearby changes with the unchanged lines around them.
type Hunk struct {
	// OldIndex and NewIndex count the lines before the hunk in each document.
	OldIndex, NewIndex int
	Lines              []HunkLine
}

// Comparison has the differences between the lines of two documents. Encodings and line endings are not compared.
type Comparison struct {
	oldDocument, newDocument *document
	changes                  []change
}

// Compare compares two documents by lines. Its errors wrap ErrNotText.
func Compare(oldData, newData []byte) (Comparison, error) {
	lines := lineTable{}
	oldDocument, err := lines.parseDocument(FormatLines, oldData, MaxSize)
	if err != nil {
		return Comparison{}, err
	}
	newDocument, err := lines.parseDocument(FormatLines, newData, MaxSize)
	if err != nil {
		return Comparison{}, err
	}
	return Comparison{oldDocument, newDocument, findChanges(oldDocument.ids, newDocument.ids, len(lines))}, nil
}

// CountLines returns the numbers of removed and added lines.
func (c Comparison) CountLines() (removedCount, addedCount int) {
	for _, current := range c.changes {
		removedCount += current.from.length()
		addedCount += current.to.length()
	}
	return removedCount, addedCount
}

// GetHunks returns the hunks in order, cut off after maxLineCount lines in all.
func (c Comparison) GetHunks(maxLineCount int) (hunks []Hunk, isTruncated bool) {
	addLines := func(kind LineKind, source *document, lines span) {
		hunk := &hunks[len(hunks)-1]
		count := min(lines.length(), maxLineCount)
		for offset := range count {
			hunk.Lines = append(hunk.Lines, HunkLine{kind, source.getLine(lines.start + offset).text})
		}
		maxLineCount -= count
		isTruncated = isTruncated || count < lines.length() && kind != LineUnchanged
	}
	shownEnd := -1
	for index, current := range c.changes {
		if maxLineCount == 0 {
			return hunks, true
		}
		start := max(current.from.start-contextLineCount, 0, shownEnd)
		if start > shownEnd {
			hunks = append(hunks, Hunk{OldIndex: start, NewIndex: start + current.to.start - current.from.start})
		}
		shownEnd = min(current.from.end+contextLineCount, len(c.oldDocument.ids))
		if index+1 < len(c.changes) {
			shownEnd = min(shownEnd, c.changes[index+1].from.start)
		}
		addLines(LineUnchanged, c.oldDocument, span{start, current.from.start})
		addLines(LineRemoved, c.oldDocument, current.from)
		addLines(LineAdded, c.newDocument, current.to)
		addLines(LineUnchanged, c.oldDocument, span{current.from.end, shownEnd})
	}
	return hunks, isTruncated
}
