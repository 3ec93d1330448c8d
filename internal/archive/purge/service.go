// Package purge removes file versions on an administrator's order. docs/purge.md has the rules.
//
// A purge is a catalog claim that names list claims of one project, which name versions. A device takes these steps:
//
//  1. Listing applies the lists to the fold, which hides the versions. Their bytes stay held as before.
//  2. delayTable counts purge_delay in running time, from when all lists are applied.
//  3. The eraser exchanges the catalog and the project with a ready device other than the purge's author, so that it
//     has any cancel that this device has missed.
//  4. It has retention erase the versions and rewrite their packs, and states that in a claim.
//
// Only the delays are stored outside the index. After any loss of the index the other steps are repeated, with their checks.
package purge

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/network/replication"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const maxPlainClaimCount = 4096

// Options holds the dependencies of a Service.
type Options struct {
	Self claim.DeviceID
	// Directory is the peer directory.
	Directory string
	Delay     time.Duration
	MinCopies int
	Listing   *Listing
	CatchUp   *catchup.Tracker
	Content   *completeness.Tracker
	Copies    *copies.Service
	Engine    *replication.Engine
	Namespace *namespace.Namespace
	Retention *retention.Service
	Transport *transport.Transport
	Committer namespace.Committer
	// CommitToCatalog signs and saves catalog claims, and returns the ref of the last.
	CommitToCatalog func(context.Context, ...claim.Body) (blob.Ref, error)
	IsRevoked       func() bool
	Now             func() time.Time
	Logger          *slog.Logger
}

// Service has the commands of purging and pruning, and carries purges out. It is safe for concurrent use.
type Service struct {
	options Options
	listing *Listing
	catalog *catalog.Catalog
	fold    *fold.Fold
	delays  *delayTable
	tasks   *workqueue.Group
	// changed and erasureDue wake runListing and runEraser.
	changed, erasureDue workqueue.Signal
	// hasStoredVersions has the pending purges that forgetAbsentVersions has examined. Only runEraser uses it.
	hasStoredVersions map[blob.Ref]bool
	// examinedRevisions has the revision of the fold at which examineListed last saw each purge. Only runEraser uses it.
	examinedRevisions map[blob.Ref]blob.Ref
	// linkTimes has the time of the last linkSubscribers for each project. Only runEraser uses it.
	linkTimes map[claim.ProjectID]time.Time
	// sweepTimes has the results of postponeSweep. Only runEraser uses it.
	sweepTimes map[claim.ProjectID]time.Time
	// repeatedProjects has the projects that repeatErasures has selected as its keys.
	repeatedProjects sync.Map
	// paths maps the id of a purge to the path in its lists.
	paths sync.Map
	// plainClaims has recently read claims with neither a move nor a merge, so that CheckReadable reads each once.
	plainClaims *lru.Cache[blob.Ref, struct{}]
	// folders is nil until SetFolders.
	folders atomic.Pointer[Folders]

	mutex sync.Mutex
	// obstacles says why the last attempt to erase a purge failed.
	obstacles map[blob.Ref]error
}

// Start returns a service. It has no goroutine until the catalog has a purge.
func Start(options Options) *Service {
	s := &Service{
		options: options, listing: options.Listing, catalog: options.Listing.options.Catalog, fold: options.Listing.options.Fold,
		delays: loadDelayTable(options.Directory, options.Delay, options.Logger), tasks: workqueue.NewGroup(),
		changed: workqueue.NewSignal(), erasureDue: workqueue.NewSignal(), obstacles: map[blob.Ref]error{}, hasStoredVersions: map[blob.Ref]bool{},
		examinedRevisions: map[blob.Ref]blob.Ref{}, linkTimes: map[claim.ProjectID]time.Time{}, sweepTimes: map[claim.ProjectID]time.Time{},
	}
	s.plainClaims, _ = lru.New[blob.Ref, struct{}](maxPlainClaimCount) // It fails only for a size below 1.
	startTasks := sync.OnceFunc(func() {
		options.Content.SetWrittenTreeHandler(s.repeatErasures)
		s.tasks.Go(func() { s.runListing(s.tasks.Context()) })
		s.tasks.Go(func() { s.runEraser(s.tasks.Context()) })
	})
	handleChange := func([]catalog.Change) {
		if s.catalog.GetPurgeRevision() != 0 {
			startTasks()
			s.changed.Notify()
		}
	}
	options.Transport.HandleCalls(serviceName, s.handleCall)
	options.Transport.HandleCalls(ageServiceName, s.handleAgeCall)
	options.Transport.HandleCalls(searchServiceName, s.handleSearchCall)
	options.Transport.HandleCalls(listServiceName, s.handleListCall)
	s.catalog.AddChangeHandler(handleChange)
	handleChange(nil)
	return s
}

// Close stops the background work and saves the delays.
func (s *Service) Close() {
	s.tasks.Close()
	s.delays.saveChanges(0)
}

// Every applied claim requests a pass of runListing. It waits for minPassInterval, and for intervalPerPurge with each purge in force.
const (
	minPassInterval  = 200 * time.Millisecond
	intervalPerPurge = 200 * time.Microsecond
)

// runListing does steps 1 and 2, and wakes the eraser when its inputs have changed.
func (s *Service) runListing(ctx context.Context) {
	applied := s.listing.options.Bus.Subscribe(event.Filter{Types: []event.Type{event.Applied}}, 1)
	defer applied.Close()
	var previous listingState
	for ctx.Err() == nil {
		applied.TakeEvents()
		current, err := s.updateListings(ctx)
		s.logFailure("apply the purges", err)
		hasEnded, isCounting := s.delays.countTime(time.Now(), s.options.Now(), current.isApplied)
		if hasEnded || current.catalogRevision != previous.catalogRevision || !maps.Equal(current.foldRevisions, previous.foldRevisions) ||
			!maps.Equal(current.isApplied, previous.isApplied) {
			s.erasureDue.Notify()
		}
		previous = current
		var tick <-chan time.Time
		if isSaved := s.delays.saveChanges(s.delays.tickInterval); isCounting || !isSaved || err != nil {
			tick = time.After(s.delays.tickInterval)
		}
		select {
		case <-applied.Ready():
			_ = timing.Sleep(ctx, minPassInterval+time.Duration(len(current.isApplied))*intervalPerPurge)
		case <-s.changed:
		case <-tick:
		case <-ctx.Done():
		}
	}
}

// listingState is what the eraser's work depends on, apart from the delays.
type listingState struct {
	catalogRevision uint64
	foldRevisions   map[claim.ProjectID]blob.Ref
	// isApplied has the purges that are in force, and says whether all of their lists are applied, or their project is dropped.
	isApplied map[blob.Ref]bool
}

func (s *Service) updateListings(ctx context.Context) (state listingState, err error) {
	state = listingState{catalogRevision: s.catalog.GetPurgeRevision(), foldRevisions: map[claim.ProjectID]blob.Ref{}, isApplied: map[blob.Ref]bool{}}
	for _, project := range s.catalog.ListProjects() {
		purges := s.catalog.ListPurges(project.ID)
		if len(purges) == 0 {
			continue
		}
		updateErr := s.listing.updateProject(ctx, project.ID)
		folded, readErr := s.readFolded(project.ID)
		state.foldRevisions[project.ID], err = folded.revision, errors.Join(err, updateErr, readErr)
		for _, purge := range purges {
			if purge.IsCanceled {
				s.delays.resetDelay(purge.ID)
			} else {
				state.isApplied[purge.ID] = (project.Mode != catalog.ModeNone && folded.hasAllLists(purge)) || s.options.Retention.IsDropped(project.ID)
			}
		}
	}
	return state, err
}

// foldedPurges is what the fold knows of a project's purges.
type foldedPurges struct {
	applied  map[fold.PurgeList]bool
	revision blob.Ref
}

func (s *Service) readFolded(project claim.ProjectID) (folded foldedPurges, err error) {
	err = s.fold.Read(project, func(view *fold.View) error {
		folded = foldedPurges{applied: view.ListAppliedPurges(), revision: view.GetPurgeRevision()}
		return nil
	})
	return folded, err
}

func (f foldedPurges) hasAllLists(purge catalog.Purge) bool {
	return !slices.ContainsFunc(listPurgeLists(purge), func(list fold.PurgeList) bool { return !f.applied[list] })
}

func (s *Service) logFailure(operation string, err error) {
	if err != nil && s.tasks.Context().Err() == nil {
		s.options.Logger.Error(operation, "error", err)
	}
}
