// Package simtest runs replication engines and fetchers on in-memory links and disks, inside a
// testing/synctest bubble. Time is simulated, so a test can assert exact deadlines and let hours pass. The
// bubble fails the test if a goroutine outlives the nodes. Device keys, and so the rings, are fixed.
// The order of simultaneous events and the engine's random delays are not.
//
// The functions fail the test on any error, so they run on the test's goroutine.
package simtest

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	// DefaultDelay is the one-way latency of a path without conditions.
	DefaultDelay = 10 * time.Millisecond
	// ChunkSize is the mean chunk size of the mesh in bytes.
	ChunkSize = 4096
	// unreachableDialDuration is how long a dial to a stopped or disconnected node takes to fail.
	unreachableDialDuration = 5 * time.Second
)

// Mesh is a set of nodes. Nodes[0] is the founder.
type Mesh struct {
	Nodes     []*Node
	t         *testing.T
	chunkSize int

	// connectionMutex guards connections, and the isRunning and isOffline of each node.
	connectionMutex sync.Mutex
	connections     []*connection
	conditionMutex  sync.Mutex
	conditions      map[[2]*Node]Conditions
	// profiles maps a claim.DeviceID to its transport.Profile.
	profiles sync.Map
}

// Run calls test with nodeCount running nodes whose catalogs are synced, and then stops them.
// The calling test must not be parallel.
func Run(t *testing.T, nodeCount int, test func(t *testing.T, mesh *Mesh)) {
	RunWithChunkSize(t, nodeCount, ChunkSize, test)
}

// RunWithChunkSize is Run for a mesh with another mean chunk size.
func RunWithChunkSize(t *testing.T, nodeCount, chunkSize int, test func(t *testing.T, mesh *Mesh)) {
	// The race detector crashes if two threads fire timers of one bubble at once (go.dev/issue/78156).
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		mesh := &Mesh{t: t, chunkSize: chunkSize, conditions: map[[2]*Node]Conditions{}}
		t.Cleanup(func() { time.Sleep(2 * withheldRetryDelay) }) // The uplinks end after the nodes.
		for range nodeCount {
			mesh.AddNode()
		}
		mesh.WaitUntilSynced(mesh.Nodes[0].Catalog.ProjectID(), mesh.Nodes...)
		test(t, mesh)
	})
}

// CreateProject makes keepers, by default all nodes, keep a project, and waits until they are synced.
func (m *Mesh) CreateProject(name string, keepers ...*Node) (project claim.ProjectID) {
	m.t.Helper()
	if len(keepers) == 0 {
		keepers = m.Nodes
	}
	for _, keeper := range keepers {
		project = keeper.Subscribe(name, catalog.ModeKeep)
	}
	m.WaitUntilSynced(project, keepers...)
	return project
}

// AreRingNeighbors reports whether either node is a first successor of the other on the rings of all nodes.
func (m *Mesh) AreRingNeighbors(first, second *Node) bool {
	isSuccessor := func(node, successor *Node) bool {
		return slices.Contains(overlay.SelectSuccessors(node.ID, network{node}.ListKnownDevices()), successor.ID)
	}
	return isSuccessor(first, second) || isSuccessor(second, first)
}

// WaitUntilSynced waits until nodes report a project and the catalog as synced, with equal claims.
func (m *Mesh) WaitUntilSynced(project claim.ProjectID, nodes ...*Node) {
	m.t.Helper()
	m.WaitUntil(90*time.Second, "the nodes are synced", func() bool {
		return !slices.ContainsFunc(nodes, func(node *Node) bool {
			return !node.isSyncedWith(nodes[0], node.Catalog.ProjectID()) || !node.isSyncedWith(nodes[0], project)
		})
	})
}

func (n *Node) isSyncedWith(other *Node, project claim.ProjectID) bool {
	actual, actualErr := n.Sets.GetClaimSet(project).Summarize()
	expected, expectedErr := other.Sets.GetClaimSet(project).Summarize()
	testutil.RequireNoError(n.mesh.t, errors.Join(actualErr, expectedErr))
	return actual == expected && n.Engine.GetState(project) == apitype.StateSynced
}

// WaitUntil advances the time until isMet returns true, and returns the elapsed time. isMet is called
// while all nodes are idle, at intervals of at most 10 ms or a twentieth of the elapsed time.
func (m *Mesh) WaitUntil(timeout time.Duration, condition string, isMet func() bool) time.Duration {
	m.t.Helper()
	start := time.Now()
	for synctest.Wait(); !isMet(); synctest.Wait() {
		remaining := timeout - time.Since(start)
		if remaining <= 0 {
			m.t.Fatalf("timeout of %v: expected that %s", timeout, condition)
		}
		time.Sleep(min(max(10*time.Millisecond, time.Since(start)/20), remaining))
	}
	return time.Since(start)
}

// Advance lets duration pass and returns once all nodes are idle.
func (m *Mesh) Advance(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// SetConditions applies conditions to what source sends to destination from now on.
func (m *Mesh) SetConditions(source, destination *Node, conditions Conditions) {
	m.conditionMutex.Lock()
	defer m.conditionMutex.Unlock()
	m.conditions[[2]*Node{source, destination}] = conditions
}

func (m *Mesh) getConditions(source, destination *Node) Conditions {
	m.conditionMutex.Lock()
	defer m.conditionMutex.Unlock()
	if conditions, isSet := m.conditions[[2]*Node{source, destination}]; isSet {
		return conditions
	}
	return Conditions{Delay: DefaultDelay}
}

// SetOffline closes the node's links and makes dials from and to it time out, or ends that state.
func (n *Node) SetOffline(isOffline bool) { n.updateReachability(func() { n.isOffline = isOffline }) }

// FallAsleep makes the node silent for good. Its links drop all messages and stay open, and dials to it time out.
func (n *Node) FallAsleep() { n.isAsleep.Store(true) }

func (n *Node) isReachableLocked() bool { return n.isRunning && !n.isOffline && !n.isAsleep.Load() }

func (n *Node) updateReachability(update func()) {
	n.mesh.connectionMutex.Lock()
	update()
	connections := slices.DeleteFunc(slices.Clone(n.mesh.connections), func(c *connection) bool {
		return n.isReachableLocked() || (c.ends[0].local != n && c.ends[1].local != n)
	})
	n.mesh.connectionMutex.Unlock()
	for _, c := range connections {
		c.cancel(transport.ErrClosed)
		<-c.finished
	}
}

// SendMessage sends a raw control message to destination, to which the node must be linked.
func (n *Node) SendMessage(destination *Node, message []byte) {
	n.mesh.t.Helper()
	n.mesh.connectionMutex.Lock()
	defer n.mesh.connectionMutex.Unlock()
	end := n.findLinkLocked(destination)
	if end == nil {
		n.mesh.t.Fatalf("%s has no link to %s", n.Name, destination.Name)
	}
	end.Send(transport.ClassControl, message)
}

func (n *Node) findLinkLocked(remote *Node) *link {
	for _, c := range n.mesh.connections {
		for _, end := range c.ends {
			if end.local == n && end.remote == remote && c.ctx.Err() == nil {
				return end
			}
		}
	}
	return nil
}

// network implements replication.Network for one node.
type network struct{ node *Node }

func (n network) Connect(ctx context.Context, device claim.DeviceID) (*transport.Link, error) {
	local, m := n.node, n.node.mesh
	m.connectionMutex.Lock()
	nodes := m.Nodes
	m.connectionMutex.Unlock()
	index := slices.IndexFunc(nodes, func(node *Node) bool { return node.ID == device })
	if index < 0 { // AddNode commits the admission before it lists the node.
		return nil, fmt.Errorf("device %s has not started", device)
	}
	remote := nodes[index]
	if err := timing.Sleep(ctx, 4*m.getConditions(local, remote).Delay); err != nil {
		return nil, err
	}
	if local.openLink(remote) {
		return nil, nil
	}
	return nil, errors.Join(errors.New("the device is unreachable"), timing.Sleep(ctx, unreachableDialDuration))
}

func (n *Node) openLink(remote *Node) (isOpen bool) {
	m := n.mesh
	m.connectionMutex.Lock()
	defer m.connectionMutex.Unlock()
	if !n.isReachableLocked() || !remote.isReachableLocked() {
		return false
	}
	if n.findLinkLocked(remote) == nil {
		m.connections = append(slices.DeleteFunc(m.connections, (*connection).isFinished), openConnection(n, remote))
		n.linkCount.Add(1)
		remote.linkCount.Add(1)
	}
	return true
}

func (c *connection) isFinished() bool {
	select {
	case <-c.finished:
		return true
	default:
		return false
	}
}

func (n network) ListKnownDevices() (devices []claim.DeviceID) {
	n.node.mesh.connectionMutex.Lock()
	defer n.node.mesh.connectionMutex.Unlock()
	for _, other := range n.node.mesh.Nodes {
		if other != n.node {
			devices = append(devices, other.ID)
		}
	}
	return devices
}

func (n network) GetProfile(device claim.DeviceID) transport.Profile {
	if profile, isSet := n.node.mesh.profiles.Load(device); isSet {
		return profile.(transport.Profile)
	}
	return transport.Profile{}
}

func (n network) SetReachabilityHandler(handler func(claim.DeviceID)) {
	n.node.reachabilityHandler = handler
}

// ReportNetworkChange does what the transport does after a resume, a wake or a change of the network.
func (n *Node) ReportNetworkChange() { n.reachabilityHandler(claim.DeviceID{}) }

func (n network) ListLANDevices() (devices []claim.DeviceID) {
	n.node.mesh.connectionMutex.Lock()
	nodes := slices.Clone(n.node.mesh.Nodes)
	n.node.mesh.connectionMutex.Unlock()
	for _, other := range nodes {
		if n.node.mesh.getConditions(other, n.node).IsLAN {
			devices = append(devices, other.ID)
		}
	}
	slices.SortFunc(devices, claim.DeviceID.Compare)
	return devices
}
