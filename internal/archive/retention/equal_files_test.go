package retention_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEvictedFileIsNotConfirmedThroughAnEqualFileOfItsClaim(t *testing.T) {
	devices := startMesh(t, 2, 0, 1, nil)
	clip := apitest.GenerateContent(1, 50_000)
	devices[0].ImportFiles("film", "masters/clip", clip, "scratch/clip", clip)
	testutil.RequireEqual(t, devices[0].getEntry("film/masters/clip").Claim, devices[0].getEntry("film/scratch/clip").Claim)
	syncAll(devices)
	testutil.RequireNoError(t, devices[0].evict("film/masters"))
	expectRefusal(t, devices[1].evict("film/masters"), "has evicted its copy")
	devices[1].expectCopies("film/masters", 1)
	devices[1].expectCopies("film/scratch", 2)
}

func TestAuthorCountsButDoesNotConfirmAfterItsFileIsMovedOntoAnother(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, author := devices[0], devices[1]
	author.WriteFile("film/take", apitest.GenerateContent(1, 50_000))
	syncAll(devices)
	for _, paths := range [][2]string{{"film/take", "film/select"}, {"film/select", "film/final"}} {
		keeper.WriteFile(paths[1], "")
		keeper.move(paths[0], paths[1])
		syncAll(devices)
		keeper.expectCopies(paths[1], 2)
		expectRefusal(t, keeper.evict(paths[1]), "has only a pinned copy")
	}
}
