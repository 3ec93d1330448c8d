package folder

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/engine"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/peer"
)

const (
	// restartDelay is the interval at which a paused folder checks whether its fault has ended.
	restartDelay = time.Second
	// maxRestartDelay bounds the pause after a fault that keeps ending a long scan, such as a full disk.
	maxRestartDelay = 30 * time.Second
)

// Decision is a user's answer to held changes or a missing drive.
type Decision = engine.Decision

const (
	// DecisionDelete publishes the held deletes and other changes.
	DecisionDelete = engine.DecisionPublish
	// DecisionRestore writes the absent files again from the project.
	DecisionRestore = engine.DecisionRestore
)

// Folder is one synced directory. Its methods are safe for concurrent use.
type Folder struct {
	Definition
	manager *Manager
	peer    *peer.Peer
	group   *workqueue.Group
	wake    workqueue.Signal
	// restart ends the delay between two sessions.
	restart workqueue.Signal

	mutex sync.Mutex
	// requestedScans counts the calls of Rescan, and finishedScans those whose work is done.
	// failedScans is the value of requestedScans at the start of the last session that has ended.
	requestedScans, finishedScans, failedScans int
	decision                                   Decision
	// session is nil between two sessions. fault then says why the last one ended or did not start.
	session *session
	fault   error

	staleSaves  []StaleSave
	pathQueries []*pathQuery

	// recordsMutex guards sharedRecords, which is the state while a session has it open, for other folders to read.
	recordsMutex  sync.Mutex
	sharedRecords *state.Store
}

func (m *Manager) newFolder(definition Definition) *Folder {
	return &Folder{Definition: definition, manager: m, peer: m.options.Peer, group: workqueue.NewGroup(), wake: workqueue.NewSignal(), restart: workqueue.NewSignal()}
}

// Rescan starts a scan of the whole folder. The status is not StateSynced until it has finished.
func (f *Folder) Rescan() {
	f.runLocked(func() { f.requestedScans++ })
	f.wake.Notify()
	f.restart.Notify()
}

// retryFault makes a paused folder try to resume, and returns the fault of that attempt.
func (f *Folder) retryFault(ctx context.Context) (fault error) {
	const pollInterval = 10 * time.Millisecond
	if f.runLocked(func() { fault = f.fault }); fault == nil {
		return nil
	}
	for f.Rescan(); ; {
		isScanning := f.IsScanning()
		if f.runLocked(func() { fault = f.fault }); fault == nil || !isScanning || timing.Sleep(ctx, pollInterval) != nil || f.group.Context().Err() != nil {
			return fault
		}
	}
}

// Confirm applies decision. The error is errcode.Conflict if nothing waits for that decision.
func (f *Folder) Confirm(decision Decision) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isAwaited := decision == DecisionRestore && (errors.Is(f.fault, engine.ErrUnmarkedRoot) || errors.Is(f.fault, engine.ErrRemovedFolder) || errors.Is(f.fault, engine.ErrTakenOver))
	if f.session != nil {
		status := f.session.engine.GetStatus()
		if isAwaited = status.AwaitsDecision(); decision == DecisionRestore && status.AwaitsOnlyPublication() {
			return errcode.Conflict.Errorf("folder %.200q has the only copies of lost versions, which --restore does not replace; confirm without it, or move those files out of the folder", f.LocalPath)
		}
	}
	if !isAwaited && f.fault != nil {
		return errcode.Conflict.Errorf("folder %.200q is paused: %v", f.LocalPath, f.fault)
	} else if !isAwaited {
		return errcode.Conflict.Errorf("folder %.200q has nothing to confirm", f.LocalPath)
	}
	f.decision = decision
	f.requestedScans++
	f.wake.Notify()
	return nil
}

func (f *Folder) runLocked(access func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	access()
}

func (f *Folder) takeDecision() (decision Decision) {
	f.runLocked(func() { decision, f.decision = f.decision, engine.DecisionNone })
	return decision
}

func (f *Folder) runSessions() {
	for ctx, lastMessage := f.group.Context(), ""; ; {
		startTime, delay := time.Now(), restartDelay
		var requestedScans int
		f.runLocked(func() { requestedScans = f.requestedScans })
		err := f.runSession(ctx)
		if ctx.Err() != nil {
			return
		}
		f.runLocked(func() { f.session, f.fault, f.failedScans = nil, platform.ExplainPrivacyError(err), requestedScans })
		if err.Error() != lastMessage {
			lastMessage = err.Error()
			f.manager.options.Logger.Warn("folder is paused", "path", f.LocalPath, "error", err)
		} else {
			delay = min(max(delay, time.Since(startTime)), maxRestartDelay)
		}
		select {
		case <-ctx.Done():
			return
		case <-f.restart:
		case <-time.After(delay):
		}
	}
}

func (f *Folder) getStatePath() string {
	return filepath.Join(f.peer.Directory(), stateDirectoryName, f.ID+".db")
}

func (f *Folder) openState() (*state.Store, error) {
	if err := os.MkdirAll(filepath.Dir(f.getStatePath()), 0o700); err != nil {
		return nil, err
	}
	return state.Open(f.getStatePath(), state.Options{})
}
