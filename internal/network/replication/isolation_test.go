package replication_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/replication"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestSavesDoNotWaitForTheLockOfReceivedClaims(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	author, keeper, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
	release := author.Replication().HoldMutex()
	timeout := time.AfterFunc(time.Minute, release)
	for _, size := range []int{10, 100_000, 3 << 20} {
		author.PutFile(project, fmt.Sprint(size), testutil.GenerateBytes(1, size))
	}
	if !timeout.Stop() {
		t.Fatal("expected the saves to return while the engine's mutex was held, actual only after its release")
	}
	release()
	keeper.WaitForFile(project, "10", testutil.GenerateBytes(1, 10))
}

func TestCatchUpThatCannotBeStoredLeavesTheLinkToOtherProjects(t *testing.T) {
	t.Parallel()
	const claimSize = 512 << 10
	mesh := peertest.NewMesh(t, 2)
	author, keeper := mesh.Nodes[0], mesh.Nodes[1]
	archive, notes := mesh.CreateProject("archive"), mesh.CreateProject("notes")
	keeper.Stop()
	for index := range 3 * replication.MaxInboundBytes / 2 / claimSize {
		operation := claim.Operation{Permanode: blob.Ref{1}, Key: "unknown", Value: testutil.GenerateBytes(index, claimSize)}
		_, err := author.Replica().CommitLocal(t.Context(), claim.Body{Project: archive, Operations: []claim.Operation{operation}})
		testutil.RequireNoError(t, err)
	}
	last := author.PutFile(archive, "last", newText)
	author.Stop()
	keeper.Start()
	unblock := blockClaimWrites(keeper)
	defer unblock()
	author.Start()
	testutil.WaitUntil(t, func() error {
		if isThrottling, _ := keeper.Replication().IsThrottling(); !isThrottling {
			return errors.New("the keeper returns all credit")
		}
		return nil
	})

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for range 10 {
		testutil.RequireNoError(t, keeper.Replication().SyncProject(ctx, notes))
	}
	if _, inboundBytes := keeper.Replication().IsThrottling(); inboundBytes > replication.MaxInboundBytes/2 {
		t.Fatalf("expected at most %d bytes of received claims, actual %d", replication.MaxInboundBytes/2, inboundBytes)
	}
	unblock()
	testutil.RequireNoError(t, keeper.Replication().SyncProject(t.Context(), archive))
	keeper.WaitForFile(archive, last.Path, newText)
}
