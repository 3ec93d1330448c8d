package check

import (
	"strconv"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// addDocumentAction describes a document whose rows have the characters of text as values, or no value for "-".
func (r *actionRecorder) addDocumentAction(kind history.ActionKind, peer int, text, ref string) *history.Action {
	action := r.addAction(kind, peer, history.DisjointDocument)
	action.SHA256, action.Ref = text, ref
	for index, value := range text {
		if value != '-' {
			action.Files[strconv.Itoa(index)] = string(value)
		}
	}
	return action
}

// Peer 0 saves "a--" and then "ab-", while peer 1 saves "--c". A final version that starts with + is marked as merged, and ? is unreadable.
func TestDocuments(t *testing.T) {
	const allSaved = "a--,ab-,--c"
	for name, test := range map[string]struct {
		expected      []Promise
		listed, saved string
		isWiped       bool
	}{
		"one merged file":                         {nil, "+abc", allSaved, false},
		"a merge without its mark":                {[]Promise{Integrity}, "abc", allSaved, false},
		"a merge with a value that nobody saved":  {[]Promise{Integrity}, "+abcx", allSaved, false},
		"a merge with a value in another row":     {[]Promise{Integrity}, "+cba", allSaved, false},
		"a merge without one side":                {[]Promise{ConcurrentChange}, "+ab-", allSaved, false},
		"a merge that undoes an earlier edit":     {[]Promise{ConcurrentChange, ConcurrentChange}, "+-bc", allSaved, false},
		"no merge":                                {[]Promise{Convergence}, "ab- --c", allSaved, false},
		"no merge after a wipe that lost nothing": {[]Promise{Convergence}, "ab- --c", allSaved, true},
		"a result that nobody recomputes":         {[]Promise{Convergence}, "?", allSaved, true},
		"bytes that only a wiped disk had":        {nil, "ab- ?", "a--,ab-,", true},
		"bytes that are lost without a fault":     {[]Promise{Convergence}, "ab- ?", "a--,ab-,", false},
	} {
		t.Run(name, func(t *testing.T) {
			r := &actionRecorder{feature: schedule.FeatureDocuments}
			r.Peers = make([]schedule.Peer, 2)
			r.addAction(history.ActionKeep, 0, "")
			r.startPhase(history.PhaseLoad)
			r.addDocumentAction(history.ActionEditDocument, 0, "a--", "a")
			r.addDocumentAction(history.ActionEditDocument, 0, "ab-", "b")
			r.addDocumentAction(history.ActionEditDocument, 1, "--c", "c")
			if test.isWiped {
				r.addFaults(1, schedule.Kill, schedule.WipeDisk, schedule.Restart)
			}
			r.startPhase(history.PhaseAudit)
			result := r.addAction(history.ActionListVersions, 0, "")
			for text := range strings.FieldsSeq(test.listed) {
				if result.Files[history.DisjointDocument+"/listed/"+text] = text; text != "?" {
					r.addDocumentAction(history.ActionReadDocument, 0, strings.TrimPrefix(text, "+"), text).IsMerged = text[0] == '+'
				}
			}
			for text := range strings.SplitSeq(test.saved, ",") {
				result.Files[history.DisjointDocument+"/saved/"+text] = text
			}
			var actual []Promise
			for _, violation := range FindActionViolations(&r.History) {
				actual = append(actual, violation.Promise)
			}
			testutil.RequireEqual(t, test.expected, actual)
		})
	}
}

// Peer 1 saves "a-" and is wiped. Peer 0 ends with one version, which is unreadable if it is "?".
func TestWipeExcusesOnlyEditsThatNoOtherPeerHad(t *testing.T) {
	for name, test := range map[string]struct {
		expected                    Promise
		listed                      string
		isReadBefore, isEditedAfter bool
	}{
		"an unsent edit is absent":                     {"", "--", false, false},
		"an edit that a keeper has read is absent":     {ConcurrentChange, "--", true, false},
		"an unsent edit is unreadable":                 {"", "?", false, false},
		"an edit that a keeper has read is unreadable": {Convergence, "?", true, false},
		"a later edit is absent beside a lost one":     {ConcurrentChange, "?", false, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := &actionRecorder{feature: schedule.FeatureDocuments}
			r.Peers = make([]schedule.Peer, 2)
			if r.addDocumentAction(history.ActionEditDocument, 1, "a-", "a"); test.isReadBefore {
				r.addDocumentAction(history.ActionReadDocument, 0, "a-", "a-")
			}
			if r.addFaults(1, schedule.WipeDisk, schedule.Restart); test.isEditedAfter {
				r.addDocumentAction(history.ActionEditDocument, 0, "-b", "b")
			}
			r.startPhase(history.PhaseAudit)
			if r.addVersionAudit(0, "script.txt/saved/1 script.txt/listed/1="+test.listed); test.listed != "?" {
				r.addDocumentAction(history.ActionReadDocument, 0, test.listed, test.listed).IsMerged = true
			}
			var actual Promise
			for _, violation := range FindActionViolations(&r.History) {
				actual += violation.Promise
			}
			testutil.RequireEqual(t, test.expected, actual)
		})
	}
}
