package purge_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestFolderOfAFollowerRegainsAFileThatItsDeviceHadErased(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	administrator, editor, directory := devices[0], mesh.addDevice(apitype.ModeFollow, false), t.TempDir()
	administrator.Node.PutFile(mesh.project, "a.mov", []byte(generateClip(1)))
	_, err := editor.AddFolder(t.Context(), "film", directory)
	testutil.RequireNoError(t, err)
	waitForLocalNames(t, directory, "a.mov")
	id := administrator.purgePath("film/a.mov").ID
	finishPurge(id, editor)
	waitForLocalNames(t, directory)
	administrator.cancelPurge(id)
	waitForLocalNames(t, directory, "a.mov")
}
