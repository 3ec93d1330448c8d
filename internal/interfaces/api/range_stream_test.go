package api_test

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// remoteClip is the file film/clip, of which reader has no chunk.
type remoteClip struct {
	t              *testing.T
	keeper, reader *apitest.Server
	content        string
	root           tree.Root
}

func runForEachRemoteClip(t *testing.T, test func(*testing.T, remoteClip)) {
	t.Parallel()
	for _, name := range []string{"followed", "evicted"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			servers := apitest.StartMesh(t, 3)
			c := remoteClip{t: t, keeper: servers[0], reader: servers[1], content: apitest.GenerateContent(1, 12<<20)}
			if name == "followed" {
				sendRaw(t, c.reader, "POST /v1/subscriptions", `{"projects": ["film"], "mode": "follow"}`).requireClaim()
			}
			project := c.keeper.Node.Catalog().ListSubscribedProjects()[0]
			c.root = c.keeper.Node.PutFile(project.ID, "clip", []byte(c.content)).Content.Root
			for _, server := range servers {
				server.SyncProjects()
			}
			if name == "evicted" {
				sendRaw(t, c.reader, "POST /v1/evict", `{"path": "film/clip"}`).requireStatus(200)
			}
			testutil.RequireEqual(t, 0, c.countFetchedBytes())
			test(t, c)
		})
	}
}

func (c remoteClip) countFetchedBytes() int {
	c.t.Helper()
	byteCount, err := c.reader.Node.Content().GetAllTrees().CountStoredBytes(c.t.Context(), c.root)
	testutil.RequireNoError(c.t, err)
	return int(byteCount)
}

func (c remoteClip) requireRange(start, end int) {
	c.t.Helper()
	response := sendRaw(c.t, c.reader, "GET /v1/files/film/clip", "", fmt.Sprintf("Range: bytes=%d-%d", start, end-1)).requireStatus(206)
	testutil.RequireEqual(c.t, fmt.Sprintf("bytes %d-%d/%d", start, end-1, len(c.content)), response.header.Get("Content-Range"))
	testutil.RequireEqual(c.t, true, response.body == c.content[start:end])
}

// requireFetchedAtMost first reads another file, which gives a background transfer the time to show.
func (c remoteClip) requireFetchedAtMost(limit int) {
	c.t.Helper()
	other := apitest.GenerateContent(2, 4<<20)
	c.keeper.WriteFile("film/other", other)
	c.reader.SyncProjects()
	testutil.RequireEqual(c.t, true, c.reader.ReadFile("film/other") == other)
	if actual := c.countFetchedBytes(); actual > limit {
		c.t.Fatalf("expected at most %d fetched bytes, actual %d", limit, actual)
	}
	sendRaw(c.t, c.reader, "GET /v1/entries/film/clip", "").requireStatus(200, `"complete":false`)
}

func TestHeadAndUnsatisfiableRangeFetchNothing(t *testing.T) {
	runForEachRemoteClip(t, func(t *testing.T, c remoteClip) {
		for _, query := range []string{"", "?previous=true", "?wait=10s"} {
			header := sendRaw(t, c.reader, "HEAD /v1/files/film/clip"+query, "").requireStatus(200).header
			testutil.RequireEqual(t, fmt.Sprint(len(c.content)), header.Get("Content-Length"))
		}
		sendRaw(t, c.reader, "GET /v1/files/film/clip", "", "Range: bytes=99999999-").requireStatus(416)
		c.requireFetchedAtMost(0)
	})
}

func TestRangeFetchesOnlyItsChunks(t *testing.T) {
	runForEachRemoteClip(t, func(_ *testing.T, c remoteClip) {
		const length, maxChunkSize = 4096, peertest.ChunkSize * 3 / 2
		c.requireRange(5_000_000, 5_000_000+length)
		c.requireRange(len(c.content)-length, len(c.content))
		c.requireFetchedAtMost(2 * (length + 2*maxChunkSize))
	})
}

func TestSequentialRangesReadAhead(t *testing.T) {
	runForEachRemoteClip(t, func(t *testing.T, c remoteClip) {
		const length = 256 << 10
		for index := range 4 {
			c.requireRange(index*length, (index+1)*length)
		}
		testutil.WaitUntil(t, func() error {
			if actual := c.countFetchedBytes(); actual < 5*length {
				return fmt.Errorf("expected at least %d fetched bytes, actual %d", 5*length, actual)
			}
			return nil
		})
		c.requireFetchedAtMost(11 * length)
	})
}

func TestRangesThatCoverAFileCompleteIt(t *testing.T) {
	runForEachRemoteClip(t, func(t *testing.T, c remoteClip) {
		c.requireRange(1_000_000, len(c.content))
		c.requireRange(0, 1_000_000)
		sendRaw(t, c.reader, "GET /v1/entries/film/clip", "").requireStatus(200, `"complete":true`)
	})
}

func TestStaleIfRangeGetsTheWholeRemoteFile(t *testing.T) {
	runForEachRemoteClip(t, func(t *testing.T, c remoteClip) {
		response := sendRaw(t, c.reader, "GET /v1/files/film/clip", "", "Range: bytes=0-9", `If-Range: "older"`).requireStatus(200)
		testutil.RequireEqual(t, true, response.body == c.content)
	})
}

func TestRangeThatNoDeviceSendsIsIncomplete(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	sendRaw(t, servers[1], "POST /v1/subscriptions", `{"projects": ["film"], "mode": "follow"}`).requireClaim()
	servers[0].WriteFile("film/clip", apitest.GenerateContent(1, 1<<20))
	servers[1].SyncProjects()
	servers[0].Stop()
	sendRaw(t, servers[1], "GET /v1/files/film/clip?wait=50ms", "", "Range: bytes=0-9").requireError(503, "incomplete", "is incomplete on this peer")
}
