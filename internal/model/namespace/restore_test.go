package namespace

import (
	"maps"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (p *testPeer) restorePath(path string, options RestoreOptions) {
	p.t.Helper()
	testutil.RequireErrorIs(p.t, nil, getError(p.Restore(p.ctx, p.project, path, options)))
}

func TestHistoryIncludesDeletedFilesDespiteWrongClocks(t *testing.T) {
	a := newPeer(t, 'a', 100)
	first := a.putText("day/x", "v0")
	a.clock = 50
	second := a.putText("day/x", "v1")
	deletion, err := a.Delete(a.ctx, a.project, "day/x", DeleteOptions{})
	testutil.RequireErrorIs(t, nil, err)
	a.deleteTree("day")
	third := a.putText("day/x", "v2")
	versions, err := a.ListHistory(a.ctx, a.project, "day/x")
	testutil.RequireErrorIs(t, nil, err)
	var actual []blob.Ref
	for _, next := range versions {
		actual = append(actual, next.Claim)
		testutil.RequireEqual(t, next.Claim == deletion, next.IsDeleted)
	}
	testutil.RequireEqual(t, []blob.Ref{third.Claim, deletion, second.Claim, first.Claim}, actual)
	a.expectText("day/x", OpenOptions{Version: first.Claim}, "v0", false)
}

func TestRestoreFile(t *testing.T) {
	a := newPeer(t, 'a', 10)
	first := a.putText("day/x", "v0")
	a.addTags("day/x", "select")
	for index, data := range []string{"v1", "v2"} {
		a.clock = 20 + 10*int64(index)
		a.putText("day/x", data)
	}
	a.clock = 40
	a.deleteTree("day")
	testutil.RequireEqual(t, []string{"day"}, a.listNames("", ListOptions{IsDeleted: true}))
	testutil.RequireEqual(t, []string{"x"}, a.listNames("day", ListOptions{IsDeleted: true}))
	for _, step := range []struct {
		options  RestoreOptions
		expected string
	}{{RestoreOptions{}, "v2"}, {RestoreOptions{}, "v1"}, {RestoreOptions{Version: first.Claim}, "v0"}, {RestoreOptions{At: time.Unix(0, 25)}, "v1"}} {
		a.restorePath("day/x", step.options)
		a.expectFiles(fileMap{"day/x": step.expected})
	}
	testutil.RequireEqual(t, []string{"select"}, a.requireEntry("day/x").Tags)
	testutil.RequireErrorIs(t, errcode.NotFound, getError(a.Restore(a.ctx, a.project, "day/x", RestoreOptions{At: time.Unix(0, 5)})))
}

func TestRestoreDirectory(t *testing.T) {
	a := newPeer(t, 'a', 10)
	initial := fileMap{"day/edited": "v0", "day/inner/deleted": "v1", "day/kept": "v2"}
	a.putFiles(initial)
	mkdirClaim, err := a.CreateDirectory(a.ctx, a.project, "day/empty")
	testutil.RequireErrorIs(t, nil, err)
	a.clock = 20
	a.putFiles(fileMap{"day/edited": "v3", "day/added/x": "v4"})
	a.deleteTree("day/inner")
	testutil.RequireErrorIs(t, errcode.Invalid, getError(a.Restore(a.ctx, a.project, "day", RestoreOptions{})))
	beforeDelete := a.listFiles()
	a.clock = 30
	a.deleteTree("day")
	testutil.RequireEqual(t, []string{"added", "edited", "empty", "inner", "kept"}, a.listNames("day", ListOptions{IsDeleted: true, Limit: 2}))

	a.clock = 40
	a.restorePath("day", RestoreOptions{})
	a.expectFiles(beforeDelete)
	a.restorePath("day", RestoreOptions{At: time.Unix(0, 15)})
	a.expectFiles(fileMap{"day/edited": "v0", "day/inner/deleted": "v1", "day/kept": "v2", "day/added/x": "v4"})
	a.restorePath("", RestoreOptions{Version: mkdirClaim, DeleteNewer: true})
	a.expectFiles(initial)
	testutil.RequireEqual(t, []string{"edited", "empty", "inner", "kept"}, a.listNames("day", ListOptions{}))
}

func TestResolveConflictCopy(t *testing.T) {
	for resolution, expected := range map[apitype.Resolution]string{apitype.ResolutionKeep: "va", apitype.ResolutionDiscard: "vb"} {
		a, b, copyName := newConflictPair(t)
		testutil.RequireErrorIs(t, errcode.NotFound, getError(a.ResolveConflict(a.ctx, a.project, "cut.mov", ResolveOptions{Resolution: resolution})))
		testutil.RequireErrorIs(t, nil, getError(a.ResolveConflict(a.ctx, a.project, copyName, ResolveOptions{Resolution: resolution})))
		expectMerged(a, b, fileMap{"cut.mov": expected})
	}
}

func TestDeleteOfAncestorDuringMoveIsReportedAndResolved(t *testing.T) {
	for resolution, expected := range map[apitype.Resolution]fileMap{apitype.ResolutionKeep: {"sound/day/a.wav": "v1"}, apitype.ResolutionDiscard: {}} {
		a, b := newPair(t, fileMap{"top/audio/day/a.wav": "v1", "top/audio/earlier": "v2", "top/other": "v3"})
		a.deleteTree("top/audio/earlier")
		a.clock = 30
		a.deleteTree("top")
		testutil.RequireEqual(t, map[string]apitype.ConflictKind{}, a.collectConflicts())
		b.movePath("top/audio", "sound")
		expectMerged(a, b, fileMap{})
		testutil.RequireEqual(t, map[string]apitype.ConflictKind{"sound": apitype.ConflictDeleted, "sound/day/a.wav": apitype.ConflictDeleted}, b.collectConflicts())
		testutil.RequireErrorIs(t, nil, getError(b.ResolveConflict(b.ctx, b.project, "sound", ResolveOptions{Resolution: resolution})))
		expectMerged(a, b, expected)
		testutil.RequireEqual(t, map[string]apitype.ConflictKind{}, a.collectConflicts())
	}
}

func TestRevertDevice(t *testing.T) {
	expected := fileMap{"edited": "v0", "day/deleted": "v1", "moved": "v2", "shared": "v3", "raced": "v4"}
	a, stolen := newPair(t, expected)
	a.addTags("edited", "select")
	stolen.putText("earlier", "v5")
	mergePeers(a, stolen)

	stolen.clock = 100
	stolen.putFiles(fileMap{"edited": "bad1", "new/added": "bad2", "shared": "bad3", "raced": "bad4"})
	stolen.putText("edited", "bad5")
	stolen.changeMetadata("edited", MetadataUpdate{AddTags: []string{"bad"}, RemoveTags: []string{"select"}})
	stolen.deleteTree("day")
	stolen.movePath("moved", "new/moved")
	a.putText("raced", "v6")
	mergePeers(a, stolen)
	a.putText("shared", "v7")

	maps.Copy(expected, fileMap{"earlier": "v5", "raced": "v6", "shared": "v7"})
	for _, isFirstRun := range []bool{true, false} {
		summary, err := a.RevertDevice(a.ctx, a.project, stolen.device, time.Unix(0, 100))
		testutil.RequireErrorIs(t, nil, err)
		testutil.RequireEqual(t, isFirstRun, !summary.Claim.IsZero() || summary.ChangedCount > 0)
		expectMerged(a, stolen, expected)
	}
	testutil.RequireEqual(t, []string{"select"}, a.requireEntry("edited").Tags)
	testutil.RequireErrorIs(t, errcode.NotFound, getError(a.GetEntry(a.ctx, a.project, "new")))
}
