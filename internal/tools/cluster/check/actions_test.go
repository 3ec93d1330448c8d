package check

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// revokedPeer is the additional device of an actionRecorder, whose header has the peers 0 to 2.
const revokedPeer = 3

// actionRecorder builds a history in which nothing overlaps, and a file's SHA-256 is its path.
type actionRecorder struct {
	history.History
	feature schedule.Feature
	now     history.Time
}

func (r *actionRecorder) advanceClock() history.Time {
	r.now += 1000
	return r.now
}

func (r *actionRecorder) addAction(kind history.ActionKind, peer int, path string, devices ...int) *history.Action {
	action := &history.Action{
		Feature: r.feature, Kind: kind, Peer: peer, Project: "film", Path: path, SHA256: path, VersionCount: 1, Devices: devices,
		Start: r.advanceClock(), End: r.advanceClock(), Outcome: history.OutcomeOK, Files: map[string]string{},
	}
	if kind == history.ActionRevoke || kind == history.ActionListRevoked {
		action.Project = ""
	}
	r.Actions = append(r.Actions, action)
	return action
}

func (r *actionRecorder) addFaults(peer int, operations ...schedule.Operation) {
	for _, operation := range operations {
		step := schedule.Step{Operation: operation, Peer: peer, Groups: [][]int{{peer}}}
		r.Faults = append(r.Faults, &history.Fault{Step: step, StepIndex: len(r.Faults), Start: r.advanceClock(), End: r.advanceClock()})
	}
}

func (r *actionRecorder) startPhase(phase history.Phase) {
	r.Milestones = append(r.Milestones, &history.Milestone{Phase: phase, Time: r.advanceClock()})
}

// addAudit gives peer i the files whose one-letter names are in names[i].
func (r *actionRecorder) addAudit(kind history.ActionKind, names map[int]string) {
	r.startPhase(history.PhaseAudit)
	for peer, letters := range names {
		result := r.addAction(kind, peer, "")
		for _, letter := range letters {
			result.Files[string(letter)] = string(letter)
		}
	}
}

type actionScenario struct {
	name     string
	expected Promise
	record   func(*actionRecorder)
	audit    map[int]string
}

// runActionScenarios starts each history with the file "a" of the last keeper.
func runActionScenarios(t *testing.T, feature schedule.Feature, keepers []int, write, read history.ActionKind, scenarios []actionScenario) {
	for _, current := range scenarios {
		t.Run(current.name, func(t *testing.T) {
			r := &actionRecorder{feature: feature}
			r.Peers = make([]schedule.Peer, revokedPeer)
			for _, peer := range keepers {
				r.addAction(history.ActionKeep, peer, "")
			}
			r.addAction(write, keepers[len(keepers)-1], "a")
			r.startPhase(history.PhaseLoad)
			current.record(r)
			r.addAudit(read, current.audit)
			actual := FindActionViolations(&r.History)
			if len(actual) == 0 && current.expected != "" {
				t.Errorf("expected a violation of %s, actual none", current.expected)
			}
			for _, violation := range actual {
				if violation.Promise != current.expected {
					t.Errorf("expected %q, actual %+v", current.expected, violation)
				}
			}
		})
	}
}

func recordNothing(*actionRecorder) {}

func TestEviction(t *testing.T) {
	evict := func(r *actionRecorder) { r.addAction(history.ActionEvict, 0, "a") }
	refuse := func(r *actionRecorder, kind history.ActionKind) {
		refused := r.addAction(kind, 0, "")
		refused.Outcome, refused.Code = history.OutcomeRefused, apitype.CodeCatchingUp
	}
	evictWithoutReclaim := func(r *actionRecorder) {
		r.addFaults(0, schedule.WipeDisk, schedule.Restart)
		evict(r)
		refuse(r, history.ActionReclaim)
	}
	refuseRead := func(operation schedule.Operation, overlapsFault bool) func(*actionRecorder) {
		return func(r *actionRecorder) {
			start := r.advanceClock()
			r.addFaults(0, operation, schedule.Restart)
			list := r.addAction(history.ActionList, 0, "")
			if list.Outcome, list.Code = history.OutcomeRefused, apitype.CodeIncomplete; overlapsFault {
				list.Start = start
			}
		}
	}
	refuseFile := func(kind history.ActionKind, peer int, code apitype.ErrorCode) func(*actionRecorder) {
		return func(r *actionRecorder) {
			refused := r.addAction(kind, peer, "a")
			refused.Outcome, refused.Code = history.OutcomeRefused, code
		}
	}
	refuseDropAfterWipe := func(listedPath string, isGapReported bool) func(*actionRecorder) {
		return func(r *actionRecorder) {
			r.addFaults(0, schedule.WipeDisk, schedule.Restart)
			if listing := r.addAction(history.ActionList, 0, ""); listedPath != "" {
				listing.Files[listedPath] = listedPath
			}
			refuse(r, history.ActionDrop)
			r.Actions[len(r.Actions)-1].IsGapReported = isGapReported
		}
	}
	everywhere, evicted := map[int]string{0: "a", 1: "a", 2: "a"}, map[int]string{0: "", 1: "a", 2: "a"}
	runActionScenarios(t, schedule.FeatureEviction, []int{0, 1, 2}, history.ActionPut, history.ActionList, []actionScenario{
		{"two copies stay", "", evict, evicted},
		{"concurrent evictions leave one copy", Copies, func(r *actionRecorder) {
			first := r.addAction(history.ActionEvict, 0, "a")
			r.addAction(history.ActionEvict, 1, "a").Start = first.Start
		}, map[int]string{0: "", 1: "", 2: "a"}},
		{"eviction with one keeper in reach", Copies, func(r *actionRecorder) {
			r.addFaults(1, schedule.Partition)
			evict(r)
			r.addFaults(1, schedule.Heal)
		}, evicted},
		{"both other disks are lost afterwards", "", func(r *actionRecorder) {
			evict(r)
			r.addFaults(1, schedule.WipeDisk, schedule.Restart)
			r.addFaults(2, schedule.WipeDisk, schedule.Restart)
		}, map[int]string{0: "", 1: "", 2: ""}},
		{"evicted copy is counted", Copies, func(r *actionRecorder) {
			evict(r)
			r.addAction(history.ActionCountCopies, 1, "a", 0, 1, 2)
		}, evicted},
		{"evicted copy is fetched again", Convergence, evict, everywhere},
		{"evicted copy stays while a project is catching up", "", evictWithoutReclaim, everywhere},
		{"evicted copy that stays is not counted", Copies, func(r *actionRecorder) {
			evictWithoutReclaim(r)
			r.addAction(history.ActionEvict, 1, "a").Outcome = history.OutcomeIndeterminate
			r.addFaults(1, schedule.Kill, schedule.Restart)
			r.Actions[len(r.Actions)-1].End = r.now
		}, map[int]string{0: "a", 1: "", 2: "a"}},
		{"peer catches up without a cause", Availability, func(r *actionRecorder) { refuse(r, history.ActionList) }, everywhere},
		{"peer catches up after an interrupted drop", "", func(r *actionRecorder) {
			drop := r.addAction(history.ActionDrop, 0, "")
			r.addFaults(0, schedule.Kill, schedule.Restart)
			drop.Outcome, drop.End = history.OutcomeIndeterminate, r.now
			refuse(r, history.ActionList)
		}, everywhere},
		{"disk is lost between a listing and its read", "", refuseRead(schedule.WipeDisk, true), everywhere},
		{"disk is lost before a listing whose read fails", Availability, refuseRead(schedule.WipeDisk, false), everywhere},
		{"complete file is incomplete after a kill", Availability, refuseRead(schedule.Kill, true), everywhere},
		{"drop is refused during a gap", "", refuseDropAfterWipe("", true), everywhere},
		{"drop is refused without a reported gap", Availability, refuseDropAfterWipe("", false), everywhere},
		{"drop is refused after all claims have returned", Availability, refuseDropAfterWipe("a", true), everywhere},
		{"file has not arrived", "", refuseFile(history.ActionRead, 0, apitype.CodeNotFound), everywhere},
		{"author does not find its file", Availability, refuseFile(history.ActionEvict, 2, apitype.CodeNotFound), everywhere},
		{"author lacks its content", Availability, refuseFile(history.ActionRead, 2, apitype.CodeIncomplete), everywhere},
		{"read ends in a conflict", Availability, refuseFile(history.ActionRead, 0, apitype.CodeConflict), everywhere},
		{"keeper never gets a copy", Convergence, recordNothing, evicted},
		{"copy is absent for a while", Durability, func(r *actionRecorder) { r.addAction(history.ActionList, 2, "") }, everywhere},
		{"internal error", Availability, func(r *actionRecorder) {
			failed := r.addAction(history.ActionEvict, 0, "a")
			failed.Outcome, failed.Code = history.OutcomeRefused, apitype.CodeInternal
		}, everywhere},
		{"wrong bytes", Integrity, func(r *actionRecorder) { r.addAction(history.ActionList, 1, "").Files["a"] = "b" }, everywhere},
	})
}

func TestRevocation(t *testing.T) {
	putAfterRevocation := func(writer int, faults ...schedule.Operation) func(*actionRecorder) {
		return func(r *actionRecorder) {
			r.addAction(history.ActionRevoke, 0, "", revokedPeer)
			r.addFaults(0, faults...)
			r.addAction(history.ActionPut, writer, "b")
		}
	}
	unchanged, leaked := map[int]string{0: "a", revokedPeer: "a"}, map[int]string{0: "ab", revokedPeer: "ab"}
	runActionScenarios(t, schedule.FeatureRevocation, []int{0, revokedPeer}, history.ActionPut, history.ActionList, []actionScenario{
		{"later file stays with the member", "", putAfterRevocation(0), map[int]string{0: "ab", revokedPeer: "a"}},
		{"revoked device reads", Revocation, putAfterRevocation(0), leaked},
		{"revoked device writes after a restart", Revocation, putAfterRevocation(revokedPeer, schedule.Kill, schedule.Restart), leaked},
		{"wiped member lacks the revocation", "", putAfterRevocation(0, schedule.WipeDisk, schedule.Restart), leaked},
		{"earlier file of the revoked device is lost", Convergence, putAfterRevocation(0), map[int]string{0: "b", revokedPeer: "a"}},
		{"revocation that nobody requested", Revocation, func(r *actionRecorder) { r.addAction(history.ActionListRevoked, 0, "", 1) }, unchanged},
		{"revocation is forgotten", Revocation, func(r *actionRecorder) {
			r.addAction(history.ActionRevoke, 0, "", revokedPeer)
			r.addAction(history.ActionListRevoked, 0, "")
		}, unchanged},
		{"revocation does not spread", Convergence, func(r *actionRecorder) {
			r.addAction(history.ActionRevoke, 0, "", revokedPeer)
			r.startPhase(history.PhaseAudit)
			r.addAction(history.ActionListRevoked, 1, "")
		}, unchanged},
	})
}

func TestFolders(t *testing.T) {
	remove := func(r *actionRecorder) { r.addAction(history.ActionRemoveLocal, 0, "a") }
	removeAfterFault := func(fault schedule.Operation) func(*actionRecorder) {
		return func(r *actionRecorder) {
			r.addFaults(0, schedule.Partition, fault, schedule.Restart)
			remove(r)
		}
	}
	renameAndRemove := func(renamingPeer int) func(*actionRecorder) {
		return func(r *actionRecorder) {
			r.addAction(history.ActionRenameLocal, renamingPeer, "a").Files["a"] = "a"
			remove(r)
		}
	}
	failRemoval := func(message string) func(*actionRecorder) {
		return func(r *actionRecorder) {
			removal := r.addAction(history.ActionRemoveLocal, 0, "a")
			removal.Outcome, removal.Message = history.OutcomeIndeterminate, message
		}
	}
	present, absent := map[int]string{0: "a", 1: "a"}, map[int]string{0: "", 1: ""}
	runActionScenarios(t, schedule.FeatureFolders, []int{0, 1}, history.ActionCreateLocal, history.ActionScanLocal, []actionScenario{
		{"file is synced", "", recordNothing, present},
		{"removal is synced", "", remove, absent},
		{"file is lost", Folders, recordNothing, absent},
		{"removed file is back", Folders, remove, present},
		{"file is back after a kill", Folders, removeAfterFault(schedule.Kill), present},
		{"file is back after a restore that may have lost its record", "", removeAfterFault(schedule.RestoreDisk), present},
		{"file is back after another peer's rename", "", renameAndRemove(1), present},
		{"file is back after the removing peer's rename", Folders, renameAndRemove(0), present},
		{"replaced file is back beside its replacement", Folders, func(r *actionRecorder) {
			remove(r)
			r.addAction(history.ActionCreateLocal, 0, "a").SHA256 = "b"
		}, map[int]string{0: "ab", 1: "ab"}},
		{"file is back after another peer resolved its conflict", "", func(r *actionRecorder) {
			r.addAction(history.ActionCreateLocal, 0, "a").SHA256 = "b"
			r.addAction(history.ActionRemoveLocal, 1, "a.conflict-b").SHA256 = "b"
			remove(r)
		}, present},
		{"operation races with the peer", "", failRemoval("rename a b: no such file or directory"), present},
		{"peer has made a directory read-only", Availability, failRemoval("rename a b: permission denied"), present},
		{"recorded file is back after another peer's restore", Folders, func(r *actionRecorder) {
			r.addAction(history.ActionConfirmLocal, 0, "").Files["a"] = "a"
			r.addFaults(0, schedule.Kill, schedule.Restart)
			r.addFaults(1, schedule.RestoreDisk, schedule.Restart)
			remove(r)
		}, present},
		{"file is back although its removal was synced before a kill", Folders, func(r *actionRecorder) {
			remove(r)
			r.addAction(history.ActionConfirmLocal, 0, "")
			r.addFaults(0, schedule.Kill, schedule.Restart)
		}, present},
		{"restored peer adds a file that the other keeper may have lacked", "", func(r *actionRecorder) {
			r.addFaults(1, schedule.RestoreDisk, schedule.Restart)
			remove(r)
		}, present},
		{"folders differ", Convergence, recordNothing, map[int]string{0: "", 1: "a"}},
		{"folder has no audit", Convergence, recordNothing, map[int]string{1: "a"}},
		{"bytes that nobody saved", Integrity, recordNothing, map[int]string{0: "ax", 1: "ax"}},
	})
}

func TestOrphanExemption(t *testing.T) {
	for _, scenario := range []struct {
		name, reason            string
		wipedBefore, wipedAfter []int
		expectedCount           int
	}{
		{"both disks are lost", orphanReason, nil, []int{0, 1}, 0},
		{"one disk is lost", orphanReason, nil, []int{1}, 1},
		{"disks are lost before the file exists", orphanReason, []int{0, 1}, nil, 1},
		{"another problem is reported", "permission denied", nil, []int{0, 1}, 1},
	} {
		r := &actionRecorder{feature: schedule.FeatureFolders}
		r.Peers = make([]schedule.Peer, 2)
		wipeDisks := func(peers []int) {
			for _, peer := range peers {
				r.addFaults(peer, schedule.WipeDisk, schedule.Restart)
			}
		}
		r.addAction(history.ActionKeep, 0, "")
		r.addAction(history.ActionKeep, 1, "")
		r.startPhase(history.PhaseLoad)
		wipeDisks(scenario.wipedBefore)
		r.addAction(history.ActionCreateLocal, 0, "a")
		wipeDisks(scenario.wipedAfter)
		r.addAudit(history.ActionScanLocal, map[int]string{0: ""})
		result := r.addAction(history.ActionScanLocal, 1, "")
		result.Files["a"], result.Problems = "a", []apitype.FolderProblem{{Path: "a", Reason: scenario.reason}}
		if actual := FindActionViolations(&r.History); len(actual) != scenario.expectedCount {
			t.Errorf("%s: expected %d violations, actual %+v", scenario.name, scenario.expectedCount, actual)
		}
	}
}
