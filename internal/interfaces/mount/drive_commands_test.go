//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func waitForPurge(d *testDrive, expectedState apitype.PurgeState, expectedReason string) {
	d.t.Helper()
	testutil.WaitUntil(d.t, func() error {
		actual, err := d.ListPurges(d.t.Context())
		if err == nil && (actual.Purges[0].State != expectedState || !strings.Contains(actual.Purges[0].Reason, expectedReason)) {
			err = fmt.Errorf("expected the state %q with %q, actual %+v", expectedState, expectedReason, actual.Purges[0])
		}
		return err
	})
}

func TestPruneWaitsForAFileThatHasBytesOfItsVersion(t *testing.T) {
	t.Parallel()
	server := apitest.StartMesh(t, 1)[0]
	testutil.RequireNoError(t, config.Update(server.Node.Directory(), func(settings *config.Config) { settings.PurgeDelay = time.Second }))
	d, content := mountDrive(t, server.Restart()), apitest.GenerateContent(1, 1<<20)
	d.WriteFile("film/clip", content)
	d.WriteFile("film/notes", "first")
	d.runScript("mv notes notes~; printf second > notes")
	waitForPublished(t, d.Server, "notes", "second")
	file := d.openLocal("clip", os.O_WRONLY)
	writeAt(t, file, "edit", 0)
	d.WriteFile("film/clip", "replacement")
	_, err := d.Prune(t.Context(), apitype.PruneRequest{PurgeRequest: apitype.PurgeRequest{Path: "film", Confirm: true}, KeepLast: 1})
	testutil.RequireNoError(t, err)
	d.Server = d.Restart()
	waitForPurge(d, apitype.PurgeWaiting, `"film/clip" on the drive`)
	testutil.RequireNoError(t, file.Close())
	waitForPurge(d, apitype.PurgeDeleted, "")
	testutil.RequireEqual(t, true, slices.Contains(listPublished(t, d.Server), "edit"+content[4:]))
	d.waitForLocal("notes~", "first")
}

func TestDropIsRefusedWhileAFileIsUnpublished(t *testing.T) {
	d, _ := startDrive(t)
	writeAt(t, d.openLocal("render", os.O_CREATE|os.O_WRONLY), "frames", 0)
	_, err := d.DropProject(t.Context(), "film")
	testutil.RequireErrorIs(t, errcode.Conflict, err)
	testutil.RequireErrorText(t, `"film/render"`, err)
}

func TestEvictIsRefusedWhileAFileHasBytesOfItsVersion(t *testing.T) {
	d, _ := startDrive(t)
	d.WriteFile("film/clip", apitest.GenerateContent(1, 1<<20))
	writeAt(t, d.openLocal("clip", os.O_WRONLY), "edit", 0)
	_, err := d.EvictPath(t.Context(), "film")
	testutil.RequireErrorIs(t, errcode.Conflict, err)
	testutil.RequireErrorText(t, `"film/clip" on the drive`, err)
}

func TestTemporaryFileDoesNotKeepItsDirectory(t *testing.T) {
	d, _ := startDrive(t)
	d.runScript("mkdir edits; printf swap > edits/cut.tmp")
	_, err := d.Delete(t.Context(), "film/edits", client.DeleteOptions{Recursive: true})
	testutil.RequireNoError(t, err)
	var names []string
	testutil.WaitUntil(t, func() error {
		if names = listNames(t, d.film); len(names) != 1 {
			return fmt.Errorf("expected one recovered file, actual %q", names)
		}
		return nil
	})
	d.waitForLocal(names[0], "swap")
	testutil.RequireEqual(t, 0, len(listPublished(t, d.Server)))
	_, err = d.DropProject(t.Context(), "film")
	testutil.RequireErrorText(t, names[0], err)
	testutil.RequireNoError(t, os.Remove(d.getPath(names[0])))
	testutil.RequireNoError(t, d.Node.Retention().CheckPublished(d.Node.Catalog().ListSubscribedProjects()[0].ID))
}

func TestWaitCoversAFileThatWasJustClosed(t *testing.T) {
	d, _ := startDrive(t)
	for number := range 10 {
		d.writeLocal("cut", fmt.Sprint(number))
		_, err := d.WaitUntilSynced(t.Context(), apitype.WaitRequest{})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, fmt.Sprint(number), d.ReadFile("film/cut"))
	}
}

func TestRestoredJournalPublishesNoSaveAgain(t *testing.T) {
	const clipSize = 17 << 20 // Its publication starts a second after its close.
	d, other := startDrive(t)
	d.ImportFiles("film", "replaced", "first", "deleted", "first", "open", "first")
	d.runScript(fmt.Sprintf("truncate -s %d replaced deleted new", clipSize))
	open := d.openLocal("open", os.O_WRONLY|os.O_TRUNC)
	writeAt(t, open, "part", 0)
	d.Stop()
	restore := d.Node.BackUpDirectory()
	d.Server = d.Restart()
	writeAt(t, open, " and rest", 4)
	testutil.RequireNoError(t, open.Close())
	_, err := d.WaitUntilSynced(t.Context(), apitype.WaitRequest{})
	testutil.RequireNoError(t, err)
	other.SyncProjects() // Its write would otherwise be concurrent with the drive's.
	entry, err := other.GetEntry(t.Context(), "film/replaced", client.ListOptions{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, clipSize, entry.Size)
	other.WriteFile("film/replaced", "later")
	for _, name := range []string{"deleted", "new"} {
		_, err := other.Delete(t.Context(), "film/"+name, client.DeleteOptions{})
		testutil.RequireNoError(t, err)
	}
	d.unmount()
	d.Stop()
	restore()
	d = mountDrive(t, d.Restart())
	d.SyncProjects()
	testutil.RequireEqual(t, []string{"open", "replaced"}, listNames(t, d.film))
	d.waitForLocal("open", "part and rest")
	testutil.RequireEqual(t, []string{"later", "part and rest"}, listPublished(t, d.Server))
}

func TestLockFileTakesTheLockUntilTheLastSaveIsPublished(t *testing.T) {
	d, other := startDrive(t)
	second := mountDrive(t, other)
	d.WriteFile("film/bin.avb", "first")
	second.waitForLocal("bin.avb", "first")
	d.writeLocal("bin.lck", "editor")
	d.Server = d.Restart()
	second.waitForLocal("bin.lck", saverule.GenerateLockFile("bin.lck", "peer0 on peer0"))
	testutil.RequireEqual(t, []string{"bin.avb", "bin.lck"}, listNames(t, second.film))
	testutil.RequireErrorIs(t, os.ErrPermission, os.WriteFile(second.getPath("bin.lck"), nil, 0o644))
	d.runScript("printf second > bin.avb; rm bin.lck")
	testutil.WaitUntil(t, func() error { return os.WriteFile(second.getPath("bin.lck"), []byte("other editor"), 0o644) })
	second.waitForLocal("bin.avb", "second")
	testutil.RequireEqual(t, []string{"second"}, listPublished(t, other))
	_, err := d.LockFile(t.Context(), "film/bin.avb")
	testutil.RequireErrorIs(t, errcode.Locked, err)
}

func TestUnlockWaitsForTheLastSave(t *testing.T) {
	d, _ := startDrive(t)
	d.WriteFile("film/scene.blend", "first")
	_, lockErr := d.LockFile(t.Context(), "film/scene.blend")
	testutil.RequireNoError(t, errors.Join(lockErr, os.Truncate(d.getPath("scene.blend"), 0)))
	_, err := d.UnlockFile(t.Context(), "film/scene.blend", false)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "", d.ReadFile("film/scene.blend"))
}
