package api_test

import (
	"io"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestContentRouteServesRangesAndRefusesInvalidRequests(t *testing.T) {
	t.Parallel()
	server := apitest.StartMesh(t, 1)[0]
	content := apitest.GenerateContent(1, 1<<20)
	entry := server.WriteFile("film/clip", content)
	server.WriteFile("film/clip", "newer")
	for _, bounds := range [][2]int64{{0, 1}, {5000, 700_001}, {1<<20 - 1, 1 << 20}, {1 << 20, 1 << 20}} {
		stream, err := server.OpenContent(t.Context(), "film", entry, client.ContentOptions{Offset: bounds[0], Length: bounds[1] - bounds[0]})
		testutil.RequireNoError(t, err)
		actual, err := io.ReadAll(stream)
		stream.Close()
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, content[bounds[0]:bounds[1]], string(actual))
	}

	requireCode := func(expected errcode.Code, entry apitype.Entry, options client.ContentOptions) {
		t.Helper()
		_, err := server.OpenContent(t.Context(), "film", entry, options)
		testutil.RequireEqual(t, expected, errcode.Classify(err))
	}
	requireCode(errcode.Invalid, entry, client.ContentOptions{Offset: -1})
	requireCode(errcode.Invalid, entry, client.ContentOptions{Offset: 1, Length: entry.Size})
	requireCode(errcode.Invalid, apitype.Entry{}, client.ContentOptions{})
	entry.Size++
	requireCode(errcode.NotFound, entry, client.ContentOptions{})
}
