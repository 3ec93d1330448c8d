package api_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func openEvents(t *testing.T, server *apitest.Server) *client.EventStream {
	t.Helper()
	stream, err := server.OpenEvents(t.Context(), client.EventOptions{Project: "film", Types: []apitype.EventType{"applied", "readable"}})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { stream.Close() })
	return stream
}

func TestEventsDescribeAReplicatedClaimAndEndAtShutdown(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	stream, startTime := openEvents(t, servers[1]), time.Now()
	sendRaw(t, servers[1], "POST /v1/projects", `{"names":["filtered"]}`).requireClaim()
	entry := servers[0].WriteFile("film/a", apitest.GenerateContent(5, 200_000))
	for _, expectedType := range []apitype.EventType{"applied", "readable"} {
		actual, err := stream.ReadEvent()
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, true, startTime.UnixNano() <= actual.TimeUnixNano && actual.TimeUnixNano <= time.Now().UnixNano())
		testutil.RequireEqual(t, apitype.Event{Type: expectedType, Project: "film", Claim: entry.Claim, Author: entry.Author, TimeUnixNano: actual.TimeUnixNano}, actual)
	}
	servers[1].Stop()
	_, err := stream.ReadEvent()
	testutil.RequireEqual(t, io.EOF, err)
}

func TestOverflowIsReportedAndTheStreamContinues(t *testing.T) {
	server := startPeer(t)
	stream := openEvents(t, server)
	project, err := server.Node.ResolveProject(t.Context(), "film")
	testutil.RequireNoError(t, err)
	// Events that the stream's filter excludes take no room in its queue.
	server.Node.Bus().Publish(slices.Repeat([]event.Event{{Type: event.Readable}}, 100_000)...)
	server.Node.Bus().Publish(slices.Repeat([]event.Event{{Type: event.Readable, Project: project}}, 100_000)...)
	for range 1 << 16 {
		actual, err := stream.ReadEvent()
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "readable", actual.Type)
		testutil.RequireEqual(t, "film", actual.Project)
	}
	actual, err := stream.ReadEvent()
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "lost", actual.Type)
	expected := server.WriteFile("film/a", "").Claim
	actual, err = stream.ReadEvent()
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, expected, actual.Claim)
}
