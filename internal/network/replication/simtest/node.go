package simtest

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/replica"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/network/forwarding"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/network/replication"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// ReserveBytes is the free-space reserve of each node's store.
const ReserveBytes = 1 << 20

// Node is one device. Start replaces its components.
type Node struct {
	Name string
	ID   claim.DeviceID
	Key  ed25519.PrivateKey
	// Disk holds the store and the index. Directory, on the real disk, holds the state outside them.
	Disk      *faultfs.FS
	Directory string
	// Features are the features that the node has from its next Start.
	Features []string
	// CheckAccess, if set, replaces that of the catalog from the next Start.
	CheckAccess catalog.AccessCheck

	Bus        *event.Bus
	Catalog    *catalog.Catalog
	CatchUp    *catchup.Tracker
	Store      *store.Store
	Sets       *reconcile.Sets
	Content    *completeness.Tracker
	Replica    *replica.Replica
	Engine     *replication.Engine
	Namespace  *namespace.Namespace
	Forwarding *forwarding.Client

	mesh                     *Mesh
	credentials              catalog.Credentials
	isRunning, isOffline     bool
	receivedBytes, linkCount atomic.Int64
	isAsleep                 atomic.Bool
	services                 sync.Map
	reachabilityHandler      func(claim.DeviceID)
	household                atomic.Pointer[Household]
}

// AddNode admits and starts one more node. The founder must be running.
func (m *Mesh) AddNode() *Node {
	m.t.Helper()
	node := m.AddStoppedNode()
	node.Start()
	return node
}

// AddStoppedNode is AddNode without starting the node.
func (m *Mesh) AddStoppedNode() *Node {
	m.t.Helper()
	key := ed25519.NewKeyFromSeed(testutil.GenerateBytes(len(m.Nodes), ed25519.SeedSize))
	node := &Node{
		Name: fmt.Sprint("node", len(m.Nodes)), ID: claim.GetDeviceID(key), Key: key, Disk: faultfs.New(), Directory: m.t.TempDir(), mesh: m,
	}
	if len(m.Nodes) == 0 {
		node.credentials.Mesh = catalog.Mesh{Founder: node.ID, FounderName: node.Name, FounderMemberName: node.Name, ChunkSize: m.chunkSize}
	} else {
		body, credentials, err := m.Nodes[0].Catalog.BuildAdmission(catalog.Admission{Device: node.ID, DeviceName: node.Name, MemberName: node.Name}, time.Now())
		testutil.RequireNoError(m.t, err)
		credentials.Claims = append(credentials.Claims, m.Nodes[0].CommitClaims(body)[0].Data)
		node.credentials = credentials
	}
	m.connectionMutex.Lock()
	m.Nodes = append(m.Nodes, node)
	m.connectionMutex.Unlock()
	m.t.Cleanup(node.Stop)
	return node
}

// Start opens the node's components, as peer.Open does.
func (n *Node) Start() {
	t := n.mesh.t
	t.Helper()
	logger, bus := slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", n.Name), &event.Bus{}
	var engine atomic.Pointer[replication.Engine]
	var err error
	n.Bus = bus
	n.Catalog, err = catalog.New(n.ID, n.credentials)
	testutil.RequireNoError(t, err)
	n.CatchUp, err = catchup.Open(n.Directory, logger)
	testutil.RequireNoError(t, err)
	n.Store, err = store.Open(store.Options{
		FS: n.Disk, Directory: "/peer", ReserveBytes: ReserveBytes, Logger: logger, OnClaimLoss: n.CatchUp.RecordLoss,
		OnClaimDropped: func() {
			if running := engine.Load(); running != nil {
				running.HandleClaimLoss()
			}
		},
	})
	testutil.RequireNoError(t, err)
	n.Sets = reconcile.NewSets(n.Store.Index())
	registers := fold.New(n.Store.Index())
	policy := retention.NewPolicy(retention.PolicyOptions{
		Self: n.ID, Store: n.Store, Fold: registers, Logger: logger, GetMode: func(project claim.ProjectID) catalog.Mode { return n.Catalog.GetMode(n.ID, project) },
	})
	n.Content, err = completeness.New(completeness.Options{Store: n.Store, Sets: n.Sets, Bus: bus, Policy: policy, ChunkSize: n.mesh.chunkSize, Logger: logger})
	testutil.RequireNoError(t, err)
	n.Replica, _, err = replica.Open(replica.Options{
		Store: n.Store, Sets: n.Sets, Fold: registers, Content: n.Content, Bus: bus, Key: n.Key, CatalogID: n.Catalog.ProjectID(), ApplyCatalog: n.Catalog.Apply, Logger: logger,
	})
	testutil.RequireNoError(t, err)
	n.Content.Start()
	ownClaims, err := n.credentials.VerifyClaims()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, n.Replica.ImportClaims(t.Context(), ownClaims))
	planner := retention.NewFetchPlanner(policy, n.Content, bus)
	checkAccess := n.CheckAccess
	if checkAccess == nil {
		checkAccess = n.Catalog.CheckAccess
	}
	n.Engine, err = replication.New(replication.Options{
		Self: n.ID, Directory: n.Directory, CatchUp: n.CatchUp, Features: n.Features, Transport: network{n}, Catalog: n.Catalog, Replica: n.Replica,
		Store: n.Store, Sets: n.Sets, Content: n.Content, Fold: registers, Retention: planner, Logger: logger,
		CheckAccess: checkAccess,
	})
	testutil.RequireNoError(t, err)
	engine.Store(n.Engine)
	forwardingOptions := forwarding.Options{
		Self: n.ID, Catalog: n.Catalog, CatchUp: n.CatchUp, Engine: n.Engine, Fold: registers, Replica: n.Replica, Store: n.Store,
		Transport: network{n}, Logger: logger, CheckAccess: checkAccess,
	}
	n.Forwarding = forwarding.NewClient(forwardingOptions)
	n.Namespace = namespace.New(namespace.Options{
		Forwarder:      n.Forwarding,
		DescribeDevice: claim.DeviceID.String,
		Fold:           registers, Content: n.Content, Store: n.Store, Sets: n.Sets, Committer: n.Replica, Syncer: n.Engine, Retention: planner, Now: time.Now,
	})
	forwarding.Serve(forwardingOptions, n.Namespace)
	planner.SetSources(n.Namespace, n.Engine)
	n.updateReachability(func() { n.isRunning = true })
	n.Engine.Start()
}

// Stop closes the node if it is running.
func (n *Node) Stop() {
	n.mesh.t.Helper()
	if !n.isRunning {
		return
	}
	n.updateReachability(func() { n.isRunning = false })
	n.Engine.Close()
	n.Content.Close()
	n.credentials = n.Catalog.GetCredentials()
	testutil.RequireNoError(n.mesh.t, n.Store.Close())
	n.CatchUp.Close()
}

// Restart stops and starts the node.
func (n *Node) Restart() {
	n.mesh.t.Helper()
	n.Stop()
	n.Start()
}

// ReceivedBytes returns the size of all messages that the node has received.
func (n *Node) ReceivedBytes() int64 { return n.receivedBytes.Load() }

// LinkCount returns the number of links that have opened from or to the node.
func (n *Node) LinkCount() int64 { return n.linkCount.Load() }
