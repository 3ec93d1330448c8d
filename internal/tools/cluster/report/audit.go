package report

import (
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// Audit counts the final reads that confirm convergence.
type Audit struct {
	ListingCount int   `json:"listing_count"`
	FileCount    int   `json:"file_count"`
	ByteCount    int64 `json:"byte_count"`
}

// auditKey identifies the final reads that must have equal results.
type auditKey struct {
	project, path string
	groupID       int
	kind          history.ReadKind
}

// evaluateAudit compares the final reads of connected peers with each other and with what was written.
func (a *analysis) evaluateAudit() (hasEqualListings, hasAllContent bool) {
	hasEqualListings, hasAllContent = true, true
	groupIDs := schedule.IndexGroups(a.outages.finalState.Groups)
	writtenHashes := map[string]string{}
	firstReads := map[auditKey]*history.Request{}
	for _, read := range a.Requests {
		if read.Operation.HasContent() && read.Entry != nil && read.Body != nil {
			writtenHashes[read.Entry.Ref] = read.Body.SHA256
		}
		if read.Phase != history.PhaseAudit {
			continue
		}
		key := auditKey{read.Project, read.Path, groupIDs[read.Peer], read.ReadKind}
		if firstReads[key] == nil {
			firstReads[key] = read
		}
		if read.ReadKind == history.ReadBytes {
			hasAllContent = a.evaluateFile(read, firstReads[key], writtenHashes) && hasAllContent
			continue
		}
		hasEqualListings = a.evaluateListing(read, firstReads[key]) && hasEqualListings
		hasAllContent = a.evaluateCompleteness(read) && hasAllContent
	}
	return hasEqualListings, hasAllContent
}

// rejectRead adds a violation and returns false.
func (a *analysis) rejectRead(read *history.Request, promise, problem string) bool {
	a.report.AddViolation(promise, fmt.Sprintf("the final read of %s/%s on peer %d %s", read.Project, read.Path, read.Peer, problem))
	return false
}

func (a *analysis) evaluateListing(read, first *history.Request) bool {
	a.report.Audit.ListingCount++
	switch {
	case read.Entry == nil && read.Code == apitype.CodeCatchingUp && a.outages.finalState.MayLackData():
		return true // The observations show whether the peer could have caught up.
	case read.Entry == nil:
		return a.rejectRead(read, "P5", "failed: "+read.Message)
	case first.Entry != nil && (!history.HasEqualValue(read.Entry, first.Entry) || !slices.EqualFunc(read.Children, first.Children, history.HasEqualValue)):
		return a.rejectRead(read, "P5", fmt.Sprintf("differs from that on peer %d (%d and %d children)", first.Peer, len(read.Children), len(first.Children)))
	}
	return true
}

func (a *analysis) evaluateCompleteness(read *history.Request) bool {
	index := slices.IndexFunc(read.Children, func(child *apitype.Entry) bool { return child.Type != apitype.TypeDirectory && !child.Complete })
	if index >= 0 && !a.outages.finalState.MayLackData() && slices.Contains(a.subscribers[read.Project].Keepers, read.Peer) {
		return a.rejectRead(read, "P5", "lists "+read.Children[index].Name+" as incomplete")
	}
	return true
}

// evaluateFile takes the SHA-256 of the written bytes by content ref.
func (a *analysis) evaluateFile(read, first *history.Request, writtenHashes map[string]string) bool {
	if read.Outcome != history.OutcomeOK || read.Body == nil {
		isUnavailable := read.Code == apitype.CodeIncomplete && first.Code == apitype.CodeIncomplete && a.outages.finalState.MayLackData()
		return isUnavailable || a.rejectRead(read, "P5", "failed: "+read.Message)
	}
	a.report.Audit.FileCount++
	a.report.Audit.ByteCount += read.Body.Size
	if expected, isKnown := writtenHashes[read.Body.Ref]; isKnown && read.Body.SHA256 != expected {
		return a.rejectRead(read, "P2", "returned other bytes than were written under ref "+read.Body.Ref)
	}
	if first.Body == nil || first.Body.SHA256 != read.Body.SHA256 {
		return a.rejectRead(read, "P5", fmt.Sprintf("differs from that on peer %d", first.Peer))
	}
	return true
}
