package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// From format 2 on, a mesh fixture has a bundle in its folder, and the project "archive", which the editor hosts.
const (
	folderBundleName = ".cut.fcpbundle"
	bundleMemberPath = folderBundleName + "/timeline"
	bundleMemberText = "first cut\n"
	mergedPath       = "archive/script.txt"
	purgedPath       = "archive/withdrawn.mov"
)

func generatePurgedBytes() []byte { return testutil.GenerateBytes(4, 9000) }

// writeArchive adds what format 1 lacks: a bundle, a merge, pool copies and a pending purge.
func (r *recorder) writeArchive(localPath string) {
	testutil.RequireNoError(r.t, os.Mkdir(filepath.Join(localPath, folderBundleName), 0o755))
	writeLocalFile(r.t, localPath, bundleMemberPath, bundleMemberText)
	r.CreateProject("archive", keeperIndex)
	r.syncPeers()
	r.runCommand(editorIndex, "pool join --capacity 100MB archive")
	r.PutFile(keeperIndex, "archive/pooled.mov", testutil.GenerateBytes(3, 30_000))
	r.PutFile(keeperIndex, purgedPath, generatePurgedBytes())
	r.PutFile(keeperIndex, mergedPath, []byte("one\ntwo\nthree\n"))
	r.runCommand(editorIndex, "project set archive --copies 1")
	r.syncPeers()
	r.runCommand(keeperIndex, "pause")
	r.PutFile(editorIndex, mergedPath, []byte("ONE\ntwo\nthree\n"))
	r.PutFile(keeperIndex, mergedPath, []byte("one\ntwo\nTHREE\n"))
	r.runCommand(keeperIndex, "resume")
	r.syncPeers()
	testutil.RequireEqual(r.t, "ONE\ntwo\nTHREE\n", r.runCommand(editorIndex, "cat "+mergedPath))
	r.WaitUntil(func() error {
		_, err := r.Peer(editorIndex).RunCommand(r.t.Context(), "health", "archive")
		return err
	})
	r.runCommand(editorIndex, "purge --yes "+purgedPath)
	r.syncPeers()
}

func (r *recorder) recordArchive() {
	r.recordDirectory("archive")
	r.recordResult("history " + folderProject + "/" + folderBundleName)
	r.commands = append(r.commands,
		expectation{Command: "cat " + folderProject + "/" + bundleMemberPath, SHA256: computeDigest([]byte(bundleMemberText))},
		expectation{Command: "stat " + purgedPath, ExitCode: 3})
}

// refreshWitnesses records the change time that each copied witness has now, so that a fixture passes for the original.
func refreshWitnesses(t *testing.T, meshPath string) {
	witnessPaths, err := filepath.Glob(filepath.Join(meshPath, "peer*", "catch-up", "witness-*"))
	testutil.RequireNoError(t, err)
	for _, witnessPath := range witnessPaths {
		var status syscall.Stat_t
		testutil.RequireNoError(t, syscall.Stat(witnessPath, &status))
		statePath := filepath.Join(filepath.Dir(witnessPath), "state.json")
		data, err := os.ReadFile(statePath)
		testutil.RequireNoError(t, err)
		data = regexp.MustCompile(`"change_time":\d+`).ReplaceAll(data, fmt.Append(nil, `"change_time":`, status.Ctim.Nano()))
		testutil.RequireNoError(t, os.WriteFile(statePath, data, 0o600))
	}
}

func TestHostOfFormat2KeepsItsBundleCopiesAndPendingPurge(t *testing.T) {
	t.Parallel()
	for name, keepsIndex := range map[string]bool{"WithIndex": true, "WithoutIndex": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meshPath := copyMeshFixture(t, "mesh2", t.TempDir())
			directory := getDevicePath(meshPath, editorIndex)
			useFreePorts(t, directory)
			if !keepsIndex {
				testutil.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "index")))
			}
			node := peertest.NewNode(t, "host")
			node.Options.Directory = directory
			node.Start()
			waitForFolderFiles(t, apitest.StartServer(t, node), meshPath, "first")
			checkCommand(t, directory, expectation{Command: "reclaim"})
			checkRecordedCommands(t, meshPath, editorIndex)
			testutil.RequireEqual(t, map[string]string{"timeline": bundleMemberText}, readFiles(t, filepath.Join(meshPath, "folder", folderBundleName)))

			purges := decodeJSON[struct{ Purges []struct{ ID string } }](t, checkCommand(t, directory, expectation{Command: "purge --list --json"})).Purges
			testutil.RequireEqual(t, 1, len(purges))
			checkCommand(t, directory, expectation{Command: "purge --cancel " + purges[0].ID})
			checkCommand(t, directory, expectation{Command: "cat " + purgedPath, SHA256: computeDigest(generatePurgedBytes())})
		})
	}
}
