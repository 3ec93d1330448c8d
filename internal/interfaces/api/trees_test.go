package api_test

import (
	"archive/tar"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func buildArchive(t *testing.T, headers ...tar.Header) string {
	t.Helper()
	var archive strings.Builder
	writer := tar.NewWriter(&archive)
	for _, header := range headers {
		testutil.RequireNoError(t, writer.WriteHeader(&header))
		_, err := writer.Write([]byte(strings.Repeat("x", int(header.Size))))
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, writer.Close())
	return archive.String()
}

func TestImportTakesOrdinaryArchivesAndRefusesBadOnes(t *testing.T) {
	server := startPeer(t)
	archive := buildArchive(t, tar.Header{Name: "./"}, tar.Header{Name: "./implied/a", Size: 2000})
	for _, invalid := range []string{
		archive[:2048],
		buildArchive(t, tar.Header{Name: "../a"}),
		buildArchive(t, tar.Header{Name: "/a"}),
		buildArchive(t, tar.Header{Name: "a", Typeflag: tar.TypeLink, Linkname: "b"}),
	} {
		sendRaw(t, server, "PUT /v1/trees/film/day1", invalid).requireError(400, "invalid", "")
	}
	sendRaw(t, server, "GET /v1/entries/film", "").requireStatus(200, `"entries":[]`)
	for _, directory := range []string{"film/day1", "film"} {
		sendRaw(t, server, "PUT /v1/trees/"+directory, archive).requireStatus(200, `"file_count":1`, `"byte_count":2000`).requireClaim()
		testutil.RequireEqual(t, strings.Repeat("x", 2000), server.ReadFile(directory+"/implied/a"))
	}
}

func TestExportReportsDamageInsideTheStream(t *testing.T) {
	server := startPeer(t)
	server.WriteFile("film/a", "intact content")
	server.WriteFile("film/b", "damaged content")
	server = damageStoredBytes(server, "damaged content")
	archive, err := server.OpenTree(t.Context(), "film", client.ReadOptions{})
	testutil.RequireNoError(t, err)
	defer archive.Close()
	var names []string
	err = tarstream.Read(archive, func(member tarstream.Member) error {
		names = append(names, member.Name)
		return nil
	})
	testutil.RequireEqual(t, []string{"a"}, names)
	testutil.RequireEqual(t, true, errors.Is(err, apitype.CodeIncomplete))
	testutil.RequireContains(t, err.Error(), `"b"`)

	// Damage that is already known fails the export before its first byte.
	_, err = server.OpenTree(t.Context(), "film", client.ReadOptions{})
	testutil.RequireErrorIs(t, apitype.CodeIncomplete, err)
	testutil.RequireContains(t, err.Error(), `the content of "b" is incomplete on this peer`)
}

func TestImportSpansBatchesAndReportsTheFailureOfAnEarlyOne(t *testing.T) {
	server := startPeer(t)
	const fileCount = 5000
	headers := make([]tar.Header, fileCount)
	for index := range headers {
		headers[index] = tar.Header{Name: fmt.Sprintf("implied/%04d", index), Size: int64(index % 7)}
	}
	sendRaw(t, server, "PUT /v1/trees/film", buildArchive(t, headers...)).requireClaim()
	actualCount := 0
	for entry, err := range server.ListEntries(t.Context(), "film/implied", client.ListOptions{}) {
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, headers[actualCount], tar.Header{Name: "implied/" + entry.Name, Size: entry.Size})
		actualCount++
	}
	testutil.RequireEqual(t, fileCount, actualCount)

	headers[0] = tar.Header{Name: "implied/0000/"}
	sendRaw(t, server, "PUT /v1/trees/film", buildArchive(t, headers...)).requireError(409, "conflict", "0000")
}

func TestRefusalIsSentWhileTheUploadIsStalled(t *testing.T) {
	archive := buildArchive(t, tar.Header{Name: "a", Size: 3 << 20}, tar.Header{Name: "../b", Size: 2 << 20})
	connection := sendHeaders(t, startPeer(t), "PUT /v1/trees/film", fmt.Sprint("Content-Length: ", len(archive)+1))
	_, err := connection.Write([]byte(archive))
	testutil.RequireNoError(t, err)
	testutil.RequireContains(t, readStatusLine(t, connection), " 400 ")
}
