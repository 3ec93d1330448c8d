package retention_test

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The allocations stand for the time, which depends on the load of the machine. The test is not parallel for their sake.
func TestInheritanceOfHoldsReadsTheHistoryOfAFileOnce(t *testing.T) {
	const versionCount, maxAllocationsPerVersion = 400, 200
	mesh := peertest.NewMesh(t, 1)
	project := mesh.CreateProject("film")
	follower := apitest.StartServer(t, mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{}))
	_, err := follower.Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{"film"}, Mode: apitype.ModeFollow})
	testutil.RequireNoError(t, err)
	follower.SyncProjects()
	mesh.Nodes[0].Stop()
	var versions []retention.ErasedVersion
	for index := range versionCount + 1 {
		entry := follower.Node.PutFile(project, "autosave", fmt.Append(nil, index))
		versions = append(versions, retention.ErasedVersion{Version: completeness.Version{Root: entry.Content.Root, Permanode: entry.Permanode, Claim: entry.Claim, Author: entry.Author}})
	}
	allocationCount := testing.AllocsPerRun(3, func() {
		testutil.RequireNoError(t, follower.Node.Retention().InheritHolds(t.Context(), project, versions[:versionCount]))
	})
	if allocationCount > versionCount*maxAllocationsPerVersion {
		t.Fatalf("expected at most %d allocations for each version, actual %.0f", maxAllocationsPerVersion, allocationCount/versionCount)
	}
}
