//go:build linux

package folder_test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// largeSize is above the size up to which a round transfers a file itself.
const largeSize = 3 << 20

func TestChangesFlowInBothDirections(t *testing.T) {
	a, b := startPair(t, linux, nil)
	files := snapshot{
		"cut.txt": "v1", "day1/clip.mov": apitest.GenerateContent(1, largeSize), "day1/empty": "", "day2/takes": foldertest.Directory,
		"render.sh": foldertest.ExecutablePrefix + "#!/bin/sh", "latest": foldertest.SymlinkPrefix + "day1",
	}
	a.WriteFiles(files)
	expectFiles(files, a, b)
	info, err := os.Stat(b.GetPath("cut.txt"))
	b.requireNoError(err)
	testutil.RequireEqual(t, a.getEntry("cut.txt").Content.ModTime, info.ModTime().UnixNano())

	a.requireNoError(os.Chmod(a.GetPath("cut.txt"), 0o600))
	b.WriteFile("cut.txt", "v2")
	b.RemovePath("day1")
	b.requireNoError(os.Chmod(b.GetPath("render.sh"), 0o644))
	expectFiles(snapshot{"cut.txt": "v2", "day2/takes": foldertest.Directory, "render.sh": "#!/bin/sh", "latest": files["latest"]}, a, b)
	info, err = os.Stat(a.GetPath("cut.txt"))
	a.requireNoError(err)
	testutil.RequireEqual(t, 0o600, info.Mode())
}

func TestRenamesKeepHistoryAndMoveNoContent(t *testing.T) {
	clip := apitest.GenerateContent(1, largeSize)
	a, b := startPair(t, linux, snapshot{"day1/takes/clip.mov": clip, "day1/notes": "v1", "loose": "v2"})
	expected := []blob.Ref{a.getEntry("day1").Permanode, a.getEntry("day1/takes/clip.mov").Permanode, a.getEntry("loose").Permanode}
	b.failOperation("CreateFile", "", syscall.EIO)
	a.WriteFile("week1", foldertest.Directory)
	a.RenamePath("day1", "week1/monday")
	a.RenamePath("week1/monday/takes/clip.mov", "best.mov")
	a.RenamePath("loose", "week1/monday/takes/filed")
	expectFiles(snapshot{"best.mov": clip, "week1/monday/notes": "v1", "week1/monday/takes/filed": "v2"}, a, b)
	actual := []blob.Ref{b.getEntry("week1/monday").Permanode, b.getEntry("best.mov").Permanode, b.getEntry("week1/monday/takes/filed").Permanode}
	testutil.RequireEqual(t, expected, actual)
}

func TestRenamedDirectoriesStayWatched(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"old/deep/x": "v1"})
	a.RenamePath("old", "new")
	b.waitForFiles(snapshot{"new/deep/x": "v1"})
	a.WriteFile("new/deep/a", "from a")
	b.WriteFile("new/deep/b", "from b")
	expectFiles(snapshot{"new/deep/x": "v1", "new/deep/a": "from a", "new/deep/b": "from b"}, a, b)
}

func TestChangesWhileStoppedAreFound(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"x": "vx", "y": "vy", "file": "v1", "directory/child": "v2", "deleted": "v3"})
	a.stopPeer()
	a.RenamePath("x", "swap")
	a.RenamePath("y", "x")
	a.RenamePath("swap", "y")
	for _, path := range []string{"file", "directory", "deleted"} {
		a.RemovePath(path)
	}
	a.WriteFiles(snapshot{"file/child": "v4", "directory": "v5"})
	a.startSync()
	expectFiles(snapshot{"x": "vy", "y": "vx", "file/child": "v4", "directory": "v5"}, a, b)
}

func TestReturnToOlderBytesIsAnEdit(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"x": "v1", "trashed/y": "v3"})
	a.WriteFile("x", "v2")
	a.RenamePath("trashed", "../trash")
	expectFiles(snapshot{"x": "v2"}, a, b)
	a.stopPeer()
	a.WriteFile("x", "v1")
	a.RenamePath("../trash", "trashed")
	a.startSync()
	expectFiles(snapshot{"x": "v1", "trashed/y": "v3"}, a, b)
}

func TestUnscannedEditsSurviveRemoteChanges(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"edited": "v1", "deleted": "v2", "moved": "v3", "retyped/child": "v4"})
	b.stopSync()
	b.WriteFiles(snapshot{"edited": "b1", "deleted": "b2", "moved": "b3", "retyped/child": "b4", "added": "b5", "x": "b6", "y/child": "b7"})
	a.RemovePath("deleted")
	a.RemovePath("retyped")
	a.RenamePath("moved", "renamed")
	a.WriteFiles(snapshot{"edited": "a1", "retyped": "a2", "added": "a3", "x/child": "a4", "y": "a5"})
	a.scanFolder()
	b.node.WaitForFile(b.project, "retyped", []byte("a2"))
	b.startSync()
	expectContents([]string{"a1", "a2", "a3", "a4", "a5", "b1", "b2", "b3", "b4", "b5", "b6", "b7"}, a, b)
	expectFiles(a.readFiles(), a, b)
	testutil.RequireEqual(t, "renamed", a.findPath("b3"))
}

func TestSaveDuringTheFinalRenameSurvives(t *testing.T) {
	t.Parallel()
	saves := map[string]func(*device){
		"in place": func(d *device) { d.WriteFile("x", "local") },
		"by rename": func(d *device) {
			d.WriteFile("x.tmp", "local")
			d.RenamePath("x.tmp", "x")
		},
	}
	for name, save := range saves {
		for _, race := range []struct {
			name, operation, pathPrefix string
			rules                       foldertest.Rules
			expected                    []string
		}{
			{"exchange", "Exchange", "x", linux, []string{"local", "remote"}},
			{"before three renames", "Rename", ".pmesh-old-", windows, []string{"local", "remote"}},
			{"between three renames", "Rename", "x", windows, []string{"local", "remote"}},
			{"removal", "Rename", ".pmesh-old-", linux, []string{"local"}},
		} {
			t.Run(name+"/"+race.name, func(t *testing.T) {
				a, b := startPair(t, race.rules, snapshot{"x": "v1"})
				hasRun := b.runBefore(race.operation, race.pathPrefix, func() { save(b) })
				if len(race.expected) == 1 {
					a.RemovePath("x")
				} else {
					a.WriteFile("x", "remote")
				}
				<-hasRun
				expectContents(race.expected, a, b)
			})
		}
	}
}

func TestConcurrentEditsGiveOneConflictEverywhere(t *testing.T) {
	devices, _ := startDevices(t, make([]foldertest.Rules, 10)...)
	devices[0].WriteFile("cut.txt", "v0")
	syncDevices(devices...)
	for _, d := range devices[:3] {
		d.setConnected(false)
	}
	for index, d := range devices[:3] {
		d.WriteFile("cut.txt", fmt.Sprint("edit", index))
		d.scanFolder()
	}
	for _, index := range []int{1, 7, 2, 0} {
		devices[index].stopPeer()
		devices[index].startSync()
	}
	expectFiles(snapshot{"cut.txt": "edit2", formatConflictName("cut.txt", "edit0"): "edit0", formatConflictName("cut.txt", "edit1"): "edit1"}, devices...)
	devices[5].RenamePath(formatConflictName("cut.txt", "edit0"), "cut.txt")
	devices[5].RemovePath(formatConflictName("cut.txt", "edit1"))
	expectFiles(snapshot{"cut.txt": "edit0"}, devices...)
}

func TestCommandsOnVersionsReachFolders(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"cut.txt": "v0", "day1/clip": "clip"})
	b.setConnected(false)
	b.WriteFile("cut.txt", "from b")
	b.RemovePath("day1")
	b.scanFolder()
	a.WriteFile("cut.txt", "from a")
	a.scanFolder()
	b.setConnected(true)
	copyName := formatConflictName("cut.txt", "from b")
	expectFiles(snapshot{"cut.txt": "from a", copyName: "from b"}, a, b)

	commands := a.node.Namespace()
	deleted, err := commands.ListEntries(t.Context(), a.project, "", namespace.ListOptions{IsDeleted: true})
	a.requireNoError(err)
	testutil.RequireEqual(t, "day1", deleted.Entries[0].Name)
	_, restoreErr := commands.Restore(t.Context(), a.project, "day1", namespace.RestoreOptions{})
	_, err = commands.ResolveConflict(t.Context(), a.project, copyName, namespace.ResolveOptions{Resolution: apitype.ResolutionKeep})
	a.requireNoError(errors.Join(restoreErr, err))
	expectFiles(snapshot{"cut.txt": "from b", "day1/clip": "clip"}, a, b)
}

func TestAddsSurviveRenameAndDeleteOfTheirDirectories(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isOnline, racesWithDownloads bool }{
		"offline": {}, "online": {isOnline: true}, "during downloads": {isOnline: true, racesWithDownloads: true},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{"day1/old": "v1", "day2/old": "v2"})
			b.setConnected(test.isOnline)
			expected, day2Files := snapshot{"monday/old": "v1"}, snapshot{}
			for name, content := range foldertest.GenerateFiles("new", 100) {
				b.WriteFiles(snapshot{"day1/" + name: content})
				day2Files["day2/"+name] = content
				expected["monday/"+name], expected["day2/"+name] = content, content
			}
			a.RenamePath("day1", "monday")
			if test.racesWithDownloads {
				// The round has opened day2 and is about to create its first temporary file there.
				hasRun := a.runBefore("CreateFile", "day2/", func() {
					a.RemovePath("day2/old")
					a.requireNoError(os.Remove(a.GetPath("day2")))
				})
				b.WriteFiles(day2Files)
				<-hasRun
			} else {
				a.RemovePath("day2")
				b.WriteFiles(day2Files) // Written earlier, they could reach a in time for RemovePath to delete them.
			}
			a.scanFolder()
			b.scanFolder()
			b.setConnected(true)
			expectFiles(expected, a, b)
		})
	}
}

func TestInsertionIntoClipSendsLittle(t *testing.T) {
	original := apitest.GenerateContent(1, 2*largeSize)
	a, b := startPair(t, linux, snapshot{"clip.mov": original})
	before := b.node.Replication().FetchStats().ReceivedBytes
	tagged := original[:1000] + apitest.GenerateContent(2, 4096) + original[1000:]
	a.WriteFile("clip.mov", tagged)
	expectFiles(snapshot{"clip.mov": tagged}, a, b)
	requireReceivedAtMost(b, before+64<<10)
	testutil.RequireEqual(t, []string{tagged, original}, b.listHistory("clip.mov"))
}

func requireReceivedAtMost(d *device, expected int64) {
	d.T.Helper()
	if actual := d.node.Replication().FetchStats().ReceivedBytes; actual > expected {
		d.T.Fatalf("expected at most %d received content bytes, actual %d", expected, actual)
	}
}

func TestChangesAndRestartDuringFirstSync(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"a1": "v1", "a2": "v2", "b1": "v3", "b2": "v4"})
	files := foldertest.GenerateFiles("card/clip", 1500)
	hasRun := b.runBefore("Rename", "card/clip999", func() { b.WriteFile("card/clip999", "local") })
	a.WriteFiles(files)
	a.RenamePath("a1", "a3")
	a.RemovePath("a2")
	<-hasRun
	b.RenamePath("b1", "b3")
	b.RemovePath("b2")
	b.stopPeer()
	b.startSync()
	changes := snapshot{"a3": "v1", "b3": "v3", "card/clip999": "local", "card/" + formatConflictName("clip999", files["card/clip999"]): files["card/clip999"]}
	expectFiles(foldertest.MergeSnapshots(files, changes), a, b)
}

func TestJoinOverCarriedCopyFetchesNothing(t *testing.T) {
	devices, mesh := startDevices(t, linux)
	a, files := devices[0], snapshot{"day1/a.mov": apitest.GenerateContent(1, largeSize), "day1/b.mov": apitest.GenerateContent(2, largeSize), "notes": "v1"}
	a.WriteFiles(files)
	a.scanFolder()
	expectedClaims := a.summarizeClaims()
	b := newDevice(t, mesh.AddNode(a.node, peer.InviteOptions{}), a.project, linux)
	b.WriteFiles(files)
	b.requireNoError(os.Chmod(b.GetPath("day1/a.mov"), 0o400))
	b.addFolder("")
	expectFiles(files, a, b)
	testutil.RequireEqual(t, expectedClaims, b.summarizeClaims())
	testutil.RequireEqual(t, catalog.ModeKeep, b.node.Catalog().GetMode(b.node.DeviceID(), b.project))
	testutil.RequireEqual(t, 0, b.node.Content().CountMissing(b.project))
	requireReceivedAtMost(b, 0)
}

func TestFollowerFetchesOnlyItsDirectory(t *testing.T) {
	devices, mesh := startDevices(t, linux)
	a := devices[0]
	b := newDevice(t, mesh.AddNode(a.node, peer.InviteOptions{}), a.project, linux)
	_, err := b.node.Subscribe(t.Context(), []string{projectName}, catalog.ModeFollow)
	b.requireNoError(err)
	clip, proxy := apitest.GenerateContent(1, largeSize), apitest.GenerateContent(2, largeSize/2)
	a.WriteFiles(snapshot{"footage/clip": clip, "edit/proxy": proxy, "inbox": "v1"})
	a.scanFolder()
	b.addFolder("edit")
	b.waitForFiles(snapshot{"proxy": proxy})
	a.RenamePath("inbox", "edit/notes")
	a.RenamePath("edit/proxy", "proxy")
	b.WriteFile("cut", "v2")
	b.waitForFiles(snapshot{"notes": "v1", "cut": "v2"})
	a.waitForFiles(snapshot{"footage/clip": clip, "proxy": proxy, "edit/notes": "v1", "edit/cut": "v2"})
	requireReceivedAtMost(b, largeSize*3/4)

	_, err = a.node.Namespace().Delete(t.Context(), a.project, "edit", namespace.DeleteOptions{IsRecursive: true})
	a.requireNoError(err)
	b.waitForStatus(apitype.FolderPaused, "was deleted")
	b.requireNoError(b.Compare(snapshot{"notes": "v1", "cut": "v2"}))
	_, err = a.node.Namespace().Restore(t.Context(), a.project, "edit", namespace.RestoreOptions{})
	a.requireNoError(err)
	b.waitForStatus(apitype.FolderSynced)
	b.waitForFiles(snapshot{"notes": "v1", "cut": "v2"})
}

func TestNothingPassesThroughASymlink(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"out/x": "v1", "out/y": "v2", "in/x": "v3", "target/x": "v4"})
	outside, secrets := foldertest.Tree{Root: t.TempDir(), T: t}, snapshot{"x": "secret", "y": "secret"}
	outside.WriteFiles(secrets)
	links := snapshot{"out": foldertest.SymlinkPrefix + outside.Root, "in": foldertest.SymlinkPrefix + "target"}
	hasRun := b.runBefore("OpenDirectory", "", func() {
		b.RemovePath("out")
		b.RemovePath("in")
		b.WriteFiles(links)
	})
	a.WriteFiles(snapshot{"out/x": "v5", "in/x": "v6"})
	a.RemovePath("out/y")
	<-hasRun
	expectContents([]string{links["out"], links["in"], "v4", "v5", "v6"}, a, b)
	a.requireNoError(outside.Compare(secrets))
}

func TestDirectoryThatLeavesDuringARoundTakesNothingAlong(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*device){
		"add":            func(d *device) { d.WriteFile("bin/x", "v2") },
		"file move":      func(d *device) { d.RenamePath("day1/clip", "bin/x") },
		"directory move": func(d *device) { d.RenamePath("day1", "bin/x") },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{"bin": foldertest.Directory, "day1/clip": "v1"})
			hasRun := b.runBefore("Rename", "bin/x", func() { b.RenamePath("bin", "../trash") })
			a.stopSync()
			change(a)
			expected := a.readFiles()
			a.startSync()
			<-hasRun
			syncDevices(a, b)
			expectFiles(expected, a, b)
		})
	}
}
