package apitest

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// StartKeeperAndFollower starts a mesh of two peers, of which the second only follows Project.
func StartKeeperAndFollower(t testing.TB) (keeper, follower *Server) {
	t.Helper()
	servers := StartMesh(t, 2)
	_, err := servers[1].Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{Project}, Mode: apitype.ModeFollow})
	testutil.RequireNoError(t, err)
	servers[1].SyncProjects()
	return servers[0], servers[1]
}
