// Package peertest runs a mesh of real peers in a test's process, with temporary directories and
// loopback sockets. Its functions fail the test on any error, so they run on the test's goroutine.
package peertest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	// ChunkSize is the mean chunk size of a test mesh in bytes.
	ChunkSize = 4096
)

// Mesh is a set of peers. Nodes[0] is the founder.
type Mesh struct {
	Nodes []*Node
	// RecoveryKeyPath is the file with the mesh's recovery key.
	RecoveryKeyPath string
	t               testing.TB
}

// Node is one peer directory. Peer is nil while the node is stopped.
type Node struct {
	*peer.Peer
	// Options are used by the next Start.
	Options peer.Options
	t       testing.TB
}

// NewConfig returns settings that confine a peer to free loopback ports.
func NewConfig() config.Config {
	settings := config.NewDefault()
	settings.Listen, settings.API, settings.MDNS, settings.ReserveBytes = "127.0.0.1:0", "127.0.0.1:0", false, 1<<20
	return settings
}

// NewMesh starts nodeCount peers called peer0, peer1 and so on. They stop when the test ends.
func NewMesh(t testing.TB, nodeCount int) *Mesh {
	t.Helper()
	founder := NewNode(t, "peer0")
	result, err := peer.Init(peer.InitOptions{Directory: founder.Options.Directory, DeviceName: "peer0", ChunkSize: ChunkSize, Config: NewConfig()})
	testutil.RequireNoError(t, err)
	founder.Start()
	founder.waitForCatalog()
	mesh := &Mesh{Nodes: []*Node{founder}, RecoveryKeyPath: result.RecoveryKeyPath, t: t}
	for range nodeCount - 1 {
		mesh.AddNode(founder, peer.InviteOptions{})
	}
	return mesh
}

// AddNode joins and starts one more peer, with an invite from issuer, and waits until it has the catalog.
func (m *Mesh) AddNode(issuer *Node, options peer.InviteOptions) *Node {
	m.t.Helper()
	invite, err := issuer.CreateInvite(options)
	testutil.RequireNoError(m.t, err)
	name := fmt.Sprintf("peer%d", len(m.Nodes))
	node := NewNode(m.t, name)
	_, err = peer.Join(m.t.Context(), peer.JoinOptions{Directory: node.Options.Directory, Invite: invite, DeviceName: name, Config: NewConfig()})
	testutil.RequireNoError(m.t, err)
	node.Start()
	node.waitForCatalog()
	m.Nodes = append(m.Nodes, node)
	return node
}

// CreateProject makes keepers, by default all nodes, keep a project, and waits until each is caught up
// and knows the others.
func (m *Mesh) CreateProject(name string, keepers ...*Node) claim.ProjectID {
	m.t.Helper()
	if len(keepers) == 0 {
		keepers = m.Nodes
	}
	project := claim.ComputeProjectID(keepers[0].Catalog().MeshID(), name)
	for _, keeper := range keepers {
		_, err := keeper.CreateProjects(m.t.Context(), []string{name})
		testutil.RequireNoError(m.t, err)
	}
	for _, keeper := range keepers {
		testutil.WaitUntil(m.t, func() error {
			for _, other := range keepers {
				if keeper.Catalog().GetMode(other.DeviceID(), project) != catalog.ModeKeep {
					return fmt.Errorf("%s lacks the subscription of %s", keeper.DeviceName(), other.DeviceName())
				}
			}
			return keeper.Replication().WaitUntilReady(m.t.Context(), project)
		})
	}
	return project
}

// NewNode returns a stopped node whose directory does not exist yet. label prefixes its log lines.
func NewNode(t testing.TB, label string) *Node {
	logger := slog.New(slog.NewTextHandler(t.Output(), nil)).With("peer", label)
	node := &Node{Options: peer.Options{Directory: filepath.Join(t.TempDir(), label), Logger: logger, HasOwnDisk: true}, t: t}
	t.Cleanup(node.Stop)
	return node
}

// Start opens the peer. It first replaces port 0 by a reserved port, so that a restart keeps the address.
func (n *Node) Start() {
	n.t.Helper()
	settings, err := config.Load(n.Options.Directory)
	testutil.RequireNoError(n.t, err)
	if settings.Listen == NewConfig().Listen {
		n.assignAddress()
	}
	n.Peer, err = peer.Open(n.Options)
	if _, isListenError := errors.AsType[*net.OpError](err); isListenError {
		n.t.Log("selecting another port:", err) // A cloned directory has the port of its original.
		n.assignAddress()
		n.Peer, err = peer.Open(n.Options)
	}
	testutil.RequireNoError(n.t, err)
}

// waitForCatalog outlasts the short wait after which a command is refused because the catalog is catching up.
func (n *Node) waitForCatalog() {
	n.t.Helper()
	testutil.WaitUntil(n.t, func() error { return n.Replication().WaitUntilReady(n.t.Context(), n.Catalog().ProjectID()) })
}

func (n *Node) assignAddress() {
	n.t.Helper()
	n.SetListenAddress(reserveAddress(n.t))
	n.t.Cleanup(n.Stop) // It runs before the address is released.
}

// SetListenAddress sets the HOST:PORT of the next Start.
func (n *Node) SetListenAddress(address string) {
	n.t.Helper()
	testutil.RequireNoError(n.t, config.Update(n.Options.Directory, func(settings *config.Config) { settings.Listen = address }))
}

// Stop closes the peer if it is running.
func (n *Node) Stop() {
	n.t.Helper()
	if running := n.Peer; running != nil {
		n.Peer = nil
		testutil.RequireNoError(n.t, running.Close())
	}
}

// WipeStore stops the peer and removes its store and index.
func (n *Node) WipeStore() {
	n.t.Helper()
	n.Stop()
	for _, name := range []string{"store", "index"} {
		testutil.RequireNoError(n.t, os.RemoveAll(filepath.Join(n.Options.Directory, name)))
	}
}

// BackUpDirectory copies the peer's directory during a restart. The result restarts the peer from that copy.
func (n *Node) BackUpDirectory() (restore func()) {
	backupDirectory := n.t.TempDir()
	n.Stop()
	testutil.RequireNoError(n.t, os.CopyFS(backupDirectory, os.DirFS(n.Options.Directory)))
	n.Start()
	return func() {
		n.Stop()
		testutil.RequireNoError(n.t, os.RemoveAll(n.Options.Directory))
		testutil.RequireNoError(n.t, os.Rename(backupDirectory, n.Options.Directory))
		n.Start()
	}
}

// PutFile saves a file.
func (n *Node) PutFile(project claim.ProjectID, path string, data []byte) namespace.Entry {
	n.t.Helper()
	entry, err := n.Namespace().PutFile(n.t.Context(), project, path, bytes.NewReader(data), namespace.PutOptions{})
	testutil.RequireNoError(n.t, err)
	return entry
}

// ReadFile returns a file's current bytes.
func (n *Node) ReadFile(project claim.ProjectID, path string) ([]byte, error) {
	file, err := n.Namespace().OpenFile(n.t.Context(), project, path, namespace.OpenOptions{})
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// WaitForFile waits until the file has the expected bytes.
func (n *Node) WaitForFile(project claim.ProjectID, path string, expected []byte) {
	n.t.Helper()
	testutil.WaitUntil(n.t, func() error {
		actual, err := n.ReadFile(project, path)
		if err == nil && !bytes.Equal(expected, actual) {
			err = fmt.Errorf("%s on %s: expected %.40q, actual %.40q", path, n.DeviceName(), expected, actual)
		}
		return err
	})
}
