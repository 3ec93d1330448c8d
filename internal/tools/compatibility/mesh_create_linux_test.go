package compatibility

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The devices of a mesh fixture.
const (
	editorIndex  = iota // has an eviction, and a folder with unsent edits
	keeperIndex         // has an edit that the editor has not received
	revokedIndex        // was revoked, and has a file that nobody else received
	deviceCount
)

const (
	// oldBinaryVariable names the pmesh binary of an earlier release.
	oldBinaryVariable = "PMESH_OLD_BINARY"
	// newMeshVariable names a new directory, to which TestCreateMeshFixture writes.
	newMeshVariable = "PMESH_CREATE_MESH"
	evictedPath     = "film/footage/evicted.mov"
	// markerFileName holds the extended attribute markerAttribute of the folder, which git does not store.
	markerFileName  = "folder-marker"
	markerAttribute = "user.pmesh.folder"
	folderProject   = "edit"
)

func getOldBinary(t *testing.T) string {
	binary := os.Getenv(oldBinaryVariable)
	if binary == "" {
		t.Skip(oldBinaryVariable + " does not name the binary of an earlier release")
	}
	return binary
}

func getDevicePath(meshPath string, index int) string {
	return filepath.Join(meshPath, fmt.Sprint("peer", index))
}

func TestCreateMeshFixture(t *testing.T) {
	meshPath := os.Getenv(newMeshVariable)
	if meshPath == "" {
		t.Skip(newMeshVariable + " does not name a new directory")
	}
	binary := getOldBinary(t)
	clustertest.RunInNamespace(t, func(t *testing.T) {
		createMesh(t, binary, meshPath, 0)
		relocateFolder(t, getDevicePath(meshPath, editorIndex), filepath.Join(meshPath, "folder"), folderPlaceholder)
		ballastPaths, err := filepath.Glob(filepath.Join(meshPath, "peer*", "store", "ballast-*"))
		testutil.RequireNoError(t, err)
		for _, path := range ballastPaths {
			testutil.RequireNoError(t, os.Remove(path))
		}
		marker := make([]byte, 256)
		size, err := syscall.Getxattr(filepath.Join(meshPath, "folder"), markerAttribute, marker)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(meshPath, markerFileName), marker[:size], 0o644))
	})
}

// createMesh leaves the stopped and paused devices, the folder and the expectations in the absolute meshPath.
func createMesh(t *testing.T, binary, meshPath string, clipCount int) {
	cluster := clustertest.Start(t, deviceCount, launcher.Options{
		Binary: binary, Network: &network.Loopback{}, Settings: []string{"min_copies = 1", "port_mapping = false"},
	})
	r, localPath := &recorder{t: t, Cluster: cluster}, filepath.Join(meshPath, "folder")
	r.CreateProject("film")
	r.CreateProject(folderProject, editorIndex, keeperIndex)
	testutil.RequireNoError(t, os.MkdirAll(localPath, 0o755))
	for _, name := range []string{"unchanged", "published", "edited", "deleted", "incoming"} {
		writeLocalFile(t, localPath, name, "first")
	}
	r.RunCommand(editorIndex, "folder", "add", folderProject, localPath)
	r.writeVersion(revokedIndex, "film/before-revocation.txt", []byte("stays"))
	for index := range clipCount {
		r.writeVersion(index%deviceCount, fmt.Sprintf("film/cards/%d/clip%d.mov", index%10, index), testutil.GenerateBytes(100+index, 1+index*997%400_000))
	}
	r.writeHistory()
	format := readFormat(t, r.Peer(editorIndex).Directory)
	if format >= 2 {
		r.writeArchive(localPath)
	}
	if format >= 3 {
		r.writeLibrary()
	}
	r.WaitForProject("film")
	r.WaitForProject(folderProject, editorIndex, keeperIndex)
	r.runCommand(editorIndex, "evict "+evictedPath)
	r.runCommand(revokedIndex, "pause")
	r.runCommand(editorIndex, "device revoke "+r.Peer(revokedIndex).Name)
	r.PutFile(revokedIndex, "film/after-revocation.txt", []byte("refused"))
	r.syncPeers()
	r.runCommand(editorIndex, "pause")
	r.runCommand(keeperIndex, "pause")

	r.PutFile(keeperIndex, folderProject+"/incoming", []byte("second"))
	writeLocalFile(t, localPath, "published", "second")
	r.RunCommand(editorIndex, "folder", "rescan", localPath)
	r.WaitUntil(func() error {
		return checkText("published", "second", string(r.ReadFile(editorIndex, folderProject+"/published")))
	})

	versionReads, expected := r.commands, make([]expectations, deviceCount)
	for r.peer = range deviceCount {
		r.commands = append([]expectation(nil), versionReads...)
		r.recordDirectory("film")
		for _, command := range []string{"ls --deleted film", "conflicts film", "find film --tag select", "device list"} {
			r.recordResult(command)
		}
		if format >= 2 && r.peer != revokedIndex {
			r.recordArchive()
		}
		if format >= 3 && r.peer != revokedIndex {
			r.recordLibrary()
		}
		r.recordResult("status", "device_id")
		r.commands = append(r.commands, expectation{Command: "verify"})
		expected[r.peer].Commands = r.commands
	}
	for index := range deviceCount {
		testutil.RequireNoError(t, r.Peer(index).Stop())
		testutil.RequireNoError(t, os.Rename(r.Peer(index).Directory, getDevicePath(meshPath, index)))
	}
	writeLocalFile(t, localPath, "edited", "second")
	writeLocalFile(t, localPath, "created", "second")
	testutil.RequireNoError(t, os.Remove(filepath.Join(localPath, "deleted")))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(meshPath, expectationsFileName), encodeJSON(t, expected), 0o644))
}

// readFormat returns the format version of a peer directory. Format 1 has no format file.
func readFormat(t *testing.T, directory string) int {
	data, err := os.ReadFile(filepath.Join(directory, "format"))
	if errors.Is(err, fs.ErrNotExist) {
		return 1
	}
	testutil.RequireNoError(t, err)
	format, err := strconv.Atoi(strings.TrimSpace(string(data)))
	testutil.RequireNoError(t, err)
	return format
}

func writeLocalFile(t *testing.T, localPath, name, text string) {
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(localPath, name), []byte(text), 0o644))
}

func checkText(name, expected, actual string) error {
	if expected != actual {
		return fmt.Errorf("%s: expected %q, actual %q", name, expected, actual)
	}
	return nil
}
