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
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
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

func TestQuickRenameAndSaveRevivesNoVersionOfABundle(t *testing.T) {
	a, b := startPair(t, linux, snapshot{library + "/timeline": "0"})
	name := library
	for index, delay := range []time.Duration{0, 10 * time.Millisecond, 60 * time.Millisecond, 250 * time.Millisecond} {
		newName := fmt.Sprintf("Cut %d.fcpbundle", index)
		a.WriteFile(name+"/timeline", "before "+newName)
		time.Sleep(delay)
		a.RenamePath(name, newName)
		time.Sleep(delay)
		name = newName
		a.WriteFile(name+"/timeline", name)
		expectFiles(snapshot{name + "/timeline": name}, a, b)
	}
}

func TestConcurrentSavesOfALibraryWithATaggedMemberAreNotMixed(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"Cut/timeline": "0", "Cut/index": "0"})
	a.RenamePath("Cut", library)
	syncDevices(a, b)
	_, err := a.node.Namespace().UpdateMetadata(t.Context(), a.project, library+"/index", namespace.MetadataUpdate{AddTags: []string{"final"}})
	a.requireNoError(err)
	syncDevices(a, b)
	b.stopSync()
	a.WriteFile(library+"/timeline", "first")
	b.WriteFile(library+"/index", "second")
	b.startSync()
	syncDevices(a, b)
	libraries := a.listLibraries()
	slices.SortFunc(libraries, func(a, b snapshot) int { return strings.Compare(a["timeline"], b["timeline"]) })
	testutil.RequireEqual(t, []snapshot{{"timeline": "0", "index": "second"}, {"timeline": "first", "index": "0"}}, libraries)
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
	a.RenamePath(library+"/media", "../trash") // A removal that stalls would have its first part published.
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
	path := b.getEntry(filepath.Dir(b.findPath("local"))).Path
	listConflicts := func() (conflicts []string) {
		testutil.RequireNoError(t, a.node.Namespace().ListConflicts(t.Context(), a.project, func(conflict namespace.Conflict) error {
			conflicts = append(conflicts, fmt.Sprint(conflict.Kind, " ", conflict.Entry.Path, " ", conflict.OtherPath))
			return nil
		}))
		return conflicts
	}
	testutil.RequireEqual(t, []string{"partial_copy " + path + " " + library}, listConflicts())
	_, err := a.node.Namespace().Move(t.Context(), a.project, path, a.project, "second.fcpbundle", namespace.MoveOptions{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, nil, listConflicts())
}
