package retention_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (d *device) getProjectID() claim.ProjectID {
	return claim.ComputeProjectID(d.Node.Catalog().MeshID(), apitest.Project)
}

func (d *device) deletePath(path string) {
	d.t.Helper()
	_, err := d.Delete(d.t.Context(), path, client.DeleteOptions{Recursive: true})
	testutil.RequireNoError(d.t, err)
}

// requireHeld waits until the device is synced, frees its cache, and requires that paths are complete.
func (d *device) requireHeld(paths ...string) {
	d.t.Helper()
	d.SyncProjects()
	d.reclaimCache()
	for _, path := range paths {
		d.expectAvailability(map[string]apitype.Availability{path: ""})
	}
}

func (d *device) restartWithoutIndex() {
	d.t.Helper()
	d.Stop()
	testutil.RequireNoError(d.t, os.RemoveAll(filepath.Join(d.Node.Options.Directory, "index")))
	d.restart()
}

func (d *device) removeBlobAndIndex(ref blob.Ref) {
	d.t.Helper()
	testutil.RequireNoError(d.t, d.Node.Store().DropBlobs(store.KindContent, func(*pebble.Batch) ([]blob.Ref, error) { return []blob.Ref{ref}, nil }))
	_, err := d.Node.Store().CompactAll(d.t.Context())
	testutil.RequireNoError(d.t, err)
	d.restartWithoutIndex()
}

func generateClip(seed byte) string { return apitest.GenerateContent(seed, 100_000) }

func TestPinFetchesAVersionThatAnotherClaimLists(t *testing.T) {
	for name, isDeleted := range map[string]bool{"MovedInDuringAnEdit": false, "ListedByADelete": true} {
		t.Run(name, func(t *testing.T) {
			devices := startMesh(t, 2, 1, 1, nil)
			editor, mover, follower := devices[0], devices[1], devices[2]
			editor.WriteFile("film/edit/notes", "")
			editor.WriteFile("film/inbox/cut", generateClip(1))
			syncAll(devices)
			follower.pin("film/edit")
			editor.Stop()
			follower.Stop()
			mover.move("film/inbox/cut", "film/edit/cut")
			mover.Stop()
			editor.restart()
			follower.restart()
			edited := editor.Node.PutFile(editor.getProjectID(), "inbox/cut", []byte(generateClip(2)))
			follower.SyncProjects()
			mover.restart()
			syncAll(devices)
			if isDeleted {
				// This delete has not seen the move.
				operation := claim.Operation{Permanode: edited.Permanode, Key: claim.KeyContent, Supersedes: []blob.Ref{edited.Claim}}
				_, err := editor.Node.Replica().CommitLocal(t.Context(), claim.Body{Project: editor.getProjectID(), Timestamp: edited.Timestamp + 1, Operations: []claim.Operation{operation}})
				testutil.RequireNoError(t, err)
				syncAll(devices)
			}
			follower.requireHeld("film/edit/cut")
		})
	}
}

func TestPinOfAConflictCopyHoldsBothSides(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, follower := devices[0], devices[1]
	base := keeper.WriteFile("film/cut", generateClip(1)).Claim
	copyPath := "film/cut.conflict-" + keeper.WriteFile("film/cut", generateClip(2)).Ref[:12]
	_, err := keeper.PutFile(t.Context(), "film/cut", strings.NewReader(generateClip(3)), client.PutOptions{Base: base})
	testutil.RequireNoError(t, err)
	syncAll(devices)
	follower.pin(copyPath)
	follower.requireHeld(copyPath, "film/cut")
	testutil.RequireNoError(t, follower.unpin(copyPath))
	keeper.expectCopies(copyPath, 1)
}

func TestPinThatReturnsToItsPathHoldsAndFollowsTheNewEntry(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, follower := devices[0], devices[1]
	keeper.WriteFile("film/dailies/monday", generateClip(1))
	syncAll(devices)
	follower.pin("film/dailies")
	keeper.move("film/dailies", "film/old")
	keeper.WriteFile("film/dailies/tuesday", generateClip(2))
	follower.requireHeld("film/old/monday")
	keeper.deletePath("film/old")
	follower.requireHeld("film/dailies/tuesday")
	keeper.move("film/dailies", "film/final")
	follower.requireHeld("film/final/tuesday")
}

func TestPinReturnsToItsRestoredDirectory(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, follower := devices[0], devices[1]
	keeper.WriteFile("film/selects/clip", generateClip(1))
	syncAll(devices)
	follower.pin("film/selects")
	keeper.deletePath("film/selects")
	keeper.WriteFile("film/selects/note", generateClip(2))
	follower.requireHeld("film/selects/note")
	keeper.move("film/selects", "film/notes")
	follower.restartWithoutIndex()
	follower.requireHeld("film/notes/note")
	_, err := keeper.Restore(t.Context(), apitype.RestoreRequest{Path: "film/selects"})
	testutil.RequireNoError(t, err)
	follower.requireHeld("film/selects/clip")
}

func TestPinInsideAConvertedDirectoryHoldsTheBundle(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, follower := devices[0], devices[1]
	keeper.Node.PutFile(keeper.getProjectID(), "cut.fcpbundle/media/clip", []byte(generateClip(1)))
	syncAll(devices)
	follower.pin("film/cut.fcpbundle/media")
	follower.SyncProjects()
	keeper.ImportBundle("film/cut.fcpbundle", "media/clip", generateClip(1), "timeline", generateClip(2))
	follower.requireHeld("film/cut.fcpbundle/media/clip", "film/cut.fcpbundle/timeline")
}

func TestPinInsideAConvertedDirectoryIsRemovedByItsOriginalPath(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, follower := devices[0], devices[1]
	keeper.Node.PutFile(keeper.getProjectID(), "cut.fcpbundle/media/clip", []byte(generateClip(1)))
	syncAll(devices)
	follower.pin("film/cut.fcpbundle/media")
	keeper.ImportBundle("film/cut.fcpbundle", "media/clip", generateClip(1), "timeline", generateClip(2))
	follower.requireHeld("film/cut.fcpbundle/timeline")
	testutil.RequireErrorIs(t, errcode.Conflict, follower.unpin("film/cut.fcpbundle/timeline"))
	list, err := follower.UnpinPath(t.Context(), "film/cut.fcpbundle/media")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 0, len(list.Pins))
}

func TestMoveIntoAPinnedDirectoryEndsAnEviction(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, follower := devices[0], devices[1]
	for index, path := range []string{"film/raw/clip", "film/raw/card/clip", "film/selects/evicted"} {
		keeper.WriteFile(path, generateClip(byte(index)))
	}
	syncAll(devices)
	follower.fetch("film")
	testutil.RequireNoError(t, follower.evict("film/raw"))
	follower.pin("film/selects")
	testutil.RequireNoError(t, follower.evict("film/selects/evicted"))
	keeper.move("film/selects/evicted", "film/selects/renamed")
	keeper.move("film/raw/clip", "film/selects/clip")
	keeper.move("film/raw/card", "film/selects/card")
	follower.requireHeld("film/selects/clip", "film/selects/card/clip")
	follower.expectAvailability(map[string]apitype.Availability{"film/selects/renamed": apitype.AvailabilityEvicted})
}

func TestFollowerReportsAndFetchesItsDamagedCopies(t *testing.T) {
	for name, restarts := range map[string]bool{"Running": false, "Restarted": true} {
		t.Run(name, func(t *testing.T) {
			devices := startMesh(t, 1, 1, 1, nil)
			keeper, follower := devices[0], devices[1]
			contents := map[string]string{"film/pinned": generateClip(1), "film/fetched": generateClip(2), "film/written": generateClip(3), "film/small": generateClip(4)[:500]}
			for path, author := range map[string]*device{"film/pinned": keeper, "film/fetched": keeper, "film/written": follower, "film/small": follower} {
				author.WriteFile(path, contents[path])
			}
			syncAll(devices)
			follower.pin("film/pinned")
			follower.fetch("film/fetched")
			syncAll(devices)
			keeper.Stop()
			follower.restart()
			for _, content := range contents {
				follower.Node.FlipStoredBit([]byte(content[:64]), 0)
			}
			for range 2 {
				report, err := follower.Node.Scrubber().Verify(t.Context(), time.Millisecond)
				testutil.RequireNoError(t, err)
				testutil.RequireEqual(t, len(contents), len(report.Files))
				testutil.RequireEqual(t, true, follower.Node.Retention().IsAwaitingContent(follower.getProjectID()))
				if restarts {
					follower.restart()
				}
			}
			keeper.restart()
			follower.requireHeld(slices.Collect(maps.Keys(contents))...)
		})
	}
}

func TestFollowerDoesNotFetchWhatItWroteBeforeADrop(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	follower := devices[1]
	follower.WriteFile("film/clip", generateClip(1))
	syncAll(devices)
	_, err := follower.DropProject(t.Context(), "film")
	testutil.RequireNoError(t, err)
	follower.subscribe(apitype.ModeFollow)
	follower.SyncProjects()
	follower.restart()
	follower.SyncProjects()
	follower.expectAvailability(map[string]apitype.Availability{"film/clip": apitype.AvailabilityElsewhere})
}

func TestFetchHoldsAFileOfAFormerKeeper(t *testing.T) {
	devices := startMesh(t, 2, 0, 1, nil)
	former := devices[1]
	devices[0].WriteFile("film/fetched", generateClip(1))
	devices[0].WriteFile("film/unpinned", generateClip(2))
	syncAll(devices)
	former.subscribe(apitype.ModeFollow)
	testutil.RequireNoError(t, former.Node.Retention().RecordSubscriptions(t.Context()))
	former.fetch("film")
	testutil.RequireNoError(t, former.unpin("film/unpinned"))
	former.requireHeld("film/unpinned")
	former.Node.Retention().MakeRoom(t.Context(), 1<<60)
	former.expectAvailability(map[string]apitype.Availability{"film/fetched": "", "film/unpinned": apitype.AvailabilityElsewhere})
}

func TestReclaimKeepsTheChunksBelowADamagedNodeOfAHeldVersion(t *testing.T) {
	damageNode := func(d *device, node []byte) {
		d.Node.FlipStoredBit(node, 0)
		_, err := d.Node.Scrubber().Verify(d.t.Context(), time.Millisecond)
		testutil.RequireNoError(d.t, err)
	}
	for name, loseNode := range map[string]func(*device, []byte){
		"Damaged": damageNode,
		"DamagedWithoutIndex": func(d *device, node []byte) {
			damageNode(d, node)
			d.restartWithoutIndex()
		},
		"DamagedAndUnread": func(d *device, node []byte) {
			d.restart()
			d.Node.FlipStoredBit(node, 0)
		},
		"AbsentWithoutIndex": func(d *device, node []byte) { d.removeBlobAndIndex(blob.ComputeRef(node)) },
	} {
		t.Run(name, func(t *testing.T) { testReclaimAfterNodeLoss(t, loseNode) })
	}
}

func testReclaimAfterNodeLoss(t *testing.T, loseNode func(d *device, node []byte)) {
	d := startMesh(t, 1, 0, 1, nil)[0]
	root := d.Node.PutFile(d.getProjectID(), "clip", []byte(generateClip(1))).Content.Root
	d.WriteFile("film/later", generateClip(2))
	node, err := d.Node.Store().Read(root.Ref)
	testutil.RequireNoError(t, err)
	loseNode(d, node)
	testutil.WaitUntil(t, func() error { return d.Node.Replication().WaitUntilReady(t.Context(), d.getProjectID()) })
	testutil.WaitUntil(t, func() error { return d.Node.Replication().CheckNoLostClaims(t.Context()) })
	notices := d.reclaim().Notices
	records := []store.Record{{Kind: store.KindContent, Ref: root.Ref, Data: node}}
	testutil.RequireNoError(t, d.Node.Store().Write(t.Context(), store.WriteRequest{PackClass: store.PackClassBulk, Records: records}))
	testutil.RequireNoError(t, d.Node.Content().GetAllTrees().VerifyTree(t.Context(), root))
	testutil.RequireContains(t, fmt.Sprint(notices), `"clip"`)
}

func TestFollowerReportsAWrittenFileAfterLosingItsRootAndIndex(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	follower := devices[1]
	root := follower.Node.PutFile(follower.getProjectID(), "clip", []byte(generateClip(1))).Content.Root
	follower.WriteFile("film/later", generateClip(2))
	syncAll(devices)
	devices[0].Stop()
	follower.removeBlobAndIndex(root.Ref)
	devices[0].restart()
	syncAll(devices)
	report, err := follower.Node.Scrubber().Verify(t.Context(), time.Millisecond)
	testutil.RequireNoError(t, err)
	var violation error
	if err := follower.Node.Content().GetAllTrees().VerifyTree(t.Context(), root); err != nil && len(report.Files) == 0 {
		violation = fmt.Errorf("film/clip is neither fetched nor reported: %w", err)
	}
	testutil.ExpectFailure(t, violation)
}

func TestFollowerFetchesAWrittenFileWhoseRootAnIndexRebuildFindsDamaged(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	follower := devices[1]
	root := follower.Node.PutFile(follower.getProjectID(), "clip", []byte(generateClip(1)[:900])).Content.Root
	follower.WriteFile("film/later", generateClip(2)[:900])
	node, err := follower.Node.Store().Read(root.Ref)
	testutil.RequireNoError(t, err)
	syncAll(devices)
	follower.Stop()
	follower.Node.FlipStoredBit(node, 0)
	follower.restartWithoutIndex()
	testutil.WaitUntil(t, func() error { return follower.Node.Content().GetAllTrees().VerifyTree(t.Context(), root) })
}

func TestInterruptedFetchOfAFileThatWasWrittenBeforeADropIsFinished(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	follower := devices[1]
	follower.WriteFile("film/clip", generateClip(1))
	syncAll(devices)
	_, err := follower.DropProject(t.Context(), "film")
	testutil.RequireNoError(t, err)
	follower.subscribe(apitype.ModeFollow)
	syncAll(devices)
	devices[0].Stop()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err = follower.Node.Retention().FetchPath(ctx, follower.getProjectID(), "clip")
	testutil.RequireEqual(t, true, err != nil)
	follower.restart()
	devices[0].restart()
	follower.waitForEntry("film/clip", isComplete)
}

func TestStartedFetchIsFinishedOnceASourceReturns(t *testing.T) {
	devices := startMesh(t, 2, 1, 1, nil)
	source, keeper := devices[0], devices[1]
	source.WriteFile("film/clip", generateClip(1))
	syncAll(devices)
	testutil.RequireNoError(t, keeper.evict("film/clip"))
	source.Stop()
	for _, d := range devices[1:] {
		result, err := d.Node.Retention().StartFetch(t.Context(), d.getProjectID(), "clip")
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, apitype.FetchResult{FileCount: 1, ByteCount: int64(len(generateClip(1)))}, result)
	}
	source.restart()
	for _, d := range devices[1:] {
		d.waitForEntry("film/clip", isComplete)
	}
}

func TestEvictionOfAConvertedBundleFreesItsFormerFiles(t *testing.T) {
	devices := startMesh(t, 2, 0, 1, nil)
	d := devices[0]
	root := d.Node.PutFile(d.getProjectID(), "cut.fcpbundle/clip", []byte(generateClip(1))).Content.Root
	d.ImportBundle("film/cut.fcpbundle", "clip", generateClip(1), "timeline", "first")
	_, err := d.Move(t.Context(), "film/cut.fcpbundle", "film/renamed.fcpbundle")
	testutil.RequireNoError(t, err)
	syncAll(devices)
	testutil.RequireNoError(t, d.evict("film/renamed.fcpbundle"))
	_, isStored, err := d.Node.Store().Stat(root.Ref)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, false, isStored)
}
