package namespace

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestAmbiguousClaimSelectsNoFile(t *testing.T) {
	for _, swap := range []struct{ otherFile, vacated, replacement string }{{"x/new", "x/cut", "x/new"}, {"y/cut", "x", "y"}} {
		p := newPeer(t, 1, 100)
		p.putTree(fileMap{"x/cut": "first", swap.otherFile: "approved"})
		stale := p.requireEntry("x/cut")
		p.movePath(swap.vacated, "old")
		p.movePath(swap.replacement, swap.vacated)
		for _, id := range []blob.Ref{stale.Claim, stale.GetVersionID()} {
			testutil.RequireErrorIs(t, errcode.Conflict, getError(p.tryPut("x/cut", "edit", Base{Claim: id})))
			testutil.RequireErrorIs(t, errcode.Conflict, getError(p.Delete(p.ctx, p.project, "x/cut", DeleteOptions{Base: Base{Claim: id}})))
			testutil.RequireErrorIs(t, errcode.Conflict, getError(p.Move(p.ctx, p.project, "x/cut", p.project, "rejected", MoveOptions{Expected: Precondition{Claim: id}})))
		}
		testutil.RequireErrorIs(t, errcode.Conflict, getError(p.OpenFile(p.ctx, p.project, "x/cut", OpenOptions{Version: stale.Claim})))
		listed := p.requireEntry("x/cut")
		p.changeMetadata("x/cut", MetadataUpdate{AddTags: []string{"final"}, Expected: Precondition{Claim: listed.GetVersionID()}})
		testutil.RequireEqual(t, listed.Permanode, p.putWithBase("x/cut", "edit", Base{Claim: listed.GetVersionID()}).Permanode)
		testutil.RequireEqual(t, 2, len(p.listFiles()))
	}
}

func TestSharedClaimSelectsARenamedFile(t *testing.T) {
	p := newPeer(t, 1, 100)
	p.putTree(fileMap{"a": "1", "b": "2"})
	p.movePath("a", "c")
	p.putWithBase("c", "edit", Base{Claim: p.requireEntry("c").Claim})
	p.expectFiles(fileMap{"b": "2", "c": "edit"})
}

func TestHistoryIDsOfOneClaimReadTheirOwnBytes(t *testing.T) {
	// The order of the permanodes is random.
	for range 16 {
		a, b := newPeer(t, 1, 100), newPeer(t, 2, 200)
		a.putTree(fileMap{"deleted": "1", "first": "2", "second": "3"})
		mergePeers(a, b)
		a.deleteTree("deleted")
		a.movePath("first", "deleted")
		b.movePath("second", "other")
		b.deleteTree("deleted")
		b.movePath("other", "deleted")
		mergePeers(a, b)
		history := a.listHistory("deleted")
		for _, version := range history {
			if !version.IsDeleted {
				text, _ := a.readText("deleted", OpenOptions{Version: version.ID})
				testutil.RequireEqual(t, version.Content.Root.Ref, blob.ComputeRef([]byte(text)))
			}
		}
		testutil.RequireEqual(t, a.requireEntry("deleted").Content, history[0].Content)
	}
}

func TestStaleBaseSparesAnotherFileWithEqualBytes(t *testing.T) {
	p := newPeer(t, 1, 100)
	p.putText("originals/clip", "clip")
	p.clock++
	base := getEntryBase(p.putText("selects/clip", "clip"))
	p.deleteTree("selects/clip")
	p.movePath("originals/clip", "selects/clip")
	testutil.RequireNoError(t, getError(p.Delete(p.ctx, p.project, "selects/clip", DeleteOptions{Base: base})))
	p.expectFiles(fileMap{"selects/clip": "clip"})
	p.putWithBase("selects/clip", "edit", base)
	p.expectFiles(fileMap{"selects/clip": "edit", getConflictName("selects/clip", "clip"): "clip"})
}

func TestStaleDeleteSparesALaterResolution(t *testing.T) {
	p, other, copyName := newConflictPair(t)
	base := getEntryBase(p.requireEntry("cut.mov"))
	testutil.RequireNoError(t, other.tryResolve(copyName, apitype.ResolutionDiscard))
	mergePeers(p, other)
	testutil.RequireNoError(t, getError(p.Delete(p.ctx, p.project, "cut.mov", DeleteOptions{Base: base})))
	p.expectFiles(fileMap{"cut.mov": "vb"})
}

func TestDeleteOfADirectoryWithABaseIsAConflict(t *testing.T) {
	p := newPeer(t, 'a', 0)
	base := Base{Claim: p.putText("day/clip.mov", "clip").Claim}
	_, err := p.Delete(p.ctx, p.project, "day", DeleteOptions{IsRecursive: true, Base: base})
	testutil.RequireErrorIs(t, errcode.Conflict, err)
	p.expectFiles(fileMap{"day/clip.mov": "clip"})
}
