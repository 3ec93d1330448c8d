package folder

import (
	"context"
	"encoding/hex"
	"errors"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/engine"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/lockfile"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/watch"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// debounceDelay lets the local events of one save share a step, and bounds the rate of steps.
	debounceDelay = 5 * time.Millisecond
	// maxInlineSize is the size of the largest file that a step reads or writes itself.
	maxInlineSize = 1 << 20
	// maxQueuedCount exceeds the operations of a round.
	maxQueuedCount = 8192
	// maxWorkerCount is high because the workers mostly wait for fsyncs, which the disk then merges.
	maxWorkerCount = 64
	// descriptorsPerWorker leaves most of the process's descriptors to the store, the links and other folders.
	descriptorsPerWorker = 48
	// retentionPauseFactor times the duration of a failed attempt to keep or pin the files passes before the next.
	retentionPauseFactor = 50
	// programTimeout is how long the first attempt waits for the files that other programs are writing.
	programTimeout = 3 * time.Second
)

// session runs one engine, from its first scan until a fault that affects the whole folder.
type session struct {
	*Folder
	engine    *engine.Engine
	records   *state.Store
	project   *peerProject
	watcher   rootWatcher
	bundles   *bundleview.View
	lockFiles *lockfile.Syncer
	// patterns is read by the jobs too.
	patterns atomic.Pointer[bundle.Patterns]
	// startedScans is the value of requestedScans that the engine has been told of.
	startedScans int
	// hasRetainedFiles and retentionErr are written under the folder's mutex, because GetStatus reads them.
	hasRetainedFiles   bool
	retentionErr       error
	retentionRetryTime time.Time
	// retainedRules are those of the last attempt.
	retainedRules *ignore.Rules
	startTime     time.Time
}

// rootWatcher is a watcher that takes paths relative to rootPath.
type rootWatcher struct {
	*watch.Watcher
	rootPath string
}

func (w rootWatcher) Add(localPath, label string, info localfs.Info) {
	w.Watcher.Add(filepath.Join(w.rootPath, filepath.FromSlash(localPath)), label, info)
}

func (w rootWatcher) HasLostRoot() bool { return w.Err() == nil && !w.IsWatched(w.rootPath) }

func (f *Folder) runSession(ctx context.Context) (err error) {
	records, err := f.openSharedState()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.closeSharedState()) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options, workerCount := f.manager.options, min(max(localfs.GetDescriptorLimit()/descriptorsPerWorker, 2), maxWorkerCount)
	chunker, err := tree.NewChunker(f.peer.Catalog().Mesh().ChunkSize)
	if err != nil {
		return err
	}
	s := &session{Folder: f, startTime: time.Now(), records: records, project: newPeerProject(f, chunker), watcher: rootWatcher{watch.New(options.WatchLimits, f.wake.Notify), f.LocalPath}}
	defer s.project.close()
	defer s.watcher.Close()
	jobs := newJobPool(workerCount, f.isOnRotationalDisk(), f.wake.Notify)
	units := s.newUnitHandler()
	verifier, stopVerifier := s.startVerifier(ctx, units)
	defer stopVerifier()
	if s.lockFiles, err = f.newLockFileSyncer(s.isLockFileIgnored); err != nil {
		return err
	}
	s.engine, err = engine.New(ctx, engine.Options{
		ID: f.ID, Incarnation: hex.EncodeToString(f.peer.CatchUp().GetWriteToken(f.Project)),
		CopyID: f.peer.CatchUp().CopyID(), State: records, Project: s.project, Binding: engine.Binding{Permanode: f.RemoteDirectory, Path: f.RemotePath}, SaveBinding: f.saveBinding,
		OpenRoot: func() (localfs.Directory, error) { return options.OpenRoot(f.LocalPath) },
		Leaves:   units, Units: units, Watcher: s.watcher, Jobs: jobs, Now: time.Now, FindMetadata: s.findMetadata, IsMergePending: s.project.isMergePending,
		CheckWriteAccess: func() error { return f.peer.Catalog().CheckWriteAccess(f.Project) },
		ReportStaleSave:  f.addStaleSave, NoteLockFile: s.lockFiles.NotePath, MaxQueuedCount: maxQueuedCount,
		VerifyLeaf: verifier.AddLeaf, ClaimTimeout: options.ClaimTimeout, WorkerCount: workerCount, MaxInlineSize: maxInlineSize, AcceptsUnmarkedRoot: f.takeDecision() == DecisionRestore,
	})
	if err != nil {
		return err
	}
	defer s.startLockFiles(ctx)()
	for err == nil {
		err = s.runStep(ctx)
	}
	if errors.Is(err, engine.ErrUnknownBinding) {
		err = errors.Join(err, s.createLostDirectory(ctx))
	}
	cancel()
	jobs.wait()
	return errors.Join(err, s.engine.Close())
}

// createLostDirectory creates the remote directory for the next session, unless a neighbor may have its claim.
func (s *session) createLostDirectory(ctx context.Context) error {
	if err := s.peer.Replication().SyncProject(ctx, s.Project); err != nil || !s.project.IsReconciled() {
		return err
	}
	var hasArrived bool
	err := s.project.ReadMirror(ctx, func(mirror *namespace.Mirror) error {
		hasArrived = len(mirror.ListLocations(s.RemoteDirectory)) > 0
		return mirror.Err()
	})
	if err == nil && !hasArrived {
		_, err = s.peer.Namespace().CreateDirectory(ctx, s.Project, s.GetRemotePath())
	}
	return err
}

func (f *Folder) saveBinding(binding engine.Binding) error {
	return f.manager.updateDefinition(f, func(definition *Definition) {
		definition.RemoteDirectory, definition.RemotePath = binding.Permanode, binding.Path
	})
}

func (s *session) runStep(ctx context.Context) error {
	requestedScans := s.startedScans
	s.runLocked(func() { requestedScans = s.requestedScans })
	if requestedScans != s.startedScans {
		s.startedScans = requestedScans
		s.engine.Decide(s.takeDecision())
		s.engine.RequestScan()
	}
	if err := s.loadPatterns(ctx); err != nil {
		return err
	}
	queries := s.markQueriedPaths()
	next, err := s.engine.Step()
	if err != nil {
		return err
	}
	s.answerPathQueries(queries)
	if s.engine.GetRules() != s.retainedRules {
		s.runLocked(func() { s.hasRetainedFiles = false })
	}
	progress := s.engine.GetProgress()
	if progress.IsIdle && progress.WaitCounts[plan.CauseBusy] == 0 && !s.hasRetainedFiles &&
		(progress.WaitCounts[plan.CauseProgram] == 0 || time.Since(s.startTime) > programTimeout) {
		next = timing.SelectEarliest(next, s.attemptRetention(ctx))
	}
	s.runLocked(func() {
		if s.session, s.fault = s, nil; progress.IsIdle {
			s.finishedScans = s.startedScans
		}
	})
	return s.waitForWork(ctx, next)
}

// attemptRetention returns the time of the next attempt, or zero. Until one succeeds, the folder requests each file itself.
func (s *session) attemptRetention(ctx context.Context) time.Time {
	if startTime := time.Now(); !startTime.Before(s.retentionRetryTime) {
		s.retainedRules = s.engine.GetRules()
		err := s.retainFiles(ctx, newFolderFilter(s.retainedRules, *s.patterns.Load()))
		if s.runLocked(func() { s.hasRetainedFiles, s.retentionErr = err == nil, err }); err == nil {
			return time.Time{}
		}
		s.retentionRetryTime = time.Now().Add(max(restartDelay, retentionPauseFactor*time.Since(startTime)))
	}
	return s.retentionRetryTime
}

// newFolderFilter may accept a file that the folder syncs, which the folder then requests itself.
func newFolderFilter(rules *ignore.Rules, patterns bundle.Patterns) retention.FolderFilter {
	return func(path string) bool {
		if rules == nil {
			return true
		}
		parentPath, name := slashpath.Split(path)
		isIgnored := path != "" && path != ignore.FileName && rules.IsIgnored(path, patterns.MatchName(name))
		for ; parentPath != "" && !isIgnored; parentPath = slashpath.GetParent(parentPath) {
			isIgnored = rules.IsIgnored(parentPath, true)
		}
		return isIgnored
	}
}

func (s *session) waitForWork(ctx context.Context, deadline time.Time) error {
	delay := time.Until(deadline)
	if delay <= 0 {
		return ctx.Err()
	}
	stepEndTime := time.Now()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(delay):
	case <-s.project.subscription.Ready():
	case <-s.wake:
		time.Sleep(debounceDelay)
	}
	time.Sleep(time.Until(stepEndTime.Add(debounceDelay)))
	return nil
}
