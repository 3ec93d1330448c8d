package purge_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (d *device) getUsage(path string) apitype.SpaceUsage {
	d.t.Helper()
	usage, err := d.GetDiskUsage(d.t.Context(), path)
	testutil.RequireNoError(d.t, err)
	usage.StoredBytes -= usage.StoredBytes % 80_000 // Tree nodes add less than one clip.
	return usage.SpaceUsage
}

func TestPruneRemovesOnlyOldVersionsAcrossRenames(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	d := devices[0]
	d.WriteFile("film/edit/a", generateClip(1))
	pastTime := time.Now()
	d.WriteFile("film/edit/a", generateClip(2))
	_, moveErr := d.Node.Namespace().Move(t.Context(), mesh.project, "edit/a", mesh.project, "edit/b", namespace.MoveOptions{})
	d.WriteFile("film/edit/b", generateClip(3))
	d.WriteFile("film/edit/b", generateClip(2))
	d.WriteFile("film/deleted", generateClip(4))
	_, err := d.Node.Namespace().Delete(t.Context(), mesh.project, "deleted", namespace.DeleteOptions{})
	testutil.RequireNoError(t, errors.Join(moveErr, err))
	syncAll(devices...)
	testutil.RequireEqual(t, apitype.SpaceUsage{FileCount: 1, CurrentBytes: 80_000, OldVersionCount: 4, OldBytes: 320_000, StoredBytes: 320_000}, d.getUsage(""))

	plan := d.pruneAll()
	testutil.RequireEqual(t, [2]int64{4, 0}, [2]int64{plan.VersionCount, plan.SparedCount})
	testutil.RequireEqual(t, "", d.pruneAll().ID)
	history, err := d.GetHistory(t.Context(), "film/edit/b")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 1, len(history.Versions))
	// A file whose version of that time is pruned was not added since.
	summary, err := d.Restore(t.Context(), apitype.RestoreRequest{Path: "film/edit", At: pastTime.Format(time.RFC3339Nano), DeleteNewer: true})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, [2]int{0, 1}, [2]int{summary.ChangedCount, summary.PurgedCount})
	testutil.RequireEqual(t, apitype.SpaceUsage{Path: "film/edit", FileCount: 1, CurrentBytes: 80_000, PurgedBytes: 240_000, StoredBytes: 240_000}, d.getUsage("film/edit"))

	finishPurge(plan.ID, devices...)
	for _, keeper := range devices {
		requireErased(generateClip(1)+generateClip(3)+generateClip(4), keeper)
		testutil.RequireEqual(t, generateClip(2), keeper.ReadFile("film/edit/b"))
		testutil.RequireEqual(t, apitype.SpaceUsage{Path: "film", FileCount: 1, CurrentBytes: 80_000, StoredBytes: 80_000}, keeper.getUsage("film"))
	}
}

func TestPruneSparesVersionsWithoutALaterOneThatHasItsCopies(t *testing.T) {
	_, devices := startMesh(t, 2)
	for seed := range byte(4) {
		if devices[0].WriteFile("film/a", generateClip(seed)); seed == 1 {
			syncAll(devices...)
			devices[1].Stop()
		}
	}
	plan := devices[0].pruneAll()
	testutil.RequireEqual(t, [2]int64{0, 3}, [2]int64{plan.VersionCount, plan.SparedCount})
	devices[1].restart()
	syncAll(devices...)
	// Only the head stays, so it must justify the versions that it does not directly supersede.
	testutil.RequireEqual(t, 3, devices[0].pruneAll().VersionCount)
}

func TestPruneSparesWhatAMergeReadsAndPurgeCoversTheMerge(t *testing.T) {
	_, devices := startMesh(t, 1)
	d, secret := devices[0], "a line that must not remain anywhere\n"
	d.WriteFile("film/script.txt", "first draft\n")
	base := d.WriteFile("film/script.txt", "one\n"+secret+"three\n")
	for _, text := range []string{"ONE\n" + secret + "three\n", "one\n" + secret + "THREE\n"} {
		_, err := d.PutFile(t.Context(), "film/script.txt", strings.NewReader(text), client.PutOptions{Base: base.Claim})
		testutil.RequireNoError(t, err)
	}
	d.waitForFile("film/script.txt", "ONE\n"+secret+"THREE\n")
	plan := d.pruneAll()
	testutil.RequireEqual(t, [3]int64{1, 12, 1}, [3]int64{plan.VersionCount, plan.ByteCount, plan.SparedCount})
	finishPurge(plan.ID, d)
	d.waitForFile("film/script.txt", "ONE\n"+secret+"THREE\n")
	requireStored(secret, d)
	d.waitForState(d.purgePath("film/script.txt").ID, apitype.PurgeDeleted, "")
	requireErased(secret, d)
}

func TestPrunedVersionThatAConcurrentMoveListsIsNotFreed(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	administrator, follower := devices[0], mesh.addDevice(apitype.ModeFollow, false)
	administrator.WriteFile("film/a", generateClip(1))
	syncAll(administrator, follower)
	administrator.Stop()
	_, moveErr := follower.Node.Namespace().Move(t.Context(), mesh.project, "a", mesh.project, "b", namespace.MoveOptions{})
	follower.Stop()
	administrator.restart()
	_, err := administrator.Node.Namespace().Delete(t.Context(), mesh.project, "a", namespace.DeleteOptions{})
	testutil.RequireNoError(t, errors.Join(moveErr, err))
	plan := administrator.pruneAll()
	testutil.RequireEqual(t, 1, plan.VersionCount)
	follower.restart()
	syncAll(administrator, follower)
	finishPurge(plan.ID, administrator, follower)
	testutil.RequireEqual(t, generateClip(1), administrator.ReadFile("film/b"))
	follower.waitForFile("film/b", generateClip(1))
}

func TestForgedPruneOfACurrentVersionNeitherHidesNorFreesIt(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := devices[0]
	entry := d.Node.PutFile(mesh.project, "a", []byte(generateClip(1)))
	file := claim.PurgedFile{Permanode: entry.Permanode, Claims: []blob.Ref{entry.Claim}}
	list, err := d.Node.Replica().CommitLocal(t.Context(), claim.Body{Project: mesh.project, Operations: []claim.Operation{file.Encode()}})
	testutil.RequireNoError(t, err)
	body, err := d.Node.Catalog().BuildPurge(catalog.PurgeOrder{Project: mesh.project, IsPrune: true, Lists: []blob.Ref{list[0].Ref}}, time.Now())
	testutil.RequireNoError(t, err)
	forged, err := d.Node.Replica().CommitLocal(t.Context(), body)
	testutil.RequireNoError(t, err)
	id := forged[0].Ref.String()
	testutil.RequireNoError(t, d.Node.Purges().EndDelay(id))
	d.waitForState(id, apitype.PurgeDeleted, "")
	testutil.RequireEqual(t, generateClip(1), d.ReadFile("film/a"))

	// The version gets a whole delay once it is no longer listed. An index rebuild repeats the prune.
	_, err = d.Node.Namespace().Delete(t.Context(), mesh.project, "a", namespace.DeleteOptions{})
	d.Stop()
	testutil.RequireNoError(t, errors.Join(err, os.RemoveAll(filepath.Join(d.Node.Options.Directory, "index"))))
	d.restart()
	d.waitForState(id, apitype.PurgePending, "")
	requireStored(generateClip(1), d)
	finishPurge(id, d)
	requireErased(generateClip(1), d)
}

func TestRevertLeavesAFileWhoseEarlierVersionIsPruned(t *testing.T) {
	_, devices := startMesh(t, 2)
	for index, d := range devices {
		d.WriteFile("film/a", generateClip(byte(index)))
		syncAll(devices...)
	}
	id := devices[0].pruneAll().ID
	for _, expectedIndex := range []int{1, 0} {
		summary, err := devices[0].RevertDevice(t.Context(), apitype.RevertRequest{Device: "peer1", Since: "1h"})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, expectedIndex, summary.PurgedCount)
		testutil.RequireEqual(t, generateClip(byte(expectedIndex)), devices[0].ReadFile("film/a"))
		devices[0].cancelPurge(id)
	}
}

func TestUsageCountsEqualConcurrentFilesOfOneNameOnce(t *testing.T) {
	_, devices := startMesh(t, 2)
	devices[1].Stop()
	devices[0].WriteFile("film/a", generateClip(1))
	devices[0].Stop()
	devices[1].restart()
	devices[1].WriteFile("film/a", generateClip(1))
	devices[0].restart()
	syncAll(devices...)
	usage := devices[0].getUsage("film")
	testutil.RequireEqual(t, [2]int64{1, 80_000}, [2]int64{usage.FileCount, usage.CurrentBytes})
}
