package namespace

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/mergegraph"
	"github.com/permanode-mesh/pmesh/internal/model/textmerge"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const documentPath = "script.txt"

// formatDocument returns a text with one scene for each character of values.
func formatDocument(values string) (text string) {
	for index, value := range []rune(values) {
		text += fmt.Sprintf("scene %d\nline %d=%c\n", index, index, value)
	}
	return text
}

// listDocuments returns the values of each listed file, primary first.
func (p *testPeer) listDocuments() (documents []string, entries []Entry) {
	for _, entry := range p.collectEntries()[1:] {
		text, _ := p.readText(entry.Path, OpenOptions{})
		values := ""
		for _, part := range strings.Split(text, "=")[1:] {
			values += string([]rune(part)[0])
		}
		documents, entries = append(documents, values), append(entries, entry)
	}
	return documents, entries
}

func (p *testPeer) expectDocuments(expected ...string) {
	p.t.Helper()
	actual, _ := p.listDocuments()
	testutil.RequireEqual(p.t, expected, actual)
	p.expectReferenceListing()
}

func (p *testPeer) ReadVersion(version fold.Head) ([]byte, error) {
	return p.options.Store.Read(version.Content().Root.Ref)
}

func (p *testPeer) MergeTexts(base, first, second []byte) ([]byte, error) {
	return textmerge.Merge(textmerge.FormatLines, base, first, second)
}

func (p *testPeer) MergeFile(_ context.Context, project claim.ProjectID, permanode blob.Ref) error {
	return p.options.Fold.Read(project, func(view *fold.View) error {
		if view.GetChild(permanode).Name == documentPath {
			p.mergeDocuments()
		}
		return nil
	})
}

func (p *testPeer) SelectMergingVersions(_ context.Context, _ claim.ProjectID, view *fold.View, permanode blob.Ref, first fold.Head, claims []blob.Ref) (merging, unreadable []fold.Head) {
	return mergegraph.Load(view, permanode).SelectMergingVersions(first, claims, p), nil
}

// mergeDocuments does what package merger does in this device's turn.
func (p *testPeer) mergeDocuments() {
	testutil.RequireNoError(p.t, p.options.Fold.Read(p.project, func(view *fold.View) error {
		for permanode := range view.ScanConflictCandidates() {
			graph := mergegraph.Load(view, permanode)
			if result := graph.Merge(fold.ListClaims(view.ListVersions(permanode)...), p); result.IsNew {
				testutil.RequireNoError(p.t, p.RecordMerge(p.ctx, p.project, permanode, result.Inputs, result.Data, graph.IsExecutable(result.Inputs)))
			}
		}
		return nil
	}))
}

// runHistory returns a peer with the claims of all steps, after its own merge. Step 0 creates the document "000". Each
// later step is "KNOWN COMMAND [VALUES]", and runs on a new device that has the claims of the steps whose digits are in KNOWN.
func runHistory(t *testing.T, steps ...string) *testPeer {
	var peers []*testPeer
	receiveSteps := func(p *testPeer, indexes string) {
		for _, digit := range indexes {
			source := peers[digit-'0']
			for _, written := range source.claims {
				if written.Author == source.device {
					for _, reference := range written.ListReferences() {
						p.receiveChunk(source, reference.Root)
					}
					p.receiveClaims(written)
				}
			}
		}
	}
	for index, step := range slices.Concat([]string{" put 000"}, steps, []string{"0123456789"[:len(steps)+1] + " merge"}) {
		p, fields := newPeer(t, byte(index), int64(10*index)), append(strings.Split(step, " "), "")
		receiveSteps(p, fields[0])
		documents, entries := p.listDocuments()
		switch peers = append(peers, p); fields[1] {
		case "put":
			p.putText(documentPath, formatDocument(fields[2]))
		case "merge":
			p.mergeDocuments()
		case "delete":
			p.deleteTree(entries[slices.Index(documents, fields[2])].Path)
		case "keep":
			p.resolvePath(entries[slices.Index(documents, fields[2])].Path, apitype.ResolutionKeep)
		case "move":
			p.movePath(documentPath, "moved.txt")
		case "restore":
			p.restorePath(documentPath, RestoreOptions{})
		case "revert":
			reverted, _ := strconv.Atoi(fields[2])
			p.revertDevice(peers[reverted])
		case "forge":
			testutil.RequireNoError(t, p.options.Fold.Read(p.project, func(view *fold.View) error {
				return p.RecordMerge(p.ctx, p.project, entries[0].Permanode, view.ListVersions(entries[0].Permanode), []byte(formatDocument(fields[2])), false)
			}))
		default:
			t.Fatalf("unknown command in step %q", step)
		}
	}
	return peers[len(peers)-1]
}

func TestMergesFollowTrueAncestry(t *testing.T) {
	const merged = "0 put 100, 0 put 020, 012 merge"
	for name, test := range map[string]struct{ steps, expected string }{
		"distant changes":                           {"0 put 100, 0 put 020, 0 put 003", "123"},
		"overlapping changes":                       {"0 put 100, 0 put 200", "200 100"},
		"one of three overlaps":                     {"0 put 100, 0 put 200, 0 put 030", "230 100"},
		"no common ancestor":                        {"0 put 100, 0 revert 0, 02 restore, 023 put 040", "040 100"},
		"an undelete keeps the ancestry":            {"0 put 100, 0 delete 000, 02 restore, 023 put 040", "140"},
		"duplicate records":                         {merged + ", 012 merge", "120"},
		"a late record after an edit":               {merged + ", 0123 put 420, 012 merge", "420"},
		"a late record after a delete":              {merged + ", 0123 delete 120, 012 merge", ""},
		"a late record after a resolution":          {"0 put 100, 0 put 020, 012 delete 020, 012 merge", "100"},
		"an edit of an input":                       {merged + ", 01 put 104", "124"},
		"an edit of the inputs' base":               {merged + ", 0 put 004", "124"},
		"an input's line is reverted":               {merged + ", 01 put 000", "020"},
		"two edits of a merge":                      {merged + ", 0123 put 420, 0123 put 150", "450"},
		"a base that has no record":                 {merged + ", 0 put 004, 014 merge, 0123 put 620, 0145 put 107", "627"},
		"each head has its own base":                {"0 put 100, 0 put 020, 01 put 103, 01 put 000", "023"},
		"a move carries the merge past a delete":    {merged + ", 0123 move, 0123 delete 120", "120"},
		"a move of one input":                       {"0 put 100, 0 put 020, 01 move", "120"},
		"opposite discards":                         {"0 put 100, 0 put 020, 012 delete 100, 012 delete 020", "020 100"},
		"opposite discards and an edit":             {"0 put 100, 0 put 200, 012 delete 200, 012 delete 100, 0123 put 500", "500 200"},
		"a discard and the opposite keep":           {"0 put 100, 0 put 200, 012 delete 100, 012 keep 100", "100 200"},
		"an edit of a discarded version":            {"0 put 100, 01 put 120, 0 put 003, 013 delete 100", "003 120"},
		"a keep and a revert of the kept line":      {"0 put 100, 0 put 200, 012 keep 100, 01 put 000", "000"},
		"a kept merge and an edit of its input":     {"0 put 100, 0 put 200, 0 put 030, 0123 merge, 01234 delete 100, 03 put 036", "236"},
		"a merge while an ancestor is missing":      {"0 put 100, 01 put 000, 01 put 130, 012 put 004, 0134 merge", "034"},
		"a merge while a discarded claim is absent": {"0 put 100, 01 put 200, 01 put 130, 02 delete 200, 0134 merge", "130 000"},
		"a restore is an edit":                      {"0 put 100, 01 put 120, 01 restore", "020"},
		"a restore undoes a merge":                  {merged + ", 0123 restore", "020"},
		"a restore returns to a merge":              {merged + ", 0123 put 100, 01234 restore", "120"},
		"a restore ignores a late record":           {merged + ", 0123 put 420, 01234 put 520, 012 merge, 0123456 restore", "420"},
		"a deleted merge is restored":               {merged + ", 0123 delete 120, 01234 restore", "120"},
		"the revert of an edit of a merge":          {merged + ", 0123 put 140, 01234 revert 4", "120"},
		"the revert of an input":                    {merged + ", 0123 revert 2", "100"},
		"the revert of an edit, then of an input":   {merged + ", 0123 put 124, 01234 revert 4, 012345 revert 2", "100"},
		"the revert of an input after a discard":    {"0 put 100, 0 put 200, 0 put 030, 0123 merge, 01234 delete 100, 012345 revert 2", "030"},
		"the revert of an edit of a void merge":     {"0 put 100, 0 put 020, 012 merge, 0123 put 140, 0123 revert 3, 012345 revert 4", "120"},
		"the revert of an edit of one side":         {"0 put 100, 0 put 200, 01 put 300, 0123 revert 3", "200 100"},
		"the revert of a record with wrong bytes":   {"0 put 100, 0 put 020, 012 forge 320, 0123 revert 3", "120"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var expected []string
			runHistory(t, strings.Split(test.steps, ", ")...).expectDocuments(append(expected, strings.Fields(test.expected)...)...)
		})
	}
}

func TestHistoryListsAMergeOnceWithItsInputs(t *testing.T) {
	p := runHistory(t, "0 put 100", "0 put 020", "012 merge", "012 merge")
	entry, history := p.requireEntry(documentPath), p.listHistory(documentPath)
	testutil.RequireEqual(t, true, entry.IsMerged)
	testutil.RequireEqual(t, 4, len(history))
	testutil.RequireEqual(t, entry.Claim, history[0].Claim)
	testutil.RequireEqual(t, slices.SortedFunc(slices.Values([]blob.Ref{history[1].Claim, history[2].Claim}), blob.Ref.Compare), history[0].MergeInputs)
	p.expectReadableHistory(documentPath)

	testutil.RequireEqual(t, false, p.putText(documentPath, formatDocument("999")).IsMerged)
	p.restorePath(documentPath, RestoreOptions{At: time.Unix(0, 35)})
	p.expectDocuments("120")
}

func TestMergeKeepsItsLabelWhenAConflictCopyIsDiscarded(t *testing.T) {
	p := runHistory(t, "0 put 100", "0 put 200", "0 put 030", "0123 merge", "01234 delete 100")
	p.expectDocuments("230")
	testutil.RequireEqual(t, true, p.requireEntry(documentPath).IsMerged)
	testutil.RequireEqual(t, 2, len(p.listHistory(documentPath)[0].MergeInputs))

	history, withoutRecord := p.listHistory(documentPath), newPeer(t, 'z', 0)
	withoutRecord.receiveClaims(p.claims[history[0].Claim], p.claims[history[len(history)-1].Claim])
	testutil.RequireEqual(t, true, withoutRecord.requireEntry(documentPath).IsMerged)
}

func TestMergeKeepsAChangeOfTheExecutableBit(t *testing.T) {
	a, b := newPair(t, fileMap{documentPath: formatDocument("000")})
	for index, expected := range []bool{true, false} {
		_, err := a.PutFile(a.ctx, a.project, documentPath, strings.NewReader(formatDocument(fmt.Sprint(index, "00"))), PutOptions{IsExecutable: expected})
		testutil.RequireNoError(t, err)
		b.clock += 100
		_, err = b.PutFile(b.ctx, b.project, documentPath, strings.NewReader(formatDocument(fmt.Sprint(index+1, "00"))), PutOptions{IsExecutable: !expected})
		testutil.RequireNoError(t, err)
		mergePeers(a, b)
		a.mergeDocuments()
		mergePeers(a, b)
		b.expectDocuments(fmt.Sprint(index+1, "00"))
		testutil.RequireEqual(t, expected, b.requireEntry(documentPath).Content.IsExecutable)
	}
}

func TestBaseCanBeAMergeOrOneOfItsInputs(t *testing.T) {
	p := runHistory(t, "0 put 100", "0 put 020")
	history := p.listHistory(documentPath)
	p.putWithBase(documentPath, formatDocument("040"), Base{Claim: history[1].Claim})
	p.expectAncestry(documentPath, nil, history[1].Claim)
	p.putWithBase(documentPath, formatDocument("125"), Base{Claim: history[0].Claim})
	p.expectAncestry(documentPath, nil, history[0].MergeInputs...)
	p.mergeDocuments()
	p.expectDocuments("145")
}
