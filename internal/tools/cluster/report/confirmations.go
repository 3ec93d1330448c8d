package report

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// Confirmations classifies the reads that followed a random 1% of the "readable" events.
type Confirmations struct {
	ConfirmedCount int `json:"confirmed_count"`
	// ConflictCount counts the reads that found, after a delete, another of the path's concurrent versions.
	ConflictCount int `json:"conflict_count"`
	// InconclusiveCount counts reads that a fault, or another write of the same value, may have affected.
	InconclusiveCount int `json:"inconclusive_count"`
	// UnconfirmedCount counts the other reads that did not show the write. Unconfirmed describes the first ones.
	UnconfirmedCount int      `json:"unconfirmed_count"`
	Unconfirmed      []string `json:"unconfirmed,omitempty"`
}

func (a *analysis) evaluateConfirmations() {
	writes, putsByRef := map[string]*history.Request{}, map[string]*history.Request{}
	for _, request := range slices.Backward(a.Requests) {
		if request.Operation.IsMutation() && request.Claim != "" {
			writes[request.Claim] = request
		}
		if request.Operation.HasContent() && request.Entry != nil {
			putsByRef[request.Entry.Ref] = request
		}
	}
	result := &a.report.Confirmations
	for _, confirmation := range a.Confirmations {
		write := writes[confirmation.Claim]
		if write == nil {
			continue
		}
		isInterrupted := confirmation.Outcome == history.OutcomeIndeterminate || confirmation.Code == apitype.CodeCatchingUp ||
			a.outages.wereDisconnected(write.Peer, confirmation.Peer, interval{write.Scheduled.Add(-recoveryTime), confirmation.End})
		switch {
		case confirmation.IsMatch:
			result.ConfirmedCount++
		case write.Operation.HasContent() && confirmation.Outcome == history.OutcomeOK,
			write.Operation.HasContent() && confirmation.Code == apitype.CodeIncomplete && !isInterrupted:
			a.report.AddViolation("P2", describeConfirmation(confirmation, write))
		case confirmation.ListedRef != "" && a.hasConflictingVersion(putsByRef[confirmation.ListedRef], write):
			result.ConflictCount++
		case isInterrupted || a.hasCompetingWrite(write, confirmation):
			result.InconclusiveCount++
		default:
			if result.UnconfirmedCount++; len(result.Unconfirmed) < maxListedItems {
				result.Unconfirmed = append(result.Unconfirmed, describeConfirmation(confirmation, write))
			}
		}
	}
}

func describeConfirmation(confirmation *history.Confirmation, write *history.Request) string {
	return fmt.Sprintf("peer %d reported the %s of %s/%s at time_ms %v as readable, and a read then got %s",
		confirmation.Peer, write.Operation, write.Project, write.Path, write.TimeMS, cmp.Or(confirmation.Code, "another value"))
}

// hasCompetingWrite reports whether another mutation can have changed the value that write assigned:
// one that write had not seen, or one that reached the reader only after write.
func (a *analysis) hasCompetingWrite(write *history.Request, confirmation *history.Confirmation) bool {
	count := sort.Search(len(a.Requests), func(index int) bool { return a.Requests[index].Start > confirmation.End })
	read := &history.Request{}
	read.Peer, read.Start = confirmation.Peer, min(confirmation.End, a.readable.getRow(write.Claim).getTime(confirmation.Peer))
	for _, other := range slices.Backward(a.Requests[:count]) {
		mayHaveClaim := other.Claim != "" || other.Outcome == history.OutcomeIndeterminate
		if other != write && mayHaveClaim && canInterfere(other.Step, write.Step) && (!a.wasSeenBy(other, write) || !a.wasSeenBy(other, read)) {
			return true
		}
	}
	return false
}

// hasConflictingVersion reports whether put, which may be nil, or a later move to the deleted path, was
// concurrent with another version. A delete removes only one of them, which leaves the other under the name.
func (a *analysis) hasConflictingVersion(put, deletion *history.Request) bool {
	if put == nil {
		return false
	}
	var versions []*history.Request
	for _, other := range a.Requests {
		isSameFile := other.Destination == deletion.Path || other.Operation.HasContent() &&
			(other.Path == put.Path || other.Path == deletion.Path || other.Entry != nil && other.Entry.Permanode == put.Entry.Permanode)
		if isSameFile && other.Project == put.Project && other.Outcome != history.OutcomeRefused && other.Start <= deletion.End {
			versions = append(versions, other)
		}
	}
	return slices.ContainsFunc(versions, func(listed *history.Request) bool {
		return (listed == put || listed.Operation == schedule.Move && listed.End > put.Start) &&
			slices.ContainsFunc(versions, func(other *history.Request) bool {
				return other != listed && !a.wasSeenBy(other, listed) && !a.wasSeenBy(listed, other)
			})
	})
}

func canInterfere(other, write schedule.Step) bool {
	if !other.Operation.IsMutation() || other.Tag != "" && other.Tag != write.Tag {
		return false
	}
	for _, otherPath := range listPaths(other) {
		for _, path := range listPaths(write) {
			if strings.HasPrefix(path, otherPath) || write.Operation == schedule.Delete && strings.HasPrefix(otherPath, path) {
				return true
			}
		}
	}
	return false
}

// listPaths returns the remote paths that step changes, each with a final slash.
func listPaths(step schedule.Step) []string {
	paths := []string{step.Project + "/" + step.Path + "/"}
	if step.Operation == schedule.Move {
		paths = append(paths, cmp.Or(step.DestinationProject, step.Project)+"/"+step.Destination+"/")
	}
	return paths
}
