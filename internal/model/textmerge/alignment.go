package textmerge

import (
	"cmp"
	"fmt"
	"slices"
)

// A diff is one of several alignments of a side with the base, and the author may have meant another. That matters
// only where an edit of the other side depends on it. So each edit names the base lines that give it its position,
// and the other side must have each of those at a certain index.
//
// An anchor is an unchanged, non-blank line that the base and the side each have once. A region is the lines between
// two consecutive anchors. A repeated line has a certain index only in a region without edits.

// regionState says which edits of a side the region of a base line has.
type regionState uint8

const (
	regionUnchanged regionState = iota
	regionShared                // only edits that the other side made too
	regionChanged
)

// alignedLine describes what one side did to a base line.
type alignedLine struct {
	// editNumber is 1 plus the index of the edit that replaces the line, or 0.
	editNumber int32
	region     regionState
	// isUncertain marks an unchanged line that the diff may have matched by chance, even if it is blank or unique.
	isUncertain bool
}

// alignment relates one side to the base.
type alignment struct {
	base, side         *document
	baseCounts, counts []int32
	edits              []edit
	lines              []alignedLine
	revisions          revisionIndex
	// dataEnd is the index after the last row of a table that has a value.
	dataEnd int
}

func newAlignment(base, side *document, baseCounts []int32) *alignment {
	return &alignment{base: base, side: side, baseCounts: baseCounts, counts: countIDs(side.ids, len(baseCounts)), edits: findEdits(base, side, len(baseCounts))}
}

func (a *alignment) isRepeated(index int) bool {
	id := a.base.ids[index]
	return a.baseCounts[id] > 1 || a.counts[id] > 1
}

func (a *alignment) isDistinct(index int) bool { return !a.isRepeated(index) && !a.base.isBlank(index) }

// checkAlignments returns an error if another plausible alignment of a side would give another result.
func checkAlignments(format Format, first, second *alignment) error {
	markSharedEdits(first.edits, second.edits)
	for _, pair := range [][2]*alignment{{first, second}, {second, first}} {
		own, other := pair[0], pair[1]
		other.classifyLines(format)
		if format == FormatLines {
			other.markNeighborsOfMovedLines()
		} else {
			other.dataEnd = other.base.findDataEnd()
		}
		other.revisions = revisionIndex{alignment: other}
		for _, current := range own.edits {
			if !other.hasCertainPosition(format, current, own) {
				return fmt.Errorf("one changes line %d of their common version, whose position in the other is ambiguous", current.from.start+1)
			}
		}
	}
	return nil
}

func markSharedEdits(first, second []edit) {
	for index := range first {
		otherIndex, exists := slices.BinarySearchFunc(second, first[index], compareEdits)
		if exists && first[index].equals(second[otherIndex]) {
			first[index].isShared, second[otherIndex].isShared = true, true
		}
	}
}

func (a *alignment) classifyLines(format Format) {
	a.lines = make([]alignedLine, len(a.base.ids))
	for editIndex, current := range a.edits {
		for index := current.from.start; index < current.from.end; index++ {
			a.lines[index].editNumber = int32(editIndex + 1)
		}
	}
	start, edits, editCount := 0, a.edits, 0
	for end := range len(a.lines) + 1 {
		if end < len(a.lines) && (a.lines[end].editNumber != 0 || !a.isDistinct(end)) {
			continue
		}
		for editCount < len(edits) && edits[editCount].from.end <= end {
			editCount++
		}
		if format == FormatLines && editCount > 0 && editCount < len(edits) && a.mayBeMovedLine(end, edits[editCount-1], edits[editCount]) {
			continue
		}
		if editCount > 0 {
			a.markRegion(span{start, end}, edits[:editCount])
		}
		start, edits, editCount = end+1, edits[editCount:], 0
	}
}

// mayBeMovedLine reports whether the line at index is all the text between two edits, of which one adds lines and the
// other removes some. It may then itself have moved past them.
func (a *alignment) mayBeMovedLine(index int, before, after edit) bool {
	isEmpty := func(gap span) bool { return gap.length() <= 0 || gap.length() == 1 && a.base.isBlank(gap.start) }
	return isEmpty(span{before.extent.end, index}) && isEmpty(span{index + 1, after.extent.start}) &&
		cmp.Compare(before.to.length(), before.from.length())*cmp.Compare(after.to.length(), after.from.length()) < 0
}

func (a *alignment) markRegion(region span, edits []edit) {
	state := regionShared
	if slices.ContainsFunc(edits, func(current edit) bool { return !current.isShared }) {
		state = regionChanged
	}
	for index := region.start; index < region.end; index++ {
		current := &a.lines[index]
		current.region = state
		current.isUncertain = state == regionChanged && index >= edits[0].from.end && index < edits[len(edits)-1].from.start
	}
}

// markNeighborsOfMovedLines marks the lines from each moved line to the next distinct ones. Where headings are
// renumbered, the diff cannot tell whether they moved past the text or the text past them.
func (a *alignment) markNeighborsOfMovedLines() {
	for movedIndex, id := range a.base.ids {
		if a.lines[movedIndex].editNumber == 0 || a.counts[id] == 0 || !a.isDistinct(movedIndex) || a.getEdit(movedIndex).isShared {
			continue
		}
		for _, step := range []int{-1, 1} {
			for index := movedIndex + step; a.base.hasLine(index); index += step {
				if a.lines[index].isUncertain = true; a.isDistinct(index) {
					break
				}
			}
		}
	}
}

// getEdit returns the edit that replaces the base line at index, which must exist.
func (a *alignment) getEdit(index int) edit { return a.edits[a.lines[index].editNumber-1] }

// hasCertainPosition reports whether e, an edit of author, has only one plausible position in the side of a.
func (a *alignment) hasCertainPosition(format Format, e edit, author *alignment) bool {
	if format != FormatLines && e.isInsertion() && (e.from.end == len(a.lines) || e.from.end == a.dataEnd) {
		return true // An appended row belongs to no other row.
	}
	hasDistinctLine, hasRepeatedLine := false, false
	for index := e.extent.start; index < e.extent.end; index++ {
		if !a.hasCertainIndex(index, e) {
			return false
		}
		hasDistinctLine = hasDistinctLine || author.isDistinct(index)
		hasRepeatedLine = hasRepeatedLine || !author.isDistinct(index) && !a.base.isSeparator(index)
	}
	if hasDistinctLine && (e.to.length() == 0 || !hasRepeatedLine && e.to.length() <= e.from.length()) {
		return true
	}
	// Added lines get their position from the lines around them.
	for _, neighbor := range []struct{ index, step int }{{e.extent.start - 1, -1}, {e.extent.end, 1}} {
		for index := neighbor.index; a.base.hasLine(index); index += neighbor.step {
			if !a.hasCertainIndex(index, e) || format == FormatLines && index == neighbor.index && a.lacksCounterpart(index) {
				return false
			}
			if hasDistinctLine || !a.base.isSeparator(index) {
				break
			}
		}
	}
	return true
}

// lacksCounterpart reports whether this side alone deleted the base line at index, or replaced it as part of a block.
func (a *alignment) lacksCounterpart(index int) bool {
	return a.lines[index].editNumber != 0 && !a.getEdit(index).isLineEdit() && !a.getEdit(index).isShared
}

// hasCertainIndex reports whether every plausible alignment agrees on the base line at index, on which e depends.
func (a *alignment) hasCertainIndex(index int, e edit) bool {
	switch current := a.lines[index]; {
	case current.editNumber == 0 && current.isUncertain:
		return false
	case a.base.isSeparator(index):
		return true
	case !a.isDistinct(index):
		return current.region == regionUnchanged || current.region == regionShared && e.isShared
	case e.isShared && e.to.length() == 0 && current.region == regionChanged:
		return false // Another edit in the region may be a revision of this line.
	default:
		return current.editNumber == 0 || !a.revisions.mayBeElsewhere(index)
	}
}
