// Package completeness tracks which file versions of each project have all of their blobs in the store,
// and which versions refer to each blob. It decides neither what to fetch nor what to free.
package completeness

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Options configures New.
type Options struct {
	Store *store.Store
	Sets  *reconcile.Sets
	Bus   *event.Bus
	// Policy may be nil, which defers no version and ignores decision records.
	Policy Policy
	// ChunkSize is the mesh's mean chunk size in bytes.
	ChunkSize int
	// Logger may be nil.
	Logger *slog.Logger
}

// Tracker adds the state of each project to the trees of a content.Manager. It is safe for concurrent use.
type Tracker struct {
	// trees and store see only the open scope. GetTrees and Store.ForProject give the views of a project.
	trees  *content.Manager
	store  *store.Store
	index  *pebble.DB
	sets   *reconcile.Sets
	bus    *event.Bus
	policy Policy
	logger *slog.Logger

	// commitMutex serializes transactions. No holder waits for an fsync.
	commitMutex sync.Mutex
	// backgroundMutex precedes commitMutex in commitTransaction. The indexer and saves then wait for one
	// transaction of the downloads, not for all that are queued.
	backgroundMutex sync.Mutex
	// indexerDepth counts the open transactions of the store's indexer, which share commitMutex.
	indexerDepth int

	projectsMutex sync.Mutex
	projects      map[claim.ProjectID]*projectState

	newMissingTreeHandler atomic.Pointer[func(claim.ProjectID, []MissingTree)]
	missingHandler        atomic.Pointer[func(claim.ProjectID)]
	damageHandler         atomic.Pointer[func(store.Damage)]

	resolveQueue resolveQueue
	// resolveMutex serializes the calls of ResolveQueuedTrees.
	resolveMutex sync.Mutex
	// isReplayQueued is set from queueReplayedTrees until those trees are resolved.
	isReplayQueued atomic.Bool

	resolver, refresher, reindexer *workqueue.Worker
	reindexMutex                   sync.Mutex
	// runningWalks maps the node state key of a tree to a channel that is closed when its walk ends.
	runningWalks sync.Map
	// writtenTreeHandler is nil until SetWrittenTreeHandler.
	writtenTreeHandler atomic.Pointer[func(claim.ProjectID, []tree.Root)]
}

// New returns a tracker and installs the store's damage handler. Call Start after Store.Recover.
func New(options Options) (*Tracker, error) {
	trees, err := content.New(options.Store, options.ChunkSize)
	if err != nil {
		return nil, err
	}
	t := &Tracker{
		trees: trees, store: options.Store, index: options.Store.Index(), sets: options.Sets, bus: options.Bus,
		policy:   cmp.Or[Policy](options.Policy, noPolicy{}),
		logger:   cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		projects: map[claim.ProjectID]*projectState{},
	}
	t.resolver = workqueue.NewWorker(t.logger.With("task", "resolve trees"), t.ResolveQueuedTrees)
	t.reindexer = workqueue.NewWorker(t.logger.With("task", "audit content"), t.ReindexProjects)
	t.refresher = workqueue.NewWorker(t.logger.With("task", "refresh fingerprints"), t.refreshFingerprints)
	t.store.SetDamageHandler(t.handleDamage)
	t.store.SetRestoreHandler(t.handleRestore)
	return t, nil
}

// GetTrees returns the manager through which the trees of a project are read.
func (t *Tracker) GetTrees(project claim.ProjectID) *content.Manager {
	return t.trees.WithStore(t.store.ForProject(project))
}

// GetAllTrees is GetTrees for store.Store.InAllScopes.
func (t *Tracker) GetAllTrees() *content.Manager { return t.trees.WithStore(t.store.InAllScopes()) }

// Observer returns the observer of InstallObserver, or one that does nothing.
func (t *Tracker) Observer() content.Observer { return t.trees.Observer() }

// CheckPacks returns an error unless the store's packs are still on the disk. It precedes each confirmation of a copy.
func (t *Tracker) CheckPacks() error { return t.store.CheckPacks() }

func (t *Tracker) handleDamage(damage store.Damage) {
	t.reindexer.RequestRun()
	if handler := t.damageHandler.Load(); handler != nil {
		(*handler)(damage)
	}
}

// SetDamageHandler installs the function that is called for each blob that the store finds damaged.
// It must not block.
func (t *Tracker) SetDamageHandler(handler func(store.Damage)) { t.damageHandler.Store(&handler) }

// SetMissingHandler installs the function that is called after damage, or the end of a deferral,
// has made trees of a project missing again. It must not block.
func (t *Tracker) SetMissingHandler(handler func(project claim.ProjectID)) {
	t.missingHandler.Store(&handler)
}

func (t *Tracker) reportMissing(project claim.ProjectID) {
	if handler := t.missingHandler.Load(); handler != nil {
		(*handler)(project)
	}
}

// Start enables background work, beginning with the reindex of any loss that recovery found or that
// a crash left unprocessed.
func (t *Tracker) Start() {
	if err := t.queueReplayedTrees(); err != nil {
		t.logger.Error("cannot queue the trees of an index rebuild", "error", err)
	}
	t.reindexer.RequestRun()
	t.resolver.Start()
	t.reindexer.Start()
	t.refresher.Start()
}

// Close stops background work. The caller closes the store afterwards.
func (t *Tracker) Close() {
	t.resolver.Stop()
	t.reindexer.Stop()
	t.refresher.Stop()
}

// NewWriter returns a writer for one command. Its Close resolves the trees that a claim references by then,
// so that a command's files are in the content set when it returns, and those of an aborted command never are.
func (t *Tracker) NewWriter(project claim.ProjectID) *content.Writer {
	var writer *content.Writer
	endWrite := t.policy.BeginWrite()
	writer = t.GetTrees(project).OpenWriter(func(roots []tree.Root) {
		for _, root := range roots {
			if err := t.resolveIfMissing(project, root); err != nil && !errors.Is(err, context.Canceled) {
				t.logger.Warn("cannot resolve a written tree", "root", root.Ref, "error", err)
			}
		}
	}, func(roots []tree.Root) {
		endWrite(writer.HasUnfinishedFile() || !t.areInContentSet(project, roots))
		t.ReportWrittenTrees(project, roots...)
	})
	writer.WaitForSpace = t.policy.WaitForSpace
	return writer
}

// areInContentSet reports whether each of roots that has nodes is complete, and belongs to a version.
func (t *Tracker) areInContentSet(project claim.ProjectID, roots []tree.Root) bool {
	var prefixes [][]byte
	for _, root := range roots {
		if root.Depth > 0 {
			prefixes = append(prefixes, root.Ref[:])
		}
	}
	foundCount := 0
	err := t.sets.GetContentSet(project).VisitRows(prefixes, func(int, []byte) bool {
		foundCount++
		return false
	})
	return foundCount == len(prefixes) && err == nil
}

// ReportWrittenTrees is called once a writer or a download has stopped adding blobs of roots to the store.
func (t *Tracker) ReportWrittenTrees(project claim.ProjectID, roots ...tree.Root) {
	if handler := t.writtenTreeHandler.Load(); handler != nil {
		(*handler)(project, roots)
	}
}

// SetWrittenTreeHandler installs the function that gets the trees of ReportWrittenTrees.
func (t *Tracker) SetWrittenTreeHandler(handler func(claim.ProjectID, []tree.Root)) {
	t.writtenTreeHandler.Store(&handler)
}

func (t *Tracker) resolveIfMissing(project claim.ProjectID, root tree.Root) error {
	if root.Depth == 0 || t.CountMissing(project) == 0 {
		return nil
	}
	isMissing, err := indexrow.Exists(t.index, encodeTreeKey(tableMissing, project, root))
	if isMissing {
		_, err = t.resolveTree(t.resolver.Context(), project, root, t.commitForSave)
	}
	return err
}

// OpenIncompleteTree returns a reader of the stored ranges of root. The cache frees none of them until its Close.
func (t *Tracker) OpenIncompleteTree(project claim.ProjectID, root tree.Root) *content.Reader {
	return t.GetTrees(project).OpenReader(root, t.policy.BeginRead(project, root))
}

// OpenTree returns a reader of root, or errcode.Incomplete.
func (t *Tracker) OpenTree(project claim.ProjectID, root tree.Root) (*content.Reader, error) {
	reader := t.OpenIncompleteTree(project, root)
	isComplete, err := t.IsComplete(project, root)
	if err == nil && !isComplete {
		err = errcode.Incomplete.Errorf("content %s is incomplete on this device", root.Ref)
	}
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return reader, nil
}
