//go:build linux

package folder_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestSaveDoesNotEndTheHoldOnRemovedMembersAndSurvivesTheirRestore(t *testing.T) {
	files := foldertest.MergeSnapshots(snapshot{library + "/timeline": "0"}, foldertest.GenerateFiles(library+"/media/clip", 101))
	a, b := startPair(t, linux, files)
	a.stopSync()
	a.RemovePath(library + "/media")
	files[library+"/timeline"] = "autosave"
	a.WriteFile(library+"/timeline", "autosave")
	a.startSync()
	a.waitForStatus(apitype.FolderBlocked, "101 of its files")
	a.requireNoError(a.getFolder().Confirm(folder.DecisionRestore))
	expectFiles(files, a, b)
}

func TestBundleThatIsRenamedAndSavedKeepsItsPermanode(t *testing.T) {
	a, b := startPair(t, linux, snapshot{library + "/timeline": "0"})
	expected := a.getEntry(library).Permanode
	a.stopSync()
	a.RenamePath(library, "Final.fcpbundle")
	a.WriteFile("Final.fcpbundle/timeline", "final")
	a.startSync()
	expectFiles(snapshot{"Final.fcpbundle/timeline": "final"}, a, b)
	testutil.RequireEqual(t, expected, b.getEntry("Final.fcpbundle").Permanode)
}

func TestReusedMemberGetsNoNameThatWindowsReadsAsAPath(t *testing.T) {
	expected := snapshot{library + "/clip": "footage", library + "/timeline": "0"}
	a, b := startPair(t, windows, expected)
	b.disk.SetHook(func(operation, path string) error {
		if strings.Contains(path, `\`) {
			t.Errorf("the disk was asked for %s of %q", operation, path)
		}
		return nil
	})
	a.RenamePath(library+"/clip", library+`/..\clip`)
	b.waitForStatus(apitype.FolderBlocked, "cannot hold the name of member")
	testutil.RequireEqual(t, []snapshot{{"clip": "footage", "timeline": "0"}}, b.listLibraries())
}

func TestFormerVersionThatCannotBeRemovedIsReported(t *testing.T) {
	a, b := startPair(t, linux, snapshot{library + "/timeline": "0"})
	b.failOperation("Remove", ".pmesh-new-", syscall.EACCES)
	a.WriteFile(library+"/timeline", "AA")
	b.waitForStatus(apitype.FolderBlocked, ".pmesh-new-", "cannot be removed")
	b.disk.SetHook(nil)
	expectFiles(snapshot{library + "/timeline": "AA"}, a, b)
}

func TestSaveOfAPlainLibraryDoesNotPublishItsHeldDeletes(t *testing.T) {
	a, b := startPair(t, linux, foldertest.MergeSnapshots(snapshot{"Cut/timeline": "0"}, foldertest.GenerateFiles("Cut/media/clip", 101)))
	a.RenamePath("Cut", library)
	syncDevices(a, b)
	expected := foldertest.MergeSnapshots(a.readFiles(), snapshot{library + "/timeline": "autosave"})
	a.RemovePath(library + "/media")
	a.waitForStatus(apitype.FolderBlocked, "101")
	a.WriteFile(library+"/timeline", "autosave")
	// A later file that has been published shows that the save has been planned.
	for _, name := range []string{"first", "second"} {
		expected[name] = name
		a.WriteFile(name, name)
		testutil.WaitUntil(t, func() error { _, err := os.Stat(b.GetPath(name)); return err })
	}
	a.requireNoError(a.getFolder().Confirm(folder.DecisionRestore))
	expectContents(slices.Sorted(maps.Values(expected)), a, b)
}

func TestPausedCopyOfABundlePublishesNoPartOfIt(t *testing.T) {
	a, b := startPair(t, linux, snapshot{library + "/timeline": "0"})
	a.WriteFile(library+"/clip", "the rest of the copy")
	syncDevices(a, b)
	var violation error
	if versionCount := b.countVersions(library); versionCount > 1 {
		violation = fmt.Errorf("one copy gave %d versions", versionCount)
	}
	testutil.ExpectFailure(t, violation)
}

func TestLibraryThatFolderAddRenamesIsAConflict(t *testing.T) {
	a, b := startCarriedPair(t, true)
	a.putFile(library+"/timeline", "0")
	b.waitForClaimsOf(a)
	b.WriteFile(library+"/unknown", "local")
	b.addFolder("")
	syncDevices(a, b)
	var violation error
	if entry := b.getEntry(filepath.Dir(b.findPath("local"))); !entry.IsConflict {
		violation = fmt.Errorf("%q is not listed as a conflict", entry.Path)
	}
	testutil.ExpectFailure(t, violation)
}
