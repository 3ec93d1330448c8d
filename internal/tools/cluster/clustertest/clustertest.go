// Package clustertest starts meshes of real peer processes for Go tests.
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
//
//	func TestOfflineEdit(t *testing.T) {
//		clustertest.RunIsolated(t, func(t *testing.T) { // needed only for partitions
//			cluster := clustertest.Start(t, 3, launcher.Options{})
//			cluster.CreateProject("film")
//			cluster.Partition([]int{2})
//			cluster.PutFile(2, "film/cut.txt", []byte("offline"))
//			cluster.Heal()
//			cluster.WaitForProject("film")
//		})
//	}
package clustertest

import (
	"bytes"
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
)

const (
	// operationTimeout is the convergence time of promise P5.
	operationTimeout = 90 * time.Second
	defaultChunkSize = 4096
)

// Cluster wraps a launcher.Cluster with methods that fail the test instead of returning errors.
// Where a method takes a list of peer indexes, an empty list selects all peers.
type Cluster struct {
	*launcher.Cluster
	t testing.TB
}

// Start runs peerCount peers, or options.Peers if set, until the test ends. It supplies the binary, the
// directory, 4 KiB chunks and, inside RunIsolated, a network with partitions, unless options has them.
func Start(t testing.TB, peerCount int, options launcher.Options) *Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = BuildBinary(t)
	}
	if options.Peers == nil {
		options.Peers = launcher.NewPeerSpecs(peerCount)
	}
	options.Directory = cmp.Or(options.Directory, t.TempDir())
	options.ChunkSize = cmp.Or(options.ChunkSize, defaultChunkSize)
	cluster := &Cluster{t: t}
	cluster.runOperation(func(ctx context.Context) (err error) {
		if options.Network == nil && network.IsInNamespace() {
			if options.Network, err = network.NewIsolated(); err != nil {
				SkipIfNoPartitions(t, err)
				return err
			}
		}
		cluster.Cluster, err = launcher.Start(ctx, options)
		return err
	})
	t.Cleanup(cluster.closeAndLog)
	return cluster
}

func (c *Cluster) closeAndLog() {
	if err := c.Close(); err != nil {
		c.t.Error(err)
	}
	if c.t.Failed() {
		for _, peer := range c.Peers() {
			c.t.Logf("log of %s:\n%s", peer.Name, peer.ReadLogExcerpt())
		}
	}
}

func (c *Cluster) runOperation(operation func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), operationTimeout)
	defer cancel()
	if err := operation(ctx); err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) selectPeers(indexes []int) []*launcher.Peer {
	if len(indexes) == 0 {
		return c.Peers()
	}
	var peers []*launcher.Peer
	for _, index := range indexes {
		peers = append(peers, c.Peer(index))
	}
	return peers
}

// Peer returns the peer with index, for its client and its fault methods.
func (c *Cluster) Peer(index int) *launcher.Peer { return c.Peers()[index] }

// CreateProject creates project on the first of keepers and makes the others keep it.
func (c *Cluster) CreateProject(project string, keepers ...int) {
	c.t.Helper()
	c.runOperation(func(ctx context.Context) error {
		return launcher.CreateProject(ctx, project, c.selectPeers(keepers)...)
	})
}

// WaitForProject waits until peers have equal claims of project and the keepers have all content.
func (c *Cluster) WaitForProject(project string, peers ...int) {
	c.t.Helper()
	c.runOperation(func(ctx context.Context) error { return launcher.WaitForProject(ctx, project, c.selectPeers(peers)...) })
}

// WaitUntil polls check until it returns nil.
func (c *Cluster) WaitUntil(check func() error) {
	c.t.Helper()
	c.runOperation(func(ctx context.Context) error { return launcher.WaitUntil(ctx, check) })
}

// RestartPeer kills peer if it is running, and starts it.
func (c *Cluster) RestartPeer(peer int) {
	c.t.Helper()
	c.runOperation(c.Peer(peer).Start)
}

// Partition silently separates groups from each other and from the unlisted peers. It needs RunIsolated.
func (c *Cluster) Partition(groups ...[]int) {
	c.t.Helper()
	c.runOperation(func(context.Context) error { return c.Cluster.Partition(groups...) })
}

// Heal ends the partition.
func (c *Cluster) Heal() {
	c.t.Helper()
	c.Partition()
}

// PutFile saves content at remotePath on peer.
func (c *Cluster) PutFile(peer int, remotePath string, content []byte) (entry apitype.Entry) {
	c.t.Helper()
	c.runOperation(func(ctx context.Context) (err error) {
		entry, err = c.Peer(peer).Client().PutFile(ctx, remotePath, bytes.NewReader(content), client.PutOptions{})
		return err
	})
	return entry
}

// ReadFile returns the bytes of remotePath on peer, without waiting for replication.
func (c *Cluster) ReadFile(peer int, remotePath string) (content []byte) {
	c.t.Helper()
	c.runOperation(func(ctx context.Context) (err error) {
		content, err = c.Peer(peer).Client().ReadFile(ctx, remotePath, client.ReadOptions{})
		return err
	})
	return content
}

// RunCommand runs a pmesh subcommand on peer and returns its stdout.
func (c *Cluster) RunCommand(peer int, subcommand string, arguments ...string) (stdout string) {
	c.t.Helper()
	c.runOperation(func(ctx context.Context) (err error) {
		stdout, err = c.Peer(peer).RunCommand(ctx, subcommand, arguments...)
		return err
	})
	return stdout
}
