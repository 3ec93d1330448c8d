package check

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// Locks is broken by two holders of one lock, and by an edit that another editor's save removes from every folder.
const Locks Promise = "locks"

const (
	// reconnectDelay is how long after a fault two peers count as unable to reach each other.
	reconnectDelay = time.Second
	// publicationDelay bounds the time in which a running peer publishes a save, and in which a starting one scans its folder.
	publicationDelay = 3 * time.Second
)

// checkLocks judges a project in which nobody forces an unlock, deletes a file or loses a disk.
func (g *actionGroup) checkLocks() {
	g.checkLockExclusion()
	g.checkFinalLocks()
	if g.checkEqualResults() && g.checkFoldersCurrent() {
		g.checkSavesSurvive()
	}
}

// checkFoldersCurrent reports whether each folder ends with the files that its peer lists.
func (g *actionGroup) checkFoldersCurrent() bool {
	listings := map[int]*history.Action{}
	for _, listing := range g.listSuccessful(history.ActionList) {
		listings[listing.Peer] = listing
	}
	for peer, listing := range listings {
		if !maps.Equal(listing.Files, g.results[peer].Files) {
			g.rejectAction(Convergence, listing, "differs from "+g.describeAction(g.results[peer]))
			return false
		}
	}
	return true
}

func (g *actionGroup) wereConnected(first, second int, start, end history.Time) bool {
	start = start.Add(-reconnectDelay)
	return g.faults.wasReachable(first, second, start, end) && g.faults.wasReachable(second, first, start, end)
}

// checkLockExclusion reports a confirmed lock while the holder of an earlier one was in reach.
func (g *actionGroup) checkLockExclusion() {
	confirmed := slices.DeleteFunc(g.listSuccessful(history.ActionLock), func(lock *history.Action) bool { return !lock.IsConfirmed })
	for index, first := range confirmed {
		for _, second := range confirmed[index+1:] {
			if second.Path != first.Path || second.Peer == first.Peer {
				continue
			}
			end := max(first.End, second.End)
			if g.mayHaveEnded(first, end) || g.mayHaveEnded(second, end) {
				continue
			}
			if g.wereConnected(first.Peer, second.Peer, second.Start, end) {
				g.rejectAction(Locks, second, "was confirmed while its peer could reach the holder of "+g.describeAction(first))
			}
		}
	}
}

// mayHaveEnded reports an unlock by deadline that can have ended lock: that of its peer, or that of a concurrent holder.
func (g *actionGroup) mayHaveEnded(lock *history.Action, deadline history.Time) bool {
	lockStarts := map[int]history.Time{}
	return slices.ContainsFunc(g.actions, func(other *history.Action) bool {
		if other.Path != lock.Path || !mayHaveRun(other) || other.Start > deadline {
			return false
		}
		if other.Kind == history.ActionLock {
			lockStarts[other.Peer] = other.Start
		}
		// A paused peer can run a request after its timeout.
		if other.Kind != history.ActionUnlock || (other.End < lock.Start && other.Outcome == history.OutcomeOK) {
			return false
		}
		if other.Peer == lock.Peer {
			return other.Start >= lock.End
		}
		return other.End >= lock.Start && !g.wereConnected(lock.Peer, other.Peer, min(lock.Start, lockStarts[other.Peer]), other.End)
	})
}

// checkFinalLocks requires that all peers name one holder, and that each other peer which was given the lock is told.
func (g *actionGroup) checkFinalLocks() {
	listings := map[int]*history.Action{}
	for _, listing := range g.listSuccessful(history.ActionListLocks) {
		listings[listing.Peer] = listing
	}
	peers := slices.Sorted(maps.Keys(listings))
	if len(peers) == 0 {
		return
	}
	first := listings[peers[0]]
	for _, peer := range peers {
		if !maps.EqualFunc(first.Locks, listings[peer].Locks, func(a, b history.Lock) bool { return a.Holder == b.Holder && slices.Equal(a.Losers, b.Losers) }) {
			g.rejectAction(Convergence, listings[peer], fmt.Sprintf("has the locks %v, and %s has %v", listings[peer].Locks, g.describeAction(first), first.Locks))
			return
		}
	}
	requests := map[string][]*history.Action{}
	for _, action := range g.actions {
		if action.Kind == history.ActionLock || action.Kind == history.ActionUnlock {
			requests[action.Path] = append(requests[action.Path], action)
		}
	}
	for path, pathRequests := range requests {
		if lock, isLocked := first.Locks[path]; !slices.ContainsFunc(pathRequests, func(request *history.Action) bool { return request.Kind == history.ActionUnlock }) {
			g.checkKeptLock(pathRequests, lock, isLocked)
		}
	}
}

// checkKeptLock takes the requests for a file that nobody has unlocked, and its final lock.
func (g *actionGroup) checkKeptLock(requests []*history.Action, lock history.Lock, isLocked bool) {
	if !slices.ContainsFunc(requests, mayHaveRun) && requests[0].Start >= g.auditStart {
		g.rejectAction(Availability, requests[0], "was refused, as were all other requests for that free lock")
	}
	holderIndex := slices.IndexFunc(requests, func(request *history.Action) bool {
		return isLocked && request.Peer == lock.Holder && mayHaveRun(request)
	})
	if isLocked && holderIndex < 0 {
		g.rejectAction(Locks, requests[0], fmt.Sprintf("ends with the holder %d, which was refused or did not ask", lock.Holder))
		return
	}
	for _, request := range requests {
		switch {
		case request.Outcome != history.OutcomeOK || (isLocked && request.Peer == lock.Holder):
		case !slices.Contains(lock.Losers, request.Peer):
			g.rejectAction(Locks, request, "succeeded, but its peer ends neither as the holder nor as a loser")
		case request.IsConfirmed && requests[holderIndex].Outcome == history.OutcomeOK && !requests[holderIndex].IsConfirmed && !g.hasFaultDuring(requests[holderIndex]):
			g.rejectAction(Locks, request, "was confirmed, but has lost to "+g.describeAction(requests[holderIndex]))
		}
	}
}

// hasFaultDuring reports whether the arbiters of request can have failed after it had saved a confirmed claim.
func (g *actionGroup) hasFaultDuring(request *history.Action) bool {
	return slices.ContainsFunc(g.history.Faults, func(fault *history.Fault) bool { return fault.Start <= request.End && fault.End >= request.Start })
}

// checkSavesSurvive requires each save under a lock, and each edit of an editor, in the folders at the end.
func (g *actionGroup) checkSavesSurvive() {
	hasEdit := map[string]bool{}
	for _, result := range g.results {
		for _, edit := range result.Edits {
			hasEdit[edit] = true
		}
	}
	for _, save := range g.listSuccessful(history.ActionSaveLocked) {
		if !g.hasFinalValue(save.SHA256) && !g.wasReplacedByHolder(save) {
			g.rejectAction(Locks, save, "is in no file at the end, and no later holder of the lock was entitled to replace it")
		}
	}
	for _, save := range g.listEditorSaves() {
		if !hasEdit[save.Ref] && !g.mayBeReplacedWithNotice(save) {
			g.rejectAction(Locks, save, fmt.Sprintf("added the edit %s, which is in no file at the end", save.Ref))
		}
	}
}

// wasReplacedByHolder reports that a peer which was given the lock too has listed save, and then saved over it. A peer
// that has lost the lock to the author of save is not entitled to that.
func (g *actionGroup) wasReplacedByHolder(save *history.Action) bool {
	return save.Ref != "" && slices.ContainsFunc(g.actions, func(other *history.Action) bool {
		isReplacement := other.Kind == history.ActionSaveLocked && other.ReplacedRef == save.Ref && mayHaveRun(other)
		return isReplacement && g.mayHaveSaved(other) && !g.hasLostLock(other.Peer, save)
	})
}

// mayHaveSaved requires a trace of a save without a response: its bytes at the end, or a later save of its path
// that has listed another version than save did.
func (g *actionGroup) mayHaveSaved(save *history.Action) bool {
	return save.Outcome == history.OutcomeOK || g.hasFinalValue(save.SHA256) || slices.ContainsFunc(g.actions, func(later *history.Action) bool {
		return later.Kind == history.ActionSaveLocked && later.Path == save.Path && later != save && later.End >= save.Start && later.ReplacedRef != save.ReplacedRef
	})
}

// hasLostLock reports that the lock of the path of save ends with its author as the holder, and peer as a loser.
func (g *actionGroup) hasLostLock(peer int, save *history.Action) bool {
	return slices.ContainsFunc(g.listSuccessful(history.ActionListLocks), func(listing *history.Action) bool {
		lock, isLocked := listing.Locks[save.Path]
		return isLocked && lock.Holder == save.Peer && slices.Contains(lock.Losers, peer)
	})
}

// mayBeReplacedWithNotice reports a save without the edit whose peer could not observe the reads before it, and whose
// notice in the log names a version with the edit. Such a save stands.
func (g *actionGroup) mayBeReplacedWithNotice(save *history.Action) bool {
	hasNotice := map[int]bool{}
	for _, listing := range g.listSuccessful(history.ActionListNotices) {
		for _, notice := range listing.Notices {
			hasNotice[notice.Author] = hasNotice[notice.Author] || slices.Contains(notice.ReplacedEdits, save.Ref)
		}
	}
	return slices.ContainsFunc(g.listEditorSaves(), func(other *history.Action) bool {
		return hasNotice[other.Peer] && other.End >= save.Start && !slices.Contains(other.Edits, save.Ref) &&
			g.wasStopped(other.Peer, other.Start.Add(-publicationDelay), other.End.Add(publicationDelay))
	})
}

func (g *actionGroup) listEditorSaves() []*history.Action {
	return slices.Concat(g.listSuccessful(history.ActionSaveByRename), g.listSuccessful(history.ActionSaveInPlace))
}

// wasStopped is wasDown without pauses.
func (g *actionGroup) wasStopped(peer int, start, end history.Time) bool {
	faults := g.faults.peerFaults[peer]
	for index, fault := range faults {
		if fault.Operation.KillsPeer() && fault.Start <= end && (index+1 == len(faults) || faults[index+1].End >= start) {
			return true
		}
	}
	return false
}
