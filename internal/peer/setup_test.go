package peer_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func initMesh(directory string, chunkSize int) error {
	_, err := peer.Init(peer.InitOptions{Directory: directory, DeviceName: "founder", ChunkSize: chunkSize, Config: peertest.NewConfig()})
	return err
}

func requireAbsent(t *testing.T, path string) {
	t.Helper()
	_, err := os.Stat(path)
	requireError(t, err, fs.ErrNotExist, "")
}

func TestSetupNeverOverwritesPeer(t *testing.T) {
	mesh := peertest.NewMesh(t, 2)
	node := mesh.Nodes[1]
	expected := node.DeviceID()
	_, err := peer.Open(node.Options)
	requireError(t, err, errcode.Conflict, "in use")
	node.Stop()
	requireError(t, initMesh(node.Options.Directory, peertest.ChunkSize), errcode.Conflict, "already holds a peer")
	requireError(t, joinMesh(t, node.Options.Directory, createInvite(t, mesh.Nodes[0], peer.InviteOptions{})), errcode.Conflict, "already holds a peer")
	node.Start()
	if actual := node.DeviceID(); actual != expected {
		t.Fatalf("expected device %s, actual %s", expected, actual)
	}
}

func TestFailedInitLeavesNoFiles(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "peer")
	requireError(t, initMesh(directory, 63), errcode.Invalid, "chunk size of 63 bytes")
	_, err := peer.Open(peer.Options{Directory: directory})
	requireError(t, err, fs.ErrNotExist, "pmesh init")
	requireAbsent(t, directory)

	// A directory at the temporary path makes the last write before the commit fail.
	blockingPath := filepath.Join(directory, "recovery.key.tmp")
	testutil.RequireNoError(t, os.MkdirAll(blockingPath, 0o700))
	if err := initMesh(directory, peertest.ChunkSize); err == nil {
		t.Fatal("expected a write error")
	}
	testutil.RequireNoError(t, os.Remove(blockingPath))
	if actual, err := os.ReadDir(directory); err != nil || len(actual) != 0 {
		t.Fatalf("expected no files, actual %v, error %v", actual, err)
	}
}

func TestInitResumesAfterCrashBeforeCommit(t *testing.T) {
	node := peertest.NewNode(t, "founder")
	directory := node.Options.Directory
	testutil.RequireNoError(t, initMesh(directory, peertest.ChunkSize))
	testutil.RequireNoError(t, os.Rename(filepath.Join(directory, "device.key"), filepath.Join(directory, "pending.key")))
	testutil.RequireNoError(t, initMesh(directory, peertest.ChunkSize))
	node.Start()
	for _, name := range []string{"device.key", "recovery.key", "api.token"} {
		info, err := os.Stat(filepath.Join(directory, name))
		testutil.RequireNoError(t, err)
		if actual := info.Mode().Perm(); actual != 0o600 && runtime.GOOS != "windows" {
			t.Errorf("%s: expected mode 0600, actual %o", name, actual)
		}
	}
}

func TestRenewedCloneKeepsDataAndSyncsWithOriginal(t *testing.T) {
	mesh := peertest.NewMesh(t, 2)
	project, original := mesh.CreateProject("film"), mesh.Nodes[1]
	clone := cloneNode(t, original)
	_, err := peer.RenewIdentity(original.Options.Directory, "running")
	requireError(t, err, errcode.Conflict, "in use")
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	clone.Start()
	clone.PutFile(project, "clone.txt", []byte("written under the cloned key"))
	clone.Stop()
	_, err = peer.RenewIdentity(clone.Options.Directory, "renewed")
	testutil.RequireNoError(t, err)
	for _, node := range append(mesh.Nodes, clone) {
		node.Start()
	}
	original.PutFile(project, "original.txt", []byte("written by the original"))
	for _, node := range append(mesh.Nodes, clone) {
		waitForMembers(t, node, "peer0", "peer1", "renewed")
		node.WaitForFile(project, "clone.txt", []byte("written under the cloned key"))
		node.WaitForFile(project, "original.txt", []byte("written by the original"))
	}
}

func TestRepeatedSetupKeepsFilesThatItDidNotWrite(t *testing.T) {
	t.Parallel()
	issuer := peertest.NewMesh(t, 1).Nodes[0]
	invite := createInvite(t, issuer, peer.InviteOptions{})
	issuer.Stop()
	for _, name := range []string{"recovery.key", "config.toml"} {
		directory := t.TempDir()
		testutil.RequireErrorText(t, "redeem invite", joinMesh(t, directory, invite))
		expected, err := os.ReadFile(filepath.Join(issuer.Options.Directory, name))
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), expected, 0o600))
		requireError(t, joinMesh(t, directory, invite), errcode.Conflict, name)
		requireError(t, initMesh(directory, peertest.ChunkSize), errcode.Conflict, name)
		actual, err := os.ReadFile(filepath.Join(directory, name))
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, expected, actual)
	}
}
