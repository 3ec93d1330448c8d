package purge_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPurgeOfAConflictCopyCoversTheEarlierVersionsOfItsSide(t *testing.T) {
	_, devices := startMesh(t, 1)
	d := devices[0]
	base := d.WriteFile("film/a.mov", generateClip(1))
	d.WriteFile("film/a.mov", generateClip(2))
	side := d.WriteFile("film/a.mov", generateClip(3))
	_, err := d.PutFile(t.Context(), "film/a.mov", strings.NewReader(generateClip(4)), client.PutOptions{Base: base.Claim})
	testutil.RequireNoError(t, err)
	finishPurge(d.purgePath("film/a.conflict-"+side.Ref[:12]+".mov").ID, d)
	requireErased(generateClip(2)+generateClip(3), d)
	requireStored(generateClip(1), d)
	d.waitForFile("film/a.mov", generateClip(4))
}

func TestPurgeOfAConflictCopyThatIsAMergeCoversItsInputs(t *testing.T) {
	_, devices := startMesh(t, 2)
	d, secret := devices[0], "a line that must not remain anywhere\n"
	devices[1].Stop()
	base := d.WriteFile("film/notes.txt", "one\n"+secret+"three\n")
	for _, text := range []string{"ONE\n" + secret + "three\n", "one\n" + secret + "THREE\n"} {
		_, err := d.PutFile(t.Context(), "film/notes.txt", strings.NewReader(text), client.PutOptions{Base: base.Claim})
		testutil.RequireNoError(t, err)
	}
	merged := "ONE\n" + secret + "THREE\n"
	d.waitForFile("film/notes.txt", merged)
	d.Stop()
	devices[1].restart()
	devices[1].WriteFile("film/notes.txt", generateClip(1))
	d.restart()
	syncAll(devices...)
	copyPath := "film/notes.conflict-" + tree.ComputeChunkRoot([]byte(merged)).Ref.String()[:12] + ".txt"
	finishPurge(d.purgePath(copyPath).ID, d)
	d.requireUnlisted(copyPath)
	requireErased(secret, d)
}

func TestPurgeCoversTheVersionsOfAnEarlierPurge(t *testing.T) {
	_, devices := startMesh(t, 1)
	d := devices[0]
	d.WriteFile("film/x/a", generateClip(1))
	d.WriteFile("film/x/b", generateClip(2))
	firstID := d.purgePath("film/x/a").ID
	secondID := d.purgePath("film/x").ID
	d.cancelPurge(firstID)
	d.requireUnlisted("film/x/a")
	finishPurge(secondID, d)
	requireErased(generateClip(1), d)
	testutil.RequireEqual(t, "", d.purgePath("film/x").ID)
}

// startWithFullDisk returns two keepers of film/a. The disk of d has no free byte.
func startWithFullDisk(t *testing.T) (author, d *device) {
	_, devices := startMesh(t, 3)
	d, disk := devices[1], faultfs.New()
	disk.SetCapacity(1 << 30)
	d.Stop()
	d.Node.WipeStore()
	d.Node.Options.FS = disk
	d.endDelay()
	devices[0].WriteFile("film/a", apitest.GenerateContent(1, 6<<20))
	syncAll(devices...)
	disk.SetCapacity(disk.CountUsedBytes())
	t.Cleanup(func() { disk.SetCapacity(1 << 30) })
	return devices[0], d
}

func TestDeviceWithAFullDiskHidesAndErasesPurgedFiles(t *testing.T) {
	author, d := startWithFullDisk(t)
	author.WriteFile("film/refused", "")
	d.waitForState(author.purgePath("film/a").ID, apitype.PurgeDeleted, "")
	d.requireUnlisted("film/a")
}

func TestPurgeOfAConflictCopyIsNotDivertedByADeletedFileWithItsName(t *testing.T) {
	_, devices := startMesh(t, 1)
	d := devices[0]
	base := d.WriteFile("film/a.mov", generateClip(1))
	copyPath := "film/a.conflict-" + d.WriteFile("film/a.mov", generateClip(2)).Ref[:12] + ".mov"
	d.WriteFile(copyPath, generateClip(3))
	d.deletePath(copyPath)
	_, err := d.PutFile(t.Context(), "film/a.mov", strings.NewReader(generateClip(4)), client.PutOptions{Base: base.Claim})
	testutil.RequireNoError(t, err)
	d.waitForFile(copyPath, generateClip(2))
	finishPurge(d.purgePath(copyPath).ID, d)
	requireErased(generateClip(2)+generateClip(3), d)
	d.waitForFile("film/a.mov", generateClip(4))
}

func TestPurgeOfARenamedFileCoversTheAddThatItsConflictDiscarded(t *testing.T) {
	_, devices := startMesh(t, 2)
	d, other := devices[0], devices[1]
	d.WriteFile("film/a", generateClip(0))
	d.deletePath("film/a")
	syncAll(devices...)
	other.Stop()
	d.WriteFile("film/b", generateClip(1))
	d.movePath("film/b", "film/a")
	d.Stop()
	other.restart()
	other.WriteFile("film/c", generateClip(2))
	other.movePath("film/c", "film/a")
	d.restart()
	syncAll(devices...)
	for conflict, err := range d.ListConflicts(t.Context(), "film") {
		testutil.RequireNoError(t, err)
		_, err = d.ResolveConflict(t.Context(), apitype.ResolveRequest{Path: conflict.Path, Resolution: apitype.ResolutionDiscard})
		testutil.RequireNoError(t, err)
	}
	d.movePath("film/a", "film/renamed")
	d.WriteFile("film/a", generateClip(3))
	d.deletePath("film/a")
	finishPurge(d.purgePath("film/renamed").ID, d)
	requireStored(generateClip(0), d)
	requireStored(generateClip(3), d)
	list, err := d.Node.Purges().QueryPurges(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "[film/a]", fmt.Sprint(list.Purges[0].Survivors))
	testutil.ExpectFailure(t, d.checkErased(generateClip(1)+generateClip(2)))
}

func TestPurgeOfARenamedFileSparesADeletedFileAtItsFormerPath(t *testing.T) {
	_, devices := startMesh(t, 1)
	d := devices[0]
	d.WriteFile("film/shoot/a", generateClip(1))
	d.WriteFile("film/incoming/a", generateClip(2))
	d.deletePath("film/shoot")
	d.movePath("film/incoming", "film/shoot")
	d.movePath("film/shoot/a", "film/withdrawn")
	finishPurge(d.purgePath("film/withdrawn").ID, d)
	requireStored(generateClip(1), d)
	requireErased(generateClip(2), d)
}

func TestPurgeOfADatabaseNamesItsStoredLog(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := devices[0]
	// A log that is older than the database is not paired with it, so the purge does not select it.
	d.Node.PutFile(mesh.project, "log.db-wal", []byte("\x37\x7f\x06\x82"+generateClip(2)))
	d.Node.PutFile(mesh.project, "log.db", []byte("text"))
	d.Node.PutFile(mesh.project, "log.db", []byte(("SQLite format 3\x00" + generateClip(1))[:4096]))
	d.Node.PutFile(mesh.project, "log.db-journal", []byte("an unrelated text file with the name of a journal"))
	id := d.purgePath("film/log.db").ID
	testutil.RequireEqual(t, []string{"film/log.db-wal"}, d.getLastPurge().Survivors)
	finishPurge(id, d)
	testutil.RequireEqual(t, []string{"film/log.db-wal"}, d.getLastPurge().Survivors)
	d.purgePath("film/log.db-wal")
	purges, err := d.Node.Purges().QueryPurges(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 0, len(purges.Purges[1].Survivors))
}
