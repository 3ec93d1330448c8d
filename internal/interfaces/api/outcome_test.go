package api_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// createConflict returns the entries of the conflict copy and of the primary version of film/cut.
func createConflict(t *testing.T, server *apitest.Server) (conflictCopy, primary apitype.Entry) {
	base := server.WriteFile("film/cut", "base")
	server.WriteFile("film/cut", "copy")
	testutil.RequireNoError(t, json.Unmarshal([]byte(sendRaw(t, server, "PUT /v1/files/film/cut?base="+base.Claim, "primary").body), &primary))
	var listed struct{ Conflicts []apitype.Entry }
	testutil.RequireNoError(t, json.Unmarshal([]byte(sendRaw(t, server, "GET /v1/conflicts", "").body), &listed))
	return listed.Conflicts[0], primary
}

func TestStalePreconditionsChangeNothing(t *testing.T) {
	server := startPeer(t)
	conflictCopy, primary := createConflict(t, server)
	other := server.WriteFile("film/other", "other")
	before := sendRaw(t, server, "GET /v1/entries/film", "").body
	for _, stale := range []string{fmt.Sprintf(`"base":%q`, other.Claim), fmt.Sprintf(`"permanode":%q`, other.Permanode)} {
		for requestLine, fields := range map[string]string{
			"POST /v1/move":              `"source":"film/cut","destination":"film/new"`,
			"POST /v1/restore":           `"path":"film/cut"`,
			"POST /v1/resolve":           fmt.Sprintf(`"path":%q,"resolution":"keep"`, conflictCopy.Path),
			"PATCH /v1/entries/film/cut": `"add_tags":["select"]`,
		} {
			sendRaw(t, server, requestLine, "{"+fields+","+stale+"}").requireError(409, "conflict", "cut")
		}
	}
	sendRaw(t, server, "DELETE /v1/files/film/cut?permanode="+other.Permanode, "").requireError(409, "conflict", "another entry")
	sendRaw(t, server, "POST /v1/move", `{"source":"film/cut","destination":"film/other","exclusive":true}`).requireError(409, "conflict", "exists")
	resolution := fmt.Sprintf(`{"path":%q,"resolution":"keep","base":%q,"primary_base":%%q}`, conflictCopy.Path, conflictCopy.Claim)
	sendRaw(t, server, "POST /v1/resolve", fmt.Sprintf(resolution, other.Claim)).requireError(409, "conflict", "has changed")
	testutil.RequireEqual(t, before, sendRaw(t, server, "GET /v1/entries/film", "").body)
	sendRaw(t, server, "POST /v1/resolve", fmt.Sprintf(resolution, primary.Claim)).requireStatus(200, `"path":"film/cut"`, conflictCopy.Ref)
}

func TestDeleteReportsTheVersionThatStays(t *testing.T) {
	server := startPeer(t)
	seen, newer := server.WriteFile("film/cut", "seen"), server.WriteFile("film/cut", "newer")
	sendRaw(t, server, "DELETE /v1/files/film/cut?base="+seen.Claim, "").requireStatus(200, `"entry":`, newer.Claim)
	testutil.RequireEqual(t, false, strings.Contains(sendRaw(t, server, "DELETE /v1/files/film/cut", "").requireStatus(200).body, `"entry"`))
}

func TestMoveOfConflictCopyToItsOwnNameKeepsBoth(t *testing.T) {
	server := startPeer(t)
	conflictCopy, _ := createConflict(t, server)
	sendRaw(t, server, "POST /v1/move", fmt.Sprintf(`{"source":%q,"destination":%[1]q}`, conflictCopy.Path)).requireStatus(200, `"conflict":false`)
	sendRaw(t, server, "GET /v1/conflicts", "").requireStatus(200, `"conflicts":[]`)
	testutil.RequireEqual(t, "primary copy", server.ReadFile("film/cut")+" "+server.ReadFile(conflictCopy.Path))
}

func TestRestoreSelectsADeletedEntryByPermanode(t *testing.T) {
	server := startPeer(t)
	first := server.WriteFile("film/cut", "first")
	sendRaw(t, server, "DELETE /v1/files/film/cut", "").requireClaim()
	server.WriteFile("film/cut", "second")
	request := fmt.Sprintf(`{"path":"film/cut","permanode":%q}`, first.Permanode)
	sendRaw(t, server, "POST /v1/restore", request).requireError(409, "conflict", "in use again")
	sendRaw(t, server, "DELETE /v1/files/film/cut", "").requireClaim()
	sendRaw(t, server, "POST /v1/restore", request).requireStatus(200, first.Ref)
	sendRaw(t, server, "POST /v1/restore", `{"path":"film/cut","deleted":true}`).requireError(409, "conflict", "in use again")
}

func TestEmptySuffixRangeIsUnsatisfiable(t *testing.T) {
	server := startPeer(t)
	server.WriteFile("film/cut", "bytes")
	response := sendRaw(t, server, "GET /v1/files/film/cut", "", "Range: bytes=-0").requireStatus(416)
	testutil.RequireEqual(t, "bytes */5", response.header.Get("Content-Range"))
}
