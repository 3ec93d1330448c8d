//go:build linux

package folder_test

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (d *device) requireNeverPublished(path string) {
	d.T.Helper()
	_, err := d.node.Namespace().ListHistory(d.T.Context(), d.project, path)
	testutil.RequireErrorIs(d.T, errcode.NotFound, err)
}

func TestNewFolderFollowsTheRulesOfTheProject(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	a := newDevice(t, mesh.Nodes[1], mesh.CreateProject(projectName, mesh.Nodes[0]), linux)
	mesh.Nodes[0].PutFile(a.project, ignore.FileName, []byte("*.pek\n"))
	mesh.Nodes[0].PutFile(a.project, "remote.pek", []byte("v1"))
	a.WriteFile("local.pek/peaks", "v2")
	a.addFolder("")
	expectFiles(snapshot{ignore.FileName: "*.pek\n", "local.pek/peaks": "v2"}, a)
	a.requireNeverPublished("local.pek")
}

func TestInvalidRulesInTheProjectAreNotWrittenAndCanBeCorrected(t *testing.T) {
	a, b := startPair(t, linux, snapshot{ignore.FileName: "*.pek\n"})
	for reason, isSymlink := range map[string]bool{"is not UTF-8": false, "is not a regular file": true} {
		_, err := a.node.Namespace().PutFile(t.Context(), a.project, ignore.FileName, strings.NewReader("\xff\xfe*"), namespace.PutOptions{IsSymlink: isSymlink})
		a.requireNoError(err)
		b.waitForStatus(apitype.FolderBlocked, reason)
	}
	b.WriteFiles(snapshot{"cut": "v1", "cut.pek": "v2"})
	a.waitForFiles(snapshot{ignore.FileName: "*.pek\n", "cut": "v1"})
	a.node.PutFile(a.project, ignore.FileName, []byte("*.pek\n*.cfa\n"))
	syncDevices(a, b)
	b.requireNoError(b.Compare(snapshot{ignore.FileName: "*.pek\n*.cfa\n", "cut": "v1", "cut.pek": "v2"}))
	b.requireNeverPublished("cut.pek")
}

func TestRuleFileIsSyncedAlthoughAPatternMatchesIt(t *testing.T) {
	a, b := startPair(t, linux, snapshot{ignore.FileName: "*.pek\n"})
	a.WriteFile(ignore.FileName, "*.wav\n.*\n")
	expectFiles(snapshot{ignore.FileName: "*.wav\n.*\n"}, a, b)
	a.WriteFile("mix.wav", "v1")
	a.RemovePath(ignore.FileName)
	expectFiles(snapshot{"mix.wav": "v1"}, a, b)
}

func TestRulesStayWhileAProgramRewritesThem(t *testing.T) {
	for name, prefix := range map[string]string{"shared": "*.pek\n", "unshared": ignore.FileName + "\n"} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{ignore.FileName: prefix + "/private/\n"})
			a.WriteFile("private/salaries", "v1")
			file, err := os.Create(a.GetPath(ignore.FileName))
			a.requireNoError(err)
			defer file.Close()
			_, err = file.WriteString(prefix)
			a.requireNoError(err)
			a.WriteFile("later", "v2")
			b.node.WaitForFile(b.project, "later", []byte("v2"))
			a.requireNeverPublished("private")
		})
	}
}

func TestRulesOfAConflictCopyApply(t *testing.T) {
	a, b := startPair(t, linux, snapshot{ignore.FileName: "*.pek\n"})
	changeConcurrently(a, b, func() {
		a.WriteFile(ignore.FileName, "*.pek\n/private/\n")
		a.scanFolder()
		a.WriteFile("private/salaries", "v1")
		b.WriteFile(ignore.FileName, "*.pek\n/cache/\n")
	})
	testutil.RequireEqual(t, "*.pek\n/cache/\n", a.readFiles()[ignore.FileName])
	a.requireNeverPublished("private")
}

func TestIgnoredEntryStaysLocalWhenAnotherDeviceMovesItsDirectory(t *testing.T) {
	a, b := startPair(t, linux, snapshot{ignore.FileName: "/day1/crew/private/\n", "day1/crew/list": "v1"})
	a.WriteFile("day1/crew/private/salaries", "v2")
	for _, names := range [][2]string{{"day1", "monday"}, {"monday", "first"}} {
		b.RenamePath(names[0], names[1])
		syncDevices(b, a)
		a.stopSync()
		a.startSync()
		a.waitForStatus(apitype.FolderSynced, names[1]+"/crew/private", "day1/crew/private/")
		a.requireNeverPublished(names[1] + "/crew/private")
	}
	b.RemovePath(ignore.FileName)
	expectFiles(snapshot{"first/crew/list": "v1", "first/crew/private/salaries": "v2"}, a, b)
}

func TestRulesMatchTheLocalFormOfANameThatIsNotUTF8(t *testing.T) {
	rules := snapshot{ignore.FileName: "*.private.txt\n*-private/\n/*-day/notes\n"}
	a, b := startPair(t, linux, rules)
	a.WriteFiles(snapshot{"caf\xe9.private.txt": "v1", "caf\xe9-private/salaries": "v2", "caf\xe9-day/notes": "v3"})
	syncDevices(a, b)
	expectContents([]string{rules[ignore.FileName], foldertest.Directory}, b)
}

func TestIncomingFileWhoseNameAnIgnoredDirectoryHasGetsASubstitute(t *testing.T) {
	a, b := startPair(t, linux, snapshot{ignore.FileName: "/cache/\n"})
	a.WriteFile("cache", foldertest.Directory)
	b.WriteFile("cache", "v1")
	a.waitForStatus(apitype.FolderSynced, "cache~pm")
	a.RemovePath("cache")
	expectFiles(snapshot{ignore.FileName: "/cache/\n", "cache": "v1"}, a, b)
}

func TestDirectoryThatCannotBeDescribedIsNotTakenForAnIgnoredFile(t *testing.T) {
	files := snapshot{ignore.FileName: "*\n!*/\n!*.mov\n!" + ignore.FileName, "day1/clip.mov": "v1"}
	a, b := startPair(t, linux, files)
	a.disk.SetHook(func(operation, path string) error {
		if operation == "Stat" && path == "day1" {
			return syscall.EIO
		}
		return nil
	})
	a.getFolder().Rescan()
	a.waitForStatus(apitype.FolderBlocked, "day1", syscall.EIO.Error())
	a.disk.SetHook(nil)
	expectFiles(files, a, b)
	testutil.RequireEqual(t, []string{"v1"}, b.listHistory("day1/clip.mov"))
}

func TestDirectoryWithTheNameOfASystemFileKeepsItsDeletedParent(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"day1/clip": "v1"})
	a.WriteFile("day1/.directory/notes", "v2")
	b.RemovePath("day1")
	a.waitForStatus(apitype.FolderSynced, `ignored entry ".directory"`)
}

func TestMovedIgnoredEntryStaysLocalAfterASaveAndTheLossOfTheState(t *testing.T) {
	a, b := startPair(t, linux, snapshot{ignore.FileName: "/day1/crew/private\n", "day1/crew/list": "v1"})
	a.WriteFile("day1/crew/private", "v2")
	b.RenamePath("day1", "monday")
	syncDevices(b, a)
	a.RenamePath("monday/crew/private", "monday/crew/private~")
	a.scanFolder()
	a.WriteFile("monday/crew/private", "v3")
	a.scanFolder()
	a.requireNeverPublished("monday/crew/private")
	a.requireNoError(a.manager.RemoveFolder(a.getFolder()))
	a.stopSync()
	a.addFolder("")
	a.scanFolder()
	a.requireNeverPublished("monday/crew/private")
	a.waitForStatus(apitype.FolderSynced, "monday/crew/private")
}

func TestInvalidRulesHoldPublicationsWhileAProgramRewritesThem(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"notes": "text"})
	a.WriteFile(ignore.FileName, "\xff\xfe*")
	a.WriteFile("private/salaries", "v1")
	a.waitForStatus(apitype.FolderBlocked, "UTF-8")
	file, err := os.Create(a.GetPath(ignore.FileName))
	a.requireNoError(err)
	defer file.Close()
	a.waitForScan()
	time.Sleep(time.Second) // The file would be published by then.
	a.requireNeverPublished("private")
	_, err = file.WriteString("/private/\n")
	a.requireNoError(errors.Join(err, file.Close()))
	b.node.WaitForFile(b.project, ignore.FileName, []byte("/private/\n"))
	a.requireNeverPublished("private")
}
