package textmerge

import (
	"slices"
	"sort"
)

// maxEditsPerRound bounds one round of the shortest-edit search. The time of a diff is at most proportional to this
// number times the line count.
const maxEditsPerRound = 256

// span is a half-open range of line indexes.
type span struct{ start, end int }

func (s span) length() int { return s.end - s.start }

// change replaces the lines from of the old document by the lines to of the new one.
type change struct{ from, to span }

func (c change) shift(distance int) change {
	return change{span{c.from.start + distance, c.from.end + distance}, span{c.to.start + distance, c.to.end + distance}}
}

// match is a pair of equal lines.
type match struct{ oldIndex, newIndex int }

// differ computes the changes between two sequences of lines:
//
//  1. The common prefix and suffix match.
//  2. Of the lines that occur once on each side, the longest series in the same order matches.
//  3. Between those, Myers' shortest-edit search matches the lines that occur on both sides. After maxEditsPerRound
//     edits it keeps the path that got furthest and starts again from there, so its bound is on work, not on time.
//  4. An insertion or deletion that could stand at several indexes gets a canonical one.
type differ struct {
	oldIDs, newIDs       []lineID
	oldCounts, newCounts []int32
	changes              []change
	// next is the pair of indexes after the last match.
	next match
	// frontiers is the search's buffer: row e starts at e*(e+1)/2, and has the furthest old index after e edits for
	// each count of deletions among them, or -1.
	frontiers []int
}

// findChanges returns the changes from oldIDs to newIDs, in order. Every id must be below idCount.
func findChanges(oldIDs, newIDs []lineID, idCount int) []change {
	d := differ{oldIDs: oldIDs, newIDs: newIDs, oldCounts: countIDs(oldIDs, idCount), newCounts: countIDs(newIDs, idCount)}
	d.matchUpTo(match{len(oldIDs), len(newIDs)}, func(region change) {
		for _, anchor := range d.findAnchors(region) {
			d.matchUpTo(anchor, d.searchRegion)
			d.addMatch(anchor)
		}
		d.matchUpTo(match{region.from.end, region.to.end}, d.searchRegion)
	})
	d.addMatch(match{len(oldIDs), len(newIDs)})
	return d.alignChanges()
}

func countIDs(ids []lineID, idCount int) []int32 {
	counts := make([]int32, idCount)
	for _, id := range ids {
		counts[id]++
	}
	return counts
}

// addMatch records the lines since the previous match as a change.
func (d *differ) addMatch(m match) {
	if m != d.next {
		d.changes = append(d.changes, change{span{d.next.oldIndex, m.oldIndex}, span{d.next.newIndex, m.newIndex}})
	}
	d.next = match{m.oldIndex + 1, m.newIndex + 1}
}

// matchUpTo matches the common prefix and suffix of the lines from d.next to end, and leaves the rest to matchRegion.
func (d *differ) matchUpTo(end match, matchRegion func(change)) {
	for d.next.oldIndex < end.oldIndex && d.next.newIndex < end.newIndex && d.oldIDs[d.next.oldIndex] == d.newIDs[d.next.newIndex] {
		d.addMatch(d.next)
	}
	from, to := span{d.next.oldIndex, end.oldIndex}, span{d.next.newIndex, end.newIndex}
	for from.length() > 0 && to.length() > 0 && d.oldIDs[from.end-1] == d.newIDs[to.end-1] {
		from.end--
		to.end--
	}
	if from.length() > 0 && to.length() > 0 {
		matchRegion(change{from, to})
	}
	for offset := range end.oldIndex - from.end {
		d.addMatch(match{from.end + offset, to.end + offset})
	}
}

// findAnchors returns the longest ordered series of the lines in region that occur once in each document.
func (d *differ) findAnchors(region change) []match {
	newLineNumbers := make([]int32, len(d.newCounts))
	for index := region.to.start; index < region.to.end; index++ {
		newLineNumbers[d.newIDs[index]] = int32(index + 1)
	}
	var candidates []match
	// tails[n] is the candidate with the least new index that ends a series of n+1.
	var tails, predecessors []int
	for oldIndex := region.from.start; oldIndex < region.from.end; oldIndex++ {
		id := d.oldIDs[oldIndex]
		if d.oldCounts[id] != 1 || d.newCounts[id] != 1 || newLineNumbers[id] == 0 {
			continue
		}
		newIndex := int(newLineNumbers[id]) - 1
		length := sort.Search(len(tails), func(index int) bool { return candidates[tails[index]].newIndex > newIndex })
		predecessor := -1
		if length > 0 {
			predecessor = tails[length-1]
		}
		if length == len(tails) {
			tails = append(tails, 0)
		}
		tails[length] = len(candidates)
		candidates, predecessors = append(candidates, match{oldIndex, newIndex}), append(predecessors, predecessor)
	}
	anchors := make([]match, len(tails))
	for index := len(tails) - 1; index >= 0; index-- {
		anchors[index] = candidates[tails[index]]
		if index > 0 {
			tails[index-1] = predecessors[tails[index]]
		}
	}
	return anchors
}

// searchRegion matches lines of region by rounds of the shortest-edit search.
func (d *differ) searchRegion(region change) {
	oldIDs, oldIndexes := selectShared(d.oldIDs, region.from, d.newCounts)
	newIDs, newIndexes := selectShared(d.newIDs, region.to, d.oldCounts)
	for len(oldIDs) > 0 && len(newIDs) > 0 {
		runs := d.searchRound(oldIDs, newIDs)
		for _, run := range runs {
			for offset := range run.from.length() {
				d.addMatch(match{int(oldIndexes[run.from.start+offset]), int(newIndexes[run.to.start+offset])})
			}
		}
		last := runs[len(runs)-1]
		oldIDs, oldIndexes = oldIDs[last.from.end:], oldIndexes[last.from.end:]
		newIDs, newIndexes = newIDs[last.to.end:], newIndexes[last.to.end:]
	}
}

// selectShared returns the ids and indexes of the lines in region that the other document has too.
func selectShared(ids []lineID, region span, otherCounts []int32) (shared []lineID, indexes []int32) {
	shared, indexes = make([]lineID, 0, region.length()), make([]int32, 0, region.length())
	for index := region.start; index < region.end; index++ {
		if otherCounts[ids[index]] > 0 {
			shared, indexes = append(shared, ids[index]), append(indexes, int32(index))
		}
	}
	return shared, indexes
}

// searchRound returns the runs of equal lines, some of them empty, on the path that gets furthest into both sequences
// with at most maxEditsPerRound edits. The last run ends where that path does.
func (d *differ) searchRound(oldIDs, newIDs []lineID) []change {
	getFrontier := func(editCount, deleteCount int) int { return d.frontiers[editCount*(editCount+1)/2+deleteCount] }
	// getStart returns the old index after the last edit, or -1, and the count of deletions before that edit.
	getStart := func(editCount, deleteCount int) (start, previousDeleteCount int) {
		if editCount == 0 {
			return 0, 0
		}
		start = -1
		if deleteCount < editCount {
			if index := getFrontier(editCount-1, deleteCount); index+editCount-2*deleteCount <= len(newIDs) {
				start = index
			}
		}
		if deleteCount > 0 {
			if index := getFrontier(editCount-1, deleteCount-1); index >= max(start, 0) && index < len(oldIDs) {
				return index + 1, deleteCount - 1
			}
		}
		return start, deleteCount
	}
	d.frontiers = d.frontiers[:0]
	bestProgress, bestEditCount, bestDeleteCount := -1, 0, 0
	for editCount := 0; editCount <= maxEditsPerRound && bestProgress < len(oldIDs)+len(newIDs); editCount++ {
		for deleteCount := range editCount + 1 {
			oldIndex, _ := getStart(editCount, deleteCount)
			if oldIndex >= 0 {
				newIndex := oldIndex + editCount - 2*deleteCount
				for oldIndex < len(oldIDs) && newIndex < len(newIDs) && oldIDs[oldIndex] == newIDs[newIndex] {
					oldIndex++
					newIndex++
				}
				if oldIndex+newIndex > bestProgress {
					bestProgress, bestEditCount, bestDeleteCount = oldIndex+newIndex, editCount, deleteCount
				}
			}
			d.frontiers = append(d.frontiers, oldIndex)
		}
	}
	var runs []change
	for editCount, deleteCount := bestEditCount, bestDeleteCount; editCount >= 0; editCount-- {
		start, previousDeleteCount := getStart(editCount, deleteCount)
		end, offset := getFrontier(editCount, deleteCount), editCount-2*deleteCount
		runs = append(runs, change{span{start, end}, span{start + offset, end + offset}})
		deleteCount = previousDeleteCount
	}
	slices.Reverse(runs)
	return runs
}

// alignChanges joins each insertion or deletion with the previous change if it can shift that far, and otherwise
// shifts it to its last possible index. Two sides that made the same edit then report the same change.
func (d *differ) alignChanges() []change {
	var aligned []change
	for index, current := range d.changes {
		bounds := span{0, len(d.oldIDs)}
		if len(aligned) > 0 {
			bounds.start = aligned[len(aligned)-1].from.end
		}
		if index+1 < len(d.changes) {
			bounds.end = d.changes[index+1].from.start
		}
		extent := getExtent(current, d.oldIDs, d.newIDs, bounds)
		if len(aligned) > 0 && extent.start == bounds.start {
			previous := &aligned[len(aligned)-1]
			previous.from.end += current.from.length()
			previous.to.end += current.to.length()
		} else {
			aligned = append(aligned, current.shift(extent.end-current.from.end))
		}
	}
	return aligned
}

// getExtent returns the old lines within bounds over which c can shift without changing its result. Only an insertion
// or a deletion beside lines that repeat its own can shift.
func getExtent(c change, oldIDs, newIDs []lineID, bounds span) span {
	ids, lines := oldIDs, c.from
	if c.from.length() == 0 {
		ids, lines = newIDs, c.to
	} else if c.to.length() > 0 {
		return c.from
	}
	extent := c.from
	for offset := 1; extent.start > bounds.start && ids[lines.start-offset] == ids[lines.end-offset]; offset++ {
		extent.start--
	}
	for offset := 0; extent.end < bounds.end && ids[lines.start+offset] == ids[lines.end+offset]; offset++ {
		extent.end++
	}
	return extent
}
