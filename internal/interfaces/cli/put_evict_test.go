//go:build unix

package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startSmallKeeper returns three keepers, the first of which has a disk of capacity bytes.
func startSmallKeeper(t *testing.T, capacity int64) (runners []commandRunner) {
	t.Parallel()
	mesh, disk := peertest.NewMesh(t, 3), faultfs.New()
	disk.SetCapacity(capacity)
	mesh.Nodes[2].Stop()
	mesh.Nodes[2].Options.FS = disk
	mesh.Nodes[2].Start()
	for _, index := range []int{2, 0, 1} {
		runners = append(runners, newRunner(t, apitest.StartServer(t, mesh.Nodes[index])))
		runners[len(runners)-1].requireSuccess("wait")
	}
	mesh.CreateProject("film", mesh.Nodes...)
	testutil.WaitUntil(t, func() error {
		if actual := decodeResult[apitype.Copies](runners[0], "copies", "film").MaxCopyCount; actual != 3 {
			return fmt.Errorf("expected 3 keepers, actual %d", actual)
		}
		return nil
	})
	return runners
}

func TestPutEvictImportsATreeLargerThanTheDiskAndSkipsItNextTime(t *testing.T) {
	runners, files := startSmallKeeper(t, 12<<20), map[string]string{"empty": "", "notes/small": "small", "notes/equal": "small"}
	for seed := range byte(12) {
		files[fmt.Sprint("clip", seed)] = apitest.GenerateContent(seed, 2<<20)
	}
	directory := createLocalTree(t, t.TempDir(), files)
	result := decodeResult[apitype.ImportResult](runners[0], "put", "--evict", directory, "film/archive")
	testutil.RequireEqual(t, [2]int64{15, 0}, [2]int64{result.FileCount, result.SkippedCount})
	if actual := decodeResult[apitype.Status](runners[0], "status").StoredBytes; actual > 1<<20 {
		t.Fatalf("expected all files to be freed, actual %d stored bytes", actual)
	}
	files["clip3"] = apitest.GenerateContent(100, 2<<20)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "clip3"), []byte(files["clip3"]), 0o644))
	result = decodeResult[apitype.ImportResult](runners[0], "put", "--evict", directory, "film/archive")
	testutil.RequireEqual(t, [2]int64{15, 14}, [2]int64{result.FileCount, result.SkippedCount})
	runners[0].requireOutput("Skipped film/archive/clip0, which has the same bytes\n", "put", "--evict", filepath.Join(directory, "clip0"), "film/archive")
	runners[1].requireRemoteFiles(files, "film/archive")
}

func TestPutEvictKeepsAFileWithTooFewCopies(t *testing.T) {
	runner := startRunners(t, 2)[0]
	path := filepath.Join(createLocalTree(t, t.TempDir(), map[string]string{"clip": "footage"}), "clip")
	runner.requireNotices(4, []string{"not all of it is freed"}, "put", "--evict", "--timeout", "300ms", path, "film/clip")
	testutil.RequireEqual(t, true, decodeResult[apitype.Entry](runner, "stat", "film/clip").Complete)
}

func TestCheckListsTheFilesWithTooFewCopies(t *testing.T) {
	runners := startRunners(t, 3)
	files := map[string]string{"clip": apitest.GenerateContent(1, 100<<10), "a.fcpbundle/member": "member", "evicted": "evicted", "replaced": "first"}
	directory := createLocalTree(t, t.TempDir(), files)
	runners[0].requireSuccess("put", "--copies", "3", directory, "film/saved")
	runners[0].requireSuccess("put", "--copies", "3", filepath.Join(directory, "clip"), "film/saved/replaced")
	runners[0].requireOutput("4 of 4 files (100 KiB) have at least 3 copies\n", "check", directory)
	runners[0].requireSuccess("evict", "film/saved/evicted")
	createLocalTree(t, directory, map[string]string{"unsaved": "unsaved"})
	exitCode, stdout, _ := runners[1].runCommand("check", "--json", directory)
	var actual apitype.LocalCheck
	testutil.RequireNoError(t, json.Unmarshal([]byte(stdout), &actual))
	testutil.RequireEqual(t, 4, exitCode)
	expected := []apitype.LocalFileCopies{
		{Path: filepath.Join(directory, "evicted"), ContentCopies: apitype.ContentCopies{CopyCount: 2, RemotePath: "film/saved/evicted"}},
		{Path: filepath.Join(directory, "unsaved")},
	}
	testutil.RequireEqual(t, fmt.Sprint(expected), fmt.Sprint(actual.BelowMinimum))
	runners[1].requireSuccess("check", "--minimum", "2", filepath.Join(directory, "evicted"))
	runners[1].requireNotices(4, []string{"1 file has fewer than 1 copy"}, "check", "--minimum", "1", filepath.Join(directory, "unsaved"))
}

func TestCheckAndRepeatedPutEvictCountNoDamagedCopy(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 3)
	mesh.CreateProject("film", mesh.Nodes...)
	runner := newRunner(t, apitest.StartServer(t, mesh.Nodes[0]))
	files := map[string]string{"checked": apitest.GenerateContent(1, 20<<10), "imported": apitest.GenerateContent(2, 20<<10)}
	directory := createLocalTree(t, t.TempDir(), files)
	runner.requireSuccess("wait")
	runner.requireSuccess("put", "--evict", directory, "film/saved")
	for _, keeper := range mesh.Nodes[1:] {
		for _, content := range files {
			keeper.FlipStoredBit([]byte(content[:64]), 10)
		}
	}
	runner.requireNotices(4, []string{"1 file has fewer than 1 copy"}, "check", "--minimum", "1", filepath.Join(directory, "checked"))
	runner.requireSuccess("put", "--evict", filepath.Join(directory, "imported"), "film/saved/imported")
	runner.requireSuccess("check", "--minimum", "2", filepath.Join(directory, "imported"))
}

func TestCheckNeedsAProjectThatIsCatchingUpOnlyForFilesWithTooFewCopies(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	mesh.CreateProject("film", mesh.Nodes...)
	mesh.CreateProject("other", mesh.Nodes[1])
	runner := newRunner(t, apitest.StartServer(t, mesh.Nodes[0]))
	directory := createLocalTree(t, t.TempDir(), map[string]string{"clip": "footage"})
	runner.requireSuccess("put", "--copies", "2", directory, "film/saved")
	runner.requireSuccess("wait")
	mesh.Nodes[1].Stop()
	runner.requireSuccess("project", "follow", "other")
	runner.requireSuccess("check", "--minimum", "1", directory)
	runner.requireNotices(4, []string{`cannot search project "other"`}, "check", "--minimum", "2", directory)
}
