package api_test

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestSubscriptionReplicatesAProject(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	author, keeper := servers[0], servers[1]
	sendRaw(t, author, "POST /v1/projects", `{"names":["sound \"fx\"","music"]}`).requireClaim()
	author.WriteFile("music/a", "content")
	keeper.SyncProjects()
	sendRaw(t, keeper, "GET /v1/projects", "").requireStatus(200, `"name":"music","mode":"none"`)
	for _, requestLine := range []string{"GET /v1/projects/music", "GET /v1/files/music/a", "PUT /v1/files/music/b"} {
		sendRaw(t, keeper, requestLine, "").requireError(409, "not_subscribed", "music")
	}
	sendRaw(t, keeper, "POST /v1/subscriptions", `{"projects":["music"],"mode":"keep"}`).requireClaim()
	keeper.SyncProjects()
	testutil.RequireEqual(t, "content", keeper.ReadFile("music/a"))
	expected, err := author.GetProject(t.Context(), "music")
	testutil.RequireNoError(t, err)
	sendRaw(t, keeper, "GET /v1/projects/music", "").requireStatus(200, `"mode":"keep"`, `"state":"sync`, `"incomplete_count":0`,
		fmt.Sprintf(`"claim_count":1,"claim_fingerprint":%q,"content_count":1,"content_fingerprint":%q`, expected.ClaimFingerprint, expected.ContentFingerprint))
	sendRaw(t, keeper, "GET /v1/status", "").requireStatus(200, fmt.Sprintf(`"device_id":"%s"`, keeper.Node.DeviceID()),
		`"link_count":1`, `"blob_count":`, `"stored_bytes":`, `"sent_bytes":`, `"received_bytes":`, `"reconcile_bytes":`)
	sendRaw(t, author, "GET /metrics", "").requireStatus(200, "pmesh_links 1", "# TYPE pmesh_sent_bytes_total counter",
		`pmesh_project_claims{project="music"} 1`, `pmesh_project_claims{project="sound \"fx\""} 0`, "go_goroutines")
}

func TestWipedPeerSaysCatchingUpUntilAccepted(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	servers[0].Stop()
	servers[1].Stop()
	servers[1].Node.WipeStore()
	server := servers[1].Restart()
	sendRaw(t, server, "GET /v1/entries/film", "").requireError(503, "catching_up", "")
	sendRaw(t, server, "POST /v1/wait", `{"timeout":"10ms"}`).requireError(503, "catching_up", "timed out")
	sendRaw(t, server, "GET /v1/pending", "").requireStatus(200, `"state":"catching_up"`, `"name":"peer0","connected":false`)
	server.WriteFile("film/a", "own write")
	testutil.RequireEqual(t, "own write", server.ReadFile("film/a"))
	sendRaw(t, server, "POST /v1/accept/film", "").requireStatus(200)
	sendRaw(t, server, "GET /v1/entries/film", "").requireStatus(200, `"name":"a"`)
}

func TestFullDiskIsReportedWithTheFilesThatWait(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	testutil.RequireNoError(t, config.Update(servers[1].Node.Directory(), func(settings *config.Config) { settings.ReserveBytes = 1 << 50 }))
	server := servers[1].Restart()
	servers[0].WriteFile("film/clip", apitest.GenerateContent(4, 1<<20))
	testutil.WaitUntil(t, func() error {
		_, err := server.ListHistory(t.Context(), "film/clip")
		if pending, _ := server.ListPending(t.Context()); len(pending) == 0 || pending[0].State != "syncing" || len(pending[0].Files) == 0 {
			err = fmt.Errorf("pending is %v", pending)
		}
		return err
	})
	sendRaw(t, server, "GET /v1/status", "").requireStatus(200, `"disk_full":true`)
	sendRaw(t, server, "GET /v1/pending", "").requireStatus(200, "disk full", `"path":"film/clip"`, `"name":"peer0","connected":true`)
	sendRaw(t, server, "POST /v1/wait", `{"timeout":"500ms"}`).requireError(503, "incomplete", "disk full")
}
