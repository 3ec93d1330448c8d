package fetch_test

import (
	"errors"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The range watches the root for its node, and the watch of the whole tree replaces that one at the source.
func TestRangeFinishesBesideADownloadOfItsTree(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		follower, project, result := mesh.Nodes[1], createFollowedProject(mesh), make(chan error, 1)
		root := mesh.Nodes[0].PutFile(project, "clip", testutil.GenerateBytes(1, 1<<20)).Content.Root
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		request := fetch.RangeRequest{Project: project, Root: root, Length: 1, IdleTimeout: 30 * time.Second, SkipsRest: true}
		go func() { result <- follower.Engine.FetchRange(t.Context(), request) }()
		mesh.Advance(0)
		testutil.RequireNoError(t, errors.Join(follower.Engine.FetchTree(t.Context(), project, root), <-result))
	})
}
