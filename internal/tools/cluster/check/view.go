package check

import (
	"slices"
	"sort"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// view is a request together with the bounds on the claim set that its peer answered it from. The set
// of a write is what its author had seen, plus the write itself.
type view struct {
	*history.Request
	// path and destination are normalized.
	path, destination string
	disk              *disk
	// earliest is Start on the slowest clock, and latest is the last time at which the request can have run.
	earliest, latest history.Time
	// partition was in force at Start. It is nil if that is uncertain.
	partition *partition
	// writeIndex is the position in project.writes, or -1.
	writeIndex int
	// hasClaim reports an acknowledged write with a claim of its own.
	hasClaim bool
	// isExact reports that the peer's claim count left no room for a write beyond the lower bound.
	isExact bool
	// children are Children, ordered by real name.
	children []*apitype.Entry
}

func (v *view) isWrite() bool { return v.writeIndex >= 0 }

// mustHave is the lower bound: the peer was seen to hold write before the request started.
func (v *view) mustHave(write *view) bool {
	return v == write || v.disk.evidence[write.writeIndex].held.isBy(v.Start)
}

// mayHave is the upper bound. It excludes a write that started later, that a partition held back, or,
// for the view of a write, that the peer's event stream reported after that write.
func (v *view) mayHave(write *view) bool {
	switch sides := write.partition; {
	case v.mustHave(write):
		return true
	case v.isExact, write.earliest > v.latest, v.latest < v.disk.isolatedUntil && write.disk != v.disk:
		return false
	case sides != nil && v.latest < sides.end && sides.groupIDs[v.Peer] != sides.groupIDs[write.Peer]:
		return false
	case v.isWrite():
		own := v.disk.evidence[v.writeIndex].applied
		return own == 0 || v.disk.evidence[write.writeIndex].applied <= own
	}
	return true
}

// follows reports whether the claim set of v includes that of earlier because both are from one disk.
func (v *view) follows(earlier *view) bool {
	return v.disk == earlier.disk && earlier.latest <= v.Start
}

// includes reports whether v certainly has each of writes that other has.
func (v *view) includes(other *view, writes []*view) bool {
	if v.follows(other) {
		return true
	}
	// Recent writes are the most likely to differ.
	for _, write := range slices.Backward(listStartedBy(writes, other.latest)) {
		if !v.mustHave(write) && other.mayHave(write) {
			return false
		}
	}
	return true
}

// agreesWith reports whether the two views certainly have the same subset of writes.
func (v *view) agreesWith(other *view, writes []*view) bool {
	return v.includes(other, writes) && other.includes(v, writes)
}

// selectPromise returns the promise that v breaks if it lacks the effect of write.
func (v *view) selectPromise(write *view) Promise {
	switch {
	case v.Phase == history.PhaseAudit:
		return Durability
	case write.isWrite() && v.disk.isRequiredByCatchUp(write):
		return Recovery
	}
	return Monotonicity
}

// listStartedBy returns the prefix of views that may have started by a time.
func listStartedBy(views []*view, at history.Time) []*view {
	return views[:sort.Search(len(views), func(index int) bool { return views[index].earliest > at })]
}

// filterViews returns the views that match, in order.
func filterViews(views []*view, matches func(*view) bool) []*view {
	var result []*view
	for _, candidate := range views {
		if matches(candidate) {
			result = append(result, candidate)
		}
	}
	return result
}

// excludeView returns views without excluded.
func excludeView(views []*view, excluded *view) []*view {
	return filterViews(views, func(other *view) bool { return other != excluded })
}

// sortWrites orders writes by Start and removes repetitions.
func sortWrites(writes []*view) []*view {
	slices.SortFunc(writes, func(a, b *view) int { return a.writeIndex - b.writeIndex })
	return slices.Compact(writes)
}
