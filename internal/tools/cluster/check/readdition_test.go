package check

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// Peer 0 removes the file "a" after the faults of each scenario, and the file is back at the end.
func TestRemovedFileMayReturnOnlyThroughAReadyKeeperWithoutItsClaim(t *testing.T) {
	confirm := func(r *actionRecorder, peer int) { r.addAction(history.ActionConfirmLocal, peer, "").Files["a"] = "a" }
	restoreBesideWipedPeer := func(r *actionRecorder) {
		confirm(r, 2)
		r.addFaults(0, schedule.Partition)
		r.addFaults(1, schedule.RestoreDisk)
		r.addFaults(2, schedule.WipeDisk, schedule.Restart)
		r.addFaults(1, schedule.Restart)
	}
	scenarios := []actionScenario{
		{name: "neighbor may lack the claim", record: func(r *actionRecorder) { r.addFaults(1, schedule.RestoreDisk, schedule.Restart) }},
		{name: "folder had synced the removal", expected: Folders, record: func(r *actionRecorder) {
			r.addAction(history.ActionRemoveLocal, 1, "a")
			r.addAction(history.ActionConfirmLocal, 1, "")
			r.addFaults(1, schedule.WipeDisk, schedule.Restart)
		}},
		{name: "no neighbor until all have the claim", expected: Folders, record: func(r *actionRecorder) {
			r.addFaults(1, schedule.Partition, schedule.RestoreDisk, schedule.Restart)
			confirm(r, 2)
		}},
		{name: "snapshot has the claim", expected: Folders, record: func(r *actionRecorder) {
			confirm(r, 1)
			r.addFaults(1, schedule.SnapshotDisk, schedule.RestoreDisk, schedule.Restart)
		}},
		{name: "only neighbor is catching up", expected: Folders, record: restoreBesideWipedPeer},
		{name: "only neighbor is still catching up a minute later", expected: Folders, record: func(r *actionRecorder) {
			restoreBesideWipedPeer(r)
			r.now = r.now.Add(gapTimeout)
		}},
	}
	for index, scenario := range scenarios {
		scenarios[index].audit, scenarios[index].record = map[int]string{0: "a", 1: "a", 2: "a"}, func(r *actionRecorder) {
			confirm(r, 0)
			scenario.record(r)
			r.addAction(history.ActionRemoveLocal, 0, "a")
			r.addFaults(0, schedule.Heal)
			confirm(r, 1)
			confirm(r, 2)
		}
	}
	runActionScenarios(t, schedule.FeatureFolders, []int{0, 1, 2}, history.ActionCreateLocal, history.ActionScanLocal, scenarios)
}
