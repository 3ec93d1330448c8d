package check

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

func TestDurability(t *testing.T) {
	runScenarios(t, []scenario{
		{"write lost in a kill", Durability, func(r *recorder) {
			r.putFile(0, "a")
			r.addFaults(0, schedule.Kill, schedule.Restart)
			r.startPhase(history.PhaseAudit)
			r.listDirectory(1, "")
		}},
		{"write lost beside a deleted conflict copy of another directory", Durability, func(r *recorder) {
			r.deletePath(0, "d/b.conflict-0123456789ab")
			r.putFile(0, "a")
			r.readEntry(0, "a", r.Requests[1].Entry)
			r.startPhase(history.PhaseAudit)
			r.refuseRead(1, "a", apitype.CodeNotFound)
		}},
		{"write lost with its only disk", "", func(r *recorder) {
			r.putFile(0, "a")
			r.addFaults(0, schedule.WipeDisk, schedule.Restart)
			r.observeState(1, apitype.Project{})
			r.listDirectory(1, "")
		}},
		{"write lost although a second holder kept its disk", Durability, func(r *recorder) {
			r.applyClaims(2, r.putFile(0, "d/a"))
			r.addFaults(0, schedule.WipeDisk, schedule.Restart)
			r.startPhase(history.PhaseAudit)
			r.listDirectory(1, "")
		}},
		{"write held only by a peer that stays down", "", func(r *recorder) {
			r.putFile(0, "a")
			r.addFaults(0, schedule.Kill)
			r.observeState(1, apitype.Project{})
			r.listDirectory(1, "")
		}},
		{"superseded claim lost", Durability, func(r *recorder) {
			r.putFile(0, "a")
			r.deletePath(0, "a")
			r.observeState(1, apitype.Project{ClaimCount: 1})
		}},
		{"concurrent edit lost", Durability, func(r *recorder) {
			first, second := r.putFile(0, "a"), r.putFile(1, "a")
			r.applyClaims(1, first)
			r.startPhase(history.PhaseAudit)
			r.listDirectory(2, "", second.Entry)
		}},
		{"concurrent edits kept, the earlier one primary", "", func(r *recorder) {
			first, second := r.putFile(0, "a"), r.putFile(1, "a")
			r.applyClaims(1, first)
			r.readEntry(1, "a", first.Entry)
			r.startPhase(history.PhaseAudit)
			r.listDirectory(2, "", first.Entry, newConflictCopy(second))
		}},
		{"edit removed by a delete across a partition", Durability, func(r *recorder) {
			r.putEverywhere("d/a")
			r.isolatePeer(1)
			r.putFile(0, "d/a")
			r.deletePath(1, "d")
			r.addFaults(0, schedule.Heal)
			r.startPhase(history.PhaseAudit)
			r.listDirectory(2, "")
		}},
		{"file lost in a move", Durability, func(r *recorder) {
			r.putEverywhere("a")
			r.movePath(1, "a", "b")
			r.movePath(2, "a", "c")
			r.startPhase(history.PhaseAudit)
			r.listDirectory(0, "")
		}},
		{"edit follows a concurrent move", "", func(r *recorder) {
			r.putEverywhere("a")
			r.movePath(1, "a", "b")
			edit := r.putFile(0, "a")
			r.startPhase(history.PhaseAudit)
			r.listDirectory(2, "", renameEntry(edit, "b"))
		}},
		{"file replaced by a move", "", func(r *recorder) {
			r.putEverywhere("b")
			source := r.putEverywhere("a")
			r.movePath(1, "a", "b")
			r.startPhase(history.PhaseAudit)
			r.listDirectory(2, "", renameEntry(source, "b"))
		}},
		{"file lost in a move to another project", Durability, func(r *recorder) {
			recordExport(r)
			r.listDirectory(2, "")
		}},
		{"file moved to another project", "", func(r *recorder) {
			r.listDirectory(2, "", recordExport(r).Entry)
		}},
		{"own content lost", Durability, func(r *recorder) {
			put := r.putFile(0, "a")
			r.addFaults(0, schedule.Kill, schedule.Restart)
			r.readEntry(0, "a", put.Entry).Entry.Complete = false
		}},
		{"content lost with its only disk", "", func(r *recorder) {
			put := r.putEverywhere("a")
			r.addFaults(0, schedule.WipeDisk, schedule.Restart)
			r.observeState(1, apitype.Project{ClaimCount: 1, IncompleteCount: 1})
			r.listDirectory(1, "", renameEntry(put, "a")).Children[0].Complete = false
			refuseRequest(r.readBytes(1, put), apitype.CodeIncomplete)
		}},
	})
}

// recordExport moves a new file to otherProject, starts the audit of that project and returns the put.
func recordExport(r *recorder) *history.Request {
	put := r.putEverywhere("a")
	r.movePath(2, "a", "a").DestinationProject = otherProject
	r.startPhase(history.PhaseAudit)
	r.listDirectory(2, "")
	r.project = otherProject
	return put
}

func TestIntegrity(t *testing.T) {
	runScenarios(t, []scenario{
		{"short or mixed bytes", Integrity, func(r *recorder) {
			r.readBytes(1, r.putEverywhere("a")).Body.SHA256 = "other"
		}},
		{"old bytes under the new ref", Integrity, func(r *recorder) {
			old := r.putEverywhere("a")
			r.readBytes(1, r.putEverywhere("a")).Body.SHA256 = old.Body.SHA256
		}},
		{"bytes and ref of another file", Integrity, func(r *recorder) {
			r.putEverywhere("a")
			r.readBytes(1, r.putEverywhere("b")).Path = "a"
		}},
		{"listing with a name that nobody wrote", Integrity, func(r *recorder) {
			put := r.putEverywhere("a")
			r.listDirectory(1, "", put.Entry, renameEntry(put, "b"))
		}},
		{"wrong size", Integrity, func(r *recorder) {
			r.readEntry(1, "a", r.putEverywhere("a").Entry).Entry.Size--
		}},
		{"incomplete value shown as complete", Integrity, func(r *recorder) {
			put := r.putEverywhere("a")
			r.readEntry(1, "a", put.Entry)
			refuseRequest(r.readBytes(1, put), apitype.CodeIncomplete)
		}},
		{"incomplete value arrives between two reads", "", func(r *recorder) {
			old := r.putEverywhere("a")
			r.putFile(0, "a")
			r.readEntry(1, "a", old.Entry)
			refuseRequest(r.readBytes(1, old), apitype.CodeIncomplete)
		}},
		{"indeterminate put appears later", "", func(r *recorder) {
			old := r.putEverywhere("a")
			put := r.putFile(0, "a")
			entry := put.Entry
			dropResponse(put)
			r.addFaults(0, schedule.Kill, schedule.Restart)
			put.End = r.Faults[0].Start
			r.readEntry(1, "a", old.Entry)
			r.listDirectory(1, "", entry)
			r.readBytes(1, put)
		}},
	})
}

func TestDeterminism(t *testing.T) {
	recordOppositeOrders := func(secondFingerprint string) func(*recorder) {
		return func(r *recorder) {
			first, second := r.putFile(0, "a"), r.putFile(1, "a")
			setClaimState(r.listDirectory(0, "", second.Entry, newConflictCopy(first)), apitype.StateSynced, 3, "first")
			setClaimState(r.listDirectory(1, "", first.Entry, newConflictCopy(second)), apitype.StateSynced, 3, secondFingerprint)
		}
	}
	runScenarios(t, []scenario{
		{"primary depends on the arrival order", Determinism, recordOppositeOrders("first")},
		{"different claims", "", recordOppositeOrders("second")},
		{"only completeness differs", "", func(r *recorder) {
			put := r.putEverywhere("a")
			for peer := range 2 {
				read := r.readEntry(peer, "a", put.Entry)
				read.Entry.Complete = peer == 0
				setClaimState(read, apitype.StateSyncing, 1, "first")
			}
		}},
	})
}

func TestConvergence(t *testing.T) {
	runScenarios(t, []scenario{
		{"keeper never fetches available content", Convergence, func(r *recorder) {
			r.putEverywhere("a")
			r.observeState(1, apitype.Project{ClaimCount: 1, IncompleteCount: 1})
		}},
		{"lost content excuses only itself", Convergence, func(r *recorder) {
			r.putEverywhere("a")
			r.addFaults(0, schedule.WipeDisk, schedule.Restart)
			r.putEverywhere("b")
			r.observeState(1, apitype.Project{ClaimCount: 2, IncompleteCount: 2})
		}},
		{"wiped peer never catches up", Convergence, func(r *recorder) {
			r.addFaults(1, schedule.WipeDisk, schedule.Restart)
			r.observeState(1, apitype.Project{State: apitype.StateCatchingUp})
		}},
		{"wiped peer stays cut off", "", func(r *recorder) {
			r.isolatePeer(1)
			r.addFaults(1, schedule.WipeDisk, schedule.Restart)
			r.observeState(1, apitype.Project{State: apitype.StateCatchingUp})
		}},
	})
}

func recordReadTimeout(r *recorder, put *history.Request) {
	read := refuseRequest(r.readBytes(1, put), apitype.CodeIncomplete)
	r.now = r.now.Add(fetchDuration * 3 / 2)
	read.End = r.now
}

func TestAvailability(t *testing.T) {
	runScenarios(t, []scenario{
		{"internal error", Availability, func(r *recorder) { r.refuseRead(0, "a", apitype.CodeInternal) }},
		{"connection lost without a fault", Availability, func(r *recorder) { dropResponse(r.putFile(0, "a")) }},
		{"queued request never sent after a restart", Availability, func(r *recorder) {
			r.addFaults(0, schedule.Kill)
			refuseRequest(r.putFile(0, "a"), "").Outcome = history.OutcomeUnsent
			r.addFaults(0, schedule.Restart)
		}},
		{"catching up with an intact disk", Availability, func(r *recorder) {
			r.addFaults(0, schedule.Kill, schedule.Restart)
			r.refuseRead(0, "a", apitype.CodeCatchingUp)
		}},
		{"put refused while catching up", Availability, func(r *recorder) {
			r.addFaults(0, schedule.WipeDisk, schedule.Restart)
			refuseRequest(r.putFile(0, "a"), apitype.CodeCatchingUp)
		}},
		{"own new file refused while catching up", Availability, func(r *recorder) {
			r.addFaults(0, schedule.WipeDisk, schedule.Restart)
			r.refuseRead(0, r.putFile(0, "a").Path, apitype.CodeCatchingUp)
		}},
		{"readable content refused", Availability, func(r *recorder) {
			put := r.putEverywhere("a")
			r.addEvents(1, apitype.EventReadable, put)
			refuseRequest(r.readBytes(1, put), apitype.CodeIncomplete)
		}},
		{"read times out beside a holder", Availability, func(r *recorder) { recordReadTimeout(r, r.putEverywhere("a")) }},
		{"request never sent after a read of unreachable content", Availability, func(r *recorder) {
			put := r.putEverywhere("a")
			r.isolatePeer(0)
			recordReadTimeout(r, put)
			queued := r.readBytes(1, put)
			queued.Outcome, queued.Scheduled = history.OutcomeUnsent, put.End
		}},
		{"valid put refused", Availability, func(r *recorder) { refuseRequest(r.putFile(0, "a"), apitype.CodeConflict) }},
		{"bad input and wrong types", "", func(r *recorder) {
			r.putFile(0, "d/a")
			refuseRequest(r.putFile(0, "d"), apitype.CodeConflict)
			refuseRequest(r.putFile(0, "d/a/b"), apitype.CodeConflict)
			refuseRequest(r.putFile(0, "d/../a"), apitype.CodeInvalid)
			refuseRequest(r.movePath(0, "d", "d/e"), apitype.CodeInvalid)
		}},
	})
}
