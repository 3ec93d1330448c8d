package simtest

import (
	"bytes"
	"io"
	"os"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// CommitClaims signs, stores and pushes bodies.
func (n *Node) CommitClaims(bodies ...claim.Body) []*claim.Claim {
	n.mesh.t.Helper()
	claims, err := n.Replica.CommitLocal(n.mesh.t.Context(), bodies...)
	testutil.RequireNoError(n.mesh.t, err)
	return claims
}

// Subscribe sets the node's subscription to a project, which it creates if necessary.
func (n *Node) Subscribe(name string, mode catalog.Mode) claim.ProjectID {
	n.mesh.t.Helper()
	n.CommitClaims(n.Catalog.BuildSubscriptions([]string{name}, mode, time.Now())...)
	return claim.ComputeProjectID(n.Catalog.MeshID(), name)
}

// PutFile saves a file.
func (n *Node) PutFile(project claim.ProjectID, path string, data []byte) namespace.Entry {
	n.mesh.t.Helper()
	entry, err := n.Namespace.PutFile(n.mesh.t.Context(), project, path, bytes.NewReader(data), namespace.PutOptions{})
	testutil.RequireNoError(n.mesh.t, err)
	return entry
}

// ReadFile returns a file's current bytes. It does not wait for content.
func (n *Node) ReadFile(project claim.ProjectID, path string) ([]byte, error) {
	file, err := n.Namespace.OpenFile(n.mesh.t.Context(), project, path, namespace.OpenOptions{})
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// WaitForFile waits until a file has the expected bytes, and returns the elapsed time.
func (n *Node) WaitForFile(timeout time.Duration, project claim.ProjectID, path string, expected []byte) time.Duration {
	n.mesh.t.Helper()
	return n.mesh.WaitUntil(timeout, n.Name+" has the file "+path, func() bool {
		actual, err := n.ReadFile(project, path)
		return err == nil && bytes.Equal(expected, actual)
	})
}

// WipeStore stops the node and removes its store and index.
func (n *Node) WipeStore() {
	n.Stop()
	n.Disk = faultfs.New()
}

// Backup is a copy of a node's files.
type Backup struct {
	node      *Node
	disk      *faultfs.FS
	directory string
}

// CreateBackup copies the node's files during a restart.
func (n *Node) CreateBackup() Backup {
	n.Stop()
	backup := Backup{node: n, disk: n.Disk.CloneAfterCrash(faultfs.CrashProcess, 0), directory: n.mesh.t.TempDir()}
	testutil.RequireNoError(n.mesh.t, os.CopyFS(backup.directory, os.DirFS(n.Directory)))
	n.Start()
	return backup
}

// RestoreStore stops the node and replaces only its store and index.
func (b Backup) RestoreStore() {
	b.node.Stop()
	b.node.Disk = b.disk
}

// RestoreAllFiles stops the node and replaces all its files.
func (b Backup) RestoreAllFiles() {
	b.RestoreStore()
	b.node.Directory = b.directory
}

// DamageStoredBytes flips a bit in the middle of data, which must be in a pack.
func (n *Node) DamageStoredBytes(data []byte) {
	n.mesh.t.Helper()
	names, err := n.Disk.List("/peer/store")
	testutil.RequireNoError(n.mesh.t, err)
	for _, name := range names {
		pack, err := n.Disk.ReadFile("/peer/store/" + name)
		testutil.RequireNoError(n.mesh.t, err)
		if start := bytes.Index(pack, data); start >= 0 {
			testutil.RequireNoError(n.mesh.t, n.Disk.FlipBit("/peer/store/"+name, int64(start+len(data)/2)))
			return
		}
	}
	n.mesh.t.Fatalf("no pack contains %.16x", data)
}
