package retention

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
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
	// maxWatchedCount bounds the claims and the trees that a watch remembers. Beyond it, the watch walks the pinned paths again.
	maxWatchedCount = 4096
	// pinRetryInterval is the time between two checks of the pinned trees that are not complete.
	pinRetryInterval = time.Second
	// While the sources stay the same, each pending tree postpones the next request by requestDelayPerTree, and the
	// check that follows a claim by checkDelayPerTree. So many trees that nobody has cost no more than a few.
	requestDelayPerTree, checkDelayPerTree = 250 * time.Millisecond, 2 * time.Millisecond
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
	// These belong to the goroutine of followClaims. needsCheck is set by each claim.
	sourceEpoch            uint64
	requestTime, checkTime time.Time
	needsCheck             bool

	mutex sync.Mutex
	// changes holds the events that are not examined yet.
	changes []event.Event
	// walkedPaths has the pinned paths of the last walk.
	walkedPaths PinnedPaths
	// needsScan makes the next walk also search the missing versions for those that are held without a pin.
	needsScan bool
	// walkCount counts the requests for a walk that no finished walk has served.
	walkCount int
	// pending holds requested trees that may not be complete. hasOverflowed is set if it lacks some.
	pending       map[tree.Root]*pendingVersion
	hasOverflowed bool
}

type pendingVersion struct {
	completeness.Version
	// wasUnavailable outlasts the download, which the fetcher may forget.
	wasUnavailable atomic.Bool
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
		walkRequested: workqueue.NewSignal(), claimsAdded: workqueue.NewSignal(), pending: map[tree.Root]*pendingVersion{},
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
	isBusy := len(w.changes) > 0 || w.walkCount > 0 || w.hasOverflowed
	w.mutex.Unlock()
	if isBusy {
		return true
	}
	for version := range w.scanIncomplete {
		if !w.isUnavailable(version) || w.planner.hasCurrentMissingVersion(w.project, version.Root) {
			return true
		}
	}
	return false
}

func (w *pinWatch) isUnavailable(version *pendingVersion) bool {
	if w.downloads.GetDownloadState(w.project, version.Root) == fetch.DownloadUnavailable {
		version.wasUnavailable.Store(true)
	}
	return version.wasUnavailable.Load()
}

// scanIncomplete yields the pending versions that are still pinned and not complete, and forgets the others that it passes.
func (w *pinWatch) scanIncomplete(yield func(*pendingVersion) bool) {
	w.mutex.Lock()
	versions := slices.Collect(maps.Values(w.pending))
	w.mutex.Unlock()
	if len(versions) == 0 {
		return
	}
	c, err := w.planner.newClassifier(w.project)
	for _, version := range versions {
		if isComplete, _ := w.planner.tracker.IsComplete(w.project, version.Root); !isComplete && (err != nil || w.planner.isTreeFetched(c, version.Root)) {
			if !yield(version) {
				return
			}
			continue
		}
		w.mutex.Lock()
		if w.pending[version.Root] == version {
			delete(w.pending, version.Root)
		}
		w.mutex.Unlock()
	}
}

func (w *pinWatch) fetchVersion(ctx context.Context, version completeness.Version) error {
	w.mutex.Lock()
	if len(w.pending) < maxWatchedCount || w.pending[version.Root] != nil {
		w.pending[version.Root] = &pendingVersion{Version: version}
	} else {
		w.hasOverflowed = true
	}
	w.mutex.Unlock()
	w.claimsAdded.Notify() // It starts the retries.
	return w.downloads.FetchInBackground(ctx, w.project, version)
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
		needsScan, w.needsScan, w.hasOverflowed = needsScan || w.needsScan, false, false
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
	var retry <-chan time.Time
	for {
		select {
		case <-w.events.Ready():
		case <-w.claimsAdded:
		case <-retry:
			retry = nil
			w.retryDownloads(ctx)
		case <-ctx.Done():
			return
		}
		w.mutex.Lock()
		w.collectChangesLocked()
		changes := slices.Clone(w.changes)
		w.mutex.Unlock()
		err := w.examineChanges(ctx, changes)
		w.needsCheck = w.needsCheck || len(changes) > 0
		w.mutex.Lock()
		if w.changes = slices.Delete(w.changes, 0, len(changes)); err != nil {
			w.requestWalkLocked()
		}
		if retry == nil && (len(w.pending) > 0 || w.hasOverflowed) {
			retry = time.After(pinRetryInterval)
		}
		w.mutex.Unlock()
	}
}

// retryDownloads requests the incomplete trees again, because the fetcher forgets stalled downloads.
func (w *pinWatch) retryDownloads(ctx context.Context) {
	w.mutex.Lock()
	pendingCount := time.Duration(len(w.pending))
	w.mutex.Unlock()
	epoch := w.downloads.GetSourceEpoch(w.project)
	hasNewSource := epoch != w.sourceEpoch
	isRequestDue := hasNewSource || time.Since(w.requestTime) >= pendingCount*requestDelayPerTree
	if !isRequestDue && (!w.needsCheck || time.Since(w.checkTime) < pendingCount*checkDelayPerTree) {
		return
	}
	incomplete := slices.Collect(w.scanIncomplete)
	if w.needsCheck, w.checkTime = false, time.Now(); isRequestDue {
		w.sourceEpoch, w.requestTime = epoch, time.Now()
		for _, version := range incomplete {
			if version.wasUnavailable.Store(!hasNewSource && w.isUnavailable(version)); w.downloads.FetchInBackground(ctx, w.project, version.Version) != nil {
				return
			}
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.hasOverflowed && w.walkCount == 0 && len(incomplete) < maxWatchedCount/2 {
		w.needsScan = true
		w.requestWalkLocked()
	}
}
