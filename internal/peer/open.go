package peer

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/archive/pool"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/replica"
	"github.com/permanode-mesh/pmesh/internal/network/forwarding"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/network/replication"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// Options are the parameters of Open.
type Options struct {
	Directory string
	// Logger may be nil, which discards the log.
	Logger *slog.Logger
	// Release is the version of the program, which other devices list.
	Release string
	// FS is the file system under store/ and index/. It is nil, the operating system's, except in tests.
	FS vfs.FS
	// ClockOffset is added to the peer's clock. It is 0 except in tests.
	ClockOffset time.Duration
	// HasOwnDisk makes the directory count as a physical disk of its own. It is for tests and demos on one machine.
	HasOwnDisk bool
	// DiskTimeout is store.Options.DiskTimeout.
	DiskTimeout time.Duration
	// WrapLinkHandler, if set, gets the handler of the peer's links and returns the one to use. It is nil except in tests.
	WrapLinkHandler func(transport.Handler) transport.Handler
	// isStopped opens only the store and the catalog, and starts neither links nor background tasks.
	isStopped bool
	// readOnlyCause, if set, is why the directory cannot be written.
	readOnlyCause error
}

// Open locks a peer directory, recovers its store and starts syncing. A directory that is in use is
// refused with errcode.Conflict. On a disk that is read-only, or too full for a start, the peer is read-only.
func Open(options Options) (*Peer, error) {
	if options.FS == nil && !options.isStopped {
		options.readOnlyCause = probeReadOnlyDisk(options.Directory)
	}
	p, err := openWithRepair(options)
	if platform.IsDiskFull(err) && options.FS == nil && !options.isStopped && options.readOnlyCause == nil {
		options.readOnlyCause = err
		p, err = openWithRepair(options)
	}
	return p, explainPermissionError(options.Directory, err)
}

func openWithRepair(options Options) (*Peer, error) {
	p, isIndexCorrupt, err := openOnce(options)
	if isIndexCorrupt {
		p, _, err = openOnce(options) // The store has marked its index, and now rebuilds it from the packs.
	}
	return p, err
}

func openOnce(options Options) (p *Peer, isIndexCorrupt bool, err error) {
	p = &Peer{
		directory: options.Directory, clockOffset: options.ClockOffset, tasks: workqueue.NewGroup(),
		logger:     cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		fileSystem: cmp.Or(options.FS, vfs.Default),
		requests:   subscriptionRequests{added: workqueue.NewSignal()},
	}
	steps := []func() error{
		func() error { return p.loadIdentity(options) }, func() error { return p.beginMigration(options.FS) }, p.loadState,
		func() error { return p.openStore(options) }, p.openReplica, p.finishMigration,
	}
	if !options.isStopped {
		steps = append(steps, func() error { return p.identifyDisks(options) }, func() error { return p.startReplication(options) })
	}
	for _, runStep := range steps {
		if err := runStep(); err != nil {
			isIndexCorrupt = p.store != nil && p.store.Err() != nil
			return nil, isIndexCorrupt, errors.Join(err, p.Close())
		}
	}
	if options.isStopped {
		return p, false, nil
	}
	listing := p.newPurgeListing()
	p.forwarding = forwarding.NewClient(p.getForwardingOptions())
	p.namespace = namespace.New(namespace.Options{
		Self: p.DeviceID(), Fold: p.fold, Content: p.content, Store: p.store, Sets: p.sets, Committer: subscribedCommitter{p}, Syncer: listing, Now: p.Now,
		DescribeDevice: p.formatMemberDevice, CheckWriteAccess: p.catalog.CheckWriteAccess,
		Forwarder: p.forwarding,
		IsRevoked: func(device claim.DeviceID) bool { return !p.catalog.IsMember(device) },
		MayWrite:  p.catalog.MayWrite,
		ListProjects: func() (ids []claim.ProjectID) {
			for _, project := range p.catalog.ListProjects() {
				ids = append(ids, project.ID)
			}
			return ids
		},
		Retention: p.fetchPlanner, ListAccomplices: p.catalog.ListAccomplices, RequestMergeResult: p.requestMergeResult, SyncWithHolders: p.syncWithHolders,
	})
	forwarding.Serve(p.getForwardingOptions(), p.namespace)
	p.startMassEditDetector()
	p.startRetention()
	p.startPool(options.Release)
	p.startMerger()
	p.startLocking()
	p.transport.HandleCalls(progressServiceName, p.answerProgressCall)
	p.startPurges(listing)
	p.startScrubber()
	p.startMaintenance()
	p.startSavingRevocations()
	p.repeatAcceptances()
	p.startDatabaseLinks()
	return p, false, nil
}

// loadIdentity locks the directory and reads the files that are the same in all formats.
func (p *Peer) loadIdentity(options Options) error {
	faultClockOffset, err := readClockOffset()
	if err != nil {
		return err
	}
	p.clockOffset += faultClockOffset
	if p.config, err = config.Load(p.directory); err != nil {
		return err
	}
	if p.identity, err = openIdentity(p.directory); err != nil {
		return err
	}
	p.closers = append(p.closers, p.lock.Close)
	if err := p.pinDirectory(); err != nil {
		return err
	}
	if err := p.selectStateDirectory(options.readOnlyCause); err != nil {
		return err
	}
	p.closers = append(p.closers, p.removeAPIAddress)
	store.ReleaseSpaceForStart(options.FS, p.directory)
	return nil
}

// loadState reads the other files outside store/ and index/.
func (p *Peer) loadState() (err error) {
	p.credentials.path, p.credentials.encode = filepath.Join(p.directory, credentialsFileName), p.encodeCredentials
	p.credentials.savedVersion = p.catalog.CredentialsVersion()
	if err := p.openCatchUp(); err != nil {
		return err
	}
	p.logFailure("ignore the file of revocations", p.loadRevocations())
	p.loadRefusal()
	if p.invites, err = loadInviteTable(p.directory); err != nil {
		return err
	}
	return p.removeAPIAddress()
}

func (p *Peer) removeAPIAddress() error {
	return os.RemoveAll(filepath.Join(p.directory, config.APIAddressFileName))
}

func (p *Peer) openStore(options Options) (err error) {
	device := p.DeviceID()
	p.store, err = store.Open(store.Options{
		FS: options.FS, Directory: p.readOnly.originalDirectory, ScratchDirectory: p.getScratchDirectory(), KeepsBallast: true,
		Logger: p.logger, OnClaimLoss: p.catchUp.RecordLoss, OnClaimDropped: p.restartCatchUp, Owners: replica.ListIndexOwners(),
		ListClaimChunks: listClaimChunks, IsClaim: isClaim, GetPrivacy: p.getPrivacy,
		Owner: device[:], RepairDelay: p.config.RepairAfter, DiskTimeout: options.DiskTimeout, SharesFileSystems: options.HasOwnDisk,
		ReserveBytes: max(1, p.config.ReserveBytes), // The store reads 0 as its default.
	})
	if err != nil {
		return err
	}
	p.closers = append(p.closers, p.store.Close)
	p.sets, p.fold = reconcile.NewSets(p.store.Index()), fold.New(p.store.Index())
	if p.poolQueue, err = pool.OpenQueue(p.store.Index()); err != nil {
		return err
	}
	policy := p.newRetentionPolicy()
	p.content, err = completeness.New(completeness.Options{
		Store: p.store, Sets: p.sets, Bus: &p.bus, Policy: policy, ChunkSize: p.catalog.Mesh().ChunkSize, Logger: p.logger,
	})
	if err != nil {
		return err
	}
	p.addCloser(p.content.Close)
	p.fetchPlanner = retention.NewFetchPlanner(policy, p.content, &p.bus)
	return nil
}

func (p *Peer) openReplica() (err error) {
	p.replica, p.recovery, err = replica.Open(replica.Options{
		Store: p.store, Sets: p.sets, Fold: p.fold, Content: p.content, Bus: &p.bus,
		Key: p.key, CatalogID: p.catalog.ProjectID(), ApplyCatalog: p.catalog.Apply, Logger: p.logger,
	})
	if err != nil {
		return fmt.Errorf("recover store in %s: %w", p.readOnly.originalDirectory, err)
	}
	p.content.Start()
	p.catalog.SetTime(p.Now())
	if err := p.markHeldProjects(); err != nil {
		return err
	}
	p.catalog.AddChangeHandler(p.logMembershipChanges)
	// A peer must start on a full disk, and the next start repeats the import and the conversion.
	p.logFailure("convert the evictions of storage format 1", p.fetchPlanner.ConvertRootEvictions(p.tasks.Context(), p.content))
	p.logFailure("import credentials into the store", p.importCredentials())
	return nil
}

// importCredentials stores the claims of the credentials and the saved revocations, which a new or wiped store lacks and which
// may exist nowhere else.
func (p *Peer) importCredentials() error {
	var absent []*claim.Claim
	for _, data := range slices.AppendSeq(p.catalog.GetCredentials().Claims, maps.Values(p.savedRevocations)) {
		signed, err := claim.Decode(data)
		if err != nil {
			return err
		}
		if isStored, err := p.replica.HasClaim(signed.Project, signed.Rank()); err != nil {
			return err
		} else if !isStored && !slices.ContainsFunc(absent, func(other *claim.Claim) bool { return other.Ref == signed.Ref }) {
			absent = append(absent, signed)
		}
	}
	if len(absent) == 0 {
		return nil
	}
	return p.replica.ImportClaims(p.tasks.Context(), absent)
}

func (p *Peer) startReplication(options Options) (err error) {
	p.transport, err = transport.New(transport.Options{
		Key: p.key, MeshID: p.catalog.MeshID(), ListenAddress: p.config.Listen, Directory: p.directory,
		EnableMDNS: p.config.MDNS, Authenticator: authenticator{peer: p}, Now: p.Now, Logger: p.logger,
		EnablePortMapping: p.config.PortMapping, PublicAddress: p.config.ParsePublicAddress(), AnswerQuery: p.answerRecoveryQuery,
	})
	if err != nil {
		return err
	}
	p.applyNetworkSettings(p.config)
	if err := p.createEngine(); err != nil {
		return errors.Join(err, p.transport.Close())
	}
	p.addCloser(p.replication.Close)
	p.closers = append(p.closers, p.transport.Close)
	var handler transport.Handler = p.replication
	if options.WrapLinkHandler != nil {
		handler = options.WrapLinkHandler(handler)
	}
	if err := p.transport.Start(handler); err != nil {
		return err
	}
	p.replication.Start()
	return nil
}

func (p *Peer) createEngine() (err error) {
	p.replication, err = replication.New(replication.Options{
		Self: p.DeviceID(), Directory: p.directory, CatchUp: p.catchUp, Transport: p.transport, Catalog: p.catalog, Replica: p.replica,
		Store: p.store, Sets: p.sets, Content: p.content, Fold: p.fold, Retention: p.fetchPlanner, Logger: p.logger,
		CheckAccess: p.catalog.CheckAccess,
	})
	p.claimLossHandler.Store(p.replication)
	return err
}

func (p *Peer) addCloser(closeComponent func()) {
	p.closers = append(p.closers, func() error {
		closeComponent()
		return nil
	})
}
