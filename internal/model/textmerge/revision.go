package textmerge

import "slices"

const (
	// minRevisionScore is the result of scoreTrigrams from which a line may be a revision of another.
	minRevisionScore = 300
	// maxComparisonCount and maxCandidateCount bound the time and memory of the searches in one side. Past either,
	// every line counts as moved.
	maxComparisonCount = 4_000_000
	maxCandidateCount  = 100_000
)

// revisionIndex finds lines that a side both revised and moved, as by sorting or renumbering. A diff shows such a line as
// deleted, or as replaced by another one.
type revisionIndex struct {
	*alignment
	// candidates has the lines that only this side added. The first search fills it.
	candidates      []addedLine
	isLoaded        bool
	comparisonCount int
}

type addedLine struct {
	index    int
	trigrams []uint32
}

// mayBeElsewhere reports whether the side added a line that resembles the replaced base line at index as much as the
// lines that replace it do.
func (r *revisionIndex) mayBeElsewhere(index int) bool {
	if !r.isLoaded {
		r.loadCandidates()
	}
	if len(r.candidates) == 0 {
		return false
	}
	replacement := r.getEdit(index).to
	if r.comparisonCount += len(r.candidates) + maxComparedLength*replacement.length(); r.comparisonCount > maxComparisonCount || len(r.candidates) > maxCandidateCount {
		return true
	}
	trigrams, minScore := listTrigrams(r.base.getLine(index).text), minRevisionScore
	for newIndex := replacement.start; newIndex < replacement.end; newIndex++ {
		minScore = max(minScore, scoreTrigrams(trigrams, listTrigrams(r.side.getLine(newIndex).text)))
	}
	return slices.ContainsFunc(r.candidates, func(candidate addedLine) bool {
		return (candidate.index < replacement.start || candidate.index >= replacement.end) && scoreTrigrams(trigrams, candidate.trigrams) >= minScore
	})
}

func (r *revisionIndex) loadCandidates() {
	r.isLoaded = true
	for _, current := range r.edits {
		for index := current.to.start; index < current.to.end && !current.isShared && len(r.candidates) <= maxCandidateCount; index++ {
			r.candidates = append(r.candidates, addedLine{index, listTrigrams(r.side.getLine(index).text)})
		}
	}
}

// listTrigrams returns the sorted sequences of three bytes in the start of text, which is padded with zeros.
func listTrigrams(text string) []uint32 {
	text = text[:min(len(text), maxComparedLength)] + "\x00"
	trigrams, window := make([]uint32, len(text)), uint32(0)
	for index := range len(text) {
		window = (window<<8 | uint32(text[index])) & 0xffffff
		trigrams[index] = window
	}
	slices.Sort(trigrams)
	return trigrams
}

// scoreTrigrams returns the Dice coefficient of two results of listTrigrams, in thousandths.
func scoreTrigrams(first, second []uint32) int {
	totalCount, commonCount := len(first)+len(second), 0
	for len(first) > 0 && len(second) > 0 {
		switch {
		case first[0] < second[0]:
			first = first[1:]
		case first[0] > second[0]:
			second = second[1:]
		default:
			first, second, commonCount = first[1:], second[1:], commonCount+1
		}
	}
	return 2000 * commonCount / totalCount
}
