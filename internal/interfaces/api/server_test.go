package api_test

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEveryRequestNeedsTheTokenAndTheSameOrigin(t *testing.T) {
	server := startPeer(t)
	for _, requestLine := range []string{"GET /v1/status", "GET /metrics", "GET /debug/pprof/heap", "GET /v1/events", "PUT /v1/files/film/a", "OPTIONS /v1/move"} {
		for _, header := range []string{
			"Authorization: ", "Authorization: Bearer", "Authorization: Bearer " + server.Token[1:], "Authorization: Basic " + server.Token,
			"Origin: http://other.test", "Origin: null", "Sec-Fetch-Site: cross-site", "Sec-Fetch-Site: same-site",
		} {
			response := sendRaw(t, server, requestLine, "", header)
			response.requireError(401, "unauthorized", "")
			testutil.RequireEqual(t, "", response.header.Get("Access-Control-Allow-Origin"))
		}
	}
	sendRaw(t, server, "GET /v1/files/film/a", "").requireError(404, "not_found", "")
	sendRaw(t, server, "GET /v1/status", "", "Authorization: bearer "+server.Token, "Origin: http://"+server.Address()).requireStatus(200)
	sendRaw(t, server, "GET /debug/pprof/goroutine?debug=1", "").requireStatus(200, "goroutine profile")
}

func TestBadRequestsNameTheCauseAndSaveNothing(t *testing.T) {
	server := startPeer(t)
	server.WriteFile("film/day1/a", "content")
	for _, invalid := range []struct{ requestLine, body, expectedMessage string }{
		{"PUT /v1/files//a", "", "PROJECT/PATH"},
		{"PUT /v1/files/film/day1/../b", "", ".."},
		{"PUT /v1/files/film/%2e%2e/b", "", ".."},
		{"PUT /v1/files/film/a%00b", "", "NUL"},
		{"PUT /v1/files/film/a%ffb", "", "UTF-8"},
		{"PUT /v1/files/film/b?base=123", "", "parameter base"},
		{"PUT /v1/files/film/b?base=%zz", "", "query string"},
		{"PUT /v1/files/film/b?mtime=01/02/2027", "", "parameter mtime"},
		{"PUT /v1/files/film/b?symlink=true", "", "empty"},
		{"GET /v1/files/film/day1/a?wait=5", "", "parameter wait"},
		{"DELETE /v1/files/film/day1?recursive=maybe", "", "parameter recursive"},
		{"GET /v1/entries/film?limit=-1", "", "parameter limit"},
		{"GET /v1/entries/film?cursor=!", "", "cursor"},
		{"GET /v1/find/film?type=socket", "", "parameter type"},
		{"GET /v1/events?type=aplied", "", "parameter type"},
		{"GET /v1/trees/film/day1/a", "", "not a directory"},
		{"PUT /v1/trees/film/day2", "not a tar stream", "tar"},
		{"GET /v1/blobs/abc", "", "hexadecimal"},
		{"PATCH /v1/entries/film/day1", `{"add_tag": ["a"]}`, "add_tag"},
		{"PATCH /v1/entries/film/day1", `{"add_tags": "a"}`, "add_tags"},
		{"PATCH /v1/entries/film/day1", `{"add_tags": ["a"]} {}`, "after its first value"},
		{"PATCH /v1/entries/film/day1", "{\"add_tags\": [\"\xff\"]}", "UTF-8"},
		{"POST /v1/move", `{"source": "film/day1"}`, "destination"},
		{"POST /v1/projects", `{}`, "names"},
		{"POST /v1/subscriptions", `{"projects": ["film"], "mode": "none"}`, "mode"},
		{"POST /v1/subscriptions", `{"all": true, "mode": "follow"}`, "field all"},
		{"POST /v1/invites", `{"expires": "0s"}`, "expires"},
		{"POST /v1/restore", `{"path": "film/day1", "at": "soon"}`, "field at"},
		{"POST /v1/revert", `{"device": "peer0"}`, "field since"},
		{"POST /v1/resolve", `{"path": "film/day1/a"}`, "field resolution"},
		{"POST /v1/wait", `{"timeout": "long"}`, "field timeout"},
	} {
		t.Log(invalid.requestLine)
		sendRaw(t, server, invalid.requestLine, invalid.body).requireError(400, "invalid", invalid.expectedMessage)
	}
	sendRaw(t, server, "POST /v1/files/film/a", "").requireError(405, "invalid", "GET or HEAD or PUT or DELETE")
	sendRaw(t, server, "GET /v1/filesystem", "").requireError(404, "not_found", "route")
	sendRaw(t, server, "PUT /v1/files/absent/a", "").requireError(404, "not_found", "absent")
	sendRaw(t, server, "DELETE /v1/files/film/day1", "").requireError(409, "conflict", "day1")
	sendRaw(t, server, "PUT /v1/files/film/day1", "").requireError(409, "conflict", "day1")
	sendRaw(t, server, "GET /v1/projects/film", "").requireStatus(200, `"claim_count":1,`)
}

func TestLimitsAreExact(t *testing.T) {
	server := startPeer(t)
	server.WriteFile("film/a", "")
	for _, limit := range []struct {
		maximum int
		send    func(filler string) rawResponse
	}{
		{1024, func(filler string) rawResponse { return sendRaw(t, server, "PUT /v1/files/film/"+filler, "") }},
		{256, func(filler string) rawResponse {
			return sendRaw(t, server, "PUT /v1/files/film"+strings.ReplaceAll(filler, "x", "/d"), "")
		}},
		{256, func(filler string) rawResponse {
			return sendRaw(t, server, "PATCH /v1/entries/film/a", `{"add_tags":["`+filler+`"]}`)
		}},
		{16384, func(filler string) rawResponse {
			return sendRaw(t, server, "PATCH /v1/entries/film/a", `{"attributes":{"k":"`+filler+`"}}`)
		}},
		{4096, func(filler string) rawResponse {
			return sendRaw(t, server, "PUT /v1/files/film/link?symlink=true", filler)
		}},
		{1 << 20, func(filler string) rawResponse {
			const body = `{"add_tags":["a"]}`
			return sendRaw(t, server, "PATCH /v1/entries/film/a", body+strings.Repeat(" ", len(filler)-len(body)))
		}},
	} {
		limit.send(strings.Repeat("x", limit.maximum)).requireClaim()
		limit.send(strings.Repeat("x", limit.maximum+1)).requireError(413, "too_large", fmt.Sprint(limit.maximum))
	}
}

func readStatusLine(t *testing.T, connection io.Reader) string {
	t.Helper()
	line, err := bufio.NewReader(connection).ReadString('\n')
	testutil.RequireNoError(t, err)
	return line
}

func TestOversizedFileIsRefusedBeforeItsBody(t *testing.T) {
	connection := sendHeaders(t, startPeer(t), "PUT /v1/files/film/a", fmt.Sprint("Content-Length: ", int64(16<<40+1)))
	testutil.RequireContains(t, readStatusLine(t, connection), " 413 ")
}

func TestClientThatSendsEverythingFirstStillGetsTheError(t *testing.T) {
	const size = 16 << 20
	connection := sendHeaders(t, startPeer(t), "POST /v1/move", fmt.Sprint("Content-Length: ", size))
	_, err := connection.Write(make([]byte, size))
	testutil.RequireNoError(t, err)
	testutil.RequireContains(t, readStatusLine(t, connection), " 413 ")
}
