package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// purgeCheck judges the final state of one peer in a project with purges.
type purgeCheck struct {
	*actionGroup
	result *history.Action
	// orders maps the id of each acknowledged purge or prune to its action.
	orders map[string]*history.Action
}

func isPurgeOrder(action *history.Action) bool {
	return action.Kind == history.ActionPurge || action.Kind == history.ActionPrune
}

func isInPurgedDirectory(filePath string) bool {
	return strings.HasPrefix(filePath, history.PurgedDirectory+"/")
}

// getSavedVersion returns the claim and the content ref of an acknowledged edit.
func getSavedVersion(edit *history.Action) (claim, ref string) {
	for claim, ref = range edit.Files {
		break
	}
	return claim, ref
}

func hasKey(files map[string]string, key string) bool {
	_, isPresent := files[key]
	return isPresent
}

func (g *actionGroup) checkPurges() {
	orders := map[string]*history.Action{}
	for _, action := range g.actions {
		if isPurgeOrder(action) && action.Ref != "" {
			orders[action.Ref] = action
			g.checkSelection(action)
		}
	}
	for _, result := range g.results {
		if result.Outcome != history.OutcomeOK {
			continue
		}
		c := purgeCheck{actionGroup: g, result: result, orders: orders}
		for _, order := range orders {
			c.checkState(order)
		}
		for _, edit := range g.listSuccessful(history.ActionEdit) {
			c.checkRetained(edit)
			c.checkErased(edit)
		}
	}
}

func (g *actionGroup) checkSelection(order *history.Action) {
	for _, edit := range g.listSuccessful(history.ActionEdit) {
		if claim, _ := getSavedVersion(edit); hasKey(order.Files, claim) && !g.maySelect(order, edit) {
			g.rejectAction(Durability, order, "selects the version of "+g.describeAction(edit))
		}
	}
}

// maySelect allows any version in history.PurgedDirectory. Elsewhere only a prune may select a version, and only one that was saved over.
func (g *actionGroup) maySelect(order, edit *history.Action) bool {
	return isInPurgedDirectory(edit.Path) || order.Kind == history.ActionPrune && slices.ContainsFunc(g.actions, func(later *history.Action) bool {
		return later.Kind == history.ActionEdit && later.Path == edit.Path && mayHaveRun(later) && later.Start > edit.Start && later.Start < order.End
	})
}

func (c purgeCheck) getState(id string) apitype.PurgeState {
	return apitype.PurgeState(c.result.Files[history.AuditedPurge+id])
}

func (g *actionGroup) hasCancel(order *history.Action, accept func(cancel *history.Action) bool) bool {
	return slices.ContainsFunc(g.actions, func(cancel *history.Action) bool {
		return cancel.Kind == history.ActionCancelPurge && cancel.Ref == order.Ref && accept(cancel)
	})
}

// isCanceledInTime reports whether a keeper that has kept its disk reported a cancel of order and all of its versions.
func (g *actionGroup) isCanceledInTime(order *history.Action) bool {
	return g.hasCancel(order, func(cancel *history.Action) bool {
		return slices.ContainsFunc(cancel.Devices, func(peer int) bool { return !slices.Contains(g.followers, peer) && g.survivesFrom(peer, cancel.Start) })
	})
}

// isDurable reports whether the claim of an edit, order or cancel is on a disk at the end: its author's, or that of a peer whose audit shows it.
func (c purgeCheck) isDurable(action *history.Action) bool {
	claim, _ := getSavedVersion(action)
	return action.Outcome == history.OutcomeOK && (c.survivesFrom(action.Peer, action.Start) ||
		slices.ContainsFunc(slices.Collect(maps.Values(c.results)), func(result *history.Action) bool {
			if action.Kind == history.ActionEdit {
				return result.Files[history.AuditedVersion+claim] != ""
			}
			state := apitype.PurgeState(result.Files[history.AuditedPurge+action.Ref])
			return action.Kind == history.ActionCancelPurge && state == apitype.PurgeCanceled || isPurgeOrder(action) && state == apitype.PurgeDeleted
		}))
}

func (c purgeCheck) checkState(order *history.Action) {
	state := c.getState(order.Ref)
	isValid := !c.hasCancel(order, c.isDurable)
	switch state {
	case apitype.PurgeCanceled:
		isValid = c.hasCancel(order, mayHaveRun)
	case apitype.PurgeDeleted:
	case apitype.PurgeWaiting: // The lost claims of any project can refer to the purged chunks.
		isValid = isValid && c.hasLostDisk(c.result.Peer, 0, history.Never) && hasKey(c.result.Files, history.AuditedGap)
	default: // The purge or its list can be lost with its author's disk.
		isValid = !c.isDurable(order)
	}
	if !isValid {
		c.rejectAction(Convergence, c.result, fmt.Sprintf("has %s in the state %q", c.describeAction(order), state))
	}
}

// mayHaveUnknownOrder reports whether the peer has a purge whose response was lost, and which can have selected the version of edit.
func (c purgeCheck) mayHaveUnknownOrder(edit *history.Action) bool {
	hasUnknownID := slices.ContainsFunc(slices.Collect(maps.Keys(c.result.Files)), func(key string) bool {
		id, isPurge := strings.CutPrefix(key, history.AuditedPurge)
		return isPurge && c.orders[id] == nil
	})
	return slices.ContainsFunc(c.actions, func(order *history.Action) bool {
		isUnlisted := order.VersionCount > apitype.MaxListedPurgeItems || (hasUnknownID && order.Outcome == history.OutcomeIndeterminate)
		return isPurgeOrder(order) && isUnlisted && order.End > edit.Start && c.maySelect(order, edit)
	})
}

// mayBePurgedAgain reports a purge in force that was ordered once an earlier order can have erased the version of edit.
// It covers that version, although its plan omits it.
func (c purgeCheck) mayBePurgedAgain(edit *history.Action) bool {
	claim, _ := getSavedVersion(edit)
	orders := slices.Collect(maps.Values(c.orders))
	return slices.ContainsFunc(orders, func(later *history.Action) bool {
		state := c.getState(later.Ref)
		return later.Kind == history.ActionPurge && state != "" && state != apitype.PurgeCanceled && c.maySelect(later, edit) &&
			slices.ContainsFunc(orders, func(earlier *history.Action) bool {
				return hasKey(earlier.Files, claim) && earlier.Start.Add(history.PurgeDelay) <= later.End && !c.hasCancel(earlier, func(cancel *history.Action) bool {
					return cancel.End <= later.Start && slices.Contains(cancel.Devices, later.Peer) && !c.hasLostDisk(later.Peer, cancel.Start, later.End)
				})
			})
	})
}

// checkRetained requires each version that no purge in force selects. After a cancel its bytes are required
// only if a keeper reported that it had them, and has kept its disk.
func (c purgeCheck) checkRetained(edit *history.Action) {
	claim, _ := getSavedVersion(edit)
	actual, isListed := c.result.Files[history.AuditedVersion+claim]
	if actual != "" && actual != edit.SHA256 {
		c.rejectAction(Integrity, c.result, "has other bytes than "+c.describeAction(edit))
	}
	needsBytes := !slices.Contains(c.followers, c.result.Peer)
	for id, order := range c.orders {
		switch state := c.getState(id); {
		case !hasKey(order.Files, claim) || state == "":
		case state != apitype.PurgeCanceled:
			return
		default:
			needsBytes = needsBytes && c.isCanceledInTime(order)
		}
	}
	if (!isListed && !c.mayBePurgedAgain(edit) || isListed && needsBytes && actual == "") && c.isDurable(edit) && !c.mayHaveUnknownOrder(edit) {
		c.rejectAction(Convergence, c.result, "lacks the version of "+c.describeAction(edit)+", which is not purged")
	}
}

// checkErased applies once the peer reports the deletion. Another version with the same bytes keeps them, and so can an interrupted save.
func (c purgeCheck) checkErased(edit *history.Action) {
	claim, ref := getSavedVersion(edit)
	if !slices.ContainsFunc(slices.Collect(maps.Values(c.orders)), func(order *history.Action) bool {
		return hasKey(order.Files, claim) && c.getState(order.Ref) == apitype.PurgeDeleted
	}) {
		return
	}
	switch files := c.result.Files; {
	case hasKey(files, history.AuditedRef+ref):
		// A concurrent move lists a pruned version again.
		if hasKey(files, history.AuditedVersion+claim) && slices.ContainsFunc(c.listSuccessful(history.ActionPurge), func(order *history.Action) bool {
			return hasKey(order.Files, claim) && c.getState(order.Ref) == apitype.PurgeDeleted
		}) {
			c.rejectAction(Convergence, c.result, "lists the purged version of "+c.describeAction(edit))
		}
	case hasKey(files, history.AuditedBytes+edit.SHA256) && !c.mayAwaitDeletion(edit) && !slices.ContainsFunc(c.actions, func(other *history.Action) bool {
		return other.SHA256 == edit.SHA256 && other.Outcome != history.OutcomeOK && other.Peer == c.result.Peer
	}):
		c.rejectAction(Convergence, c.result, "has bytes of the purged version of "+c.describeAction(edit)+" in a pack")
	}
}

// mayAwaitDeletion reports an unfinished purge that can cover a version with the bytes of edit. A restore saves one without an action.
func (c purgeCheck) mayAwaitDeletion(edit *history.Action) bool {
	hasOtherBytes := map[string]bool{}
	for _, other := range c.listSuccessful(history.ActionEdit) {
		claim, _ := getSavedVersion(other)
		hasOtherBytes[claim] = other.SHA256 != edit.SHA256
	}
	for id, state := range selectAudited(c.result, history.AuditedPurge) {
		if state != string(apitype.PurgePending) && state != string(apitype.PurgeWaiting) {
			continue
		}
		order := c.orders[id]
		if order == nil || order.VersionCount > apitype.MaxListedPurgeItems || slices.ContainsFunc(slices.Collect(maps.Keys(order.Files)), func(key string) bool {
			return !strings.Contains(key, "/") && !hasOtherBytes[key] // The other keys are paths.
		}) {
			return true
		}
	}
	return false
}
