package check

import (
	"regexp"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// gapTimeout is how long a peer waits for claims that it once had before it answers without them.
const gapTimeout = time.Minute

// checkActionFailures reports each failed action that no fault or race explains, so that a peer cannot pass by refusing.
func (g *actionGroup) checkActionFailures() {
	for _, action := range g.actions {
		if action.Outcome != history.OutcomeOK && !g.isActionFailureExplained(action) {
			g.rejectAction(Availability, action, "failed, which no fault or race explains: "+action.Message)
		}
	}
}

func (g *actionGroup) isActionFailureExplained(action *history.Action) bool {
	isNewFile := action.Kind == history.ActionPut
	switch {
	case action.Feature == schedule.FeatureFolders, action.IsLocal, action.Kind == history.ActionCreateLocal, action.Kind == history.ActionRemoveLocal:
		return g.isLocalFailureExplained(action)
	case action.Kind == history.ActionDamage, action.Kind == history.ActionTheftStep: // A step retries until its timeout.
		return action.Kind == history.ActionDamage
	case isConfirmedSave(action):
		return g.isSaveFailureExplained(action)
	case action.Outcome != history.OutcomeRefused: // A fetch has a short timeout.
		return action.Kind == history.ActionFetch || g.isScheduled(action.Peer) && g.faults.wasDown(action.Peer, action.Start, action.End)
	case action.Code == apitype.CodeCatchingUp:
		return !isNewFile && (g.mayBeCatchingUp(action) || action.IsGapReported && g.mayHaveGap(action))
	case action.Code == apitype.CodeNotSubscribed:
		mayHaveLostSubscription := action.Feature == schedule.FeatureSubscriptions && !slices.Contains(g.keepers, action.Peer) && g.hasLostDisk(action.Peer, 0, action.End)
		return mayHaveLostSubscription || slices.ContainsFunc(g.actions, func(drop *history.Action) bool {
			return drop.Peer == action.Peer && drop.Kind == history.ActionDrop && mayHaveRun(drop)
		})
	case action.Code == apitype.CodeIncomplete && action.Kind == history.ActionList:
		// The listing came from one disk and a read that follows it from another, or a leaving host freed the file between them.
		return g.hasLostDisk(action.Peer, action.Start, action.End) || g.mayBeLeaving(action.Peer, action.End)
	case !slices.Contains(listRaceCodes(action), action.Code): // Without its catalog, a peer does not know the project.
		return action.Code == apitype.CodeNotFound && !isNewFile && action.Kind != history.ActionList && g.hasLostDisk(action.Peer, 0, action.End)
	}
	return action.Code == apitype.CodeConflict || !g.mustHaveFile(action)
}

// listRaceCodes returns the refusals that other peers' changes, or their absence, can cause for action.
func listRaceCodes(action *history.Action) []apitype.ErrorCode {
	switch action.Kind {
	case history.ActionDrop, history.ActionRevoke:
		return []apitype.ErrorCode{apitype.CodeConflict}
	case history.ActionLock, history.ActionUnlock, history.ActionSaveLocked:
		return []apitype.ErrorCode{apitype.CodeLocked, apitype.CodeConflict}
	case history.ActionCountCopies, history.ActionPurge, history.ActionCancelPurge:
		return []apitype.ErrorCode{apitype.CodeNotFound}
	case history.ActionRead, history.ActionReadDocument, history.ActionReadRestored, history.ActionFetch, history.ActionListVersions, history.ActionInspect:
		return []apitype.ErrorCode{apitype.CodeNotFound, apitype.CodeIncomplete}
	case history.ActionEvict, history.ActionDelete, history.ActionOverwrite, history.ActionEditDocument, history.ActionRemoveVersion, history.ActionDiscard:
		return []apitype.ErrorCode{apitype.CodeNotFound, apitype.CodeConflict}
	case history.ActionRestore, history.ActionKeepCopy, history.ActionLeavePool:
		return []apitype.ErrorCode{apitype.CodeNotFound, apitype.CodeConflict, apitype.CodeIncomplete}
	}
	return nil
}

// mustHaveFile reports whether the peer of action had saved or listed what it refuses as absent or incomplete, and has
// kept it. It applies to the features that never replace or delete a file.
func (g *actionGroup) mustHaveFile(action *history.Action) bool {
	if action.Feature != schedule.FeatureEviction && action.Feature != schedule.FeaturePool {
		return false
	}
	needsContent := action.Code == apitype.CodeIncomplete
	return slices.ContainsFunc(g.actions, func(proof *history.Action) bool {
		hash, isListed := proof.Files[action.Path]
		hasFile := proof.Kind == history.ActionPut && proof.Path == action.Path || proof.Kind == history.ActionList && isListed && (hash != "" || !needsContent)
		return hasFile && proof.Peer == action.Peer && proof.Outcome == history.OutcomeOK && proof.End <= action.Start && !g.hasLostDisk(action.Peer, proof.Start, action.End) &&
			!slices.ContainsFunc(g.actions, func(release *history.Action) bool {
				isRelease := release.Kind == history.ActionDrop || needsContent && release.Kind == history.ActionEvict && release.Path == action.Path
				return isRelease && release.Peer == action.Peer && mayHaveRun(release) && release.Start <= action.End
			})
	})
}

// mayHaveGap reports whether the last listing of the peer of action lacked a file that it can have had on a lost disk.
func (g *actionGroup) mayHaveGap(action *history.Action) bool {
	for _, listing := range slices.Backward(g.listSuccessful(history.ActionList)) {
		if listing.Peer == action.Peer && listing.End <= action.Start {
			return slices.ContainsFunc(g.actions, func(put *history.Action) bool {
				return put.Kind == history.ActionPut && mayHaveRun(put) && !hasKey(listing.Files, put.Path) && g.hasLostDisk(action.Peer, put.Start, listing.End)
			})
		}
	}
	return false
}

// localRacePattern matches the errors of a file operation whose path the peer has changed, or that moves a directory into itself.
var localRacePattern = regexp.MustCompile(`(no such file or directory|file exists|directory not empty|was replaced while it was open|^rename .*: invalid argument)$`)

func (g *actionGroup) isLocalFailureExplained(action *history.Action) bool {
	switch {
	case action.Kind == history.ActionConfirmLocal && action.Outcome == history.OutcomeIndeterminate: // It has a short timeout, and needs a synced folder.
		return true
	case action.Outcome == history.OutcomeUnsent:
		return g.faults.wasDown(action.Peer, action.Start, action.End)
	}
	return action.Outcome == history.OutcomeIndeterminate && localRacePattern.MatchString(action.Message)
}

// mayBeCatchingUp reports whether the peer of action can have lost claims since it last listed the project.
func (g *actionGroup) mayBeCatchingUp(action *history.Action) bool {
	caughtUpTime := history.Time(0)
	for _, listing := range g.listSuccessful(history.ActionList) {
		// A reclaim concerns all projects of the peer.
		if listing.Peer == action.Peer && listing.End <= action.Start && !listing.IsForwarded && action.Kind != history.ActionReclaim {
			caughtUpTime = listing.Start
		}
	}
	isNewFollower := action.Feature == schedule.FeatureSubscriptions && caughtUpTime == 0 && !slices.Contains(g.keepers, action.Peer)
	return isNewFollower || g.hasLostDisk(action.Peer, caughtUpTime, action.End) || slices.ContainsFunc(g.history.Actions, func(drop *history.Action) bool {
		return drop.Peer == action.Peer && drop.Kind == history.ActionDrop && mayHaveRun(drop) && drop.End > caughtUpTime && drop.End <= action.Start &&
			(drop.Project == action.Project || action.Kind == history.ActionReclaim)
	})
}

// checkOwnWrites requires each listing to have the last file that its peer saved before it dropped the project and
// kept it again (P7). checkRetention covers the files of a peer that did not drop it.
func (g *actionGroup) checkOwnWrites() {
	lastPuts, droppedPuts := map[int]*history.Action{}, map[int]*history.Action{}
	for _, action := range g.actions {
		switch put := droppedPuts[action.Peer]; {
		case action.Outcome != history.OutcomeOK:
		case action.Kind == history.ActionPut:
			lastPuts[action.Peer] = action
		case action.Kind == history.ActionDrop:
			droppedPuts[action.Peer] = lastPuts[action.Peer]
		case action.Kind == history.ActionList && put != nil && action.End < put.End.Add(gapTimeout) && !g.hasLostDisk(put.Peer, put.Start, action.End):
			if _, isListed := action.Files[put.Path]; !isListed && !g.hasAccepted(action) {
				g.rejectAction(Recovery, action, "lacks the file of "+g.describeAction(put))
			}
		}
	}
}

// hasAccepted reports whether the peer of action had been told to answer without the claims that it lacks.
func (g *actionGroup) hasAccepted(action *history.Action) bool {
	return slices.ContainsFunc(g.listSuccessful(history.ActionAccept), func(accept *history.Action) bool {
		return accept.Peer == action.Peer && accept.Start <= action.End
	})
}
