package api_test

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func openRoute(t *testing.T, server *apitest.Server, route string) io.Reader {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+server.Address()+route, nil)
	testutil.RequireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+server.Token)
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	testutil.RequireEqual(t, http.StatusOK, response.StatusCode)
	return response.Body
}

func TestListingIsSortedNaturallyAndPaged(t *testing.T) {
	t.Parallel()
	server := apitest.StartMesh(t, 1)[0]
	for path, content := range map[string]string{"Take 10": "1", "take 9": "333", "take 010b": "4444", "take 00.mov": "", "été": "22", "zoo/child": "55555"} {
		server.WriteFile("film/"+path, content)
	}
	for query, expected := range map[string]string{
		"":                          "zoo,été,take 00.mov,take 9,Take 10,take 010b",
		"sort=size&descending=true": "zoo,take 010b,take 9,été,Take 10,take 00.mov",
		"limit=2&offset=1":          "été,take 00.mov",
		"limit=2&offset=99":         "Take 10,take 010b",
		"limit=2&around=take+9":     "take 00.mov,take 9",
	} {
		var listing apitype.Listing
		testutil.RequireNoError(t, json.NewDecoder(openRoute(t, server, "/v1/listing/film?"+query)).Decode(&listing))
		var names []string
		for _, entry := range listing.Entries {
			names = append(names, entry.Name)
		}
		testutil.RequireEqual(t, expected, strings.Join(names, ","))
		testutil.RequireEqual(t, []int{1, 5, 10}, []int{listing.DirectoryCount, listing.FileCount, int(listing.ByteCount)})
	}
}

func TestTreeIsLimitedToIncludedEntries(t *testing.T) {
	t.Parallel()
	server := apitest.StartMesh(t, 1)[0]
	for _, path := range []string{"a", "b", "c/d", "e/f", "e/g"} {
		server.WriteFile("film/day/"+path, path)
	}
	var bundle bytes.Buffer
	writer := tar.NewWriter(&bundle)
	testutil.RequireNoError(t, writer.WriteHeader(&tar.Header{Name: "cut.fcpbundle/member"}))
	testutil.RequireNoError(t, writer.Close())
	_, err := server.PutTree(t.Context(), "film/day", &bundle)
	testutil.RequireNoError(t, err)
	var names []string
	archive := tar.NewReader(openRoute(t, server, "/v1/trees/film/day?include=a&include=c&include=cut.fcpbundle&include=e/g"))
	for header, err := archive.Next(); err != io.EOF; header, err = archive.Next() {
		testutil.RequireNoError(t, err)
		names = append(names, header.Name)
	}
	testutil.RequireEqual(t, []string{"a", "c/", "c/d", "cut.fcpbundle/", "cut.fcpbundle/member", "e/g"}, names)
}
