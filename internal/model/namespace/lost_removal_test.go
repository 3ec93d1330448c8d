package namespace

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestChangesThatLoseToOrAsARemovalAreReported(t *testing.T) {
	deleteFile := func(p *testPeer) { p.deleteTree("day/cut.mov") }
	deleteDirectory := func(p *testPeer) { p.deleteTree("day") }
	untag := func(p *testPeer) { p.changeMetadata("day/cut.mov", MetadataUpdate{RemoveTags: []string{"select"}}) }
	edit := func(p *testPeer) { p.putText("day/cut.mov", "v1"); p.putText("day/cut.mov", "v2") }
	isDeleted := func(p *testPeer) bool { return len(p.listFiles()) == 0 }
	isListed := func(p *testPeer) bool { return !isDeleted(p) }
	for name, test := range map[string]struct {
		remove, change func(*testPeer)
		path           string
		kind           apitype.ConflictKind
		isApplied      func(*testPeer) bool
	}{
		"delete and edits":           {deleteFile, edit, "day/cut.mov", apitype.ConflictLostDelete, isDeleted},
		"directory delete and edits": {deleteDirectory, edit, "day/cut.mov", apitype.ConflictLostDelete, isDeleted},
		"edit, delete and edits":     {func(p *testPeer) { p.putText("day/cut.mov", "v9"); deleteFile(p) }, edit, "day/cut.mov", apitype.ConflictLostDelete, isDeleted},
		"delete and move":            {deleteFile, func(p *testPeer) { p.movePath("day/cut.mov", "x.mov") }, "x.mov", apitype.ConflictLostDelete, isDeleted},
		"untag and tag": {untag, func(p *testPeer) { p.addTags("day/cut.mov", "select") }, "day/cut.mov", apitype.ConflictLostUntag,
			func(p *testPeer) bool { return len(p.requireEntry("day/cut.mov").Tags) == 0 }},
		"delete and tag":                 {deleteFile, func(p *testPeer) { p.addTags("day/cut.mov", "best") }, "day/cut.mov", apitype.ConflictLostMetadata, isListed},
		"directory delete and attribute": {deleteDirectory, func(p *testPeer) { p.setAttribute("day/cut.mov", "take", "2") }, "day/cut.mov", apitype.ConflictLostMetadata, isListed},
	} {
		for _, resolution := range listBothResolutions() {
			t.Run(name+"/"+string(resolution), func(t *testing.T) {
				a, b := newPair(t, fileMap{"day/cut.mov": "v0"})
				a.addTags("day/cut.mov", "select")
				mergePeers(a, b)
				test.remove(a)
				test.change(b)
				mergePeers(a, b)
				testutil.RequireEqual(t, map[string]apitype.ConflictKind{test.path: test.kind}, a.collectConflicts())
				testutil.RequireEqual(t, a.collectConflicts(), b.collectConflicts())
				a.resolvePath(test.path, resolution)
				mergePeers(a, b)
				testutil.RequireEqual(t, 0, len(b.collectConflicts()))
				testutil.RequireEqual(t, resolution == apitype.ResolutionKeep, test.isApplied(b))
			})
		}
	}
}

func TestSequentialRemovalsAreNoConflicts(t *testing.T) {
	a, b := newFilePair(t)
	for _, change := range []func(){
		func() { a.addTags("cut.mov", "select") },
		func() { a.changeMetadata("cut.mov", MetadataUpdate{RemoveTags: []string{"select"}}) },
		func() { a.addTags("cut.mov", "select") },
		func() { a.addTags("cut.mov", "select") },
		func() { a.deleteTree("cut.mov") },
		func() { a.restorePath("cut.mov", RestoreOptions{}) },
		func() { a.movePath("cut.mov", "x.mov") },
		func() { a.setAttribute("x.mov", "take", "2") },
		func() { a.putText("x.mov", "v3") },
		func() { b.deleteTree("x.mov") },
		func() { a.revertDevice(b) },
		func() { a.putText("x.mov", "v1") },
		func() { a.putText("y.mov", "v2") },
		func() { a.movePath("x.mov", "y.mov") },
	} {
		change()
		mergePeers(a, b)
		testutil.RequireEqual(t, map[string]apitype.ConflictKind{}, b.collectConflicts())
	}
}
