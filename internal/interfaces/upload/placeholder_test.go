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

	waitUntilSafe(t, server, files.uploadFiles(t, server, "film/day/A001", 1))
	for _, expected := range []bool{false, true} {
		if expected {
			testutil.RequireNoError(t, server.ForgetUpload(t.Context(), placeholderID))
		}
		list, err := server.ListVerdicts(t.Context(), "film/day")
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, expected, list.SafeToErase)
	}
}
