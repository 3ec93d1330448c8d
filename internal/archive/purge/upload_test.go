package purge_test

import (
	"archive/tar"
	"bytes"
	"errors"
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

// saveTreeAgainDuringPurge returns a purge of film/x, and keepers of which the last has concurrently repeated the put of film/x/clip.
func saveTreeAgainDuringPurge(t *testing.T) (id string, devices []*device) {
	_, devices = startMesh(t, 3)
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	testutil.RequireNoError(t, writer.WriteHeader(&tar.Header{Name: "clip", Mode: 0o644, Size: int64(len(generateClip(1))), ModTime: time.Unix(1e9, 0)}))
	_, err := writer.Write([]byte(generateClip(1)))
	testutil.RequireNoError(t, errors.Join(err, writer.Close()))
	_, err = devices[0].PutTree(t.Context(), "film/x", bytes.NewReader(archive.Bytes()))
	testutil.RequireNoError(t, err)
	syncAll(devices...)
	devices[0].Stop()
	devices[1].Stop()
	_, err = devices[2].PutTree(t.Context(), "film/x", &archive)
	testutil.RequireNoError(t, err)
	devices[2].Stop()
	devices[0].restart()
	devices[1].restart()
	id = devices[0].purgePath("film/x").ID
	finishPurge(id, devices...)
	syncAll(devices...)
	return id, devices
}

func TestUnchangedFileOfATreeSurvivesAConcurrentPurge(t *testing.T) {
	_, devices := saveTreeAgainDuringPurge(t)
	testutil.RequireEqual(t, []string{"film/x/clip"}, devices[0].getLastPurge().Survivors)
	for _, d := range devices {
		d.waitForFile("film/x/clip", generateClip(1))
	}
}

func TestPruneErasesAReplacedVersionThatSurvivedAPurge(t *testing.T) {
	id, devices := saveTreeAgainDuringPurge(t)
	testutil.RequireEqual(t, 0, devices[0].pruneAll().VersionCount)
	devices[0].WriteFile("film/x/clip", generateClip(2))
	syncAll(devices...)
	plan := devices[0].pruneAll()
	testutil.RequireEqual(t, 1, plan.VersionCount)
	finishPurge(plan.ID, devices...)
	requireErased(generateClip(1), devices...)
	testutil.RequireEqual(t, 0, devices[0].pruneAll().VersionCount)
	for _, d := range devices {
		d.endDelay()
		d.waitForState(id, apitype.PurgeDeleted, "")
		d.waitForState(plan.ID, apitype.PurgeDeleted, "")
		d.waitForFile("film/x/clip", generateClip(2))
	}
}
