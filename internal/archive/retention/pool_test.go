package retention_test

import (
	"errors"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestHostLeavesThePoolOnlyAfterItsLastCopyIsFreed(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	project := mesh.CreateProject(apitest.Project)
	root := mesh.Nodes[0].PutFile(project, "a", testutil.GenerateBytes(1, 80_000)).Content.Root
	addHost := func(memberName string) *apitest.Server {
		host := apitest.StartServer(t, mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{MemberName: memberName}))
		_, subscribeErr := host.Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{apitest.Project}, Mode: apitype.ModeFollow})
		host.SyncProjects()
		_, err := host.JoinPool(t.Context(), apitype.PoolJoinRequest{CapacityBytes: 1 << 20})
		testutil.RequireNoError(t, errors.Join(subscribeErr, err))
		testutil.WaitUntil(t, func() error {
			if isPooled, err := host.Node.Retention().IsPooled(project, root); !isPooled {
				return errors.Join(err, errors.New("the host lacks the tree"))
			}
			return nil
		})
		return host
	}
	addHost("staying")
	host := addHost("leaving")
	resumed := make(chan struct{})
	resumeCollection := sync.OnceFunc(func() { close(resumed) })
	defer resumeCollection()
	host.Node.Retention().SetAfterMarking(func() { <-resumed })
	_, err := apitest.StartServer(t, mesh.Nodes[0]).SetProjectCopies(t.Context(), apitest.Project, 1)
	testutil.RequireNoError(t, err)
	_, err = host.LeavePool(t.Context(), apitype.PoolLeaveRequest{Timeout: "4s"})
	testutil.RequireErrorIs(t, errcode.Incomplete, err)

	resumeCollection()
	_, err = host.LeavePool(t.Context(), apitype.PoolLeaveRequest{Timeout: "1m"})
	_, isPresent, statErr := host.Node.Store().Stat(root.Ref)
	testutil.RequireNoError(t, errors.Join(err, statErr))
	testutil.RequireEqual(t, false, isPresent)
}
