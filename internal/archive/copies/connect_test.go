package copies_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestCountOfManyKeepersReportsEachStoppedOne(t *testing.T) {
	t.Parallel()
	const peerCount, runningCount = 12, 9
	cluster := clustertest.Start(t, peerCount, launcher.Options{})
	cluster.CreateProject("film")
	cluster.PutFile(0, "film/clip", []byte("footage"))
	cluster.WaitForProject("film")
	for _, peer := range cluster.Peers()[runningCount:] {
		peer.Kill()
	}
	report, err := cluster.Peer(1).Client().CountCopies(t.Context(), "film/clip", client.CopiesOptions{})
	testutil.RequireNoError(t, err)
	unreachableCount := 0
	for _, device := range report.Devices {
		if device.Cause == apitype.CauseUnreachable {
			unreachableCount++
		}
	}
	testutil.RequireIdentical(t, "copies", runningCount, report.CopyCount)
	testutil.RequireIdentical(t, "unreachable devices", peerCount-runningCount, unreachableCount)
}
