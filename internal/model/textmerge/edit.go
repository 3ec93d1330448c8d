package textmerge

import (
	"cmp"
	"slices"
)

// edit is a change that one side made to the base, in the smallest unit that merges by itself.
type edit struct {
	change
	side *document
	// extent has the base lines that the edit covers under any alignment with the same result.
	extent span
	// isShared marks an edit that both sides made.
	isShared bool
}

func (e edit) getNewIDs() []lineID { return e.side.ids[e.to.start:e.to.end] }

func (e edit) isInsertion() bool { return e.from.length() == 0 }

func (e edit) isLineEdit() bool { return e.from.length() == 1 && e.to.length() == 1 }

func (e edit) equals(other edit) bool {
	return e.from == other.from && slices.Equal(e.getNewIDs(), other.getNewIDs())
}

func compareEdits(first, second edit) int {
	return cmp.Or(cmp.Compare(first.from.start, second.from.start), cmp.Compare(first.from.end, second.from.end))
}

// conflictsWith reports whether applying both e and an unequal edit of the other side is ambiguous.
func (e edit) conflictsWith(other edit) bool {
	switch {
	case e.extent.end < other.extent.start || other.extent.end < e.extent.start:
		return false
	case e.extent.start < other.extent.end && other.extent.start < e.extent.end, e.isInsertion() && other.isInsertion():
		return true
	case e.isLineEdit() && other.isLineEdit():
		return false
	}
	// The edits are neighbors. A line that both add is probably one addition, which would appear twice.
	added := make(map[lineID]bool, e.to.length())
	for index := e.to.start; index < e.to.end; index++ {
		added[e.side.ids[index]] = !e.side.isBlank(index)
	}
	return slices.ContainsFunc(other.getNewIDs(), func(id lineID) bool { return added[id] })
}

// findEdits returns the edits from base to side, in order.
func findEdits(base, side *document, idCount int) []edit {
	changes := findChanges(base.ids, side.ids, idCount)
	edits := make([]edit, 0, len(changes))
	for _, whole := range changes {
		for _, part := range splitChange(whole, base, side) {
			edits = append(edits, edit{change: part, side: side})
		}
	}
	for index := range edits {
		bounds := span{0, len(base.ids)}
		if index > 0 {
			bounds.start = edits[index-1].from.end
		}
		if index+1 < len(edits) {
			bounds.end = edits[index+1].from.start
		}
		edits[index].extent = getExtent(edits[index].change, base.ids, side.ids, bounds)
	}
	return edits
}

// splitChange separates the lines at both ends of c that were revised, not replaced. A side that revised a row and
// appended another has then made two edits, of which the other side may have made one.
func splitChange(c change, base, side *document) []change {
	var head, tail []change
	for c.from.length() > 0 && c.to.length() > 0 {
		first := change{span{c.from.start, c.from.start + 1}, span{c.to.start, c.to.start + 1}}
		last := change{span{c.from.end - 1, c.from.end}, span{c.to.end - 1, c.to.end}}
		firstSimilarity := getSimilarity(base.getLine(first.from.start).text, side.getLine(first.to.start).text)
		lastSimilarity := getSimilarity(base.getLine(last.from.start).text, side.getLine(last.to.start).text)
		if firstSimilarity == 0 && lastSimilarity == 0 {
			break
		}
		if firstSimilarity >= lastSimilarity {
			head = append(head, first)
			c.from.start++
			c.to.start++
		} else {
			tail = append(tail, last)
			c.from.end--
			c.to.end--
		}
	}
	if c.from.length() > 0 || c.to.length() > 0 {
		head = append(head, c)
	}
	slices.Reverse(tail)
	return append(head, tail...)
}

// maxComparedLength bounds the work of comparing two lines, because a merge may see one long line many times.
const maxComparedLength = 256

// getSimilarity returns the length of the common prefix and suffix of two lines, up to maxComparedLength. It returns 0 if
// they are shorter than that and than half of the shorter line.
func getSimilarity(first, second string) int {
	shorter := min(len(first), len(second))
	limit := min(shorter, maxComparedLength)
	prefix, suffix := 0, 0
	for prefix < limit && first[prefix] == second[prefix] {
		prefix++
	}
	for prefix+suffix < limit && first[len(first)-1-suffix] == second[len(second)-1-suffix] {
		suffix++
	}
	if prefix+suffix < maxComparedLength && 2*(prefix+suffix) < shorter {
		return 0
	}
	return prefix + suffix
}
