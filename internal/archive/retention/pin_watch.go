package retention

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/completeness"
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

// pinWatch fetches the pinned files of one followed project. It walks the pinned paths once, and then looks only
// at new claims, so its cost does not depend on the rest of the project.
type pinWatch struct {
	planner *FetchPlanner
	fetchSources
	project claim.ProjectID
	pins    []pin
	events  *event.Subscription
	tasks   *workqueue.Group
	// walkRequested wakes the goroutine that walks. It is separate from the one for claims, because a walk
	// waits for room in the download queue.
	walkRequested, claimsAdded workqueue.Signal
	// These belong to the goroutine of followClaims. needsCheck is set by each claim.
	sourceEpoch            uint64
	requestTime, checkTime time.Time
	needsCheck             bool

	mutex sync.Mutex
	// claims holds those that are not examined yet.
	claims []blob.Ref
	// walkCount counts the requests for a walk that no finished walk has served.
	walkCount int
	// pending holds requested trees that may not be complete. hasOverflowed is set if it lacks some.
	pending       map[tree.Root]completeness.Version
	hasOverflowed bool
}

// SetSources supplies the components that are created after the planner.
func (f *FetchPlanner) SetSources(files *namespace.Namespace, downloads Downloads) {
	f.sources.Store(&fetchSources{files: files, downloads: downloads})
}

func (f *FetchPlanner) stopFetching() {
	f.mutex.Lock()
	watches := f.pinWatches
	f.pinWatches, f.isStopped = nil, true
	f.mutex.Unlock()
	for _, watch := range watches {
		watch.stop()
	}
}

func (f *FetchPlanner) getPinWatch(project claim.ProjectID) *pinWatch {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.pinWatches[project]
}

// updatePinWatch gives a project a watch of its current pins if it is followed and has any, and otherwise none.
func (f *FetchPlanner) updatePinWatch(project claim.ProjectID) {
	f.mutex.Lock()
	previous, pins := f.pinWatches[project], f.getSettings(project).pins
	isNeeded := len(pins) > 0 && f.options.GetMode(project) == catalog.ModeFollow && !f.isStopped
	if isNeeded && previous != nil && slices.Equal(previous.pins, pins) {
		f.mutex.Unlock()
		return
	}
	if delete(f.pinWatches, project); isNeeded {
		f.pinWatches[project] = f.startPinWatch(project, pins)
	}
	f.mutex.Unlock()
	if previous != nil {
		previous.stop()
	}
}

// restartPinWatch is updatePinWatch after evictions below the pins have ended.
func (f *FetchPlanner) restartPinWatch(project claim.ProjectID) {
	if watch := f.getPinWatch(project); watch != nil {
		watch.requestWalk()
	}
	f.updatePinWatch(project)
}

func (f *FetchPlanner) startPinWatch(project claim.ProjectID, pins []pin) *pinWatch {
	w := &pinWatch{
		planner: f, fetchSources: *f.sources.Load(), project: project, pins: pins, tasks: workqueue.NewGroup(),
		events:        f.bus.Subscribe(event.Filter{Project: project, Types: []event.Type{event.Applied}}, maxWatchedCount),
		walkRequested: workqueue.NewSignal(), claimsAdded: workqueue.NewSignal(), pending: map[tree.Root]completeness.Version{},
	}
	w.requestWalk()
	w.tasks.Go(func() { w.runWalks(w.tasks.Context()) })
	w.tasks.Go(func() { w.followClaims(w.tasks.Context()) })
	return w
}

func (w *pinWatch) stop() {
	w.tasks.Close()
	w.events.Close()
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

// collectClaimsLocked moves the events to w.claims. A reader of the state does so too, so that it overlooks none.
func (w *pinWatch) collectClaimsLocked() {
	events, hasOverflowed := w.events.TakeEvents()
	if hasOverflowed || len(w.claims)+len(events) > maxWatchedCount {
		w.requestWalkLocked()
		return
	}
	for _, applied := range events {
		w.claims = append(w.claims, applied.Claim)
		w.claimsAdded.Notify()
	}
}

func (w *pinWatch) isAwaitingContent() bool {
	w.mutex.Lock()
	w.collectClaimsLocked()
	isBusy := len(w.claims) > 0 || w.walkCount > 0 || w.hasOverflowed
	w.mutex.Unlock()
	if isBusy {
		return true
	}
	for range w.scanIncomplete {
		return true
	}
	return false
}

// scanIncomplete yields the pending versions that are still pinned and not complete, and forgets the others that it passes.
func (w *pinWatch) scanIncomplete(yield func(completeness.Version) bool) {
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
	if len(w.pending) < maxWatchedCount {
		w.pending[version.Root] = version
	} else {
		w.hasOverflowed = true
	}
	w.mutex.Unlock()
	w.claimsAdded.Notify() // It starts the retries.
	return w.downloads.FetchInBackground(ctx, w.project, version)
}

func (w *pinWatch) runWalks(ctx context.Context) {
	for {
		select {
		case <-w.walkRequested:
		case <-ctx.Done():
			return
		}
		w.mutex.Lock()
		servedCount := w.walkCount
		w.hasOverflowed = false
		w.mutex.Unlock()
		if err := w.walkPinnedPaths(ctx); err != nil {
			// A project that is catching up cannot be walked yet.
			w.walkRequested.Notify()
			_ = timing.Sleep(ctx, pinRetryInterval)
			continue
		}
		w.mutex.Lock()
		w.walkCount -= servedCount
		w.mutex.Unlock()
	}
}

func (w *pinWatch) walkPinnedPaths(ctx context.Context) error {
	paths, err := w.planner.resolvePins(w.project, w.pins)
	for ; len(paths) > 0 && err == nil; paths = paths[1:] {
		err = walkFiles(ctx, w.files, w.project, paths[0], func(entry namespace.Entry) error {
			if entry.IsComplete {
				return nil
			}
			if isEvicted, err := w.planner.IsEvicted(w.project, entry.Claim, entry.Content.Root); isEvicted || err != nil {
				return err
			}
			return w.fetchVersion(ctx, completeness.Version{Root: entry.Content.Root, Permanode: entry.Permanode, Claim: entry.Claim, Author: entry.Author})
		})
		if errors.Is(err, errcode.NotFound) {
			err = nil
		}
	}
	return err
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
		w.collectClaimsLocked()
		claims := slices.Clone(w.claims)
		w.mutex.Unlock()
		err := w.examineClaims(ctx, claims)
		w.needsCheck = w.needsCheck || len(claims) > 0
		w.mutex.Lock()
		if w.claims = slices.Delete(w.claims, 0, len(claims)); err != nil {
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
	isRequestDue := epoch != w.sourceEpoch || time.Since(w.requestTime) >= pendingCount*requestDelayPerTree
	if !isRequestDue && (!w.needsCheck || time.Since(w.checkTime) < pendingCount*checkDelayPerTree) {
		return
	}
	incomplete := slices.Collect(w.scanIncomplete)
	if w.needsCheck, w.checkTime = false, time.Now(); isRequestDue {
		w.sourceEpoch, w.requestTime = epoch, time.Now()
		for _, version := range incomplete {
			if w.downloads.FetchInBackground(ctx, w.project, version) != nil {
				return
			}
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.hasOverflowed && w.walkCount == 0 && len(incomplete) < maxWatchedCount/2 {
		w.requestWalkLocked()
	}
}

func (w *pinWatch) examineClaims(ctx context.Context, refs []blob.Ref) error {
	if len(refs) == 0 {
		return nil
	}
	c, err := w.planner.newClassifier(w.project)
	for ; len(refs) > 0 && err == nil; refs = refs[1:] {
		err = w.examineClaim(ctx, c, refs[0])
	}
	return err
}

// examineClaim fetches the pinned versions of a claim, and requests a walk if it may have made other files pinned or current.
func (w *pinWatch) examineClaim(ctx context.Context, c *classifier, ref blob.Ref) error {
	source, err := w.planner.readClaim(ref)
	if err != nil {
		return err
	}
	hasContent := map[blob.Ref]bool{}
	err = visitReferences(source, func(item fileVersion) error {
		hasContent[item.Permanode] = true
		if result, err := c.classifyVersion(item.Version, item.isMove); !c.isFetched(result) || err != nil {
			return err
		}
		if isComplete, err := w.planner.tracker.IsComplete(w.project, item.Root); isComplete || err != nil {
			return err
		}
		return w.fetchVersion(ctx, item.Version)
	})
	for _, operation := range source.Operations {
		if operation.Key != claim.KeyLocation || hasContent[operation.Permanode] || err != nil {
			continue
		}
		err = w.examineDirectory(c, source, operation.Permanode)
	}
	return err
}

// examineDirectory requests a walk if a claim has put a directory that had children before at, below or above a pinned path.
func (w *pinWatch) examineDirectory(c *classifier, source *claim.Claim, directory blob.Ref) error {
	path, _, err := w.planner.options.Fold.GetPath(w.project, directory)
	isRelated := slices.ContainsFunc(c.pinnedPaths, func(pinned string) bool { return slashpath.Contains(pinned, path) || slashpath.Contains(path, pinned) })
	if !isRelated || err != nil {
		return err
	}
	// The children of a new directory are in its own claim or in later ones, unless claims arrive out of order.
	return w.planner.options.Fold.Read(w.project, func(view *fold.View) error {
		for group := range view.ScanChildren([]blob.Ref{directory}, fold.Listed, "") {
			if _, isOwn := view.GetOperation(group[0].Permanode, claim.KeyLocation, source.Ref); !isOwn {
				w.requestWalk()
				break
			}
		}
		return nil
	})
}
