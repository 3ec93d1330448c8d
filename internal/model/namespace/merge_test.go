package namespace

import (
	"math"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// newPair returns two peers that have the initial files. b has the later clock.
func newPair(t *testing.T, initial fileMap) (a, b *testPeer) {
	a, b = newPeer(t, 'a', 10), newPeer(t, 'b', 20)
	a.putFiles(initial)
	mergePeers(a, b)
	return a, b
}

func newFilePair(t *testing.T) (a, b *testPeer) { return newPair(t, fileMap{"cut.mov": "v0"}) }

func newDirectoryPair(t *testing.T) (a, b *testPeer) {
	return newPair(t, fileMap{"audio/a.wav": "v1", "video/b.mov": "v2"})
}

// newConflictPair returns two peers that list "vb" as cut.mov, and the name of the conflict copy "va".
func newConflictPair(t *testing.T) (a, b *testPeer, copyName string) {
	a, b = newFilePair(t)
	a.putText("cut.mov", "va")
	b.putText("cut.mov", "vb")
	mergePeers(a, b)
	return a, b, getConflictName("cut.mov", "va")
}

func expectMerged(a, b *testPeer, expected fileMap) {
	a.t.Helper()
	mergePeers(a, b)
	a.expectFiles(expected)
	a.expectReferenceListing()
	testutil.RequireEqual(a.t, a.collectEntries(), b.collectEntries())
}

func TestEditAndEditKeepsBoth(t *testing.T) {
	a, b, copyName := newConflictPair(t)
	expectMerged(a, b, fileMap{"cut.mov": "vb", copyName: "va"})
}

func TestEditSurvivesLaterDelete(t *testing.T) {
	a, b := newFilePair(t)
	a.putText("cut.mov", "va")
	b.deleteTree("cut.mov")
	expectMerged(a, b, fileMap{"cut.mov": "va"})
}

func TestEditDoesNotReviveDeletedEdit(t *testing.T) {
	a, b := newFilePair(t)
	b.putText("cut.mov", "vb")
	a.putText("cut.mov", "va")
	b.deleteTree("cut.mov")
	expectMerged(a, b, fileMap{"cut.mov": "va"})
}

func TestReaddSurvivesLaterDelete(t *testing.T) {
	a, b := newFilePair(t)
	a.deleteTree("cut.mov")
	a.putText("cut.mov", "v0")
	b.deleteTree("cut.mov")
	expectMerged(a, b, fileMap{"cut.mov": "v0"})
}

func TestOverwriteWithEqualBytesSurvivesLaterDelete(t *testing.T) {
	a, b := newFilePair(t)
	a.putText("cut.mov", "v0")
	b.deleteTree("cut.mov")
	expectMerged(a, b, fileMap{"cut.mov": "v0"})
}

func TestMoveSurvivesLaterDelete(t *testing.T) {
	a, b := newFilePair(t)
	a.movePath("cut.mov", "selects/cut.mov")
	b.deleteTree("cut.mov")
	expectMerged(a, b, fileMap{"selects/cut.mov": "v0"})
}

func TestTagDoesNotUndoDelete(t *testing.T) {
	a, b := newFilePair(t)
	a.deleteTree("cut.mov")
	b.addTags("cut.mov", "select")
	expectMerged(a, b, fileMap{})
}

func TestEditAndTagFollowMove(t *testing.T) {
	a, b := newFilePair(t)
	a.movePath("cut.mov", "final.mov")
	b.putText("cut.mov", "vb")
	b.addTags("cut.mov", "select")
	expectMerged(a, b, fileMap{"final.mov": "vb"})
	testutil.RequireEqual(t, []string{"select"}, a.requireEntry("final.mov").Tags)
}

func TestMoveAndMoveGivesOneFile(t *testing.T) {
	a, b := newFilePair(t)
	a.movePath("cut.mov", "a.mov")
	b.movePath("cut.mov", "b.mov")
	expectMerged(a, b, fileMap{"b.mov": "v0"})
}

func TestSaveByRenameKeepsTags(t *testing.T) {
	a, b := newFilePair(t)
	a.addTags("cut.mov", "select")
	b.putText("cut.tmp", "vb")
	b.movePath("cut.tmp", "cut.mov")
	testutil.RequireEqual(t, 3, len(b.claims))
	expectMerged(a, b, fileMap{"cut.mov": "vb"})
	testutil.RequireEqual(t, []string{"select"}, a.requireEntry("cut.mov").Tags)
}

func TestIdenticalImportsGiveOneFile(t *testing.T) {
	a, b := newFilePair(t)
	a.putText("card/clip.mxf", "same")
	b.putText("card/clip.mxf", "same")
	expectMerged(a, b, fileMap{"cut.mov": "v0", "card/clip.mxf": "same"})
	a.deleteTree("card/clip.mxf")
	expectMerged(a, b, fileMap{"cut.mov": "v0"})
}

func TestRetagSurvivesLaterUntag(t *testing.T) {
	a, b := newFilePair(t)
	a.addTags("cut.mov", "select")
	mergePeers(a, b)
	a.addTags("cut.mov", "select")
	b.changeMetadata("cut.mov", MetadataUpdate{RemoveTags: []string{"select"}})
	testutil.RequireEqual(t, nil, b.requireEntry("cut.mov").Tags)
	expectMerged(a, b, fileMap{"cut.mov": "v0"})
	testutil.RequireEqual(t, []string{"select"}, a.requireEntry("cut.mov").Tags)
}

func TestMovingConflictCopyOverPrimaryResolvesIt(t *testing.T) {
	a, b, copyName := newConflictPair(t)
	a.movePath(copyName, "cut.mov")
	expectMerged(a, b, fileMap{"cut.mov": "va"})
}

func TestOppositeResolutionsKeepBoth(t *testing.T) {
	a, b, copyName := newConflictPair(t)
	a.deleteTree("cut.mov")
	b.deleteTree(copyName)
	expectMerged(a, b, fileMap{"cut.mov": "vb", copyName: "va"})
}

func TestDeletingConflictCopyDoesNotDemoteConcurrentEdit(t *testing.T) {
	a, b, copyName := newConflictPair(t)
	b.putText("cut.mov", "final")
	a.clock = 40
	a.deleteTree(copyName)
	expectMerged(a, b, fileMap{"cut.mov": "final", getConflictName("cut.mov", "vb"): "vb"})
}

func TestStaleMoveDoesNotRevertMovedEdit(t *testing.T) {
	a, b := newFilePair(t)
	deleter := newPeer(t, 'c', 0)
	a.putText("cut.mov", "va")
	mergePeers(a, deleter)
	deleter.deleteTree("cut.mov")
	a.movePath("cut.mov", "keep.mov")
	b.movePath("cut.mov", "keep.mov")
	mergePeers(a, deleter)
	expectMerged(a, b, fileMap{"keep.mov": "va"})
}

func TestFutureTimestampCanBeOverwritten(t *testing.T) {
	for _, clock := range []int64{1e18, math.MaxInt64} {
		a, b := newFilePair(t)
		b.clock = clock
		b.putText("cut.mov", "vb")
		mergePeers(a, b)
		a.putText("cut.mov", "va")
		expectMerged(a, b, fileMap{"cut.mov": "va"})
	}
}

func TestAddFollowsDirectoryMove(t *testing.T) {
	a, b := newDirectoryPair(t)
	a.movePath("audio", "sound")
	b.putText("audio/new.wav", "vb")
	expectMerged(a, b, fileMap{"sound/a.wav": "v1", "sound/new.wav": "vb", "video/b.mov": "v2"})
}

func TestAddSurvivesLaterDirectoryDelete(t *testing.T) {
	a, b := newDirectoryPair(t)
	a.putText("audio/day2/new.wav", "va")
	b.deleteTree("audio")
	expectMerged(a, b, fileMap{"audio/day2/new.wav": "va", "video/b.mov": "v2"})
	a.movePath("audio", "sound")
	testutil.RequireEqual(t, map[string]apitype.ConflictKind{}, a.collectConflicts())
}

func TestDirectoryMoveDoesNotUndoDeleteOfItsFiles(t *testing.T) {
	a, b := newDirectoryPair(t)
	a.deleteTree("audio")
	b.movePath("audio", "sound")
	expectMerged(a, b, fileMap{"video/b.mov": "v2"})
}

func TestNewDirectoriesRenamedApartStayApart(t *testing.T) {
	a, b := newDirectoryPair(t)
	for name, peer := range map[string]*testPeer{"a": a, "b": b} {
		peer.putText("untitled/x.txt", name)
		peer.movePath("untitled", name)
	}
	expectMerged(a, b, fileMap{"audio/a.wav": "v1", "video/b.mov": "v2", "a/x.txt": "a", "b/x.txt": "b"})
}

func TestDirectoryHasPriorityOverFile(t *testing.T) {
	a, b := newDirectoryPair(t)
	a.putText("notes/x.txt", "va")
	b.putText("notes", "vb")
	expectMerged(a, b, fileMap{"audio/a.wav": "v1", "video/b.mov": "v2", "notes/x.txt": "va", getConflictName("notes", "vb"): "vb"})
}

func TestCyclicMovesKeepAllFiles(t *testing.T) {
	a, b := newDirectoryPair(t)
	top := fold.FormatConflictName("video", a.requireEntry("video").Permanode)
	a.movePath("audio", "video/audio")
	b.movePath("video", "audio/video")
	expectMerged(a, b, fileMap{top + "/audio/a.wav": "v1", top + "/b.mov": "v2"})
	testutil.RequireEqual(t, map[string]apitype.ConflictKind{top: apitype.ConflictCycle}, a.collectConflicts())
	a.movePath(top+"/audio", "audio")
	expectMerged(a, b, fileMap{"audio/a.wav": "v1", top + "/b.mov": "v2"})
}

func TestEditingConflictCopyMakesItsNameReal(t *testing.T) {
	a, b, copyName := newConflictPair(t)
	a.addTags(copyName, "select")
	entry := a.putText(copyName, "edited")
	testutil.RequireEqual(t, a.requireEntry(copyName), entry)
	testutil.RequireEqual(t, []string{"select"}, entry.Tags)
	expectMerged(a, b, fileMap{"cut.mov": "vb", copyName: "edited"})
}

func TestFileAndSymlinkWithEqualBytesStayDistinct(t *testing.T) {
	a := newPeer(t, 'a', 10)
	for _, isSymlink := range []bool{false, true} {
		options := PutOptions{Base: Base{IsNone: true}, IsSymlink: isSymlink}
		testutil.RequireErrorIs(t, nil, getError(a.PutFile(a.ctx, a.project, "x", strings.NewReader("same"), options)))
	}
	a.putWithBase("x", "other", Base{IsNone: true})
	first := getConflictName("x", "same")
	a.expectFiles(fileMap{"x": "other", first: "same", getConflictName(first, "same"): "same"})
	testutil.RequireEqual(t, apitype.TypeSymlink, a.requireEntry(first).Type)
}

func TestMetadataOfMergedDirectory(t *testing.T) {
	a, b := newPair(t, nil)
	for name, peer := range map[string]*testPeer{"a": a, "b": b} {
		peer.putText("day/"+name, name)
		peer.changeMetadata("day", MetadataUpdate{AddTags: []string{name, "shared"}, Attributes: map[string]*string{"owner": &name}})
	}
	mergePeers(a, b)
	testutil.RequireEqual(t, map[string]string{"owner": "b"}, a.requireEntry("day").Attributes)
	a.changeMetadata("day", MetadataUpdate{RemoveTags: []string{"shared"}, Attributes: map[string]*string{"owner": new("")}})
	testutil.RequireEqual(t, map[string]string{"owner": ""}, a.requireEntry("day").Attributes)
	testutil.RequireEqual(t, []string{"a", "b"}, a.requireEntry("day").Tags)
	a.changeMetadata("day", MetadataUpdate{Attributes: map[string]*string{"owner": nil}})
	testutil.RequireEqual(t, nil, a.requireEntry("day").Attributes)
}

func TestAbsentParentGivesProvisionalEntries(t *testing.T) {
	a, b := newPair(t, nil)
	a.putText("day/first", "v1")
	b.receiveClaims(a.claims[a.putText("day/second", "v2").Claim])
	top := fold.FormatConflictName("recovered", a.requireEntry("day").Permanode)
	testutil.RequireEqual(t, true, b.requireEntry(top+"/second").IsProvisional)
	testutil.RequireEqual(t, map[string]apitype.ConflictKind{top: apitype.ConflictOrphan}, b.collectConflicts())
	mergePeers(a, b)
	testutil.RequireEqual(t, false, b.requireEntry("day/second").IsProvisional)
	testutil.RequireErrorIs(t, errcode.NotFound, getError(b.GetEntry(b.ctx, b.project, top)))
}
