//go:build linux

package folder_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDeleteOfADirectoryCoversItsStoredSystemFilesAndReportsOthers(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"stills/1.jpg": "v1", "drafts/cut": "v2"})
	a.node.PutFile(a.project, "stills/.DS_Store", []byte("v3"))
	a.node.PutFile(a.project, "drafts/cut.tmp", []byte("v4"))
	a.RemovePath("stills")
	a.RemovePath("drafts")
	expectFiles(snapshot{"drafts": foldertest.Directory}, a, b)
	a.waitForStatus(apitype.FolderSynced, `the ignored entry "cut.tmp"`)
}

func TestPausedFolderDoesNotFollowAnotherDirectoryAtItsPath(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	a := newDevice(t, mesh.Nodes[0], mesh.CreateProject(projectName), linux)
	a.WriteFile("cut", "v1")
	a.addFolder("edit")
	a.scanFolder()
	a.stopSync()
	_, err := a.node.Namespace().Delete(t.Context(), a.project, "edit", namespace.DeleteOptions{IsRecursive: true})
	a.requireNoError(err)
	a.node.PutFile(a.project, "edit/mix", []byte("v2"))
	a.startSync()
	a.waitForStatus(apitype.FolderPaused, "was deleted")
	a.requireNoError(a.Compare(snapshot{"cut": "v1"}))
	_, err = a.manager.AddFolder(t.Context(), projectName, "edit", a.Root)
	testutil.RequireErrorText(t, "restore it or remove the folder", err)
}

func TestScanOfAPausedFolderFailsUntilItsFaultHasEnded(t *testing.T) {
	a, _ := startPair(t, linux, snapshot{"cut": "v1"})
	a.requireNoError(os.Rename(a.Root, a.Root+".unplugged"))
	a.waitForScan()
	testutil.RequireEqual(t, apitype.FolderPaused, a.getFolder().GetStatus().State)
	_, err := a.manager.AddFolder(t.Context(), projectName, "", a.Root)
	testutil.RequireErrorText(t, "the drive is missing", err)
	a.requireNoError(os.Rename(a.Root+".unplugged", a.Root))
	_, err = a.manager.AddFolder(t.Context(), projectName, "", a.Root)
	a.requireNoError(err)
	a.waitForScan()
	testutil.RequireEqual(t, "", a.getFolder().GetStatus().Reason)
}

func TestMoveThatAnUnwatchedScanMissesIsNoDelete(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"first/clip": "v1", "second/clip": "v2"})
	expected := map[string]namespace.Entry{"v1": a.getEntry("first/clip"), "v2": a.getEntry("second/clip")}
	a.stopSync()
	var listedPaths []string
	a.disk.SetHook(func(operation, path string) error {
		if operation == "ListNames" && path != "." {
			if listedPaths = append(listedPaths, path); len(listedPaths) == 2 {
				a.RenamePath(path+"/clip", fmt.Sprint(listedPaths[0], "/moved"))
			}
		}
		return nil
	})
	a.limits.MaxWatches = 1
	a.startSync()
	a.waitForStatus(apitype.FolderSynced)
	syncDevices(a, b)
	for content, entry := range expected {
		testutil.RequireEqual(t, entry.Permanode, b.getEntry(b.findPath(content)).Permanode)
	}
}
