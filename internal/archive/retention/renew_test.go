package retention_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestWrittenFilesStayRequiredUnderANewDeviceKey(t *testing.T) {
	devices := startMesh(t, 1, 1, 2, nil)
	follower := devices[1]
	follower.WriteFile("film/clip", apitest.GenerateContent(1, 50_000))
	syncAll(devices)
	follower.Stop()
	_, err := peer.RenewIdentity(follower.Node.Options.Directory, "renewed")
	testutil.RequireNoError(t, err)
	follower.restart()
	syncAll(devices)
	follower.reclaimCache()
	follower.expectAvailability(map[string]apitype.Availability{"film/clip": ""})
	expectRefusal(t, follower.evict("film/clip"), "min_copies is 2")
}
