//go:build linux

package folder_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localname"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestFileThatMovesOutOfAFolderWhichHasNotStartedKeepsItsTags(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	a, archive := newDevice(t, mesh.Nodes[0], mesh.CreateProject(projectName), linux), foldertest.Tree{Root: t.TempDir(), T: t}
	a.WriteFile("day1/clip", "v1")
	a.addFolder("ingest")
	a.scanFolder()
	a.addTag("ingest/day1/clip", "select")
	_, err := a.manager.AddFolder(t.Context(), projectName, "archive", archive.Root)
	a.requireNoError(err)
	a.stopSync()
	a.requireNoError(os.Rename(a.GetPath("day1/clip"), archive.GetPath("clip")))
	isPublished := make(chan struct{})
	defer close(isPublished)
	a.runBefore("ListNames", "day1", func() { <-isPublished })
	a.startSync()
	a.node.WaitForFile(a.project, "archive/clip", []byte("v1"))
	testutil.RequireEqual(t, []string{"select"}, a.getEntry("archive/clip").Tags)
}

func TestIncomingMoveTakesASubstituteBesideAFileThatCannotBePublished(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"retake": "v1"})
	a.failOperation("ReadFile", "interview", syscall.EIO)
	a.WriteFile("interview", "v2")
	a.waitForStatus(apitype.FolderBlocked, "interview")
	b.RenamePath("retake", "interview")
	b.scanFolder()
	b.WriteFile("retake", "v3")
	a.waitForFiles(snapshot{"interview": "v2", localname.FormatSubstitute("interview"): "v1", "retake": "v3"})
	a.disk.SetHook(nil)
	expectContents([]string{"v1", "v2", "v3"}, a, b)
}

func TestDeleteIsPublishedWhileTheRenameOfItsDirectoryIsRefused(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"day1/clip": "v1", "day1/take": "v2"})
	a.failOperation("Rename", "monday", syscall.EACCES)
	b.RenamePath("day1", "monday")
	a.waitForStatus(apitype.FolderBlocked, syscall.EACCES.Error())
	a.RemovePath("day1/take")
	b.waitForFiles(snapshot{"monday/clip": "v1"})
}

func TestFullDiskDoesNotMakeANameInvalid(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"why": "v1"})
	a.failOperation("CreateFile", "", syscall.ENOSPC)
	b.RenamePath("why", "why?")
	a.waitForStatus(apitype.FolderBlocked, syscall.ENOSPC.Error())
	a.disk.SetHook(nil)
	expectFiles(snapshot{"why?": "v1"}, a, b)
}
