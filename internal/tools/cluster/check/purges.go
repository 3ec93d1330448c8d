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

// checkSelection allows any version in history.PurgedDirectory. Elsewhere only a prune may select a version, and only one that was saved over.
func (g *actionGroup) checkSelection(order *history.Action) {
	for _, edit := range g.listSuccessful(history.ActionEdit) {
		if claim, _ := getSavedVersion(edit); !hasKey(order.Files, claim) || strings.HasPrefix(edit.Path, history.PurgedDirectory+"/") {
			continue
		}
		if order.Kind == history.ActionPurge || !slices.ContainsFunc(g.actions, func(later *history.Action) bool {
			return later.Kind == history.ActionEdit && later.Path == edit.Path && mayHaveRun(later) && later.Start > edit.Start && later.Start < order.End
		}) {
			g.rejectAction(Durability, order, "selects the version of "+g.describeAction(edit))
		}
	}
}

func (c purgeCheck) getState(id string) apitype.PurgeState {
	return apitype.PurgeState(c.result.Files[history.AuditedPurge+id])
}

func (c purgeCheck) hasCancel(order *history.Action, accept func(cancel *history.Action) bool) bool {
	return slices.ContainsFunc(c.actions, func(cancel *history.Action) bool {
		return cancel.Kind == history.ActionCancelPurge && cancel.Ref == order.Ref && accept(cancel)
	})
}

func (c purgeCheck) isDurable(action *history.Action) bool {
	return action.Outcome == history.OutcomeOK && c.survivesFrom(action.Peer, action.Start)
}

func (c purgeCheck) checkState(order *history.Action) {
	state := c.getState(order.Ref)
	isValid := !c.hasCancel(order, c.isDurable)
	switch state {
	case apitype.PurgeCanceled:
		isValid = c.hasCancel(order, mayHaveRun)
	case apitype.PurgeDeleted:
	case apitype.PurgeWaiting: // A peer that has lost claims for good has a gap.
		isValid = isValid && c.hasLostDisk(c.result.Peer, 0, history.Never)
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
		return isPurgeOrder(order) && isUnlisted && order.End > edit.Start && (order.Kind == history.ActionPrune || strings.HasPrefix(edit.Path, history.PurgedDirectory+"/"))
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
	isKeeper := func(peer int) bool { return !slices.Contains(c.followers, peer) }
	needsBytes := isKeeper(c.result.Peer)
	for id, order := range c.orders {
		switch state := c.getState(id); {
		case !hasKey(order.Files, claim) || state == "":
		case state != apitype.PurgeCanceled:
			return
		default:
			needsBytes = needsBytes && c.hasCancel(order, func(cancel *history.Action) bool {
				return slices.ContainsFunc(cancel.Devices, func(peer int) bool { return isKeeper(peer) && c.survivesFrom(peer, cancel.Start) })
			})
		}
	}
	if (!isListed || (needsBytes && actual == "")) && c.isDurable(edit) && !c.mayHaveUnknownOrder(edit) {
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
	isUnfinished := containsHash(c.result, string(apitype.PurgePending)) || containsHash(c.result, string(apitype.PurgeWaiting))
	switch files := c.result.Files; {
	case hasKey(files, history.AuditedRef+ref):
		// A concurrent move lists a pruned version again.
		if hasKey(files, history.AuditedVersion+claim) && slices.ContainsFunc(c.listSuccessful(history.ActionPurge), func(order *history.Action) bool {
			return hasKey(order.Files, claim) && c.getState(order.Ref) == apitype.PurgeDeleted
		}) {
			c.rejectAction(Convergence, c.result, "lists the purged version of "+c.describeAction(edit))
		}
	case hasKey(files, history.AuditedBytes+edit.SHA256) && !isUnfinished && !slices.ContainsFunc(c.actions, func(other *history.Action) bool {
		return other.SHA256 == edit.SHA256 && other.Outcome != history.OutcomeOK && other.Peer == c.result.Peer
	}):
		c.rejectAction(Convergence, c.result, "has bytes of the purged version of "+c.describeAction(edit)+" in a pack")
	}
}
