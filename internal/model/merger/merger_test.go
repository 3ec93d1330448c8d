package merger_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	baseText   = "one\ntwo\nthree\n"
	firstText  = "ONE\ntwo\nthree\n"
	secondText = "one\ntwo\nTHREE\n"
	mergedText = "ONE\ntwo\nTHREE\n"
)

type fixture struct {
	t       *testing.T
	nodes   []*peertest.Node
	project claim.ProjectID
}

// newFixture starts nodeCount nodes, of which the first keeperCount keep the project.
func newFixture(t *testing.T, nodeCount, keeperCount int) *fixture {
	t.Parallel()
	mesh := peertest.NewMesh(t, nodeCount)
	return &fixture{t: t, nodes: mesh.Nodes, project: mesh.CreateProject("film", mesh.Nodes[:keeperCount]...)}
}

func (f *fixture) setAttribute(node *peertest.Node, name, value string) {
	_, err := node.Namespace().UpdateMetadata(f.t.Context(), f.project, "", namespace.MetadataUpdate{Attributes: map[string]*string{name: &value}})
	testutil.RequireNoError(f.t, err)
}

// editConcurrently creates the paths, and edits that version on each of the first two nodes.
func (f *fixture) editConcurrently(paths ...string) (edits []namespace.Entry) {
	for _, path := range paths {
		f.nodes[0].PutFile(f.project, path, []byte(baseText))
		f.nodes[1].WaitForFile(f.project, path, []byte(baseText))
	}
	for _, path := range paths {
		edits = append(edits, f.nodes[0].PutFile(f.project, path, []byte(firstText)))
	}
	for _, path := range paths {
		history, err := f.nodes[0].Namespace().ListHistory(f.t.Context(), f.project, path)
		testutil.RequireNoError(f.t, err)
		f.nodes[1].WaitForFile(f.project, path, []byte(firstText))
		edit, err := f.nodes[1].Namespace().PutFile(f.t.Context(), f.project, path, strings.NewReader(secondText), namespace.PutOptions{Base: namespace.Base{Claim: history[1].Claim}})
		testutil.RequireNoError(f.t, err)
		edits = append(edits, edit)
	}
	return edits
}

// waitForConflicts waits until node has the claims and the bytes of edits, and no pending merge. It returns the real names of its conflicts.
func (f *fixture) waitForConflicts(node *peertest.Node, edits []namespace.Entry) (names []string) {
	for _, edit := range edits {
		testutil.WaitUntil(f.t, func() error {
			file, err := node.Namespace().OpenFile(f.t.Context(), f.project, edit.Path, namespace.OpenOptions{Version: edit.Claim})
			if err != nil {
				return err
			}
			return file.Close()
		})
	}
	_, err := node.Merger().WaitForMerges(f.t.Context(), f.project)
	testutil.RequireNoError(f.t, err)
	testutil.RequireNoError(f.t, node.Namespace().ListConflicts(f.t.Context(), f.project, func(conflict namespace.Conflict) error {
		names = append(names, conflict.Entry.RealName)
		return nil
	}))
	return slices.Sorted(slices.Values(names))
}

func TestProjectAttributesSelectTheNamesThatMerge(t *testing.T) {
	f := newFixture(t, 2, 2)
	f.setAttribute(f.nodes[0], "merge:*.md", "false")
	edits := f.editConcurrently("SCRIPT.TXT", "cut.xml", "notes.md", "titles.srt")
	testutil.RequireEqual(t, []string{"cut.xml", "notes.md", "titles.srt"}, f.waitForConflicts(f.nodes[1], edits))
	f.setAttribute(f.nodes[0], "merge:*.srt", "true")
	for _, node := range f.nodes {
		node.WaitForFile(f.project, "SCRIPT.TXT", []byte(mergedText))
		node.WaitForFile(f.project, "titles.srt", []byte(mergedText))
		testutil.RequireEqual(t, []string{"cut.xml", "notes.md"}, f.waitForConflicts(node, edits))
	}
}

func TestSubscriberMergesWhenBothAuthorsAreOffline(t *testing.T) {
	f := newFixture(t, 3, 3)
	testutil.RequireEqual(t, []string{"script.bin"}, f.waitForConflicts(f.nodes[2], f.editConcurrently("script.bin")))
	testutil.WaitUntil(t, func() error {
		if count := f.nodes[2].Content().CountMissing(f.project); count > 0 {
			return fmt.Errorf("expected no missing tree, actual %d", count)
		}
		return nil
	})
	f.nodes[0].Stop()
	f.nodes[1].Stop()
	f.setAttribute(f.nodes[2], "merge:*.bin", "true")
	f.nodes[2].Stop()
	f.nodes[2].Start()
	f.nodes[2].WaitForFile(f.project, "script.bin", []byte(mergedText))
}

// commitRecordWithoutBytes gives the state after the author of a record has lost its disk.
func (f *fixture) commitRecordWithoutBytes(edits []namespace.Entry) *claim.Claim {
	written, err := f.nodes[0].Replica().CommitLocal(f.t.Context(), claim.Body{Project: f.project, Timestamp: edits[1].Timestamp + 1, Operations: []claim.Operation{{
		Permanode: edits[0].Permanode, Key: claim.KeyMerge, Value: claim.Content{Root: tree.ComputeChunkRoot([]byte(mergedText))}.Encode(),
		Rank:    &claim.Rank{Timestamp: edits[1].Timestamp, Ref: edits[1].Claim},
		Repeats: slices.SortedFunc(slices.Values([]blob.Ref{edits[0].Claim, edits[1].Claim}), blob.Ref.Compare),
	}}})
	testutil.RequireNoError(f.t, err)
	return written[0]
}

func TestKeeperComputesAResultThatNobodyHas(t *testing.T) {
	f := newFixture(t, 2, 2)
	record := f.commitRecordWithoutBytes(f.editConcurrently("script.bin"))
	testutil.WaitUntil(t, func() error {
		entry, err := f.nodes[1].Namespace().GetEntry(t.Context(), f.project, "script.bin")
		if err == nil && (entry.Claim != record.Ref || !entry.IsComplete) {
			err = fmt.Errorf("expected the complete merge %s, actual %+v", record.Ref, entry)
		}
		return err
	})
	f.nodes[1].WaitForFile(f.project, "script.bin", []byte(mergedText))
}

func TestReadComputesAResultThatNoKeeperAwaits(t *testing.T) {
	f := newFixture(t, 2, 2)
	edits := f.editConcurrently("script.bin")
	f.waitForConflicts(f.nodes[0], edits)
	_, err := f.nodes[1].Subscribe(t.Context(), []string{"film"}, catalog.ModeFollow)
	testutil.RequireNoError(t, err)
	f.nodes[0].PutFile(f.project, "script.bin", []byte("later\n"))
	record := f.commitRecordWithoutBytes(edits)
	var file *namespace.File
	testutil.WaitUntil(t, func() error {
		file, err = f.nodes[1].Namespace().OpenFile(t.Context(), f.project, "script.bin", namespace.OpenOptions{Version: record.Ref})
		return err
	})
	defer file.Close()
	actual, err := io.ReadAll(file)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, mergedText, string(actual))
}

// The entry has two permanodes, and the resolution on each repeats a claim that only one of them has.
func TestEditsMergeAfterOneOfTwoAddsWasKept(t *testing.T) {
	f := newFixture(t, 1, 1)
	files := f.nodes[0].Namespace()
	putText := func(text string, base namespace.Base) namespace.Entry {
		entry, err := files.PutFile(t.Context(), f.project, "script.txt", strings.NewReader(text), namespace.PutOptions{Base: base})
		testutil.RequireNoError(t, err)
		return entry
	}
	copyName := fold.FormatConflictName("script.txt", putText(baseText, namespace.Base{}).Content.Root.Ref)
	putText("other\n", namespace.Base{IsNone: true})
	kept, err := files.ResolveConflict(t.Context(), f.project, copyName, namespace.ResolveOptions{Resolution: apitype.ResolutionKeep})
	testutil.RequireNoError(t, err)
	edits := []namespace.Entry{putText(firstText, namespace.Base{Claim: kept}), putText(secondText, namespace.Base{Claim: kept})}
	testutil.RequireEqual(t, 0, len(f.waitForConflicts(f.nodes[0], edits)))
	f.nodes[0].WaitForFile(f.project, "script.txt", []byte(mergedText))
}

func TestManyEditsOfOneTableGiveOneFile(t *testing.T) {
	f := newFixture(t, 2, 2)
	var rows []string
	for index := range 70 {
		rows = append(rows, fmt.Sprintf("%d,old\n", index))
	}
	text := strings.Join(rows, "")
	base := namespace.Base{Claim: f.nodes[0].PutFile(f.project, "shots.csv", []byte(text)).Claim}
	for index := range rows {
		edited := slices.Clone(rows)
		edited[index] = fmt.Sprintf("%d,new\n", index)
		_, err := f.nodes[0].Namespace().PutFile(t.Context(), f.project, "shots.csv", strings.NewReader(strings.Join(edited, "")), namespace.PutOptions{Base: base})
		testutil.RequireNoError(t, err)
	}
	f.nodes[1].WaitForFile(f.project, "shots.csv", []byte(strings.ReplaceAll(text, "old", "new")))
}

func TestVersionsWithTooManyLinesStayAConflict(t *testing.T) {
	f := newFixture(t, 1, 1)
	blankLines := strings.Repeat("\n", 1<<20)
	base := namespace.Base{Claim: f.nodes[0].PutFile(f.project, "samples.txt", []byte(baseText+blankLines)).Claim}
	var edits []namespace.Entry
	for _, text := range []string{firstText, secondText} {
		edit, err := f.nodes[0].Namespace().PutFile(t.Context(), f.project, "samples.txt", strings.NewReader(text+blankLines), namespace.PutOptions{Base: base})
		testutil.RequireNoError(t, err)
		edits = append(edits, edit)
	}
	testutil.RequireEqual(t, []string{"samples.txt"}, f.waitForConflicts(f.nodes[0], edits))
}

// putEdits saves baseText on the first node, and then each of texts as an edit of that version.
func (f *fixture) putEdits(path string, texts ...string) (edits []namespace.Entry) {
	base := namespace.Base{Claim: f.nodes[0].PutFile(f.project, path, []byte(baseText)).Claim}
	for _, text := range texts {
		edit, err := f.nodes[0].Namespace().PutFile(f.t.Context(), f.project, path, strings.NewReader(text), namespace.PutOptions{Base: base})
		testutil.RequireNoError(f.t, err)
		edits = append(edits, edit)
	}
	return edits
}

func TestMoveRecordsAPendingMergeFirst(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	f, archive := &fixture{t: t, nodes: mesh.Nodes, project: mesh.CreateProject("film", mesh.Nodes...)}, mesh.CreateProject("archive", mesh.Nodes...)
	for _, test := range []struct {
		source, destination, expectedPath string
		project                           claim.ProjectID
	}{
		{"day1/script.txt", "moved.txt", "moved.txt", f.project},
		{"day1/script.txt", "moved.txt", "moved.txt", archive},
		{"day1", "day1", "day1/script.txt", archive},
	} {
		f.putEdits("day1/script.txt", firstText, secondText)
		_, err := f.nodes[0].Namespace().Move(t.Context(), f.project, test.source, test.project, test.destination, namespace.MoveOptions{})
		testutil.RequireNoError(t, err)
		_, err = f.nodes[0].Namespace().GetEntry(t.Context(), f.project, "day1/script.txt")
		testutil.RequireErrorIs(t, errcode.NotFound, err)
		f.nodes[0].WaitForFile(test.project, test.expectedPath, []byte(mergedText))
	}
}

func TestKeepRetainsAThirdEditOnlyIfTheNameMerges(t *testing.T) {
	f := newFixture(t, 1, 1)
	for _, test := range []struct{ path, isMergeable, expected string }{{"first.txt", "true", mergedText}, {"second.txt", "false", firstText}} {
		edits := f.putEdits(test.path, firstText, "1\ntwo\nthree\n", secondText)
		testutil.RequireEqual(t, []string{test.path}, f.waitForConflicts(f.nodes[0], edits))
		f.setAttribute(f.nodes[0], "merge:*.txt", test.isMergeable)
		copyName := fold.FormatConflictName(test.path, edits[0].Content.Root.Ref)
		_, err := f.nodes[0].Namespace().ResolveConflict(t.Context(), f.project, copyName, namespace.ResolveOptions{Resolution: apitype.ResolutionKeep})
		testutil.RequireNoError(t, err)
		entry, err := f.nodes[0].Namespace().GetEntry(t.Context(), f.project, test.path)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, tree.ComputeChunkRoot([]byte(test.expected)), entry.Content.Root)
		testutil.RequireEqual(t, 0, len(f.waitForConflicts(f.nodes[0], nil)))
	}
}

func TestRestoreUndoesAKeepThatRetainedAThirdEdit(t *testing.T) {
	const path = "first.txt"
	f := newFixture(t, 1, 1)
	names := f.nodes[0].Namespace()
	getRoot := func() tree.Root {
		entry, err := names.GetEntry(t.Context(), f.project, path)
		testutil.RequireNoError(t, err)
		return entry.Content.Root
	}
	edits := f.putEdits(path, firstText, "1\ntwo\nthree\n", secondText)
	testutil.RequireEqual(t, []string{path}, f.waitForConflicts(f.nodes[0], edits))
	expected := getRoot()
	_, err := names.ResolveConflict(t.Context(), f.project, fold.FormatConflictName(path, edits[0].Content.Root.Ref), namespace.ResolveOptions{Resolution: apitype.ResolutionKeep})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, tree.ComputeChunkRoot([]byte(mergedText)), getRoot())
	previous, _, err := names.SelectComparison(t.Context(), f.project, path, blob.Ref{}, blob.Ref{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, expected, previous.Entry.Content.Root)
	_, err = names.Restore(t.Context(), f.project, path, namespace.RestoreOptions{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, expected, getRoot())
}
