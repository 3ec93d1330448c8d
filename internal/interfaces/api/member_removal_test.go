package api_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRemovalOfAMemberNeedsACurrentListOfProjects(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	laptop := apitest.StartServer(t, mesh.Nodes[0])
	removed := mesh.AddNode(laptop.Node, peer.InviteOptions{MemberName: "bob"})
	_, err := laptop.UpdateNetworkSettings(t.Context(), apitype.NetworkUpdate{Paused: new(true)})
	testutil.RequireNoError(t, err)
	_, err = laptop.RemoveMember(t.Context(), apitype.MemberRemovalRequest{Member: "bob"})
	testutil.RequireErrorIs(t, errcode.Conflict, err)
	testutil.RequireEqual(t, true, laptop.Node.Catalog().IsMember(removed.DeviceID()))
	_, err = laptop.RemoveMember(t.Context(), apitype.MemberRemovalRequest{Member: "bob", Force: true})
	testutil.RequireNoError(t, err)
}
