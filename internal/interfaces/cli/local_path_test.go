//go:build unix

package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestParentOfASymlinkIsThatOfItsTarget(t *testing.T) {
	runner := newRunner(t, apitest.StartMesh(t, 1)[0])
	root, err := filepath.EvalSymlinks(t.TempDir())
	testutil.RequireNoError(t, err)
	homeFiles := map[string]string{"clip.mov": "home", "Cut.fcpbundle/library": "home"}
	createLocalTree(t, root+"/home/day1", homeFiles)
	createLocalTree(t, root+"/raid", map[string]string{"day1/clip.mov": "raid", "work/Cut.fcpbundle/library": "edited"})
	testutil.RequireNoError(t, os.Symlink(root+"/raid/work", root+"/home/work"))
	t.Chdir(root + "/home/work")

	runner.requireSuccess("put", "../day1", "film/relative")
	runner.requireSuccess("put", root+"/home/work/../day1", "film/absolute")
	runner.requireSuccess("offload", root+"/home/work/../day1", "film/card", "--copies", "1")
	for _, directory := range []string{"relative", "absolute", "card"} {
		runner.requireOutput("raid", "cat", "film/"+directory+"/clip.mov")
	}
	runner.requireSuccess("put", "Cut.fcpbundle", "film/Cut.fcpbundle")
	runner.requireSuccess("get", "film/Cut.fcpbundle", "../day1/Cut.fcpbundle")
	runner.requireSuccess("get", "film/card/clip.mov", root+"/home/work/../day1/new/")
	requireLocalFiles(t, homeFiles, root+"/home/day1")
	requireLocalFiles(t, map[string]string{"clip.mov": "raid", "new/clip.mov": "raid", "Cut.fcpbundle/library": "edited"}, root+"/raid/day1")
	runner.requireFailure(3, "does not exist", "put", "absent/..", "film/other")
	testutil.RequireEqual(t, root+"/raid/synced", decodeResult[apitype.Folder](runner, "folder", "add", "film/relative", "../synced").Local)
}
