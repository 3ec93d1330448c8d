package compatibility

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// From format 3 on, a mesh fixture has the project "library", which the keeper keeps and the editor follows.
const (
	pinnedDirectory    = "library/selects"
	pinnedPath         = pinnedDirectory + "/take.mov"
	unpinnedPath       = "library/rest.mov"
	loggedDatabasePath = pinnedDirectory + "/catalog.db"
)

func generatePinnedBytes() []byte { return testutil.GenerateBytes(5, 12_000) }

// writeLibrary adds a pin, and a database whose write-ahead log is stored as a separate file.
func (r *recorder) writeLibrary() {
	r.CreateProject("library", keeperIndex)
	database, log := sqlitetest.GenerateLoggedDatabase(r.t)
	r.PutFile(keeperIndex, loggedDatabasePath, []byte(database))
	r.PutFile(keeperIndex, loggedDatabasePath+"-wal", []byte(log))
	r.PutFile(keeperIndex, pinnedPath, generatePinnedBytes())
	r.PutFile(keeperIndex, unpinnedPath, testutil.GenerateBytes(6, 12_000))
	r.syncPeers()
	r.runCommand(editorIndex, "project follow library")
	r.syncPeers()
	r.runCommand(editorIndex, "pin "+pinnedDirectory)
	r.syncPeers()
}

func (r *recorder) recordLibrary() {
	image := r.runCommand(r.peer, "cat "+loggedDatabasePath)
	testutil.RequireEqual(r.t, []string{"0", "log"}, sqlitetest.ReadLabels(r.t, []byte(image)))
	r.commands = append(r.commands,
		expectation{Command: "cat " + loggedDatabasePath, SHA256: computeDigest([]byte(image))},
		expectation{Command: "cat " + pinnedPath, SHA256: computeDigest(generatePinnedBytes())})
	r.recordResult("stat "+unpinnedPath, "complete", "ref")
	r.recordResult("pin")
}

func TestFollowerOfFormat3KeepsItsPinAndDatabaseLog(t *testing.T) {
	t.Parallel()
	for name, keepsIndex := range map[string]bool{"WithIndex": true, "WithoutIndex": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meshPath := copyMeshFixture(t, "mesh3", t.TempDir())
			directory := getDevicePath(meshPath, editorIndex)
			useFreePorts(t, directory)
			if !keepsIndex {
				testutil.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "index")))
			}
			node := peertest.NewNode(t, "follower")
			node.Options.Directory = directory
			node.Start()
			waitForFolderFiles(t, apitest.StartServer(t, node), meshPath, "first")
			checkCommand(t, directory, expectation{Command: "reclaim"})
			checkRecordedCommands(t, meshPath, editorIndex)
			pins := checkCommand(t, directory, expectation{Command: "pin"})
			testutil.RequireEqual(t, true, strings.Contains(pins, pinnedDirectory))
		})
	}
}
