// Package peer creates peer directories, wires a peer's components together, and implements the
// commands that change the catalog: invites, projects, subscriptions, revocation and recovery.
package peer

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/archive/pool"
	"github.com/permanode-mesh/pmesh/internal/archive/purge"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/archive/scrub"
	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/massedit"
	"github.com/permanode-mesh/pmesh/internal/model/merger"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/replica"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/network/forwarding"
	"github.com/permanode-mesh/pmesh/internal/network/locking"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/network/replication"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/disk"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// Peer is a running device. It is safe for concurrent use.
type Peer struct {
	identity
	fileSystem   vfs.FS
	directory    string
	directoryPin *atomicfile.DirectoryPin
	readOnly     readOnlyState
	config       config.Config
	logger       *slog.Logger
	clockOffset  time.Duration
	diskIdentity disk.Identity
	hasOwnDisk   bool

	bus          event.Bus
	catchUp      *catchup.Tracker
	store        *store.Store
	sets         *reconcile.Sets
	fold         *fold.Fold
	content      *completeness.Tracker
	replica      *replica.Replica
	transport    *transport.Transport
	replication  *replication.Engine
	namespace    *namespace.Namespace
	massEdits    *massedit.Detector
	locking      *locking.Service
	forwarding   *forwarding.Client
	copies       *copies.Service
	fetchPlanner *retention.FetchPlanner
	retention    *retention.Service
	pool         *pool.Service
	poolQueue    *pool.Queue
	merger       atomic.Pointer[merger.Service]
	purges       *purge.Service
	scrubber     *scrub.Scrubber
	recovery     store.RecoveryReport
	// commitMutex is shared by the commits of file commands, and exclusive while a project is dropped.
	commitMutex sync.RWMutex
	// admissionMutex is shared while an invite is redeemed, and exclusive while a member is removed.
	admissionMutex sync.RWMutex

	invites     *inviteTable
	credentials snapshotFile
	// savedRevocations has the encoded claims of the file of revocations.
	savedRevocations map[blob.Ref][]byte
	requests         subscriptionRequests
	network          networkSettings
	tasks            *workqueue.Group
	// refusalMutex serializes the changes of refusal and its file.
	refusalMutex sync.Mutex
	refusal      atomic.Pointer[refusal]
	// recoveryRecordMutex serializes the updates of the file of recovery records.
	recoveryRecordMutex sync.Mutex
	// claimLossHandler publishes replication to the store's goroutines, which start before it exists.
	claimLossHandler atomic.Pointer[replication.Engine]

	// closers stop the components, in order of creation.
	closers   []func() error
	closeOnce sync.Once
	closeErr  error
}

// Close stops the components in reverse order of creation and unlocks the directory. The caller first
// ends its own calls into the peer. Later calls return the first result.
func (p *Peer) Close() error {
	p.closeOnce.Do(func() {
		p.tasks.Close()
		for _, closeComponent := range slices.Backward(p.closers) {
			p.closeErr = errors.Join(p.closeErr, closeComponent())
		}
	})
	return p.closeErr
}

// Directory returns the peer directory, or the scratch directory that stands for a read-only one.
func (p *Peer) Directory() string { return p.directory }

// GetOriginalDirectory returns the peer directory, even if it is read-only.
func (p *Peer) GetOriginalDirectory() string { return p.readOnly.originalDirectory }

// Config returns the settings that the peer started with.
func (p *Peer) Config() config.Config { return p.config }

// DeviceID returns this device's id.
func (p *Peer) DeviceID() claim.DeviceID { return claim.GetDeviceID(p.key) }

// Device describes this device.
func (p *Peer) Device() catalog.Device { return p.describeDevice() }

// DeviceName returns this device's name.
func (p *Peer) DeviceName() string { return p.Device().Name }

// Now returns the time by the peer's clock.
func (p *Peer) Now() time.Time { return time.Now().Add(p.clockOffset) }

// Bus returns the event bus.
func (p *Peer) Bus() *event.Bus { return &p.bus }

// Catalog returns the devices, projects and subscriptions.
func (p *Peer) Catalog() *catalog.Catalog { return p.catalog }

// Store returns the blob store.
func (p *Peer) Store() *store.Store { return p.store }

// Sets returns the projects' claim and content sets.
func (p *Peer) Sets() *reconcile.Sets { return p.sets }

// Fold returns the register index.
func (p *Peer) Fold() *fold.Fold { return p.fold }

// Content returns the file trees and their completeness.
func (p *Peer) Content() *completeness.Tracker { return p.content }

// Replica returns the claim commit pipeline.
func (p *Peer) Replica() *replica.Replica { return p.replica }

// Transport returns the links to other peers.
func (p *Peer) Transport() *transport.Transport { return p.transport }

// Replication returns the sync engine.
func (p *Peer) Replication() *replication.Engine { return p.replication }

// Namespace returns the file commands and queries.
func (p *Peer) Namespace() *namespace.Namespace { return p.namespace }

// FS returns the file system of the store and the drive.
func (p *Peer) FS() vfs.FS { return p.fileSystem }
