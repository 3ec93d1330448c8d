package retention_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (d *device) pin(path string) apitype.PinResult {
	d.t.Helper()
	result, err := d.PinPath(d.t.Context(), path)
	testutil.RequireNoError(d.t, err)
	return result
}

func (d *device) unpin(path string) error {
	_, err := d.UnpinPath(d.t.Context(), path)
	return err
}

func (d *device) move(source, destination string) {
	d.t.Helper()
	_, err := d.Move(d.t.Context(), source, destination)
	testutil.RequireNoError(d.t, err)
}

func (d *device) expectAvailability(expected map[string]apitype.Availability) {
	d.t.Helper()
	for path, availability := range expected {
		if actual := d.getEntry(path); actual.Availability != availability || actual.Complete != (availability == "") {
			d.t.Fatalf("%s: expected the availability %q, actual %+v", path, availability, actual)
		}
	}
}

func TestPinHoldsCurrentAndLaterFiles(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, follower := devices[0], devices[1]
	for index, path := range []string{"film/day1/clip", "film/day1/clip", "film/day2/clip", "film/day3/clip", "film/day10"} {
		keeper.WriteFile(path, apitest.GenerateContent(byte(index), 100_000))
	}
	syncAll(devices)
	testutil.RequireEqual(t, int64(100_000), follower.pin("film/day1").ByteCount)
	follower.SyncProjects()
	follower.expectAvailability(map[string]apitype.Availability{"film/day1/clip": "", "film/day2/clip": "elsewhere", "film/day10": "elsewhere"})
	follower.waitForProject(func(project apitype.Project) bool { return project.IncompleteCount == 4 })
	testutil.RequireEqual(t, [2]bool{true, false}, [2]bool{follower.getEntry("film/day1/clip").Pinned, follower.getEntry("film/day10").Pinned})

	follower.Stop()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(follower.Node.Options.Directory, "index")))
	follower.restart()
	syncAll(devices)
	keeper.move("film/day1", "film/shoot")
	keeper.WriteFile("film/shoot/new/clip", apitest.GenerateContent(10, 100_000))
	keeper.move("film/day2", "film/shoot/day2")
	follower.SyncProjects()
	follower.reclaimCache()
	follower.expectAvailability(map[string]apitype.Availability{"film/shoot/clip": "", "film/shoot/new/clip": "", "film/shoot/day2/clip": "", "film/day3/clip": "elsewhere"})
	keeper.expectCopies("film/shoot", 2)

	expectRefusal(t, follower.unpin("film/shoot/clip"), `pinned as part of "film/shoot"`)
	testutil.RequireErrorIs(t, errcode.NotFound, follower.unpin("film/absent"))
	testutil.RequireNoError(t, follower.unpin("film/shoot"))
	keeper.expectCopies("film/shoot", 1)
	follower.reclaim()
	follower.expectAvailability(map[string]apitype.Availability{"film/shoot/clip": ""})
	follower.reclaimCache()
	follower.expectAvailability(map[string]apitype.Availability{"film/shoot/clip": "elsewhere"})
}

func TestEvictionEndsAPinAndAPinEndsAnEviction(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, follower := devices[0], devices[1]
	keeper.WriteFile("film/day1/first", apitest.GenerateContent(1, 100_000))
	keeper.WriteFile("film/day1/second", apitest.GenerateContent(2, 100_000))
	syncAll(devices)
	for range 2 {
		follower.pin("film/day1")
		follower.SyncProjects()
		follower.expectAvailability(map[string]apitype.Availability{"film/day1/first": ""})
		testutil.RequireNoError(t, follower.evict("film/day1/first"))
		follower.restart()
		follower.SyncProjects()
		follower.expectAvailability(map[string]apitype.Availability{"film/day1/first": "evicted", "film/day1/second": ""})
	}
	testutil.RequireNoError(t, follower.evict("film"))
	pins, err := follower.ListPins(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 0, len(pins.Pins))
}

func TestFolderPinSurvivesUnpinAndMovesWithItsOwner(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, follower := devices[0], devices[1]
	keeper.WriteFile("film/day1/clip", apitest.GenerateContent(1, 1000))
	keeper.WriteFile("film/day2/clip", apitest.GenerateContent(2, 2000))
	syncAll(devices)
	service, project := follower.Node.Retention(), claim.ComputeProjectID(keeper.Node.Catalog().MeshID(), "film")
	plan, err := service.PlanFolder(t.Context(), project, "day1")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, retention.FolderPlan{
		ProjectBytes: 3000, DirectoryBytes: 1000, MissingProjectBytes: 3000, MissingDirectoryBytes: 1000, FreeBytes: plan.FreeBytes, FitsProject: true,
	}, plan)
	for _, path := range []string{"day1", "day2"} {
		testutil.RequireNoError(t, errors.Join(service.SetFolderPin(t.Context(), project, "folder", path, nil), follower.unpin("film")))
		follower.SyncProjects()
		pins, err := follower.ListPins(t.Context())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, []apitype.Pin{{Path: "film/" + path, Folder: true}}, pins.Pins)
		keeper.expectCopies("film/"+path, 2)
	}
	testutil.RequireNoError(t, service.RemoveFolderPin(t.Context(), project, "folder"))
	keeper.expectCopies("film/day2", 1)
}

func TestUnavailableContentIsNamedInListingsAndErrors(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, follower := devices[0], devices[1]
	keeper.WriteFile("film/clip", apitest.GenerateContent(1, 100_000))
	syncAll(devices)
	keeper.Stop()
	follower.pin("film/clip")
	follower.waitForEntry("film/clip", func(entry apitype.Entry) bool { return entry.Availability == apitype.AvailabilityUnavailable })
	_, err := follower.Client.ReadFile(t.Context(), "film/clip", client.ReadOptions{Wait: time.Millisecond})
	if actual, _ := errors.AsType[*apitype.Error](err); actual == nil || actual.Code != errcode.Incomplete || actual.Availability != apitype.AvailabilityUnavailable {
		t.Fatalf("expected an error for unavailable content, actual %#v", err)
	}
	keeper.restart()
	follower.waitForEntry("film/clip", isComplete)
}

func TestPinFetchesAVersionWhoseDownloadWasDropped(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, follower := devices[0], devices[1]
	keeper.WriteFile("film/clip", apitest.GenerateContent(1, 100_000))
	syncAll(devices)
	keeper.Stop()
	follower.pin("film/clip")
	follower.waitForEntry("film/clip", func(entry apitype.Entry) bool { return entry.Availability == apitype.AvailabilityUnavailable })
	transfers := follower.Node.Replication().ListTransfers()
	testutil.RequireEqual(t, 1, len(transfers))
	follower.Node.Replication().AbortDownload(transfers[0].Project, transfers[0].Root)
	keeper.restart()
	follower.waitForEntry("film/clip", isComplete)
}

func (d *device) reclaimCache() {
	d.t.Helper()
	_, err := d.ReclaimCache(d.t.Context())
	testutil.RequireNoError(d.t, err)
}

func TestMembersOfABundleThatAFollowerReadsAreCached(t *testing.T) {
	devices, member := startMesh(t, 1, 1, 1, nil), apitest.GenerateContent(1, 1<<20)
	keeper, follower := devices[0], devices[1]
	_, err := keeper.ImportTree(t.Context(), "film/cut.fcpbundle", apitest.CreateArchive(t, "read", member, "unread", apitest.GenerateContent(2, 1<<20)), client.ImportOptions{})
	testutil.RequireNoError(t, err)
	syncAll(devices)
	follower.ReadFile("film/cut.fcpbundle/read")
	stored, err := keeper.Node.Namespace().GetEntry(t.Context(), claim.ComputeProjectID(keeper.Node.Catalog().MeshID(), "film"), "cut.fcpbundle")
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, func() error {
		return follower.Node.Content().GetAllTrees().WalkTree(t.Context(), stored.Content.Root, content.TreeWalk{
			VisitBlob: func(tree.Root) error { return nil }, VisitUnreadable: func(_ tree.Root, cause error) error { return cause },
		})
	})
	keeper.Stop()
	follower.reclaimCache()
	testutil.RequireEqual(t, true, follower.ReadFile("film/cut.fcpbundle/read") == member)
	keeper.restart()
	testutil.WaitUntil(t, func() error { return follower.evict("film/cut.fcpbundle") })
	if actual := follower.Node.Store().Stats().StoredBytes; actual > 100_000 {
		t.Fatalf("expected an almost empty store, actual %d bytes", actual)
	}
}

func TestPinOfMoreFilesThanTheQueueHolds(t *testing.T) {
	const fileCount = 6000
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, follower := devices[0], devices[1]
	var files []string
	for index := range fileCount {
		files = append(files, fmt.Sprint(index/100, "/", index), fmt.Sprint("frame ", index))
	}
	_, err := keeper.PutTree(t.Context(), "film/frames", apitest.CreateArchive(t, files...))
	testutil.RequireNoError(t, err)
	syncAll(devices)
	follower.pin("film/frames")
	follower.SyncProjects()
	actual, err := follower.Node.Namespace().SummarizeSubtree(t.Context(), follower.getProjectID(), "frames")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 0, int(actual.IncompleteCount))
	// The project's count falls when a complete file's row is removed, which is a later step.
	follower.waitForProject(func(project apitype.Project) bool { return project.IncompleteCount == 0 })
}

func TestMemberThatIsReadAfterItsBundleWasFreedIsCached(t *testing.T) {
	const memberSize = 200 << 10
	devices := startMesh(t, 2, 1, 2, nil)
	follower := devices[2]
	devices[0].ImportBundle("film/a.fcpbundle", "first", apitest.GenerateContent(1, memberSize), "second", apitest.GenerateContent(2, memberSize), "third", "unread")
	syncAll(devices)
	rootRef, err := blob.ParseRef(follower.getEntry("film/a.fcpbundle").Ref)
	testutil.RequireNoError(t, err)
	for _, name := range []string{"first", "second"} {
		entry := follower.getEntry("film/a.fcpbundle/" + name)
		content, err := follower.OpenContent(t.Context(), "film", entry, client.ContentOptions{Stream: true, IdleTimeout: time.Minute})
		testutil.RequireNoError(t, err)
		_, err = io.Copy(io.Discard, content)
		testutil.RequireNoError(t, errors.Join(err, content.Close()))
		// The cache finds the members only through that node.
		testutil.WaitUntil(t, func() error {
			if _, isStored, err := follower.Node.Store().Stat(rootRef); !isStored {
				return errors.Join(err, fmt.Errorf("the root of the bundle is absent after the read of %q", name))
			}
			return nil
		})
		testutil.WaitUntil(t, func() error {
			_, err := follower.ReclaimCache(t.Context())
			if _, isStored, statErr := follower.Node.Store().Stat(rootRef); isStored {
				return errors.Join(err, statErr, errors.New("the bundle is still cached"))
			}
			return err
		})
	}
}
