package api_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// serveWithIdleTimeout returns a client of a second API of the peer.
func serveWithIdleTimeout(t *testing.T, server *apitest.Server, idleTimeout time.Duration) *client.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	var serving errgroup.Group
	serving.Go(func() error {
		return api.ServeWithIdleTimeout(t.Context(), listener, server.Node.Peer, server.Token, idleTimeout)
	})
	reader := client.New(listener.Addr().String(), server.Token)
	t.Cleanup(func() {
		reader.Close()
		testutil.RequireNoError(t, serving.Wait())
	})
	return reader
}

func TestReadsOfUnavailableFilesEndWhileOtherContentArrives(t *testing.T) {
	t.Parallel()
	const frameCount = 4000
	servers := apitest.StartMesh(t, 3)
	keeper, follower, editor := servers[0], servers[1], servers[2]
	for _, server := range servers[1:] {
		_, err := server.Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{"film"}, Mode: apitype.ModeFollow})
		testutil.RequireNoError(t, err)
		server.SyncProjects()
	}
	var frames []string
	for index := range frameCount {
		frames = append(frames, fmt.Sprint(index), fmt.Sprint("frame ", index))
	}
	keeper.ImportFiles("film/day1", frames...)
	keeper.WriteFile("film/clip", apitest.GenerateContent(0, 200_000))
	follower.SyncProjects()
	editor.SyncProjects()
	keeper.Stop()
	editor.WriteFile("film/day1/last", apitest.GenerateContent(1, 200_000))
	follower.SyncProjects()

	// One timeout for each group of parallel fetches would take over a minute.
	reader := serveWithIdleTimeout(t, follower, 3*time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var edits errgroup.Group
	edits.Go(func() error {
		for index := 0; timing.Sleep(ctx, 100*time.Millisecond) == nil; index++ {
			_, _ = editor.PutFile(ctx, "film/cut", strings.NewReader(string(testutil.GenerateBytes(index+2, 199_999))), client.PutOptions{})
			_, _ = follower.Client.ReadFile(ctx, "film/cut", client.ReadOptions{})
		}
		return nil
	})
	defer func() {
		cancel()
		testutil.RequireNoError(t, edits.Wait())
	}()
	archive, err := reader.OpenPartialTree(ctx, "film/day1", client.ReadOptions{})
	testutil.RequireNoError(t, err)
	defer archive.Close()
	testutil.RequireEqual(t, frameCount, archive.UnavailableCount)
	testutil.RequireEqual(t, 200_000, archive.Size)
	_, err = reader.ReadFile(ctx, "film/clip", client.ReadOptions{})
	testutil.RequireErrorIs(t, errcode.Incomplete, err)
}

func TestTreeLabelsAndMeasuresPreviousVersions(t *testing.T) {
	t.Parallel()
	keeper, follower := apitest.StartKeeperAndFollower(t)
	keeper.WriteFile("film/cut", apitest.GenerateContent(1, 300_000))
	follower.SyncProjects()
	follower.ReadFile("film/cut")
	keeper.WriteFile("film/cut", apitest.GenerateContent(2, 500_000))
	follower.SyncProjects()
	keeper.Stop()
	archive, err := follower.OpenTree(t.Context(), "film", client.ReadOptions{Previous: true, Wait: time.Millisecond})
	testutil.RequireNoError(t, err)
	defer archive.Close()
	var labels []bool
	testutil.RequireNoError(t, tarstream.Read(archive, func(member tarstream.Member) error {
		labels = append(labels, member.IsPrevious)
		return nil
	}))
	testutil.RequireEqual(t, []bool{true}, labels)
	testutil.RequireEqual(t, 300_000, archive.Size)
}
