// Package replication runs the protocol on a peer's links. It keeps links to the overlay's
// neighbors, pushes new claims, reconciles claim and content sets, tracks whether each project has
// caught up, and gives the content fetcher its sources.
package replication

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/batching"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/replica"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// Options holds the dependencies of an Engine.
type Options struct {
	Self claim.DeviceID
	// Directory holds the list of recently reachable devices.
	Directory string
	CatchUp   *catchup.Tracker
	Transport Network
	Catalog   *catalog.Catalog
	Replica   *replica.Replica
	Store     *store.Store
	Sets      *reconcile.Sets
	Content   *completeness.Tracker
	Fold      *fold.Fold
	Retention Retention
	Logger    *slog.Logger

	CheckAccess catalog.AccessCheck
	// Features lists the features that this release implements, of those that a claim can require.
	Features []string
}

// Engine replicates the subscribed projects. It is safe for concurrent use.
type Engine struct {
	options        Options
	group          *workqueue.Group
	verifier       *claim.Verifier
	fetcher        *fetch.Fetcher
	topology       *topology
	reconcileBytes atomic.Int64
	processorProbe *batching.ProcessorProbe
	outbox         outbox
	// afterCommit runs what follows a commit and needs a lock, for which the store, and with it every save, must not wait.
	afterCommit *workqueue.Queue
	// holderFinder is nil until SetHolderFinder.
	holderFinder atomic.Pointer[HolderFinder]
	// rememberedDevices lists some members that this device knew before it started.
	rememberedDevices []claim.DeviceID
	// readyModes has the modes of the ready projects, so that requests need not wait for mutex.
	readyModes atomic.Pointer[map[claim.ProjectID]catalog.Mode]

	// subscriptionMutex serializes the changes of subscriptions and readiness, which write a file.
	// It is acquired before mutex. Both are held to change projects or a project's readiness, so either
	// suffices to read them. The state of a catchup.Wait needs mutex.
	subscriptionMutex sync.Mutex
	// creating holds the projects that are recorded as caught up ahead of their subscription.
	creating         map[claim.ProjectID]bool
	readinessChanged workqueue.Signal

	// mutex guards the fields below and the mutable fields of every project, session, channel and
	// exchange. It is never held during disk access, and is acquired before the fetcher's.
	mutex    sync.Mutex
	projects map[claim.ProjectID]*project
	catalog  *project
	sessions map[claim.DeviceID][]*session
	// accessAnnouncement is the last Access message of this device. remoteAccess holds those of the linked devices that have any settings.
	accessAnnouncement []byte
	remoteAccess       map[claim.DeviceID]remoteAccess
	recent             recentClaims
	silence            silenceDetector
	lateAnnouncements  lateAnnouncements
	// catalogSyncTime is when the catalog last became ready through a neighbor.
	catalogSyncTime time.Time
	// hasUnreconciledDevices is set if the catalog's wait has not had an exchange with every other device.
	hasUnreconciledDevices bool
	// inboundBytes is the memory of the received claims that are not yet durable.
	inboundBytes    int
	inboundReleased *sync.Cond
}

// New returns an engine. Pass it to Transport.Start, then call Start.
func New(options Options) (*Engine, error) {
	e := &Engine{
		options: options, group: workqueue.NewGroup(), verifier: claim.NewVerifier(),
		creating: map[claim.ProjectID]bool{}, rememberedDevices: options.CatchUp.GetSubscriptions().OtherDevices,
		readinessChanged: workqueue.NewSignal(), remoteAccess: map[claim.DeviceID]remoteAccess{},
		projects: map[claim.ProjectID]*project{}, sessions: map[claim.DeviceID][]*session{},
	}
	e.processorProbe, e.afterCommit = batching.NewProcessorProbe(), e.group.NewQueue()
	e.silence = silenceDetector{engine: e, pings: map[*session]*ping{}}
	e.lateAnnouncements.engine = e
	e.outbox.queues = map[claim.ProjectID]pushQueues[*claim.Claim]{}
	if err := e.detectOldStore(); err != nil {
		return nil, err
	}
	e.inboundReleased = sync.NewCond(&e.mutex)
	e.topology = newTopology(e)
	e.fetcher = fetch.New(fetch.Options{
		Self: options.Self, Store: options.Store, Content: options.Content, Fold: options.Fold, Topology: e.topology,
		CheckAccess: options.CheckAccess, Logger: options.Logger,
	})
	// The handlers precede the first scans, so no tree that becomes missing meanwhile is overlooked.
	options.Content.SetNewMissingTreeHandler(func(id claim.ProjectID, trees []completeness.MissingTree) {
		e.afterCommit.Submit(0, func() { e.fetcher.FetchMissingTrees(id, trees) })
	})
	options.Content.SetMissingHandler(e.fetcher.ScanProject)
	if err := e.applySubscriptions(); err != nil {
		// The projects that were dropped are forgotten again at each start, until that has been saved.
		options.Logger.Warn("recording the subscriptions failed", "error", err)
	}
	e.catalog = e.projects[options.Catalog.ProjectID()]
	options.Replica.SetPushHandler(e.queueLocalClaims)
	options.Catalog.AddChangeHandler(e.topology.handleCatalogChanges)
	options.Catalog.AddChangeHandler(e.handleAccessChanges)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.accessAnnouncement = e.encodeAccessLocked()
	return e, nil
}

// Start begins dialing neighbors.
func (e *Engine) Start() {
	e.group.Go(e.topology.maintainLinks)
	e.group.Go(func() { e.runLoop(e.readinessChanged, e.updateReadiness) })
	e.scheduleDigests()
}

// Close stops the engine. The transport must be closed first.
func (e *Engine) Close() {
	e.group.Close()
	e.fetcher.Close()
	e.topology.recentFile.save(e)
}

// runLoop calls update at first, after each notification, and at the time that it returned, unless
// that is zero.
func (e *Engine) runLoop(changed workqueue.Signal, update func() time.Time) {
	for {
		var timeout <-chan time.Time
		if deadline := update(); !deadline.IsZero() {
			timeout = time.After(time.Until(deadline))
		}
		select {
		case <-changed:
		case <-timeout:
		case <-e.group.Context().Done():
			return
		}
	}
}
