package scenario

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestToolchainTreeComesOutIdenticalAndIsStoredOnce(t *testing.T) {
	t.Parallel()
	testutil.FindProgram(t, "diff")
	output, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	testutil.RequireNoError(t, err)
	source, err := filepath.EvalSymlinks(strings.TrimSpace(string(output)))
	testutil.RequireNoError(t, err)
	if !testutil.IsFullSize() {
		source = filepath.Join(source, "src", "crypto")
	}
	cluster, devices := startDevices(t, 2, launcher.Options{ChunkSize: 64 << 10})
	cluster.CreateProject("backup")
	cluster.RunCommand(0, "put", source, "film/go")
	waitForBulkTransfer(t, "film", cluster.Peers()...)
	outputDirectory := filepath.Join(t.TempDir(), "go")
	cluster.RunCommand(1, "get", "film/go", outputDirectory)
	if output, err := exec.CommandContext(t.Context(), "diff", "-r", source, outputDirectory).CombinedOutput(); err != nil {
		t.Fatalf("diff -r: %v\n%.2000s", err, output)
	}

	devices[0].requireNoError(launcher.WaitForCatalog(t.Context(), cluster.Peers()...))
	before := []apitype.Status{devices[0].getStatus(), devices[1].getStatus()}
	t.Logf("%s is %d blobs of %d bytes", source, before[1].BlobCount, before[1].StoredBytes)
	cluster.RunCommand(0, "put", source, "backup/go")
	waitForBulkTransfer(t, "backup", cluster.Peers()...)
	for index, keeper := range devices {
		after, backup := keeper.getStatus(), keeper.getProject("backup")
		testutil.RequireEqual(t, keeper.getProject("film").ContentFingerprint, backup.ContentFingerprint)
		testutil.RequireEqual(t, before[index].BlobCount+backup.ClaimCount, after.BlobCount)
		testutil.RequireEqual(t, before[index].ReceivedBlobCount, after.ReceivedBlobCount)
	}
}

func TestMemoryOfASmallDeviceDoesNotFollowOtherProjects(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the memory of a process is measured only on Linux")
	}
	cluster, devices := startDevices(t, 3, launcher.Options{ChunkSize: 64})
	archivist, small := devices[0], devices[2]
	cluster.CreateProject("archive", 0, 1)
	small.subscribeProject("archive", apitype.ModeFollow)
	exchangeFiles := func(label string) (maxRSSBytes int64) {
		for path, text := range generateFiles("film/"+label, 1, 100<<10) {
			small.putText(path, text)
			archivist.waitForText(path, text)
		}
		for path, text := range generateFiles("archive/"+label, 1, 100<<10) {
			archivist.putText(path, text)
			small.waitForText(path, text)
		}
		usage, err := launcher.ReadProcessUsage(cluster.Peer(2).ProcessID(), false)
		small.requireNoError(err)
		return usage.MaxRSSBytes
	}
	initialBytes, chunkCount := exchangeFiles("before"), testutil.SelectSize(100_000, 10_000_000)
	for index := 0; archivist.getStatus().BlobCount < int64(chunkCount)*65/64; index++ { // One blob in 65 is a node.
		path := fmt.Sprint("archive/reel", index)
		archivist.putStream(path, generateStream(path, chunkCount/20*64))
	}
	waitForBulkTransfer(t, "archive", cluster.Peers()...)
	finalBytes := exchangeFiles("after")
	t.Logf("blobs on the second keeper: %d", devices[1].getStatus().BlobCount)
	requireAtMost(t, "peak RSS of the small device", 512e6, finalBytes)
	requireAtMost(t, "growth of its peak RSS", 16<<20, finalBytes-initialBytes)
	requireAtMost(t, "its blob count", 10_000, small.getStatus().BlobCount)
}

// measureIndexBytes stops a peer, which flushes its index, and starts it again.
func measureIndexBytes(t *testing.T, cluster *clustertest.Cluster, index int) (byteCount int64) {
	t.Helper()
	testutil.RequireNoError(t, cluster.Peer(index).Stop())
	entries, err := os.ReadDir(filepath.Join(cluster.Peer(index).Directory, "index"))
	testutil.RequireNoError(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		testutil.RequireNoError(t, err)
		byteCount += info.Size()
	}
	cluster.RestartPeer(index)
	return byteCount
}

func TestIndexGrowsWithChangesAndAnIdleReconnectIsCheap(t *testing.T) {
	t.Parallel()
	fileCount, deviceCount := testutil.SelectSize(3000, 100_000), testutil.SelectSize(8, 50)
	cluster, devices := startDevices(t, 3, launcher.Options{})
	author, observer := devices[0], devices[1]
	author.importFiles(generateFiles("film/", fileCount, 64))
	waitForBulkTransfer(t, "film", cluster.Peers()...)
	indexBytes, storedBytes := measureIndexBytes(t, cluster, 1), observer.getStatus().StoredBytes
	t.Logf("%d files on 3 devices: %d index bytes, %d stored bytes", fileCount, indexBytes, storedBytes)

	_, err := cluster.AddPeers(t.Context(), launcher.NewPeerSpecs(deviceCount)[3:]...)
	author.requireNoError(err)
	for _, added := range listDevices(t, cluster)[3:] {
		added.subscribeProject("film", apitype.ModeKeep)
	}
	waitForBulkTransfer(t, "film", cluster.Peers()...)
	requireAtMost(t, "stored bytes for each new device", 2048, (observer.getStatus().StoredBytes-storedBytes)/int64(deviceCount-3))
	random := rand.New(rand.NewPCG(1, 0))
	for round := range 20 {
		changed := fileSet{}
		for _, index := range random.Perm(fileCount)[:fileCount/100] {
			changed[fmt.Sprint("film/", index)] = fmt.Sprintf("%32d%32d", round, index)
		}
		author.importFiles(changed)
	}
	waitForBulkTransfer(t, "film", cluster.Peers()...)
	requireAtMost(t, "stored bytes after the rewrites", storedBytes*3/2, observer.getStatus().StoredBytes)
	requireAtMost(t, "index bytes after the rewrites", 2*indexBytes, measureIndexBytes(t, cluster, 1))
	_, err = observer.WaitUntilSynced(t.Context(), apitype.WaitRequest{Timeout: "1m"})
	observer.requireNoError(err)
	status := observer.getStatus()
	requireAtMost(t, "bytes of the idle reconnect, handshakes included", 256<<10, status.SentBytes+status.ReceivedBytes)
	requireAtMost(t, "reconciliation bytes among them", 16<<10, status.ReconcileBytes)
}
