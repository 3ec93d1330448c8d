package check

import (
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// checkVersions judges edits, attributes, conflict resolutions and restores. Every edit has its own bytes.
func (g *actionGroup) checkVersions() {
	changes := map[string][]*history.Action{}
	for _, action := range g.actions {
		switch action.Kind {
		case history.ActionEdit, history.ActionRemoveVersion, history.ActionDiscard, history.ActionKeepCopy, history.ActionRestore, history.ActionSetAttribute:
			if mayHaveRun(action) {
				changes[action.Path] = append(changes[action.Path], action)
			}
		case history.ActionReadRestored:
			if action.Code == apitype.CodeIncomplete && !g.faults.wasDown(action.Peer, action.Start, action.End) {
				g.rejectAction(Durability, action, "failed, so the restore saved a version without its content")
			}
		}
	}
	if g.checkEqualResults() {
		for _, pathChanges := range changes {
			g.checkSurvivingVersions(pathChanges)
		}
	}
}

// checkSurvivingVersions requires that a version ends only by a change that listed it, and that one version of the
// path remains if every removal left another.
func (g *actionGroup) checkSurvivingVersions(changes []*history.Action) {
	var survivingEdit *history.Action
	for _, edit := range changes {
		if edit.Kind != history.ActionEdit && edit.Kind != history.ActionSetAttribute || edit.Outcome != history.OutcomeOK || !g.survivesFrom(edit.Peer, edit.Start) {
			continue
		}
		survivingEdit = edit
		if !g.hasFinalValue(edit.Ref) && !slices.ContainsFunc(changes, func(other *history.Action) bool {
			return other != edit && other.End >= edit.Start && (!other.IsExact || other.ReplacedRef == edit.Ref || containsHash(other, edit.Ref))
		}) {
			g.rejectAction(ConcurrentChange, edit, "saved a version that is not listed at the end, although no change replaced it")
		}
	}
	mayBeEmpty := slices.ContainsFunc(changes, func(change *history.Action) bool {
		isRemoval := change.Kind == history.ActionRemoveVersion || change.Kind == history.ActionDiscard
		// The response to an edit is the only source of its ref.
		return isRemoval && !change.IsExact || change.Outcome != history.OutcomeOK || g.hasFinalValue(change.Ref)
	})
	if survivingEdit != nil && !mayBeEmpty {
		g.rejectAction(ConcurrentChange, survivingEdit, "is of a file that has no version at the end, although each removal left one")
	}
}
