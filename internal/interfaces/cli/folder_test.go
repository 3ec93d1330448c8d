package cli_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestFolderCommands(t *testing.T) {
	runner := startRunners(t, 1)[0]
	tree, files := foldertest.Tree{Root: filepath.Join(t.TempDir(), "edit"), T: t}, foldertest.GenerateFiles("day1/clip", 101)
	for range 2 {
		testutil.RequireContains(t, runner.requireSuccess("folder", "add", "film/edit/", tree.Root+string(filepath.Separator)), "keeps the whole project: 0 B")
	}
	tree.WriteFiles(files)
	runner.requireSuccess("wait")
	runner.requireOutput(files["day1/clip7"], "cat", "film/edit/day1/clip7")
	runner.requireFailure(1, "nothing to confirm", "folder", "confirm", tree.Root)

	tree.RenamePath("day1", "../trash")
	testutil.WaitUntil(t, func() error {
		if actual := decodeResult[apitype.Folder](runner, "folder", "rescan", tree.Root); actual.HeldDeleteCount != len(files) {
			return fmt.Errorf("expected %d held deletes, actual %+v", len(files), actual)
		}
		return nil
	})
	testutil.RequireContains(t, runner.requireSuccess("status"), "film/edit", "blocked", "101 files were deleted")
	runner.requireFailure(4, "timed out", "wait", "--timeout", "200ms")
	runner.requireSuccess("folder", "confirm", tree.Root)
	runner.requireSuccess("wait")
	testutil.RequireContains(t, runner.requireSuccess("ls", "--deleted", "film/edit"), "day1")
	runner.requireSuccess("restore", "film/edit/day1")
	runner.requireSuccess("wait")

	runner.requireSuccess("folder", "remove", tree.Root)
	runner.server.Restart()
	testutil.RequireEqual(t, []apitype.Folder{}, decodeResult[apitype.FolderList](runner, "folder", "list").Folders)
	testutil.RequireNoError(t, tree.Compare(files))
}

func TestFolderAddRefusesBadPaths(t *testing.T) {
	runner := startRunners(t, 1)[0]
	tree := foldertest.Tree{Root: t.TempDir(), T: t}
	tree.WriteFile("file", "v1")
	runner.server.WriteFile("film/file", "v2")
	runner.requireSuccess("folder", "add", "film", tree.GetPath("synced"))
	runner.requireFailure(1, "overlaps the synced folder", "folder", "add", "film/other", tree.GetPath("synced"))
	runner.requireFailure(1, "overlaps the synced folder", "folder", "add", "film", tree.GetPath("synced/inner"))
	runner.requireFailure(1, "overlaps the synced folder", "folder", "add", "film", tree.Root)
	runner.requireFailure(1, "the peer's own directory", "folder", "add", "film", filepath.Dir(runner.directory))
	runner.requireFailure(1, "is not a directory", "folder", "add", "film/file", tree.GetPath("new"))
	runner.requireFailure(1, "cannot be a folder", "folder", "add", "film", tree.GetPath("file"))
	runner.requireFailure(2, "LOCAL is empty", "folder", "add", "film", "")
	runner.requireFailure(3, "does not exist", "folder", "add", "absent", tree.GetPath("new"))
	runner.requireFailure(3, "not a synced folder", "folder", "remove", tree.Root)
}

func TestRescanOfAPausedFolderFails(t *testing.T) {
	runner := startRunners(t, 1)[0]
	tree := foldertest.Tree{Root: filepath.Join(t.TempDir(), "edit"), T: t}
	runner.requireSuccess("folder", "add", "film/edit", tree.Root)
	runner.requireSuccess("wait")
	runner.requireSuccess("rm", "-r", "film/edit")
	runner.requireFailure(1, "was deleted", "folder", "rescan", tree.Root)
}
