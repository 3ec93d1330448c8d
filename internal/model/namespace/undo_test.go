package namespace

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// publishDelete deletes path as a synced folder does, after delay.
func (p *testPeer) publishDelete(path string, delay time.Duration) {
	p.clock += int64(delay)
	change := Change{Kind: ChangeDelete, Path: path, Parent: p.requireEntry(slashpath.GetParent(path)).Permanode, Base: getEntryBase(p.requireEntry(path))}
	options := PublishOptions{FolderMark: []byte("mark"), BeforeCommit: func(_ int64, _ int, results []ChangeResult) error { return results[0].Err }}
	testutil.RequireNoError(p.t, getError(p.PublishChanges(p.ctx, p.project, []Change{change}, options)))
}

// convertLibrary replaces the directory "edit/library", which has the file "x", by a bundle with two versions.
func (p *testPeer) convertLibrary() {
	member := p.requireEntry("edit/library/x")
	value := member.Content
	value.Bundle = claim.BundleInfo{Manifest: value.Root}
	testutil.RequireNoError(p.t, getError(p.runBatch(p.ctx, p.project, BatchOptions{}, func(batch *Batch) error {
		return batch.AddConversion(p.ctx, p.requireEntry("edit/library"), map[string]blob.Ref{"x": member.Claim}, value)
	})))
	testutil.RequireNoError(p.t, p.collectResults(func(batch *Batch) error {
		return batch.AddFile(p.ctx, "edit/library", strings.NewReader("bad"), PutOptions{Bundle: value.Bundle, Base: getEntryBase(p.requireEntry("edit/library"))})
	})[0].Err)
}

func TestUndeleteOmitsLaterDeletesOfTheSameDevice(t *testing.T) {
	a, b := newPair(t, fileMap{"day/clip": "clip"})
	b.putFiles(fileMap{"day/notes": "notes", "day/private": "private"})
	a.deleteTree("day")
	mergePeers(a, b)
	a.clock = 30
	a.deleteTree("day/private")
	a.restorePath("day", RestoreOptions{})
	a.expectFiles(fileMap{"day/clip": "clip", "day/notes": "notes"})
}

func TestUndeleteCoversASlowDeleteInAFolder(t *testing.T) {
	a, _ := newPair(t, fileMap{"day/earlier": "0", "day/1": "1", "day/2": "2", "day/3": "3"})
	a.publishDelete("day/earlier", 0)
	a.publishDelete("day/1", time.Minute)
	for _, path := range []string{"day/2", "day/3", "day"} {
		a.publishDelete(path, 11*time.Second)
	}
	summary, err := a.Restore(a.ctx, a.project, "day", RestoreOptions{})
	testutil.RequireNoError(t, err)
	a.expectFiles(fileMap{"day/1": "1", "day/2": "2", "day/3": "3"})
	testutil.RequireEqual(t, 1, summary.OmittedCount)
}

func TestUndeleteCoversConflictCopiesThatAFolderDeletedFirst(t *testing.T) {
	for _, newPeers := range []func(*testing.T) (*testPeer, *testPeer, string){newConflictPair, newAddConflictPair} {
		a, b, copyName := newPeers(t)
		a.publishDelete(copyName, time.Second)
		a.publishDelete("cut.mov", time.Second)
		a.restorePath("cut.mov", RestoreOptions{})
		expectMerged(a, b, fileMap{"cut.mov": "vb", copyName: "va"})
	}
}

func TestUndoneDeleteIsNoConflictAndIsLoggedAsARestore(t *testing.T) {
	a, b := newFilePair(t)
	b.putText("cut.mov", "vb")
	a.deleteTree("cut.mov")
	a.clock = 15
	a.restorePath("cut.mov", RestoreOptions{})
	testutil.RequireEqual(t, apitype.ChangeRestore, a.collectLog(LogQuery{}, 1)[0].Kind)
	mergePeers(a, b)
	testutil.RequireEqual(t, conflictMap{getConflictName("cut.mov", "v0"): apitype.ConflictCopy}, a.collectConflicts())
}

func TestRevertOfAnUndoneDeleteAddsNoConflictCopy(t *testing.T) {
	a, b := newFilePair(t)
	b.deleteTree("cut.mov")
	mergePeers(a, b)
	a.restorePath("cut.mov", RestoreOptions{})
	a.putText("cut.mov", "va")
	a.revertDevice(b)
	expectMerged(a, b, fileMap{"cut.mov": "va"})
}

func TestRestoreToATimeSelectsAVersionThatWasDeletedLater(t *testing.T) {
	a, b := newFilePair(t)
	a.putText("cut.mov", "offline")
	b.putText("cut.mov", "final")
	b.clock = 30
	b.deleteTree("cut.mov")
	mergePeers(a, b)
	b.restorePath("cut.mov", RestoreOptions{At: time.Unix(0, 20)})
	b.expectFiles(fileMap{"cut.mov": "final"})
}

func TestMergeDoesNotUndoARestore(t *testing.T) {
	p := runHistory(t, "0 put 100", "0 put 200")
	p.restorePath(documentPath, RestoreOptions{Version: p.listHistory(documentPath)[2].ID})
	p.mergeDocuments()
	p.expectDocuments("000", "100")
}

func TestRestoreReturnsToTheStateBeforeAConversion(t *testing.T) {
	for _, test := range []struct {
		path, expectedPath string
		at                 time.Time
	}{{"edit", "edit/library/x", time.Unix(0, 15)}, {"edit/library", "edit/library/x", time.Unix(0, 15)}, {"edit/library", "edit/library", time.Time{}}} {
		_, b := newPair(t, fileMap{"edit/library/x": "good"})
		b.convertLibrary()
		b.restorePath(test.path, RestoreOptions{At: test.at})
		b.expectFiles(fileMap{test.expectedPath: "good"})
	}
}

// newOverwritingPeers returns a peer that has added "cut" and, with later clocks, two that have overwritten it in turn.
func newOverwritingPeers(t *testing.T) (server, first, second *testPeer) {
	server, first = newPair(t, fileMap{"cut": "original"})
	second = newPeer(t, 'c', 30)
	first.putText("cut", "first")
	mergePeers(first, second)
	second.putText("cut", "second")
	mergePeers(server, first, second)
	server.clock = 50
	return server, first, second
}

func TestRevertOfARetiredDeviceStaysInForce(t *testing.T) {
	server, first, second := newOverwritingPeers(t)
	retired := newPeer(t, 'd', 40)
	mergePeers(server, retired)
	retired.revertDevice(first)
	mergePeers(server, retired)
	server.revoked = []claim.DeviceID{retired.device}
	server.revertDevice(second)
	server.expectFiles(fileMap{"cut": "original"})
}

func TestUndoneRevertStaysUndone(t *testing.T) {
	server, first, second := newOverwritingPeers(t)
	server.revertDevice(first)
	server.clock = 60
	testutil.RequireNoError(t, getError(server.RevertDevice(server.ctx, server.project, server.device, time.Unix(0, 50))))
	server.clock = 70
	server.revertDevice(second)
	server.expectFiles(fileMap{"cut": "first"})
}

func TestUndoOfARevertAlsoUndoesItsEffectOnOtherReverts(t *testing.T) {
	server, first, second := newOverwritingPeers(t)
	thief := newPeer(t, 'd', 40)
	mergePeers(server, thief)
	thief.revertDevice(first)
	mergePeers(server, thief)
	server.revertDevice(second)
	server.clock = 60
	server.revertDevice(thief)
	server.expectFiles(fileMap{"cut": "first"})
}

func TestRevertCoversVersionsThatACanceledPurgeHid(t *testing.T) {
	server, first := newFilePair(t)
	purger, added := newPeer(t, 'c', 30), first.putText("added", "bad")
	files := []claim.PurgedFile{{Permanode: added.Permanode, Claims: []blob.Ref{added.Claim}}}
	testutil.RequireNoError(t, getError(purger.CommitLocal(purger.ctx, claim.Body{Project: purger.project, Timestamp: 30, Operations: []claim.Operation{files[0].Encode()}})))
	mergePeers(server, first, purger)
	setPurged := func(isPurged bool) {
		testutil.RequireNoError(t, server.options.Store.UpdateIndex(func(batch *pebble.Batch) (func(error), error) {
			return server.options.Fold.SetPurged(batch, server.project, fold.PurgeList{Purge: blob.Ref{1}}, files, isPurged)
		}))
	}
	server.revoked = []claim.DeviceID{first.device, purger.device}
	setPurged(true)
	server.revertDevice(first)
	setPurged(false)
	testutil.RequireEqual(t, conflictMap{"added": apitype.ConflictReverted}, server.collectConflicts())
	server.revertDevice(purger)
	server.expectFiles(fileMap{"cut.mov": "v0"})
	testutil.RequireEqual(t, conflictMap{}, server.collectConflicts())
}

func TestRestoreUndoesNoConcurrentChangeOfAConflictCopy(t *testing.T) {
	for _, isRenamed := range []bool{false, true} {
		a, b := newFilePair(t)
		original, expected := a.requireEntry("cut.mov"), fileMap{"cut.mov": "v0", getConflictName("cut.mov", "vb"): "vb"}
		a.putText("cut.mov", "va")
		b.putText("cut.mov", "vb")
		mergePeers(a, b)
		// Either command repeats the primary version, which therefore stays as a conflict copy.
		if isRenamed {
			b.movePath(getConflictName("cut.mov", "va"), "other.mov")
			expected["other.mov"] = "va"
		} else {
			b.deleteTree(getConflictName("cut.mov", "va"))
		}
		a.restorePath("cut.mov", RestoreOptions{Version: original.Claim})
		expectMerged(a, b, expected)
	}
}

func TestRevertKeepsTheUndeleteOfAnotherDevice(t *testing.T) {
	a, b := newPair(t, fileMap{"edit/cut": "v0"})
	restorer, expected := newPeer(t, 'c', 30), fileMap{"edit/cut": "vb", "edit/added": "new"}
	b.putFiles(expected)
	mergePeers(a, b, restorer)
	restorer.deleteTree("edit")
	restorer.restorePath("edit", RestoreOptions{})
	mergePeers(a, b, restorer)
	a.clock = 60
	a.revertDevice(b)
	a.expectFiles(expected)
	a.revertDevice(restorer)
	a.expectFiles(fileMap{"edit/cut": "v0"})
}

func TestRevertKeepsAVersionThatAnotherDeviceUploadedAgain(t *testing.T) {
	a, b := newFilePair(t)
	uploader, expected := newPeer(t, 'c', 30), fileMap{"cut.mov": "vb", "added": "new"}
	b.putFiles(expected)
	mergePeers(a, b, uploader)
	batch, err := uploader.NewBoundBatch(uploader.ctx, uploader.project)
	testutil.RequireNoError(t, err)
	defer batch.Close()
	for name := range expected {
		results, err := batch.Commit(uploader.ctx, []BoundFile{{Name: name, Content: uploader.requireEntry(name).Content}})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, true, results[0].IsUnchanged)
	}
	mergePeers(a, b, uploader)
	a.clock = 60
	a.revertDevice(b)
	a.expectFiles(expected)
	a.revertDevice(uploader)
	a.expectFiles(fileMap{"cut.mov": "v0"})
}

func TestRevertOfARestoreBetweenTwoTransfersLeavesNoConflict(t *testing.T) {
	a, b := newDirectoryPair(t)
	testutil.RequireNoError(t, a.tryTransfer("audio", claim.ProjectID{2}, "first"))
	mergePeers(a, b)
	b.restorePath("audio/a.wav", RestoreOptions{})
	mergePeers(a, b)
	testutil.RequireNoError(t, a.tryTransfer("audio", claim.ProjectID{2}, "second"))
	testutil.RequireEqual(t, conflictMap{}, a.collectConflicts())
	a.revertDevice(b)
	testutil.RequireEqual(t, conflictMap{}, a.collectConflicts())
}
