package folder

import (
	"context"
	"errors"
	"time"

	"github.com/permanode-mesh/pmesh/internal/blob"
	"github.com/permanode-mesh/pmesh/internal/event"
	"github.com/permanode-mesh/pmesh/internal/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/folder/state"
	"github.com/permanode-mesh/pmesh/internal/folder/watch"
	"github.com/permanode-mesh/pmesh/internal/namespace"
	"github.com/permanode-mesh/pmesh/internal/timing"
)

const (
	// debounceDelay lets the events of one save share a round, and bounds the rate of rounds.
	debounceDelay = 5 * time.Millisecond
	// rootCheckInterval is how soon an idle folder notices that its drive was unmounted.
	rootCheckInterval = 10 * time.Second
	// scanInterval finds changes that cause no event, such as those on a network drive.
	scanInterval = 10 * time.Minute
	// Without all watches, a scan starts after minScanPause or scanPauseFactor times the duration of the last.
	minScanPause    = time.Second
	scanPauseFactor = 5
	maxQueuedEvents = 1 << 16
)

// session syncs a folder from a full scan until a fault that affects all of it. One goroutine runs it,
// and only the reading and writing of file content happens on others.
type session struct {
	*Folder
	ctx          context.Context
	namespace    *namespace.Namespace
	state        *state.Store
	watcher      *watch.Watcher
	subscription *event.Subscription

	queue     taskQueue
	deferrals deferralTable
	jobs      *jobTable
	deletes   deleteTracker
	// actionLimit is the number of changes that took about roundDuration in the last large round.
	actionLimit  int
	lastEditTime time.Time
	// removalTimes has the recorded paths that the project no longer lists, with the time at which each
	// was noticed. The time is zero once no move can explain the absence any more.
	removalTimes    map[string]time.Time
	nextRemovalTime time.Time
	// waitDeadlines has the time at which each path stops waiting for an absent claim or for another path.
	waitDeadlines map[string]time.Time
	// deferredOrphanPath is that of the orphan that was deferred last, or empty once its timeout has passed.
	deferredOrphanPath string

	// marker is the one on the disk.
	marker        string
	rootPermanode blob.Ref
	rules         *ignore.Rules
	rulesStamp    localfs.Stamp
	// pastMoves maps former project paths to present ones. It is loaded only after a restore.
	pastMoves         map[string][]string
	isReconciled      bool
	hasStaleWatches   bool
	startedScans      int
	nextRootCheckTime time.Time
	// scanStartTime is zero unless a full scan is running.
	scanStartTime, scanEndTime time.Time
	scanDuration               time.Duration
}

func (f *Folder) runSession(ctx context.Context) (err error) {
	s := &session{
		Folder: f, ctx: ctx, namespace: f.peer.Namespace(), jobs: newJobTable(f.wake), removalTimes: map[string]time.Time{},
		queue: taskQueue{tasks: map[string]*task{}}, deferrals: deferralTable{byDirectory: map[string]map[string]deferral{}},
		deletes: deleteTracker{absenceTimes: map[string]time.Time{}}, actionLimit: minRoundActions, waitDeadlines: map[string]time.Time{},
	}
	defer s.jobs.close()
	if s.state, err = f.openState(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.state.Close()) }()
	if err := s.identifyRoot(f.takeDecision()); err != nil {
		return err
	}
	if err := f.peer.Replication().WaitUntilReady(ctx, f.Project); err != nil {
		return err
	}
	s.subscription = f.peer.Bus().Subscribe(event.Filter{Project: s.Project, Types: []event.Type{event.Applied, event.TreeComplete}}, maxQueuedEvents)
	defer s.subscription.Close()
	s.watcher = watch.New(f.manager.options.WatchLimits, f.wake.Notify)
	defer s.watcher.Close()
	if _, err := s.listRemote("", []string{}); err != nil {
		return err
	}
	f.runLocked(func() { f.session, f.fault = s, nil })
	s.startScan()
	for err == nil {
		err = s.runIteration()
	}
	return errors.Join(err, s.retirePreviousMarker())
}

func (s *session) runIteration() error {
	if err := s.peer.Replication().WaitUntilReady(s.ctx, s.Project); err != nil {
		return err
	}
	now := time.Now()
	if err := s.collectRequests(); err != nil {
		return err
	}
	if err := s.collectEvents(now); err != nil {
		return err
	}
	for lane := range laneCount {
		if len(s.queue.stacks[lane]) == 0 {
			continue
		}
		s.runLocked(func() { s.isIdle = false })
		if err := s.runRound(func(r *round) error { return r.reconcileLane(lane) }); err != nil {
			return err
		}
	}
	if s.queue.isEmpty() {
		// Every event up to now has been handled, so an absence that is old enough is not part of a move.
		s.releaseRemovals(now)
		if err := s.publishDueDeletes(now); err != nil {
			return err
		}
	}
	if !s.queue.isEmpty() {
		return s.ctx.Err()
	}
	if err := s.enterIdleState(); err != nil {
		return err
	}
	return s.waitForWork()
}

func (s *session) collectRequests() error {
	requestedScans := s.startedScans
	s.runLocked(func() { requestedScans = s.requestedScans })
	if requestedScans != s.startedScans {
		s.startedScans = requestedScans
		s.startScan()
	}
	if decision := s.takeDecision(); decision != decisionNone {
		return s.runRound(func(r *round) error { return r.applyDecision(decision) })
	}
	return nil
}

func (s *session) startScan() {
	s.queue.markDescendants("")
	s.scanStartTime = time.Now()
	s.nextRootCheckTime = s.scanStartTime.Add(rootCheckInterval)
}

func (s *session) getNextScanTime() time.Time {
	if s.watcher.Err() != nil {
		return s.scanEndTime.Add(min(scanInterval, max(minScanPause, scanPauseFactor*s.scanDuration)))
	}
	return s.scanEndTime.Add(scanInterval)
}

func (s *session) enterIdleState() error {
	if !s.scanStartTime.IsZero() {
		s.scanStartTime, s.scanEndTime, s.scanDuration = time.Time{}, time.Now(), time.Since(s.scanStartTime)
	}
	s.jobs.discardUnused()
	s.pruneWaitDeadlines()
	if s.hasStaleWatches {
		s.hasStaleWatches = false
		s.watcher.RemoveStale(func(path string) bool { return path != "" && s.state.Get(path) == nil })
	}
	// A directory that waits for its removal has not been scanned yet.
	isIdle := s.nextRemovalTime.IsZero() && s.deletes.dueTime.IsZero()
	if isIdle {
		if err := s.narrowUncertainties(); err != nil {
			return err
		}
	}
	s.runLocked(func() { s.isIdle, s.finishedScans = isIdle, s.startedScans })
	return nil
}

func (s *session) waitForWork() error {
	deadline := s.getNextScanTime()
	for _, other := range []time.Time{s.nextRootCheckTime, s.deferrals.nextRetryTime, s.nextRemovalTime, s.deletes.dueTime} {
		deadline = timing.SelectEarliest(deadline, other)
	}
	select {
	case <-s.ctx.Done():
		return s.ctx.Err()
	case <-time.After(time.Until(deadline)):
	case <-s.subscription.Ready():
	case <-s.wake:
	}
	time.Sleep(debounceDelay)
	return nil
}
