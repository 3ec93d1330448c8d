package api_test

import (
	"archive/tar"
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	pastDate   = "Sat, 01 Jan 2000 00:00:00 GMT"
	futureDate = "Fri, 01 Jan 2100 00:00:00 GMT"
)

func TestMutationsCheckPreconditions(t *testing.T) {
	server := startPeer(t)
	var emptyArchive strings.Builder
	testutil.RequireNoError(t, tar.NewWriter(&emptyArchive).Close())
	sendRaw(t, server, "PUT /v1/trees/film/cut.fcpbundle?bundle=true", emptyArchive.String()).requireClaim()
	for _, directory := range []string{"film/plain", "film/cut.fcpbundle"} {
		file := "/v1/files/" + directory + "/a"
		sendRaw(t, server, "PUT "+file, "0", "If-Match: *").requireStatus(412)
		sendRaw(t, server, "DELETE "+file, "", "If-Match: *").requireStatus(404)
		sendRaw(t, server, "PUT "+file, "1", "If-None-Match: *").requireClaim()
		staleTag := sendRaw(t, server, "HEAD "+file, "").header.Get("ETag")
		currentTag := sendRaw(t, server, "PUT "+file+"?mtime=1990-01-01", "2", `If-Match: "a,b", `+staleTag).requireStatus(200).header.Get("ETag")
		for _, header := range []string{
			"If-Match: " + staleTag, "If-Match: W/" + currentTag, "If-None-Match: *", "If-None-Match: W/" + currentTag, "If-Unmodified-Since: " + pastDate,
		} {
			sendRaw(t, server, "PUT "+file, "3", header).requireStatus(412)
			sendRaw(t, server, "DELETE "+file, "", header).requireStatus(412)
		}
		sendRaw(t, server, "PUT "+file, "3", "If-Unmodified-Since: yesterday").requireStatus(400)
		testutil.RequireEqual(t, "2", sendRaw(t, server, "GET "+file, "").body)
		sendRaw(t, server, "PUT "+file, "2", "If-Unmodified-Since: "+futureDate, "If-None-Match: "+staleTag).requireClaim()
		sendRaw(t, server, "DELETE "+file, "", "If-Match: "+currentTag, "If-Unmodified-Since: "+pastDate).requireClaim()

		createDirectory := "PUT /v1/directories/" + directory + "/d"
		sendRaw(t, server, createDirectory, "", "If-Match: *").requireStatus(412)
		sendRaw(t, server, createDirectory, "", "If-None-Match: *").requireClaim()
		sendRaw(t, server, createDirectory, "", "If-None-Match: *").requireStatus(412)
		sendRaw(t, server, "DELETE /v1/files/"+directory+"?recursive=true", "", "If-Match: "+currentTag).requireStatus(412)
	}
}

func TestPreconditionIsCheckedAgainAfterTheUpload(t *testing.T) {
	server := startPeer(t)
	connection := sendHeaders(t, server, "PUT /v1/files/film/a", "If-None-Match: *\r\nExpect: 100-continue\r\nContent-Length: 4")
	reader := bufio.NewReader(connection)
	testutil.RequireContains(t, readStatusLine(t, reader), " 100 ")
	readStatusLine(t, reader)
	server.WriteFile("film/a", "first")
	_, err := io.WriteString(connection, "late")
	testutil.RequireNoError(t, err)
	testutil.RequireContains(t, readStatusLine(t, reader), " 412 ")
	sendRaw(t, server, "GET /v1/projects/film", "").requireStatus(200, `"claim_count":1,`)
}

func TestReadsCheckPreconditions(t *testing.T) {
	server := startPeer(t)
	server.WriteFile("film/a", "content")
	tag := sendRaw(t, server, "HEAD /v1/files/film/a", "").header.Get("ETag")
	for _, target := range []string{"/v1/files/film/a", "/v1/entries/film", "/v1/find/film", "/v1/trees/film", "/v1/status"} {
		for _, method := range []string{"GET ", "HEAD "} {
			sendRaw(t, server, method+target, "", `If-Match: "stale"`).requireStatus(412)
			sendRaw(t, server, method+target, "", "If-None-Match: *").requireStatus(304)
			sendRaw(t, server, method+target, "", "If-Match: *", `If-None-Match: "stale"`).requireStatus(200)
		}
	}
	sendRaw(t, server, "GET /v1/files/film/a", "", "If-Unmodified-Since: "+pastDate).requireStatus(412)
	testutil.RequireEqual(t, tag, sendRaw(t, server, "GET /v1/files/film/a", "", "If-None-Match: "+tag).requireStatus(304).header.Get("ETag"))
	sendRaw(t, server, "GET /v1/files/film/a", "", "Range: bytes=0-1", "If-Range: "+tag).requireStatus(206)
	sendRaw(t, server, "GET /v1/files/film/a", "", "Range: bytes=0-1", `If-Range: "stale"`).requireStatus(200, "content")
	sendRaw(t, server, "GET /v1/files/film/a", "", "Range: frames=0-1").requireStatus(200, "content")
	sendRaw(t, server, "HEAD /v1/files/film/a", "", "Range: bytes=0-1").requireStatus(200)
}
