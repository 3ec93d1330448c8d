package check

import (
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// addVersionAudit adds a result with the KEY=VALUE pairs in fields.
func (r *actionRecorder) addVersionAudit(peer int, fields string) {
	result := r.addAction(history.ActionListVersions, peer, "")
	for field := range strings.FieldsSeq(fields) {
		key, value, _ := strings.Cut(field, "=")
		result.Files[key] = value
	}
}

// Peer 0 saves the versions a, b and own, and purges a. The bytes, the claim and the ref of a version have its name.
func TestPurges(t *testing.T) {
	const others = " version/b=b version/own=own"
	addUnansweredPrune := func(r *actionRecorder) {
		prune := r.addAction(history.ActionPrune, 0, "")
		r.addFaults(0, schedule.Kill, schedule.Restart)
		prune.Outcome, prune.End = history.OutcomeIndeterminate, r.advanceClock()
	}
	addOrder := func(kind history.ActionKind, pause time.Duration, claim string) func(*actionRecorder) {
		return func(r *actionRecorder) {
			r.now = r.now.Add(pause)
			order := r.addAction(kind, 0, "")
			order.Ref, order.Files = "2", map[string]string{claim: "", "film/path": ""}
		}
	}
	const canceledFirst, waitingSecond = "purge/1=canceled purge/2=deleted version/own=own", "purge/1=deleted purge/2=waiting gap bytes/a= version/own=own"
	wipeAuthor := func(r *actionRecorder) { r.addFaults(0, schedule.WipeDisk, schedule.Restart) }
	for name, test := range map[string]struct {
		expected        []Promise
		final, selected string
		cancelHolders   []int
		isWiped         bool
		// authorFinal is the audit of peer 0, and final that of peer 1.
		authorFinal string
		change      func(*actionRecorder)
	}{
		"a finished purge":                         {final: "purge/1=deleted" + others},
		"bytes in a pack":                          {expected: []Promise{Convergence}, final: "purge/1=deleted bytes/a=" + others},
		"bytes that another version has":           {final: "purge/1=deleted bytes/a= ref/a=" + others},
		"a purged version in the history":          {expected: []Promise{Convergence}, final: "purge/1=deleted version/a= ref/a=" + others},
		"another version hidden":                   {expected: []Promise{Convergence}, final: "purge/1=deleted version/own=own"},
		"another version freed":                    {expected: []Promise{Convergence}, final: "purge/1=deleted version/b= version/own=own"},
		"another version changed":                  {expected: []Promise{Integrity}, final: "purge/1=deleted version/b=x version/own=own"},
		"a selection outside the path":             {expected: []Promise{Durability}, final: "purge/1=deleted version/b=b", selected: "own"},
		"no deletion":                              {expected: []Promise{Convergence}, final: "purge/1=waiting bytes/a=" + others},
		"no deletion during a gap":                 {final: "purge/1=waiting gap bytes/a=" + others, isWiped: true},
		"no deletion after a wipe without a gap":   {expected: []Promise{Convergence}, final: "purge/1=waiting bytes/a=" + others, isWiped: true},
		"an unanswered prune of an old version":    {final: "purge/1=deleted purge/2=deleted version/own=own", change: addUnansweredPrune},
		"an unanswered prune of a current version": {expected: []Promise{Convergence}, final: "purge/1=deleted purge/2=deleted version/b=b", change: addUnansweredPrune},
		"a refused prune": {expected: []Promise{Availability}, final: "purge/1=deleted" + others, change: func(r *actionRecorder) {
			prune := r.addAction(history.ActionPrune, 0, "")
			prune.Outcome, prune.Code = history.OutcomeRefused, apitype.CodeConflict
		}},
		"writes that only the wiped author had":             {change: wipeAuthor},
		"a wiped author's purge that another peer has":      {expected: []Promise{Convergence}, authorFinal: "purge/1=deleted", change: wipeAuthor},
		"a wiped author's version that another peer has":    {expected: []Promise{Convergence}, authorFinal: "version/b=b", change: wipeAuthor},
		"a cancel that nobody sent":                         {expected: []Promise{Convergence}, final: "purge/1=canceled version/a=a" + others},
		"a cancel without effect":                           {expected: []Promise{Convergence}, final: "purge/1=deleted" + others, cancelHolders: []int{}},
		"a purge of an erased version before a late cancel": {final: canceledFirst, cancelHolders: []int{}, change: addOrder(history.ActionPurge, history.PurgeDelay, "b")},
		"a listed version without bytes beside a later purge": {expected: []Promise{Convergence}, final: canceledFirst + " version/a=", cancelHolders: []int{}, change: func(r *actionRecorder) {
			cancel := r.Actions[len(r.Actions)-1]
			addOrder(history.ActionPurge, history.PurgeDelay, "b")(r)
			cancel.Start, cancel.End, cancel.Devices = r.advanceClock(), r.advanceClock(), []int{0}
		}},
		"a purge that hides a version that it does not list": {expected: []Promise{Convergence}, final: canceledFirst, cancelHolders: []int{}, change: addOrder(history.ActionPurge, 0, "b")},
		"bytes in a pack while a purge of other bytes waits": {expected: []Promise{Convergence}, final: waitingSecond, isWiped: true, change: addOrder(history.ActionPurge, 0, "b")},
		"bytes in a pack while a purge of a restore waits":   {final: waitingSecond + " version/b=b", isWiped: true, change: addOrder(history.ActionPurge, 0, "restored")},
		"a late cancel": {final: "purge/1=canceled version/a=" + others, cancelHolders: []int{}},
		"a loss although a holder had the cancel": {expected: []Promise{Convergence}, final: "purge/1=canceled version/a=" + others, cancelHolders: []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			r := &actionRecorder{feature: schedule.FeaturePurges}
			r.Peers = make([]schedule.Peer, 2)
			r.addAction(history.ActionKeep, 1, "")
			r.startPhase(history.PhaseLoad)
			for _, filePath := range []string{history.PurgedDirectory + "/a", history.PurgedDirectory + "/b", "own"} {
				edit := r.addAction(history.ActionEdit, 0, filePath)
				edit.SHA256 = strings.TrimPrefix(filePath, history.PurgedDirectory+"/")
				edit.Files[edit.SHA256] = edit.SHA256
			}
			order := r.addAction(history.ActionPurge, 0, "")
			order.Ref, order.Files = "1", map[string]string{"a": "", test.selected: ""}
			if test.cancelHolders != nil {
				cancel := r.addAction(history.ActionCancelPurge, 0, "")
				cancel.Ref, cancel.Devices = "1", test.cancelHolders
			}
			if test.isWiped {
				r.addFaults(1, schedule.Kill, schedule.WipeDisk, schedule.Restart)
			}
			if test.change != nil {
				test.change(r)
			}
			r.startPhase(history.PhaseAudit)
			if r.addVersionAudit(1, test.final); test.authorFinal != "" {
				r.addVersionAudit(0, test.authorFinal)
			}
			var actual []Promise
			for _, violation := range FindActionViolations(&r.History) {
				actual = append(actual, violation.Promise)
			}
			testutil.RequireEqual(t, test.expected, actual)
		})
	}
}
