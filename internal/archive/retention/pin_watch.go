package retention

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// maxWatchedCount bounds the claims that a watch has yet to examine. Beyond it, the watch walks the pinned paths again.
	maxWatchedCount = 4096
	// pinRetryInterval separates the attempts to walk a project that is catching up.
	pinRetryInterval = time.Second
	// A walk follows a download that the queue has dropped once another one has completed, or after a delay that doubles
	// from pinRetryInterval to maxDropWalkDelay.
	maxDropWalkDelay = 30 * time.Second
	// keeperLinkInterval separates the requests for links to keepers while downloads are queued.
	keeperLinkInterval = time.Second
)

// pinWatch fetches the versions that the device holds and lacks in one followed project. It derives them from the present
// state at its start and after each loss. In between it looks only at the files that new claims change.
type pinWatch struct {
	planner *FetchPlanner
	fetchSources
	project claim.ProjectID
	state   *projectState
	events  *event.Subscription
	cancel  context.CancelFunc
	// walkRequested wakes the goroutine that walks. It is separate from the one for claims, because a walk
	// waits for room in the download queue.
	walkRequested, claimsAdded workqueue.Signal

	mutex sync.Mutex
	// changes holds the events that are not examined yet.
	changes []event.Event
	// walkedPaths has the pinned paths of the last walk.
	walkedPaths PinnedPaths
	// needsScan makes the next walk also search the missing versions for those that are held without a pin.
	needsScan bool
	// walkCount counts the requests for a walk that no finished walk has served.
	walkCount int
	// queued has the versions whose downloads have not ended. The queue retries them.
	queued map[tree.Root]*completeness.Version
	// dropTime is zero unless the queue has dropped a download since the last walk began. hasDroppedCurrent is set if
	// one was of a listed version.
	dropTime          time.Time
	hasDroppedCurrent bool
	dropWalkDelay     time.Duration
}

// SetSources supplies the components that are created after the planner.
func (f *FetchPlanner) SetSources(files *namespace.Namespace, downloads Downloads) {
	f.sources.Store(&fetchSources{files: files, downloads: downloads})
}

// getPinWatch returns nil unless the project has a watch.
func (f *FetchPlanner) getPinWatch(project claim.ProjectID) *pinWatch {
	if state, err := f.loadProject(project); err == nil {
		return state.watch.Load()
	}
	return nil
}

// updatePinWatch gives a project a watch if it is followed, and otherwise none.
func (f *FetchPlanner) updatePinWatch(project claim.ProjectID) {
	state, err := f.loadProject(project)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case err != nil:
		f.options.Logger.Error("cannot read the retention settings", "project", project, "error", err)
	case f.options.GetMode(project) != catalog.ModeFollow:
		if previous := state.watch.Swap(nil); previous != nil {
			previous.cancel()
		}
	case state.watch.Load() == nil:
		f.startPinWatch(state)
	}
}

func (f *FetchPlanner) startPinWatch(state *projectState) {
	ctx, cancel := context.WithCancel(f.watchTasks.Context())
	w := &pinWatch{
		planner: f, fetchSources: *f.sources.Load(), project: state.id, state: state, cancel: cancel,
		events:        f.bus.Subscribe(event.Filter{Project: state.id, Types: []event.Type{event.Applied, event.RetentionChanged}}, maxWatchedCount),
		walkRequested: workqueue.NewSignal(), claimsAdded: workqueue.NewSignal(), queued: map[tree.Root]*completeness.Version{},
	}
	w.requestFullWalk()
	state.watch.Store(w)
	context.AfterFunc(ctx, w.events.Close)
	f.watchTasks.Go(func() { w.runWalks(ctx) })
	f.watchTasks.Go(func() { w.followClaims(ctx) })
}

// RefetchPinned examines the pinned paths of a project again. Call it when pins have changed, or versions have become
// listed without a new claim.
func (f *FetchPlanner) RefetchPinned(project claim.ProjectID) {
	if watch := f.getPinWatch(project); watch != nil {
		watch.requestWalk()
	}
}

// refetchHeld is RefetchPinned for all versions that a follower holds.
func (f *FetchPlanner) refetchHeld(project claim.ProjectID) {
	if watch := f.getPinWatch(project); watch != nil {
		watch.requestFullWalk()
	}
}

func (w *pinWatch) requestFullWalk() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.needsScan = true
	w.requestWalkLocked()
}

func (w *pinWatch) requestWalk() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.requestWalkLocked()
}

func (w *pinWatch) requestWalkLocked() {
	w.walkCount++
	w.walkRequested.Notify()
}

// collectChangesLocked moves the events to w.changes. A reader of the state does so too, so that it overlooks none.
func (w *pinWatch) collectChangesLocked() {
	switch events, hasOverflowed := w.events.TakeEvents(); {
	case len(w.state.settings.Load().pins) == 0 && !w.state.mayHaveHolds.Load():
	case hasOverflowed || len(w.changes)+len(events) > maxWatchedCount:
		w.needsScan = w.needsScan || w.state.mayHaveHolds.Load()
		w.requestWalkLocked()
	case len(events) > 0:
		w.changes = append(w.changes, events...)
		w.claimsAdded.Notify()
	}
}

func (w *pinWatch) isAwaitingContent() bool {
	w.mutex.Lock()
	w.collectChangesLocked()
	isBusy := len(w.changes) > 0 || w.walkCount > 0 || w.hasDroppedCurrent
	w.mutex.Unlock()
	if isBusy {
		return true
	}
	for version := range w.scanIncomplete {
		if w.downloads.GetDownloadState(w.project, version.Root) != fetch.DownloadUnavailable || w.planner.hasCurrentMissingVersion(w.project, version.Root) {
			return true
		}
	}
	return false
}

// scanIncomplete yields the queued versions that are still held and not complete, and forgets the others that it passes.
func (w *pinWatch) scanIncomplete(yield func(completeness.Version) bool) {
	w.mutex.Lock()
	versions := slices.Collect(maps.Values(w.queued))
	w.mutex.Unlock()
	if len(versions) == 0 {
		return
	}
	c, err := w.planner.newClassifier(w.project)
	for _, version := range versions {
		isComplete, _ := w.planner.tracker.IsComplete(w.project, version.Root)
		if isHeld := !isComplete && (err != nil || w.planner.isTreeFetched(c, version.Root)); !isHeld {
			w.mutex.Lock()
			w.forgetVersionLocked(version)
			w.mutex.Unlock()
		} else if !yield(*version) {
			return
		}
	}
}

// forgetVersionLocked spares a later request for the same tree.
func (w *pinWatch) forgetVersionLocked(version *completeness.Version) {
	if w.queued[version.Root] == version {
		delete(w.queued, version.Root)
	}
}

func (w *pinWatch) fetchVersion(ctx context.Context, version completeness.Version) error {
	w.mutex.Lock()
	w.queued[version.Root] = &version
	w.mutex.Unlock()
	w.claimsAdded.Notify() // It starts the timer.
	err := w.downloads.RequestKeeperLinks(w.project)
	if err == nil {
		err = w.downloads.SubmitDownload(ctx, fetch.Request{Project: w.project, Version: version, OnEnd: func(isComplete bool) { w.endDownload(&version, isComplete) }})
	}
	if err != nil {
		w.endDownload(&version, false)
	}
	return err
}

func (w *pinWatch) endDownload(version *completeness.Version, isComplete bool) {
	isDropped := false
	if !isComplete {
		c, err := w.planner.newClassifier(w.project)
		isDropped = err != nil || w.planner.isTreeFetched(c, version.Root)
	}
	isCurrent := isDropped && w.planner.hasCurrentMissingVersion(w.project, version.Root)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.forgetVersionLocked(version)
	switch {
	case isDropped:
		w.dropTime, w.hasDroppedCurrent = cmp.Or(w.dropTime, time.Now()), w.hasDroppedCurrent || isCurrent
		w.claimsAdded.Notify()
	case isComplete:
		w.dropWalkDelay = 0 // A source has returned.
	}
}

func (w *pinWatch) runWalks(ctx context.Context) {
	for needsScan := false; ; {
		select {
		case <-w.walkRequested:
		case <-ctx.Done():
			return
		}
		w.mutex.Lock()
		servedCount := w.walkCount
		needsScan = needsScan || w.needsScan || !w.dropTime.IsZero()
		w.needsScan, w.dropTime, w.hasDroppedCurrent = false, time.Time{}, false
		w.mutex.Unlock()
		if err := w.walkHeldVersions(ctx, needsScan); err != nil {
			// A project that is catching up cannot be walked yet.
			w.walkRequested.Notify()
			_ = timing.Sleep(ctx, pinRetryInterval)
			continue
		}
		w.mutex.Lock()
		w.walkCount, needsScan = w.walkCount-servedCount, false
		w.mutex.Unlock()
	}
}

func (w *pinWatch) followClaims(ctx context.Context) {
	var tick <-chan time.Time
	for {
		select {
		case <-w.events.Ready():
		case <-w.claimsAdded:
		case <-tick:
			tick = nil
			_ = w.downloads.RequestKeeperLinks(w.project) // It fails only once the subscription has ended.
		case <-ctx.Done():
			return
		}
		w.mutex.Lock()
		w.collectChangesLocked()
		changes := slices.Clone(w.changes)
		w.mutex.Unlock()
		err := w.examineChanges(ctx, changes)
		w.mutex.Lock()
		if w.changes = slices.Delete(w.changes, 0, len(changes)); err != nil {
			w.requestWalkLocked()
		}
		hasDropped := !w.dropTime.IsZero()
		if hasDropped && time.Since(w.dropTime) > w.dropWalkDelay && w.walkCount == 0 {
			w.dropWalkDelay = min(max(2*w.dropWalkDelay, pinRetryInterval), maxDropWalkDelay)
			w.requestWalkLocked()
		}
		if tick == nil && (len(w.queued) > 0 || hasDropped) {
			tick = time.After(keeperLinkInterval)
		}
		w.mutex.Unlock()
	}
}
