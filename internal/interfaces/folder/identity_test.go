//go:build linux

package folder_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (d *device) addTag(path, tag string) {
	d.T.Helper()
	_, err := d.node.Namespace().UpdateMetadata(d.T.Context(), d.project, path, namespace.MetadataUpdate{AddTags: []string{tag}})
	d.requireNoError(err)
}

func TestFolderFollowsTheRenameOfItsDirectory(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	project := mesh.CreateProject(projectName)
	a, b := newDevice(t, mesh.Nodes[0], project, linux), newDevice(t, mesh.Nodes[1], project, linux)
	a.addFolder("")
	a.WriteFiles(snapshot{"edit/cut": "v1", "edit/notes": "v2"})
	b.node.WaitForFile(project, "edit/cut", []byte("v1"))
	b.addFolder("edit")
	b.waitForFiles(snapshot{"cut": "v1", "notes": "v2"})
	a.RenamePath("edit", "post")
	a.scanFolder()
	b.WriteFile("cut", "v3")
	a.waitForFiles(snapshot{"post/cut": "v3", "post/notes": "v2"})

	b.stopPeer()
	a.RenamePath("post", "final")
	a.WriteFiles(snapshot{"edit/other": "v4", "post/other": "v5", "final/notes": "v6"})
	a.scanFolder()
	b.startSync()
	b.waitForFiles(snapshot{"cut": "v3", "notes": "v6"})
	syncDevices(a, b)
	b.requireNoError(b.Compare(snapshot{"cut": "v3", "notes": "v6"}))
}

func TestDirectoryKeepsItsIdentityWhenANewOneTakesItsName(t *testing.T) {
	t.Parallel()
	for name, isStopped := range map[string]bool{"running": false, "stopped": true} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{"today/log": "v1", "today/clip": "v2"})
			b.setConnected(false)
			b.WriteFiles(snapshot{"today/log": "edit", "today/added": "v3"})
			b.scanFolder()
			if isStopped {
				a.stopSync()
			}
			a.RenamePath("today", "day1")
			if a.WriteFile("today/log", "new day"); isStopped {
				a.startSync()
			}
			a.scanFolder()
			b.setConnected(true)
			expectFiles(snapshot{"day1/log": "edit", "day1/clip": "v2", "day1/added": "v3", "today/log": "new day"}, a, b)
		})
	}
}

func TestSwappedNamesKeepTheirTags(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"left/x": "v1", "right/y": "v2", "first": "v3", "second": "v4"})
	for _, path := range []string{"left", "right", "first", "second"} {
		a.addTag(path, "was-"+path)
	}
	for _, pair := range [][2]string{{"left", "right"}, {"first", "second"}} {
		a.requireNoError(unix.Renameat2(unix.AT_FDCWD, a.GetPath(pair[0]), unix.AT_FDCWD, a.GetPath(pair[1]), unix.RENAME_EXCHANGE))
	}
	expectFiles(snapshot{"right/x": "v1", "left/y": "v2", "second": "v3", "first": "v4"}, a, b)
	for path, expected := range map[string]string{"left": "was-right", "right": "was-left", "first": "was-second", "second": "was-first"} {
		testutil.RequireEqual(t, []string{expected}, b.getEntry(path).Tags)
	}
}

func TestFileThatIsRenamedOverItsConflictCopySurvivesAnEditOfTheCopy(t *testing.T) {
	for name, isStopped := range map[string]bool{"stopped": true, "offline": false} {
		t.Run(name, func(t *testing.T) { checkRenameOverEditedConflictCopy(t, isStopped) })
	}
}

func checkRenameOverEditedConflictCopy(t *testing.T, isStopped bool) {
	a, b := startPair(t, linux, snapshot{"x": "v1"})
	b.setConnected(false)
	b.WriteFile("x", "older")
	b.scanFolder()
	a.WriteFile("x", "newer")
	a.scanFolder()
	b.setConnected(true)
	copyName := formatConflictName("x", "older")
	expectFiles(snapshot{"x": "newer", copyName: "older"}, a, b)
	changeFiles := func() {
		b.WriteFile(copyName, "edit")
		b.scanFolder()
		a.RenamePath("x", copyName)
	}
	if isStopped {
		a.stopSync()
		changeFiles()
		a.node.WaitForFile(a.project, copyName, []byte("edit"))
		a.startSync()
	} else {
		changeConcurrently(a, b, changeFiles)
	}
	// The edit has resolved the conflict and kept x, so x survives its concurrent removal.
	expectFiles(snapshot{"x": "newer", copyName: "newer", formatConflictName(copyName, "edit"): "edit"}, a, b)
}

func TestEntriesThatMoveToAnotherFolderKeepTheirTags(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	project := mesh.CreateProject(projectName)
	a := newDevice(t, mesh.Nodes[0], project, linux)
	a.addFolder("ingest")
	archive := foldertest.Tree{Root: filepath.Join(t.TempDir(), "archive"), T: t}
	_, err := a.manager.AddFolder(t.Context(), projectName, "archive", archive.Root)
	a.requireNoError(err)
	a.WriteFiles(snapshot{"clip": "v1", "day1/take": "v2"})
	a.scanFolder()
	paths := []string{"clip", "day1", "day1/take"}
	for _, path := range paths {
		a.addTag("ingest/"+path, "select")
	}
	a.requireNoError(errors.Join(os.Rename(a.GetPath("clip"), archive.GetPath("clip")), os.Rename(a.GetPath("day1"), archive.GetPath("day1"))))
	a.node.WaitForFile(project, "archive/clip", []byte("v1"))
	a.node.WaitForFile(project, "archive/day1/take", []byte("v2"))
	for _, path := range paths {
		testutil.RequireEqual(t, []string{"select"}, a.getEntry("archive/"+path).Tags)
	}
}

func TestIncomingVersionKeepsExtendedAttributesAndGroup(t *testing.T) {
	const attribute, expected = "user.xdg.tags", "red"
	a, b := startPair(t, linux, snapshot{"x": "v1"})
	testutil.RequirePrerequisite(t, unix.Setxattr(b.GetPath("x"), attribute, []byte(expected), 0))
	groupID := os.Getgid()
	if os.Chown(b.GetPath("x"), -1, groupID+1) == nil {
		groupID++
	}
	syncDevices(a, b)
	a.WriteFile("x", "v2")
	expectFiles(snapshot{"x": "v2"}, a, b)
	actual := make([]byte, len(expected))
	_, err := unix.Getxattr(b.GetPath("x"), attribute, actual)
	var stat syscall.Stat_t
	b.requireNoError(errors.Join(err, syscall.Stat(b.GetPath("x"), &stat)))
	testutil.RequireEqual(t, expected, string(actual))
	testutil.RequireEqual(t, groupID, int(stat.Gid))
}

func TestRenameAndNewModeOfALargeFileAreReadOnlyWhereTheyWereMade(t *testing.T) {
	clip := apitest.GenerateContent(1, largeSize)
	a, b := startPair(t, linux, snapshot{"clip": clip})
	var accessCount, readCount atomic.Int64
	for _, d := range []*device{a, b} {
		d.disk.SetHook(func(operation, _ string) error {
			if operation == "SyncFile" && d == a {
				readCount.Add(1) // Each read of a file flushes it once.
			}
			if (operation == "ReadFile" && d == b) || operation == "WriteFile" {
				accessCount.Add(1)
			}
			return nil
		})
	}
	a.RenamePath("clip", "take")
	b.waitForFiles(snapshot{"take": clip})
	a.requireNoError(os.Chmod(a.GetPath("take"), 0o755))
	b.waitForFiles(snapshot{"take": foldertest.ExecutablePrefix + clip})
	testutil.RequirePrerequisite(t, unix.Setxattr(a.GetPath("take"), "user.xdg.tags", []byte("red"), 0))
	a.requireNoError(os.Mkdir(a.GetPath("later"), 0o700))
	expectFiles(snapshot{"take": foldertest.ExecutablePrefix + clip, "later": foldertest.Directory}, b, a)
	testutil.RequireEqual(t, 0, accessCount.Load())
	if actual := readCount.Load(); actual == 0 || actual > 3 {
		t.Errorf("expected 1 to 3 reads for three changes, actual %d", actual)
	}
}

func TestVeryLongPathIsWritten(t *testing.T) {
	a, b := startPair(t, linux, nil)
	a.stopSync()
	path := strings.Repeat(strings.Repeat("d", 1000)+"/", 34) + "x"
	a.node.PutFile(a.project, path, []byte("v1"))
	a.node.PutFile(a.project, "short", []byte("v2"))
	b.node.WaitForFile(b.project, "short", []byte("v2"))
	b.scanFolder()
	root, err := os.OpenRoot(b.Root)
	b.requireNoError(err)
	defer root.Close()
	localName := strings.Repeat("d", 242) + "~pm"
	for range 34 {
		listing, err := root.Open(".")
		b.requireNoError(err)
		names, err := listing.Readdirnames(0)
		b.requireNoError(errors.Join(err, listing.Close()))
		for _, name := range names {
			if strings.HasPrefix(name, localName) {
				root, err = root.OpenRoot(name)
				b.requireNoError(err)
				defer root.Close()
			}
		}
	}
	actual, err := root.ReadFile("x")
	b.requireNoError(err)
	testutil.RequireEqual(t, "v1", string(actual))
}

func TestPeerDirectoryInsideAFolderIsSkipped(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"home/notes": "v1", "home/keys/device.key": "not a peer"})
	expected := a.readFiles()
	a.WriteFiles(snapshot{"../peer/device.key": "secret", "../peer/recovery.key": "secret", "../peer/store/pack": "secret"})
	a.RenamePath("../peer", "home/.pmesh")
	a.waitForStatus(apitype.FolderSynced, "home/.pmesh", "pmesh peer")
	a.WriteFile("home/.pmesh/api.token", "secret")
	syncDevices(a, b)
	b.requireNoError(b.Compare(expected))
}
