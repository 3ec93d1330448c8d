package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// The documented limits of a request.
const (
	maxNameSize       = 1024
	maxComponentCount = 256
	maxTagSize        = 256
)

const (
	// fetchDuration and maxFetchSize say when a holder in reach leaves the timeout of a follower's read unexplained.
	fetchDuration = 20 * time.Second
	maxFetchSize  = 1 << 20
)

// failureCheck judges the failed requests of a project in time order.
type failureCheck struct {
	*project
	scopes map[string]*scope
}

// checkFailures reports each failed request that no fault, race or bad input explains, so that a peer
// cannot pass by refusing. The rules for files judge not_found, which is an answer.
func (p *project) checkFailures() {
	f := failureCheck{p, map[string]*scope{}}
	previousViews := map[*disk]*view{}
	for _, v := range p.views {
		previous := previousViews[v.disk]
		previousViews[v.disk] = v
		switch {
		case v.Outcome == history.OutcomeOK:
		case v.Code == apitype.CodeIncomplete && f.wasShownComplete(v, previous):
			p.rejectRequest(Integrity, v.Request, "was refused as incomplete directly after the entry was shown as complete")
		case !f.isExplained(v):
			p.rejectRequest(Availability, v.Request, fmt.Sprintf("ended as %s, which no fault or race explains: %s", cmp.Or(string(v.Code), string(v.Outcome)), v.Message))
		}
	}
}

func (f failureCheck) getScope(path string) *scope {
	if _, ok := f.scopes[path]; !ok {
		f.scopes[path] = f.findScope(path)
	}
	return f.scopes[path]
}

func (f failureCheck) wasShownComplete(v, previous *view) bool {
	s := f.getScope(v.path)
	return s != nil && v.ReadKind == history.ReadBytes && previous != nil && previous.path == v.path && previous.ReadKind == history.ReadEntry &&
		previous.Entry != nil && previous.Entry.Complete && v.agreesWith(previous, s.related)
}

func (f failureCheck) isExplained(v *view) bool {
	if v.Outcome != history.OutcomeRefused {
		// A queued request is sent after the restart, if there is one.
		isCutOff := v.Outcome != history.OutcomeUnsent || f.faults.finalState.IsDown(v.Peer)
		return isCutOff && f.faults.wasDown(v.Peer, v.Start, v.End)
	}
	if !f.isSubscribed(v.Peer, v.Project) || v.isExport() && !f.isSubscribed(v.Peer, v.DestinationProject) {
		return v.Code != apitype.CodeInternal
	}
	switch v.Code {
	case apitype.CodeNotFound:
		return v.path != ""
	case apitype.CodeCatchingUp:
		return f.mayBeCatchingUp(v)
	case apitype.CodeIncomplete:
		return v.isExport() || v.ReadKind == history.ReadBytes && f.mayBeIncomplete(v)
	case apitype.CodeInvalid, apitype.CodeConflict:
		return hasBadInput(v) || f.mayHaveWrongType(v)
	case apitype.CodeTooLarge:
		return hasBadInput(v)
	}
	return false
}

func (c *checker) isSubscribed(peer int, project string) bool {
	subscriptions := c.history.Peers[peer]
	return subscriptions.Keeps.All || slices.Contains(subscriptions.Keeps.Projects, project) || slices.Contains(subscriptions.Follows, project)
}

// mayBeCatchingUp is false for a put and for a read of the peer's own new file, which it must serve meanwhile.
func (f failureCheck) mayBeCatchingUp(v *view) bool {
	if v.isExport() {
		return v.disk.origin != "" // The destination project may still be catching up.
	}
	if v.Operation.HasContent() || !v.disk.mayBeCatchingUp(v.Start) {
		return false
	}
	s := f.getScope(v.path)
	isOwnFile := s != nil && !s.mayBeDirectory && len(s.puts) > 0 && len(s.puts) == len(s.changes) &&
		!slices.ContainsFunc(s.puts, func(put *view) bool { return !put.hasClaim || !v.follows(put) })
	return v.Operation != schedule.Read || !isOwnFile
}

// mayBeIncomplete reports whether the path may have a version that the peer was not seen to have complete.
func (f failureCheck) mayBeIncomplete(v *view) bool {
	s := f.getScope(v.path)
	return s == nil || slices.ContainsFunc(listStartedBy(s.puts, v.latest), func(put *view) bool {
		return !v.disk.evidence[put.writeIndex].complete.isBy(v.Start) && !f.couldFetch(v, put)
	})
}

// couldFetch reports whether a keeper with the content of put was in reach for the last fetchDuration of a read.
func (f failureCheck) couldFetch(v, put *view) bool {
	start := v.End.Add(-fetchDuration)
	return start >= v.Start && put.Size <= maxFetchSize && slices.ContainsFunc(f.keepers, func(keeper int) bool {
		return f.findDisk(keeper, start).evidence[put.writeIndex].complete.isBy(start) &&
			f.faults.wasReachable(v.Peer, keeper, start, v.End) && !f.faults.wasDown(v.Peer, start, v.End)
	})
}

// mayHaveWrongType reports whether the request may have met a directory where it needs a file, or the reverse.
func (f failureCheck) mayHaveWrongType(v *view) bool {
	source := f.getScope(v.path)
	if source == nil || source.mayHaveFileAncestor {
		return true
	}
	if v.Operation != schedule.Move {
		return source.mayBeDirectory && (v.Operation.HasContent() || v.ReadKind == history.ReadBytes)
	}
	target := f.getScope(v.destination)
	return v.isExport() || target == nil || target.mayHaveFileAncestor ||
		target.mayBeDirectory || source.mayBeDirectory && len(target.puts) > 0
}

// hasBadInput reports whether the request is wrong in any state.
func hasBadInput(v *view) bool {
	switch v.Operation {
	case schedule.Read:
		return isBadPath(v.Path)
	case schedule.Tag, schedule.Untag:
		return isBadPath(v.Path) || isBadText(v.Tag, maxTagSize)
	case schedule.Move:
		if isBadPath(v.Destination) || v.destination == "" || !v.isExport() && isWithin(v.destination, v.path) {
			return true
		}
	}
	return isBadPath(v.Path) || v.path == ""
}

func isBadPath(path string) bool {
	names := strings.Split(path, "/")
	return path != "" && (len(names) > maxComponentCount || slices.ContainsFunc(names, func(name string) bool {
		return name == "." || name == ".." || isBadText(name, maxNameSize)
	}))
}

func isBadText(text string, maxSize int) bool {
	return strings.TrimSpace(text) == "" || len(text) > maxSize || !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl)
}
