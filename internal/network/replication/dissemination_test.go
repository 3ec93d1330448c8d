package replication_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The message types that tests filter.
const (
	typeSelect       = 0x01
	typeClaims       = 0x02
	typeExchangeStep = 0x06
)

func dropMessages(messageType byte) simtest.Conditions {
	return simtest.Conditions{Delay: simtest.DefaultDelay, Filter: func(message []byte) []byte {
		if message[0] == messageType {
			return nil
		}
		return message
	}}
}

func TestSmallEditArrivesInOneTrip(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		project := mesh.CreateProject("film")
		mesh.Nodes[0].PutFile(project, "note", []byte("text"))
		testutil.RequireEqual(t, simtest.DefaultDelay, mesh.Nodes[1].WaitForFile(time.Second, project, "note", []byte("text")))
	})
}

func TestEditOvertakesTheBatchedClaimsOfAnImport(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		author, keeper, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		author.PutFile(project, "cut", []byte("first"))
		keeper.WaitForFile(time.Second, project, "cut", []byte("first"))
		for index := range 100 {
			author.PutFile(project, fmt.Sprint("frame-", index), []byte("frame"))
			mesh.Advance(time.Millisecond)
		}
		author.PutFile(project, "cut", []byte("second"))
		testutil.RequireEqual(t, simtest.DefaultDelay, keeper.WaitForFile(time.Second, project, "cut", []byte("second")))
		if actual := keeper.WaitForFile(time.Second, project, "frame-99", []byte("frame")); actual == 0 {
			t.Fatal("expected the last frame to wait for its batch, actual no delay")
		}
	})
}

func TestDigestRepairsALostPush(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		author, receiver, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		mesh.SetConditions(author, receiver, dropMessages(typeClaims))
		author.PutFile(project, "note", []byte("text"))
		mesh.Advance(time.Millisecond) // The push follows the save.
		mesh.SetConditions(author, receiver, simtest.Conditions{Delay: simtest.DefaultDelay})
		if elapsed := receiver.WaitForFile(41*time.Second, project, "note", []byte("text")); elapsed < time.Second {
			t.Fatalf("the claim arrived after %v, so its push was not lost", elapsed)
		}
	})
}

func TestWithheldClaimIsRequestedFromAnotherHolder(t *testing.T) {
	simtest.Run(t, 3, func(_ *testing.T, mesh *simtest.Mesh) {
		withholder, holder, receiver, project := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2], mesh.CreateProject("film")
		receiver.Stop()
		holder.PutFile(project, "note", []byte("text"))
		mesh.WaitUntilSynced(project, withholder, holder)
		mesh.SetConditions(withholder, receiver, dropMessages(typeClaims))
		mesh.SetConditions(holder, receiver, simtest.Conditions{Delay: 100 * time.Millisecond})
		receiver.Start()
		receiver.WaitForFile(3*time.Second, project, "note", []byte("text"))
	})
}

func TestStalledExchangeClosesTheLinkAfterAMinute(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		first, second := mesh.Nodes[0], mesh.Nodes[1]
		mesh.SetConditions(first, second, dropMessages(typeExchangeStep))
		mesh.SetConditions(second, first, dropMessages(typeExchangeStep))
		second.Restart()
		mesh.Advance(59 * time.Second)
		linkCount := second.LinkCount()
		mesh.Advance(3 * time.Second)
		testutil.RequireEqual(t, linkCount+1, second.LinkCount())
	})
}

func TestRestartedNodeAnswersAsOfflineAfterTwoSeconds(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		node, project := mesh.Nodes[0], mesh.CreateProject("film")
		mesh.Nodes[1].Stop()
		node.Restart()
		start := time.Now()
		testutil.RequireNoError(t, node.Engine.WaitUntilReady(t.Context(), project))
		testutil.RequireEqual(t, 2*time.Second, time.Since(start))
		testutil.RequireEqual(t, apitype.StateOffline, node.Engine.GetState(project))
	})
}

func TestEditsMadeApartConvergeAfterALongPartition(t *testing.T) {
	simtest.Run(t, 8, func(_ *testing.T, mesh *simtest.Mesh) {
		project := mesh.CreateProject("film")
		for index, node := range mesh.Nodes {
			node.SetOffline(true)
			node.PutFile(project, fmt.Sprint(index), testutil.GenerateBytes(index, 100<<10))
		}
		mesh.Advance(20 * time.Minute)
		for _, node := range mesh.Nodes {
			node.SetOffline(false)
		}
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		for index := range mesh.Nodes {
			mesh.Nodes[0].WaitForFile(0, project, fmt.Sprint(index), testutil.GenerateBytes(index, 100<<10))
		}
	})
}

func TestAuthorOfAnImportSendsFewCopiesOfItsClaimOnSlowLinks(t *testing.T) {
	simtest.Run(t, 7, func(t *testing.T, mesh *simtest.Mesh) {
		author, project := mesh.Nodes[0], mesh.CreateProject("film")
		author.PutFile(project, "empty", nil)
		mesh.Advance(time.Second)
		var copyCount atomic.Int64
		for _, source := range mesh.Nodes {
			for _, destination := range mesh.Nodes {
				mesh.SetConditions(source, destination, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: 2 << 20, Filter: func(message []byte) []byte {
					if source == author && message[0] == typeClaims {
						copyCount.Add(1)
					}
					return message
				}})
			}
		}
		author.CommitClaims(buildImportBody(project, 500))
		for _, node := range mesh.Nodes {
			node.WaitForFile(2*time.Second, project, "first", nil)
		}
		if mesh.Advance(2 * time.Second); copyCount.Load() > 3 {
			t.Fatalf("the author sent %d copies, expected at most 3", copyCount.Load())
		}
	})
}

func TestPushTreeLinkCarriesOnlyTheClaimsOfEdits(t *testing.T) {
	simtest.Run(t, 24, func(t *testing.T, mesh *simtest.Mesh) {
		author, project := mesh.Nodes[0], mesh.CreateProject("film")
		mesh.Advance(2 * time.Minute) // The links of the setup close.
		var claimMessageCount, exchangeMessageCount atomic.Int64
		counting := simtest.Conditions{Delay: simtest.DefaultDelay, Filter: func(message []byte) []byte {
			switch message[0] {
			case typeClaims:
				claimMessageCount.Add(1)
			case typeExchangeStep:
				exchangeMessageCount.Add(1)
			}
			return message
		}}
		for _, source := range mesh.Nodes {
			for _, destination := range mesh.Nodes {
				if source != destination && !mesh.AreRingNeighbors(source, destination) {
					mesh.SetConditions(source, destination, counting)
				}
			}
		}
		author.PutFile(project, "first", oldText) // The keepers link to their parents.
		mesh.Advance(10 * time.Second)
		testutil.RequireEqual(t, 0, exchangeMessageCount.Load())

		claimMessageCount.Store(0)
		_, err := author.Namespace.CreateDirectory(t.Context(), project, "directory")
		testutil.RequireNoError(t, err)
		mesh.Advance(time.Second)
		testutil.RequireEqual(t, 0, claimMessageCount.Load())

		author.PutFile(project, "second", newText)
		if mesh.Advance(time.Second); claimMessageCount.Load() == 0 {
			t.Fatal("expected the claim of an edit on a link of the push tree, actual none")
		}
	})
}
