package namespace

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (p *testPeer) listHistory(path string) []Version {
	versions, err := p.ListHistory(p.ctx, p.project, path)
	testutil.RequireNoError(p.t, err)
	return versions
}

// expectReadableHistory checks that each version in the history of path can be selected.
func (p *testPeer) expectReadableHistory(path string) {
	p.t.Helper()
	for _, version := range p.listHistory(path) {
		if !version.IsDeleted {
			actual, _ := p.readText(path, OpenOptions{Version: getVersionID(version)})
			testutil.RequireEqual(p.t, version.Content.Root.Ref, blob.ComputeRef([]byte(actual)))
		}
	}
}

func TestRestoreFetchesItsVersionOrChangesNothing(t *testing.T) {
	a, b := newPair(t, nil)
	first := a.putText("day/x", "v0")
	a.clock = 15
	a.putText("day/x", "v1")
	b.receiveClaims(slices.Collect(maps.Values(a.claims))...)
	b.receiveChunk(a, a.requireEntry("day/x").Content.Root)
	testutil.RequireErrorIs(t, errcode.Incomplete, b.tryRestore("day/x", RestoreOptions{Version: first.Claim}))
	testutil.RequireErrorIs(t, errcode.Incomplete, b.tryRestore("day", RestoreOptions{At: time.Unix(0, 12)}))
	b.expectFiles(fileMap{"day/x": "v1"})
	b.fetchSource = a
	b.restorePath("day/x", RestoreOptions{})
	b.fetchSource = nil
	b.expectFiles(fileMap{"day/x": "v0"})
}

func TestKeepOfUnavailableCopyChangesNothing(t *testing.T) {
	a, b := newFilePair(t)
	b.putText("cut.mov", "vb")
	b.receiveClaims(a.claims[a.putText("cut.mov", "va").Claim])
	testutil.RequireErrorIs(t, errcode.Incomplete, b.tryResolve(getConflictName("cut.mov", "va"), apitype.ResolutionKeep))
	b.expectText("cut.mov", OpenOptions{}, "vb", false)
}

func TestUndeleteBringsBackConflictCopies(t *testing.T) {
	a, b := newPair(t, fileMap{"day/edited": "v0", "day/earlier": "v1"})
	a.putFiles(fileMap{"day/edited": "va", "day/added": "wa"})
	b.putFiles(fileMap{"day/edited": "vb", "day/added": "wb"})
	// The clock of this earlier delete is ahead of the delete of the directory.
	b.clock = 1000
	b.deleteTree("day/earlier")
	mergePeers(a, b)
	expected := a.listFiles()
	for range 2 {
		a.clock += 20
		a.deleteTree("day")
		a.restorePath("day", RestoreOptions{})
		expectMerged(a, b, expected)
		a.expectReadableHistory("day/added")
	}
}

func TestUndeleteNamesAClashWithAListedEntry(t *testing.T) {
	for deleted, listed := range map[string]string{"x": "x", "x/old": "x/new", "x/inner": "x"} {
		a, _ := newPair(t, fileMap{deleted: "deleted"})
		a.deleteTree("x")
		a.clock = 30
		a.putText(listed, "first")
		a.putText(listed, "listed")
		if deleted != "x" {
			testutil.RequireEqual(t, 1, len(a.listNames("x", ListOptions{IsDeleted: true})))
		}
		testutil.RequireErrorIs(t, errcode.Conflict, a.tryRestore("x", RestoreOptions{}))
		a.expectFiles(fileMap{listed: "listed"})
		a.movePath("x", "y")
		a.restorePath("x", RestoreOptions{})
		a.expectFiles(fileMap{deleted: "deleted", "y" + listed[1:]: "listed"})
	}
}

func TestHistorySelectsEachOfTwoFilesThatOneClaimWrote(t *testing.T) {
	a, _ := newPair(t, nil)
	a.putTree(fileMap{"x": "v1", "y": "v2"})
	a.deleteTree("x")
	a.movePath("y", "x")
	a.expectReadableHistory("x")
}

func TestRestoreInHistoryOfConflictCopyReplacesTheCopy(t *testing.T) {
	a, b, copyName := newConflictPair(t)
	a.restorePath(copyName, RestoreOptions{Version: a.requireEntry("cut.mov").Claim})
	expectMerged(a, b, fileMap{"cut.mov": "vb"})
}

func TestTimesSelectByTheAuthorsClock(t *testing.T) {
	for _, undo := range []func(a, b *testPeer){
		func(a, _ *testPeer) { a.restorePath("x", RestoreOptions{At: time.Unix(0, 150)}) },
		func(a, _ *testPeer) { a.restorePath("", RestoreOptions{At: time.Unix(0, 150)}) },
		func(a, b *testPeer) {
			testutil.RequireNoError(t, getError(b.RevertDevice(b.ctx, b.project, a.device, time.Unix(0, 150))))
		},
	} {
		a, b := newPair(t, nil)
		b.clock = 5000
		b.putText("x", "ahead")
		mergePeers(a, b)
		for index, data := range []string{"before", "after"} {
			a.clock = 100 + 100*int64(index)
			a.putText("x", data)
		}
		mergePeers(a, b)
		var actual []int64
		for _, version := range a.listHistory("x") {
			actual = append(actual, getWriteTime(version))
		}
		testutil.RequireEqual(t, []int64{200, 100, 5000}, actual)
		undo(a, b)
		expectMerged(a, b, fileMap{"x": "before"})
	}
}

func TestRevertOfAccomplicesGivesTheOriginal(t *testing.T) {
	for _, isConcurrent := range []bool{false, true} {
		for _, order := range [][]int{{0, 1}, {1, 0}} {
			a, _ := newFilePair(t)
			stolen := []*testPeer{newPeer(t, 'c', 100), newPeer(t, 'd', math.MinInt64)}
			mergePeers(a, stolen[0], stolen[1])
			stolen[0].putText("cut.mov", "thief")
			if !isConcurrent {
				mergePeers(stolen...)
			}
			stolen[1].putText("cut.mov", "accomplice")
			stolen[1].putText("backdated", "accomplice")
			mergePeers(a, stolen[0], stolen[1])
			a.revoked = []claim.DeviceID{stolen[0].device, stolen[1].device}
			for _, index := range order {
				a.revertDevice(stolen[index])
			}
			a.expectFiles(fileMap{"cut.mov": "v0"})
		}
	}
}

func TestRevertRepeatsEveryVersionWithItsRank(t *testing.T) {
	a, b, copyName := newConflictPair(t)
	a.putText("replaced", "v1")
	stolen := newPeer(t, 'c', 100)
	mergePeers(a, stolen)
	for _, path := range []string{copyName, "cut.mov", "replaced"} {
		stolen.deleteTree(path)
	}
	mergePeers(a, stolen)
	a.clock = 200
	a.putText("replaced", "v2")
	a.clock = 300
	a.revertDevice(stolen)
	expectMerged(a, b, fileMap{"cut.mov": "vb", copyName: "va", "replaced": "v2", getConflictName("replaced", "v1"): "v1"})
}

func TestLateChangesOfARevertedDeviceAreReported(t *testing.T) {
	expected := fileMap{"edited": "v0", "deleted": "v1"}
	a, stolen := newPair(t, expected)
	a.revoked = []claim.DeviceID{stolen.device}
	a.revertDevice(stolen)
	stolen.putFiles(fileMap{"edited": "bad1", "added": "bad2"})
	stolen.deleteTree("deleted")
	mergePeers(a, stolen)
	testutil.RequireEqual(t, conflictMap{"edited": "reverted", "added": "reverted", "deleted": "reverted"}, a.collectConflicts())
	a.resolvePath("deleted", apitype.ResolutionDiscard)
	testutil.RequireEqual(t, conflictMap{"edited": "reverted", "added": "reverted"}, a.collectConflicts())
	a.revertDevice(stolen)
	a.expectFiles(expected)
	testutil.RequireEqual(t, conflictMap{}, a.collectConflicts())
}

func TestRevertOfAMemberDoesNotCoverItsLaterChanges(t *testing.T) {
	a, b := newFilePair(t)
	b.putText("cut.mov", "mistake")
	mergePeers(a, b)
	a.clock, b.clock = 30, 40
	a.revertDevice(b)
	mergePeers(a, b)
	b.putText("cut.mov", "v1")
	expectMerged(a, b, fileMap{"cut.mov": "v1"})
	testutil.RequireEqual(t, conflictMap{}, a.collectConflicts())
}
