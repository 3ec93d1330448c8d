package check

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

func TestRecovery(t *testing.T) {
	runScenarios(t, []scenario{
		{"wiped peer answers from its empty store", Recovery, func(r *recorder) {
			r.putEverywhere("a")
			r.addFaults(1, schedule.WipeDisk, schedule.Restart)
			r.refuseRead(1, "a", apitype.CodeNotFound)
		}},
		{"two wiped peers catch up with each other", Recovery, func(r *recorder) {
			r.putEverywhere("a")
			r.isolatePeer(0)
			r.addFaults(2, schedule.WipeDisk, schedule.Restart)
			r.addFaults(1, schedule.WipeDisk, schedule.Restart)
			r.listDirectory(1, "")
		}},
		{"wiped peer serves only its own write", "", func(r *recorder) {
			r.putEverywhere("a")
			r.addFaults(1, schedule.WipeDisk, schedule.Restart)
			r.readEntry(1, "a", r.putFile(1, "a").Entry)
			r.refuseRead(1, "", apitype.CodeCatchingUp)
		}},
		{"wiped peer serves its own write after another peer has moved it", "", func(r *recorder) {
			r.putEverywhere("a")
			r.addFaults(1, schedule.WipeDisk, schedule.Restart)
			put := r.putFile(1, "b")
			r.applyClaims(0, put)
			move := r.movePath(0, "b", "c")
			r.applyClaims(1, move)
			read := r.readBytes(1, put)
			read.Path, read.Claim = "c", put.Claim
			r.refuseRead(1, "", apitype.CodeCatchingUp)
		}},
		{"wiped peer catches up with a peer that lacks a write", "", func(r *recorder) {
			r.applyClaims(1, r.putFile(0, "a"))
			r.addFaults(1, schedule.WipeDisk, schedule.Restart)
			r.listDirectory(1, "")
		}},
		{"put of a wiped peer removes a version that it never had", Recovery, func(r *recorder) {
			_, blind := recordBlindPut(r)
			r.listDirectory(0, "", blind.Entry)
		}},
		{"put of a wiped peer becomes a conflict", "", func(r *recorder) {
			old, blind := recordBlindPut(r)
			r.listDirectory(0, "", blind.Entry, newConflictCopy(old))
		}},
		{"restored peer answers before it asks a neighbor", Recovery, func(r *recorder) {
			put := recordRestore(r)
			r.addFaults(1, schedule.Restart)
			r.readEntry(1, "a", put.Entry)
		}},
		{"restored peer answers offline", Recovery, func(r *recorder) { recordIsolatedAnswer(r, apitype.StateOffline) }},
		{"restored peer hides that it is offline", Recovery, func(r *recorder) { recordIsolatedAnswer(r, apitype.StateSyncing) }},
		{"restored peer says that it is catching up", "", func(r *recorder) {
			recordRestore(r)
			r.addFaults(1, schedule.Restart)
			r.refuseRead(1, "a", apitype.CodeCatchingUp)
		}},
		{"restored peer brings a deleted file back elsewhere", Durability, func(r *recorder) {
			put := recordRestore(r)
			r.addFaults(1, schedule.Restart)
			r.startPhase(history.PhaseAudit)
			r.listDirectory(0, "", put.Entry)
		}},
		{"restored peer writes a claim that no client asked for", Recovery, func(r *recorder) {
			recordRestore(r)
			r.addFaults(1, schedule.Restart)
			r.observeState(0, apitype.Project{ClaimCount: 3})
		}},
	})
}

// recordBlindPut has a wiped peer write to an existing path while it is cut off.
func recordBlindPut(r *recorder) (old, blind *history.Request) {
	old = r.putEverywhere("a")
	r.isolatePeer(1)
	r.addFaults(1, schedule.WipeDisk, schedule.Restart)
	blind = r.putFile(1, "a")
	r.addFaults(0, schedule.Heal)
	return old, blind
}

// recordRestore gives peer 1 a disk from before a delete that all peers had, and returns the deleted put.
func recordRestore(r *recorder) *history.Request {
	put := r.putEverywhere("a")
	r.addFaults(1, schedule.SnapshotDisk, schedule.Restart)
	r.applyClaims(2, r.deletePath(0, "a"))
	r.addFaults(1, schedule.RestoreDisk)
	return put
}

func recordIsolatedAnswer(r *recorder, state apitype.State) {
	put := recordRestore(r)
	r.isolatePeer(1)
	r.addFaults(1, schedule.Restart)
	r.isolatePeer(1)
	r.now = r.now.Add(time.Minute)
	setClaimState(r.readEntry(1, "a", put.Entry), state, 1, "old")
}
