package peer_test

import (
	"testing"

	"go.uber.org/goleak"

	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// This test is not parallel, because it would see the goroutines of other tests.
func TestStoppedPeersLeaveNoGoroutine(t *testing.T) {
	existing := goleak.IgnoreCurrent()
	mesh := peertest.NewMesh(t, 3)
	project, data := mesh.CreateProject("film"), testutil.GenerateBytes(1, 4<<20)
	mesh.Nodes[0].PutFile(project, "clip", data)
	mesh.Nodes[1].WaitForFile(project, "clip", data)
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	testutil.WaitUntil(t, func() error { return goleak.Find(existing) })
}
