package cli_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestWaitCoversWhatOneFolderSendsToAnotherOfTheDevice(t *testing.T) {
	runner := startRunners(t, 1)[0]
	shuttle, work := foldertest.Tree{Root: t.TempDir(), T: t}, foldertest.Tree{Root: t.TempDir(), T: t}
	runner.requireSuccess("folder", "add", "film", shuttle.Root)
	runner.requireSuccess("folder", "add", "film", work.Root)
	runner.requireSuccess("wait")
	files := foldertest.Snapshot{"clip": string(testutil.GenerateBytes(1, 40<<20))}
	work.WriteFiles(files)
	runner.requireSuccess("wait")
	testutil.RequireNoError(t, shuttle.Compare(files))
}
