package check

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// Peer 0 writes the file "a" of one byte, and the peers 1 to 4 are hosts.
func TestPool(t *testing.T) {
	for name, test := range map[string]struct {
		expected []Promise
		capacity int64
		record   func(*actionRecorder)
		holders  []int
	}{
		"three hosts have the file": {nil, 1, recordNothing, []int{0, 1, 2, 3}},
		"two hosts have the file":   {[]Promise{Convergence}, 1, recordNothing, []int{0, 1, 2}},
		"nobody has the file":       {[]Promise{Durability}, 1, recordNothing, nil},
		"revoked host does not count": {[]Promise{Convergence}, 1, func(r *actionRecorder) {
			r.addAction(history.ActionRevoke, 0, "", 3).Project = "film"
		}, []int{0, 1, 2, 3}},
		"eviction beside three copies": {nil, 1, func(r *actionRecorder) { r.addAction(history.ActionEvict, 0, "a", 1, 2, 3) }, []int{1, 2, 3}},
		"eviction beside two copies":   {[]Promise{Copies}, 1, func(r *actionRecorder) { r.addAction(history.ActionEvict, 0, "a", 1, 2) }, []int{1, 2, 3}},
		"release beside three copies":  {nil, 1, func(r *actionRecorder) { r.addAction(history.ActionRelease, 4, "a", 1, 2, 3) }, []int{1, 2, 3}},
		"release beside two copies":    {[]Promise{Copies}, 1, func(r *actionRecorder) { r.addAction(history.ActionRelease, 4, "a", 1, 2) }, []int{1, 2, 3}},
		"copy moves back and forth": {[]Promise{Convergence}, 1, func(r *actionRecorder) {
			r.addAction(history.ActionRelease, 4, "a", 1, 2, 3)
			r.addAction(history.ActionRelease, 4, "a", 1, 2, 3)
		}, []int{1, 2, 3}},
		"host is over its capacity": {[]Promise{Convergence}, 2, func(r *actionRecorder) {
			r.Actions[len(r.Actions)-1].ByteCount = 2
			r.addAction(history.ActionJoinPool, 1, "").ByteCount = 1
		}, []int{1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			r := &actionRecorder{feature: schedule.FeaturePool}
			r.Peers = make([]schedule.Peer, 5)
			audit := map[int]string{}
			for peer := range r.Peers {
				if audit[peer] = ""; peer > 0 {
					r.addAction(history.ActionJoinPool, peer, "").ByteCount = test.capacity
				}
				r.addAction(history.ActionKeep, peer, "")
			}
			r.startPhase(history.PhaseLoad)
			r.addAction(history.ActionPut, 0, "a").ByteCount = 1
			test.record(r)
			for _, peer := range test.holders {
				audit[peer] = "a"
			}
			r.addAudit(history.ActionList, audit)
			var actual []Promise
			for _, violation := range FindActionViolations(&r.History) {
				actual = append(actual, violation.Promise)
			}
			testutil.RequireEqual(t, test.expected, actual)
		})
	}
}
