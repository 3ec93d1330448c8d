package fetch_test

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const largeFileSize, partSize = 4 << 20, 512 << 10

func isContent(message []byte) bool { return fetch.IsReply(message) || message[0] == typePush }

// filterReplies applies filter to the replies and the pushed blocks of a path.
func filterReplies(filter func(reply []byte) []byte) simtest.Conditions {
	return simtest.Conditions{Delay: simtest.DefaultDelay, Filter: func(message []byte) []byte {
		if isContent(message) {
			return filter(message)
		}
		return message
	}}
}

// storeOnTwoOfThree gives the file "clip" to the first two nodes and leaves the third stopped.
func storeOnTwoOfThree(mesh *simtest.Mesh) (project claim.ProjectID, data []byte) {
	project, data = mesh.CreateProject("film"), testutil.GenerateBytes(1, largeFileSize)
	mesh.Nodes[2].Stop()
	mesh.Nodes[0].PutFile(project, "clip", data)
	mesh.WaitUntilSynced(project, mesh.Nodes[:2]...)
	return project, data
}

func TestSmallTreeTakesOnePush(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		project, data := mesh.CreateProject("film"), testutil.GenerateBytes(1, 60<<10)
		mesh.Nodes[0].PutFile(project, "note", data)
		testutil.RequireEqual(t, simtest.DefaultDelay, mesh.Nodes[1].WaitForFile(time.Second, project, "note", data))
	})
}

func TestSmallTreeThatIsNotPushedTakesOneRequest(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		project, data := createFollowedProject(mesh), testutil.GenerateBytes(1, 60<<10)
		root := mesh.Nodes[0].PutFile(project, "note", data).Content.Root
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		startTime := time.Now()
		testutil.RequireNoError(t, mesh.Nodes[1].Engine.FetchTree(t.Context(), project, root))
		testutil.RequireEqual(t, 2*simtest.DefaultDelay, time.Since(startTime))
	})
}

func TestTransferUsesTheUplinksOfAllHolders(t *testing.T) {
	simtest.Run(t, 3, func(_ *testing.T, mesh *simtest.Mesh) {
		project, data := storeOnTwoOfThree(mesh)
		for _, holder := range mesh.Nodes[:2] {
			mesh.SetConditions(holder, mesh.Nodes[2], simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: largeFileSize / 8})
		}
		mesh.Nodes[2].Start()
		mesh.Nodes[2].WaitForFile(6*time.Second, project, "clip", data)
	})
}

func TestSilentSourceIsBypassed(t *testing.T) {
	simtest.Run(t, 3, func(_ *testing.T, mesh *simtest.Mesh) {
		project, data := storeOnTwoOfThree(mesh)
		mesh.SetConditions(mesh.Nodes[0], mesh.Nodes[2], filterReplies(func([]byte) []byte { return nil }))
		mesh.Nodes[2].Start()
		mesh.Nodes[2].WaitForFile(15*time.Second, project, "clip", data)
	})
}

func TestCorruptReplyClosesTheLinkAndIsNotStored(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		author, receiver, project, data := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film"), testutil.GenerateBytes(1, largeFileSize)
		mesh.SetConditions(author, receiver, filterReplies(func(reply []byte) []byte {
			reply[len(reply)-1] ^= 1
			return reply
		}))
		linkCount := receiver.LinkCount()
		author.PutFile(project, "clip", data)
		mesh.WaitUntil(5*time.Second, "the link is replaced", func() bool { return receiver.LinkCount() > linkCount })
		testutil.RequireEqual(t, 1, receiver.Content.CountMissing(project))
		mesh.SetConditions(author, receiver, simtest.Conditions{Delay: simtest.DefaultDelay})
		receiver.WaitForFile(5*time.Second, project, "clip", data)
	})
}

func TestTransferResumesAfterARestart(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		author, receiver, project, data := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film"), testutil.GenerateBytes(1, largeFileSize)
		mesh.SetConditions(author, receiver, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: largeFileSize / 8})
		author.PutFile(project, "clip", data)
		mesh.Advance(4 * time.Second)
		testutil.RequireEqual(t, 1, receiver.Content.CountMissing(project))
		deliveredBytes := receiver.Engine.FetchStats().ReceivedBytes
		receiver.Restart()
		receiver.WaitForFile(7*time.Second, project, "clip", data)
		requireAtMost(t, "bytes of whole replies", largeFileSize*102/100, deliveredBytes+receiver.Engine.FetchStats().ReceivedBytes)
		// The link also counts the blocks of the reply that was in transit.
		if actual := receiver.ReceivedBytes(); actual > largeFileSize*103/100+partSize {
			t.Fatalf("received %d bytes for a file of %d", actual, largeFileSize)
		}
	})
}

func TestFullDiskPausesATransferUntilThereIsSpace(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		receiver, project, data := mesh.Nodes[1], mesh.CreateProject("film"), testutil.GenerateBytes(1, largeFileSize)
		receiver.Disk.SetCapacity(receiver.Disk.CountUsedBytes() + simtest.ReserveBytes + largeFileSize/2)
		mesh.Nodes[0].PutFile(project, "clip", data)
		mesh.Advance(10 * time.Minute)
		testutil.RequireEqual(t, true, receiver.Engine.IsDiskFull())
		receiver.Disk.SetCapacity(1 << 30)
		receiver.WaitForFile(4*time.Second, project, "clip", data)
		// The parts that were in flight when the disk filled arrive twice.
		if actual := receiver.ReceivedBytes(); actual > 2*largeFileSize {
			t.Fatalf("received %d bytes for a file of %d", actual, largeFileSize)
		}
	})
}
