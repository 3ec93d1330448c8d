package check

import (
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestFoldersMayDifferOnlyForLostContent(t *testing.T) {
	for name, test := range map[string]struct {
		fault                                       schedule.Operation
		removingPeer, reportingCount, expectedCount int
		// Peer 0 removes the content "a" from removedPath, unless that is empty, and then creates editedPath.
		editedPath, removedPath string
	}{
		"content is lost":                   {schedule.RestoreDisk, 0, 2, 0, "a", "a"},
		"content of a renamed file is lost": {schedule.RestoreDisk, 0, 2, 0, "b", "b"},
		"content of another file is lost":   {schedule.RestoreDisk, 0, 2, 1, "b", "a"},
		"concurrent file is not replicated": {schedule.RestoreDisk, 0, 2, 1, "a", ""},
		"author keeps its disk":             {schedule.Kill, 0, 2, 2, "a", "a"},
		"another peer had the file":         {schedule.RestoreDisk, 1, 2, 1, "a", "a"},
		"one folder reports no wait":        {schedule.RestoreDisk, 0, 1, 1, "a", "a"},
	} {
		t.Run(name, func(t *testing.T) {
			r := &actionRecorder{feature: schedule.FeatureFolders}
			r.Peers = make([]schedule.Peer, revokedPeer)
			r.addAction(history.ActionKeep, 0, "")
			r.addAction(history.ActionKeep, 1, "")
			r.addAction(history.ActionCreateLocal, 1, "a")
			r.startPhase(history.PhaseLoad)
			if test.removedPath != "" {
				r.addAction(history.ActionRemoveLocal, 0, test.removedPath).SHA256 = "a"
			}
			r.addAction(history.ActionCreateLocal, 0, test.editedPath).SHA256 = "edit"
			r.addFaults(0, test.fault, schedule.Restart)
			r.addAction(history.ActionRemoveLocal, test.removingPeer, test.editedPath).SHA256 = "edit"
			r.addAudit(history.ActionScanLocal, map[int]string{0: "", 1: "a"})
			for _, result := range r.Actions[len(r.Actions)-test.reportingCount:] {
				result.Problems = []apitype.FolderProblem{{Path: "a", Reason: missingContentReason}}
			}
			testutil.RequireEqual(t, test.expectedCount, len(FindActionViolations(&r.History)))
			r.Actions[len(r.Actions)-1].StoredPaths = []string{"a"}
			testutil.RequireEqual(t, max(test.expectedCount, 1), len(FindActionViolations(&r.History)))
		})
	}
}

func TestOrphanMayTakeThePathOfLostContent(t *testing.T) {
	for reason, expectedCount := range map[string]int{orphanReason: 0, "permission denied": 2} {
		r := &actionRecorder{feature: schedule.FeatureFolders}
		r.Peers = make([]schedule.Peer, revokedPeer)
		for peer := range r.Peers {
			r.addAction(history.ActionKeep, peer, "")
		}
		r.startPhase(history.PhaseLoad)
		for _, hash := range []string{"a", "lost", "orphan"} {
			r.addAction(history.ActionCreateLocal, 2, "a").SHA256 = hash
		}
		r.addAction(history.ActionRemoveLocal, 2, "a")
		r.addAction(history.ActionRemoveLocal, 2, "a").SHA256 = "lost"
		r.addFaults(0, schedule.WipeDisk, schedule.Restart)
		r.addFaults(2, schedule.WipeDisk, schedule.Restart)
		r.addAudit(history.ActionScanLocal, map[int]string{0: "", 1: "a"})
		for _, result := range r.Actions[len(r.Actions)-2:] {
			result.Problems = []apitype.FolderProblem{{Path: "a", Reason: missingContentReason}}
		}
		result := r.addAction(history.ActionScanLocal, 2, "")
		result.Files["a"], result.Problems = "orphan", []apitype.FolderProblem{{Path: "a", Reason: reason}}
		testutil.RequireEqual(t, expectedCount, len(FindActionViolations(&r.History)))
	}
}

func TestFileBesideAnOrphanIsComparedAtItsRealPath(t *testing.T) {
	for _, test := range []struct {
		name, reason, hash string
		isSynced, isValid  bool
	}{
		{"the substitute has the project's file", orphanReason, "a", false, true},
		{"a remaining disk had the claim of the orphan", orphanReason, "a", true, false},
		{"the substitute has another file", orphanReason, "orphan", false, false},
		{"no orphan has the name", "permission denied", "a", false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := &actionRecorder{feature: schedule.FeatureFolders}
			r.Peers = make([]schedule.Peer, revokedPeer)
			for peer := range r.Peers {
				r.addAction(history.ActionKeep, peer, "")
			}
			r.startPhase(history.PhaseLoad)
			for _, hash := range []string{"a", "orphan"} {
				r.addAction(history.ActionCreateLocal, 2, "a").SHA256 = hash
			}
			if test.isSynced {
				r.addAction(history.ActionConfirmLocal, 1, "").Files["a"] = "orphan"
			}
			r.addFaults(0, schedule.WipeDisk, schedule.Restart)
			r.addFaults(2, schedule.WipeDisk, schedule.Restart)
			r.addAudit(history.ActionScanLocal, map[int]string{0: "a", 1: "a", 2: "a"})
			result := r.Actions[slices.IndexFunc(r.Actions, func(action *history.Action) bool {
				return action.Kind == history.ActionScanLocal && action.Peer == 2
			})]
			result.Files = map[string]string{"a": "orphan", "a~pm0": test.hash}
			result.Problems = []apitype.FolderProblem{{Path: "a", Reason: test.reason}, {Path: "a", Reason: `is called "a~pm0" here, because`}}
			testutil.RequireEqual(t, test.isValid, len(FindActionViolations(&r.History)) == 0)
		})
	}
}

func TestRenamedConflictCopySurvivesTheRemovalOfItsDuplicate(t *testing.T) {
	const copyPath = "a.conflict-0123456789ab"
	for name, test := range map[string]struct {
		renames                 [][2]string
		removedPath, finalPaths string
		expectedCount           int
	}{
		"the real name had the bytes too": {[][2]string{{copyPath, "b"}}, "a", "b", 0},
		"the removed file is back":        {[][2]string{{copyPath, "b"}}, "a", "a", 1},
		"it is back as a conflict copy":   {[][2]string{{copyPath, "b"}}, "a", copyPath, 1},
		"it is back at another path":      {[][2]string{{copyPath, "b"}}, "a", "b moved/a", 1},
		"the renamed copy is removed":     {[][2]string{{copyPath, "b"}}, "b", "c", 1},
		"the copy gets the real name":     {[][2]string{{copyPath, "a"}}, "a", "c", 1},
		"the copy is renamed twice":       {[][2]string{{copyPath, "b"}, {"b", "a"}}, "a", "c", 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := &actionRecorder{feature: schedule.FeatureFolders}
			r.Peers = make([]schedule.Peer, revokedPeer)
			r.addAction(history.ActionKeep, 0, "")
			r.startPhase(history.PhaseLoad)
			r.addAction(history.ActionCreateLocal, 0, "a")
			for _, paths := range test.renames {
				r.addAction(history.ActionRenameLocal, 0, paths[0]).Files = map[string]string{paths[0]: "a", paths[1]: "a"}
			}
			r.addAction(history.ActionRemoveLocal, 0, test.removedPath).SHA256 = "a"
			r.addAudit(history.ActionScanLocal, map[int]string{0: "a"})
			finalFiles := map[string]string{}
			for finalPath := range strings.FieldsSeq(test.finalPaths) {
				finalFiles[finalPath] = "a"
			}
			r.Actions[len(r.Actions)-1].Files = finalFiles
			testutil.RequireEqual(t, test.expectedCount, len(FindActionViolations(&r.History)))
		})
	}
}
