package check

import (
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// minCopyCount is the default of the setting min_copies.
const minCopyCount = 2

// copyCheck judges the copies of one file.
type copyCheck struct {
	*actionGroup
	put *history.Action
	// related has the project's drops and subscriptions, and the actions on the file.
	related []*history.Action
}

func (g *actionGroup) checkEvictions() {
	listings := g.listSuccessful(history.ActionList)
	for _, put := range g.listSuccessful(history.ActionPut) {
		c := copyCheck{g, put, slices.DeleteFunc(slices.Clone(g.actions), func(action *history.Action) bool {
			return action.Path != put.Path && action.Kind != history.ActionDrop && action.Kind != history.ActionKeepAgain ||
				!mayHaveRun(action) && action.Kind != history.ActionRead // The fetch of a refused read goes on.
		})}
		c.checkAnswers()
		c.checkRetention(listings)
		c.checkFinalCopies()
	}
}

func isEviction(action *history.Action) bool {
	return action.Kind == history.ActionEvict && action.Outcome == history.OutcomeOK && action.VersionCount > 0
}

// mayHaveGivenUp reports an eviction or drop by peer that started by a time and was not refused.
func (c copyCheck) mayHaveGivenUp(peer int, at history.Time) bool {
	return slices.ContainsFunc(c.related, func(action *history.Action) bool {
		return action.Peer == peer && action.Start <= at && (action.Kind == history.ActionEvict || action.Kind == history.ActionDrop)
	})
}

// hasGivenUp reports an acknowledged eviction or drop by peer that was in force from start to end.
func (c copyCheck) hasGivenUp(peer int, start, end history.Time) bool {
	return slices.ContainsFunc(c.related, func(eviction *history.Action) bool {
		isAcknowledged := isEviction(eviction) || eviction.Kind == history.ActionDrop && eviction.Outcome == history.OutcomeOK
		return eviction.Peer == peer && isAcknowledged && eviction.End <= start && !c.hasLostDisk(peer, eviction.Start, end) &&
			!slices.ContainsFunc(c.related, func(fetch *history.Action) bool {
				// A paused peer can run a fetch after its timeout.
				return fetch.Peer == peer && (fetch.Kind == history.ActionFetch || fetch.Kind == history.ActionKeepAgain) && fetch.Start <= end && (fetch.End >= eviction.Start || fetch.Outcome != history.OutcomeOK)
			})
	})
}

// mayConfirm reports whether peer can have confirmed a copy to the peer of action.
func (c copyCheck) mayConfirm(peer int, action *history.Action) bool {
	return slices.Contains(c.keepers, peer) && c.isScheduled(peer) &&
		!c.faults.wasUnreachable(action.Peer, peer, action.Start, action.End) && !c.hasGivenUp(peer, action.Start, action.End)
}

// countConfirmations returns the number of other copies that action needed: one to free a cached copy.
func (c copyCheck) countConfirmations(action *history.Action) int {
	switch {
	case isEviction(action) && !c.mayBeCached(action.Peer, action.End):
		return minCopyCount
	case isEviction(action), action.IsFreed && action.Outcome == history.OutcomeOK && !c.hasLostDisk(action.Peer, action.Start, action.End):
		return 1
	}
	return 0
}

// mayBeCached reports whether peer had read the file by a time, after it may have given up its copy.
func (c copyCheck) mayBeCached(peer int, at history.Time) bool {
	return slices.ContainsFunc(c.related, func(read *history.Action) bool {
		return read.Kind == history.ActionRead && read.Peer == peer && read.Start <= at && c.mayHaveGivenUp(peer, read.End) && !c.hasFetchedSince(read, at)
	})
}

// hasFetchedSince reports whether a later fetch had made the copy of read required by a time, on the same disk.
func (c copyCheck) hasFetchedSince(read *history.Action, at history.Time) bool {
	return !c.hasLostDisk(read.Peer, read.Start, at) && slices.ContainsFunc(c.related, func(fetch *history.Action) bool {
		return fetch.Kind == history.ActionFetch && fetch.Peer == read.Peer && fetch.Outcome == history.OutcomeOK && fetch.Start >= read.End && fetch.End <= at
	})
}

func (c copyCheck) checkAnswers() {
	for _, action := range c.related {
		for _, device := range action.Devices {
			if !c.mayConfirm(device, action) {
				c.rejectAction(Copies, action, fmt.Sprintf("counts peer %d, which was out of reach or had given up its copy", device))
			}
		}
		expected := c.countConfirmations(action)
		if expected == 0 {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(c.keepers), func(peer int) bool { return peer == action.Peer || !c.mayConfirm(peer, action) })
		if len(others) < expected {
			c.rejectAction(Copies, action, fmt.Sprintf("succeeded, although only the peers %v can have confirmed a copy", others))
		}
	}
}

// checkRetention requires a complete copy to stay complete until its peer gives it up or loses its disk.
func (c copyCheck) checkRetention(listings []*history.Action) {
	proofs := map[int]*history.Action{c.put.Peer: c.put}
	for _, listing := range listings {
		proof := proofs[listing.Peer]
		if listing.Files[c.put.Path] != "" {
			proofs[listing.Peer] = listing
		} else if proof != nil && proof.End <= listing.Start && !c.mayHaveGivenUp(listing.Peer, listing.End) && !c.hasLostDisk(listing.Peer, proof.Start, listing.End) {
			c.rejectAction(Durability, listing, fmt.Sprintf("lacks the content of %q, which %s had", c.put.Path, c.describeAction(proof)))
			return
		}
	}
}

// isReclaimRefused reports whether the last reclaim before listing was refused because some project of its peer is catching up.
func (g *actionGroup) isReclaimRefused(listing *history.Action) bool {
	for _, action := range slices.Backward(g.actions) {
		if action.Kind == history.ActionReclaim && action.Peer == listing.Peer && action.End <= listing.Start {
			return action.Code == apitype.CodeCatchingUp
		}
	}
	return false
}

// checkFinalCopies uses that nobody gave up the copies that were confirmed to the last peer to leave.
func (c copyCheck) checkFinalCopies() {
	holderCount := 0
	for _, result := range c.results {
		if result.Files[c.put.Path] != "" && !c.hasGivenUp(result.Peer, result.Start, result.End) {
			holderCount++
		}
	}
	for _, action := range c.related {
		// Each keeper that loses its disk afterwards may have had one of the confirmed copies.
		expected := minCopyCount - c.countLostDisks(action.Start)
		if action == c.put && c.survivesFrom(action.Peer, action.Start) {
			expected = min(expected, 1)
		} else if c.countConfirmations(action) < minCopyCount {
			continue
		}
		if holderCount < expected {
			c.rejectAction(Copies, action, fmt.Sprintf("left %d copies at the end, expected at least %d", holderCount, expected))
		}
	}
	for peer, result := range c.results {
		if isHolder := result.Files[c.put.Path] != ""; isHolder && c.hasGivenUp(peer, result.Start, result.End) && !c.isReclaimRefused(result) && !c.mayBeCached(peer, result.End) {
			c.rejectAction(Convergence, result, fmt.Sprintf("has the content of %q, which the peer had given up", c.put.Path))
		} else if !isHolder && holderCount > 0 && !c.mayHaveGivenUp(peer, result.End) && !slices.Contains(c.followers, peer) {
			c.rejectAction(Convergence, result, fmt.Sprintf("lacks the content of %q, which %d other peers have", c.put.Path, holderCount))
		}
	}
}
