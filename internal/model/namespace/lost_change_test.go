package namespace

import (
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

type conflictMap = map[string]apitype.ConflictKind

func (p *testPeer) resolvePath(path string, resolution apitype.Resolution) {
	p.t.Helper()
	testutil.RequireNoError(p.t, p.tryResolve(path, resolution))
}

func (p *testPeer) setAttribute(path, name, value string) {
	p.changeMetadata(path, MetadataUpdate{Attributes: map[string]*string{name: &value}})
}

// newAddConflictPair is newConflictPair for two adds of the path.
func newAddConflictPair(t *testing.T) (a, b *testPeer, copyName string) {
	a, b = newPair(t, nil)
	a.putText("cut.mov", "va")
	b.putText("cut.mov", "vb")
	mergePeers(a, b)
	return a, b, getConflictName("cut.mov", "va")
}

func TestEveryPairOfOppositeResolutionsKeepsBothVersions(t *testing.T) {
	removePrimary := []func(*testPeer, string){
		func(p *testPeer, _ string) { p.deleteTree("cut.mov") },
		func(p *testPeer, copyName string) { p.resolvePath(copyName, apitype.ResolutionKeep) },
	}
	for _, newPeers := range []func(*testing.T) (*testPeer, *testPeer, string){newConflictPair, newAddConflictPair} {
		for index, remove := range removePrimary {
			a, b, copyName := newPeers(t)
			a.resolvePath(copyName, apitype.ResolutionDiscard)
			remove(b, copyName)
			expectMerged(a, b, []fileMap{{"cut.mov": "vb", copyName: "va"}, {"cut.mov": "va", getConflictName("cut.mov", "vb"): "vb"}}[index])
		}
	}
}

func TestOppositeResolutionsOfFileAndDirectoryKeepTheFile(t *testing.T) {
	a, b := newPair(t, nil)
	a.putText("notes/x", "va")
	b.putText("notes", "vb")
	mergePeers(a, b)
	a.deleteTree("notes")
	b.resolvePath(getConflictName("notes", "vb"), apitype.ResolutionDiscard)
	expectMerged(a, b, fileMap{"notes": "vb"})
}

func TestUnchangedPutOfTreeSurvivesDeleteAndYieldsToEdit(t *testing.T) {
	card := fileMap{"card/a": "v1", "card/b": "v2"}
	a, b := newPair(t, nil)
	a.putTree(card, "card/empty")
	mergePeers(a, b)
	editor := newPeer(t, 'c', 30)
	mergePeers(a, editor)
	editor.putText("card/b", "edited")
	b.deleteTree("card")
	before := a.collectEntries()
	a.putTree(card, "card/empty")
	testutil.RequireEqual(t, before, a.collectEntries())
	mergePeers(a, editor)
	expectMerged(a, b, fileMap{"card/a": "v1", "card/b": "edited"})
	b.requireEntry("card/empty")
	b.deleteTree("card")
	expectMerged(a, b, fileMap{})
}

func TestLosingAttributeValueIsReportedUntilResolved(t *testing.T) {
	for expected, resolve := range map[string]func(*testPeer, string){
		"signed":    func(p *testPeer, path string) { p.resolvePath(path, apitype.ResolutionDiscard) },
		"withdrawn": func(p *testPeer, path string) { p.resolvePath(path, apitype.ResolutionKeep) },
		"void":      func(p *testPeer, path string) { p.setAttribute(path, "release", "void") },
	} {
		a, b := newFilePair(t)
		paths := []string{"", "cut.mov", "merged"}
		for peer, value := range map[*testPeer]string{a: "withdrawn", b: "signed"} {
			peer.putText("merged/"+value, value)
			for _, path := range paths {
				peer.setAttribute(path, "release", value)
				peer.setAttribute(path, "agreed", "equal")
			}
		}
		mergePeers(a, b)
		testutil.RequireEqual(t, conflictMap{"": "attribute", "cut.mov": "attribute", "merged": "attribute"}, a.collectConflicts())
		for _, path := range paths {
			resolve(a, path)
			testutil.RequireEqual(t, expected, a.requireEntry(path).Attributes["release"])
		}
		mergePeers(a, b)
		testutil.RequireEqual(t, conflictMap{}, b.collectConflicts())
	}
}

func TestLosingMoveIsReportedUntilResolved(t *testing.T) {
	for resolution, expected := range map[apitype.Resolution]string{apitype.ResolutionKeep: "a.mov", apitype.ResolutionDiscard: "b.mov"} {
		a, b := newPair(t, fileMap{"cut.mov": "v0", "agreed": "v1"})
		a.movePath("cut.mov", "a.mov")
		b.movePath("cut.mov", "b.mov")
		a.movePath("agreed", "new/agreed")
		b.movePath("agreed", "new/agreed")
		mergePeers(a, b)
		testutil.RequireEqual(t, conflictMap{"b.mov": "location"}, a.collectConflicts())
		a.resolvePath("b.mov", resolution)
		expectMerged(a, b, fileMap{expected: "v0", "new/agreed": "v1"})
		testutil.RequireEqual(t, conflictMap{}, b.collectConflicts())
	}
}

func TestChangesDuringMoveToAnotherProjectAreReportedAndFollowIt(t *testing.T) {
	for _, resolution := range []apitype.Resolution{apitype.ResolutionKeep, apitype.ResolutionDiscard} {
		a, b := newPair(t, fileMap{"day/tagged": "v1", "day/edited": "v2", "day/untouched": "v3"})
		source, archive := a.project, claim.ProjectID{2}
		a.addTags("day/tagged", "old", "kept")
		a.addTags("day/untouched", "kept")
		mergePeers(a, b)
		testutil.RequireNoError(t, a.tryTransfer("day", archive, "2026/day"))
		testutil.RequireEqual(t, conflictMap{}, a.collectConflicts())
		b.changeMetadata("day/tagged", MetadataUpdate{AddTags: []string{"select"}, RemoveTags: []string{"old"}})
		b.putFiles(fileMap{"day/edited": "v4", "day/new/added": "v5"})
		mergePeers(a, b)
		testutil.RequireEqual(t, conflictMap{"day/tagged": "moved", "day/edited": "moved", "day/new": "moved", "day/new/added": "moved"}, a.collectConflicts())
		a.project = archive
		a.movePath("2026", "final")
		a.project = source

		a.resolvePath("day/tagged", resolution)
		a.resolvePath("day", resolution)
		testutil.RequireEqual(t, conflictMap{}, a.collectConflicts())
		testutil.RequireEqual(t, 1, len(a.collectEntries()))
		expected, expectedTags := fileMap{"final/day/tagged": "v1", "final/day/edited": "v2", "final/day/untouched": "v3"}, []string{"kept", "old"}
		if resolution == apitype.ResolutionKeep {
			expected["final/day/edited"], expected["final/day/new/added"], expectedTags = "v4", "v5", []string{"kept", "select"}
		}
		a.project = archive
		a.expectFiles(expected)
		testutil.RequireEqual(t, expectedTags, a.requireEntry("final/day/tagged").Tags)
	}
}

func TestMoveToAnotherProjectRefusesToHideALosingChange(t *testing.T) {
	a, b := newPair(t, fileMap{"day/cut.mov": "v1", "day/take": "v2", "single": "v3"})
	source, archive := a.project, claim.ProjectID{2}
	for peer, name := range map[*testPeer]string{a: "a", b: "b"} {
		peer.setAttribute("day/cut.mov", "release", name)
		peer.movePath("day/take", "day/take-"+name)
		peer.movePath("single", "single-"+name)
	}
	mergePeers(a, b)
	for _, conflictPath := range []string{"day/cut.mov", "day/take-b"} {
		expectedConflicts := a.collectConflicts()
		err := a.tryTransfer("day", archive, "day")
		testutil.RequireErrorIs(t, errcode.Conflict, err)
		testutil.RequireContains(t, err.Error(), conflictPath, "pmesh conflicts")
		testutil.RequireEqual(t, expectedConflicts, a.collectConflicts())
		a.project = archive
		a.expectFiles(fileMap{})
		a.project = source
		a.resolvePath(conflictPath, apitype.ResolutionDiscard)
	}
	for _, path := range []string{"day", "single-b"} {
		testutil.RequireNoError(t, a.tryTransfer(path, archive, path))
	}
	a.project = archive
	a.expectFiles(fileMap{"day/cut.mov": "v1", "day/take-b": "v2", "single-b": "v3"})
}

func TestAttributeValueThatLosesAfterMoveToAnotherProjectIsReported(t *testing.T) {
	for resolution, expected := range map[apitype.Resolution]string{apitype.ResolutionKeep: "a", apitype.ResolutionDiscard: "b"} {
		a, b := newPair(t, fileMap{"day/cut.mov": "v1", "day/agreed": "v2"})
		source, archive := b.project, claim.ProjectID{2}
		contestedPaths := []string{"day/cut.mov", "day"}
		for _, path := range contestedPaths {
			a.setAttribute(path, "release", "a")
			b.setAttribute(path, "release", "b")
		}
		a.setAttribute("day/agreed", "release", "equal")
		b.setAttribute("day/agreed", "release", "equal")
		testutil.RequireNoError(t, b.tryTransfer("day", archive, "day"))
		mergePeers(a, b)
		testutil.RequireEqual(t, conflictMap{"day": "moved", "day/cut.mov": "moved"}, b.collectConflicts())

		b.resolvePath("day", resolution)
		b.project = archive
		for _, path := range contestedPaths {
			testutil.RequireEqual(t, expected, b.requireEntry(path).Attributes["release"])
		}
		b.project = source
		mergePeers(a, b)
		testutil.RequireEqual(t, 1, len(a.collectEntries()))
		testutil.RequireEqual(t, conflictMap{}, a.collectConflicts())
	}
}

func TestRestoreAfterMoveToAnotherProjectIsNoConflict(t *testing.T) {
	a, _ := newPair(t, fileMap{"day/x": "v1", "day/y": "v2"})
	testutil.RequireNoError(t, a.tryTransfer("day", claim.ProjectID{2}, "day"))
	for _, path := range []string{"day/x", "day"} {
		a.restorePath(path, RestoreOptions{})
		testutil.RequireEqual(t, conflictMap{}, a.collectConflicts())
	}
	a.expectFiles(fileMap{"day/x": "v1", "day/y": "v2"})
}

func TestMoveBelowTheDepthLimitIsRefusedOrReported(t *testing.T) {
	chain := strings.Repeat("d/", MaxPathComponents/2-1)
	a, b := newPair(t, fileMap{"x/" + chain + "file": "v1", "y/" + chain + "file": "v2", "z/other": "v3"})
	testutil.RequireErrorIs(t, errcode.TooLarge, a.tryMove("x", "y/"+chain+"x"))
	a.deleteTree("x/" + chain + "file")
	a.movePath("x", "y/"+chain+"x")
	b.movePath("y", "z/y")
	mergePeers(a, b)
	deepest := "z/y/" + chain + "x/" + strings.TrimSuffix(chain, "/d/")
	testutil.RequireEqual(t, conflictMap{deepest: "depth"}, a.collectConflicts())
	testutil.RequireErrorIs(t, errcode.TooLarge, a.Walk(a.ctx, a.project, "", func(Entry) error { return nil }))
	testutil.RequireErrorIs(t, errcode.TooLarge, a.tryTransfer("z", claim.ProjectID{2}, "z"))
	a.movePath(deepest, "rescued")
	testutil.RequireEqual(t, []string{"d"}, a.listNames("rescued", ListOptions{}))
	testutil.RequireEqual(t, conflictMap{}, a.collectConflicts())
}

func TestFindMatchesLiteralPatternsAndIgnoresAccents(t *testing.T) {
	a, _ := newPair(t, fileMap{"take [4].mp4": "v1", "take 4.mp4": "v2", "Été.mov": "v3"})
	for name, expected := range map[string][]string{
		"take [4].mp4": {"take 4.mp4", "take [4].mp4"}, "take [4": {"take [4].mp4"}, "ete": {"Été.mov"}, "?TÉ.*": {"Été.mov"},
	} {
		testutil.RequireEqual(t, expected, a.findPaths(Query{Name: name}))
	}
}
