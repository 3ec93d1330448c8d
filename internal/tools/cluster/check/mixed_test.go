package check

import (
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// mixedHistory is a valid history in which peers 0 and 1 have folders and save a bundle concurrently, and peers 2 to 4 are hosts.
type mixedHistory struct {
	actionRecorder
	eviction *history.Action
	results  []*history.Action
	// reads has the two sides of the bundle, as the audit finds them in the folder of peer 0.
	reads []*history.Action
}

func newMixedHistory() *mixedHistory {
	h := &mixedHistory{actionRecorder: actionRecorder{feature: schedule.FeatureMixed}}
	h.Peers = make([]schedule.Peer, 5)
	addBundleAction := func(kind history.ActionKind, peer int, text, ref string) *history.Action {
		action := h.addDocumentAction(kind, peer, text, ref)
		action.Path, action.IsLocal = history.BundleDocument, true
		return action
	}
	for peer := range h.Peers {
		if h.addAction(history.ActionKeep, peer, ""); peer >= 2 {
			h.addAction(history.ActionJoinPool, peer, "")
		}
	}
	h.startPhase(history.PhaseLoad)
	addBundleAction(history.ActionEditDocument, 0, "a-", "a")
	addBundleAction(history.ActionEditDocument, 1, "-b", "b")
	h.addAction(history.ActionCreateLocal, 0, "clip")
	h.eviction = h.addAction(history.ActionEvict, 1, "clip", 2, 3)
	h.eviction.Ref, h.eviction.IsFreed = "new", true
	h.startPhase(history.PhaseAudit)
	for peer := range h.Peers {
		result := h.addAction(history.ActionListVersions, peer, "")
		result.Files = map[string]string{"entry/clip": "new", "content/clip": "clip", "ref/old": "clip", "root/old": ""}
		if h.results = append(h.results, result); peer < 2 {
			result.Files["local/clip"] = "clip"
		}
	}
	h.reads = []*history.Action{addBundleAction(history.ActionReadDocument, 0, "a-", ""), addBundleAction(history.ActionReadDocument, 0, "-b", "")}
	return h
}

func (h *mixedHistory) addUnrelatedEdit() {
	h.addDocumentAction(history.ActionEditDocument, 0, "a", "a").IsLocal = true
	h.results[0].Files["script.txt/file/1"], h.results[0].Files["script.txt/file/2"], h.results[0].Files["script.txt/listed/1"] = "", "", "a"
	h.addDocumentAction(history.ActionReadDocument, 0, "a", "a")
}

func (h *mixedHistory) addRecoveredBundle(hash string) {
	const name = "recovered-1.fcpbundle"
	for _, result := range h.results {
		result.Files[history.AuditedContent+name], result.Files[history.AuditedLocal+name] = hash, hash
	}
	h.addAction(history.ActionReadDocument, 0, name).SHA256 = hash
}

func (h *mixedHistory) purgeSecondSide() *history.Action {
	*h.reads[1] = *h.reads[0]
	return h.addAction(history.ActionPurge, 0, history.BundleDocument)
}

func (h *mixedHistory) addPrunedConflict() {
	h.addDocumentAction(history.ActionEditDocument, 0, "a--", "a")
	h.addAction(history.ActionPrune, 0, "").Files["film/script.txt"] = ""
	for value, text := range map[string]string{"b": "ab-", "c": "a-c"} {
		h.addDocumentAction(history.ActionEditDocument, 0, text, value)
		h.addDocumentAction(history.ActionReadDocument, 0, text, text)
		h.results[0].Files["script.txt/listed/"+value] = text
	}
}

func (h *mixedHistory) addRestoredPurgedFile() {
	h.addFaults(1, schedule.RestoreDisk, schedule.Restart)
	result := h.results[1]
	result.Files["local/purged"], result.End = "clip", h.advanceClock()
	result.Problems = []apitype.FolderProblem{{Path: "purged", Reason: purgedCopyReason}}
}

// addSubstitute makes the restored folder of peer 1 report a purged copy at "other", and the project's file as "other~pm".
func (h *mixedHistory) addSubstitute() *history.Action {
	h.addAction(history.ActionPurge, 0, "other")
	h.addFaults(1, schedule.RestoreDisk, schedule.Restart)
	result := h.results[1]
	result.Files["local/other"], result.Files["local/other~pm"], result.End = "a-", "clip", h.advanceClock()
	result.Problems = []apitype.FolderProblem{{Path: "other", Reason: purgedCopyReason}, {Path: "other", Reason: fmt.Sprintf(substituteFormat, "other~pm")}}
	for _, listing := range h.results {
		listing.Files["content/other"] = "clip"
	}
	h.results[0].Files["local/other"] = "clip"
	return result
}

// addKeptMerge makes the folder of peer 1 keep text at "notes" for the conflict copy "c--", which no peer can read.
func (h *mixedHistory) addKeptMerge(text string) {
	for value, saved := range map[string]string{"c": "c--", "d": "-d-", "e": "-de"} {
		h.addDocumentAction(history.ActionEditDocument, 0, saved, value).Path = "notes"
	}
	for _, result := range h.results {
		result.Files["entry/notes.conflict-1"], result.Files["content/notes"], result.Files["local/notes"] = "c--", "-de", "-de"
		result.Problems = []apitype.FolderProblem{{Path: "notes.conflict-1", Reason: missingContentReason}, {Path: "notes", Reason: keptMergeReason}}
	}
	read := h.addDocumentAction(history.ActionReadDocument, 1, text, "")
	read.Path, read.IsLocal, h.results[1].Files["local/notes"] = "notes", true, text
}

func TestMixed(t *testing.T) {
	for name, test := range map[string]struct {
		change          func(*mixedHistory)
		expectedMessage string
	}{
		"a valid history": {func(*mixedHistory) {}, ""},
		"a bundle that is merged by members": {func(h *mixedHistory) {
			h.reads[0].SHA256, h.reads[0].Files["1"], h.reads[0].IsMerged = "ab", "b", true
		}, "no member saved"},
		"a lost side of a bundle":                   {func(h *mixedHistory) { *h.reads[1] = *h.reads[0] }, "no version and no folder has"},
		"different listings":                        {func(h *mixedHistory) { h.results[4].Files["entry/clip"] = "old" }, "differs from"},
		"bytes that nobody saved":                   {func(h *mixedHistory) { h.results[0].Files["local/other"] = "other" }, "nobody had saved"},
		"a folder that lacks a file":                {func(h *mixedHistory) { delete(h.results[1].Files, "local/clip") }, "in its folder"},
		"a folder with an unlisted file":            {func(h *mixedHistory) { h.results[1].Files["local/purged"] = "clip" }, "in its folder"},
		"a listed file on two hosts":                {func(h *mixedHistory) { delete(h.results[2].Files, "content/clip") }, "has 2 copies"},
		"an old version on two hosts":               {func(h *mixedHistory) { delete(h.results[2].Files, "root/old") }, "has 2 copies"},
		"an eviction without other holders":         {func(h *mixedHistory) { h.eviction.Devices = []int{1} }, "no other peer in reach"},
		"a keeper's eviction with one other holder": {func(h *mixedHistory) { h.eviction.Devices = []int{2} }, "freed a required version"},
		"a repeated eviction with one other holder": {func(h *mixedHistory) {
			again := h.addAction(history.ActionEvict, 1, "clip", 2)
			again.Ref, again.IsFreed = h.eviction.Ref, true
		}, ""},
		"a wait for content that a peer has": {func(h *mixedHistory) {
			delete(h.results[1].Files, "local/clip")
			h.results[1].Problems = []apitype.FolderProblem{{Path: "clip", Reason: missingContentReason}}
		}, "in its folder"},
		"a reported purged file without a lost disk": {func(h *mixedHistory) {
			h.results[1].Files["local/purged"] = "clip"
			h.results[1].Problems = []apitype.FolderProblem{{Path: "purged", Reason: purgedCopyReason}}
		}, "in its folder"},
		"an edit that became a new file": {(*mixedHistory).addUnrelatedEdit, "unrelated files"},
		"a restored folder's edit that became a new file": {func(h *mixedHistory) {
			h.addFaults(0, schedule.RestoreDisk, schedule.Restart)
			h.addUnrelatedEdit()
		}, ""},
		"a new file after the restore of a folder without edits": {func(h *mixedHistory) {
			h.addFaults(1, schedule.RestoreDisk, schedule.Restart)
			h.addUnrelatedEdit()
		}, "unrelated files"},
		"a recovered bundle that a member saved": {func(h *mixedHistory) { h.addRecoveredBundle("a-") }, ""},
		"a recovered bundle that nobody saved":   {func(h *mixedHistory) { h.addRecoveredBundle("ab") }, "nobody had saved"},
		"a purged side of a bundle":              {func(h *mixedHistory) { h.purgeSecondSide() }, ""},
		"a lost side that was saved after a purge": {func(h *mixedHistory) {
			purge := h.purgeSecondSide()
			purge.Start, purge.End = h.Actions[0].End, h.Actions[0].End
		}, "no version and no folder has"},
		"a lost side whose purge was canceled in time": {func(h *mixedHistory) {
			h.purgeSecondSide()
			h.addAction(history.ActionCancelPurge, 0, "", 0)
		}, "no version and no folder has"},
		"a lost file in the purged directory": {func(h *mixedHistory) { h.addAction(history.ActionCreateLocal, 0, "shared/0/0") }, "no folder and no history"},
		"no merge without the pruned base":    {(*mixedHistory).addPrunedConflict, ""},
		"no merge although the prune spared the base": {func(h *mixedHistory) {
			h.addPrunedConflict()
			h.results[0].Files["script.txt/saved/0"] = "a--"
		}, "do not overlap"},
		"a wait for content without a lost disk": {func(h *mixedHistory) {
			for _, result := range h.results {
				result.Files["entry/other"], result.Files["local/other"] = "other", "clip"
				result.Problems = []apitype.FolderProblem{{Path: "other", Reason: missingContentReason}}
			}
		}, "in its folder"},
		"a reported purged file without a purge": {(*mixedHistory).addRestoredPurgedFile, "in its folder"},
		"a reported purged file after a restore": {func(h *mixedHistory) {
			h.addAction(history.ActionPurge, 0, "purged")
			h.addRestoredPurgedFile()
		}, ""},
		"a substitute beside a reported purged file": {func(h *mixedHistory) { h.addSubstitute() }, ""},
		"a substitute with other bytes":              {func(h *mixedHistory) { h.addSubstitute().Files["local/other~pm"] = "-b" }, "in its folder"},
		"an absent substitute":                       {func(h *mixedHistory) { delete(h.addSubstitute().Files, "local/other~pm") }, "in its folder"},
		"a substitute whose real name is free":       {func(h *mixedHistory) { delete(h.addSubstitute().Files, "local/other") }, "in its folder"},
		"a substitute beside an unreported file":     {func(h *mixedHistory) { h.addSubstitute().Problems[0].Reason = "" }, "in its folder"},
		"an unreported substitute":                   {func(h *mixedHistory) { h.addSubstitute().Problems[1].Reason = "" }, "in its folder"},
		"a kept merge without a lost disk":           {func(h *mixedHistory) { h.addKeptMerge("cd-") }, `"notes" with`},
		"a kept merge of a lost version": {func(h *mixedHistory) {
			h.addFaults(1, schedule.RestoreDisk, schedule.Restart)
			h.addKeptMerge("cd-")
		}, ""},
		"a kept file without the rows of the lost version": {func(h *mixedHistory) {
			h.addFaults(1, schedule.RestoreDisk, schedule.Restart)
			h.addKeptMerge("-d-")
		}, `"notes" with`},
		"a kept merge whose copy does not wait for content": {func(h *mixedHistory) {
			h.addFaults(1, schedule.RestoreDisk, schedule.Restart)
			h.addKeptMerge("cd-")
			h.results[1].Problems[0].Reason = orphanReason
		}, `"notes" with`},
		"a kept merge of a version that a peer has": {func(h *mixedHistory) {
			h.addFaults(1, schedule.RestoreDisk, schedule.Restart)
			h.addKeptMerge("cd-")
			h.results[2].Files["content/notes.conflict-1"] = "clip"
		}, `"notes" with`},
		"a file that all peers have lost": {func(h *mixedHistory) {
			for _, result := range h.results {
				clear(result.Files)
			}
		}, "in no folder"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newMixedHistory()
			test.change(h)
			var actual []string
			for _, violation := range FindActionViolations(&h.History) {
				actual = append(actual, violation.Message)
			}
			if (len(actual) == 0) != (test.expectedMessage == "") || !strings.Contains(strings.Join(actual, "\n"), test.expectedMessage) {
				t.Errorf("expected a violation with %q, actual %q", test.expectedMessage, actual)
			}
		})
	}
}
