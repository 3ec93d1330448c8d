package check

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

func TestForwardedAnswers(t *testing.T) {
	const keeper, follower = 0, 1
	type sizes = map[string]string
	put := func(r *actionRecorder, peer int, path string, size int64) {
		r.addAction(history.ActionPut, peer, path).ByteCount = size
	}
	list := func(r *actionRecorder, isForwarded bool, files sizes) {
		listing := r.addAction(history.ActionList, follower, "")
		listing.IsForwarded, listing.Files = isForwarded, files
	}
	// listInTurn saves two versions of "b", and then lists with a forwarded answer and with an own one.
	listInTurn := func(forwarded, own sizes, faults ...schedule.Operation) func(*actionRecorder) {
		return func(r *actionRecorder) {
			put(r, keeper, "b", 1)
			put(r, keeper, "b", 2)
			list(r, true, forwarded)
			r.addFaults(follower, faults...)
			list(r, false, own)
		}
	}
	refuseAfter := func(isForwarded bool) func(*actionRecorder) {
		return func(r *actionRecorder) {
			list(r, isForwarded, nil)
			refused := r.addAction(history.ActionList, follower, "")
			refused.Outcome, refused.Code = history.OutcomeRefused, apitype.CodeCatchingUp
		}
	}
	audit := map[int]string{keeper: ""}
	runActionScenarios(t, schedule.FeatureSubscriptions, []int{keeper}, history.ActionReclaim, history.ActionListVersions, []actionScenario{
		{"value advances", "", listInTurn(sizes{"b": "1"}, sizes{"b": "2"}), audit},
		{"value moves back", Monotonicity, listInTurn(sizes{"b": "2"}, sizes{"b": "1"}), audit},
		{"value moves back at a restart", Monotonicity, listInTurn(sizes{"b": "2"}, sizes{"b": "1"}, schedule.Restart), audit},
		{"value moves back at a wipe", "", listInTurn(sizes{"b": "2"}, sizes{"b": "1"}, schedule.WipeDisk, schedule.Restart), audit},
		{"file vanishes", Monotonicity, listInTurn(sizes{"b": "2"}, nil), audit},
		{"value was never saved", Integrity, listInTurn(sizes{"b": "3"}, sizes{"b": "3"}), audit},
		{"deleted file returns", Monotonicity, func(r *actionRecorder) {
			put(r, keeper, "b", 1)
			list(r, true, sizes{"b": "1"})
			r.addAction(history.ActionDelete, keeper, "b")
			list(r, true, nil)
			list(r, false, sizes{"b": "1"})
		}, audit},
		{"own write is absent", Monotonicity, func(r *actionRecorder) {
			put(r, follower, "b", 1)
			list(r, true, nil)
		}, audit},
		{"wiped peer forwards", Recovery, func(r *actionRecorder) {
			list(r, false, nil)
			r.addFaults(follower, schedule.WipeDisk, schedule.Restart)
			list(r, true, nil)
		}, audit},
		{"refusal after a forwarded answer", "", refuseAfter(true), audit},
		{"refusal after an own answer", Availability, refuseAfter(false), audit},
	})
}
