package check

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

func (r *actionRecorder) addRefusal(kind history.ActionKind, peer int, code apitype.ErrorCode) {
	refused := r.addAction(kind, peer, "a")
	refused.Outcome, refused.Code = history.OutcomeRefused, code
}

func TestCachedCopiesAndResubscriptions(t *testing.T) {
	evictCachedCopy := func(faults ...schedule.Operation) func(*actionRecorder) {
		return func(r *actionRecorder) {
			r.addAction(history.ActionEvict, 0, "a")
			r.addAction(history.ActionRead, 0, "a")
			r.addFaults(0, faults...)
			eviction := r.addAction(history.ActionEvict, 0, "a")
			eviction.VersionCount, eviction.IsFreed = 0, true
			r.addFaults(0, schedule.Heal)
		}
	}
	resubscribe := func(r *actionRecorder) {
		r.addAction(history.ActionDrop, 2, "")
		r.addAction(history.ActionKeepAgain, 2, "")
	}
	everywhere, evicted := map[int]string{0: "a", 1: "a", 2: "a"}, map[int]string{0: "", 1: "a", 2: "a"}
	runActionScenarios(t, schedule.FeatureEviction, []int{0, 1, 2}, history.ActionPut, history.ActionList, []actionScenario{
		{"cached copy is freed beside a holder", "", evictCachedCopy(), evicted},
		{"cached copy is freed with nobody in reach", Copies, evictCachedCopy(schedule.Partition), evicted},
		{"fetched copy is freed with one holder in reach", Copies, func(r *actionRecorder) {
			r.addAction(history.ActionEvict, 0, "a")
			r.addAction(history.ActionRead, 0, "a")
			r.addAction(history.ActionFetch, 0, "a")
			r.addFaults(1, schedule.Partition)
			r.addAction(history.ActionEvict, 0, "a")
			r.addFaults(1, schedule.Heal)
		}, evicted},
		{"peer catches up after it keeps the project again", "", func(r *actionRecorder) {
			resubscribe(r)
			r.addRefusal(history.ActionList, 2, apitype.CodeCatchingUp)
		}, everywhere},
		{"peer answers without its own write after it keeps the project again", Recovery, func(r *actionRecorder) {
			resubscribe(r)
			r.addAction(history.ActionList, 2, "")
		}, everywhere},
		{"peer catches up again after it has answered", Availability, func(r *actionRecorder) {
			resubscribe(r)
			r.addAction(history.ActionList, 2, "").Files["a"] = "a"
			r.addRefusal(history.ActionList, 2, apitype.CodeCatchingUp)
		}, everywhere},
		{"keeper never gets what only a follower holds", Convergence, func(r *actionRecorder) {
			r.addAction(history.ActionFollow, 1, "")
			r.addAction(history.ActionFollow, 2, "")
		}, map[int]string{0: "", 1: "", 2: "a"}},
		{"follower does not fetch", "", func(r *actionRecorder) { r.addAction(history.ActionFollow, 1, "") }, map[int]string{0: "a", 1: "", 2: "a"}},
	})
}

func TestConfirmedSaves(t *testing.T) {
	save := func(r *actionRecorder, holders ...int) {
		action := r.addAction(history.ActionOffload, 0, "card", holders...)
		action.CopyCount, action.Files["card/b"] = 2, "b"
	}
	present, absent := map[int]string{0: "b", 1: "b", 2: "b"}, map[int]string{0: "", 1: "", 2: ""}
	runActionScenarios(t, schedule.FeatureSaves, []int{0, 1, 2}, history.ActionPut, history.ActionList, []actionScenario{
		{"another keeper has the bytes", "", func(r *actionRecorder) { save(r, 0, 1) }, present},
		{"no other keeper has the bytes", Copies, func(r *actionRecorder) { save(r, 0) }, present},
		{"no other keeper is in reach", Copies, func(r *actionRecorder) {
			r.addFaults(0, schedule.Partition)
			save(r, 0, 1)
			r.addFaults(0, schedule.Heal)
		}, present},
		{"earlier delete removes the files", Durability, func(r *actionRecorder) {
			r.addAction(history.ActionDelete, 1, "card")
			save(r, 0, 1)
		}, absent},
		{"later delete removes the files", "", func(r *actionRecorder) {
			save(r, 0, 1)
			r.addAction(history.ActionDelete, 1, "card")
		}, absent},
		{"both confirmed disks are lost", "", func(r *actionRecorder) {
			save(r, 0, 1)
			r.addFaults(0, schedule.WipeDisk, schedule.Restart)
			r.addFaults(1, schedule.WipeDisk, schedule.Restart)
		}, absent},
		{"command fails after the faults", Availability, func(r *actionRecorder) {
			r.startPhase(history.PhaseAudit)
			r.addRefusal(history.ActionPutCopies, 0, apitype.CodeIncomplete)
		}, absent},
	})
}

func TestResolutionsAndRestores(t *testing.T) {
	change := func(r *actionRecorder, kind history.ActionKind, peer int, ref, replacedRef string) *history.Action {
		action := r.addAction(kind, peer, "file")
		action.Ref, action.ReplacedRef, action.IsExact = ref, replacedRef, true
		return action
	}
	addConflict := func(r *actionRecorder) {
		change(r, history.ActionEdit, 0, "x", "")
		change(r, history.ActionEdit, 1, "y", "")
	}
	resolveApart := func(isExact bool) func(*actionRecorder) {
		return func(r *actionRecorder) {
			addConflict(r)
			change(r, history.ActionDiscard, 0, "", "x")
			change(r, history.ActionRemoveVersion, 1, "", "y").IsExact = isExact
		}
	}
	both, one, none := map[int]string{0: "xy", 1: "xy"}, map[int]string{0: "x", 1: "x"}, map[int]string{0: "", 1: ""}
	runActionScenarios(t, schedule.FeatureVersions, []int{0, 1}, history.ActionPut, history.ActionListVersions, []actionScenario{
		{"concurrent edits are both listed", "", addConflict, both},
		{"concurrent edit is lost", ConcurrentChange, addConflict, one},
		{"opposite resolutions leave one version", "", resolveApart(true), one},
		{"opposite resolutions leave none", ConcurrentChange, resolveApart(true), none},
		{"removal may have followed the other", "", resolveApart(false), none},
		{"concurrent value of an attribute is not reported", ConcurrentChange, func(r *actionRecorder) {
			change(r, history.ActionSetAttribute, 0, "x", "")
			change(r, history.ActionSetAttribute, 1, "y", "")
		}, one},
		{"value of an attribute is replaced", "", func(r *actionRecorder) {
			change(r, history.ActionSetAttribute, 1, "y", "")
			change(r, history.ActionSetAttribute, 0, "x", "").Files["y"] = "y"
		}, one},
		{"peers differ", Convergence, addConflict, map[int]string{0: "xy", 1: "x"}},
		{"restored version is unreadable", Durability, func(r *actionRecorder) {
			r.addRefusal(history.ActionReadRestored, 0, apitype.CodeIncomplete)
		}, none},
	})
}

func TestRenameExcusesOnlyTheRenamedFiles(t *testing.T) {
	removeBesideRename := func(renamedHash string) func(*actionRecorder) {
		return func(r *actionRecorder) {
			r.addAction(history.ActionCreateLocal, 1, "b")
			rename := r.addAction(history.ActionRenameLocal, 1, renamedHash)
			rename.Files[renamedHash] = renamedHash
			r.addAction(history.ActionRemoveLocal, 0, "a")
		}
	}
	present := map[int]string{0: "ab", 1: "ab"}
	runActionScenarios(t, schedule.FeatureFolders, []int{0, 1}, history.ActionCreateLocal, history.ActionScanLocal, []actionScenario{
		{"removed file was renamed", "", removeBesideRename("a"), present},
		{"another file was renamed", Folders, removeBesideRename("b"), present},
	})
}
