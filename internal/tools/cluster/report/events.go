package report

import (
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// eventIndex holds the time of the first event of one type for each claim and keeper.
type eventIndex struct {
	claimIDs map[string]int32
	// rows is indexed by claim id.
	rows []eventRow
}

// eventRow has the time for each keeper of the claim's project, or history.Never. times is nil without any event.
type eventRow struct {
	keepers []int
	times   []history.Time
}

func (a *analysis) indexEvents() {
	a.readable, a.applied = a.buildEventIndex(apitype.EventReadable), a.buildEventIndex(apitype.EventApplied)
	for _, batch := range a.Events {
		if batch.Type == apitype.EventLost {
			a.report.LostEventCount++
		}
	}
}

func (a *analysis) buildEventIndex(eventType apitype.EventType) *eventIndex {
	index := &eventIndex{claimIDs: a.ClaimIDs, rows: make([]eventRow, len(a.Claims))}
	for id, claim := range a.Claims {
		index.rows[id].keepers = a.subscribers[claim.Project].Keepers
	}
	for _, batch := range a.Events {
		if batch.Type != eventType {
			continue
		}
		for position, id := range batch.ClaimIDs {
			index.rows[id].addEvent(batch.Peer, batch.Base+batch.Offsets[position])
		}
	}
	return index
}

func (e *eventIndex) getRow(claim string) eventRow {
	if id, ok := e.claimIDs[claim]; ok {
		return e.rows[id]
	}
	return eventRow{}
}

func (r *eventRow) addEvent(peer int, time history.Time) {
	if column, isKeeper := slices.BinarySearch(r.keepers, peer); isKeeper {
		if r.times == nil {
			r.times = slices.Repeat([]history.Time{history.Never}, len(r.keepers))
		}
		r.times[column] = min(r.times[column], time)
	}
}

func (r eventRow) getTime(peer int) history.Time {
	if column, isKeeper := slices.BinarySearch(r.keepers, peer); isKeeper && r.times != nil {
		return r.times[column]
	}
	return history.Never
}

// wasSeenBy reports whether earlier was provably visible on the peer of later when later started.
func (a *analysis) wasSeenBy(earlier, later *history.Request) bool {
	if earlier.Peer == later.Peer && earlier.Outcome == history.OutcomeOK {
		return earlier.End <= later.Start
	}
	return min(a.applied.getRow(earlier.Claim).getTime(later.Peer), a.readable.getRow(earlier.Claim).getTime(later.Peer)) <= later.Start
}

// registerKey identifies the value that a mutation assigns: the content of a path, or one of its tags.
type registerKey struct{ project, path, tag string }

// isSupersededBy takes consecutive writes of one registerKey. It errs towards false, which can only lengthen a sample.
func (a *analysis) isSupersededBy(earlier, later *history.Request) bool {
	switch {
	case earlier.Operation == schedule.Move || later.Operation == schedule.Move:
		return false
	case earlier.Entry != nil && (earlier.Entry.Conflict || later.Entry != nil && later.Entry.Permanode != earlier.Entry.Permanode):
		return false
	}
	return a.wasSeenBy(earlier, later)
}

// visitReadableTimes calls visit for each mutation of the load phase that wrote or may have written a
// claim, with the time at which each keeper first served it or a value that supersedes it.
func (a *analysis) visitReadableTimes(visit func(write *history.Request, row eventRow)) {
	type successor struct {
		write *history.Request
		row   eventRow
	}
	successors := map[registerKey]successor{}
	for _, write := range slices.Backward(a.Requests) {
		isUnchanged := write.Outcome == history.OutcomeRefused || write.Outcome == history.OutcomeOK && write.Claim == ""
		if write.Phase != history.PhaseLoad || !write.Operation.IsMutation() || isUnchanged {
			continue
		}
		row := eventRow{keepers: a.listKeepers(write), times: slices.Clone(a.readable.getRow(write.Claim).times)}
		key := registerKey{write.Project, write.Path, write.Tag}
		if next, ok := successors[key]; ok && a.isSupersededBy(write, next.write) {
			for column, time := range next.row.times {
				row.addEvent(next.row.keepers[column], time)
			}
		}
		successors[key] = successor{write, row}
		visit(write, row)
	}
}

// listKeepers returns the keepers of the project of write's claim. A move between projects has a claim
// in each, and its response names one of them.
func (a *analysis) listKeepers(write *history.Request) []int {
	if keepers := a.readable.getRow(write.Claim).keepers; keepers != nil {
		return keepers
	}
	return a.subscribers[write.Project].Keepers
}
