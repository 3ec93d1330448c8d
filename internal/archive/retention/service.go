package retention

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// Options holds the dependencies of a Service.
type Options struct {
	// MinCopies is the number of other devices that must confirm a required or pinned copy before this one frees it.
	MinCopies int
	// CacheBytes bounds the size of the cached versions. 0 means no bound.
	CacheBytes int64
	Planner    *FetchPlanner
	Catalog    *catalog.Catalog
	Copies     *copies.Service
	Namespace  *namespace.Namespace
	Sets       *reconcile.Sets
	Syncer     namespace.Syncer
	Downloads  Downloads
	// FollowAfterDrop durably follows a project that has no subscription.
	FollowAfterDrop func(ctx context.Context, project catalog.Project) error
	// SetModeIf durably changes this device's subscription to the project with the given name, unless check fails.
	// No local write commits between the two.
	SetModeIf func(ctx context.Context, name string, mode catalog.Mode, check func() error) error
	// ForgetProject durably makes a later subscription catch up. It returns errcode.Conflict for a subscribed project.
	ForgetProject func(claim.ProjectID) error
	// DiscardLastClaims durably lets a later subscription catch up without the claims that this device had.
	DiscardLastClaims func(claim.ProjectID) error
	// CheckClaims returns errcode.CatchingUp if the store may hold content whose claims it has lost.
	CheckClaims func(context.Context) error
	// MayHaveLostClaims reports whether the store may hold content of a project without its claims.
	MayHaveLostClaims func(claim.ProjectID) bool
	// AwaitsOverlay is set if the writable mount may have unpublished files. Nothing is then erased or dropped before SetOverlay.
	AwaitsOverlay bool
	// Recovery is what the store found at this start.
	Recovery store.RecoveryReport
}

// Service implements the commands that change what a device holds, and frees the cache. It is safe for concurrent use.
type Service struct {
	*FetchPlanner
	options     Options
	store       *store.Store
	tracker     *completeness.Tracker
	collector   *collector
	versionSets *versionSetFactory
	cache       *cacheCleaner
	tasks       *workqueue.Group
	// nodeFetches has the treeKey of each bundle whose nodes RecordBundleRead is fetching.
	nodeFetches sync.Map
	// evictionLock serializes evictions, drops and the ends of drops.
	evictionLock *semaphore.Weighted
	// poolMutex orders the holds for the pool with all frees. It is acquired after decisionMutex.
	poolMutex sync.Mutex
	// overlay is nil until SetOverlay.
	overlay atomic.Pointer[Overlay]
	// poolReleaseMutex is read-locked from the end of a pool's hold until its space is free. It is acquired after decisionMutex.
	poolReleaseMutex sync.RWMutex
}

// Start returns a service, and starts to fetch pinned files and to free the cache.
func Start(options Options) *Service {
	planner := options.Planner
	s := &Service{
		FetchPlanner: planner, options: options, store: planner.options.Store, tracker: planner.tracker,
		versionSets: newVersionSetFactory(planner.index), evictionLock: semaphore.NewWeighted(1), tasks: workqueue.NewGroup(),
	}
	s.collector = &collector{tracker: s.tracker, store: s.store, policy: s.Policy, newCountFunction: func(project claim.ProjectID) countFunction {
		return options.Copies.NewConfirmer(project).CountStored
	}}
	if err := errors.Join(s.recordRecovery(options.Recovery), s.loadAborts(options.Recovery)); err != nil {
		planner.options.Logger.Warn("cannot record whether the store has lost content", "error", err)
	}
	s.cache = newCacheCleaner(s)
	s.cleaner.Store(s.cache)
	planner.startsWatches.Store(true)
	planner.SetSources(options.Namespace, options.Downloads)
	return s
}

// Close stops the background work.
func (s *Service) Close() {
	s.tasks.Close()
	s.watchTasks.Close()
	if err := s.saveAborts(); err != nil {
		s.Policy.options.Logger.Debug("the next purge will sweep the store", "error", err)
	}
}

func (s *Service) getMode(project claim.ProjectID) catalog.Mode {
	return s.Policy.options.GetMode(project)
}

func (s *Service) getProjectName(id claim.ProjectID) string {
	project, _ := s.options.Catalog.GetProject(id)
	return project.Name
}

// compactStore returns the space of removed blobs to the file system, and to the downloads that wait for it.
func (s *Service) compactStore(ctx context.Context) (freedBytes int64, err error) {
	report, err := s.store.Compact(ctx)
	if report.FreedBytes > 0 {
		s.options.Downloads.RetryAfterFreeing()
	}
	return report.FreedBytes, err
}
