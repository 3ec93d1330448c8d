package check

import (
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// revocationKey names a revocation on one peer.
type revocationKey struct{ peer, target int }

// revocationKnowledge has, for each revocation on a peer, the first action that showed it on the last disk that had it.
type revocationKnowledge map[revocationKey]*history.Action

// checkRevocationLists requires that only requested revocations exist, that a disk never forgets one,
// and that all running peers end with those that survived.
func (g *actionGroup) checkRevocationLists() revocationKnowledge {
	var targets []int
	for _, action := range g.actions {
		if action.Kind == history.ActionRevoke && mayHaveRun(action) {
			targets = append(targets, action.Devices...)
		}
	}
	targets = slices.Compact(slices.Sorted(slices.Values(targets)))
	knowledge, survivors := revocationKnowledge{}, map[int]*history.Action{}
	for _, action := range g.actions {
		if action.Outcome != history.OutcomeOK {
			continue
		}
		for _, target := range action.Devices {
			if !slices.Contains(targets, target) {
				g.rejectAction(Revocation, action, fmt.Sprintf("has peer %d, which no client had revoked", target))
			} else if g.survivesFrom(action.Peer, action.Start) {
				survivors[target] = action
			}
		}
		for _, target := range targets {
			g.updateKnowledge(knowledge, action, target)
		}
	}
	for target, proof := range survivors {
		for _, result := range g.results {
			if !slices.Contains(result.Devices, target) {
				g.rejectAction(Convergence, result, fmt.Sprintf("lacks peer %d of %s", target, g.describeAction(proof)))
			}
		}
	}
	return knowledge
}

func (g *actionGroup) updateKnowledge(knowledge revocationKnowledge, action *history.Action, target int) {
	key := revocationKey{action.Peer, target}
	proof := knowledge[key]
	isKnown := proof != nil && !g.hasLostDisk(action.Peer, proof.Start, action.End)
	switch isListed := slices.Contains(action.Devices, target); {
	case isListed && !isKnown:
		knowledge[key] = action
	case !isListed && isKnown && action.Kind == history.ActionListRevoked:
		g.rejectAction(Revocation, action, fmt.Sprintf("lacks peer %d of %s", target, g.describeAction(proof)))
	}
}

// checkLeaks judges a project of some members and one target. Once all of those members have the
// revocation for good, no new file may pass in either direction. The target's earlier files must stay.
func (g *actionGroup) checkLeaks(knowledge revocationKnowledge) {
	members := slices.DeleteFunc(slices.Clone(g.keepers), func(peer int) bool { return !g.isScheduled(peer) })
	hasSurvivor := slices.ContainsFunc(members, func(peer int) bool { return g.survivesFrom(peer, 0) })
	exclusionTime := history.Time(0)
	for _, member := range members {
		if proof := knowledge[revocationKey{member, slices.Max(g.keepers)}]; proof != nil && !g.hasLostDisk(member, proof.Start, history.Never) {
			exclusionTime = max(exclusionTime, proof.End)
		} else {
			exclusionTime = history.Never
		}
	}
	for _, put := range g.listSuccessful(history.ActionPut) {
		for peer, result := range g.results {
			if _, isListed := result.Files[put.Path]; isListed && put.Start > exclusionTime && g.isScheduled(peer) != g.isScheduled(put.Peer) {
				g.rejectAction(Revocation, result, fmt.Sprintf("has the file of %s, which started after the revocation", g.describeAction(put)))
			} else if !isListed && hasSurvivor && put.End < g.loadStart {
				g.rejectAction(Convergence, result, "lacks the file of "+g.describeAction(put))
			}
		}
	}
}
