package purge_test

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestConcurrentUploadOfStoredFilesSurvivesUntilItIsPurgedToo(t *testing.T) {
	_, devices := startMesh(t, 3)
	administrator, laptop := devices[0], devices[2]
	clips := map[string]string{"kept": generateClip(1), "moved": generateClip(2), "deleted": generateClip(3)}
	declaration := apitype.UploadDeclaration{Path: "film/x", Source: "card", CopyCount: 1}
	for name, content := range clips {
		declaration.Files = append(declaration.Files, apitype.DeclaredFile{Path: name, Size: int64(len(content)), Ref: administrator.WriteFile("film/x/"+name, content).Ref})
	}
	syncAll(devices...)
	for name, content := range clips {
		laptop.waitForFile("film/x/"+name, content)
	}
	administrator.Stop()
	devices[1].Stop()
	_, err := laptop.DeclareUpload(t.Context(), declaration)
	testutil.RequireNoError(t, err)
	laptop.movePath("film/x/moved", "film/x/renamed")
	laptop.deletePath("film/x/deleted")
	laptop.Stop()

	administrator.restart()
	devices[1].restart()
	id := administrator.purgePath("film/x").ID
	finishPurge(id, administrator)
	finishPurge(id, laptop, devices[1])
	syncAll(devices...)
	_, err = laptop.Restore(t.Context(), apitype.RestoreRequest{Path: "film/x/deleted"})
	testutil.RequireNoError(t, err)
	for _, d := range devices {
		d.waitForFile("film/x/kept", clips["kept"])
		d.waitForFile("film/x/renamed", clips["moved"])
		d.waitForFile("film/x/deleted", clips["deleted"])
		d.restartWithDelay(time.Hour)
	}
	testutil.RequireEqual(t, []string{"film/x/deleted", "film/x/kept", "film/x/renamed"}, administrator.getLastPurge().Survivors)

	id = administrator.purgePath("film/x").ID
	syncAll(devices...)
	requireStored(clips["kept"], devices...)
	finishPurge(id, devices...)
	requireErased(clips["kept"]+clips["moved"]+clips["deleted"], devices...)
}
