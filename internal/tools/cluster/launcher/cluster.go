// Package launcher runs a mesh of real "pmesh serve" processes, driven only through the command line
// and the HTTP API, and injects process and disk faults.
package launcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
)

// Options configure a cluster.
type Options struct {
	// Binary is the path of pmesh.
	Binary string
	// Directory receives a subdirectory for each peer.
	Directory string
	// LogDirectory must exist and receives a log file for each peer. The default is Directory.
	LogDirectory string
	// Peers lists the initial peers. Unless Invite is set, the first one founds the mesh.
	Peers []PeerSpec
	// Invite admits the first peer to an existing mesh. That peer admits the others, so the joins of a mesh on many
	// machines have an issuer on each.
	Invite string
	// RecoveryKeyPath names a copy of the founder's recovery key, for a cluster with an Invite.
	RecoveryKeyPath string
	// ChunkSize is the mesh's mean chunk size in bytes. 0 selects the product's default.
	ChunkSize int64
	// Network defaults to a network.Loopback. The cluster closes it, also if Start fails.
	Network network.Network
	// Environment has NAME=VALUE pairs for every peer.
	Environment []string
	// Settings has TOML assignments, such as `min_copies = 1`, for the config.toml of every peer.
	Settings []string
	// Logger receives progress messages. It may be nil.
	Logger *slog.Logger
}

// PeerSpec describes one peer.
type PeerSpec struct {
	// Index identifies the peer in the cluster and in partitions.
	Index int
	// Name is the device name. The default derives from Index.
	Name string
	// ClockOffset needs a binary with fault hooks.
	ClockOffset time.Duration
	// Member is equal for the initial peers that belong to one member.
	Member int
}

// NewPeerSpecs returns default peers with the indexes 0 to peerCount-1.
func NewPeerSpecs(peerCount int) []PeerSpec {
	specs := make([]PeerSpec, peerCount)
	for index := range specs {
		specs[index].Index = index
	}
	return specs
}

// Cluster owns peer processes. None of them outlives this process.
type Cluster struct {
	options Options
	group   *ProcessGroup

	mutex sync.Mutex
	peers []*Peer
}

// Start returns once every peer has joined the mesh and answers API requests. A peer whose directory
// exists already keeps its identity and data.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if options.Network == nil {
		options.Network = &network.Loopback{}
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	// The peers share one file system, and each stands for a device with a disk of its own.
	options.Environment = append([]string{"PMESH_DISK_IDENTITY=directory"}, options.Environment...)
	if len(options.Peers) > runtime.NumCPU() {
		// With more peers than cores, further threads only add wake-ups and memory. A later entry overrides this one.
		options.Environment = append([]string{"GOMAXPROCS=2"}, options.Environment...)
	}
	group, err := NewProcessGroup()
	if err != nil {
		return nil, errors.Join(err, options.Network.Close())
	}
	options.Logger.Info("starting peers", "count", len(options.Peers))
	cluster := &Cluster{options: options, group: group}
	if err := cluster.addInitialPeers(ctx); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// AddPeers joins and starts further peers. The first peer must be running.
func (c *Cluster) AddPeers(ctx context.Context, specs ...PeerSpec) ([]*Peer, error) {
	return c.AddInvitedPeers(ctx, "", specs...)
}

func (c *Cluster) addInitialPeers(ctx context.Context) error {
	members := groupByMember(c.options.Peers)
	if len(members) == 0 {
		return nil
	}
	specs := members[0]
	if c.options.Invite != "" {
		if _, err := c.AddInvitedPeers(ctx, c.options.Invite, specs[0]); err != nil {
			return err
		}
		specs = specs[1:]
	}
	if _, err := c.AddPeers(ctx, specs...); err != nil {
		return err
	}
	return RunParallel(ctx, members[1:], c.addMember)
}

// AddInvitedPeers is AddPeers with an invite of any running peer. If invite is empty, the first peer issues one.
func (c *Cluster) AddInvitedPeers(ctx context.Context, invite string, specs ...PeerSpec) ([]*Peer, error) {
	if err := c.checkClockHook(ctx, specs); err != nil {
		return nil, err
	}
	peers := make([]*Peer, len(specs))
	for index, spec := range specs {
		endpoint, err := c.options.Network.AllocateEndpoint(spec.Index)
		if err != nil {
			return nil, err
		}
		peers[index] = newPeer(c, spec, endpoint)
	}
	c.mutex.Lock()
	isNewMesh := len(c.peers) == 0 && invite == ""
	c.peers = append(c.peers, peers...)
	c.mutex.Unlock()

	joiners := peers
	if isNewMesh && len(peers) > 0 {
		if err := c.foundMesh(ctx, peers[0]); err != nil {
			return nil, err
		}
		joiners = peers[1:]
	}
	return peers, c.joinPeers(ctx, invite, joiners)
}

func (c *Cluster) checkClockHook(ctx context.Context, specs []PeerSpec) error {
	if !slices.ContainsFunc(specs, func(spec PeerSpec) bool { return spec.ClockOffset != 0 }) {
		return nil
	}
	info, err := ReadBuildInfo(ctx, c.options.Binary)
	if err == nil && !info.Faults {
		err = fmt.Errorf("clock offsets need a binary built with -tags faults, and %s was not", c.options.Binary)
	}
	return err
}

func (c *Cluster) foundMesh(ctx context.Context, founder *Peer) error {
	arguments := []string{"init"}
	if c.options.ChunkSize != 0 {
		arguments = append(arguments, "--chunk-size", fmt.Sprintf("%dB", c.options.ChunkSize))
	}
	if err := founder.createDirectory(ctx, arguments...); err != nil {
		return err
	}
	return founder.Start(ctx)
}

// joinPeers admits all peers before it starts any, so that each receives the admissions in one
// reconciliation instead of one push for every later peer.
func (c *Cluster) joinPeers(ctx context.Context, invite string, peers []*Peer) (err error) {
	if len(peers) == 0 {
		return nil
	}
	if invite == "" {
		if invite, err = c.CreateInvite(ctx, len(peers)); err != nil {
			return err
		}
	}
	err = RunParallel(ctx, peers, func(ctx context.Context, peer *Peer) error { return peer.createDirectory(ctx, "join", invite) })
	if err != nil {
		return err
	}
	return RunParallel(ctx, peers, func(ctx context.Context, peer *Peer) error { return peer.Start(ctx) })
}

// CreateInvite returns an invite of the first peer that admits useCount devices.
func (c *Cluster) CreateInvite(ctx context.Context, useCount int) (string, error) {
	return c.Peers()[0].createInvite(ctx, useCount)
}

func (p *Peer) createInvite(ctx context.Context, useCount int) (string, error) {
	invite, err := p.client.CreateInvite(ctx, apitype.InviteRequest{Uses: useCount})
	if err != nil {
		return "", fmt.Errorf("create an invite for %d peers: %w", useCount, err)
	}
	return invite.Invite, nil
}

// GetRecoveryKeyPath returns the path of the mesh's recovery key on this machine.
func (c *Cluster) GetRecoveryKeyPath() string {
	return cmp.Or(c.options.RecoveryKeyPath, filepath.Join(c.Peers()[0].Directory, "recovery.key"))
}

// Peers returns the peers in the order in which they were added.
func (c *Cluster) Peers() []*Peer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.peers)
}

// Partition silently drops the traffic between groups of peer indexes. The unlisted peers form one
// more group. It replaces the previous partition.
func (c *Cluster) Partition(groups ...[]int) error { return c.options.Network.Partition(groups) }

// Heal ends the partition.
func (c *Cluster) Heal() error { return c.Partition() }

// Close kills all peers and releases their addresses. It leaves their directories in place.
func (c *Cluster) Close() error {
	err := c.group.Close()
	for _, peer := range c.Peers() {
		peer.Kill()
	}
	return errors.Join(err, c.options.Network.Close())
}
