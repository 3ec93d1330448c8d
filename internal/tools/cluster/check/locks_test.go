package check

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

func (r *actionRecorder) addLock(peer int, isConfirmed bool) {
	r.now = r.now.Add(time.Minute)
	r.addAction(history.ActionLock, peer, "a").IsConfirmed = isConfirmed
}

// listLocks gives peer i the lock locks[i] of the file "a".
func (r *actionRecorder) listLocks(locks ...history.Lock) {
	for peer, lock := range locks {
		r.addAction(history.ActionListLocks, peer, "").Locks = map[string]history.Lock{"a": lock}
	}
}

func TestLocksAndStaleSaves(t *testing.T) {
	lockAcrossPartition := func(isSecondConfirmed bool, locks ...history.Lock) func(*actionRecorder) {
		return func(r *actionRecorder) {
			r.addFaults(0, schedule.Partition)
			r.addLock(0, true)
			r.addLock(1, isSecondConfirmed)
			r.addFaults(0, schedule.Heal)
			r.listLocks(locks...)
		}
	}
	replaceEdit := func(noticeAuthor int, replacedEdit string, faults ...schedule.Operation) func(*actionRecorder) {
		return func(r *actionRecorder) {
			r.addAction(history.ActionSaveInPlace, 0, "a").Ref = "lost"
			r.addFaults(1, faults[0])
			r.addAction(history.ActionSaveByRename, 1, "a").Ref = "kept"
			r.addFaults(1, faults[1])
			r.startPhase(history.PhaseAudit)
			r.addAction(history.ActionListNotices, 0, "").Notices = []history.Notice{{Author: noticeAuthor, ReplacedEdits: []string{replacedEdit}}}
			r.addAction(history.ActionScanLocal, 0, "").Edits = []string{"kept"}
			r.addAction(history.ActionScanLocal, 1, "").Edits = []string{"kept"}
		}
	}
	replaceLockedSave := func(listedRef string) func(*actionRecorder) {
		return func(r *actionRecorder) {
			r.addAction(history.ActionSaveLocked, 0, "b").Ref = "first"
			r.addAction(history.ActionSaveLocked, 1, "a").ReplacedRef = listedRef
		}
	}
	replaceWithoutResponse := func(replacement string) func(*actionRecorder) {
		return func(r *actionRecorder) {
			r.addAction(history.ActionSaveLocked, 0, "b").Ref = "first"
			second := r.addAction(history.ActionSaveLocked, 1, "b")
			second.ReplacedRef, second.SHA256, second.Outcome = "first", replacement, history.OutcomeIndeterminate
			r.addFaults(1, schedule.Kill)
			second.End = r.advanceClock()
			r.addFaults(1, schedule.Restart)
		}
	}
	replaceAsLoserOrHolder := func(lock history.Lock) func(*actionRecorder) {
		return func(r *actionRecorder) {
			replaceLockedSave("first")(r)
			for peer := range 2 {
				r.addAction(history.ActionListLocks, peer, "").Locks = map[string]history.Lock{"b": lock}
			}
		}
	}
	files, secondWins := map[int]string{0: "a", 1: "a"}, history.Lock{Holder: 1, Losers: []int{0}}
	runActionScenarios(t, schedule.FeatureLocks, []int{0, 1}, history.ActionSaveLocked, history.ActionScanLocal, []actionScenario{
		{"lock after an unlock", "", func(r *actionRecorder) {
			r.addLock(0, true)
			r.addAction(history.ActionUnlock, 0, "a")
			r.addLock(1, true)
			r.addRefusal(history.ActionLock, 0, apitype.CodeLocked)
		}, files},
		{"two holders in reach of each other", Locks, func(r *actionRecorder) {
			r.addLock(0, true)
			r.addLock(1, true)
		}, files},
		{"loser is told after the heal", "", lockAcrossPartition(true, secondWins, secondWins), files},
		{"loser is not told", Locks, lockAcrossPartition(true, history.Lock{Holder: 1}, history.Lock{Holder: 1}), files},
		{"unconfirmed lock wins", Locks, lockAcrossPartition(false, secondWins, secondWins), files},
		{"peers name different holders", Convergence, lockAcrossPartition(true, history.Lock{Holder: 0}, secondWins), files},
		{"later holder replaces a save that it has listed", "", replaceLockedSave("first"), files},
		{"later holder has listed another version", Locks, replaceLockedSave("initial"), files},
		{"final holder replaces a loser's save", "", replaceAsLoserOrHolder(secondWins), files},
		{"loser replaces the final holder's save", Locks, replaceAsLoserOrHolder(history.Lock{Holder: 0, Losers: []int{1}}), files},
		{"replacement without a response is in a file", "", replaceWithoutResponse("a"), files},
		{"replacement without a response is in no file", Locks, replaceWithoutResponse("c"), files},
		{"save under a lock is lost", Locks, recordNothing, map[int]string{0: "b", 1: "b"}},
	})
	// These scenarios record their own audit.
	runActionScenarios(t, schedule.FeatureLocks, []int{0, 1}, history.ActionLoadLocal, history.ActionScanLocal, []actionScenario{
		{"stale save on a stopped peer has a notice", "", replaceEdit(1, "lost", schedule.Kill, schedule.Restart), nil},
		{"stale save on a stopped peer has no notice", Locks, replaceEdit(0, "lost", schedule.Kill, schedule.Restart), nil},
		{"notice names a version without the edit", Locks, replaceEdit(1, "other", schedule.Kill, schedule.Restart), nil},
		{"stale save on a paused peer", Locks, replaceEdit(1, "lost", schedule.Pause, schedule.Resume), nil},
	})
}
