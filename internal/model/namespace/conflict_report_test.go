package namespace

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// resolveOnlyConflict expects one conflict, and none after its resolution.
func (p *testPeer) resolveOnlyConflict(path string, kind apitype.ConflictKind, resolution apitype.Resolution) {
	p.t.Helper()
	testutil.RequireEqual(p.t, conflictMap{path: kind}, p.collectConflicts())
	p.clock += 100
	p.resolvePath(path, resolution)
	testutil.RequireEqual(p.t, conflictMap{}, p.collectConflicts())
}

func TestTagOfADeletedDirectoryIsReported(t *testing.T) {
	a, b := newDirectoryPair(t)
	a.addTags("video", "seen")
	a.deleteTree("video")
	a.deleteTree("audio")
	b.addTags("audio", "selects")
	mergePeers(a, b)
	a.resolveOnlyConflict("audio", apitype.ConflictLostMetadata, apitype.ResolutionKeep)
	a.expectFiles(fileMap{"audio/a.wav": "v1"})
	testutil.RequireEqual(t, []string{"selects"}, a.requireEntry("audio").Tags)
}

func TestTagOfAConvertedDirectoryIsReported(t *testing.T) {
	a, b := newPair(t, fileMap{"edit/library/x": "good"})
	a.convertLibrary()
	b.addTags("edit/library", "hold")
	mergePeers(a, b)
	a.resolveOnlyConflict("edit/library", apitype.ConflictLostMetadata, apitype.ResolutionKeep)
	a.expectFiles(fileMap{"edit/library": "bad"})
	testutil.RequireEqual(t, []string{"hold"}, a.requireEntry("edit/library").Tags)
}

func TestDeleteThatLosesToAResolutionIsReported(t *testing.T) {
	for _, initial := range []fileMap{{"edit/cut": "base"}, {"edit/other": "base"}} {
		a, b := newPair(t, initial)
		a.putText("edit/cut", "va")
		b.putText("edit/cut", "vb")
		mergePeers(a, b)
		a.resolvePath(getConflictName("edit/cut", "va"), apitype.ResolutionDiscard)
		b.deleteTree("edit")
		expectMerged(a, b, fileMap{"edit/cut": "vb"})
		b.resolveOnlyConflict("edit/cut", apitype.ConflictLostDelete, apitype.ResolutionKeep)
		b.expectFiles(fileMap{})
	}
}

func TestChangesBesideATransferAreReportedAndResolved(t *testing.T) {
	public := claim.ProjectID{2}
	deleteFile := func(p *testPeer) { p.deleteTree("audio/a.wav") }
	for _, test := range []struct {
		change     func(*testPeer)
		path       string
		resolution apitype.Resolution
		expected   fileMap
	}{
		{deleteFile, "audio/a.wav", apitype.ResolutionKeep, fileMap{}},
		{deleteFile, "audio/a.wav", apitype.ResolutionDiscard, fileMap{"press/a.wav": "v1"}},
		{func(p *testPeer) { p.movePath("audio/a.wav", "audio/b.wav") }, "audio/b.wav", apitype.ResolutionKeep, fileMap{"press/b.wav": "v1"}},
		{func(p *testPeer) { testutil.RequireNoError(t, p.tryTransfer("audio", claim.ProjectID{3}, "other")) }, "audio/a.wav", apitype.ResolutionDiscard, fileMap{"press/a.wav": "v1"}},
	} {
		a, b := newDirectoryPair(t)
		test.change(b)
		testutil.RequireNoError(t, a.tryTransfer("audio", public, "press"))
		mergePeers(a, b)
		a.resolveOnlyConflict(test.path, apitype.ConflictMoved, test.resolution)
		a.project = public
		a.expectFiles(test.expected)
	}
}

func TestDeletesOfBothMergeInputsReviveNoMovedVersion(t *testing.T) {
	a, b := newPair(t, fileMap{"outline.txt": "outline"})
	a.movePath("outline.txt", documentPath)
	a.putText(documentPath, formatDocument("000"))
	mergePeers(a, b)
	bases := map[*testPeer]Entry{a: a.putText(documentPath, formatDocument("100")), b: b.putText(documentPath, formatDocument("002"))}
	mergePeers(a, b)
	a.mergeDocuments()
	mergePeers(a, b)
	for p, base := range bases {
		testutil.RequireNoError(t, getError(p.Delete(p.ctx, p.project, documentPath, DeleteOptions{Base: getEntryBase(base)})))
	}
	expectMerged(a, b, fileMap{})
}

func TestMergeCoversAnEqualImport(t *testing.T) {
	for expected, change := range map[string]func(*testPeer){
		"132": func(p *testPeer) { p.putText(documentPath, formatDocument("132")) },
		"102": func(p *testPeer) { p.movePath(documentPath, "moved.txt") },
		"999": func(p *testPeer) {
			p.deleteTree(documentPath)
			p.putText("other.txt", formatDocument("999"))
		},
	} {
		a, b := newPair(t, nil)
		a.putText(documentPath, formatDocument("000"))
		b.putText(documentPath, formatDocument("000"))
		b.receiveSubset(a, func() bool { return true })
		a.putText(documentPath, formatDocument("100"))
		b.putText(documentPath, formatDocument("002"))
		mergePeers(a, b)
		a.mergeDocuments()
		a.expectDocuments("102")
		change(a)
		a.expectDocuments(expected)
	}
}

func TestUnsetThatLosesIsReported(t *testing.T) {
	for resolution, expected := range map[apitype.Resolution]string{apitype.ResolutionKeep: "", apitype.ResolutionDiscard: "ben"} {
		a, b := newFilePair(t)
		a.setAttribute("cut.mov", "owner", "ana")
		mergePeers(a, b)
		a.changeMetadata("cut.mov", MetadataUpdate{Attributes: map[string]*string{"owner": nil}})
		b.setAttribute("cut.mov", "owner", "ben")
		mergePeers(a, b)
		a.resolveOnlyConflict("cut.mov", apitype.ConflictLostUnset, resolution)
		testutil.RequireEqual(t, expected, a.requireEntry("cut.mov").Attributes["owner"])
	}
}

func TestUntagBesideAnIndependentTagIsReported(t *testing.T) {
	for kind, updates := range map[apitype.ConflictKind]struct{ addition, removal MetadataUpdate }{
		apitype.ConflictLostUntag: {MetadataUpdate{AddTags: []string{"final"}}, MetadataUpdate{RemoveTags: []string{"final"}}},
		apitype.ConflictLostUnset: {MetadataUpdate{Attributes: map[string]*string{"owner": new("ana")}}, MetadataUpdate{Attributes: map[string]*string{"owner": nil}}},
	} {
		for resolution, expectedCount := range map[apitype.Resolution]int{apitype.ResolutionKeep: 0, apitype.ResolutionDiscard: 1} {
			a, b := newFilePair(t)
			a.changeMetadata("cut.mov", updates.addition)
			a.changeMetadata("cut.mov", updates.removal)
			b.changeMetadata("cut.mov", updates.addition)
			mergePeers(a, b)
			a.resolveOnlyConflict("cut.mov", kind, resolution)
			entry := a.requireEntry("cut.mov")
			testutil.RequireEqual(t, expectedCount, len(entry.Tags)+len(entry.Attributes))
			// Changes that have seen each other are no conflict.
			for _, update := range []MetadataUpdate{updates.removal, updates.addition, updates.addition, updates.removal, updates.removal, updates.addition} {
				mergePeers(a, b)
				a, b = b, a
				a.changeMetadata("cut.mov", update)
				testutil.RequireEqual(t, 0, len(a.collectConflicts()))
			}
		}
	}
}

func TestUntagOfAnAbsentTagIsNoConflict(t *testing.T) {
	a, b := newFilePair(t)
	a.changeMetadata("cut.mov", MetadataUpdate{RemoveTags: []string{"final"}})
	b.addTags("cut.mov", "final")
	mergePeers(a, b)
	testutil.RequireEqual(t, 0, len(a.collectConflicts()))
}

// The untag and the later tag can be on different permanodes of the directory.
func TestUntagOfAMergedDirectoryIsReported(t *testing.T) {
	a, b := newPair(t, nil)
	for tag, p := range map[string]*testPeer{"first": a, "second": b} {
		p.putText("day/"+tag, "clip")
		p.addTags("day", tag)
	}
	for _, tag := range []string{"first", "second"} {
		mergePeers(a, b)
		a.changeMetadata("day", MetadataUpdate{RemoveTags: []string{tag}})
		b.addTags("day", tag)
		mergePeers(a, b)
		a.resolveOnlyConflict("day", apitype.ConflictLostUntag, apitype.ResolutionDiscard)
	}
}

func TestDeleteThatAConversionOverridesIsReported(t *testing.T) {
	for deletedPath, resolution := range map[string]apitype.Resolution{"edit/library": apitype.ResolutionKeep, "edit/library/x": apitype.ResolutionDiscard} {
		a, b := newPair(t, fileMap{"edit/library/x": "good"})
		a.convertLibrary()
		b.deleteTree(deletedPath)
		mergePeers(a, b)
		a.resolveOnlyConflict("edit/library", apitype.ConflictLostDelete, resolution)
		testutil.RequireEqual(t, resolution == apitype.ResolutionKeep, len(a.listFiles()) == 0)
	}
}
