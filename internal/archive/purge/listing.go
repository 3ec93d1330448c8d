package purge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/replica"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// ListingOptions holds the dependencies of a Listing.
type ListingOptions struct {
	Bus     *event.Bus
	Catalog *catalog.Catalog
	Fold    *fold.Fold
	Planner *retention.FetchPlanner
	Replica *replica.Replica
	Store   *store.Store
	Syncer  namespace.Syncer
}

// Listing keeps the lists that the fold has applied equal to the stored lists of the purges in force. It is a
// namespace.Syncer, so that no request sees a version whose purge has arrived. It is safe for concurrent use.
type Listing struct {
	namespace.Syncer
	options ListingOptions
	// queues maps a queueKey to its *listQueue.
	queues sync.Map
}

// queueKey separates prunes from purges, because only the latter may delay a request.
type queueKey struct {
	project claim.ProjectID
	isPrune bool
}

type listQueue struct {
	mutex sync.Mutex
	// settledRevision is the revision of the catalog at which no list was left to apply or to withdraw.
	settledRevision atomic.Uint64
}

// NewListing returns the listing to pass to the namespace and to Start.
func NewListing(options ListingOptions) *Listing {
	return &Listing{Syncer: options.Syncer, options: options}
}

// WaitUntilReady implements namespace.Syncer.
func (l *Listing) WaitUntilReady(ctx context.Context, project claim.ProjectID) error {
	if err := l.Syncer.WaitUntilReady(ctx, project); err != nil {
		return err
	}
	return l.updateQueue(ctx, queueKey{project: project})
}

func (l *Listing) updateProject(ctx context.Context, project claim.ProjectID) error {
	return errors.Join(l.updateQueue(ctx, queueKey{project: project}), l.updateQueue(ctx, queueKey{project: project, isPrune: true}))
}

func (l *Listing) updateQueue(ctx context.Context, key queueKey) error {
	revision := l.options.Catalog.GetPurgeRevision()
	if revision == 0 {
		return nil
	}
	stored, _ := l.queues.LoadOrStore(key, &listQueue{})
	queue := stored.(*listQueue)
	if queue.settledRevision.Load() >= revision {
		return nil
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	changes, err := l.listChanges(key)
	isSettled := true
	for ; len(changes) > 0 && err == nil; changes = changes[1:] {
		if err = cmp.Or(l.applyChange(key.project, changes[0]), ctx.Err()); errors.Is(err, errcode.NotFound) {
			isSettled, err = false, nil
		}
	}
	if isSettled && err == nil {
		queue.settledRevision.Store(revision)
	}
	return err
}

type listChange struct {
	fold.PurgeList
	isPurged bool
}

func listPurgeLists(purge catalog.Purge) []fold.PurgeList {
	lists := make([]fold.PurgeList, len(purge.Lists))
	for index, ref := range purge.Lists {
		lists[index] = fold.PurgeList{Purge: purge.ID, List: ref, IsPrune: purge.IsPrune}
	}
	return lists
}

// listChanges puts the withdrawals last, so that a version that was purged again is never listed in between.
func (l *Listing) listChanges(key queueKey) (changes []listChange, err error) {
	if !l.isSubscribed(key.project) {
		return nil, nil
	}
	err = l.options.Fold.Read(key.project, func(view *fold.View) error {
		applied := view.ListAppliedPurges()
		for _, purge := range l.options.Catalog.ListPurges(key.project) {
			if purge.IsCanceled {
				continue
			}
			for _, list := range listPurgeLists(purge) {
				if !applied[list] {
					changes = append(changes, listChange{PurgeList: list, isPurged: true})
				}
				delete(applied, list)
			}
		}
		for list := range applied {
			changes = append(changes, listChange{PurgeList: list})
		}
		return nil
	})
	return slices.DeleteFunc(changes, func(change listChange) bool { return change.IsPrune != key.isPrune }), err
}

func (l *Listing) isSubscribed(id claim.ProjectID) bool {
	project, _ := l.options.Catalog.GetProject(id)
	return project.Mode != catalog.ModeNone
}

// readList returns errcode.NotFound unless ref is an indexed claim of the project.
func (l *Listing) readList(project claim.ProjectID, ref blob.Ref) (*claim.Claim, error) {
	list, err := l.options.Replica.ReadClaim(ref)
	isIndexed := false
	if err == nil {
		isIndexed, err = l.options.Replica.HasClaim(project, list.Rank())
	}
	if !isIndexed && (err == nil || errors.Is(err, errcode.Invalid) || errors.Is(err, errcode.TooLarge)) {
		return nil, errcode.NotFound.Errorf("list %s is not a claim of project %s", ref, project)
	}
	return list, err
}

func (l *Listing) applyChange(project claim.ProjectID, change listChange) error {
	list, err := l.readList(project, change.List)
	if err != nil {
		return err
	}
	files := list.ListPurgedFiles()
	err = l.options.Store.UpdateIndex(func(batch *pebble.Batch) (func(error), error) {
		if !l.isSubscribed(project) {
			return nil, errcode.NotFound // A drop may have deleted the project's rows.
		}
		return l.options.Fold.SetPurged(batch, project, change.PurgeList, files, change.isPurged)
	})
	if err != nil || change.IsPrune {
		return err
	}
	applied := event.Event{Type: event.Applied, Project: project, Claim: list.Ref, Author: list.Author}
	for _, file := range files {
		applied.Permanodes = append(applied.Permanodes, file.Permanode)
	}
	l.options.Bus.Publish(applied)
	l.options.Planner.RefetchPinned(project)
	return nil
}
