package peer_test

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestForgottenDropDoesNotOverrideTheKeepThatFollowedIt(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	node, project := mesh.Nodes[0], mesh.CreateProject("film")
	node.PutFile(project, "script", []byte("text"))
	node.Stop()
	node.Start()
	var forgotten []*claim.Claim
	for _, mode := range []catalog.Mode{catalog.ModeNone, catalog.ModeKeep} {
		signed, err := claim.SignBodies(readDeviceKey(t, node), node.Catalog().BuildSubscriptions([]string{"film"}, mode, node.Now())...)
		testutil.RequireNoError(t, err)
		forgotten = append(forgotten, signed...)
	}
	testutil.RequireNoError(t, node.Replica().ImportClaims(t.Context(), forgotten[:1]))
	testutil.WaitUntil(t, func() error {
		if actual := node.Catalog().GetMode(node.DeviceID(), project); actual != catalog.ModeFollow {
			return fmt.Errorf("expected the mode follow, actual %v", actual)
		}
		return nil
	})
	testutil.RequireNoError(t, node.Replica().ImportClaims(t.Context(), forgotten[1:]))
	node.Stop()
	node.Start()
	testutil.RequireEqual(t, catalog.ModeKeep, node.Catalog().GetMode(node.DeviceID(), project))
}
