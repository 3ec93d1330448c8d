package fetch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const slowRate = 1 << 20

var slowPath = simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: slowRate}

func insertBytes(data []byte, offset int, inserted []byte) []byte {
	return slices.Concat(data[:offset], inserted, data[offset:])
}

func requireAtMost[Value int64 | float64 | time.Duration](t *testing.T, subject string, limit, actual Value) {
	t.Helper()
	t.Logf("%s: %v of at most %v", subject, actual, limit)
	if actual > limit {
		t.Fatalf("%s: expected at most %v, actual %v", subject, limit, actual)
	}
}

func TestSavesOvertakeABacklog(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		author, receiver, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		document := testutil.GenerateBytes(1, 1<<20)
		author.PutFile(project, "document", document)
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		mesh.SetConditions(author, receiver, slowPath)
		for index := range 150 { // More than the downloads that run at once.
			author.PutFile(project, fmt.Sprint("clip", index), testutil.GenerateBytes(10+index, 300<<10))
		}
		mesh.Advance(2 * time.Second)

		note := testutil.GenerateBytes(2, 100_000)
		author.PutFile(project, "note", note)
		// One claim, one request and one reply.
		requireAtMost(t, "new file", 4*simtest.DefaultDelay+100_000*time.Second/slowRate, receiver.WaitForFile(time.Minute, project, "note", note))
		document = insertBytes(document, 500_000, []byte("0123456789"))
		author.PutFile(project, "document", document)
		requireAtMost(t, "delta with its claim", 2*simtest.DefaultDelay, receiver.WaitForFile(time.Minute, project, "document", document))
		document = insertBytes(document, 700_000, slices.Repeat(testutil.GenerateBytes(3, 10_000), 8))
		author.PutFile(project, "document", document)
		requireAtMost(t, "requested delta", 6*simtest.DefaultDelay, receiver.WaitForFile(time.Minute, project, "document", document))
	})
}

func TestEditWithoutADeltaOvertakesSmallerNewFiles(t *testing.T) {
	simtest.Run(t, 2, func(_ *testing.T, mesh *simtest.Mesh) {
		author, receiver, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		author.PutFile(project, "document", testutil.GenerateBytes(1, 2<<20))
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		mesh.SetConditions(author, receiver, slowPath)
		for index := range 50 {
			author.PutFile(project, fmt.Sprint("clip", index), testutil.GenerateBytes(10+index, 300<<10))
		}
		mesh.Advance(2 * time.Second)
		document := testutil.GenerateBytes(2, 2<<20)
		author.PutFile(project, "document", document)
		mesh.Advance(5 * time.Second) // A read would raise the download's priority.
		receiver.WaitForFile(0, project, "document", document)
	})
}

func TestSmallerFileOvertakesLargerOnes(t *testing.T) {
	simtest.Run(t, 2, func(_ *testing.T, mesh *simtest.Mesh) {
		author, receiver, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		mesh.SetConditions(author, receiver, slowPath)
		for index := range 8 {
			author.PutFile(project, fmt.Sprint("clip", index), testutil.GenerateBytes(10+index, 5<<20))
		}
		mesh.Advance(3 * time.Second)
		photo := testutil.GenerateBytes(1, 1<<20)
		author.PutFile(project, "photo", photo)
		receiver.WaitForFile(4*time.Second, project, "photo", photo)
	})
}

func TestStreamOfSmallerFilesDoesNotStarveFootage(t *testing.T) {
	simtest.Run(t, 2, func(_ *testing.T, mesh *simtest.Mesh) {
		author, receiver, project, clip := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film"), testutil.GenerateBytes(1, 3<<20)
		mesh.SetConditions(author, receiver, slowPath)
		author.PutFile(project, "clip", clip)
		for index := range 100 { // Half as much again as the link carries.
			author.PutFile(project, fmt.Sprint("frame", index), testutil.GenerateBytes(10+index, 300<<10))
			mesh.Advance(200 * time.Millisecond)
		}
		receiver.WaitForFile(time.Second, project, "clip", clip)
	})
}

func TestChangeCostsOnlyItsDelta(t *testing.T) {
	for name, isLive := range map[string]bool{"live": true, "after a restart": false} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
				author, receiver, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
				document := testutil.GenerateBytes(1, 2<<20)
				author.PutFile(project, "document", document)
				mesh.WaitUntilSynced(project, mesh.Nodes...)
				if !isLive {
					receiver.Stop()
				}
				bytesBefore := receiver.ReceivedBytes()
				for offset := 10_000; offset < len(document); offset += 50_000 { // Each changes a chunk of 4 KiB.
					document = insertBytes(document, offset, []byte("0123456789"))
				}
				author.PutFile(project, "document", document)
				if !isLive {
					receiver.Start()
				}
				receiver.WaitForFile(5*time.Second, project, "document", document)
				requireAtMost(t, "received bytes", 16<<10, receiver.ReceivedBytes()-bytesBefore)
			})
		})
	}
}

// Each version is unrelated to the last, or shares half of it, so that no delta is short enough.
func TestChangeWithoutADeltaArrivesAsChunks(t *testing.T) {
	simtest.Run(t, 3, func(_ *testing.T, mesh *simtest.Mesh) {
		project := mesh.CreateProject("film")
		for index, size := range []int{1 << 20, 1 << 20, 100 << 10, 200 << 10, 3 << 20, 0, 1 << 20} {
			document := slices.Concat(testutil.GenerateBytes(index, size), testutil.GenerateBytes(100, size*(index%2)))
			mesh.Nodes[index%3].PutFile(project, "document", document)
			for _, node := range mesh.Nodes {
				node.WaitForFile(time.Second, project, "document", document)
			}
		}
	})
}

func TestRapidChangesAllArrive(t *testing.T) {
	simtest.Run(t, 4, func(_ *testing.T, mesh *simtest.Mesh) {
		project, document := mesh.CreateProject("film"), testutil.GenerateBytes(1, 1<<20)
		for index := range 20 { // The base of most deltas has not arrived yet.
			document = insertBytes(document, index*40_000, []byte("0123456789"))
			mesh.Nodes[0].PutFile(project, "document", document)
			mesh.Advance(time.Duration(index) * time.Millisecond)
		}
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		for _, node := range mesh.Nodes {
			node.WaitForFile(0, project, "document", document)
		}
	})
}

func TestDeltaAgainstADamagedBaseFallsBackToChunks(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		author, receiver, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		document := testutil.GenerateBytes(1, 1<<20)
		author.PutFile(project, "document", document)
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		receiver.DamageStoredBytes(document[500_000:][:16])
		linkCount := receiver.LinkCount()
		document = insertBytes(document, 500_008, []byte("0123456789"))
		author.PutFile(project, "document", document)
		receiver.WaitForFile(time.Second, project, "document", document)
		testutil.RequireEqual(t, linkCount, receiver.LinkCount())
	})
}

func TestSilentSourceOfManyTreesDelaysNoOtherTransfer(t *testing.T) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		silent, author, receiver, project := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2], mesh.CreateProject("film")
		for _, node := range mesh.Nodes[1:] {
			mesh.SetConditions(silent, node, filterReplies(func([]byte) []byte { return nil }))
		}
		for index := range 1100 {
			silent.PutFile(project, fmt.Sprint(index), testutil.GenerateBytes(10+index, 5<<10))
		}
		mesh.Advance(5 * time.Second)
		for index, size := range []int{20 << 10, 1 << 20} {
			data := testutil.GenerateBytes(index, size)
			author.PutFile(project, fmt.Sprint("file", index), data)
			requireAtMost(t, "arrival", 200*time.Millisecond, receiver.WaitForFile(time.Minute, project, fmt.Sprint("file", index), data))
		}
	})
}
