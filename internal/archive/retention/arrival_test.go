package retention_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestArrivingClaimIsMatchedWithThePins(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, follower := devices[0], devices[1]
	keeper.WriteFile("film/day1/clip", "pinned")
	keeper.WriteFile("film/day2/clip", "not pinned")
	syncAll(devices)
	follower.pin("film/day1")
	getPermanode := func(path string) blob.Ref {
		permanode, err := blob.ParseRef(follower.getEntry(path).Permanode)
		testutil.RequireNoError(t, err)
		return permanode
	}
	placeEntry := func(permanode, parent blob.Ref) claim.Operation {
		return claim.Operation{Permanode: permanode, Key: claim.KeyLocation, Value: claim.Location{Parent: parent, Name: "new"}.Encode()}
	}
	isPinned := func(permanode blob.Ref, operations ...claim.Operation) bool {
		project := claim.ComputeProjectID(follower.Node.Catalog().MeshID(), "film")
		return follower.Node.Retention().IsPinnedOnArrival(&claim.Claim{Body: claim.Body{Project: project, Operations: operations}}, permanode)
	}
	file, directory := blob.Ref{1}, blob.Ref{2}
	for path, expected := range map[string]bool{"film/day1": true, "film/day2": false} {
		testutil.RequireEqual(t, expected, isPinned(getPermanode(path+"/clip")))
		testutil.RequireEqual(t, expected, isPinned(file, placeEntry(file, getPermanode(path))))
		testutil.RequireEqual(t, expected, isPinned(file, placeEntry(file, directory), placeEntry(directory, getPermanode(path))))
	}
	testutil.RequireEqual(t, false, isPinned(file, placeEntry(file, directory), placeEntry(directory, file)))
}
