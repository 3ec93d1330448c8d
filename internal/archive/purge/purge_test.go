package purge_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func describeDevices(order apitype.Purge) (states []string) {
	for _, device := range order.Devices {
		states = append(states, fmt.Sprint(device.Name, " ", device.State, " ", device.HeldCount))
	}
	return states
}

func (d *device) getLastPurge() apitype.Purge {
	list, err := d.ListPurges(d.t.Context())
	testutil.RequireNoError(d.t, err)
	return list.Purges[0]
}

func TestPurgedBytesLeaveEveryDevice(t *testing.T) {
	mesh, keepers := startMesh(t, 3)
	administrator, restored, offline := keepers[0], keepers[1], keepers[2]
	follower := mesh.addDevice(apitype.ModeFollow, false)
	old, current, deleted, note := generateClip(1), generateClip(2), generateClip(3), apitest.GenerateContent(4, 100)
	first := administrator.WriteFile("film/withdrawn/a.mov", old)
	administrator.WriteFile("film/withdrawn/a.mov", current)
	administrator.WriteFile("film/withdrawn/day/b.mov", deleted)
	administrator.WriteFile("film/note", note)
	transcript := administrator.WriteFile("film/withdrawn/transcript", string(testutil.GenerateText(1, 3000)))
	administrator.WriteFile("film/kept", generateClip(5))
	_, moveErr := administrator.Node.Namespace().Move(t.Context(), mesh.project, "note", mesh.project, "withdrawn/note", namespace.MoveOptions{})
	_, err := administrator.Node.Namespace().Delete(t.Context(), mesh.project, "withdrawn/day", namespace.DeleteOptions{IsRecursive: true})
	testutil.RequireNoError(t, errors.Join(moveErr, err))
	syncAll(administrator, restored, offline, follower)
	follower.waitForFile("film/withdrawn/a.mov", current)
	requireStored(current, administrator, restored, offline, follower)
	restored.Stop()
	backupDirectory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(backupDirectory, os.DirFS(restored.Node.Options.Directory)))
	restored.restart()
	offline.Stop()

	plan := administrator.purgePath("film/withdrawn")
	testutil.RequireEqual(t, [2]int64{4, 5}, [2]int64{plan.FileCount, plan.VersionCount})
	administrator.requireUnlisted("film/withdrawn/a.mov")
	_, err = administrator.Client.ReadFile(t.Context(), "film/withdrawn/a.mov", client.ReadOptions{Version: first.Claim})
	testutil.RequireErrorText(t, "was purged", err)
	_, err = administrator.Restore(t.Context(), apitype.RestoreRequest{Path: "film/withdrawn/day/b.mov"})
	testutil.RequireErrorIs(t, errcode.NotFound, err)
	follower.waitForState(plan.ID, apitype.PurgePending, "")
	follower.requireUnlisted("film/withdrawn/note")
	requireStored(current, administrator, follower)

	storedBytes := administrator.Node.Store().Stats().StoredBytes
	finishPurge(plan.ID, administrator, restored, follower)
	// The devices' statements add a few hundred bytes.
	if difference := plan.FreedBytes - (storedBytes - administrator.Node.Store().Stats().StoredBytes); difference < 0 || difference > 1000 {
		t.Fatalf("the plan's %d freed bytes are wrong by %d", plan.FreedBytes, difference)
	}
	syncAll(administrator, restored, follower)
	follower.Stop()
	testutil.RequireEqual(t, []string{"peer0 deleted 0", "peer1 deleted 0", "peer2 unconfirmed 0", "peer3 deleted 0"}, describeDevices(administrator.getLastPurge()))

	restored.Stop()
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(restored.Node.Options.Directory), os.Rename(backupDirectory, restored.Node.Options.Directory)))
	administrator.Stop()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(administrator.Node.Options.Directory, "index")))
	finishPurge(plan.ID, administrator, restored, offline, follower)
	syncAll(administrator, restored, offline, follower)
	for _, content := range []string{old, current, deleted, note} {
		requireErased(content, administrator, restored, offline, follower)
	}
	for _, keeper := range keepers {
		// A rebuild indexes every record that is left in a pack, and so finds compressed ones too.
		keeper.Stop()
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(keeper.Node.Options.Directory, "index")))
		keeper.restartWithDelay(time.Hour)
		ref, _ := blob.ParseRef(transcript.Ref)
		_, err := keeper.Node.Store().Read(ref)
		testutil.RequireErrorIs(t, errcode.NotFound, err)
		finishPurge(plan.ID, keeper)
		testutil.RequireEqual(t, 0, keeper.Node.Content().CountMissing(mesh.project))
		keeper.waitForFile("film/kept", generateClip(5))
	}
}

func TestFilesThatShareBytesStayWholeUntilTheyArePurgedToo(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d, shared, tail := devices[0], generateClip(1), generateClip(2)
	mesh.CreateProject("archive")
	d.WriteFile("film/long", shared+tail)
	d.WriteFile("film/short", shared)
	d.WriteFile("archive/twin", shared+tail)
	plan := d.purgePath("film/long")
	testutil.RequireEqual(t, "archive/twin", plan.SameBytes[0].Path)
	testutil.RequireEqual(t, [2]int64{1, 0}, [2]int64{plan.SameBytesCount, plan.FreedBytes})
	finishPurge(plan.ID, d)
	d.waitForFile("film/short", shared)
	testutil.RequireEqual(t, shared+tail, d.ReadFile("archive/twin"))

	d.waitForState(d.purgePath("archive").ID, apitype.PurgeDeleted, "")
	requireErased(tail, d)
	d.waitForFile("film/short", shared)

	d.WriteFile("film/long", shared+tail)
	d.Stop()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(d.Node.Options.Directory, "index")))
	finishPurge(plan.ID, d)
	d.waitForFile("film/long", shared+tail)
}

func TestConcurrentEditRestoreAndAddSurviveButAMoveDoesNot(t *testing.T) {
	mesh, keepers := startMesh(t, 3)
	follower := mesh.addDevice(apitype.ModeFollow, false)
	edited, restored, replaced, added, moved := generateClip(1), generateClip(2), generateClip(3), generateClip(4), generateClip(5)
	keepers[0].WriteFile("film/x/restored", restored)
	for name, content := range map[string]string{"edited": edited, "restored": replaced, "added": added, "moved": moved} {
		keepers[0].WriteFile("film/x/"+name, content)
	}
	_, err := keepers[0].Node.Namespace().Delete(t.Context(), mesh.project, "x/added", namespace.DeleteOptions{})
	testutil.RequireNoError(t, err)
	syncAll(append(keepers, follower)...)
	keepers[0].Stop()
	// The restore fetches its bytes from the other keepers, which then stop before the purge is written.
	_, restoreErr := follower.Restore(t.Context(), apitype.RestoreRequest{Path: "film/x/restored"})
	keepers[1].Stop()
	keepers[2].Stop()
	follower.WriteFile("film/x/edited", edited+"more")
	follower.WriteFile("film/x/added", added)
	_, err = follower.Node.Namespace().Move(t.Context(), mesh.project, "x/moved", mesh.project, "elsewhere", namespace.MoveOptions{})
	testutil.RequireNoError(t, errors.Join(restoreErr, err))
	follower.Stop()

	keepers[0].restart()
	id := keepers[0].purgePath("film/x").ID
	finishPurge(id, keepers...)
	finishPurge(id, follower)
	syncAll(append(keepers, follower)...)
	for _, d := range append(keepers, follower) {
		d.waitForFile("film/x/edited", edited+"more")
		d.waitForFile("film/x/restored", restored)
		d.waitForFile("film/x/added", added)
		d.requireUnlisted("film/elsewhere")
		requireErased(moved+replaced, d)
		testutil.RequireEqual(t, 0, d.Node.Content().CountMissing(mesh.project))
	}
	testutil.RequireEqual(t, []string{"film/x/added", "film/x/edited", "film/x/restored"}, keepers[1].getLastPurge().Survivors)
}

func TestPurgeOfAConflictCopyLeavesTheOtherSide(t *testing.T) {
	_, devices := startMesh(t, 1)
	d := devices[0]
	base := d.WriteFile("film/a.mov", generateClip(1))
	for seed := range byte(2) {
		_, err := d.PutFile(t.Context(), "film/a.mov", strings.NewReader(generateClip(2+seed)), client.PutOptions{Base: base.Claim})
		testutil.RequireNoError(t, err)
	}
	page, err := d.Node.Namespace().ListEntries(t.Context(), d.getProjectID(), "", namespace.ListOptions{})
	testutil.RequireNoError(t, err)
	finishPurge(d.purgePath("film/"+page.Entries[1].Name).ID, d)
	requireErased(generateClip(2), d)
	requireStored(generateClip(1), d)
	d.waitForFile("film/a.mov", generateClip(3))
	testutil.RequireEqual(t, nil, d.getLastPurge().Survivors)
}

func TestEvictionAndDropWorkDuringAndAfterTheDelay(t *testing.T) {
	_, devices := startMesh(t, 4)
	devices[0].WriteFile("film/purged", generateClip(1))
	devices[0].WriteFile("film/twin", generateClip(1))
	syncAll(devices...)
	id := devices[0].purgePath("film/purged").ID
	for _, leaver := range []*device{devices[3], devices[2]} {
		syncAll(devices[0], devices[1], leaver)
		_, err := leaver.DropProject(t.Context(), apitest.Project)
		testutil.RequireNoError(t, err)
		requireErased(generateClip(1), leaver)
		if leaver == devices[3] {
			finishPurge(id, devices[:3]...)
		}
	}
}

func TestIgnoreRulesArePurgedOnlyByTheirOwnPath(t *testing.T) {
	_, devices := startMesh(t, 1)
	d := devices[0]
	d.WriteFile("film/.pmeshignore", "private/\n")
	d.WriteFile("film/a", "content")
	d.purgePath("film")
	testutil.RequireEqual(t, "private/\n", d.ReadFile("film/.pmeshignore"))
	testutil.RequireEqual(t, nil, d.getLastPurge().Survivors)
	d.purgePath("film/.pmeshignore")
	d.requireUnlisted("film/.pmeshignore")
}

func TestBlobOfAPurgedFileIsRefusedDuringTheDelayUnlessAnotherFileHasIt(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := devices[0]
	mesh.CreateProject("archive")
	root := d.Node.PutFile(mesh.project, "a", []byte(generateClip(1))).Content.Root
	d.WriteFile("archive/twin", generateClip(1))
	_, moveErr := d.Node.Namespace().Move(t.Context(), mesh.project, "a", mesh.project, "b", namespace.MoveOptions{})
	children, err := d.Node.Content().GetAllTrees().ReadChildren(root)
	testutil.RequireNoError(t, errors.Join(moveErr, err))
	requireResult := func(expected error) {
		t.Helper()
		for _, ref := range []blob.Ref{root.Ref, children[0].Ref} {
			if _, err := d.GetBlob(t.Context(), ref.String()); !errors.Is(err, expected) {
				t.Fatalf("blob %s: expected the error %v, actual %v", ref, expected, err)
			}
		}
	}
	id := d.purgePath("film/b").ID
	requireResult(nil)
	d.purgePath("archive/twin")
	requireResult(errcode.NotFound)
	d.cancelPurge(id)
	requireResult(nil)
}
