package scenario

import (
	"fmt"
	"io"
	"maps"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// waitForContentBytes polls without a pause, so that the caller can interrupt the transfer.
func (d device) waitForContentBytes(byteCount int64) {
	d.t.Helper()
	for deadline := time.Now().Add(time.Minute); d.getStatus().ReceivedContentBytes < byteCount; {
		if time.Now().After(deadline) {
			d.t.Fatalf("fewer than %d bytes of content arrived", byteCount)
		}
	}
}

func TestKilledSenderIsReplacedWithoutFetchingAnyChunkTwice(t *testing.T) {
	t.Parallel()
	const size = 24 << 20
	cluster, devices := startDevices(t, 3, launcher.Options{ChunkSize: 256})
	sender, receiver := devices[0], devices[1]
	sender.putText("film/clip", "previous")
	cluster.WaitForProject("film")
	cluster.Peer(1).Kill()
	sender.putStream("film/clip", generateStream("clip", size))
	cluster.WaitForProject("film", 0, 2)
	cluster.Peer(2).Kill()
	cluster.RestartPeer(1)
	receiver.waitForContentBytes(1 << 20)
	cluster.Peer(0).Kill()

	receiver.waitForReadError("film/clip", apitype.CodeIncomplete)
	receiver.requireText("film/clip", client.ReadOptions{Previous: true}, "previous")
	t.Logf("the sender supplied %d blobs", receiver.getStatus().ReceivedBlobCount)
	cluster.RestartPeer(2)
	cluster.WaitForProject("film", 1, 2)
	receiver.requireStream("film/clip", client.ReadOptions{}, generateStream("clip", size))
	testutil.RequireEqual(t, receiver.getProject("film").ContentCount-1, receiver.getStatus().ReceivedBlobCount)
}

func TestInsertionTransfersLittleAndKeepsTheOriginal(t *testing.T) {
	t.Parallel()
	// With 64-byte chunks the tree has at least three levels of nodes, and is fetched as subtrees.
	for chunkSize, size := range map[int64]int{2 << 20: testutil.SelectSize(64<<20, 2047<<20), 64: testutil.SelectSize(4<<20, 64<<20)} {
		t.Run(fmt.Sprintf("chunks of %d bytes", chunkSize), func(t *testing.T) {
			cluster, devices := startDevices(t, 2, launcher.Options{ChunkSize: chunkSize})
			author, keeper := devices[0], devices[1]
			original := author.putStream("film/clip", generateStream("clip", size))
			waitForBulkTransfer(t, "film", cluster.Peers()...)
			before := keeper.getStatus()
			generateEdited := func() io.Reader {
				clip := generateStream("clip", size)
				return io.MultiReader(io.LimitReader(clip, 1000), generateStream("metadata", 4096), clip)
			}
			author.putStream("film/clip", generateEdited())
			cluster.WaitForProject("film")
			after, limit := keeper.getStatus(), 5*chunkSize+64<<10
			requireAtMost(t, "received bytes", limit, after.ReceivedBytes-before.ReceivedBytes)
			requireAtMost(t, "stored bytes", limit, after.StoredBytes-before.StoredBytes)
			keeper.requireStream("film/clip", client.ReadOptions{}, generateEdited())
			keeper.requireStream("film/clip", client.ReadOptions{Version: original.Claim}, generateStream("clip", size))
		})
	}
}

func TestEditsAndAKillDuringTheFirstSyncLoseNothing(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 2, launcher.Options{ChunkSize: 256})
	cluster.CreateProject("film", 0)
	devices := listDevices(t, cluster)
	source, joiner := devices[0], devices[1]
	expected := generateFiles("film/small", 200, 3000)
	maps.Copy(expected, generateFiles("film/large", 2, 12<<20))
	source.importFiles(expected)
	joiner.subscribeProject("film", apitype.ModeKeep)
	joiner.waitForContentBytes(1 << 20)
	source.setOffline(true)
	joiner.waitForReadError("film/large0", apitype.CodeIncomplete)
	for index, editor := range []device{joiner, source} {
		large, added, moved, deleted := fmt.Sprint("film/large", index), fmt.Sprint("film/added", index), fmt.Sprint("film/small", index), fmt.Sprint("film/small1", index)
		editor.putText(large, large)
		editor.putText(added, added)
		editor.movePath(moved, moved+".moved")
		editor.deletePath(deleted)
		expected[large], expected[added], expected[moved+".moved"] = large, added, expected[moved]
		delete(expected, moved)
		delete(expected, deleted)
	}
	cluster.RestartPeer(1)
	countContentBlobs := func() int64 {
		status := joiner.getStatus()
		return status.BlobCount - status.Catalog.ClaimCount - joiner.getProject("film").ClaimCount
	}
	initialCount := countContentBlobs()
	source.setOffline(false)
	requireFiles(t, cluster, expected)
	requireAtMost(t, "blobs received after the restart", countContentBlobs()-initialCount, joiner.getStatus().ReceivedBlobCount)
}

func TestStatusNamesOnlyTheFileThatAnOfflineDeviceHolds(t *testing.T) {
	t.Parallel()
	cluster, devices := startDevices(t, 3, launcher.Options{ChunkSize: 256})
	follower, keeper, holder := devices[0], devices[1], devices[2]
	follower.subscribeProject("film", apitype.ModeFollow)
	follower.requireNoError(launcher.WaitForCatalog(t.Context(), cluster.Peers()...))
	keeper.setOffline(true)
	expected := generateFiles("film/awaited", 1, 200<<10)
	holder.importFiles(expected)
	cluster.WaitForProject("film", 0, 2)
	holder.setOffline(true)
	follower.putStream("film/deleted", generateStream("deleted", 8<<20))
	keeper.setOffline(false)
	keeper.waitForContentBytes(1)
	follower.deletePath("film/deleted")
	follower.subscribeProject("film", apitype.ModeKeep)

	for _, waiting := range []device{follower, keeper} {
		waitForValue(t, "waiting for the content of 1 file version: film/awaited0 from "+cluster.Peer(2).Name+", connected: false", waiting.describePending)
	}
	holder.setOffline(false)
	requireFiles(t, cluster, expected)
	for _, finished := range devices {
		waitForValue(t, "", finished.describePending)
	}
}

func (d device) describePending() (description string) {
	projects, err := d.ListPending(d.t.Context())
	d.requireNoError(err)
	for _, project := range projects {
		description += project.Reason
		for _, file := range project.Files {
			for _, source := range file.Devices {
				description += fmt.Sprintf(": %s from %s, connected: %t", file.Path, source.Name, source.Connected)
			}
		}
	}
	return description
}
