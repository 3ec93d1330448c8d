package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// actionGroup holds the actions of one project of a feature, or those that name no project.
type actionGroup struct {
	*checker
	// actions are ordered by Start.
	actions []*history.Action
	// keepers has every subscriber, and followers those that became followers in the setup.
	keepers, followers []int
	// results has the last answer of the audit for each peer that runs at the end.
	results map[int]*history.Action
}

// FindActionViolations is the part of FindViolations that judges the schedule's features.
func FindActionViolations(recorded *history.History) []Violation {
	c := newChecker(recorded)
	c.checkActions()
	return c.violations
}

func (c *checker) checkActions() {
	groups := map[string]*actionGroup{"": {checker: c, results: map[int]*history.Action{}}}
	for _, action := range slices.SortedStableFunc(slices.Values(c.history.Actions), func(a, b *history.Action) int { return cmp.Compare(a.Start, b.Start) }) {
		if groups[action.Project] == nil {
			groups[action.Project] = &actionGroup{checker: c, results: map[int]*history.Action{}}
		}
		groups[action.Project].addAction(action)
	}
	for _, group := range groups {
		group.checkActionFailures()
	}
	knowledge := groups[""].checkRevocationLists()
	delete(groups, "")
	for _, group := range groups {
		group.checkResultsExist()
		switch group.actions[0].Feature {
		case schedule.FeatureEviction:
			group.checkListedBytes()
			group.checkEvictions()
			group.checkOwnWrites()
		case schedule.FeatureRevocation:
			group.checkListedBytes()
			group.checkLeaks(knowledge)
		case schedule.FeatureFolders:
			group.checkFolders()
		case schedule.FeatureDocuments:
			group.checkDocuments()
		case schedule.FeaturePurges:
			group.checkPurges()
		case schedule.FeatureMixed:
			group.checkMixed()
		case schedule.FeatureLocks:
			group.checkLocks()
		case schedule.FeatureSaves:
			group.checkSaves()
		case schedule.FeatureVersions:
			group.checkVersions()
		case schedule.FeaturePool:
			group.checkListedBytes()
			group.checkPool()
		case schedule.FeatureSubscriptions:
			group.checkSubscriptions()
		case schedule.FeatureTheft:
			group.checkTheft()
		}
	}
}

func (g *actionGroup) addAction(action *history.Action) {
	g.actions = append(g.actions, action)
	switch action.Kind {
	case history.ActionKeep:
		g.keepers = append(g.keepers, action.Peer)
	case history.ActionFollow:
		g.followers = append(g.followers, action.Peer)
	case history.ActionList, history.ActionListRevoked, history.ActionListVersions, history.ActionScanLocal:
		if action.Start >= g.auditStart {
			g.results[action.Peer] = action
		}
	}
}

// mayHaveRun reports whether an action can have changed anything.
func mayHaveRun(action *history.Action) bool {
	return action.Outcome == history.OutcomeOK || action.Outcome == history.OutcomeIndeterminate
}

// isScheduled is false for the additional devices that get revoked, which have no faults.
func (c *checker) isScheduled(peer int) bool { return peer >= 0 && peer < len(c.history.Peers) }

// findDiskLoss returns the start of the first wipe or restore of peer that had not ended at a time, or history.Never.
func (c *checker) findDiskLoss(peer int, at history.Time) history.Time {
	if !c.isScheduled(peer) {
		return history.Never
	}
	for _, fault := range c.faults.peerFaults[peer] {
		if (fault.Operation == schedule.WipeDisk || fault.Operation == schedule.RestoreDisk) && fault.End >= at {
			return fault.Start
		}
	}
	return history.Never
}

func (c *checker) hasLostDisk(peer int, start, end history.Time) bool {
	return c.findDiskLoss(peer, start) < end
}

// survivesFrom reports whether peer runs at the end, with the disk that it had at a time.
func (c *checker) survivesFrom(peer int, at history.Time) bool {
	return !c.faults.finalState.IsDown(peer) && !c.hasLostDisk(peer, at, history.Never)
}

// listSuccessful returns the actions of one kind with OutcomeOK.
func (g *actionGroup) listSuccessful(kind history.ActionKind) []*history.Action {
	return slices.DeleteFunc(slices.Clone(g.actions), func(action *history.Action) bool {
		return action.Kind != kind || action.Outcome != history.OutcomeOK
	})
}

func (g *actionGroup) checkResultsExist() {
	revokedPeers := g.listRevokedPeers()
	for _, keep := range g.listSuccessful(history.ActionKeep) {
		if g.actions[0].Feature == schedule.FeaturePool && slices.Contains(revokedPeers, keep.Peer) {
			continue // It cannot catch up after the loss of its disk.
		}
		if result := g.results[keep.Peer]; result == nil && !g.faults.finalState.IsDown(keep.Peer) {
			g.rejectAction(Convergence, keep, "has no audit")
		} else if result != nil && result.Outcome != history.OutcomeOK && result.Code != apitype.CodeNotSubscribed {
			g.rejectAction(Convergence, result, "failed: "+result.Message)
		}
	}
}

// checkEqualResults reports whether all peers end with the same files.
func (g *actionGroup) checkEqualResults() (areEqual bool) {
	var first *history.Action
	for _, peer := range slices.Sorted(maps.Keys(g.results)) {
		result := g.results[peer]
		if first = cmp.Or(first, result); result.Outcome != history.OutcomeOK {
			return false
		}
		if !maps.Equal(first.Files, result.Files) {
			g.rejectAction(Convergence, result, "differs from "+g.describeAction(first))
			return false
		}
	}
	return true
}

// hasFinalValue reports whether some peer ends with a file whose value in Files is value.
func (g *actionGroup) hasFinalValue(value string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(g.results)), func(result *history.Action) bool { return containsHash(result, value) })
}

// countLostDisks returns the number of subscribers that do not end with the disk that they had at a time.
func (g *actionGroup) countLostDisks(at history.Time) int {
	return len(slices.DeleteFunc(slices.Clone(g.keepers), func(peer int) bool { return g.survivesFrom(peer, at) }))
}

// checkListedBytes uses that each path is written once.
func (g *actionGroup) checkListedBytes() {
	hashes := map[string]string{}
	for _, action := range g.actions {
		if action.Kind == history.ActionPut {
			hashes[action.Path] = action.SHA256
		}
	}
	for _, action := range g.actions {
		for path, actual := range action.Files {
			if expected := hashes[path]; expected == "" || actual != "" && actual != expected {
				g.rejectAction(Integrity, action, fmt.Sprintf("has %q with SHA-256 %.12q, expected %.12q", path, actual, expected))
			}
		}
	}
}

// rejectAction adds a violation. The action is the subject of the predicate problem.
func (c *checker) rejectAction(promise Promise, action *history.Action, problem string) {
	c.addViolation(promise, action.Start, c.describeAction(action)+" "+problem)
}

func (c *checker) describeAction(action *history.Action) string {
	return fmt.Sprintf("the %s of %q on peer %d (%.3f s)", action.Kind, action.Project+"/"+action.Path, action.Peer, action.Start.Sub(c.loadStart).Seconds())
}
