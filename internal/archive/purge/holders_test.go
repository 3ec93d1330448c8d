package purge_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func waitForLocalNames(t *testing.T, directory string, expected ...string) {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		actual, err := fs.Glob(os.DirFS(directory), "*")
		if err == nil && !slices.Equal(expected, actual) {
			err = fmt.Errorf("expected the names %q, actual %q", expected, actual)
		}
		return err
	})
}

func TestFolderLosesPurgedFilesAndBundlesAndRegainsThemAfterACancel(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	administrator, editor, directory := devices[0], mesh.addDevice(apitype.ModeFollow, false), t.TempDir()
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(directory, "Cut.fcpbundle"), 0o700))
	for seed, name := range []string{"Cut.fcpbundle/media", "a.mov", "kept.mov"} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(generateClip(byte(seed))), 0o600))
	}
	_, err := editor.AddFolder(t.Context(), "film", directory)
	testutil.RequireNoError(t, err)
	editor.SyncProjects()
	for _, isCanceled := range []bool{true, false} {
		syncAll(administrator, editor)
		ids := []string{administrator.purgePath("film/Cut.fcpbundle").ID, administrator.purgePath("film/a.mov").ID}
		waitForLocalNames(t, directory, "kept.mov")
		for _, id := range ids {
			if isCanceled {
				administrator.cancelPurge(id)
			} else {
				finishPurge(id, administrator, editor)
			}
		}
		if isCanceled {
			waitForLocalNames(t, directory, "Cut.fcpbundle", "a.mov", "kept.mov")
		}
	}
	syncAll(administrator, editor)
	waitForLocalNames(t, directory, "kept.mov")
	requireErased(generateClip(0)+generateClip(1), administrator, editor)
}

func TestHostsRepairDuringTheDelayAndFreeTheirCopiesAfterIt(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	addHost := func() *device {
		host := mesh.addDevice(apitype.ModeNone, false)
		_, err := host.JoinPool(t.Context(), apitype.PoolJoinRequest{CapacityBytes: 1 << 20})
		testutil.RequireNoError(t, err)
		return host
	}
	entry := devices[0].Node.PutFile(mesh.project, "purged", []byte(generateClip(1)))
	kept := devices[0].Node.PutFile(mesh.project, "kept", []byte(generateClip(2)))
	waitForCopies := func(host *device) {
		testutil.WaitUntil(t, func() error {
			for _, root := range []tree.Root{entry.Content.Root, kept.Content.Root} {
				if isPooled, err := host.Node.Retention().IsPooled(mesh.project, root); !isPooled {
					return errors.Join(err, fmt.Errorf("%s lacks %s", host.Node.DeviceName(), root.Ref))
				}
			}
			return nil
		})
	}
	first := addHost()
	waitForCopies(first)
	id := devices[0].purgePath("film/purged").ID
	second := addHost()
	waitForCopies(second)

	finishPurge(id, devices[0], first, second)
	requireErased(generateClip(1), devices[0], first, second)
	requireStored(generateClip(2), first, second)
	_, err := devices[0].SetProjectCopies(t.Context(), apitest.Project, 1)
	testutil.RequireNoError(t, err)
	_, err = first.LeavePool(t.Context(), apitype.PoolLeaveRequest{Timeout: "1m"})
	testutil.RequireNoError(t, err)
}

// The collector removes a tree's root first, so a second attempt cannot find the chunks through it.
func TestInterruptedErasureIsCompletedAfterARestart(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := devices[0]
	entry := d.Node.PutFile(mesh.project, "a", []byte(generateClip(1)))
	id, err := blob.ParseRef(d.purgePath("film/a").ID)
	testutil.RequireNoError(t, err)
	_, err = d.Node.Retention().EraseVersions(t.Context(), retention.Erasure{
		Project: mesh.project, Purge: id,
		ScanVersions: func(visit func([]retention.ErasedVersion) error) error {
			return visit([]retention.ErasedVersion{{Version: completeness.Version{Root: entry.Content.Root, Permanode: entry.Permanode, Claim: entry.Claim}}})
		},
		Check: func() error {
			if _, isPresent, _ := d.Node.Store().Stat(entry.Content.Root.Ref); !isPresent {
				return context.Canceled
			}
			return nil
		},
	})
	testutil.RequireErrorIs(t, context.Canceled, err)
	finishPurge(id.String(), d)
	requireErased(generateClip(1), d)
}

func TestVersionThatArrivesAfterTheDeletionIsDeletedToo(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d, secret := devices[0], apitest.GenerateContent(1, 600)
	entry := d.Node.PutFile(mesh.project, "a.txt", []byte("text"))
	id := d.purgePath("film/a.txt").ID
	finishPurge(id, d)
	root := tree.Root{Ref: blob.ComputeRef([]byte(secret)), Size: int64(len(secret))}
	record := claim.Operation{Permanode: entry.Permanode, Key: claim.KeyMerge, Value: claim.Content{Root: root}.Encode(), Rank: &claim.Rank{}, Repeats: []blob.Ref{{}, entry.Claim}}
	_, err := d.Node.Replica().CommitWithContent(t.Context(), claim.Body{Project: mesh.project, Operations: []claim.Operation{record}},
		[]store.Record{{Kind: store.KindContent, Ref: root.Ref, Data: []byte(secret)}})
	testutil.RequireNoError(t, err)
	d.waitForState(id, apitype.PurgeDeleted, "")
	requireErased(secret, d)
}

// An ordinary compaction leaves a pack in which less than 1/4,096 is unused.
func TestSmallFileIsRemovedFromALargePack(t *testing.T) {
	_, devices := startMesh(t, 1)
	d, secret := devices[0], apitest.GenerateContent(1, 20)
	d.WriteFile("film/a", secret)
	for index := range 200 {
		d.WriteFile(fmt.Sprint("film/kept/", index), apitest.GenerateContent(byte(10+index), 5000))
	}
	finishPurge(d.purgePath("film/a").ID, d)
	requireErased(secret, d)
}

func TestNewKeeperSeeksNoVersionThatOthersHaveDeletedButAHolderWaits(t *testing.T) {
	mesh, devices := startMesh(t, 3)
	for seed := range byte(3) {
		devices[0].WriteFile("film/a", generateClip(seed))
	}
	syncAll(devices...)
	id := devices[0].pruneAll().ID
	finishPurge(id, devices[:2]...)
	syncAll(devices...)
	holder := devices[2]
	holder.Stop()

	added := mesh.addDevice(apitype.ModeKeep, false)
	added.waitForState(id, apitype.PurgeDeleted, "")
	testutil.RequireEqual(t, 0, added.Node.Content().CountMissing(mesh.project))

	// The holder examines both purges in the pass that finishes the second, of which it has nothing.
	devices[0].WriteFile("film/b", generateClip(9))
	second := devices[0].purgePath("film/b").ID
	finishPurge(second, devices[0], devices[1], added)
	syncAll(devices[0], devices[1], added)
	holder.restart()
	holder.waitForState(second, apitype.PurgeDeleted, "")
	holder.waitForState(id, apitype.PurgePending, "")
	requireStored(generateClip(0), holder)

	holder.cancelPurge(id)
	testutil.WaitUntil(t, func() error {
		if usage, err := added.Node.Content().GetUsage(mesh.project); usage.VersionCount != 3 {
			return errors.Join(err, fmt.Errorf("expected 3 complete versions, actual %d", usage.VersionCount))
		}
		return nil
	})
}

func TestFolderThatReturnsAfterTheDeletionLosesTheFileAndACopyIsNotPublished(t *testing.T) {
	_, devices := startMesh(t, 1)
	d, drive, copyDirectory := devices[0], filepath.Join(t.TempDir(), "drive"), t.TempDir()
	d.WriteFile("film/a.mov", generateClip(1))
	d.WriteFile("film/kept.mov", generateClip(2))
	_, err := d.AddFolder(t.Context(), "film", drive)
	testutil.RequireNoError(t, err)
	d.SyncProjects()
	d.Stop()
	testutil.RequireNoError(t, os.Rename(drive, drive+"-absent"))
	d.restart()
	id := d.purgePath("film/a.mov").ID
	finishPurge(id, d)
	d.Stop()
	testutil.RequireNoError(t, os.Rename(drive+"-absent", drive))
	d.restart()
	waitForLocalNames(t, drive, "kept.mov")
	requireErased(generateClip(1), d)

	// The folder stores the copy's bytes before it can recognize them.
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(copyDirectory, "a.mov"), []byte(generateClip(1)), 0o600))
	_, err = d.AddFolder(t.Context(), "film", copyDirectory)
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, func() error {
		folders, err := d.ListFolders(t.Context())
		if !strings.Contains(fmt.Sprint(folders), "copy of a purged") {
			return errors.Join(err, fmt.Errorf("expected a report of the copy, actual %+v", folders))
		}
		if foundCount, _ := countSamples(t, d.Node.Options.Directory, generateClip(1)); foundCount > 0 {
			return errors.New("the store has the purged bytes again")
		}
		return nil
	})
	d.requireUnlisted("film/a.mov")
	waitForLocalNames(t, copyDirectory, "a.mov", "kept.mov")
	d.waitForState(id, apitype.PurgeDeleted, "a blocked or paused folder")
}

func TestRenameInAStoppedFolderDoesNotSaveAPurgedFileButAnEditDoes(t *testing.T) {
	_, devices := startMesh(t, 2)
	administrator, editor, directory := devices[0], devices[1], t.TempDir()
	administrator.WriteFile("film/renamed", generateClip(1))
	administrator.WriteFile("film/edited", generateClip(2))
	_, err := editor.AddFolder(t.Context(), "film", directory)
	testutil.RequireNoError(t, err)
	syncAll(devices...)
	editor.Stop()
	testutil.RequireNoError(t, os.Rename(filepath.Join(directory, "renamed"), filepath.Join(directory, "other")))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "edited"), []byte(generateClip(3)), 0o600))
	id := administrator.purgePath("film").ID
	editor.restart()
	waitForLocalNames(t, directory, "edited")
	administrator.waitForFile("film/edited", generateClip(3))
	finishPurge(id, devices...)
	requireErased(generateClip(1)+generateClip(2), devices...)
}

func TestPurgedBundleKeepsOnlyItsIgnoredMembersAndReturnsAfterACancel(t *testing.T) {
	_, devices := startMesh(t, 1)
	d, directory := devices[0], t.TempDir()
	bundlePath := filepath.Join(directory, "x", "Cut.fcpbundle")
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(bundlePath, "event"), 0o700))
	for seed, name := range []string{"media", "event/clip", "event/render.tmp"} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(bundlePath, name), []byte(generateClip(byte(seed))), 0o600))
	}
	_, err := d.AddFolder(t.Context(), "film", directory)
	testutil.RequireNoError(t, err)
	requireState := func(expectedEntryCount int, expectedNames, expectedEventNames []string) {
		t.Helper()
		waitForLocalNames(t, bundlePath, expectedNames...)
		waitForLocalNames(t, filepath.Join(bundlePath, "event"), expectedEventNames...)
		d.SyncProjects()
		page, err := d.Node.Namespace().ListEntries(t.Context(), d.getProjectID(), "x", namespace.ListOptions{})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, expectedEntryCount, len(page.Entries))
	}
	d.SyncProjects()
	id := d.purgePath("film/x").ID
	requireState(0, []string{"event"}, []string{"render.tmp"})
	d.cancelPurge(id)
	requireState(1, []string{"event", "media"}, []string{"clip", "render.tmp"})
	id = d.purgePath("film/x").ID
	finishPurge(id, d)
	requireState(0, []string{"event"}, []string{"render.tmp"})

	_, err = d.Node.Namespace().Delete(t.Context(), d.getProjectID(), "x", namespace.DeleteOptions{IsRecursive: true})
	testutil.RequireNoError(t, err)
	d.SyncProjects()
	d.requireUnlisted("film/x")
	ignored, err := os.ReadFile(filepath.Join(bundlePath, "event", "render.tmp"))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, generateClip(2), string(ignored))
}
