package api_test

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEntryLifecycleUsesTheDocumentedFields(t *testing.T) {
	server := startPeer(t)
	sendRaw(t, server, "GET /v1/entries/film", "").requireStatus(200, `"type":"directory"`, `"entries":[]`, `"tags":[]`, `"attributes":{}`)
	firstClaim := sendRaw(t, server, "PUT /v1/files/film/day1/a?mtime=2020-01-02T03:04:05.000000006Z", "first").requireStatus(200,
		`"name":"a"`, `"type":"file"`, `"permanode":"`, `"ref":"`, `"size":5`, `"mtime":"2020-01-02T03:04:05.000000006Z"`, `"conflict":false`, `"complete":true`,
	).requireClaim()
	sendRaw(t, server, "PATCH /v1/entries/film/day1/a", `{"add_tags":["b","a"],"attributes":{"k":"v","l":""}}`).requireClaim()
	sendRaw(t, server, "PATCH /v1/entries/film/day1/a", `{"add_tags":[],"remove_tags":["a"],"attributes":{"k":null}}`).requireClaim()
	second := server.WriteFile("film/day1/a", "second")
	sendRaw(t, server, "POST /v1/move", `{"source":"film/day1","destination":"film/week1/monday"}`).requireClaim()
	sendRaw(t, server, "GET /v1/entries/film/week1/monday/", "").requireStatus(200, `"tags":["b"],"attributes":{"l":""}`)
	sendRaw(t, server, "GET /v1/history/film/week1/monday/a", "").requireStatus(200,
		fmt.Sprintf(`{"versions":[{"claim":%q,"ref":%q,"author":"%s"`, second.Claim, second.Ref, server.Node.DeviceID()), `"timestamp":"`, firstClaim)
	testutil.RequireEqual(t, "first", sendRaw(t, server, "GET /v1/files/film/week1/monday/a?version="+firstClaim, "").body)

	sendRaw(t, server, "POST /v1/projects", `{"names":["archive"]}`).requireClaim()
	sendRaw(t, server, "POST /v1/move", `{"source":"film/week1","destination":"archive/week1"}`).requireClaim()
	sendRaw(t, server, "GET /v1/entries/film/week1", "").requireError(404, "not_found", "week1")
	testutil.RequireEqual(t, "second", server.ReadFile("archive/week1/monday/a"))
	sendRaw(t, server, "DELETE /v1/files/archive/week1?recursive=true", "").requireClaim()
	sendRaw(t, server, "GET /v1/entries/archive", "").requireStatus(200, `"entries":[]`)
	sendRaw(t, server, "GET /v1/entries/archive?deleted=true", "").requireStatus(200, `"name":"week1"`, `"deleted":true`)
	sendRaw(t, server, "PUT /v1/directories/archive/a/b", "").requireClaim()
	sendRaw(t, server, "GET /v1/entries/archive/a/b", "").requireStatus(200, `"type":"directory"`)
}

func TestStaleBaseKeepsTheNewerVersion(t *testing.T) {
	server := startPeer(t)
	base := server.WriteFile("film/a", "first").Claim
	server.WriteFile("film/a", "second")
	sendRaw(t, server, "DELETE /v1/files/film/a?base="+base, "").requireStatus(200)
	testutil.RequireEqual(t, "second", server.ReadFile("film/a"))
	sendRaw(t, server, "PUT /v1/files/film/a?base="+base, "third").requireClaim()
	sendRaw(t, server, "GET /v1/entries/film", "").requireStatus(200, `"name":"a"`, `"name":"a.conflict-`, `"conflict":true`)
	sendRaw(t, server, "GET /v1/conflicts/film/a", "").requireStatus(200, `"kind":"copy"`, `"real_path":"film/a"`)
	sendRaw(t, server, "GET /v1/conflicts/film/other", "").requireStatus(200, `{"conflicts":[]}`)
}

func TestPagesAndSearchResultsCoverEveryEntryOnce(t *testing.T) {
	server := startPeer(t)
	var expected, actual []string
	for index := range 25 {
		expected = append(expected, server.WriteFile(fmt.Sprintf("film/%02d", index), "").Name)
	}
	sendRaw(t, server, "GET /v1/entries/film?limit=7", "").requireStatus(200, `"next_cursor":"`)
	for entry, err := range server.ListEntries(t.Context(), "film", client.ListOptions{Limit: 7}) {
		testutil.RequireNoError(t, err)
		actual = append(actual, entry.Name)
	}
	testutil.RequireEqual(t, expected, actual)
	for limit, expectedCount := range map[int]int{0: 25, 4: 4} {
		paths := map[string]bool{}
		for entry, err := range server.FindEntries(t.Context(), "", client.Query{Limit: limit}) {
			testutil.RequireNoError(t, err)
			paths[entry.Path] = true
		}
		testutil.RequireEqual(t, expectedCount, len(paths))
	}
}
