package peer_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestMemberRemovalChecksTheProjectsAndDevicesThatArriveDuringItsCheck(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	remover, laptop := mesh.Nodes[0], mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{MemberName: "bob"})
	var deviceCounts []int
	_, err := remover.RemoveMemberAfterCheck(t.Context(), "bob", func(change peer.MembershipChange) error {
		switch deviceCounts = append(deviceCounts, len(change.Revoked)); len(deviceCounts) {
		case 1:
			mesh.CreateProject("new", laptop)
			waitForMode(t, remover, laptop, "new", catalog.ModeKeep)
		case 2:
			mesh.AddNode(remover, peer.InviteOptions{MemberName: "bob"})
		default:
			return errcode.Conflict.Errorf("the check fails")
		}
		return nil
	})
	testutil.RequireErrorIs(t, errcode.Conflict, err)
	testutil.RequireEqual(t, []int{1, 1, 2}, deviceCounts)
	testutil.RequireEqual(t, true, remover.Catalog().IsMember(laptop.DeviceID()))
}
