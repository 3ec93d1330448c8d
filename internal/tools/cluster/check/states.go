package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// checkClaimStates compares the reported claim counts with the lower bounds and with each other. That
// detects the loss of any claim, even one that no listing would show.
func (p *project) checkClaimStates() {
	lastStates := map[*disk]*history.ClaimState{}
	for _, v := range p.views {
		for _, state := range []*history.ClaimState{v.StateBefore, v.StateAfter} {
			if state == nil {
				continue
			}
			if last := lastStates[v.disk]; last != nil && state.Count <= last.Count && state.Fingerprint != last.Fingerprint {
				p.rejectRequest(Monotonicity, v.Request, fmt.Sprintf("found %d claims with fingerprint %.12s after %d with %.12s", state.Count, state.Fingerprint, last.Count, last.Fingerprint))
			}
			lastStates[v.disk] = state
		}
		if p.checkIsolatedAnswer(v); v.StateAfter == nil {
			continue
		}
		if expected := v.disk.countHeld(v.Start); v.StateAfter.Count < expected {
			promise := Monotonicity
			if v.disk.caughtUp == v {
				promise = Recovery
			}
			p.rejectRequest(promise, v.Request, fmt.Sprintf("found %d claims, expected at least %d", v.StateAfter.Count, expected))
		}
	}
	for _, state := range p.finalStates {
		p.checkFinalState(state)
	}
}

func (p *project) checkFinalState(state *history.Observation) {
	final := p.findDisk(state.Peer, history.Never)
	prefix := fmt.Sprintf("project %q on peer %d ended ", p.name, state.Peer)
	if expected := final.countHeld(p.auditStart); state.ClaimCount < expected {
		p.addViolation(Durability, state.Time, prefix+fmt.Sprintf("with %d claims, but connected peers that kept their disks had %d", state.ClaimCount, expected))
	}
	if state.ClaimCount > int64(len(p.writes)) && !p.mayHaveUnnamedClaims() {
		p.addViolation(Recovery, state.Time, prefix+fmt.Sprintf("with %d claims, but clients requested only %d", state.ClaimCount, len(p.writes)))
	}
	if state.IncompleteCount > 0 && state.Mode == apitype.ModeKeep && len(p.imports) == 0 {
		if lostCount := p.countLostVersions(final); state.IncompleteCount > lostCount {
			p.addViolation(Convergence, state.Time, prefix+fmt.Sprintf("with %d incomplete versions, but connected peers had the content of all but %d", state.IncompleteCount, lostCount))
		}
	}
	if state.State == apitype.StateCatchingUp && p.canCatchUp(state.Peer) {
		p.addViolation(Convergence, state.Time, prefix+"catching up, but a subscriber that is caught up, or every subscriber, was in reach")
	}
}

// countLostVersions counts the puts whose content no connected peer was seen to have at the end, and the moves and
// deletes of their files, each of which can repeat one as a version of its own.
func (p *project) countLostVersions(final *disk) (count int64) {
	for _, put := range p.writes {
		if !put.Operation.HasContent() || final.evidence[put.writeIndex].complete.isBy(p.auditStart) {
			continue
		}
		s := p.findScope(put.path)
		count += 1 + int64(len(filterViews(p.writes, func(write *view) bool {
			isRemoval := write.Operation == schedule.Move || write.Operation == schedule.Delete
			return isRemoval && write.mayHave(put) && (s == nil || slices.Contains(s.aliases, write.path))
		})))
	}
	return count
}

// mayHaveUnnamedClaims reports a move between projects, or a delete that may need several claims.
func (p *project) mayHaveUnnamedClaims() bool {
	const minSplitEntryCount = 2000
	entryCount, mayDeleteDirectory := 0, false
	for _, write := range p.writes {
		mayDeleteDirectory = mayDeleteDirectory || write.Operation == schedule.Move ||
			write.Operation == schedule.Delete && len(p.paths.creators[write.path]) > 0
		entryCount += 1 + strings.Count(write.getTarget(), "/")
	}
	return len(p.imports) > 0 || mayDeleteDirectory && entryCount >= minSplitEntryCount
}

// canCatchUp reports whether, at the end, peer reaches a subscriber that is caught up, or all subscribers.
func (p *project) canCatchUp(peer int) bool {
	reachesAll := true
	for _, other := range p.subscribers {
		if !p.faults.wasReachable(peer, other, p.auditStart, p.auditStart) {
			reachesAll = false
		} else if !p.findDisk(other, history.Never).mayBeCatchingUp(p.auditStart) {
			return true
		}
	}
	return reachesAll
}

// findFingerprint returns the fingerprint of the claim set that a read was answered from, or "".
func (p *project) findFingerprint(v *view) string {
	if final := p.finalStates[v.Peer]; v.Phase == history.PhaseAudit && v.isExact {
		return final.ClaimFingerprint
	}
	if v.StateBefore != nil && v.StateAfter != nil && v.StateBefore.Fingerprint == v.StateAfter.Fingerprint {
		return v.StateAfter.Fingerprint
	}
	return ""
}

// checkEqualValues requires equal entries from all reads of one path with one claim fingerprint (P3).
func (p *project) checkEqualValues() {
	type readKey struct{ fingerprint, path string }
	firstReads := map[readKey]*view{}
	for _, v := range p.views {
		key := readKey{p.findFingerprint(v), v.path}
		if key.fingerprint == "" || v.ReadKind != history.ReadEntry || v.Entry == nil && !v.isNotFound() {
			continue
		}
		if first := firstReads[key]; first == nil {
			firstReads[key] = v
		} else if !haveEqualEntries(first, v) {
			p.rejectRequest(Determinism, v.Request, fmt.Sprintf("differs from %s, although both had the claim fingerprint %.12s", p.describeRequest(first.Request), key.fingerprint))
		}
	}
}

// haveEqualEntries compares a first page with the same number of children of the other listing.
func haveEqualEntries(first, second *view) bool {
	if first.Entry == nil || second.Entry == nil {
		return first.Entry == second.Entry
	}
	if len(first.Children) > len(second.Children) {
		first, second = second, first
	}
	entry, children := *second.Entry, second.Children
	if entry.NextCursor = first.Entry.NextCursor; entry.NextCursor != "" {
		children = children[:len(first.Children)]
	}
	return history.HasEqualValue(first.Entry, &entry) && slices.EqualFunc(first.Children, children, history.HasEqualValue)
}
