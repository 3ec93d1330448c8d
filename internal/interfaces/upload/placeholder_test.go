package upload_test

import (
	"errors"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPlaceholderCreatesNothingAndWithholdsTheVerdictUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	server, files := apitest.StartMesh(t, 1)[0], card{"clip.mov": "clip"}
	declaration := files.buildDeclaration("film/day/A001", 1)
	declaration.Placeholder = true
	_, err := server.DeclareUpload(t.Context(), declaration)
	testutil.RequireEqual(t, true, errors.Is(err, errcode.Invalid))

	declaration.Files = nil
	placeholderID := declareUpload(t, server, declaration).ID
	testutil.RequireEqual(t, "film/day/A001", requireState(t, server, placeholderID, true, apitype.VerdictPlaceholder).Path)
	_, err = server.GetEntry(t.Context(), "film/day", client.ListOptions{})
	testutil.RequireEqual(t, true, errors.Is(err, errcode.NotFound))

	id := files.uploadFiles(t, server, "film/day/A001", 1)
	verdict, err := server.WaitForVerdict(t.Context(), id, true, func(apitype.Verdict) {})
	testutil.RequireErrorIs(t, errcode.Conflict, err)
	testutil.RequireEqual(t, []string{placeholderID}, verdict.PlaceholderIDs)
	for _, expected := range []bool{false, true} {
		if expected {
			testutil.RequireNoError(t, server.ForgetUpload(t.Context(), placeholderID))
		}
		requirePathVerdict(t, server, "film/day", expected)
		verdict, err := server.GetVerdict(t.Context(), id, false)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, expected, verdict.SafeToErase)
	}
}

func TestPlaceholderFollowsADirectoryThatWasCreatedAfterIt(t *testing.T) {
	t.Parallel()
	server := apitest.StartMesh(t, 1)[0]
	id := declareUpload(t, server, apitype.UploadDeclaration{Path: "film/day1/A001", Source: "card", Placeholder: true}).ID
	otherID := card{"clip.mov": "clip"}.uploadFiles(t, server, "film/day1/B001", 1)
	moveEntry(t, server, "film/day1", "film/renamed")
	server = server.Restart()
	waitUntilSafe(t, server, otherID)
	requirePathVerdict(t, server, "film/renamed", false)
	testutil.RequireEqual(t, "film/renamed/A001", requireState(t, server, id, false, apitype.VerdictPlaceholder).Path)
}
