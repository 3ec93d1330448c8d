package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// buildImportBody returns one claim that creates the empty file "first" and fileCount others.
func buildImportBody(project claim.ProjectID, fileCount int) claim.Body {
	body := wiretest.BuildFileBody(project, "first", tree.GetEmptyRoot())
	for index := range fileCount {
		added := wiretest.BuildFileBody(project, fmt.Sprint(index), tree.GetEmptyRoot())
		body.Permanodes, body.Operations = append(body.Permanodes, added.Permanodes...), append(body.Operations, added.Operations...)
	}
	return body
}

func TestLargeClaimCrossesASlowLinkOnce(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		const transferSeconds = 150
		author, receiver, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		author.SetOffline(true)
		claimSize := len(author.CommitClaims(buildImportBody(project, 2000))[0].Data)
		mesh.SetConditions(author, receiver, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: claimSize / transferSeconds})
		linkCount, initialBytes := receiver.LinkCount(), receiver.ReceivedBytes()
		author.SetOffline(false)
		receiver.WaitForFile((transferSeconds+15)*time.Second, project, "first", nil)
		mesh.Advance(2 * transferSeconds * time.Second)
		testutil.RequireEqual(t, linkCount+1, receiver.LinkCount())
		testutil.RequireEqual(t, 1, int(receiver.ReceivedBytes()-initialBytes)/claimSize)
	})
}

func TestCatchUpWaitsForAClaimThatIsArriving(t *testing.T) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		author, subscriber, project := mesh.Nodes[0], mesh.Nodes[2], mesh.CreateProject("film", mesh.Nodes[:2]...)
		for _, node := range mesh.Nodes[1:] {
			mesh.SetConditions(author, node, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: 1000})
		}
		author.CommitClaims(buildImportBody(project, 2000))
		subscriber.Subscribe("film", catalog.ModeKeep)
		mesh.Advance(100 * time.Second)
		testutil.RequireEqual(t, apitype.StateCatchingUp, subscriber.Engine.GetState(project))
	})
}

func TestCatchUpOnASlowUplinkDoesNotDelayAnotherProjectsEdits(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		author, receiver := mesh.Nodes[0], mesh.Nodes[1]
		archive, notes := mesh.CreateProject("archive"), mesh.CreateProject("notes")
		author.SetOffline(true)
		for range 20 {
			author.CommitClaims(buildImportBody(archive, 1000))
		}
		conditions := simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: 250_000}
		mesh.SetConditions(author, receiver, conditions)
		mesh.SetConditions(receiver, author, conditions)
		author.SetOffline(false)
		mesh.WaitUntil(time.Minute, "the catch-up has begun", func() bool {
			summary, err := receiver.Sets.GetClaimSet(archive).Summarize()
			return err == nil && summary.Count > 0
		})
		for index := range 3 {
			author.PutFile(notes, fmt.Sprint(index), newText)
			receiver.WaitForFile(200*time.Millisecond, notes, fmt.Sprint(index), newText)
			mesh.Advance(time.Second)
		}
		testutil.RequireEqual(t, apitype.StateSyncing, receiver.Engine.GetState(archive))
		mesh.WaitUntilSynced(archive, mesh.Nodes...)
	})
}
