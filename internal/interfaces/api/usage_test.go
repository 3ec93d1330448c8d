package api_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestUsageCountsDuplicatesButNotMovesOrDeletes(t *testing.T) {
	server, content := startPeer(t), apitest.GenerateContent(1, 100_000)
	server.WriteFile("film/a", content)
	sendRaw(t, server, "POST /v1/move", `{"source": "film/a", "destination": "film/b"}`).requireClaim()
	sendRaw(t, server, "GET /v1/usage", "").requireStatus(200, `"saved_bytes":0,`)
	server.WriteFile("film/c", content)
	sendRaw(t, server, "DELETE /v1/files/film/b", "").requireClaim()
	actual, err := server.GetUsage(t.Context())
	testutil.RequireNoError(t, err)
	storedBytes := server.Node.Store().Stats().StoredBytes
	testutil.RequireEqual(t, apitype.Usage{
		VersionBytes: 200_000, StoredBytes: storedBytes, SavedBytes: 200_000 - storedBytes,
		Projects: []apitype.ProjectUsage{{Project: "film", VersionCount: 2, VersionBytes: 200_000}},
	}, actual)
}

func TestUsageOmitsContentThatAFollowerHasNotFetched(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	sendRaw(t, servers[1], "POST /v1/subscriptions", `{"projects": ["film"], "mode": "follow"}`).requireClaim()
	servers[0].WriteFile("film/fetched", "12345")
	servers[0].WriteFile("film/absent", apitest.GenerateContent(1, 100_000))
	servers[1].SyncProjects()
	servers[1].ReadFile("film/fetched")
	sendRaw(t, servers[1], "GET /v1/usage", "").requireStatus(200, `{"version_bytes":5,`, `"saved_bytes":0,`)
}
