//go:build linux

package folder_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startBenchmarkDevices does not use foldertest.Disk, whose Sync lists the directory.
func startBenchmarkDevices(b *testing.B, deviceCount int, files snapshot) (devices []*device) {
	mesh := peertest.NewMesh(b, deviceCount)
	project := mesh.CreateProject(projectName)
	for index, node := range mesh.Nodes {
		d := &device{Tree: foldertest.Tree{Root: filepath.Join(b.TempDir(), "folder"), T: b}, node: node, project: project}
		if index == 0 {
			d.WriteFiles(files)
		}
		d.addFolder("")
		devices = append(devices, d)
	}
	syncDevices(devices...)
	return devices
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkNewFileInALargeDirectory(b *testing.B) {
	for _, entryCount := range []int{100, 100_000} {
		b.Run(fmt.Sprint("entries=", entryCount), func(b *testing.B) {
			d := startBenchmarkDevices(b, 1, foldertest.MergeSnapshots(foldertest.GenerateFiles("frame", entryCount), snapshot{decomposed: "v1"}))[0]
			startTime := getCPUTime(b)
			for index := 0; b.Loop(); index++ {
				path := fmt.Sprint("new", index)
				d.WriteFile(path, path)
				d.node.WaitForFile(d.project, path, []byte(path))
			}
			b.ReportMetric(float64(getCPUTime(b)-startTime)/float64(b.N), "cpu-ns/op")
		})
	}
}

func BenchmarkIdleFolderWithWaitingFiles(b *testing.B) {
	const claimCount, filesPerClaim = 50, 1000
	d := startBenchmarkDevices(b, 1, nil)[0]
	for claimIndex := range claimCount {
		var nonces []claim.Nonce
		var operations []claim.Operation
		for index := range filesPerClaim {
			nonce, name := claim.NewNonce(), fmt.Sprint("clip", claimIndex, "-", index)
			permanode, value := claim.ComputePermanodeRef(nonce), claim.Content{Root: tree.ComputeChunkRoot([]byte(name))}
			nonces = append(nonces, nonce)
			operations = append(operations, setLocation(permanode, [32]byte{}, name), claim.Operation{Permanode: permanode, Key: claim.KeyContent, Value: value.Encode()})
		}
		d.importClaims(d.signClaim(1, nonces, operations...))
	}
	d.waitForScan()
	d.waitForStatus(apitype.FolderSyncing, fmt.Sprint(claimCount*filesPerClaim))
	for _, isRunning := range []bool{true, false} {
		if !isRunning {
			d.stopSync()
		}
		b.Run(fmt.Sprint("folder=", isRunning), func(b *testing.B) {
			startTime := getCPUTime(b)
			for b.Loop() {
				time.Sleep(time.Second)
			}
			b.ReportMetric(100*float64(getCPUTime(b)-startTime)/float64(b.Elapsed()), "%core")
		})
	}
}

func BenchmarkRescanWithManyIgnoreRules(b *testing.B) {
	files := snapshot{}
	for index := range 100 {
		maps.Copy(files, foldertest.GenerateFiles(fmt.Sprintf("day%d/", index), 1000))
		files[".pmeshignore"] += fmt.Sprintf("*.cache%d\n/render%d/\n**/proxies%d/*.mov\n", index, index, index)
	}
	d := startBenchmarkDevices(b, 1, files)[0]
	for b.Loop() {
		d.scanFolder()
	}
}

func BenchmarkManySmallFiles(b *testing.B) {
	devices := startBenchmarkDevices(b, 2, nil)
	for round := 0; b.Loop(); round++ {
		b.StopTimer()
		for index := range 100 {
			devices[0].WriteFiles(foldertest.GenerateFiles(fmt.Sprintf("../input/day%d-%d/", round, index), 200))
		}
		b.StartTimer()
		devices[0].RenamePath("../input", fmt.Sprint("card", round))
		syncDevices(devices...)
	}
}
