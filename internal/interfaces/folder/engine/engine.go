// Package engine syncs one local directory with one directory of a project, a step at a time.
//
// A step has three phases. The observers bring the local and the remote tree up to date where events or
// a scan say to look, and decide which node each entry is. The planner names an operation for each node
// that has changed. The executors do those together, with shared claims and fsyncs. Events only say
// where to look, so a lost or repeated one costs time and nothing else.
//
// The engine starts no timer and reads time only from Options.Now, so a simulation can drive it.
//
// Invariants:
//   - An operation is saved before it is done: a change to the disk as a doubt in its record, and a
//     claim as an intent. After a crash the folder's own work is never taken for a user's.
//   - A record loses its doubt after both the local entry and the claim that it describes are durable.
//   - A local file is replaced or removed only if the store has its claim and its bytes.
//   - A delete is published only after the entry was found absent from a directory that was reached
//     from the marked root through the known identities.
package engine

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/recent"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/unit"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// reconcilePollInterval is how often the engine asks whether the peer has reconciled, while a node waits for that.
const reconcilePollInterval = 250 * time.Millisecond

// Options holds the dependencies of an Engine.
type Options struct {
	// ID is the folder's, which its marker starts with.
	ID string
	// Incarnation changes when the store may have lost claims of the project.
	Incarnation string
	// CopyID changes when the peer directory, and so State, may have been copied or restored.
	CopyID   string
	State    *state.Store
	Project  Project
	Binding  Binding
	OpenRoot func() (localfs.Directory, error)
	Leaves   leaf.Handler
	// Units is nil unless Leaves knows bundles and databases.
	Units   Units
	Watcher Watcher
	Jobs    JobRunner
	Now     func() time.Time
	// SaveBinding is called when the remote directory has moved or was first identified.
	SaveBinding func(Binding) error
	// CheckWriteAccess, if set, says why this device may not change the project.
	CheckWriteAccess func() error
	// FindMetadata, if set, returns the tags and attributes that a new local entry had in another folder.
	FindMetadata func(localfs.Info) namespace.Entry
	// IsMergePending, if set, reports whether the versions of permanode may be about to merge. An event for permanode follows when that ends.
	IsMergePending func(mirror *namespace.Mirror, permanode blob.Ref) bool
	// VerifyLeaf, if set, receives each leaf on a disk without a ctime that the first scan does not read. A write event follows if its bytes differ.
	VerifyLeaf func(unit.UnreadLeaf)
	// ReportStaleSave, if set, receives each incoming save that may have removed a change of this device.
	ReportStaleSave func(permanode blob.Ref, save claim.StaleSave)
	// NoteLockFile, if set, receives the local path of each name of a lock file that is observed, present or not.
	NoteLockFile func(localPath string)
	// ClaimTimeout is how long a conflict copy waits for an absent claim that may remove it.
	ClaimTimeout time.Duration
	// WorkerCount bounds the goroutines, open directories and open files of a step, up to a small factor. With 1, a step starts no goroutine.
	WorkerCount int
	// MaxQueuedCount is the number of queued nodes from which on large changes wait unobserved.
	MaxQueuedCount int
	// MaxInlineSize is the size of the largest leaf that a step reads or writes itself, or during an import in a batch of jobs.
	MaxInlineSize int64
	// AcceptsUnmarkedRoot fills a root directory that is not known to be this folder.
	AcceptsUnmarkedRoot bool
}

// Engine is for one goroutine, except for GetStatus and GetRules. After an error of Step it can only be closed.
type Engine struct {
	// writeRefusal is the result of Options.CheckWriteAccess at the start of the step.
	writeRefusal error

	options Options
	ctx     context.Context
	state   *state.Store
	// trees is nil until the first step has resolved the intents.
	trees *plan.Trees
	store *storeView

	// root and remote are set during a step. now is the time at which its present phase began.
	root   *directory
	remote *remoteObserver
	now    time.Time
	// marker is the one on the disk, and markedRoot describes the directory that has it.
	markedRoot localfs.Info
	marker     string
	// markerID starts each new marker.
	markerID        string
	isMarkerDurable bool
	rules           atomic.Pointer[ignore.Rules]
	ruleFile        ruleFile

	scanner     scanner
	backlog     remoteBacklog
	scheduler   *scheduler
	absences    absenceTracker
	removals    removalBurst
	jobs        jobTable
	limiter     roundLimiter
	rollback    rollbackDetector
	readWatches readTracker
	// removedFiles has the loaded versions of files that were deleted elsewhere, and may be added again.
	removedFiles recent.Map[removedName, *state.Loaded]
	// laterClaims caches the result of isLaterClaim during a recovery.
	laterClaims map[blob.Ref]bool
	// isOwnSequence has the sequence numbers that this session has used while it could mistake them for a replay's.
	isOwnSequence   map[int64]bool
	isReplayChecked bool
	// formerRules caches the parsed state.Header.FormerRules.
	formerRules map[string]*ignore.Rules
	// publishedDeletes is nil until isMovedOutOfSync needs it.
	publishedDeletes map[entryKey]bool
	// awaitedDeletes has, by permanode, the deletes whose versions the store lacks.
	awaitedDeletes map[blob.Ref]state.Intent
	// images has the contents that isImageOf has recognized.
	images map[storedImage]bool
	// moves is loaded only while old copies are searched for.
	moves          namespace.MoveIndex
	isReconciled   bool
	orphanDeadline time.Time
	decision       Decision
}

// New checks that the root directory is this folder. The caller steps the engine, closes it, and then closes Options.State.
func New(ctx context.Context, options Options) (*Engine, error) {
	e := &Engine{
		options: options, ctx: ctx, state: options.State, now: options.Now(), scanner: newScanner(), scheduler: newScheduler(),
		absences: absenceTracker{nodes: nodeSet{}, originalPaths: map[state.ID]string{}}, jobs: jobTable{isOwnedName: map[string]bool{}}, limiter: roundLimiter{limit: minRoundOperations},
	}
	e.store, e.readWatches = &storeView{engine: e}, readTracker{}
	e.laterClaims, e.formerRules, e.images = map[blob.Ref]bool{}, map[string]*ignore.Rules{}, map[storedImage]bool{}
	e.isOwnSequence, e.awaitedDeletes = map[int64]bool{}, map[blob.Ref]state.Intent{}
	return e, e.identifyRoot()
}

// Close releases what the nodes hold in the store. The jobs must have ended.
func (e *Engine) Close() error {
	for _, finished := range e.jobs.takeFinished() {
		finished.pin.release()
	}
	for _, w := range e.scheduler.works {
		w.pin.release()
	}
	for id := range e.readWatches {
		e.readWatches.setWatch(id, nil)
	}
	return e.retirePreviousMarker()
}

// Step does a bounded amount of work, and returns the time of the next step unless an event comes first.
func (e *Engine) Step() (next time.Time, err error) {
	e.now = e.options.Now()
	// This comes before the events, so that they include the claims of the reconciliation.
	if isReconciled := e.options.Project.IsReconciled(); isReconciled != e.isReconciled {
		e.isReconciled = isReconciled
		e.scheduler.wakeCondition(plan.ConditionReconciled)
	}
	e.observeAccess()
	if e.trees != nil {
		e.collectEvents()
	}
	if e.trees == nil || e.hasWork() {
		e.scheduler.updateStatus(func(status *Status) { status.IsIdle = false })
		if err := e.options.Project.ReadMirror(e.ctx, e.runStep); err != nil {
			return next, err
		}
	}
	e.reportProgress()
	if e.hasWork() {
		return e.now, nil
	}
	next = timing.SelectEarliest(e.getNextScanTime(), e.scanner.nextRootCheckTime)
	if e.scheduler.isAwaited(plan.ConditionReconciled) {
		e.options.Project.RequestReconciliation()
		next = timing.SelectEarliest(next, e.now.Add(reconcilePollInterval))
	}
	return timing.SelectEarliest(timing.SelectEarliest(next, e.absences.dueTime), e.scheduler.getNextDeadline()), nil
}

func (e *Engine) hasWork() bool {
	canObserve := e.scanner.hasEvents() || len(e.scanner.stack) > 0 || (len(e.scanner.deferred) > 0 && !e.mayDeferListings())
	return canObserve || e.scanner.needsRootCheck || e.scheduler.hasQueuedNodes() || e.decision != DecisionNone || e.absences.isDue(e.now) ||
		(!e.backlog.isEmpty() && e.hasQueueRoom())
}

func (e *Engine) runStep(mirror *namespace.Mirror) (err error) {
	if e.root, err = e.openMarkedRoot(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, e.root.Directory.Close()) }()
	e.remote, e.scanner.needsRootCheck = newRemoteObserver(mirror), false
	if e.trees == nil {
		if err := e.loadTrees(); err != nil {
			return err
		}
	}
	for _, phase := range []func() error{e.resolveBinding, e.loadRules, e.applyDecision, e.drainBacklog, e.observeChanges, e.reviewAbsences, e.runRound, e.loadRules, e.reviewSuspects, e.finishStep} {
		if err := cmp.Or(phase(), e.getQueryError()); err != nil {
			return err
		}
	}
	return nil
}

// getQueryError must be nil before the engine acts on the result of a query, because a failed one reports absence.
func (e *Engine) getQueryError() error {
	return cmp.Or(e.state.Err(), e.remote.mirror.Err(), e.store.err, e.ctx.Err())
}

func (e *Engine) loadTrees() error {
	installs := e.state.ListInstalls() // The next commit removes them.
	if err := e.resolveIntents(); err != nil {
		return err
	}
	if header := &e.state.Header; header.Recovery == state.RecoveryNone || header.RecoveryPaths != "" {
		header.ReplaySequence = header.Sequence
	}
	e.trees = plan.NewTrees(e.state)
	e.RequestScan()
	if err := e.resolveInstalls(installs); err != nil {
		return err
	}
	return e.revertLostChanges()
}

func (e *Engine) newPlanner() *plan.Planner {
	return &plan.Planner{
		Trees: e.trees, Store: e.store, Header: e.state.Header, Now: e.now, IsScanComplete: e.scanner.isComplete(), IsStarting: e.scanner.isStarting,
		IsRollbackSuspected: e.rollback.isSuspected(), IsReconciled: e.isReconciled, ClaimTimeout: e.options.ClaimTimeout, OrphanDeadline: e.orphanDeadline,
		HasUnreviewedDirectory: e.absences.hasNewDirectory && !e.absences.dueTime.IsZero(),
	}
}

func (e *Engine) finishStep() error {
	if e.isStable() {
		e.state.Header.HasSeenHeads = true
		e.endRecovery()
	}
	if e.state.HasChanges() {
		if err := e.commitRecords(); err != nil {
			return err
		}
	}
	// The next change then need not wait for it.
	if !e.hasWork() {
		e.syncMarker()
	}
	planner := e.newPlanner()
	e.trees.Unload(e.scheduler.takeIdleNodes(), func(node *plan.Node) bool {
		return !e.scheduler.isPending(node) && (node.IsIgnored() || planner.IsSynced(node))
	}, e.releaseNode)
	return nil
}

// isStable reports whether every known change has been observed and planned.
func (e *Engine) isStable() bool {
	return e.scanner.isComplete() && e.backlog.isEmpty() && e.countBulkWork() == 0 && e.absences.dueTime.IsZero()
}

func (e *Engine) releaseNode(node *plan.Node) {
	e.releaseWork(node)
	e.scheduler.removeNode(node)
	delete(e.absences.nodes, node)
	if node.IsDirectory {
		delete(e.scanner.listingDigests, node)
		e.scanner.hasStaleWatches = true
	}
}

// setSynced replaces the record of node. Nil forgets it.
func (e *Engine) setSynced(node *plan.Node, record *state.Record) {
	if record == nil && node.IsDirectory {
		e.forgetIgnoredChildren(node)
	}
	e.trees.SetSynced(node, record)
	e.readWatches.followRecord(node)
	node.GrowthTime, node.IsRewritten = time.Time{}, false
	if node.IsMissing() {
		e.absences.addNode(node, e.now)
	} else {
		e.absences.removeNode(node, e.now)
	}
	if node.IsDirectory {
		e.absences.retryBlocked(e.now)
	}
	if !node.HasLocalChange() {
		node.IsLive, node.IsOffline, node.IsIdentified, node.IsConfirmed = false, false, false, false
	}
	e.scheduler.notifyChange(node)
}
